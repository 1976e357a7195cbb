"""The HTTP status of each error code."""

from http import HTTPStatus

from lattice_exchange.protocol.errors import ErrorCode, LatticeError

_STATUS_BY_CODE = {
    ErrorCode.UNAUTHENTICATED: HTTPStatus.UNAUTHORIZED,
    ErrorCode.INSUFFICIENT_FUNDS: HTTPStatus.PAYMENT_REQUIRED,
    ErrorCode.FORBIDDEN: HTTPStatus.FORBIDDEN,
    ErrorCode.ACCOUNT_SUSPENDED: HTTPStatus.FORBIDDEN,
    ErrorCode.NOT_FOUND: HTTPStatus.NOT_FOUND,
    ErrorCode.SELLER_UNAVAILABLE: HTTPStatus.CONFLICT,
    ErrorCode.QUOTE_EXPIRED: HTTPStatus.CONFLICT,
    ErrorCode.COMMITMENT_REPLACED: HTTPStatus.CONFLICT,
    ErrorCode.IDEMPOTENCY_CONFLICT: HTTPStatus.CONFLICT,
    ErrorCode.VERSION_CONFLICT: HTTPStatus.CONFLICT,
    ErrorCode.SETTLEMENT_PAUSED: HTTPStatus.CONFLICT,
    ErrorCode.BODY_TOO_LARGE: HTTPStatus.REQUEST_ENTITY_TOO_LARGE,
    ErrorCode.NUMERICAL_FAILURE: HTTPStatus.UNPROCESSABLE_ENTITY,
    ErrorCode.RATE_LIMITED: HTTPStatus.TOO_MANY_REQUESTS,
    ErrorCode.INTERNAL_ERROR: HTTPStatus.INTERNAL_SERVER_ERROR,
    ErrorCode.UNAVAILABLE: HTTPStatus.SERVICE_UNAVAILABLE,
    ErrorCode.OUTCOME_UNKNOWN: HTTPStatus.SERVICE_UNAVAILABLE,
}


class RateLimitError(LatticeError):
    """A `rate_limited` refusal that says when a retry can succeed."""

    def __init__(self, message: str, retry_after_seconds: float) -> None:
        super().__init__(ErrorCode.RATE_LIMITED, message)
        self.retry_after_seconds = retry_after_seconds


def get_http_status(code: ErrorCode) -> HTTPStatus:
    """Return the status for `code`. Refusals of the input are 400."""
    return _STATUS_BY_CODE.get(code, HTTPStatus.BAD_REQUEST)


class WorkerCrashError(LatticeError):
    """Several workers in a row exited or timed out during one job, which is the likely cause."""

    def __init__(self, message: str) -> None:
        super().__init__(ErrorCode.UNAVAILABLE, message)
