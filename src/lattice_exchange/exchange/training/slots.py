"""Keeps slow sellers from occupying the slots that limit concurrent training."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import AbstractAsyncContextManager, AsyncExitStack, asynccontextmanager

# Longer than both solo pilots of the largest table on an idle core.
MAX_HOLD_SECONDS = 30.0


@asynccontextmanager
async def limit_hold_time(slot: AbstractAsyncContextManager[object]) -> AsyncIterator[None]:
    """Enter `slot`, and leave it when the block ends or after `MAX_HOLD_SECONDS`.

    The block is not interrupted, because its sellers have already paid for the training.
    """

    async def release_after_timeout() -> None:
        await asyncio.sleep(MAX_HOLD_SECONDS)
        await stack.aclose()

    async with AsyncExitStack() as stack:
        await stack.enter_async_context(slot)
        timer = asyncio.create_task(release_after_timeout())
        try:
            yield
        finally:
            timer.cancel()
