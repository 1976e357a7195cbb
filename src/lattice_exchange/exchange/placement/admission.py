"""Admission control for valuations, whether they come from a client or from another node."""

from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager

from cachetools import LRUCache

from lattice_exchange.exchange.parties.directory import Directory
from lattice_exchange.exchange.workers.worker_pool import WorkerPool

# About a second's work for one event loop. Beyond it, each buyer is limited to an equal share.
MAX_PENDING_COUNT = 512
_MAX_NEW_TASK_COUNT = 1_024


class ValuationAdmission:
    """Counts each valuation from its arrival until its response."""

    def __init__(self, directory: Directory, workers: WorkerPool) -> None:
        self._directory = directory
        self._workers = workers
        self._pending_counts: Counter[str] = Counter()
        self._ranking_buyer_ids: set[str] = set()
        self._unquoted_tasks: LRUCache[tuple[str, str | None], bool] = LRUCache(_MAX_NEW_TASK_COUNT)

    def find_buyer_id(self, api_key: str) -> str | None:
        """Return the active buyer that had `api_key` when this node last read the directory."""
        party = self._directory.find_key_owner(api_key)
        is_buyer = party is not None and (party.role, party.status) == ("buyer", "active")
        return party.party_id if party and is_buyer else None

    def estimate_queue_seconds(self, buyer_id: str) -> float:
        """Return the value of `QUEUE_DELAY_HEADER`."""
        return round(self._workers.estimate_queue_seconds(buyer_id), 2)

    def record_new_task(self, buyer_id: str, task_id: str) -> None:
        """Record that this node has prepared a task."""
        self._unquoted_tasks[buyer_id, task_id] = True

    @contextmanager
    def admit_valuation(
        self, buyer_id: str, task_id: str | None = None, *, is_ranking: bool = False
    ) -> Iterator[None]:
        """Raise `RateLimitError`, or count a pending valuation while the context is open.

        A task's preparation must not be wasted. So no delay refuses its first quote, if the caller
        knows `task_id`, or a buyer's only ranking.
        """
        counts = self._pending_counts
        max_count = self._directory.get_quota(buyer_id).pending_valuation_count
        if counts.total() >= MAX_PENDING_COUNT:
            max_count = min(max_count, MAX_PENDING_COUNT // len(counts))
        is_only_ranking = is_ranking and buyer_id not in self._ranking_buyer_ids
        is_first_quote = not is_ranking and self._unquoted_tasks.pop((buyer_id, task_id), False)
        checks_delay = not (is_only_ranking or is_first_quote)
        self._workers.check_admission(
            buyer_id, counts[buyer_id], max_count, checks_delay=checks_delay
        )
        counts[buyer_id] += 1
        if is_only_ranking:
            self._ranking_buyer_ids.add(buyer_id)
        try:
            yield
        finally:
            if is_only_ranking:
                self._ranking_buyer_ids.remove(buyer_id)
            counts[buyer_id] -= 1
            if not counts[buyer_id]:
                del counts[buyer_id]
