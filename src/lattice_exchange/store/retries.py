"""Keeps one election or stall from ending a copy that has run for minutes."""

from collections.abc import Awaitable, Callable
from typing import TypeVar, TypeVarTuple

from lattice_exchange.store.base import StoreError

T = TypeVar("T")
ArgumentsT = TypeVarTuple("ArgumentsT")

# Each attempt waits for the store's `timeout_seconds`.
_MAX_ATTEMPT_COUNT = 30


async def retry_store_call(
    call: Callable[[*ArgumentsT], Awaitable[T]], *arguments: *ArgumentsT
) -> T:
    """Repeat the idempotent `call` while the store does not answer."""
    for _ in range(_MAX_ATTEMPT_COUNT - 1):
        try:
            return await call(*arguments)
        except StoreError as error:
            if type(error) is not StoreError:  # Each subclass is an answer.
                raise
    return await call(*arguments)
