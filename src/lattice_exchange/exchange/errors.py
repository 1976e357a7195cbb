"""Refusals that parts of a node handle specially."""

from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.base import StoreError

_OUTAGE_CODES = (ErrorCode.UNAVAILABLE, ErrorCode.OUTCOME_UNKNOWN, ErrorCode.RATE_LIMITED)


class RateLimitError(LatticeError):
    """A `rate_limited` refusal that says when a retry can succeed."""

    def __init__(self, message: str, retry_after_seconds: float) -> None:
        super().__init__(ErrorCode.RATE_LIMITED, message)
        self.retry_after_seconds = retry_after_seconds


class UnconfirmedSellerError(LatticeError):
    """A `seller_unavailable` refusal that may end within seconds, and so is retried."""

    def __init__(self, message: str) -> None:
        super().__init__(ErrorCode.SELLER_UNAVAILABLE, message)


class WorkerCrashError(LatticeError):
    """A job has exhausted a worker's memory, or has ended two workers. No client retries it."""

    def __init__(self, message: str) -> None:
        super().__init__(ErrorCode.LIMIT_EXCEEDED, message)


class WorkerOutOfMemoryError(WorkerCrashError):
    """A crash that a lack of memory explains. The job may succeed later, or on another node."""


def is_shortage(error: Exception) -> bool:
    """Return whether `error` may come from this node's lack of memory, disk space or workers."""
    if isinstance(error, StoreError):
        return False
    return isinstance(error, OSError | MemoryError | WorkerOutOfMemoryError) or (
        isinstance(error, LatticeError) and error.code in _OUTAGE_CODES
    )
