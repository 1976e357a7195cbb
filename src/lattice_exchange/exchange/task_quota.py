"""The limit on a buyer's new tasks. The quotes of each task reveal a little of every sketch."""

import time

import msgspec

from lattice_exchange.exchange.directory import Directory
from lattice_exchange.exchange.errors import RateLimitError
from lattice_exchange.store.base import Store

_WINDOW_SECONDS = 86_400.0


class _QuotaUsage(msgspec.Struct, frozen=True):
    """When a buyer's recent tasks were created, by task ID."""

    created_at: dict[str, float] = {}
    format_version: int = 1


class TaskQuota:
    """Counts each buyer's tasks in the store. Both methods raise `RateLimitError` at the limit."""

    def __init__(self, store: Store, directory: Directory) -> None:
        self._store = store
        self._directory = directory

    async def check_quota(self, buyer_id: str, task_id: str) -> None:
        """Refuse the task before any work is spent on it. This charges nothing."""
        usage = await self._store.get_object(_build_key(buyer_id), _QuotaUsage)
        self._add_task(buyer_id, task_id, usage)

    async def charge_quota(self, buyer_id: str, task_id: str) -> None:
        """Count the task, once for each `task_id`."""
        await self._store.update_object(
            _build_key(buyer_id),
            _QuotaUsage,
            lambda usage: self._add_task(buyer_id, task_id, usage),
        )

    def _add_task(self, buyer_id: str, task_id: str, usage: _QuotaUsage | None) -> _QuotaUsage:
        now, max_task_count = time.time(), self._directory.get_quota(buyer_id).tasks_per_day
        recent = {
            recent_id: created_at
            for recent_id, created_at in (usage or _QuotaUsage()).created_at.items()
            if created_at > now - _WINDOW_SECONDS and recent_id != task_id
        }
        if len(recent) >= max_task_count:
            raise RateLimitError(
                f"buyer {buyer_id} has reached its quota of tasks_per_day={max_task_count}",
                sorted(recent.values())[-max_task_count] + _WINDOW_SECONDS - now,
            )
        return _QuotaUsage({**recent, task_id: now})


def _build_key(buyer_id: str) -> str:
    return f"task-quota/{buyer_id}"
