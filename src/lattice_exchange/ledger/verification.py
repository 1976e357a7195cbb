"""Replays the journal and compares the result with the stored balances, payments and listings."""

from collections import Counter
from collections.abc import AsyncIterable, Iterable, Mapping

import msgspec

from lattice_exchange.ledger import keys
from lattice_exchange.ledger.backup_succession import SavedDocuments, describe_store
from lattice_exchange.ledger.credit_verification import CreditVerifier
from lattice_exchange.ledger.derived_rows import DerivedRowVerifier
from lattice_exchange.ledger.state import decode_head, hash_journal_entry, sum_postings
from lattice_exchange.ledger.types import (
    EXTERNAL_ACCOUNT_ID,
    LEDGER_FORMAT_VERSION,
    Account,
    EntryKind,
    JournalEntry,
    LedgerHead,
    Listing,
    Payment,
    PaymentStatus,
    build_buyer_account_id,
    build_seller_account_id,
)
from lattice_exchange.store.base import TRANSACTION_PREFIX, Document, Store

MAX_PROBLEM_COUNT = 100
_RELEASED = "released"
_BALANCE_FIELDS = ("available_cents", "held_cents", "pending_cents")
# The state that each kind of entry requires of its payment, and the state that it leaves.
_PAYMENT_TRANSITIONS: dict[EntryKind, tuple[str | None, str]] = {
    EntryKind.HOLD: (None, PaymentStatus.HELD),
    EntryKind.SETTLEMENT: (PaymentStatus.HELD, PaymentStatus.SETTLED),
    EntryKind.VOID: (PaymentStatus.HELD, PaymentStatus.VOIDED),
    EntryKind.REFUND: (PaymentStatus.SETTLED, PaymentStatus.SETTLED),
    EntryKind.RELEASE: (PaymentStatus.SETTLED, _RELEASED),
}


class VerificationReport(msgspec.Struct, frozen=True):
    """The ledger is consistent if `problems` is empty. At most 100 are listed."""

    entry_count: int
    journal_hash: str
    account_count: int
    payment_count: int
    problems: list[str]


async def verify_store(
    store: Store, buyer_stores: Mapping[str, Store] | None = None
) -> VerificationReport:
    """Verify one snapshot of the ledger, and every checksum. The stores may be in use."""
    report = await verify_documents(store.iterate_snapshot(TRANSACTION_PREFIX))
    documents = (
        (name, document)
        for name, source in {"": store, **(buyer_stores or {})}.items()
        async for document in source.iterate_snapshot("")
    )
    return await add_damaged_documents(report, documents)


async def add_damaged_documents(
    report: VerificationReport, documents: SavedDocuments
) -> VerificationReport:
    """Return `report` with a problem for each of `documents` that does not match its checksum."""
    problems = [
        f"{describe_store(name)} has {document.key}, which does not match its checksum"
        async for name, document in documents
        if document.is_damaged
    ]
    return msgspec.structs.replace(
        report, problems=(problems + report.problems)[:MAX_PROBLEM_COUNT]
    )


async def verify_documents(documents: AsyncIterable[Document]) -> VerificationReport:
    """Verify the ledger rows among `documents`, which must come in key order."""
    verifier = _Verifier()
    async for document in documents:
        try:
            verifier.add_document(document)
        except (msgspec.DecodeError, LookupError, ValueError) as error:
            verifier.report_problem(f"{document.key} cannot be decoded: {error!r}")
    return verifier.build_report()


class _Verifier:
    """Key order puts the journal after the indexes and before the listings and payments."""

    def __init__(self) -> None:
        self._problems: list[str] = []
        self._stored_head = LedgerHead()
        self._stored_accounts: dict[str, Account] = {}
        self._held_ids: set[str] = set()
        self._undelivered_ids: set[str] = set()
        self._head = LedgerHead()
        self._balances: Counter[tuple[str, str]] = Counter()
        self._payment_states: dict[str, str] = {}
        self._payment_count = 0
        self._expected_undelivered_ids: set[str] = set()
        self._balances_from_payments: Counter[tuple[str, str]] = Counter()
        self._listed_commitments: dict[str, str] = {}
        self._listings: set[Listing] = set()
        self._catalogue_listings: set[Listing] = set()
        self._suspended_ids: set[str] = set()
        self._derived_rows = DerivedRowVerifier()
        self._credits = CreditVerifier()

    def report_problem(self, problem: str) -> None:
        if len(self._problems) < MAX_PROBLEM_COUNT:
            self._problems.append(problem)

    def add_document(self, document: Document) -> None:
        key = document.key
        if key.startswith(keys.JOURNAL_PREFIX):
            self._replay_entry(document)
        elif key.startswith(keys.PAYMENT_PREFIX):
            self._check_payment(document.decode(Payment))
        elif key.startswith(keys.ACCOUNT_PREFIX):
            self._stored_accounts[key.removeprefix(keys.ACCOUNT_PREFIX)] = document.decode(Account)
        elif key.startswith(keys.LISTING_PREFIX):
            self._listings.add(document.decode(Listing))
        elif key.startswith(keys.CATALOGUE_PREFIX):
            self._catalogue_listings.add(document.decode(Listing))
        elif key.startswith(keys.HELD_PREFIX):
            self._held_ids.add(document.decode(str))
        elif key.startswith(keys.UNDELIVERED_PREFIX):
            self._undelivered_ids.add(document.decode(str))
        elif key == keys.HEAD_KEY:
            self._stored_head = decode_head(document.value)
        else:
            self._derived_rows.add_document(document)
            self._credits.add_document(document)

    def build_report(self) -> VerificationReport:
        self._head.pause_version = self._stored_head.pause_version  # The journal omits it.
        self._head.format_version = self._stored_head.format_version
        if self._head != self._stored_head:
            self.report_problem(f"head is {self._stored_head}, but the journal gives {self._head}")
        self._check_balances()
        self._report_each(self._payment_states, "payment {} is in the journal but has no row")
        self._report_each(self._held_ids, "payment {} is indexed as held but is not")
        self._report_each(
            self._undelivered_ids ^ self._expected_undelivered_ids,
            "the index of undelivered payments is wrong about {}",
        )
        self._check_listings()
        self._report_each(
            self._suspended_ids
            ^ {key for key, account in self._stored_accounts.items() if account.is_suspended},
            "the suspension of {} differs from the journal",
        )
        self._report_each(self._derived_rows.iterate_problems(), "{}")
        if self._stored_head.format_version == LEDGER_FORMAT_VERSION:  # A migration derives them.
            self._report_each(self._credits.iterate_problems(), "{}")
        return VerificationReport(
            entry_count=self._head.journal_sequence,
            journal_hash=self._head.journal_hash,
            account_count=len(self._stored_accounts),
            payment_count=self._payment_count,
            problems=self._problems,
        )

    def _report_each(self, identifiers: Iterable[str], template: str) -> None:
        for identifier in sorted(identifiers):
            self.report_problem(template.format(identifier))

    def _replay_entry(self, document: Document) -> None:
        entry, head = document.decode(JournalEntry), self._head
        if (entry.sequence - 1, entry.previous_hash) != (head.journal_sequence, head.journal_hash):
            self.report_problem(f"the hash chain breaks before entry {entry.sequence}")
        head.journal_sequence = entry.sequence
        head.journal_hash = hash_journal_entry(document.value)
        if sum_postings(entry.postings) != 0:
            self.report_problem(f"entry {entry.sequence} is unbalanced")
        for posting in entry.postings:
            for field_name in _BALANCE_FIELDS:
                balance_key = (posting.account_id, field_name)
                self._balances[balance_key] += getattr(posting, field_name)
                if self._balances[balance_key] < 0 and posting.account_id != EXTERNAL_ACCOUNT_ID:
                    self.report_problem(f"entry {entry.sequence} overdraws {posting.account_id}")
            if posting.account_id != EXTERNAL_ACCOUNT_ID:
                account = self._get_replayed_account(posting.account_id)
                self._derived_rows.replay_posting(entry, head.journal_hash, posting, account)
        self._replay_totals(entry)
        if entry.kind in _PAYMENT_TRANSITIONS:
            self._replay_payment(entry)
            self._derived_rows.replay_payment(entry, head.journal_hash)
        elif entry.kind is EntryKind.LISTING:
            self._listed_commitments[entry.reference] = entry.details["commitment_id"]
        elif entry.kind is EntryKind.DELISTING:
            self._listed_commitments.pop(entry.reference, None)
        elif entry.kind is EntryKind.SUSPENSION:
            self._suspended_ids.discard(entry.reference)
            if entry.details["state"] == "suspended":
                self._suspended_ids.add(entry.reference)

    def _get_replayed_account(self, account_id: str) -> Account:
        available, held, pending = (self._balances[account_id, name] for name in _BALANCE_FIELDS)
        return Account(account_id, available, held, pending)

    def _replay_totals(self, entry: JournalEntry) -> None:
        head = self._head
        match entry.kind:
            case EntryKind.DEPOSIT:
                head.deposited_cents += entry.postings[0].available_cents
            case EntryKind.WITHDRAWAL:
                head.withdrawn_cents -= entry.postings[0].available_cents
            case EntryKind.HOLD:
                head.held_count += 1
            case EntryKind.SETTLEMENT:
                head.held_count -= 1
                head.settled_count += 1
                head.settled_cents -= entry.postings[0].held_cents
            case EntryKind.VOID:
                head.held_count -= 1
                head.voided_count += 1
            case EntryKind.REFUND:
                head.refunded_cents += entry.postings[0].available_cents
            case EntryKind.LISTING | EntryKind.DELISTING:
                head.catalogue_version = entry.sequence
            case EntryKind.PAUSE:
                head.is_paused = entry.details["state"] == "paused"

    def _replay_payment(self, entry: JournalEntry) -> None:
        required_state, next_state = _PAYMENT_TRANSITIONS[entry.kind]
        if (state := self._payment_states.get(entry.reference)) != required_state:
            self.report_problem(
                f"entry {entry.sequence} is a {entry.kind} of a payment in {state=}"
            )
        self._payment_states[entry.reference] = next_state
        is_settlement = entry.kind is EntryKind.SETTLEMENT
        if is_settlement and not entry.details.items() <= self._listed_commitments.items():
            self.report_problem(f"entry {entry.sequence} settles a commitment that was not listed")

    def _check_payment(self, payment: Payment) -> None:
        self._payment_count += 1
        payment_id = payment.payment_id
        state = _RELEASED if payment.is_released else payment.status
        if self._payment_states.pop(payment_id, None) != state:
            self.report_problem(f"payment {payment_id} is {state}, which the journal does not show")
        if sum(line.amount_cents for line in payment.lines) != payment.amount_cents:
            self.report_problem(f"the lines of payment {payment_id} do not sum to its amount")
        self._credits.add_payment(payment)
        if names := self._derived_rows.list_wrong_fields(payment):
            self.report_problem(f"payment {payment_id} differs from the journal in {names}")
        if state == PaymentStatus.HELD:
            if payment_id not in self._held_ids:
                self.report_problem(f"payment {payment_id} is held but not indexed")
            self._held_ids.discard(payment_id)
            buyer_account_id = build_buyer_account_id(payment.buyer_id)
            self._balances_from_payments[buyer_account_id, "held_cents"] += payment.amount_cents
        elif state == PaymentStatus.SETTLED:
            self._expected_undelivered_ids.add(payment_id)
            for line in payment.lines:
                seller_account_id = build_seller_account_id(line.seller_id)
                self._balances_from_payments[seller_account_id, "pending_cents"] += (
                    line.amount_cents
                )

    def _check_listings(self) -> None:
        stored = {(item.seller_id, item.commitment_id) for item in self._listings if item.is_listed}
        self._report_each(
            dict(stored ^ self._listed_commitments.items()),
            "the listing of {} differs from the journal",
        )
        self._report_each(
            {listing.seller_id for listing in self._listings ^ self._catalogue_listings},
            "the catalogue row of {} differs from its listing",
        )

    def _check_balances(self) -> None:
        account_ids = {account_id for account_id, _ in self._balances} | set(self._stored_accounts)
        for account_id in sorted(account_ids - {EXTERNAL_ACCOUNT_ID}):
            account = self._stored_accounts.get(account_id, Account(account_id))
            for source, balances, field_name in [
                ("journal", self._balances, "available_cents"),
                ("journal", self._balances, "held_cents"),
                ("journal", self._balances, "pending_cents"),
                ("open payments", self._balances_from_payments, "held_cents"),
                ("open payments", self._balances_from_payments, "pending_cents"),
            ]:
                actual, expected = getattr(account, field_name), balances[account_id, field_name]
                if actual != expected:
                    self.report_problem(
                        f"{account_id} has {field_name}={actual}, but {expected} by the {source}"
                    )
