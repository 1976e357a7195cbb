"""Fenced leases that never compare the clocks of two machines.

A lease is an ownership document and a heartbeat document. A write that passes `fence=` commits
only while the ownership document is unchanged, which is the whole safety argument. Time affects
only when a takeover happens: a candidate must itself observe an unchanged heartbeat for the
lease's duration, on its own monotonic clock. The time that it waits for the store does not count,
because the holder cannot renew during an election either.
"""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable

import msgspec
from cachetools import LRUCache

from lattice_exchange.store.base import Document, Fence, LeaseLostError, Put, Store, StoreError

LEASE_PREFIXES = ("lease/", "heartbeat-of-lease/")
SWEEP_INTERVAL_SECONDS = 10.0
ABANDONMENT_SECONDS = 60.0

_MAX_OBSERVATION_COUNT = 100_000
_RENEWALS_PER_DURATION = 4


class _Owner(msgspec.Struct, frozen=True):
    holder_id: str
    duration_seconds: float
    format_version: int = 1


class LeaseManager:
    """Acquires leases for one process. Keep one instance: it remembers observed heartbeats."""

    def __init__(
        self, store: Store, holder_id: str, clock: Callable[[], float] = time.monotonic
    ) -> None:
        self._store = store
        self._holder_id = holder_id
        self._clock = clock
        self._observations: LRUCache[str, tuple[str, float]] = LRUCache(_MAX_OBSERVATION_COUNT)
        self._sweep_observations: dict[tuple[str, str | None], float] = {}

    async def try_acquire(self, name: str, duration_seconds: float = 8.0) -> Fence | None:
        """Take the lease `name`, or return None while it has a holder, even in this process.

        Taking over from a dead holder requires two calls at least its duration apart.
        """
        owner_key = f"lease/{name}"
        heartbeat_key = _build_heartbeat_key(owner_key)
        if name in self._observations and await self._is_renewed(name, owner_key):
            return None
        owner, heartbeat = await self._read_lease(name, owner_key, allow_stale=False)
        expected_revisions: dict[str, str | None] = {owner_key: None}
        if owner is not None:
            # The store discards a damaged heartbeat, which a live holder writes again.
            heartbeat_revision = heartbeat.revision if heartbeat else None
            silence_seconds = self._measure_silence(name, heartbeat_revision or owner.revision)
            if silence_seconds < owner.decode(_Owner).duration_seconds:
                return None
            expected_revisions = {owner_key: owner.revision, heartbeat_key: heartbeat_revision}
        self._observations.pop(name, None)
        encoded_owner = msgspec.msgpack.encode(_Owner(self._holder_id, duration_seconds))
        revision = await self._store.write_documents(
            [Put(owner_key, encoded_owner), Put(heartbeat_key, b"")],
            expected_revisions=expected_revisions,
        )
        return None if revision is None else Fence(owner_key, revision)

    async def renew_lease(self, fence: Fence) -> None:
        """Postpone a takeover. Raises `LeaseLostError` if one has happened."""
        await self._store.put_document(_build_heartbeat_key(fence.key), b"", fence=fence)

    async def release_lease(self, fence: Fence) -> None:
        """Free the lease. If the store does not answer, the lease lapses instead."""
        with contextlib.suppress(LeaseLostError, StoreError):
            await self._store.write_documents(
                deletes=[fence.key, _build_heartbeat_key(fence.key)], fence=fence
            )

    async def run_exclusively(
        self, name: str, work: Callable[[Fence], Awaitable[object]], duration_seconds: float = 8.0
    ) -> bool:
        """Run `work` under the lease `name`, renewing it meanwhile and releasing it afterwards.

        Returns:
            True if `work` finished. False if the lease was taken, or was lost and `work` cancelled.
        """
        fence = await self.try_acquire(name, duration_seconds)
        if fence is None:
            return False
        work_task = asyncio.ensure_future(work(fence))
        renewal_task = asyncio.create_task(self._renew_until_lost(fence, duration_seconds))
        tasks = [work_task, renewal_task]
        try:
            await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            (work_task if work_task.done() else renewal_task).result()
        except LeaseLostError:
            return False
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
            await self.release_lease(fence)
        return True

    async def delete_abandoned_leases(self) -> None:
        """Delete each lease that all calls in `ABANDONMENT_SECONDS` have found unchanged.

        Nobody takes over the lease of finished work. A failed call restarts the observation,
        because a holder cannot renew during an outage.
        """
        previous, self._sweep_observations = self._sweep_observations, {}
        store, observations = self._store, {}
        owners = [x async for x in store.iterate_documents("lease/", allow_stale=True)]
        heartbeat_keys = [_build_heartbeat_key(owner.key) for owner in owners]
        heartbeats = await store.get_many(heartbeat_keys, allow_stale=True) if owners else {}
        now = self._clock()
        for owner, key in zip(owners, heartbeat_keys, strict=True):
            revision = heartbeats[key].revision if key in heartbeats else None
            state = (owner.revision, revision)
            observations[state] = first_seen = previous.get(state, now)
            if now - first_seen >= max(ABANDONMENT_SECONDS, owner.decode(_Owner).duration_seconds):
                await store.write_documents(
                    deletes=[owner.key, key],
                    expected_revisions={owner.key: owner.revision, key: revision},
                )
        self._sweep_observations = observations

    async def _renew_until_lost(self, fence: Fence, duration_seconds: float) -> None:
        while True:
            await asyncio.sleep(duration_seconds / _RENEWALS_PER_DURATION)
            # The work may continue through an outage, because its writes are fenced.
            with contextlib.suppress(StoreError):
                await self.renew_lease(fence)

    async def _is_renewed(self, name: str, owner_key: str) -> bool:
        """Return whether any replica shows a recent heartbeat, which spares the primary a read."""
        owner, heartbeat = await self._read_lease(name, owner_key, allow_stale=True)
        if owner is None or heartbeat is None:
            return False
        silence_seconds = self._measure_silence(name, heartbeat.revision)
        return silence_seconds < owner.decode(_Owner).duration_seconds / 2

    async def _read_lease(
        self, name: str, owner_key: str, *, allow_stale: bool
    ) -> tuple[Document | None, Document | None]:
        """Return the ownership and heartbeat documents. The read's duration is not silence."""
        heartbeat_key, start_time = _build_heartbeat_key(owner_key), self._clock()
        try:
            documents = await self._store.get_many(
                [owner_key, heartbeat_key], allow_stale=allow_stale
            )
        finally:
            if name in self._observations:
                revision, first_seen = self._observations[name]
                self._observations[name] = (revision, first_seen + self._clock() - start_time)
        return documents.get(owner_key), documents.get(heartbeat_key)

    def _measure_silence(self, name: str, heartbeat_revision: str) -> float:
        now = self._clock()
        revision, first_seen = self._observations.get(name, ("", now))
        if revision != heartbeat_revision:
            first_seen = now
        self._observations[name] = (heartbeat_revision, first_seen)
        return now - first_seen


def _build_heartbeat_key(owner_key: str) -> str:
    return f"heartbeat-of-{owner_key}"
