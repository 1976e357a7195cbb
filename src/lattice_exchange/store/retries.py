"""Keeps one election or stall from ending a copy that has run for minutes."""

from collections.abc import Awaitable, Callable
from typing import TypeVar

from lattice_exchange.store.base import StoreError

T = TypeVar("T")
ArgumentT = TypeVar("ArgumentT")

# Each attempt waits for the store's `timeout_seconds`.
_MAX_ATTEMPT_COUNT = 30


async def retry_store_call(call: Callable[[ArgumentT], Awaitable[T]], argument: ArgumentT) -> T:
    """Repeat the idempotent `call` while the store does not answer."""
    for _ in range(_MAX_ATTEMPT_COUNT - 1):
        try:
            return await call(argument)
        except StoreError as error:
            if type(error) is not StoreError:  # Each subclass is an answer.
                raise
    return await call(argument)
