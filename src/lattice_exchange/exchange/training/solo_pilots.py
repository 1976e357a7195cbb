"""Runs a listing's solo pilots and mixture when it starts, and after each append or large erasure.

They run at the node that holds the seller's connection. Smaller changes start none.
"""

import asyncio
from collections.abc import Sequence
from dataclasses import dataclass

from lattice_exchange.exchange.gateway.router import SellerRouter
from lattice_exchange.exchange.gateway.session import SellerSession
from lattice_exchange.exchange.market.evidence import EvidenceStore
from lattice_exchange.exchange.market.schemas import SchemaRegistry
from lattice_exchange.exchange.market_config import MarketConfig
from lattice_exchange.exchange.signing.derivation import DerivationSecret
from lattice_exchange.exchange.training.mixtures import MixtureCollector
from lattice_exchange.exchange.training.pilot_copies import PilotCopies
from lattice_exchange.exchange.training.pilot_credit import plan_mixture_rho, subtract_costs
from lattice_exchange.exchange.training.runner import PilotJob, PilotRunner
from lattice_exchange.exchange.training.slots import Pacer
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.valuation.pilots.coordinator import PilotPlan
from lattice_exchange.valuation.pilots.planning import (
    GENERATION_GROWTH,
    build_architecture,
    plan_solo_pilots,
)

SCHEDULE_INTERVAL_SECONDS = 0.25

_TASK_KEY = "solo pilots"


@dataclass(kw_only=True)
class SoloPilotScheduler:
    """Starts the pilots of connected sellers, and suspends those of sellers that stop answering."""

    config: MarketConfig
    ledger: Ledger
    evidence: EvidenceStore
    schemas: SchemaRegistry
    router: SellerRouter
    runner: PilotRunner
    mixtures: MixtureCollector
    derivation_secret: DerivationSecret
    pacer: Pacer

    async def schedule_pilots(self) -> None:
        """Match the running pilots to the sessions. Call it every `SCHEDULE_INTERVAL_SECONDS`."""
        due_sessions = {}
        for session in self.router.sessions.values():
            if (presence := session.presence) is None:
                continue
            if not (presence.is_responsive and presence.has_pilots_due):
                session.tasks.cancel_task(_TASK_KEY)
            elif not self.runner.solo_backoff.is_delayed(session.seller_id):
                due_sessions[session] = presence.heartbeat.commitment_id
        if all(_TASK_KEY in session.tasks for session in due_sessions):
            return
        listings = (await self.ledger.get_catalogue()).listings
        for session, commitment_id in due_sessions.items():
            listing = listings.get(session.seller_id)
            if listing and listing.commitment_id == commitment_id and not session.is_closed:
                session.tasks.start_task(_TASK_KEY, self._run_pilots, session, commitment_id)

    async def _run_pilots(self, session: SellerSession, commitment_id: str) -> None:
        policy_change_count = session.policy_change_count
        copies = PilotCopies(
            self.evidence, self.derivation_secret, session, self.config.round_timeout_seconds
        )
        async with self.pacer.plans.hold_slot():
            await copies.restore_results()
            jobs = await self.runner.list_jobs("solo", session.seller_id)
        await self._run_jobs(jobs, copies, commitment_id)
        async with self.pacer.plans.hold_slot():
            plans = await self._submit_jobs(session.seller_id, commitment_id)
            jobs = await self.runner.list_jobs("solo", session.seller_id)
        failed_ids = await self._run_jobs(jobs, copies, commitment_id)
        await copies.send_results(commitment_id)
        if any(x.is_interrupted for x in await self.evidence.get_pilot_results(failed_ids)):
            return  # The pilots are still due, and their next attempt has a new ID.
        is_mixture_refused = not await self._collect_mixtures(session, commitment_id)
        session.has_missing_pilots = (
            is_mixture_refused
            or not plans
            or any(
                self._is_pilot_due(commitment_id, plan.architecture.hidden_units) for plan in plans
            )
        )
        if not session.has_missing_pilots or session.policy_change_count == policy_change_count:
            session.update_presence(piloted_commitment_id=commitment_id)

    async def _submit_jobs(self, seller_id: str, commitment_id: str) -> Sequence[PilotPlan]:
        """Store a job for each pilot that is due, and return all that the seller can afford."""
        await self.evidence.refresh_index()
        schema = await self.schemas.require_schema(self.evidence.get_schema_version(commitment_id))
        candidate = self.runner.build_candidate(seller_id, commitment_id, "pilot")
        architecture = build_architecture(schema.transform, schema.class_count)
        # All plans are stored before the first is charged, because each is sized by the budget.
        plans = await asyncio.to_thread(plan_solo_pilots, candidate, architecture)
        remainder = subtract_costs(candidate, plans)
        for plan in plans:
            attempt = self.runner.choose_attempt(plan, commitment_id)
            if attempt and self._is_pilot_due(commitment_id, plan.architecture.hidden_units):
                await self.runner.submit_job(
                    PilotJob(
                        "solo",
                        attempt,
                        remainder=remainder,
                        listed_commitment_id=commitment_id,
                        mixture_rho=plan_mixture_rho(candidate),
                    )
                )
        return plans

    async def _run_jobs(
        self, jobs: list[PilotJob], copies: PilotCopies, commitment_id: str
    ) -> list[str]:
        """Return the IDs of the pilots that have ended without a model."""
        entries = []
        if jobs:
            async with self.pacer.pilots.hold_slot():
                for job in sorted(jobs, key=lambda job: job.plan.architecture.hidden_units):
                    entries.append(await self.runner.run_job(job))
                    # Without its copy, a restored store would end this pilot at an earlier round.
                    await copies.send_results(commitment_id)
        return [entry.pilot_id for entry in entries if not entry.has_checkpoints]

    async def _collect_mixtures(self, session: SellerSession, commitment_id: str) -> bool:
        """Return False if the seller has refused a request."""
        candidate = self.runner.build_candidate(session.seller_id, commitment_id, "pilot")
        requests = await self.mixtures.plan_requests(commitment_id, candidate.remaining_rho)
        if not requests:
            return True
        async with self.pacer.pilots.hold_slot():
            return all([await self.mixtures.collect_mixture(session, x) for x in requests])

    def _is_pilot_due(self, commitment_id: str, hidden_units: int) -> bool:
        evidence = self.evidence
        if (
            commitment := evidence.find_commitment(commitment_id)
        ) and commitment.copied_segment_ids:
            return False  # It would not count as evidence.
        # An erasure lowers a commitment's credited rows, but not those of its table ID.
        row_count = evidence.get_row_count(evidence.get_table_id(commitment_id))
        return all(
            row_count >= GENERATION_GROWTH * evidence.get_row_count(entry.commitment_ids[0])
            or evidence.is_pilot_outgrown(entry.pilot_id, commitment_id)
            for entry in map(evidence.get_pilot_entry, evidence.get_solo_pilot_ids(commitment_id))
            if entry is not None and entry.hidden_units == hidden_units
        )
