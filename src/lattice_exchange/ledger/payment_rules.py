"""The life of a payment: hold, then settle or void, then release at delivery."""

from collections.abc import Mapping, Sequence

import msgspec
from msgspec.structs import replace

from lattice_exchange.ledger import keys
from lattice_exchange.ledger.account_rules import require_active_account, require_available_funds
from lattice_exchange.ledger.authorization import Authorization
from lattice_exchange.ledger.credit_rules import (
    charge_free_delivery,
    list_credit_keys,
    list_open_payment_keys,
    record_payment_change,
    refund_duplicate_charges,
    require_quoted_credits,
)
from lattice_exchange.ledger.idempotency import Outcome, find_outcome, record_refusal
from lattice_exchange.ledger.policy_rules import SellerPolicy, find_payment_objection
from lattice_exchange.ledger.spending_rules import (
    read_monthly_spending,
    record_spending,
    require_spending_limits,
)
from lattice_exchange.ledger.state import LedgerState
from lattice_exchange.ledger.types import (
    EXTERNAL_ACCOUNT_ID,
    EntryKind,
    JournalPosition,
    Payment,
    PaymentLine,
    PaymentStatus,
    Posting,
    build_buyer_account_id,
    build_seller_account_id,
    derive_payment_id,
)
from lattice_exchange.ledger.validation import MAX_LINE_COUNT, validate_integer, validate_text
from lattice_exchange.protocol.api_payments import KeyCharge
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.formats import decode_record

EXPIRY_VOID_REASON = "hold_expired"


class HoldPayment(msgspec.Struct, frozen=True):
    """Move the price of a quote into escrow, unless that quote already has a payment.

    Attributes:
        credits: The buyer's credit with each seller, in cents, that the price assumes.
        free_deliveries_per_day: The buyer's quota of payments of zero cents, if it has one.
        key_name: The API key that pays.
        monthly_limits: The limit in cents, or None, of each key that the payment is charged to.
    """

    buyer_id: str
    idempotency_key: str
    quote_id: str
    quote_expires_at: float
    amount_cents: int
    lines: tuple[PaymentLine, ...]
    hold_seconds: float
    task_id: str | None = None
    credits: dict[str, int] = {}
    free_deliveries_per_day: int | None = None
    key_name: str | None = None
    monthly_limits: dict[str, int | None] = {}
    authorization: Authorization | None = None

    def __post_init__(self) -> None:
        validate_text(
            buyer_id=self.buyer_id, idempotency_key=self.idempotency_key, quote_id=self.quote_id
        )
        validate_integer("amount_cents", self.amount_cents, minimum=0)
        validate_integer("the number of lines", len(self.lines), 1, MAX_LINE_COUNT)
        for line in self.lines:
            validate_text(seller_id=line.seller_id, commitment_id=line.commitment_id)
            validate_integer("amount_cents of a line", line.amount_cents, minimum=0)
        if len({line.seller_id for line in self.lines}) != len(self.lines):
            raise LatticeError(ErrorCode.INVALID_REQUEST, "lines name a seller_id more than once")
        if (total_cents := sum(line.amount_cents for line in self.lines)) != self.amount_cents:
            raise LatticeError(
                ErrorCode.INVALID_REQUEST,
                f"lines sum to {total_cents} cents, but amount_cents={self.amount_cents}",
            )

    @property
    def positive_credits(self) -> dict[str, int]:
        """The entries of `credits` that are not zero."""
        return {seller_id: cents for seller_id, cents in self.credits.items() if cents}

    def list_required_keys(self, rows: Mapping[str, bytes | None]) -> list[str]:
        payment_key = keys.PAYMENT_PREFIX + derive_payment_id(self.quote_id)
        party_keys = _list_party_keys(rows, self.buyer_id, self.lines)
        return [self._build_outcome_key(), payment_key, *party_keys]

    def apply_to_state(self, state: LedgerState) -> Payment:
        payment = state.get_row(keys.PAYMENT_PREFIX + derive_payment_id(self.quote_id), Payment)
        if payment is not None and payment.buyer_id != self.buyer_id:
            raise LatticeError(ErrorCode.FORBIDDEN, "the quote belongs to another buyer")
        if self.authorization is not None:
            account = state.get_account(build_buyer_account_id(self.buyer_id))
            self.authorization.require_current(account.suspension_version, state.now)
        outcome_key = self._build_outcome_key()
        is_new_key = find_outcome(state, outcome_key, self.quote_id) is None
        if payment is None:
            try:
                self._check_conditions(state)
            except LatticeError as refusal:
                record_refusal(state, outcome_key, self.quote_id, refusal)
                raise
            if self.amount_cents == 0 and self.free_deliveries_per_day is not None:
                charge_free_delivery(state, self.buyer_id, self.free_deliveries_per_day)
            payment = self.create_payment(state, self.amount_cents, buyer_key=self.idempotency_key)
        if is_new_key:
            state.put_row(outcome_key, Outcome(self.quote_id))
        return payment

    def _check_conditions(self, state: LedgerState) -> None:
        _require_unpaused(state)
        if state.now >= self.quote_expires_at:
            raise LatticeError(ErrorCode.QUOTE_EXPIRED, f"quote {self.quote_id} has expired")
        _require_payable_lines(state, self.lines)
        buyer_account = state.get_account(build_buyer_account_id(self.buyer_id))
        require_active_account(buyer_account)
        require_quoted_credits(state, self.buyer_id, self.lines, self.credits)
        require_spending_limits(state, self.buyer_id, self.amount_cents, self.monthly_limits)
        require_available_funds(buyer_account, self.amount_cents)

    def create_payment(
        self,
        state: LedgerState,
        escrow_cents: int,
        month_index: int | None = None,
        advance_cents: int = 0,
        buyer_key: str | None = None,
    ) -> Payment:
        """Hold `escrow_cents` unconditionally. `month_index` defaults to the current month.

        `buyer_key` is the idempotency key that the buyer has sent, which an import may lack.
        """
        payment_id, key_names = derive_payment_id(self.quote_id), tuple(self.monthly_limits)
        if month_index is None:
            month_index = read_monthly_spending(state, self.buyer_id)[0]
        key_charge = KeyCharge(self.key_name, key_names, month_index) if self.key_name else None
        details = {} if self.key_name is None else {"key_name": self.key_name}
        receipt = append_hold(state, self, escrow_cents, details, advance_cents)
        payment = Payment(
            payment_id=payment_id,
            quote_id=self.quote_id,
            buyer_id=self.buyer_id,
            amount_cents=self.amount_cents,
            lines=self.lines,
            status=PaymentStatus.HELD,
            created_at=state.now,
            updated_at=state.now,
            expires_at=state.now + self.hold_seconds,
            hold_sequence=receipt.journal_sequence,
            receipt=receipt,
            task_id=self.task_id,
            quoted_credits=self.positive_credits,
            is_credit_signed=True,
            key_name=self.key_name,
            charged_key_names=key_names,
            month_index=month_index,
            signed_key_charge=key_charge,
            idempotency_key=buyer_key,
        )
        state.put_row(keys.HELD_PREFIX + payment_id, payment_id)
        for owner_id in (self.buyer_id, None):
            prefix = keys.build_history_prefix(owner_id)
            state.append_to_log(prefix, receipt.journal_sequence, payment_id)
        return _store_payment(state, payment)

    def _build_outcome_key(self) -> str:
        account_id = build_buyer_account_id(self.buyer_id)
        return keys.build_idempotency_key(account_id, self.idempotency_key)


class _PaymentCommand(msgspec.Struct, frozen=True):
    """A command on an existing payment, whose row names the other rows to read."""

    payment_id: str

    def __post_init__(self) -> None:
        validate_text(payment_id=self.payment_id)

    def list_required_keys(self, rows: Mapping[str, bytes | None]) -> list[str]:
        payment_key = keys.PAYMENT_PREFIX + self.payment_id
        if (encoded := rows.get(payment_key)) is None:
            # If a hold in this batch creates the payment, it reads the same parties.
            return [payment_key]
        payment = decode_record(encoded, Payment)
        return [payment_key, *_list_party_keys(rows, payment.buyer_id, payment.lines)]

    def _get_payment(self, state: LedgerState) -> Payment:
        payment = state.get_row(keys.PAYMENT_PREFIX + self.payment_id, Payment)
        if payment is None:
            raise LatticeError(ErrorCode.NOT_FOUND, f"payment {self.payment_id} does not exist")
        return payment


class SettlePayment(_PaymentCommand, frozen=True):
    """Pay the sellers from escrow, or void a payment that has expired or is ineligible."""

    audited_commitment_ids: frozenset[str]
    pilot_seller_ids: frozenset[str] = frozenset()

    def apply_to_state(self, state: LedgerState) -> Payment:
        payment = self._get_payment(state)
        if payment.status is not PaymentStatus.HELD:
            return payment
        buyer_account_id = build_buyer_account_id(payment.buyer_id)
        try:
            _require_payable_lines(state, payment.lines)
            require_active_account(state.get_account(buyer_account_id))
        except LatticeError as refusal:
            return _void_payment(state, payment, refusal.code.value, refusal.seller_id)
        policies = {
            x: state.get_row(keys.POLICY_PREFIX + x, SellerPolicy) for x in payment.seller_ids
        }
        if objection := find_payment_objection(payment, policies, self.pilot_seller_ids):
            return _void_payment(state, payment, *objection)
        if state.now >= payment.expires_at:
            return _void_payment(state, payment, EXPIRY_VOID_REASON, None)
        _require_unpaused(state)
        self._require_audits(payment)
        return credit_sellers(state, payment, {})

    def _require_audits(self, payment: Payment) -> None:
        for line in payment.lines:
            if line.commitment_id not in self.audited_commitment_ids:
                raise LatticeError(
                    ErrorCode.AUDIT_FAILED,
                    f"audited_commitment_ids lacks the commitment of {line.seller_id}",
                )


class VoidPayment(_PaymentCommand, frozen=True):
    """Return the escrow of a payment that is still held."""

    reason: str
    seller_id: str | None = None

    def __post_init__(self) -> None:
        validate_text(payment_id=self.payment_id, reason=self.reason)

    def apply_to_state(self, state: LedgerState) -> Payment:
        payment = self._get_payment(state)
        if payment.status is not PaymentStatus.HELD:
            return payment
        return _void_payment(state, payment, self.reason, self.seller_id)


class ReleaseCredits(_PaymentCommand, frozen=True):
    """Refund the undelivered part of a settled payment, and unlock the rest for the sellers.

    Attributes:
        advance_cents: That of an `append_hold` in the same transaction. The refund repays it.
        delivered_at: The time of the lost release that this one repeats, if any.
    """

    refunds: dict[str, int]
    advance_cents: int = 0
    delivered_at: float | None = None

    def apply_to_state(self, state: LedgerState) -> Payment:
        payment = self._get_payment(state)
        if payment.is_released:
            return payment
        refunds = refund_duplicate_charges(state, payment, self._validate_refunds(payment))
        if refunds:
            _refund_buyer(state, payment, refunds)
        postings = []
        for line in payment.lines:
            earned_cents = line.amount_cents - refunds.get(line.seller_id, 0)
            account_id = build_seller_account_id(line.seller_id)
            postings.append(Posting(account_id, earned_cents, pending_cents=-earned_cents))
        details = {"buyer_id": payment.buyer_id}
        if self.advance_cents:
            details = {}  # The buyer's statement lists this entry, so its event index must not.
            postings += [
                Posting(build_buyer_account_id(payment.buyer_id), -self.advance_cents),
                Posting(EXTERNAL_ACCOUNT_ID, self.advance_cents),
            ]
        position = state.append_entry(EntryKind.RELEASE, self.payment_id, postings, details)
        state.delete_row(keys.UNDELIVERED_PREFIX + self.payment_id)
        payment = replace(
            payment,
            release_sequence=position.journal_sequence,
            imported_delivery_time=self.delivered_at,
        )
        return _store_payment(state, replace(payment, is_released=True, refunds=refunds))

    def _validate_refunds(self, payment: Payment) -> dict[str, int]:
        if payment.status is not PaymentStatus.SETTLED:
            raise LatticeError(
                ErrorCode.INVALID_REQUEST,
                f"payment {self.payment_id} is {payment.status}, expected settled",
            )
        validate_refunds(payment.lines, self.refunds)
        return {seller_id: cents for seller_id, cents in self.refunds.items() if cents}


def validate_refunds(lines: Sequence[PaymentLine], refunds: Mapping[str, int]) -> None:
    """Refuse a refund that is negative, or exceeds its seller's amount in `lines`."""
    credits = {line.seller_id: line.amount_cents for line in lines}
    for seller_id, refund_cents in refunds.items():
        validate_integer(f"refunds[{seller_id!r}]", refund_cents, 0, credits.get(seller_id, 0))


def append_hold(
    state: LedgerState,
    hold: HoldPayment,
    escrow_cents: int,
    details: dict[str, str],
    advance_cents: int = 0,
) -> JournalPosition:
    """Move `escrow_cents` into escrow for `hold`, in an entry that also has `details`.

    `advance_cents` of them come from the external account, and the rest from the buyer's.
    """
    account_id = build_buyer_account_id(hold.buyer_id)
    postings = [Posting(account_id, advance_cents - escrow_cents, held_cents=escrow_cents)]
    if advance_cents:
        postings.append(Posting(EXTERNAL_ACCOUNT_ID, -advance_cents))
    state.head.held_count += 1
    details = {"quote_id": hold.quote_id} | details
    if escrow_cents != hold.amount_cents:
        details["amount_cents"] = str(hold.amount_cents)
    return state.append_entry(EntryKind.HOLD, derive_payment_id(hold.quote_id), postings, details)


def credit_sellers(state: LedgerState, payment: Payment, details: dict[str, str]) -> Payment:
    """Settle the held `payment`, in an entry that also has `details`."""
    buyer_account_id = build_buyer_account_id(payment.buyer_id)
    postings = [Posting(buyer_account_id, held_cents=-payment.amount_cents)] + [
        Posting(build_seller_account_id(line.seller_id), pending_cents=line.amount_cents)
        for line in payment.lines
    ]
    state.head.held_count -= 1
    state.head.settled_count += 1
    state.head.settled_cents += payment.amount_cents
    details = {line.seller_id: line.commitment_id for line in payment.lines} | details
    receipt = state.append_entry(EntryKind.SETTLEMENT, payment.payment_id, postings, details)
    state.delete_row(keys.HELD_PREFIX + payment.payment_id)
    state.put_row(keys.UNDELIVERED_PREFIX + payment.payment_id, payment.payment_id)
    return _store_payment(state, replace(payment, status=PaymentStatus.SETTLED, receipt=receipt))


def _list_party_keys(
    rows: Mapping[str, bytes | None], buyer_id: str, lines: Sequence[PaymentLine]
) -> list[str]:
    return [
        keys.ACCOUNT_PREFIX + build_buyer_account_id(buyer_id),
        *list_credit_keys(buyer_id),
        *list_open_payment_keys(rows, buyer_id, lines),
        *[keys.ACCOUNT_PREFIX + build_seller_account_id(line.seller_id) for line in lines],
        *[keys.LISTING_PREFIX + line.seller_id for line in lines],
        *[keys.POLICY_PREFIX + line.seller_id for line in lines],
    ]


def _require_unpaused(state: LedgerState) -> None:
    if state.head.is_paused:
        raise LatticeError(ErrorCode.SETTLEMENT_PAUSED, "the operator has paused settlement")


def _require_listed_commitment(state: LedgerState, seller_id: str, commitment_id: str) -> None:
    listing = state.get_listing(seller_id)
    if listing is None or not listing.is_listed or listing.commitment_id != commitment_id:
        raise LatticeError(
            ErrorCode.COMMITMENT_REPLACED,
            f"seller {seller_id} no longer lists the quoted commitment; no funds moved, "
            "request a new quote",
            seller_id,
        )


def _require_payable_lines(state: LedgerState, lines: Sequence[PaymentLine]) -> None:
    for line in lines:
        _require_listed_commitment(state, line.seller_id, line.commitment_id)
        if state.get_account(build_seller_account_id(line.seller_id)).is_suspended:
            raise LatticeError(
                ErrorCode.ACCOUNT_SUSPENDED, f"seller {line.seller_id} is suspended", line.seller_id
            )


def _void_payment(
    state: LedgerState, payment: Payment, reason: str, seller_id: str | None
) -> Payment:
    return return_escrow(state, payment, payment.amount_cents, reason, seller_id)


def return_escrow(
    state: LedgerState, payment: Payment, escrow_cents: int, reason: str, seller_id: str | None
) -> Payment:
    """Void the held `payment`, whose hold has moved `escrow_cents`."""
    posting = Posting(
        build_buyer_account_id(payment.buyer_id),
        available_cents=escrow_cents,
        held_cents=-escrow_cents,
    )
    state.head.held_count -= 1
    state.head.voided_count += 1
    receipt = state.append_entry(EntryKind.VOID, payment.payment_id, [posting], {"reason": reason})
    state.delete_row(keys.HELD_PREFIX + payment.payment_id)
    payment = replace(payment, status=PaymentStatus.VOIDED, receipt=receipt)
    return _store_payment(state, replace(payment, void_reason=reason, void_seller_id=seller_id))


def _refund_buyer(state: LedgerState, payment: Payment, refunds: dict[str, int]) -> None:
    total_cents = sum(refunds.values())
    postings = [Posting(build_buyer_account_id(payment.buyer_id), available_cents=total_cents)] + [
        Posting(build_seller_account_id(seller_id), pending_cents=-cents)
        for seller_id, cents in refunds.items()
    ]
    state.head.refunded_cents += total_cents
    state.append_entry(EntryKind.REFUND, payment.payment_id, postings)


def _store_payment(state: LedgerState, payment: Payment) -> Payment:
    payment = replace(payment, updated_at=state.now)
    key = keys.PAYMENT_PREFIX + payment.payment_id
    previous = state.get_row(key, Payment)
    record_payment_change(state, previous, payment)
    record_spending(state, previous, payment)
    state.put_row(key, payment)
    return payment
