"""A coalesced call never returns the result of a read that started before it."""

import asyncio

from lattice_exchange.exchange.background import CoalescedCall


def test_late_callers_share_the_next_execution_and_survive_a_cancelled_one():
    async def run_scenario():
        start_count, may_finish = 0, asyncio.Event()

        async def read_counter():
            nonlocal start_count
            start_count += 1
            execution_number = start_count
            await may_finish.wait()
            return execution_number

        call = CoalescedCall(read_counter)
        first = asyncio.create_task(call())
        while start_count == 0:  # noqa: ASYNC110
            await asyncio.sleep(0)
        late = [asyncio.create_task(call()) for _ in range(3)]
        await asyncio.sleep(0)
        late.pop(0).cancel()
        may_finish.set()
        return await asyncio.gather(first, *late)

    assert asyncio.run(run_scenario()) == [1, 2, 2]
