"""Fair queueing: decides which job an idle worker runs next.

A flow is a buyer's valuations or bulk valuations, or one function of the node's own work.
Urgent flows go first. Flows within their burst allowance follow in order of arrival,
which spreads the delay of a burst evenly, and then the flow that has had the least worker time.
Equal shares would still let one buyer's flood keep every worker busy, which slows all jobs. So a
buyer that asks for more than all workers is throttled: it has no allowance, and leaves workers idle
for the others' bursts.

A job cannot be preempted, so long ones never get every worker. They are background work,
and the valuations of a task whose last ones were slow. The scheduler does no I/O and is given the
time.
"""

import bisect
import math
from collections import Counter, deque
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Generic, Literal, TypeVar

from cachetools import LRUCache

PayloadT = TypeVar("PayloadT")
JobKind = Literal["urgent", "valuation", "bulk", "background"]
CostClass = Literal["short", "slow", "unmeasured"]

# Valuators that a worker keeps. Each holds a few MB, and takes about 1 ms to build.
AFFINITY_CACHE_SIZE = 16
# For this long after a valuation, long jobs are limited to half of the workers.
RESERVATION_SECONDS = 5.0
# The time constant of a buyer's demand: the mean number of workers that its requests would occupy.
DEMAND_WINDOW_SECONDS = 1.5
# Throttled buyers leave this many times the other buyers' demand idle.
_HEADROOM_FACTOR = 2.0
# An unthrottled buyer may lead the least served flow by this many seconds of every worker.
BURST_ALLOWANCE_SECONDS = 2.0
# Above the first search of an ordinary task on a node with cold caches.
SLOW_VALUATION_SECONDS = 4.0
# The time constant with which started jobs count as load.
_LOAD_WINDOW_SECONDS = 2.0
_MAX_COST_KEY_COUNT = 16_384
# Jobs are ordered as if they had arrived this much later, so that a burst of quotes overtakes them.
ARRIVAL_OFFSET_SECONDS: dict[JobKind, float] = {"bulk": 2.0, "background": 2.0}
_SMOOTHING_FACTOR = 0.02
_FLOW_SMOOTHING_FACTOR = 0.1


@dataclass
class RequestWait:
    """How long a request with consecutive jobs has queued. Each one keeps that position."""

    seconds: float = 0.0


@dataclass(eq=False)
class Job(Generic[PayloadT]):
    """A unit of work. All jobs of a flow have one `kind`.

    Attributes:
        affinity_key: Among the idle workers, one that recently ran this key is preferred.
        cost_key: Valuations with the same key are expected to take a similar time.
        wait: Shared by the jobs of one request, so that it waits only once under a backlog.
        arrived_at: `queued_at` less the earlier `wait`, which orders the jobs.
    """

    payload: PayloadT
    flow_id: str
    queued_at: float
    kind: JobKind = "valuation"
    affinity_key: str | None = None
    cost_key: str | None = None
    charged_seconds: float = 0.0
    cost_class: CostClass = "short"
    wait: RequestWait = field(default_factory=RequestWait)
    arrived_at: float = field(init=False)

    def __post_init__(self) -> None:
        self.arrived_at = self.queued_at - self.wait.seconds


@dataclass(eq=False)
class _Flow(Generic[PayloadT]):
    kind: JobKind
    service_seconds: float
    mean_job_seconds: float
    jobs: deque[Job[PayloadT]] = field(default_factory=deque)
    running_count: int = 0
    running_cost_counts: Counter[CostClass] = field(default_factory=Counter)
    request_rate: float = 0.0
    last_requested_at: float = -math.inf

    @property
    def backlog_seconds(self) -> float:
        return len(self.jobs) * self.mean_job_seconds

    def compute_request_rate(self, now: float) -> float:
        age_seconds = max(0.0, now - self.last_requested_at)
        return self.request_rate * math.exp(-age_seconds / DEMAND_WINDOW_SECONDS)

    def compute_demand(self, now: float) -> float:
        return self.compute_request_rate(now) * self.mean_job_seconds


class Scheduler(Generic[PayloadT]):
    """The queues of one worker pool."""

    def __init__(self, worker_count: int) -> None:
        self._worker_count = worker_count
        self._flows: dict[str, _Flow[PayloadT]] = {}
        self._backlogged_flows: dict[str, _Flow[PayloadT]] = {}
        self._cached_keys: list[LRUCache[str, None]] = [
            LRUCache(AFFINITY_CACHE_SIZE) for _ in range(worker_count)
        ]
        self._running_job_counts: Counter[JobKind] = Counter()
        self._running_cost_counts: Counter[CostClass] = Counter()
        self._expected_seconds: LRUCache[str, float] = LRUCache(_MAX_COST_KEY_COUNT)
        self._last_valuation_at = -math.inf
        self._virtual_seconds = 0.0
        self._mean_job_seconds = 0.05
        self._recent_seconds, self.last_started_at = 0.0, 0.0

    def count_queued_jobs(self, flow_id: str | None = None) -> int:
        """Return the number of waiting jobs in one flow, or in all if `flow_id` is None."""
        if flow_id is None:
            return sum(len(flow.jobs) for flow in self._backlogged_flows.values())
        return len(self._flows[flow_id].jobs) if flow_id in self._flows else 0

    def list_queued_jobs(self) -> list[Job[PayloadT]]:
        """Return the waiting jobs of all flows."""
        return [job for flow in self._backlogged_flows.values() for job in flow.jobs]

    def estimate_delay_seconds(self, flow_id: str, now: float) -> float:
        """Estimate the wait of a new job, if other flows get at most as much time as its own.

        Their later arrivals may go first too, which the wait of the flow's oldest job shows.
        """
        own_flow = self._flows.get(flow_id)
        job_seconds = own_flow.mean_job_seconds if own_flow else self._mean_job_seconds
        own_seconds = (self.count_queued_jobs(flow_id) + 1) * job_seconds
        backlogs = (flow.backlog_seconds for flow in self._backlogged_flows.values())
        delay_seconds = sum(min(seconds, own_seconds) for seconds in backlogs) / self._worker_count
        oldest_at = own_flow.jobs[0].queued_at if own_flow and own_flow.jobs else now
        return max(delay_seconds, now - oldest_at)

    def estimate_queue_seconds(self, flow_id: str, now: float) -> float:
        """Return the time to run the waiting valuations, except those of other buyers' floods."""
        backlog_seconds = sum(
            flow.backlog_seconds
            for key, flow in self._backlogged_flows.items()
            if flow.kind == "valuation" and (key == flow_id or not self._is_throttled(flow, now))
        )
        return backlog_seconds / self._worker_count

    def estimate_load_seconds(self, now: float) -> float:
        """Return the time of the waiting, running and recent jobs, for each worker."""
        backlog_seconds = sum(flow.backlog_seconds for flow in self._backlogged_flows.values())
        running_seconds = self._running_job_counts.total() * self._mean_job_seconds
        seconds = backlog_seconds + running_seconds + self._compute_recent_seconds(now)
        return seconds / self._worker_count

    def enqueue_job(self, job: Job[PayloadT]) -> None:
        """Add `job` to its flow. A flow earns no credit while it is idle."""
        flow = self._flows.setdefault(
            job.flow_id, _Flow(job.kind, self._virtual_seconds, self._mean_job_seconds)
        )
        flow.service_seconds = max(flow.service_seconds, self._virtual_seconds)
        bisect.insort(flow.jobs, job, key=lambda other: other.arrived_at)
        self._backlogged_flows[job.flow_id] = flow
        if job.kind == "valuation":
            self._last_valuation_at = max(self._last_valuation_at, job.queued_at)
            self.record_request(job.flow_id, job.queued_at)

    def record_request(self, flow_id: str, now: float) -> None:
        """Add one valuation to the demand of a buyer. Call it for each refused request too."""
        if (flow := self._flows.get(flow_id)) is not None:
            flow.request_rate = flow.compute_request_rate(now) + 1 / DEMAND_WINDOW_SECONDS
            flow.last_requested_at = max(flow.last_requested_at, now)

    def is_queued(self, job: Job[PayloadT]) -> bool:
        """Return whether `job` is waiting for a worker."""
        return job in self._flows[job.flow_id].jobs

    def remove_job(self, job: Job[PayloadT]) -> None:
        """Remove `job` from its queue, if it is still waiting."""
        flow = self._flows[job.flow_id]
        if job in flow.jobs:
            flow.jobs.remove(job)
            if not flow.jobs:
                del self._backlogged_flows[job.flow_id]

    def assign_job(
        self, idle_worker_indices: Sequence[int], now: float
    ) -> tuple[Job[PayloadT], int] | None:
        """Dequeue the next job and choose its worker, or return None if no job may start."""
        next_jobs = {
            flow: job
            for flow in self._backlogged_flows.values()
            if (job := self._find_startable_job(flow, now))
        }
        flows = list(next_jobs)
        # A throttled buyer keeps a quarter of the workers. With less than its real load, the
        # retries of its refused requests would keep it throttled.
        min_count = max(1, self._worker_count // 4)
        limited_flows = [
            x for x in flows if x.running_count >= min_count and self._is_throttled(x, now)
        ]
        if limited_flows and self._count_spare_workers(now) <= 0:
            flows = [flow for flow in flows if flow not in limited_flows]
        if not flows:
            return None
        min_service_seconds = min(flow.service_seconds for flow in flows)
        self._virtual_seconds = max(self._virtual_seconds, min_service_seconds)
        flow = min(flows, key=lambda flow: self._compute_rank(flow, now))
        job = self._start_job(next_jobs[flow])
        job.wait.seconds = max(job.wait.seconds, now - job.arrived_at)
        self._recent_seconds = self._compute_recent_seconds(now) + job.charged_seconds
        self.last_started_at = now
        return job, self._select_worker(job.affinity_key, idle_worker_indices)

    def finish_job(self, job: Job[PayloadT], elapsed_seconds: float) -> None:
        """Replace the estimated charge for `job` with the `elapsed_seconds` that it took."""
        flow = self._flows[job.flow_id]
        flow.service_seconds += elapsed_seconds - job.charged_seconds
        flow.running_count -= 1
        flow.mean_job_seconds += _FLOW_SMOOTHING_FACTOR * (elapsed_seconds - flow.mean_job_seconds)
        self._running_job_counts[job.kind] -= 1
        flow.running_cost_counts[job.cost_class] -= 1
        self._running_cost_counts[job.cost_class] -= 1
        if job.cost_key is not None:
            self._record_cost(job.cost_key, elapsed_seconds)
        if job.kind == "valuation":
            self._mean_job_seconds += _SMOOTHING_FACTOR * (elapsed_seconds - self._mean_job_seconds)

    def clear_worker_cache(self, worker_index: int) -> None:
        """Record that the worker restarted with an empty cache."""
        self._cached_keys[worker_index].clear()

    def _start_job(self, job: Job[PayloadT]) -> Job[PayloadT]:
        flow = self._flows[job.flow_id]
        job.cost_class = self._classify_job(job)
        flow.running_cost_counts[job.cost_class] += 1
        self._running_cost_counts[job.cost_class] += 1
        flow.running_count += 1
        self.remove_job(job)
        job.charged_seconds = flow.mean_job_seconds
        flow.service_seconds += job.charged_seconds
        self._running_job_counts[job.kind] += 1
        return job

    def _compute_recent_seconds(self, now: float) -> float:
        age_seconds = max(0.0, now - self.last_started_at)
        return self._recent_seconds * math.exp(-age_seconds / _LOAD_WINDOW_SECONDS)

    def _compute_rank(self, flow: _Flow[PayloadT], now: float) -> tuple[bool, float, float]:
        lead_seconds = flow.service_seconds - self._virtual_seconds
        if not self._is_throttled(flow, now):
            lead_seconds -= BURST_ALLOWANCE_SECONDS * self._worker_count
        due_at = flow.jobs[0].arrived_at + ARRIVAL_OFFSET_SECONDS.get(flow.kind, 0.0)
        return flow.kind != "urgent", max(lead_seconds, 0.0), due_at

    def _is_throttled(self, flow: _Flow[PayloadT], now: float) -> bool:
        """Decide by demand. A backlog would not end while it kept its own buyer throttled."""
        return flow.compute_demand(now) > self._worker_count

    def _count_spare_workers(self, now: float) -> int:
        """Return the number of idle workers beyond the headroom of the unthrottled buyers."""
        flows = (flow for flow in self._flows.values() if not self._is_throttled(flow, now))
        headroom = _HEADROOM_FACTOR * sum(flow.compute_demand(now) for flow in flows)
        return self._worker_count - self._running_job_counts.total() - math.ceil(round(headroom, 2))

    def _find_startable_job(self, flow: _Flow[PayloadT], now: float) -> Job[PayloadT] | None:
        """Return the first job of `flow` that the limits on long jobs let start."""
        if flow.kind == "background":
            is_first = self._running_job_counts[flow.kind] == 0
            is_reserved = now - self._last_valuation_at < RESERVATION_SECONDS
            return flow.jobs[0] if is_first or self._count_long_job_slots(is_reserved) > 0 else None
        blocked_classes = set()
        for job in flow.jobs:
            if (cost_class := self._classify_job(job)) not in blocked_classes:
                if self._can_start_valuation(flow, cost_class, now):
                    return job
                blocked_classes.add(cost_class)
        return None

    def _can_start_valuation(
        self, flow: _Flow[PayloadT], cost_class: CostClass, now: float
    ) -> bool:
        """One slow valuation may always run, and one unmeasured valuation of each buyer."""
        counts = self._running_cost_counts if cost_class == "slow" else flow.running_cost_counts
        if cost_class == "short" or counts[cost_class] == 0:
            return True
        is_reserved = any(
            other is not flow and now - other.last_requested_at < RESERVATION_SECONDS
            for other in self._flows.values()
        )
        return self._count_long_job_slots(is_reserved) > flow.running_cost_counts["unmeasured"]

    def _count_long_job_slots(self, is_reserved: bool) -> int:
        max_count = self._worker_count // 2 if is_reserved else self._worker_count - 1
        running_count = self._running_job_counts["background"]
        return max_count - running_count - self._running_cost_counts["slow"]

    def _classify_job(self, job: Job[PayloadT]) -> CostClass:
        if job.cost_key is None:
            return "short"
        if job.cost_key not in self._expected_seconds:
            return "unmeasured"
        return "slow" if self._expected_seconds[job.cost_key] > SLOW_VALUATION_SECONDS else "short"

    def _record_cost(self, cost_key: str, elapsed_seconds: float) -> None:
        """Keep a decaying maximum, because a slow task also has requests that hit the cache."""
        previous_seconds = self._expected_seconds.pop(cost_key, 0.0)
        self._expected_seconds[cost_key] = max(elapsed_seconds, previous_seconds / 2)

    def _select_worker(self, affinity_key: str | None, idle_worker_indices: Sequence[int]) -> int:
        """Return the first idle worker that has `affinity_key`, or else the first idle worker."""
        worker_index = next(
            (index for index in idle_worker_indices if affinity_key in self._cached_keys[index]),
            idle_worker_indices[0],
        )
        if affinity_key is not None:
            self._cached_keys[worker_index][affinity_key] = None
        return worker_index
