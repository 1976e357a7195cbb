"""When a call may send another attempt: backoff, the retry budget and the hedging delay."""

INITIAL_BACKOFF_SECONDS = 0.1
MAX_BACKOFF_SECONDS = 2.0
MIN_HEDGE_DELAY_SECONDS = 1.0
MAX_TOKEN_COUNT = 20.0
TOKENS_PER_SUCCESS = 0.01
TOKENS_PER_SECOND = 0.1


class RetryBudget:
    """A token bucket for the hedges and probes that overload alone could cause."""

    def __init__(
        self,
        max_token_count: float = MAX_TOKEN_COUNT,
        tokens_per_success: float = TOKENS_PER_SUCCESS,
    ) -> None:
        self._token_count = self._max_token_count = max_token_count
        self._tokens_per_success = tokens_per_success
        self._refilled_at = 0.0

    def record_success(self, *, is_hedge: bool) -> None:
        """Earn a fraction of a token. A hedge that won was not wasted, and returns its token."""
        self._token_count += 1 if is_hedge else self._tokens_per_success

    def return_token(self) -> None:
        """Undo one `acquire_token`."""
        self._token_count += 1

    def borrow_token(self) -> None:
        """Spend one token even if there is none, up to a debt of the bucket's size."""
        self._token_count = max(self._token_count - 1, -self._max_token_count)

    def acquire_token(self, now: float) -> bool:
        """Spend one token and return True, or return False if there is none."""
        refill_count = TOKENS_PER_SECOND * (now - self._refilled_at)
        self._token_count = min(self._token_count + refill_count, self._max_token_count)
        self._refilled_at = now
        if self._token_count < 1:
            return False
        self._token_count -= 1
        return True


class LatencyEstimator:
    """The smoothed latency of one route and its deviation, as in TCP's retransmission timer."""

    def __init__(self, initial_delay_seconds: float) -> None:
        self._mean_seconds = 0.0
        self._deviation_seconds = initial_delay_seconds / 4

    def record_latency(self, latency_seconds: float) -> None:
        """Add the latency of one successful attempt."""
        error_seconds = latency_seconds - self._mean_seconds
        self._mean_seconds += error_seconds / 8
        self._deviation_seconds += (abs(error_seconds) - self._deviation_seconds) / 4

    def compute_hedge_delay(self) -> float:
        """Return the seconds after which an attempt is an outlier. It grows under overload."""
        return max(MIN_HEDGE_DELAY_SECONDS, 2 * self._mean_seconds + 4 * self._deviation_seconds)
