"""Fair queueing with cache affinity: decides which job an idle worker runs next.

A flow is a buyer, or a kind of background work. The flow that has received the least worker time
goes first. A job with an affinity key waits briefly for a worker that has the key in its cache,
and then spills over to any idle worker. The scheduler does no I/O and is given the time.
"""

from collections import Counter, OrderedDict, deque
from collections.abc import Sequence
from dataclasses import dataclass, field
from itertools import islice
from typing import Generic, TypeVar

PayloadT = TypeVar("PayloadT")

AFFINITY_CACHE_SIZE = 12
SPILL_DELAY_SECONDS = 0.1
_LOOKAHEAD_JOB_COUNT = 4
_SMOOTHING_FACTOR = 0.02


@dataclass(eq=False)
class Job(Generic[PayloadT]):
    """A unit of work. Background jobs never occupy every worker of a pool of two or more."""

    payload: PayloadT
    flow_id: str
    queued_at: float
    affinity_key: str | None = None
    is_background: bool = False
    charged_seconds: float = 0.0


@dataclass
class _Flow(Generic[PayloadT]):
    service_seconds: float
    jobs: deque[Job[PayloadT]] = field(default_factory=deque)


class Scheduler(Generic[PayloadT]):
    """The queues of one worker pool."""

    def __init__(self, worker_count: int) -> None:
        self._flows: dict[str, _Flow[PayloadT]] = {}
        self._backlogged_flows: dict[str, _Flow[PayloadT]] = {}
        self._cached_keys: list[OrderedDict[str, None]] = [
            OrderedDict() for _ in range(worker_count)
        ]
        self._cached_copy_counts: Counter[str] = Counter()
        self._free_background_slot_count = max(1, worker_count - 1)
        self._virtual_seconds = 0.0
        self._mean_job_seconds = 0.05

    def count_queued_jobs(self, flow_id: str | None = None) -> int:
        """Return the number of waiting jobs in one flow, or in all if `flow_id` is None."""
        if flow_id is None:
            return sum(len(flow.jobs) for flow in self._backlogged_flows.values())
        return len(self._flows[flow_id].jobs) if flow_id in self._flows else 0

    def estimate_delay_seconds(self, flow_id: str) -> float:
        """Estimate the wait of a new job: other flows get at most as many turns as its own."""
        turn_count = self.count_queued_jobs(flow_id) + 1
        job_count = sum(min(len(flow.jobs), turn_count) for flow in self._backlogged_flows.values())
        return job_count * self._mean_job_seconds / len(self._cached_keys)

    def enqueue_job(self, job: Job[PayloadT]) -> None:
        """Append `job` to its flow. A flow earns no credit while it is idle."""
        flow = self._flows.setdefault(job.flow_id, _Flow(self._virtual_seconds))
        flow.service_seconds = max(flow.service_seconds, self._virtual_seconds)
        flow.jobs.append(job)
        self._backlogged_flows[job.flow_id] = flow

    def is_queued(self, job: Job[PayloadT]) -> bool:
        """Return whether `job` is waiting for a worker."""
        return job in self._flows[job.flow_id].jobs

    def remove_job(self, job: Job[PayloadT]) -> None:
        """Remove `job` from its queue, if it is still waiting."""
        jobs = self._flows[job.flow_id].jobs
        if job in jobs:
            jobs.remove(job)
            if not jobs:
                del self._backlogged_flows[job.flow_id]

    def assign_job(
        self, idle_worker_indices: Sequence[int], now: float
    ) -> tuple[Job[PayloadT], int] | None:
        """Dequeue the next job and choose its worker, or return None if no job should start."""
        flows = sorted(self._backlogged_flows.values(), key=lambda flow: flow.service_seconds)
        for flow in flows:
            for job in islice(flow.jobs, _LOOKAHEAD_JOB_COUNT):
                worker_index = self._choose_worker(job, idle_worker_indices, now)
                if worker_index is not None:
                    self._virtual_seconds = max(self._virtual_seconds, flows[0].service_seconds)
                    self._start_job(job, worker_index)
                    return job, worker_index
        return None

    def finish_job(self, job: Job[PayloadT], elapsed_seconds: float) -> None:
        """Replace the estimated charge for `job` with the `elapsed_seconds` that it took."""
        self._flows[job.flow_id].service_seconds += elapsed_seconds - job.charged_seconds
        if job.is_background:
            self._free_background_slot_count += 1
        else:
            self._mean_job_seconds += _SMOOTHING_FACTOR * (elapsed_seconds - self._mean_job_seconds)

    def clear_worker_cache(self, worker_index: int) -> None:
        """Record that the worker restarted with an empty cache."""
        while self._cached_keys[worker_index]:
            self._evict_oldest_key(worker_index)

    def _choose_worker(
        self, job: Job[PayloadT], idle_worker_indices: Sequence[int], now: float
    ) -> int | None:
        if job.is_background and self._free_background_slot_count == 0:
            return None
        if job.affinity_key in self._cached_copy_counts:
            for index in idle_worker_indices:
                if job.affinity_key in self._cached_keys[index]:
                    return index
            if now - job.queued_at < SPILL_DELAY_SECONDS:
                return None
        return min(idle_worker_indices, key=lambda index: len(self._cached_keys[index]))

    def _start_job(self, job: Job[PayloadT], worker_index: int) -> None:
        self.remove_job(job)
        job.charged_seconds = self._mean_job_seconds
        self._flows[job.flow_id].service_seconds += job.charged_seconds
        self._free_background_slot_count -= job.is_background
        if job.affinity_key is None:
            return
        keys = self._cached_keys[worker_index]
        if job.affinity_key not in keys:
            keys[job.affinity_key] = None
            self._cached_copy_counts[job.affinity_key] += 1
        keys.move_to_end(job.affinity_key)
        if len(keys) > AFFINITY_CACHE_SIZE:
            self._evict_oldest_key(worker_index)

    def _evict_oldest_key(self, worker_index: int) -> None:
        key, _ = self._cached_keys[worker_index].popitem(last=False)
        self._cached_copy_counts[key] -= 1
        if self._cached_copy_counts[key] == 0:
            del self._cached_copy_counts[key]
