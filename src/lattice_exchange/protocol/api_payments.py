"""HTTP wire types for payments, receipts, deliveries and accounts."""

from typing import Literal

import msgspec

from lattice_exchange.protocol.api import IdempotencyKey, RequestBody
from lattice_exchange.protocol.api_quotes import DeliveredGain
from lattice_exchange.protocol.signatures import SignedDocument

PaymentStatus = Literal["held", "settled", "voided"]
DeliveryStatus = Literal["pending", "training", "delivered", "failed"]
ModelSource = Literal["surrogate", "training_job", "free_alternative"]


class PaymentRequest(RequestBody, frozen=True):
    """Pay for a signed quote. A quote has at most one payment, whatever the key."""

    quote: SignedDocument
    idempotency_key: IdempotencyKey


class PaymentLine(msgspec.Struct, frozen=True):
    """One seller's share of a payment."""

    seller_id: str
    commitment_id: str
    amount_cents: int


class KeyCharge(msgspec.Struct, frozen=True):
    """The API key that paid, and the keys whose monthly limits the payment counts against.

    Attributes:
        month_index: The calendar month of the payment in UTC, counted from January 1970.
    """

    key_name: str
    charged_key_names: tuple[str, ...]
    month_index: int


class Receipt(msgspec.Struct, frozen=True, kw_only=True):
    """The payload of a signed receipt, issued when a payment reaches its final state.

    Attributes:
        replica_count: Number of replicas in the store.
        quorum_size: At least this many acknowledged the payment. Absent if the payment ended
            under release 0.2.0 or earlier.
        credits: The buyer's credit with each seller that the price assumes, in cents, if positive.
            Absent if the payment began before release 0.4.0.
        key_charge: Absent if the payment began under a release that did not sign it.
    """

    format_version: int = 1
    payment_id: str
    quote_id: str
    buyer_id: str
    status: PaymentStatus
    amount_cents: int
    lines: list[PaymentLine]
    journal_sequence: int
    journal_hash: str
    replica_count: int
    quorum_size: int | msgspec.UnsetType = msgspec.UNSET
    credits: dict[str, int] | msgspec.UnsetType = msgspec.UNSET
    key_charge: KeyCharge | msgspec.UnsetType = msgspec.UNSET


class Payment(msgspec.Struct, frozen=True, kw_only=True):
    """A payment. `receipt` is a signed `Receipt` once `status` is `settled` or `voided`.

    Attributes:
        void_reason: A stable code. `void_message` says the same in a sentence.
        void_seller_id: The seller that caused the void, if one did.
        task_id: Null for a payment that release 0.1.0 stored.
        key_name: The API key that paid. Null before release 0.4.0, and for an imported receipt
            without a `key_charge`.
    """

    payment_id: str
    quote_id: str
    buyer_id: str
    status: PaymentStatus
    amount_cents: int
    lines: list[PaymentLine]
    created_at: float
    void_reason: str | None = None
    refunded_cents: int = 0
    receipt: SignedDocument | None = None
    task_id: str | None = None
    void_seller_id: str | None = None
    void_message: str | None = None
    key_name: str | None = None


class Delivery(msgspec.Struct, frozen=True, kw_only=True):
    """The model that a settled payment bought, and its gain beside the quoted gains.

    `delivered` and `failed` are final. A failed delivery has no model and is refunded in full.
    So is one whose `model_source` is `free_alternative`, because the sellers' model was no better.

    Attributes:
        realized_score: The quote's `delivered_score`, measured on the model that is downloaded.
            `realized_class_gains` and `realized_group_gains` likewise match the quote's.
    """

    payment_id: str
    status: DeliveryStatus
    predicted_gain: float
    deliverable_gain: float
    priced_gain: float
    realized_gain: float | None = None
    realized_score: float | None = None
    realized_class_gains: dict[str, DeliveredGain] = {}
    realized_group_gains: dict[str, DeliveredGain] = {}
    model_source: ModelSource | None = None
    refunded_cents: int = 0
    completed_round_count: int = 0
    round_count: int = 0
    offered_gain: float | None = None
    free_gain: float | None = None


class AuditedSeller(msgspec.Struct, frozen=True):
    """A seller of a delivered model, which proved that it held the committed table.

    Attributes:
        audit_id: The possession audit that it passed after the hold.
    """

    seller_id: str
    commitment_id: str
    audit_id: str


class Provenance(msgspec.Struct, frozen=True, kw_only=True):
    """The payload of a signed statement of where a delivered model came from.

    Attributes:
        model_sha256: The digest of the model's `.npz` file.
        sellers: Empty if `model_source` is `free_alternative`.
        journal_hash: That of the ledger's entry that settled the payment, as in its receipt.
    """

    format_version: int = 1
    payment_id: str
    quote_id: str
    buyer_id: str
    task_id: str
    delivered_at: float
    model_sha256: str
    model_source: ModelSource
    encoder: str
    encoder_version: str
    sellers: list[AuditedSeller]
    journal_hash: str


class Account(msgspec.Struct, frozen=True):
    """A balance.

    Attributes:
        held_cents: A buyer's funds in escrow.
        pending_cents: A seller's credits that cannot be withdrawn until delivery.
    """

    account_id: str
    available_cents: int
    held_cents: int
    pending_cents: int = 0


class Credit(msgspec.Struct, frozen=True):
    """All that a buyer has paid one seller, less refunds. It lowers that seller's later prices."""

    seller_id: str
    credit_cents: int


class StatementEntry(msgspec.Struct, frozen=True):
    """One change to an account, and the balances after it.

    Attributes:
        amount_cents: Negative for a debit, positive for a credit, and zero for an entry that only
            moves funds between the account's balances, such as a hold.
        reference: The payment ID, or the idempotency key of a deposit or withdrawal.
    """

    journal_sequence: int
    created_at: float
    kind: str
    amount_cents: int
    reference: str
    available_cents: int = 0
    held_cents: int = 0
    pending_cents: int = 0
