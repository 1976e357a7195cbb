"""Schedules a node's appends to the directory's log, so that no backlog delays a revocation.

Nodes compete for the next entry number. One that keeps losing stores a marker for its priority,
and the others defer their lower priorities. Markers affect only the order, never the safety.
"""

import asyncio
import enum
import time
from collections.abc import Awaitable, Callable, Hashable
from contextlib import suppress
from dataclasses import dataclass
from typing import Generic, Protocol, TypeVar

from lattice_exchange.protocol.errors import ErrorCode
from lattice_exchange.store.base import Store, StoreError

MAX_WAIT_SECONDS = 15.0
MARKER_TIMEOUT_SECONDS = 5.0

_MAX_ENTRIES_PER_WRITE = 256
_MAX_LOST_WRITE_COUNT = 2
_MARKER_POLL_INTERVAL_SECONDS = 0.05
_MARKER_PREFIX = "index/directory-priority/"


class Priority(enum.IntEnum):
    """A lower value is written first."""

    REVOCATION = 0
    CHANGE = 1
    APPROVAL = 2


class Entry(Protocol):
    """What the scheduling needs to know of a log entry."""

    @property
    def priority(self) -> Priority: ...

    @property
    def targets(self) -> frozenset[Hashable]:
        """The state that it reads and changes. One write holds one entry for each target."""


EntryT = TypeVar("EntryT", bound=Entry)


@dataclass
class _Request(Generic[EntryT]):
    """`entry` is the latest result of `build_entry`, and can be outdated."""

    build_entry: Callable[[], EntryT]
    future: asyncio.Future[EntryT]
    deadline: float
    entry: EntryT | None = None


class LogWriter(Generic[EntryT]):
    """Group commit by priority. A request joins the next write, and ends with its own."""

    def __init__(
        self,
        store: Store,
        refresh_state: Callable[[], Awaitable[None]],
        write_entries: Callable[[list[EntryT]], Awaitable[bool]],
        is_stored: Callable[[EntryT], bool],
    ) -> None:
        """`write_entries` returns False if the log has grown since `refresh_state`."""
        self._store = store
        self._refresh_state = refresh_state
        self._write_entries = write_entries
        self._is_stored = is_stored
        self._requests: list[_Request[EntryT]] = []
        self._drain_task: asyncio.Task[None] | None = None
        self._lost_write_count = 0
        self._own_marker: Priority | None = None
        # Each marker's latest revision, and the monotonic time at which it was first read.
        self._observed_markers: dict[Priority, tuple[str, float]] = {}

    async def submit_request(self, build_entry: Callable[[], EntryT]) -> EntryT:
        """Store and return the entry that `build_entry` gives at its position in the log.

        Raises:
            StoreError: Also `unavailable` after `MAX_WAIT_SECONDS`, except for a revocation.
        """
        future: asyncio.Future[EntryT] = asyncio.get_running_loop().create_future()
        self._requests.append(_Request(build_entry, future, time.monotonic() + MAX_WAIT_SECONDS))
        if self._drain_task is None or self._drain_task.done():
            self._drain_task = asyncio.create_task(self._drain_requests())
        return await future

    async def _drain_requests(self) -> None:
        try:
            while self._requests:
                try:
                    await self._attempt_write(list(self._requests))
                except Exception as error:
                    # The later requests fail too, or an outage would cost them two timeouts each.
                    for request in self._requests:
                        if not request.future.done():
                            request.future.set_exception(error)
                self._requests = [x for x in self._requests if not x.future.done()]
        finally:
            while self._requests:
                self._requests.pop().future.cancel()

    async def _attempt_write(self, requests: list[_Request[EntryT]]) -> None:
        """The refresh starts after the submission of `requests`, so refusals are linearizable."""
        _, max_priority = await asyncio.gather(self._refresh_state(), self._read_max_priority())
        selected = self._select_entries(requests, max_priority)
        priority = min((entry.priority for entry, _ in selected), default=None)
        if self._own_marker not in (None, priority):
            # The state can change during any await, so the next attempt builds the entries again.
            await self._delete_marker()
        elif priority is None:
            if not all(request.future.done() for request in requests):
                await asyncio.sleep(_MARKER_POLL_INTERVAL_SECONDS)
        elif await self._write_entries([entry for entry, _ in selected]):
            self._lost_write_count = 0
            await asyncio.gather(self._refresh_state(), self._delete_marker())
            for entry, future in selected:
                if not future.done():
                    future.set_result(entry)
        else:
            self._lost_write_count += 1
            if self._lost_write_count >= _MAX_LOST_WRITE_COUNT and priority < Priority.APPROVAL:
                self._own_marker = priority
                await self._store.put_document(
                    _build_marker_key(priority),
                    b"",
                    expires_at=self._store.read_time() + MARKER_TIMEOUT_SECONDS,
                )

    def _select_entries(
        self, requests: list[_Request[EntryT]], max_priority: Priority
    ) -> list[tuple[EntryT, asyncio.Future[EntryT]]]:
        """Return the next write in the log's order. A waiting entry is not built again."""
        now = time.monotonic()
        candidates = []
        for request in requests:
            is_new = request.entry is None
            if not request.future.done() and (built := request.entry or self._build_entry(request)):
                candidates.append((built, request, is_new))
        selected: list[tuple[EntryT, asyncio.Future[EntryT]]] = []
        targets: set[Hashable] = set()

        def can_select(entry: EntryT) -> bool:
            has_room = len(selected) < _MAX_ENTRIES_PER_WRITE
            return has_room and entry.priority <= max_priority and targets.isdisjoint(entry.targets)

        for entry, request, is_new in sorted(candidates, key=lambda x: x[0].priority):
            if entry.priority > Priority.REVOCATION and now > request.deadline:
                message = f"other changes have occupied the directory for {MAX_WAIT_SECONDS:g} s"
                request.future.set_exception(StoreError(ErrorCode.UNAVAILABLE, message))
            elif can_select(entry):
                current = entry if is_new else self._build_entry(request)
                if current is not None and can_select(current):
                    selected.append((current, request.future))
                    targets |= current.targets
                    if current.priority is Priority.REVOCATION:
                        max_priority = Priority.REVOCATION  # Another entry may need the key.
        # An approval's request has seen none of the changes in this write, so it precedes them.
        return sorted(selected, key=lambda item: -item[0].priority)

    def _build_entry(self, request: _Request[EntryT]) -> EntryT | None:
        """Return the entry to write, or None after ending `request`."""
        try:
            request.entry = entry = request.build_entry()
        except Exception as error:
            request.future.set_exception(error)
            return None
        if self._is_stored(entry):
            request.future.set_result(entry)
            return None
        return entry

    async def _read_max_priority(self) -> Priority:
        """Return the priority of the first marker, unless its node has stopped renewing it."""
        priorities = Priority.REVOCATION, Priority.CHANGE
        markers = await self._store.get_many(map(_build_marker_key, priorities), allow_stale=True)
        now = time.monotonic()
        for priority in priorities:
            if (marker := markers.get(_build_marker_key(priority))) is not None:
                revision, first_seen = self._observed_markers.get(priority, ("", now))
                first_seen = first_seen if revision == marker.revision else now
                self._observed_markers[priority] = (marker.revision, first_seen)
                if now - first_seen < MARKER_TIMEOUT_SECONDS:
                    return priority
        return Priority.APPROVAL

    async def _delete_marker(self) -> None:
        priority, self._own_marker = self._own_marker, None
        if priority is not None:
            with suppress(StoreError):  # It times out instead.
                await self._store.delete_document(_build_marker_key(priority))


def _build_marker_key(priority: Priority) -> str:
    return _MARKER_PREFIX + priority.name.lower()
