"""Runs each listed commitment's solo pilots, at the node that holds its seller's connection."""

import asyncio

from lattice_exchange.exchange.gateway.router import SellerRouter
from lattice_exchange.exchange.gateway.session import SellerSession
from lattice_exchange.exchange.node_context import NodeContext
from lattice_exchange.exchange.training.runner import PilotJob, PilotRunner, build_candidate
from lattice_exchange.exchange.training.slots import limit_hold_time
from lattice_exchange.valuation.pilots.planning import plan_solo_pilots

SCHEDULE_INTERVAL_SECONDS = 0.25

_TASK_KEY = "solo pilots"


class SoloPilotScheduler:
    """Starts the pilots of connected sellers, and suspends those of sellers that stop answering."""

    def __init__(self, node: NodeContext, router: SellerRouter, runner: PilotRunner) -> None:
        self._node = node
        self._router = router
        self._runner = runner
        self._slots = asyncio.Semaphore(node.config.market.max_concurrent_pilots)

    async def schedule_pilots(self) -> None:
        """Match the running pilots to the sessions. Call it every `SCHEDULE_INTERVAL_SECONDS`."""
        due_sessions = {}
        for session in self._router.sessions.values():
            if (presence := session.presence) is None:
                continue
            if presence.is_responsive and presence.has_pilots_due:
                due_sessions[session] = presence.heartbeat.commitment_id
            else:
                session.tasks.cancel_task(_TASK_KEY)
        if all(_TASK_KEY in session.tasks for session in due_sessions):
            return
        listings = (await self._node.ledger.get_catalogue()).listings
        for session, commitment_id in due_sessions.items():
            listing = listings.get(session.seller_id)
            if listing and listing.commitment_id == commitment_id and not session.is_closed:
                session.tasks.start_task(_TASK_KEY, self._run_pilots, session, commitment_id)

    async def _run_pilots(self, session: SellerSession, commitment_id: str) -> None:
        evidence, schema = self._node.evidence, self._node.schemas.get_schema()
        await evidence.refresh_index()
        candidate = build_candidate(self._node, session.seller_id, commitment_id, "pilot")
        plans = await asyncio.to_thread(
            plan_solo_pilots, candidate, dimension=schema.dimension, class_count=schema.class_count
        )
        # All plans are stored before the first is charged, because each is sized by the budget.
        for plan in plans:
            if evidence.get_pilot_entry(plan.pilot_id) is None:
                await self._runner.submit_job(PilotJob("solo", plan))
        if jobs := await self._runner.list_jobs("solo", session.seller_id):
            async with limit_hold_time(self._slots):
                for job in sorted(jobs, key=lambda job: job.plan.architecture.hidden_units):
                    await self._runner.run_job(job)
        session.update_presence(piloted_commitment_id=commitment_id)
