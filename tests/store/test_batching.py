import asyncio
from functools import partial

import pytest

from lattice_exchange.protocol.errors import ErrorCode
from lattice_exchange.store.base import StoreError
from lattice_exchange.store.batching import Batcher, CoalescedCall, OverlappingBatcher

pytestmark = pytest.mark.anyio


class GatedProcessor:
    """Doubles its requests once `gate` is set."""

    def __init__(self):
        self.batches = []
        self.started = asyncio.Event()
        self.gate = asyncio.Event()

    async def __call__(self, requests):
        self.batches.append(requests)
        self.started.set()
        await self.gate.wait()
        if None in requests:
            raise StoreError(ErrorCode.UNAVAILABLE, "no majority")
        return [2 * request for request in requests]


async def test_request_never_joins_running_batch():
    processor = GatedProcessor()
    batcher = Batcher(processor, max_batch_size=2)
    first = asyncio.create_task(batcher.submit_request(1))
    await processor.started.wait()
    later = asyncio.gather(*map(batcher.submit_request, [2, 3, 4]))
    await asyncio.sleep(0)
    processor.gate.set()

    assert (await first, await later) == (2, [4, 6, 8])
    assert processor.batches == [[1], [2, 3], [4]]


async def test_cancelled_caller_does_not_affect_its_batch():
    processor = GatedProcessor()
    batcher = Batcher(processor, max_batch_size=2)
    cancelled, other = (asyncio.create_task(batcher.submit_request(value)) for value in (1, 2))
    await processor.started.wait()
    cancelled.cancel()
    processor.gate.set()

    assert await other == 4


async def test_store_error_fails_waiting_requests_and_batcher_recovers():
    processor = GatedProcessor()
    processor.gate.set()
    batcher = Batcher(processor, max_batch_size=1)

    results = await asyncio.gather(
        batcher.submit_request(None), batcher.submit_request(1), return_exceptions=True
    )

    assert [type(result) for result in results] == [StoreError, StoreError]
    assert await batcher.submit_request(1) == 2


async def test_full_queue_refuses():
    batcher = Batcher(GatedProcessor(), max_batch_size=1, max_queue_size=2)
    pending = [asyncio.create_task(batcher.submit_request(value)) for value in range(3)]

    with pytest.raises(StoreError, match="2 requests are waiting"):
        await pending[2]
    await batcher.close()
    results = await asyncio.gather(*pending[:2], return_exceptions=True)
    assert all(isinstance(result, asyncio.CancelledError) for result in results)


async def test_late_callers_share_the_next_execution_and_survive_a_cancelled_one():
    processor = GatedProcessor()
    call = CoalescedCall(lambda: processor([len(processor.batches)]))
    first = asyncio.create_task(call())
    await processor.started.wait()
    late = [asyncio.create_task(call()) for _ in range(3)]
    await asyncio.sleep(0)
    late.pop(0).cancel()
    processor.gate.set()

    assert await asyncio.gather(first, *late) == [[0], [2], [2]]


async def test_blocked_batch_does_not_delay_the_next_overlapping_one():
    is_first_running = asyncio.Event()

    async def process(requests):
        if requests == ["blocked"]:
            is_first_running.set()
            await asyncio.Future()
        return requests

    batcher = OverlappingBatcher(process, min_interval_seconds=0)
    blocked = asyncio.create_task(batcher.submit_request("blocked"))
    await is_first_running.wait()

    assert await batcher.submit_request("next") == "next"
    await batcher.close()
    with pytest.raises(asyncio.CancelledError):
        await blocked


@pytest.mark.parametrize("batcher_type", [partial(Batcher, max_batch_size=9), OverlappingBatcher])
async def test_only_requests_that_queue_wait_for_the_interval(batcher_type):
    processor = GatedProcessor()
    batcher = batcher_type(processor, min_interval_seconds=3_600)
    processor.gate.set()
    for request in range(2):
        assert await batcher.submit_request(request) == 2 * request
        await yield_to_tasks()

    processor.gate.clear()
    running = asyncio.create_task(batcher.submit_request(2))
    await yield_to_tasks()
    queued = asyncio.create_task(batcher.submit_request(3))
    processor.gate.set()
    await running
    await yield_to_tasks()

    assert (processor.batches, queued.done()) == ([[0], [1], [2]], False)
    await batcher.close()


async def yield_to_tasks():
    for _ in range(10):
        await asyncio.sleep(0)


async def test_requests_beyond_the_concurrent_batches_share_the_next_one():
    processor = GatedProcessor()
    batcher = Batcher(processor, max_batch_size=10, max_batch_count=2)
    calls = []
    for request in range(5):
        calls.append(asyncio.create_task(batcher.submit_request(request)))
        for _ in range(3):
            await asyncio.sleep(0)
    processor.gate.set()

    assert await asyncio.gather(*calls) == [0, 2, 4, 6, 8]
    assert processor.batches == [[0], [1], [2, 3, 4]]
