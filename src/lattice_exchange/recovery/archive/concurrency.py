"""Keeps several requests to an archive in flight, so that its latency does not limit the rate."""

import asyncio
from collections import deque
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from itertools import islice
from typing import TypeVar

T = TypeVar("T")
ResultT = TypeVar("ResultT")

# At 50 ms a request, objects of 2 MiB then move at over 150 MB/s.
CONCURRENT_REQUEST_COUNT = 32

_MAX_PENDING_ITEM_COUNT = 4096
_PAGE_SIZE = 512

# Its calls never wait for each other.
_executor = ThreadPoolExecutor(3 * CONCURRENT_REQUEST_COUNT, "archive")


async def call_backend(function: Callable[..., ResultT], *arguments: object) -> ResultT:
    """Run a blocking request. The event loop's own executor may have only five threads."""
    return await asyncio.get_running_loop().run_in_executor(_executor, function, *arguments)


def map_ahead(
    function: Callable[[T], ResultT],
    items: Iterable[T],
    needs_request: Callable[[T], object] = lambda _: True,
    max_request_count: int = CONCURRENT_REQUEST_COUNT,
) -> Iterator[ResultT]:
    """Like `map`, but each item that `needs_request` starts early in another thread.

    The number of early requests doubles with each result, so a single lookup makes only one.
    """
    pending: deque[tuple[T, Future[ResultT] | None]] = deque()
    request_count, window_size = 0, 1

    def take_result() -> ResultT:
        nonlocal request_count, window_size
        item, future = pending.popleft()
        if future is None:
            return function(item)
        request_count, window_size = request_count - 1, min(2 * window_size, max_request_count)
        return future.result()

    try:
        for item in items:
            if needs_request(item):
                pending.append((item, _executor.submit(function, item)))
                request_count += 1
            elif pending:
                pending.append((item, None))
            else:
                yield function(item)
            while request_count >= window_size or len(pending) >= _MAX_PENDING_ITEM_COUNT:
                yield take_result()
        while pending:
            yield take_result()
    finally:
        for _, future in pending:
            if future is not None:
                future.cancel()


async def iterate_in_thread(items: Iterator[T]) -> AsyncIterator[T]:
    """Yield from a blocking iterator."""
    while page := await asyncio.to_thread(list, islice(items, _PAGE_SIZE)):
        for item in page:
            yield item


async def process_concurrently(
    function: Callable[[T], Awaitable[object]], items: AsyncIterator[T]
) -> None:
    """Call `function` on `CONCURRENT_REQUEST_COUNT` items at a time, until the first error."""
    tasks: set[asyncio.Future[object]] = set()

    async def wait_for_tasks(max_count: int) -> None:
        while len(tasks) > max_count:
            for task in (await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED))[0]:
                tasks.remove(task)
                task.result()

    try:
        async for item in items:
            tasks.add(asyncio.ensure_future(function(item)))
            await wait_for_tasks(CONCURRENT_REQUEST_COUNT - 1)
        await wait_for_tasks(0)
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
