"""Subclasses of `LatticeError` that group error codes by what the caller should do.

LatticeError
    InputError            Correct the request or the data.
    AccessError           Use another API key or identifier, or obtain an approval.
    PaymentError          No funds moved. Request a new quote, or add funds and use a new key.
    RateLimitError        Retry later.
    UnavailableError      Retry later.
    OutcomeUnknownError   Funds may have moved. Retry with the same idempotency key.
"""

from collections.abc import Iterator
from contextlib import contextmanager

from lattice_exchange.protocol.errors import ErrorCode, LatticeError


class InputError(LatticeError):
    """The request or its data is invalid."""


class AccessError(LatticeError):
    """The API key is invalid or insufficient, or the object does not exist for its owner."""


class PaymentError(LatticeError):
    """The payment was refused, and no funds moved."""


class RateLimitError(LatticeError):
    """A quota is used up, or the exchange is overloaded."""


class UnavailableError(LatticeError):
    """The exchange or a required seller cannot answer now."""


class OutcomeUnknownError(LatticeError):
    """The request may have taken effect. Retry it with the same idempotency key."""


_CODES_BY_ERROR_TYPE: dict[type[LatticeError], tuple[ErrorCode, ...]] = {
    InputError: (
        ErrorCode.INVALID_REQUEST,
        ErrorCode.INVALID_FILE,
        ErrorCode.NON_FINITE_VALUE,
        ErrorCode.WRONG_WIDTH,
        ErrorCode.UNKNOWN_LABEL,
        ErrorCode.EMPTY_DATASET,
        ErrorCode.LIMIT_EXCEEDED,
        ErrorCode.BODY_TOO_LARGE,
        ErrorCode.UNSUPPORTED_VERSION,
        ErrorCode.UNKNOWN_SELLER,
    ),
    AccessError: (
        ErrorCode.UNAUTHENTICATED,
        ErrorCode.FORBIDDEN,
        ErrorCode.NOT_FOUND,
        ErrorCode.APPROVAL_REQUIRED,
    ),
    PaymentError: (
        ErrorCode.INVALID_SIGNATURE,
        ErrorCode.QUOTE_EXPIRED,
        ErrorCode.COMMITMENT_REPLACED,
        ErrorCode.QUOTE_OUTDATED,
        ErrorCode.INSUFFICIENT_FUNDS,
        ErrorCode.SPENDING_LIMIT_EXCEEDED,
        ErrorCode.IDEMPOTENCY_CONFLICT,
        ErrorCode.ACCOUNT_SUSPENDED,
        ErrorCode.SETTLEMENT_PAUSED,
    ),
    RateLimitError: (ErrorCode.RATE_LIMITED,),
    UnavailableError: (
        ErrorCode.UNAVAILABLE,
        ErrorCode.SELLER_UNAVAILABLE,
    ),
    OutcomeUnknownError: (ErrorCode.OUTCOME_UNKNOWN,),
}


def build_error(
    code: ErrorCode, message: str, seller_id: str | None = None, payment_id: str | None = None
) -> LatticeError:
    """Return an instance of the most specific error type for `code`."""
    error_types = (
        error_type for error_type, codes in _CODES_BY_ERROR_TYPE.items() if code in codes
    )
    return next(error_types, LatticeError)(code, message, seller_id, payment_id)


@contextmanager
def classify_errors() -> Iterator[None]:
    """Raise each `LatticeError` of the context again as its most specific type."""
    try:
        yield
    except LatticeError as error:
        classified = build_error(error.code, error.message)
        classified.request_id = error.request_id
        raise classified from None
