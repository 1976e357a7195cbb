"""Records that the ledger stores and returns. Money is integer cents; time is Unix seconds."""

import hashlib
from collections.abc import Mapping
from enum import StrEnum
from typing import ClassVar, Generic, NamedTuple, TypeVar

import msgspec

from lattice_exchange.protocol.api_payments import KeyCharge

T = TypeVar("T")

LEDGER_FORMAT_VERSION = 2
GENESIS_HASH = "0" * 64
# The counterparty of deposits and withdrawals. It has postings but no stored balance.
EXTERNAL_ACCOUNT_ID = "external"
# In the `details` of an entry that repeats a lost one. No seller ID has a space.
IMPORT_DETAIL = "imported receipt"


def build_buyer_account_id(buyer_id: str) -> str:
    """Return the account ID of a buyer, which cannot collide with a seller's."""
    return f"buyer:{buyer_id}"


def build_seller_account_id(seller_id: str) -> str:
    """Return the account ID of a seller, which cannot collide with a buyer's."""
    return f"seller:{seller_id}"


def derive_payment_id(quote_id: str) -> str:
    """Return the ID of the only payment that `quote_id` can ever have."""
    return "pay_" + hashlib.sha256(quote_id.encode()).hexdigest()[:32]


class PaymentStatus(StrEnum):
    """`HELD` changes once, to `SETTLED` or `VOIDED`."""

    HELD = "held"
    SETTLED = "settled"
    VOIDED = "voided"


class EntryKind(StrEnum):
    """The event that a journal entry records."""

    DEPOSIT = "deposit"
    WITHDRAWAL = "withdrawal"
    HOLD = "hold"
    SETTLEMENT = "settlement"
    VOID = "void"
    REFUND = "refund"
    RELEASE = "release"
    LISTING = "listing"
    DELISTING = "delisting"
    SUSPENSION = "suspension"
    PAUSE = "pause"


class JournalPosition(msgspec.Struct, frozen=True):
    """A journal position that at least `quorum_size` of `replica_count` replicas have on disk.

    Attributes:
        is_quorum_signed: Whether its signed receipt names `quorum_size`. Those of release 0.2.0
            and earlier do not, and a receipt never changes.
    """

    journal_sequence: int
    journal_hash: str
    replica_count: int
    quorum_size: int
    is_quorum_signed: bool = False


class Account(msgspec.Struct, frozen=True):
    """Balances of one party.

    Attributes:
        available_cents: Funds that can be spent or withdrawn.
        held_cents: A buyer's escrow for payments that await their audits.
        pending_cents: A seller's credits for payments that await delivery.
        suspension_version: The version of the latest command that set `is_suspended`.
    """

    account_id: str
    available_cents: int = 0
    held_cents: int = 0
    pending_cents: int = 0
    is_suspended: bool = False
    suspension_version: int = 0


class PaymentLine(msgspec.Struct, frozen=True):
    """One seller's share of a payment, and the commitment that was quoted."""

    seller_id: str
    commitment_id: str
    amount_cents: int


class BuyerCredit(msgspec.Struct, frozen=True):
    """All that one buyer has paid each seller, less refunds.

    Attributes:
        cents_by_seller: Only the positive amounts, by seller ID.
        change_sequence: Journal sequence of the latest change, so that no value of the row recurs.
    """

    cents_by_seller: dict[str, int] = {}
    change_sequence: int = 0


class BuyerActivity(msgspec.Struct, frozen=True):
    """What limits a buyer's next hold, besides its funds.

    Attributes:
        open_payments: The seller IDs of each payment that is held or undelivered, by payment ID.
        free_delivery_count: The payments of zero cents that were held on `day_index` (days since
            the Unix epoch) and not voided.
        proven_credits: By seller ID, a credit that an imported receipt proves, while the released
            payments add up to less because an earlier one is still lost.
        spent_cents_by_key: By the name of an API key, the payments charged to it in `month_index`
            (months since the Unix epoch), less voids and refunds.
    """

    open_payments: dict[str, tuple[str, ...]] = {}
    day_index: int = 0
    free_delivery_count: int = 0
    proven_credits: dict[str, int] = {}
    month_index: int = 0
    spent_cents_by_key: dict[str, int] = {}


class WithdrawalWindow(msgspec.Struct, frozen=True):
    """The recent withdrawals or deposits without an approval, by hours since the Unix epoch."""

    cents_by_hour: dict[int, int] = {}


class Payment(msgspec.Struct, frozen=True):
    """The payment of one quote.

    Attributes:
        expires_at: When a payment that is still held may be voided.
        hold_sequence: Journal sequence of the hold.
        receipt: The entry that gave the payment its `status`.
        is_released: Whether delivery has unlocked the sellers' credits.
        refunds: Cents that each seller returned to the buyer at delivery.
        imported_receipt: The lost entry that the signed receipt names, if that was imported.
        quoted_credits: The buyer's credit with each seller that the price assumes, if positive.
            Releases before 0.4.0 stored none.
        is_credit_signed: Whether the signed receipt names `quoted_credits`.
        key_name: The API key that paid.
        charged_key_names: The keys whose spending in `month_index` includes the payment.
        signed_key_charge: What the signed receipt says about its keys, if anything.
        release_sequence: Journal sequence of the release. Releases up to 0.4.0 stored none.
        idempotency_key: The buyer's key of the hold, if known. Releases up to 0.4.0 stored none.
        imported_delivery_time: The time of the lost release, if a node's copy of it was imported.
    """

    payment_id: str
    quote_id: str
    buyer_id: str
    amount_cents: int
    lines: tuple[PaymentLine, ...]
    status: PaymentStatus
    created_at: float
    updated_at: float
    expires_at: float
    hold_sequence: int
    receipt: JournalPosition
    void_reason: str | None = None
    is_released: bool = False
    refunds: dict[str, int] = {}
    void_seller_id: str | None = None
    task_id: str | None = None
    imported_receipt: JournalPosition | None = None
    quoted_credits: dict[str, int] | None = None
    is_credit_signed: bool = False
    key_name: str | None = None
    charged_key_names: tuple[str, ...] = ()
    month_index: int = 0
    signed_key_charge: KeyCharge | None = None
    release_sequence: int = 0
    idempotency_key: str | None = None
    imported_delivery_time: float | None = None

    @property
    def signed_position(self) -> JournalPosition:
        """The entry that its signed receipt and provenance name."""
        return self.imported_receipt or self.receipt

    @property
    def delivered_at(self) -> float:
        """When a released payment was first released."""
        return self.imported_delivery_time or self.updated_at

    @property
    def is_purchase_lost(self) -> bool:
        """Whether only its receipt was recovered, so that it has no quote, task or model."""
        return self.imported_receipt is not None and self.task_id is None

    @property
    def refunded_cents(self) -> int:
        """The sum of `refunds`."""
        return sum(self.refunds.values())

    @property
    def spent_cents(self) -> int:
        """What the payment costs its buyer in its current state."""
        return 0 if self.status is PaymentStatus.VOIDED else self.amount_cents - self.refunded_cents

    @property
    def seller_ids(self) -> tuple[str, ...]:
        """The sellers of `lines`."""
        return tuple(line.seller_id for line in self.lines)

    @property
    def is_open(self) -> bool:
        """Whether the payment awaits its settlement or its delivery."""
        return not self.is_released and self.status is not PaymentStatus.VOIDED

    @property
    def earned_cents(self) -> dict[str, int]:
        """What the payment adds to its buyer's credit with each seller."""
        lines = self.lines if self.status is PaymentStatus.SETTLED else ()
        return {x.seller_id: x.amount_cents - self.refunds.get(x.seller_id, 0) for x in lines}


class Transfer(msgspec.Struct, frozen=True):
    """A deposit or withdrawal, with the account as that transfer left it."""

    kind: EntryKind
    amount_cents: int
    account: Account
    receipt: JournalPosition


class Listing(msgspec.Struct, frozen=True):
    """A seller's latest commitment.

    Attributes:
        version: The seller's counter of commitments, which only rises.
        listing_sequence: Journal sequence at which this commitment was listed.
        first_listing_sequence: Journal sequence of the seller's first listing.
        change_sequence: Journal sequence of the latest change to this record.
    """

    seller_id: str
    commitment_id: str
    version: int
    listing_sequence: int
    first_listing_sequence: int
    change_sequence: int
    is_listed: bool = True
    delisting_reason: str | None = None


class CatalogueRow(Listing, frozen=True):
    """A listing as the catalogue stores it.

    Attributes:
        journal_hash: The hash of journal entry `change_sequence`. Release 0.2.0 stored none.
    """

    journal_hash: str | None = None


class Catalogue(msgspec.Struct, frozen=True):
    """The listed commitments at one instant, by seller ID. `version` rises with every change."""

    version: int
    listings: Mapping[str, Listing]


class Posting(msgspec.Struct, frozen=True, array_like=True):
    """Signed changes to the three balances of one account."""

    account_id: str
    available_cents: int = 0
    held_cents: int = 0
    pending_cents: int = 0


class JournalEntry(msgspec.Struct, frozen=True, kw_only=True):
    """One event. Its postings sum to zero, and the next entry contains its hash."""

    format_version: int = 1
    sequence: int
    previous_hash: str
    timestamp: float
    kind: EntryKind
    reference: str
    postings: tuple[Posting, ...]
    details: dict[str, str]

    @property
    def amount_cents(self) -> int:
        """The cents that it moves, which is the sum of its credits without a repaid advance."""
        return sum(
            max(change_cents, 0)
            for posting in self.postings
            if posting.account_id != EXTERNAL_ACCOUNT_ID or self.kind is not EntryKind.RELEASE
            for change_cents in (posting.available_cents, posting.held_cents, posting.pending_cents)
        )

    @property
    def reopens_payment(self) -> bool:
        """Whether it holds a voided payment again, which an imported receipt proves settled."""
        return self.kind is EntryKind.HOLD and IMPORT_DETAIL in self.details


class HashedEntry(NamedTuple):
    """A journal entry, and the hash of its stored bytes."""

    entry: JournalEntry
    entry_hash: str


class StatementLine(msgspec.Struct, frozen=True, array_like=True):
    """The effect of one journal entry on one account, and the balances after it.

    `reference` is the payment ID, or the idempotency key of a deposit or withdrawal.
    """

    journal_sequence: int
    timestamp: float
    kind: EntryKind
    reference: str
    available_change_cents: int
    held_change_cents: int
    pending_change_cents: int
    available_cents: int
    held_cents: int
    pending_cents: int


class LedgerHead(msgspec.Struct):
    """The end of the journal, the pause switch and running totals.

    Attributes:
        format_version: The version of every ledger row.
        is_restoring: Whether a restore is incomplete. `journal_hash` is then its file's checksum.
        catalogue_version: Journal sequence of the latest listing or delisting.
        pause_version: The version of the latest command that set `is_paused`.
    """

    # They can be verified, saved and restored. A command needs the current version.
    EARLIER_VERSIONS: ClassVar[tuple[int, ...]] = (1,)

    format_version: int = LEDGER_FORMAT_VERSION
    is_restoring: bool = False
    journal_sequence: int = 0
    journal_hash: str = GENESIS_HASH
    catalogue_version: int = 0
    is_paused: bool = False
    pause_version: int = 0
    deposited_cents: int = 0
    withdrawn_cents: int = 0
    settled_cents: int = 0
    refunded_cents: int = 0
    held_count: int = 0
    settled_count: int = 0
    voided_count: int = 0


class Page(msgspec.Struct, Generic[T], frozen=True):
    """Items, newest first. Pass `next_cursor` to continue; it is None on the last page."""

    items: list[T]
    next_cursor: str | None
