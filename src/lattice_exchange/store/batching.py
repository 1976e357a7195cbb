"""Group commit: concurrent requests share one round trip to the store."""

import asyncio
import time
from collections import deque
from collections.abc import Awaitable, Callable, Sequence
from typing import Generic, NamedTuple, TypeVar

from lattice_exchange.protocol.errors import ErrorCode
from lattice_exchange.store.base import StoreError
from lattice_exchange.tracing.spans import (
    Span,
    SpanScope,
    create_shared_span,
    end_span,
    get_current_span,
    start_wait,
)

RequestT = TypeVar("RequestT")
ResultT = TypeVar("ResultT")

_MAX_QUEUE_SIZE = 10_000


class _Item(NamedTuple, Generic[RequestT, ResultT]):
    request: RequestT
    future: asyncio.Future[ResultT]
    parent_span: Span | None
    queue_span: Span | None


class Batcher(Generic[RequestT, ResultT]):
    """Passes queued requests to `process`, in at most `max_batch_count` concurrent batches.

    A request only joins a batch that starts after its submission, so batching preserves
    linearizability. `process` returns one result for each request, in order.

    A request that finds no batch running starts one at once. Only if others queue behind it does
    the next batch start `min_interval_seconds` later, which trades latency for fewer round trips.
    """

    def __init__(
        self,
        process: Callable[[list[RequestT]], Awaitable[Sequence[ResultT]]],
        *,
        max_batch_size: int,
        max_queue_size: int = _MAX_QUEUE_SIZE,
        min_interval_seconds: float = 0.0,
        max_batch_count: int = 1,
    ) -> None:
        self._process = process
        self._max_batch_size = max_batch_size
        self._max_queue_size = max_queue_size
        self._min_interval_seconds = min_interval_seconds
        self._queue: deque[_Item[RequestT, ResultT]] = deque()
        self._max_batch_count = max_batch_count
        self._drain_tasks: list[asyncio.Task[None]] = []

    async def submit_request(self, request: RequestT) -> ResultT:
        """Return the result of `request`, or raise the exception that failed its batch."""
        if len(self._queue) >= self._max_queue_size:
            raise StoreError(
                ErrorCode.UNAVAILABLE, f"{self._max_queue_size} requests are waiting for the store"
            )
        future: asyncio.Future[ResultT] = asyncio.get_running_loop().create_future()
        span = get_current_span()
        if self._queue and self._queue[-1].parent_span is span:
            self._queue.append(self._queue[-1]._replace(request=request, future=future))
        else:
            self._queue.append(_Item(request, future, span, start_wait("store.queue")))
        self._drain_tasks = [task for task in self._drain_tasks if not task.done()]
        if len(self._drain_tasks) < self._max_batch_count:
            self._drain_tasks.append(asyncio.create_task(self._drain_queue()))
        return await future

    async def close(self) -> None:
        """Cancel every request that has no result yet."""
        while self._queue:
            self._queue.popleft().future.cancel()
        for task in self._drain_tasks:
            task.cancel()
        await asyncio.gather(*self._drain_tasks, return_exceptions=True)

    async def _drain_queue(self) -> None:
        while self._queue:
            next_start_time = time.monotonic() + self._min_interval_seconds
            batch_size = min(len(self._queue), self._max_batch_size)
            items = [self._queue.popleft() for _ in range(batch_size)]
            if batch := [item for item in items if not item.future.done()]:
                await self._process_batch(batch)
            # Callers that submit again at once can then join the next batch.
            await asyncio.sleep(max(next_start_time - time.monotonic(), 0) if self._queue else 0)

    async def _process_batch(self, batch: list[_Item[RequestT, ResultT]]) -> None:
        span = previous_parent = None
        for item in batch:  # The parts of one read are adjacent, and share their spans.
            if item.parent_span is not None and item.parent_span is not previous_parent:
                end_span(item.queue_span)
                span = span or create_shared_span("store.batch", request_count=len(batch))
                (previous_parent := item.parent_span).add_child(span)
        try:
            with SpanScope(span):
                results = await self._process([item.request for item in batch])
            for item, result in zip(batch, results, strict=True):
                if not item.future.done():
                    item.future.set_result(result)
        except Exception as error:
            # The waiting requests fail too, or an outage would cost them two timeouts each.
            if isinstance(error, StoreError):
                batch.extend(self._queue)
                self._queue.clear()
            for item in batch:
                if not item.future.done():
                    item.future.set_exception(error)
        finally:
            for item in batch:
                end_span(item.queue_span)
                item.future.cancel()


class OverlappingBatcher(Batcher[RequestT, ResultT]):
    """A `Batcher` whose next batch waits at most `min_interval_seconds` for the previous one."""

    def __init__(
        self,
        process: Callable[[list[RequestT]], Awaitable[Sequence[ResultT]]],
        *,
        min_interval_seconds: float,
    ) -> None:
        super().__init__(
            process, max_batch_size=_MAX_QUEUE_SIZE, min_interval_seconds=min_interval_seconds
        )
        self._batch_tasks: set[asyncio.Task[None]] = set()

    async def close(self) -> None:
        """Cancel every request that has no result yet."""
        await super().close()
        for task in self._batch_tasks:
            task.cancel()
        await asyncio.gather(*self._batch_tasks, return_exceptions=True)

    async def _process_batch(self, batch: list[_Item[RequestT, ResultT]]) -> None:
        task = asyncio.create_task(super()._process_batch(batch))
        self._batch_tasks.add(task)
        task.add_done_callback(self._batch_tasks.discard)
        await asyncio.wait([task], timeout=self._min_interval_seconds)


class CoalescedLookup(Batcher[str, ResultT]):
    """A `Batcher` that calls `function` once for each distinct key of a batch."""

    def __init__(self, function: Callable[[str], Awaitable[ResultT]]) -> None:
        async def share_results(keys: list[str]) -> list[ResultT]:
            distinct_keys = set(keys)
            results = await asyncio.gather(*map(function, distinct_keys))
            return list(map(dict(zip(distinct_keys, results, strict=True)).__getitem__, keys))

        super().__init__(share_results, max_batch_size=_MAX_QUEUE_SIZE)


class CoalescedCall(Batcher[None, ResultT]):
    """A `Batcher` for a `function` without arguments, whose one result answers the whole batch."""

    def __init__(self, function: Callable[[], Awaitable[ResultT]]) -> None:
        async def share_result(requests: list[None]) -> list[ResultT]:
            return [await function()] * len(requests)

        super().__init__(share_result, max_batch_size=_MAX_QUEUE_SIZE)

    async def __call__(self) -> ResultT:
        """Return the result of an execution that starts after this call."""
        return await self.submit_request(None)
