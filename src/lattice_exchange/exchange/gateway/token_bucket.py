"""The rate limit of one connection."""

import asyncio
import time
from collections.abc import Callable


class TokenBucket:
    """Starts with `capacity` tokens, and regains `tokens_per_second` up to that amount."""

    def __init__(
        self, tokens_per_second: float, capacity: float, clock: Callable[[], float] | None = None
    ) -> None:
        self._clock = clock or time.monotonic
        self._tokens_per_second = tokens_per_second
        self._capacity = capacity
        self._token_count = capacity
        self._refill_time = self._clock()

    def try_take_token(self) -> bool:
        """Take one token if there is one, and return whether there was."""
        self._refill_tokens()
        if self._token_count < 1:
            return False
        self._token_count -= 1
        return True

    async def wait_for_tokens(self, token_count: float) -> None:
        """Take `token_count` tokens, and wait until the balance is no longer negative."""
        self._refill_tokens()
        self._token_count -= token_count
        if self._token_count < 0:
            await asyncio.sleep(-self._token_count / self._tokens_per_second)

    def _refill_tokens(self) -> None:
        now = self._clock()
        gained_count = (now - self._refill_time) * self._tokens_per_second
        self._token_count = min(self._token_count + gained_count, self._capacity)
        self._refill_time = now
