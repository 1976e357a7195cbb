"""Stable error codes and the exception that carries them."""

from collections.abc import Iterator
from contextlib import contextmanager
from enum import StrEnum
from http import HTTPStatus


class ErrorCode(StrEnum):
    """The machine-readable cause of a refusal. Values never change meaning."""

    # Input
    INVALID_REQUEST = "invalid_request"
    INVALID_FILE = "invalid_file"
    NON_FINITE_VALUE = "non_finite_value"
    WRONG_WIDTH = "wrong_width"
    UNKNOWN_LABEL = "unknown_label"
    EMPTY_DATASET = "empty_dataset"
    LIMIT_EXCEEDED = "limit_exceeded"
    BODY_TOO_LARGE = "body_too_large"
    UNSUPPORTED_VERSION = "unsupported_version"
    # Access
    UNAUTHENTICATED = "unauthenticated"
    FORBIDDEN = "forbidden"
    NOT_FOUND = "not_found"
    RATE_LIMITED = "rate_limited"
    VERSION_CONFLICT = "version_conflict"
    APPROVAL_REQUIRED = "approval_required"
    # Valuation
    UNKNOWN_SELLER = "unknown_seller"
    SELLER_UNAVAILABLE = "seller_unavailable"
    NUMERICAL_FAILURE = "numerical_failure"
    TASK_PENDING = "task_pending"
    TASK_IN_USE = "task_in_use"
    CANCELLED = "cancelled"
    # Payment
    INVALID_SIGNATURE = "invalid_signature"
    QUOTE_EXPIRED = "quote_expired"
    COMMITMENT_REPLACED = "commitment_replaced"
    QUOTE_OUTDATED = "quote_outdated"
    INSUFFICIENT_FUNDS = "insufficient_funds"
    SPENDING_LIMIT_EXCEEDED = "spending_limit_exceeded"
    IDEMPOTENCY_CONFLICT = "idempotency_conflict"
    SETTLEMENT_PAUSED = "settlement_paused"
    ACCOUNT_SUSPENDED = "account_suspended"
    # Sellers
    AUDIT_FAILED = "audit_failed"
    PRIVACY_BUDGET_EXCEEDED = "privacy_budget_exceeded"
    # Availability
    UNAVAILABLE = "unavailable"
    OUTCOME_UNKNOWN = "outcome_unknown"
    INTERNAL_ERROR = "internal_error"


_STATUS_BY_CODE = {
    ErrorCode.UNAUTHENTICATED: HTTPStatus.UNAUTHORIZED,
    ErrorCode.INSUFFICIENT_FUNDS: HTTPStatus.PAYMENT_REQUIRED,
    ErrorCode.SPENDING_LIMIT_EXCEEDED: HTTPStatus.PAYMENT_REQUIRED,
    ErrorCode.FORBIDDEN: HTTPStatus.FORBIDDEN,
    ErrorCode.APPROVAL_REQUIRED: HTTPStatus.FORBIDDEN,
    ErrorCode.ACCOUNT_SUSPENDED: HTTPStatus.FORBIDDEN,
    ErrorCode.NOT_FOUND: HTTPStatus.NOT_FOUND,
    ErrorCode.SELLER_UNAVAILABLE: HTTPStatus.CONFLICT,
    ErrorCode.TASK_PENDING: HTTPStatus.CONFLICT,
    ErrorCode.TASK_IN_USE: HTTPStatus.CONFLICT,
    ErrorCode.QUOTE_EXPIRED: HTTPStatus.CONFLICT,
    ErrorCode.COMMITMENT_REPLACED: HTTPStatus.CONFLICT,
    ErrorCode.QUOTE_OUTDATED: HTTPStatus.CONFLICT,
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


def get_http_status(code: ErrorCode) -> HTTPStatus:
    """Return the status for `code`. Refusals of the input are 400."""
    return _STATUS_BY_CODE.get(code, HTTPStatus.BAD_REQUEST)


class LatticeError(Exception):
    """A refusal with a stable `code`. The message never contains record values.

    Attributes:
        seller_id: The seller that caused the refusal of a payment, if one did.
        payment_id: For `quote_outdated`, the undelivered payment that caused it, if one did.
        request_id: With it, the operator finds the request's trace. None if nothing was sent.
    """

    request_id: str | None = None

    def __init__(
        self,
        code: ErrorCode,
        message: str,
        seller_id: str | None = None,
        payment_id: str | None = None,
    ) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message
        self.seller_id = seller_id
        self.payment_id = payment_id

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


@contextmanager
def prefix_errors(parameter: str) -> Iterator[None]:
    """Name `parameter` at the start of the message of a `LatticeError` from the block."""
    try:
        yield
    except LatticeError as error:
        raise LatticeError(error.code, f"{parameter}: {error.message}") from None


@contextmanager
def suppress_error(code: ErrorCode) -> Iterator[None]:
    """Ignore a `LatticeError` from the block if it has `code`."""
    try:
        yield
    except LatticeError as error:
        if error.code is not code:
            raise
