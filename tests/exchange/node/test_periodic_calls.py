"""A node's background loops end when it shuts down."""

import asyncio

from lattice_exchange.exchange.background import run_in_background, run_periodically
from testing.waiting import await_with_timeout


def test_loop_ends_although_an_error_in_its_cleanup_replaces_the_cancellation():
    call_count = 0

    async def run_scenario():
        is_running = asyncio.Event()

        async def fail_in_cleanup():
            nonlocal call_count
            call_count += 1
            if is_running.is_set():
                raise asyncio.CancelledError
            is_running.set()
            try:
                await asyncio.Event().wait()
            finally:
                raise OSError("the store is closed")

        async with run_in_background(run_periodically(fail_in_cleanup, 0.0)):
            await is_running.wait()

    asyncio.run(await_with_timeout(run_scenario()))

    assert call_count == 1
