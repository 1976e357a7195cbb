"""Pilots across several large sellers, for the model widths that tasks use."""

import asyncio
import time
from dataclasses import dataclass

import msgspec

from lattice_exchange.exchange.background import Clock
from lattice_exchange.exchange.gateway.presence import PresenceView
from lattice_exchange.exchange.keyed_tasks import KeyedTasks
from lattice_exchange.exchange.market.evidence import EvidenceStore
from lattice_exchange.exchange.market.schemas import SchemaRegistry
from lattice_exchange.exchange.market_config import MarketConfig
from lattice_exchange.exchange.training.runner import (
    PilotJob,
    PilotRunner,
)
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.store.base import Fence, Store
from lattice_exchange.valuation.pilots.coordinator import PilotPlan, PilotResult
from lattice_exchange.valuation.pilots.planning import (
    SOLO_WIDTH,
    PilotCandidate,
    get_pilot_width,
    plan_joint_pilot,
)

SCHEDULE_INTERVAL_SECONDS = 1.0

_DAY_SECONDS = 86_400
# A market that never stops enrolling gets its joint pilots after this long.
_MAX_DEFERRAL_SECONDS = 1_800.0
_REQUEST_PREFIX = "pilot/requested-width/"


class _QuotaUsage(msgspec.Struct, frozen=True):
    request_times: tuple[float, ...]
    format_version: int = 1


@dataclass(kw_only=True)
class JointPilotScheduler:
    """Any node records requests. The holder of the scheduling lease plans and runs the pilots."""

    config: MarketConfig
    store: Store
    ledger: Ledger
    evidence: EvidenceStore
    presence: PresenceView
    schemas: SchemaRegistry
    runner: PilotRunner
    clock: Clock = time.time

    def __post_init__(self) -> None:
        self._running: KeyedTasks[object] = KeyedTasks("joint pilot")
        self._finished: dict[str, PilotResult] = {}
        self._requested_widths = {0, SOLO_WIDTH}
        self._idle_at = time.monotonic()

    async def request_coverage(self, buyer_id: str, model: ModelSpec) -> None:
        """Ask for a pilot of `model`'s width, unless one was requested or the quota is used up."""
        store, width = self.store, get_pilot_width(model)
        if width in self._requested_widths or width in await self._read_requested_widths():
            return
        now, limit = self.clock(), self.config.pilot_requests_per_day

        def charge_quota(usage: _QuotaUsage | None) -> _QuotaUsage:
            times = () if usage is None else usage.request_times
            recent_times = [moment for moment in times if moment > now - _DAY_SECONDS]
            return _QuotaUsage((*recent_times, now)[:limit])

        usage = await store.update_object(f"pilot/quota/{buyer_id}", _QuotaUsage, charge_quota)
        if now in usage.request_times:
            await store.put_document(f"{_REQUEST_PREFIX}{width}", b"")

    async def count_pending(self) -> int:
        """Return the number of joint pilots that are running, plus one if another is due."""
        if jobs := await self.runner.list_jobs("joint"):
            return len(jobs)
        return int(await self._plan_next_pilot() is not None)

    async def schedule_pilots(self, fence: Fence) -> None:
        """Resume the stored pilot, or plan the next. One runs at a time, as they share budgets."""
        jobs = await self.runner.list_jobs("joint")
        if not jobs and not self._should_defer() and (plan := await self._plan_next_pilot()):
            jobs = [await self.runner.submit_job(PilotJob("joint", plan), fence)]
        for job in jobs:
            self._running.start_task(job.plan.pilot_id, self.runner.run_job, job)

    async def close(self) -> None:
        """Stop running pilots, which another node resumes."""
        await self._running.close()

    def _should_defer(self) -> bool:
        """Return whether to wait for sellers that are still enrolling, which may be larger."""
        is_busy = any(
            presence.is_responsive and (presence.heartbeat.is_enrolling or presence.has_pilots_due)
            for presence in self.presence.sellers.values()
        )
        if not is_busy:
            self._idle_at = time.monotonic()
        return is_busy and time.monotonic() - self._idle_at < _MAX_DEFERRAL_SECONDS

    async def _read_requested_widths(self) -> set[int]:
        for document in await self.store.scan_documents(_REQUEST_PREFIX):
            self._requested_widths.add(int(document.key.removeprefix(_REQUEST_PREFIX)))
        return self._requested_widths

    async def _plan_next_pilot(self) -> PilotPlan | None:
        if not (candidates := await self._list_candidates()):
            return None
        schema = self.schemas.get_schema()
        finished = await self._load_finished()
        for width in sorted(await self._read_requested_widths()):
            plan = await asyncio.to_thread(
                plan_joint_pilot,
                candidates,
                dimension=schema.dimension,
                class_count=schema.class_count,
                hidden_units=width,
                finished=finished,
            )
            plan = plan and self.runner.choose_attempt(plan)
            if plan is not None and self.evidence.get_pilot_entry(plan.pilot_id) is None:
                return plan
        return None

    async def _list_candidates(self) -> list[PilotCandidate]:
        listings = (await self.ledger.get_catalogue()).listings
        await self.evidence.refresh_index()
        return [
            self.runner.build_candidate(seller_id, listing.commitment_id, "pilot")
            for seller_id, listing in listings.items()
            if self.presence.get_unavailable_reason(seller_id, listing.commitment_id) is None
            and not self.presence.sellers[seller_id].has_pilots_due
        ]

    async def _load_finished(self) -> list[PilotResult]:
        evidence = self.evidence
        new_ids = [
            pilot_id
            for pilot_id in evidence.get_joint_pilot_ids()
            if pilot_id not in self._finished
            and (entry := evidence.get_pilot_entry(pilot_id)) is not None
            and entry.kind == "joint"
        ]
        if new_ids:
            self._finished.update(
                zip(new_ids, await evidence.get_pilot_results(new_ids), strict=True)
            )
        return list(self._finished.values())
