"""The stored outcome of a request that carries an idempotency key."""

from collections.abc import Mapping

import msgspec

from lattice_exchange.ledger import keys
from lattice_exchange.ledger.state import LedgerState
from lattice_exchange.ledger.types import (
    Payment,
    Transfer,
    build_buyer_account_id,
    derive_payment_id,
)
from lattice_exchange.ledger.validation import validate_text
from lattice_exchange.protocol.errors import ErrorCode, LatticeError


class Outcome(msgspec.Struct, frozen=True, omit_defaults=True):
    """What the first use of a key asked for, and its transfer or refusal, if any."""

    request: str
    transfer: Transfer | None = None
    refusal: tuple[str, str] | None = None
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
            ErrorCode(code),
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


class RefusePayment(msgspec.Struct, frozen=True):
    """Store a refusal that preceded the ledger's rules, if a repeat could otherwise move funds."""

    buyer_id: str
    idempotency_key: str
    quote_id: str
    refusal: LatticeError

    def __post_init__(self) -> None:
        validate_text(buyer_id=self.buyer_id, idempotency_key=self.idempotency_key)

    def list_required_keys(self, rows: Mapping[str, bytes | None]) -> list[str]:
        return [
            keys.build_idempotency_key(build_buyer_account_id(self.buyer_id), self.idempotency_key),
            keys.PAYMENT_PREFIX + derive_payment_id(self.quote_id),
        ]

    def apply_to_state(self, state: LedgerState) -> None:
        outcome_key, payment_key = self.list_required_keys({})
        if not (state.get_row(outcome_key, Outcome) or state.get_row(payment_key, Payment)):
            record_refusal(state, outcome_key, self.quote_id, self.refusal)
