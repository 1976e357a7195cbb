"""Limits that a command checks at construction, so that it cannot fail a whole batch."""

from lattice_exchange.protocol.errors import ErrorCode, LatticeError

MAX_AMOUNT_CENTS = 10**13
# Bounds every balance, which keeps it exact in MessagePack and in a JSON client's float64.
MAX_TOTAL_CENTS = 2**53
MAX_LINE_COUNT = 64
MAX_TEXT_LENGTH = 255


def validate_text(**texts: str) -> None:
    """Require that each keyword argument is short, printable and not empty."""
    for name, text in texts.items():
        if not 0 < len(text) <= MAX_TEXT_LENGTH or not text.isprintable():
            raise LatticeError(
                ErrorCode.INVALID_REQUEST,
                f"{name} must have 1 to {MAX_TEXT_LENGTH} printable characters",
            )


def validate_integer(name: str, value: int, minimum: int, maximum: int = MAX_AMOUNT_CENTS) -> None:
    """Require that `value` is an `int` between `minimum` and `maximum`, inclusive."""
    if type(value) is not int or not minimum <= value <= maximum:
        raise LatticeError(
            ErrorCode.INVALID_REQUEST,
            f"{name} must be an integer from {minimum} to {maximum}, got {value!r}",
        )


def validate_account_id(account_id: str) -> None:
    """Require the ID of a buyer's or a seller's account."""
    validate_text(account_id=account_id)
    if not account_id.startswith(("buyer:", "seller:")):
        raise LatticeError(
            ErrorCode.INVALID_REQUEST, f"{account_id=} must start with 'buyer:' or 'seller:'"
        )
