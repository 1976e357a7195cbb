"""Resumes the outcome pilots that sellers have left unanswered, so that their pilots sell again."""

from contextlib import suppress
from dataclasses import dataclass

from lattice_exchange.exchange.gateway.router import SellerRouter
from lattice_exchange.exchange.gateway.session import SellerUnresponsiveError
from lattice_exchange.exchange.market.evidence import EvidenceStore
from lattice_exchange.exchange.training.runner import PilotRunner

SCHEDULE_INTERVAL_SECONDS = 1.0


@dataclass(kw_only=True)
class StalledPilotScheduler:
    """Runs them at the node that holds the seller's connection. The next payment scores them."""

    evidence: EvidenceStore
    router: SellerRouter
    runner: PilotRunner

    async def schedule_pilots(self) -> None:
        """Start those of responsive sellers. Call it every `SCHEDULE_INTERVAL_SECONDS`."""
        for seller_id, session in self.router.sessions.items():
            for pilot_id in self.evidence.list_stalled_pilot_ids(seller_id):
                presence = session.presence
                if (
                    presence is not None
                    and presence.is_responsive
                    and "pilot" in presence.heartbeat.policy.approved_purposes
                    and not session.is_closed
                ):
                    session.tasks.start_task(pilot_id, self._resume_pilot, pilot_id)

    async def _resume_pilot(self, pilot_id: str) -> None:
        for job in await self.runner.list_jobs("outcome"):
            if job.plan.pilot_id == pilot_id:
                with suppress(SellerUnresponsiveError):
                    await self.runner.run_job(job)
