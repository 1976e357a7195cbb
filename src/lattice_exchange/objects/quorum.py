"""Reads, writes and deletions on independent object servers, without consensus.

Invariants, for three servers:
    1. A write is confirmed once two servers have it on disk.
    2. A deletion goes to all three, and is confirmed once two have its tombstone.
    3. One tombstone outweighs any number of copies. A read asks every responsive server for one,
       and returns content only if at least two have none. So after a complete deletion, no old or
       empty disk can expose the object. Before that, it takes two more faults at once: one holder
       of the tombstone has lost it, and the other is unreachable.
    4. An object is absent only if all three say so, because one of them may have an empty disk.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable, Coroutine, Iterable, Sequence
from contextlib import suppress
from typing import Any, Generic, Self, TypeVar

import structlog

from lattice_exchange.objects.base import (
    ObjectDamagedError,
    ObjectDeletedError,
    ObjectNotFoundError,
    ObjectStoreFullError,
    ObjectUnavailableError,
)
from lattice_exchange.objects.link import ServerLink
from lattice_exchange.objects.names import compute_digest, encode_content
from lattice_exchange.protocol.errors import LatticeError

T = TypeVar("T")

COPY_COUNT = 2
HEDGE_SECONDS = 0.5
# A write's hedge also allows for its transfer at this rate.
_MIN_BYTES_PER_SECOND = 2**25
# How long a confirmed deletion waits for its last server, unless that is suspected.
_DELETION_GRACE_SECONDS = 5.0

_logger = structlog.get_logger()


class HedgedCalls(Generic[T]):
    """One call on successive `links`. Leaving the context cancels those that are unfinished.

    Attributes:
        results: The answer of each server that has succeeded.
        errors: The absence, damage or unavailability that each other server has reported. Any
            other error is raised at once.
    """

    def __init__(
        self, links: Iterable[ServerLink], call: Callable[[ServerLink], Coroutine[Any, Any, T]]
    ) -> None:
        self.results: dict[ServerLink, T] = {}
        self.errors: dict[ServerLink, LatticeError] = {}
        self._unused_links = list(links)
        self._call = call
        self._pending: dict[asyncio.Task[T], ServerLink] = {}

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        for task in self._pending:
            if not task.cancel() and not task.cancelled():
                task.exception()

    def start_calls(self, count: int) -> None:
        """Call the next `count` servers, as far as there are any."""
        for link in self._unused_links[: max(count, 0)]:
            self._unused_links.remove(link)
            self._pending[asyncio.create_task(self._call(link))] = link

    async def wait_for_results(self, count: int, hedge_seconds: float = HEDGE_SECONDS) -> bool:
        """Return whether `count` calls succeed. An error or `hedge_seconds` starts another."""
        self.start_calls(count - len(self.results) - len(self._pending))
        while len(self.results) < count <= len(self.results) + len(self._pending):
            error_count = len(self.errors)
            if not await self._collect_calls(hedge_seconds if self._unused_links else None):
                self._suspect_pending_servers()
                self.start_calls(1)
            self.start_calls(len(self.errors) - error_count)
        return len(self.results) >= count

    async def wait_for_remainder(self, timeout_seconds: float, suspected_seconds: float) -> None:
        """Wait for the calls that have started, and suspect the servers that take longer.

        `suspected_seconds` replaces `timeout_seconds` if all of those servers are suspected.
        """
        start_time = time.monotonic()
        while self._pending:
            is_suspected = all(link.is_suspected for link in self._pending.values())
            deadline = start_time + (suspected_seconds if is_suspected else timeout_seconds)
            if not await self._collect_calls(max(deadline - time.monotonic(), 0.0)):
                self._suspect_pending_servers()
                return

    def build_error(self, action: str) -> ObjectUnavailableError:
        """Return the error for a failure to perform `action`."""
        kinds = {type(error) for error in self.errors.values()}
        causes = "; ".join(error.message for error in self.errors.values())
        kind = ObjectUnavailableError
        if ObjectStoreFullError in kinds:
            kind = ObjectStoreFullError
        elif kinds <= {ObjectDamagedError, ObjectNotFoundError}:
            kind = ObjectDamagedError
        return kind(f"too few object servers could {action}: {causes}")

    async def _collect_calls(self, timeout_seconds: float | None) -> bool:
        done, _ = await asyncio.wait(
            self._pending, timeout=timeout_seconds, return_when=asyncio.FIRST_COMPLETED
        )
        for task in done:
            link = self._pending.pop(task)
            try:
                self.results[link] = task.result()
            except ObjectDeletedError:
                raise
            except (ObjectNotFoundError, ObjectUnavailableError) as error:
                self.errors[link] = error
        return bool(done)

    def _suspect_pending_servers(self) -> None:
        for link in self._pending.values():
            link.suspect_server()


class Quorum:
    """The operations on single names."""

    def __init__(self, links: Sequence[ServerLink]) -> None:
        self.links = links
        self._background_tasks: set[asyncio.Task[None]] = set()

    def order_links(self, name: str, *, is_write: bool = False) -> list[ServerLink]:
        """Return the servers in the rendezvous order of `name`, with the unhealthy ones last.

        The order depends on a server's index, so a change of address moves no object.
        """
        ranks = {
            link: (link.is_suspected, is_write and link.is_full, _hash_position(index, name))
            for index, link in enumerate(self.links)
        }
        return sorted(self.links, key=ranks.__getitem__)

    async def write_object(self, name: str, stored: bytes) -> None:
        """Write the stored form of `name` to `COPY_COUNT` servers."""
        links = self.order_links(name, is_write=True)
        hedge_seconds = HEDGE_SECONDS + len(stored) / _MIN_BYTES_PER_SECOND
        with HedgedCalls(links, lambda link: link.write_object(name, stored)) as writes:
            try:
                is_confirmed = await writes.wait_for_results(COPY_COUNT, hedge_seconds)
            except ObjectDeletedError:  # A server that missed the deletion may have accepted it.
                self._run_in_background(self.delete_objects(name))
                raise
        if not is_confirmed:
            raise writes.build_error(f"store {name}")

    async def read_content(self, name: str) -> bytes:
        """Return the verified content of `name`, and rewrite the damaged copies that it meets."""

        async def require_no_tombstone(link: ServerLink) -> None:
            if await link.find_tombstones([name]):
                raise ObjectDeletedError(name)

        links = self.order_links(name)
        with (
            HedgedCalls(links, lambda link: link.read_content(name)) as reads,
            HedgedCalls(links, require_no_tombstone) as checks,
        ):
            reads.start_calls(1)
            checks.start_calls(sum(not link.is_suspected for link in links))
            if not await reads.wait_for_results(1):
                if all(type(error) is ObjectNotFoundError for error in reads.errors.values()):
                    raise ObjectNotFoundError(name)
                raise reads.build_error(f"return {name}")
            if not await checks.wait_for_results(COPY_COUNT):
                raise checks.build_error(f"confirm that {name} was not deleted")
            await checks.wait_for_remainder(HEDGE_SECONDS, suspected_seconds=0.0)
        content = next(iter(reads.results.values()))
        for link, error in reads.errors.items():
            if isinstance(error, ObjectDamagedError):
                _logger.warning("object_damaged", cause=error.message)
                self._run_in_background(link.write_object(name, encode_content(name, content)))
        return content

    async def delete_objects(self, path: str) -> bool:
        """Delete `path` on at least `COPY_COUNT` servers, and return whether all have done so."""
        with HedgedCalls(self.links, lambda link: link.delete_objects(path)) as deletions:
            deletions.start_calls(len(self.links))
            if not await deletions.wait_for_results(COPY_COUNT):
                raise deletions.build_error(f"delete {path}")
            await deletions.wait_for_remainder(_DELETION_GRACE_SECONDS, HEDGE_SECONDS)
        return len(deletions.results) == len(self.links)

    async def close(self) -> None:
        """Cancel the background work, and close the connections."""
        for task in self._background_tasks:
            task.cancel()
        await asyncio.gather(*self._background_tasks, return_exceptions=True)
        await asyncio.gather(*(link.close() for link in self.links))

    def _run_in_background(self, operation: Coroutine[Any, Any, object]) -> None:
        """Attempt `operation` once. If it fails, `repair_objects` has the same effect later."""

        def discard_task(task: asyncio.Task[Any]) -> None:
            self._background_tasks.discard(task)
            with suppress(LatticeError, asyncio.CancelledError):
                task.result()

        task: asyncio.Task[Any] = asyncio.create_task(operation)
        self._background_tasks.add(task)
        task.add_done_callback(discard_task)


async def call_servers(
    links: Iterable[ServerLink], call: Callable[[ServerLink], Awaitable[T]]
) -> dict[ServerLink, T]:
    """Return the answer of each of `links` that is available."""
    answers: dict[ServerLink, T] = {}

    async def call_server(link: ServerLink) -> None:
        with suppress(ObjectUnavailableError):
            answers[link] = await call(link)

    await asyncio.gather(*map(call_server, links))
    return answers


def _hash_position(index: int, name: str) -> str:
    return compute_digest(f"{index}/{name}".encode())
