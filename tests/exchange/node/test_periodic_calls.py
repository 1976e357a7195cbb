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


def test_failed_call_is_repeated_before_its_long_interval(monkeypatch):
    monkeypatch.setattr("lattice_exchange.exchange.background._MAX_RETRY_DELAY_SECONDS", 0)
    calls = []

    async def fail_first_call():
        calls.append(None)
        if len(calls) == 1:
            raise OSError

    async def run_calls():
        async with run_in_background(run_periodically(fail_first_call, 1e6)):
            for _ in range(10):
                await asyncio.sleep(0)

    asyncio.run(run_calls())

    assert len(calls) == 2
