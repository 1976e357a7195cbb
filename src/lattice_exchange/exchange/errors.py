"""Refusals that parts of a node handle specially."""

from lattice_exchange.protocol.errors import ErrorCode, LatticeError


class RateLimitError(LatticeError):
    """A `rate_limited` refusal that says when a retry can succeed."""

    def __init__(self, message: str, retry_after_seconds: float) -> None:
        super().__init__(ErrorCode.RATE_LIMITED, message)
        self.retry_after_seconds = retry_after_seconds


class WorkerCrashError(LatticeError):
    """Several workers in a row exited or timed out during one job, which is the likely cause."""

    def __init__(self, message: str) -> None:
        super().__init__(ErrorCode.UNAVAILABLE, message)
