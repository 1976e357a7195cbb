"""The pilot of an outcome audit: whether a seller must run it, and what came of it.

A seller that is absent loses nothing: the pilot stays stored, and resumes when it answers. It also
escapes nothing: each of its payments is audited until one has a verdict.
"""

import asyncio
import itertools
import math
from dataclasses import dataclass, replace
from enum import Enum, auto

import msgspec

from lattice_exchange.exchange.audits.reports import is_pilot_discarded
from lattice_exchange.exchange.gateway.presence import PresenceView
from lattice_exchange.exchange.gateway.presence_feed import PresenceFeed
from lattice_exchange.exchange.gateway.session import SellerUnresponsiveError
from lattice_exchange.exchange.market.evidence import EvidenceStore, OutcomeAuditEntry
from lattice_exchange.exchange.market_config import MarketConfig
from lattice_exchange.exchange.training.runner import PilotJob, PilotRunner
from lattice_exchange.protocol.api_quotes import QuoteLine
from lattice_exchange.protocol.gateway.seller_messages import RefusalCode
from lattice_exchange.valuation.pilots.coordinator import PilotPlan, PilotResult
from lattice_exchange.valuation.pilots.planning import (
    GENERATION_GROWTH,
    PilotCandidate,
    compute_earlier_rho,
    plan_outcome_pilot,
)
from lattice_exchange.valuation.pilots.shortfall import is_informative

# Of one payment. After a restore of the exchange, the seller refuses the IDs that the store lost.
_MAX_INTERRUPTED_ATTEMPT_COUNT = 8
_PRESENCE_POLL_SECONDS = 0.5
_MAX_COPY_WAIT_SECONDS = 5.0
_MAX_HEARTBEAT_WAIT_SECONDS = 5.0


class MissingPilot(Enum):
    """Why an audit has no pilot to score."""

    TOO_SMALL = auto()  # By the exchange's own record too, the seller cannot afford one.
    UNAFFORDABLE = auto()  # Only by its reported budget, as after a lowered ceiling.
    NOT_APPROVED = auto()
    DECLINED = auto()
    UNANSWERED = auto()


@dataclass(frozen=True)
class OutcomePilots:
    """Finds or runs the pilot that repeats a solo pilot."""

    config: MarketConfig
    evidence: EvidenceStore
    presence: PresenceView
    presence_feed: PresenceFeed
    runner: PilotRunner

    async def get_pilot(self, line: QuoteLine, solo: PilotResult) -> PilotResult | MissingPilot:
        """Return a stored or new pilot that ran to its end, or why there is none.

        A truncated pilot's under-trained model is no evidence against the seller. Nor is its first
        refusal to start one, since the plan may predate a lower ceiling.
        """
        has_refused = is_refused = False
        for _ in range(_MAX_INTERRUPTED_ATTEMPT_COUNT):
            candidate = self._build_candidate(line)
            result = await self._run_attempt(line, solo)
            if isinstance(result, MissingPilot) or result.is_complete:
                return result
            is_refused = not result.is_interrupted
            if is_refused and result.completed_round_count:
                break  # The first round is charged the whole cost.
            if is_refused and self._build_candidate(line) == candidate:
                if has_refused:
                    break
                await self._wait_for_budget_change(line, candidate)
                has_refused = True
        if is_refused:
            return await self._record_refusal(line, solo, candidate)
        return MissingPilot.UNANSWERED

    async def record_state(
        self,
        line: QuoteLine,
        solo: PilotResult,
        *,
        is_due: bool,
        declined_rho: float | None = None,
        stalled_pilot_id: str | None = None,
    ) -> None:
        """Let every node know whether the seller still owes the repetition of `solo`."""
        table_id = self.evidence.get_table_id(line.commitment_id)
        entry = OutcomeAuditEntry(line.seller_id, solo.pilot_id, table_id, is_due, declined_rho)
        await self.evidence.record_outcome_audit(
            msgspec.structs.replace(entry, stalled_pilot_id=stalled_pilot_id)
        )

    async def record_score(self, line: QuoteLine, solo: PilotResult) -> None:
        """End the audit of `solo`, which also stands for those of the pilots that it replaces."""
        evidence = self.evidence
        await self.record_state(line, solo, is_due=False)
        pilot_ids = evidence.get_solo_pilot_ids(line.commitment_id)
        later_ids = set(itertools.dropwhile(lambda key: key != solo.pilot_id, pilot_ids))
        for audit in evidence.list_due_audits(line.seller_id):
            entry = evidence.get_pilot_entry(audit.solo_pilot_id)
            if (
                entry is not None
                and entry.pilot_id not in later_ids
                and entry.hidden_units == solo.architecture.hidden_units
            ):
                successor = msgspec.structs.replace(audit, successor_id=solo.pilot_id)
                await evidence.record_outcome_audit(successor)

    async def _run_attempt(self, line: QuoteLine, solo: PilotResult) -> PilotResult | MissingPilot:
        candidate = await self._choose_candidate(line, solo)
        plan, is_affordable = await asyncio.to_thread(_plan_pilot, candidate, solo)
        # A running pilot has already lowered the budget. Its job is deleted only after its entry
        # is stored, so these two reads find one or the other.
        started_ids = {job.plan.pilot_id for job in await self.runner.list_attempts(plan)}
        await self.evidence.refresh_index()
        attempt = await self._find_attempt(line, plan)
        if isinstance(attempt, PilotResult):
            return attempt
        if not is_affordable and attempt.pilot_id != plan.pilot_id:
            attempt, is_affordable = await asyncio.to_thread(
                _plan_repetition, candidate, solo, attempt.pilot_id
            )
        if attempt.pilot_id not in started_ids:
            is_repetition = is_affordable and candidate.commitment_id == solo.commitment_ids[0]
            if not is_affordable:
                await self._wait_for_pilot_copies(line.seller_id)
            if not is_repetition and self._is_excused(line, solo):
                return MissingPilot.TOO_SMALL
            if not is_affordable:
                cause = await self._record_refusal(line, solo, candidate)
                return MissingPilot.UNAFFORDABLE if cause is MissingPilot.DECLINED else cause
        await self.record_state(line, solo, is_due=True)
        if not self._are_pilots_approved(line):
            return MissingPilot.NOT_APPROVED
        try:
            job = await self.runner.submit_job(PilotJob("outcome", attempt))
            await self._run_while_present(job, line.seller_id)
        except SellerUnresponsiveError as error:
            await self.record_state(line, solo, is_due=True, stalled_pilot_id=attempt.pilot_id)
            is_unapproved = error.cause == RefusalCode.NOT_APPROVED
            return MissingPilot.NOT_APPROVED if is_unapproved else MissingPilot.UNANSWERED
        (result,) = await self.evidence.get_pilot_results([attempt.pilot_id])
        return result

    async def _wait_for_budget_change(self, line: QuoteLine, candidate: PilotCandidate) -> None:
        """Let a heartbeat with another budget than that of `candidate` follow a refusal."""
        for _ in range(round(_MAX_HEARTBEAT_WAIT_SECONDS / _PRESENCE_POLL_SECONDS)):
            if self._build_candidate(line) != candidate:
                return
            await asyncio.sleep(_PRESENCE_POLL_SECONDS)
        await self.presence_feed.poll_rosters()  # This node may have missed that heartbeat's event.

    async def _wait_for_pilot_copies(self, seller_id: str) -> None:
        """Let a seller that has just connected return the generations that a restore has lost."""
        for _ in range(round(_MAX_COPY_WAIT_SECONDS / _PRESENCE_POLL_SECONDS)):
            if not ((presence := self.presence.sellers.get(seller_id)) and presence.has_pilots_due):
                break
            await asyncio.sleep(_PRESENCE_POLL_SECONDS)
        await self.evidence.refresh_index()

    def _is_excused(self, line: QuoteLine, solo: PilotResult) -> bool:
        """Return whether the exchange's own record leaves too little budget to repeat `solo`."""
        evidence, table_id = self.evidence, self.evidence.get_table_id(line.commitment_id)
        if any(x.solo_pilot_id == solo.pilot_id for x in evidence.list_due_audits(line.seller_id)):
            return False
        entries = map(evidence.get_pilot_entry, evidence.get_solo_pilot_ids(line.commitment_id))
        piloted_row_count = max(
            evidence.get_row_count(item.commitment_ids[0]) for item in (solo, *entries) if item
        )
        # An append's pilots spend the budget before the log has them.
        is_piloting = evidence.get_row_count(table_id) >= GENERATION_GROWTH * piloted_row_count
        is_piloting |= evidence.is_pilot_outgrown(solo.pilot_id, line.commitment_id)
        generation_count = evidence.count_generations(solo.pilot_id) + is_piloting
        return generation_count > solo.auditable_generation_count

    async def _find_attempt(self, line: QuoteLine, plan: PilotPlan) -> PilotResult | PilotPlan:
        """Return the first complete attempt at `plan`, or else `plan` with an unused ID.

        An attempt that trained on a segment which is no longer listed does not count, nor does one
        that the operator's review has discarded.
        """
        store, attempt, indices = self.runner.store, plan, itertools.count(1)
        while (entry := self.evidence.get_pilot_entry(attempt.pilot_id)) is not None:
            if entry.has_checkpoints and all(
                self.evidence.is_evidence_for(key, line.commitment_id)
                for key in entry.commitment_ids
            ):
                (result,) = await self.evidence.get_pilot_results([attempt.pilot_id])
                if result.is_complete and not await is_pilot_discarded(store, result.pilot_id):
                    return result
            attempt = msgspec.structs.replace(plan, pilot_id=f"{plan.pilot_id}.{next(indices)}")
        return attempt

    async def _run_while_present(self, job: PilotJob, seller_id: str) -> None:
        """Run or await `job`, and give up after `audit_timeout_seconds` without the seller."""
        run, absent_seconds = asyncio.create_task(self.runner.run_job(job)), 0.0
        try:
            while absent_seconds < self.config.audit_timeout_seconds:
                await asyncio.wait([run], timeout=_PRESENCE_POLL_SECONDS)
                if run.done():
                    run.result()
                    return
                presence = self.presence.sellers.get(seller_id)
                is_present = presence is not None and presence.is_responsive
                absent_seconds = 0.0 if is_present else absent_seconds + _PRESENCE_POLL_SECONDS
            raise SellerUnresponsiveError(f"{seller_id} is not connected")
        finally:
            run.cancel()
            await asyncio.gather(run, return_exceptions=True)

    async def _record_refusal(
        self, line: QuoteLine, solo: PilotResult, candidate: PilotCandidate
    ) -> MissingPilot:
        if not self._are_pilots_approved(line):
            await self.record_state(line, solo, is_due=True)
            return MissingPilot.NOT_APPROVED
        heartbeat = self.presence.find_heartbeat(line.seller_id)
        listed_id = heartbeat.commitment_id if heartbeat else line.commitment_id
        if listed_id is None or self.evidence.is_pilot_outdated(solo.pilot_id, listed_id):
            # A change has replaced the audited table, so the next pilots are not withheld.
            await self.record_state(line, solo, is_due=True)
            return MissingPilot.DECLINED
        # The seller has not declined a budget that it raised after `candidate` was built.
        declined_rho = min(candidate.remaining_rho, self._build_candidate(line).remaining_rho)
        await self.record_state(line, solo, is_due=True, declined_rho=declined_rho)
        return MissingPilot.DECLINED

    async def _choose_candidate(self, line: QuoteLine, solo: PilotResult) -> PilotCandidate:
        """Prefer the table of `solo` to a longer one, whose appended rows would weigh most."""
        candidate, table_id = self._build_candidate(line), solo.commitment_ids[0]
        consent = self.presence.consents.get(line.seller_id)
        if table_id == candidate.commitment_id or consent is None or not candidate.remaining_rho:
            return candidate
        # The seller reports only the least and the most that one of its batches has left.
        least_rho, count_rows = consent.heartbeat.budget.pilot_rho, self.evidence.get_row_count
        is_uniform = len(self.evidence.get_segment_ids(table_id)) == 1
        piloted = replace(
            candidate,
            commitment_id=table_id,
            row_count=candidate.row_count
            * count_rows(table_id)
            // count_rows(candidate.commitment_id),
            remaining_rho=least_rho,
            mean_row_weight=1.0 if is_uniform else math.sqrt(least_rho / candidate.remaining_rho),
        )
        _, is_affordable = await asyncio.to_thread(_plan_pilot, piloted, solo)
        return piloted if is_affordable else candidate

    def _build_candidate(self, line: QuoteLine) -> PilotCandidate:
        return self.runner.build_reported_candidate(line.seller_id, line.commitment_id, "pilot")

    def _are_pilots_approved(self, line: QuoteLine) -> bool:
        return "pilot" in self.presence.get_policy(line.seller_id).approved_purposes


def _plan_repetition(
    candidate: PilotCandidate, solo: PilotResult, pilot_id: str
) -> tuple[PilotPlan, bool]:
    """Like `_plan_pilot`, but for the budget before the attempts that precede `pilot_id`."""
    attempt_count = min(int(pilot_id.rpartition(".")[2]), _MAX_INTERRUPTED_ATTEMPT_COUNT)
    earlier_rho = compute_earlier_rho(candidate.remaining_rho, attempt_count)
    plan, is_affordable = _plan_pilot(replace(candidate, remaining_rho=earlier_rho), solo)
    return msgspec.structs.replace(plan, pilot_id=pilot_id), is_affordable


def _plan_pilot(candidate: PilotCandidate, solo: PilotResult) -> tuple[PilotPlan, bool]:
    """Return a plan, and whether the seller's budget pays for an informative one.

    Even without any budget, the plan has the ID under which an earlier pilot was stored.
    """
    if (plan := plan_outcome_pilot(candidate, solo)) is None:
        return _plan_pilot(replace(candidate, remaining_rho=1.0), solo)[0], False
    return plan, is_informative(plan)
