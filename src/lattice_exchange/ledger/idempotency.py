"""The stored outcome of a request that carries an idempotency key."""

import msgspec

from lattice_exchange.ledger.state import LedgerState
from lattice_exchange.ledger.types import Transfer
from lattice_exchange.protocol.errors import ErrorCode, LatticeError


class Outcome(msgspec.Struct, frozen=True, omit_defaults=True):
    """What the first use of a key asked for, and its transfer or refusal, if any."""

    request: str
    transfer: Transfer | None = None
    refusal: tuple[ErrorCode, str] | None = None
    refusal_seller_id: str | None = None
    refusal_payment_id: str | None = None


def find_outcome(state: LedgerState, key: str, request: str) -> Outcome | None:
    """Return the successful outcome stored at `key`, or None if the key is unused.

    Raises:
        LatticeError: The key belongs to another request, or its first use was refused.
    """
    outcome = state.get_row(key, Outcome)
    if outcome is None:
        return None
    if outcome.request != request:
        raise LatticeError(
            ErrorCode.IDEMPOTENCY_CONFLICT, "idempotency_key was already used for another request"
        )
    if outcome.refusal is not None:
        code, message = outcome.refusal
        raise LatticeError(
            code,
            f"{message} (a stored answer: retry with a new idempotency_key)",
            outcome.refusal_seller_id,
            outcome.refusal_payment_id,
        )
    return outcome


def record_refusal(state: LedgerState, key: str, request: str, refusal: LatticeError) -> None:
    """Make `refusal` final, so that a delayed duplicate cannot succeed after it was reported."""
    outcome = Outcome(
        request,
        refusal=(refusal.code, refusal.message),
        refusal_seller_id=refusal.seller_id,
        refusal_payment_id=refusal.payment_id,
    )
    state.put_row(key, outcome)
