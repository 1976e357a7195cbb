"""Re-creates a payment that the ledger has lost, from its verified receipt."""

from collections.abc import Mapping

import msgspec
from msgspec.structs import replace

from lattice_exchange.ledger import keys
from lattice_exchange.ledger.account_rules import require_available_funds
from lattice_exchange.ledger.idempotency import Outcome
from lattice_exchange.ledger.payment_rules import (
    HoldPayment,
    ReleaseCredits,
    append_hold,
    credit_sellers,
    return_escrow,
    validate_refunds,
)
from lattice_exchange.ledger.state import LedgerState
from lattice_exchange.ledger.types import (
    IMPORT_DETAIL,
    JournalPosition,
    Payment,
    PaymentStatus,
    build_buyer_account_id,
    derive_payment_id,
)
from lattice_exchange.protocol.api_payments import KeyCharge

IMPORT_VOID_REASON = "reason_lost"


class ImportReceipt(msgspec.Struct, frozen=True):
    """Give a payment the final `status` of its receipt, and return whether that changed it.

    The receipt proves that every condition held at `position`, so only the funds are checked.
    A lost void holds none, because its buyer may have spent them since.
    Without `hold.task_id` no delivery can follow, and a settlement is released at once.
    The release refunds what the buyer has paid the same sellers again since the loss.

    Attributes:
        refunds: Those of its finished delivery, if known. The buyer may have spent them too, so
            it needs only the net price: the hold advances the rest, and the release repays that
            in the same transaction.
        delivered_at: The time of that delivery, if known.
        idempotency_key: The buyer's key of the lost hold, if known. It names the payment again,
            unless the buyer has used it since the loss.
    """

    hold: HoldPayment
    status: PaymentStatus
    position: JournalPosition
    is_credit_signed: bool = True
    key_charge: KeyCharge | None = None
    refunds: dict[str, int] | None = None
    delivered_at: float | None = None
    idempotency_key: str | None = None

    def __post_init__(self) -> None:
        validate_refunds(self.hold.lines, self.refunds or {})

    def list_required_keys(self, rows: Mapping[str, bytes | None]) -> list[str]:
        return [*self.hold.list_required_keys(rows), *self._list_outcome_keys()]

    def apply_to_state(self, state: LedgerState) -> bool:
        key = keys.PAYMENT_PREFIX + derive_payment_id(self.hold.quote_id)
        payment = state.get_row(key, Payment)
        # A buyer can have paid again for a quote whose void was lost.
        if payment is not None and payment.status in (self.status, PaymentStatus.SETTLED):
            return False
        details = {IMPORT_DETAIL: f"{self.position.journal_sequence} {self.position.journal_hash}"}
        is_lost_void = payment is None and self.status is PaymentStatus.VOIDED
        escrow_cents = 0 if is_lost_void else self.hold.amount_cents
        advance_cents = 0
        if payment is None or payment.status is PaymentStatus.VOIDED:
            advance_cents = self._compute_advance(state, escrow_cents)
            payment = self._hold_funds(state, payment, escrow_cents, advance_cents, details)
        for outcome_key in self._list_outcome_keys():
            if state.get_row(outcome_key, Outcome) is None:
                state.put_row(outcome_key, Outcome(self.hold.quote_id))
        payment = replace(
            payment,
            idempotency_key=payment.idempotency_key or self.idempotency_key,
            task_id=self.hold.task_id,
            imported_receipt=self.position,
            quoted_credits=self.hold.positive_credits,
            is_credit_signed=self.is_credit_signed,
            signed_key_charge=self.key_charge,
        )
        if self.status is PaymentStatus.VOIDED:
            return_escrow(state, payment, escrow_cents, IMPORT_VOID_REASON, None)
            return True
        credit_sellers(state, payment, details)
        if payment.task_id is None or self.refunds is not None:
            refunds = self.refunds or {}
            release = ReleaseCredits(payment.payment_id, refunds, advance_cents, self.delivered_at)
            release.apply_to_state(state)
        return True

    def _list_outcome_keys(self) -> list[str]:
        if self.idempotency_key is None:
            return []
        account_id = build_buyer_account_id(self.hold.buyer_id)
        return [keys.build_idempotency_key(account_id, self.idempotency_key)]

    def _compute_advance(self, state: LedgerState, escrow_cents: int) -> int:
        """Return what the buyer lacks of `escrow_cents`, or refuse if `refunds` are less."""
        account = state.get_account(build_buyer_account_id(self.hold.buyer_id))
        require_available_funds(account, escrow_cents - sum((self.refunds or {}).values()))
        return max(escrow_cents - account.available_cents, 0)

    def _hold_funds(
        self,
        state: LedgerState,
        voided: Payment | None,
        escrow_cents: int,
        advance_cents: int,
        details: dict[str, str],
    ) -> Payment:
        """`voided` is a hold that was restored without its settlement, and has since ended."""
        hold = self.hold
        if voided is not None:
            append_hold(state, hold, escrow_cents, details, advance_cents)
            return replace(voided, void_reason=None, void_seller_id=None)
        state.put_row(keys.build_idempotency_key("import", hold.quote_id), Outcome(hold.quote_id))
        if (charge := self.key_charge) is None:
            return hold.create_payment(state, escrow_cents, advance_cents=advance_cents)
        limits: dict[str, int | None] = dict.fromkeys(charge.charged_key_names)
        hold = replace(hold, key_name=charge.key_name, monthly_limits=limits)
        return hold.create_payment(state, escrow_cents, charge.month_index, advance_cents)


class AbandonDelivery(msgspec.Struct, frozen=True):
    """Release an imported payment like one without a task, because its model cannot be rebuilt.

    Its buyer may have had the model before the loss, and its sellers their funds.
    """

    payment_id: str

    def list_required_keys(self, rows: Mapping[str, bytes | None]) -> list[str]:
        return ReleaseCredits(self.payment_id, {}).list_required_keys(rows)

    def apply_to_state(self, state: LedgerState) -> None:
        payment = state.get_row(key := keys.PAYMENT_PREFIX + self.payment_id, Payment)
        if payment is not None and not payment.is_released:
            released = ReleaseCredits(self.payment_id, {}).apply_to_state(state)
            state.put_row(key, replace(released, task_id=None))
