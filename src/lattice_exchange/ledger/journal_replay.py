"""Replays the journal and compares the result with the stored balances, payments and listings."""

from collections import Counter
from collections.abc import Iterable
from contextlib import closing

import msgspec

from lattice_exchange.ledger import keys
from lattice_exchange.ledger.credit_verification import CreditVerifier
from lattice_exchange.ledger.derived_rows import DerivedRowVerifier
from lattice_exchange.ledger.payment_verification import PAYMENT_TRANSITIONS, PaymentVerifier
from lattice_exchange.ledger.spending_verification import SpendingVerifier
from lattice_exchange.ledger.state import decode_head, hash_journal_entry, sum_postings
from lattice_exchange.ledger.types import (
    EXTERNAL_ACCOUNT_ID,
    IMPORT_DETAIL,
    LEDGER_FORMAT_VERSION,
    Account,
    EntryKind,
    JournalEntry,
    LedgerHead,
    Listing,
    Payment,
    PaymentStatus,
    Posting,
    build_buyer_account_id,
    build_seller_account_id,
)
from lattice_exchange.store.base import Document
from lattice_exchange.store.external_sort import ExternalSorter

MAX_PROBLEM_COUNT = 100
_BALANCE_FIELDS = ("available_cents", "held_cents", "pending_cents")


class VerificationReport(msgspec.Struct, frozen=True):
    """The ledger is consistent if `problems` is empty. At most 100 are listed."""

    entry_count: int
    journal_hash: str
    account_count: int
    payment_count: int
    problems: list[str]


def verify_documents(documents: Iterable[Document]) -> VerificationReport:
    """Verify the ledger rows among `documents`, which must come in key order.

    Its memory grows with the number of parties, and not with the length of the journal.
    """
    with closing(ExternalSorter()) as payment_sorter, closing(ExternalSorter()) as transfer_sorter:
        payments = PaymentVerifier(payment_sorter)
        verifier = _Verifier(payments, DerivedRowVerifier(payments, transfer_sorter))
        for document in documents:
            try:
                verifier.add_document(document)
            except (msgspec.DecodeError, LookupError, ValueError) as error:
                verifier.report_problem(f"{document.key} cannot be decoded: {error!r}")
        return verifier.build_report()


class _Verifier:
    """Key order puts the journal's entries, and the rows of each log, in sequence."""

    def __init__(self, payments: PaymentVerifier, derived_rows: DerivedRowVerifier) -> None:
        self._problems: list[str] = []
        self._stored_head = LedgerHead()
        self._stored_accounts: dict[str, Account] = {}
        self._head = LedgerHead()
        self._accounts: dict[str, Account] = {}
        self._payment_count = 0
        self._balances_from_payments: Counter[tuple[str, str]] = Counter()
        self._listed_commitments: dict[str, str] = {}
        self._listings: set[Listing] = set()
        self._catalogue_listings: set[Listing] = set()
        self._suspended_ids: set[str] = set()
        self._payments = payments
        self._derived_rows = derived_rows
        self._credits = CreditVerifier()
        self._spending = SpendingVerifier()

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
            self._payments.add_reference(document.decode(str), "held")
        elif key.startswith(keys.UNDELIVERED_PREFIX):
            self._payments.add_reference(document.decode(str), "undelivered")
        elif key == keys.HEAD_KEY:
            self._stored_head = decode_head(document.value)
        else:
            self._derived_rows.add_document(document)
            self._credits.add_document(document)
            self._spending.add_document(document)

    def build_report(self) -> VerificationReport:
        self._head.pause_version = self._stored_head.pause_version  # The journal omits it.
        self._head.format_version = self._stored_head.format_version
        if self._head != self._stored_head:
            self.report_problem(f"head is {self._stored_head}, but the journal gives {self._head}")
        self._check_balances()
        self._check_listings()
        self._report_each(
            self._suspended_ids
            ^ {key for key, account in self._stored_accounts.items() if account.is_suspended},
            "the suspension of {} differs from the journal",
        )
        for verifier in (self._payments, self._derived_rows, self._spending):
            for problem in verifier.iterate_problems():
                self.report_problem(problem)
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
            if posting.account_id != EXTERNAL_ACCOUNT_ID:
                self._replay_posting(entry, posting)
        self._replay_totals(entry)
        self._spending.replay_entry(entry)
        self._derived_rows.replay_entry(entry)
        if entry.kind in PAYMENT_TRANSITIONS:
            self._payments.replay_entry(entry, head.journal_hash)
            self._check_settled_commitments(entry)
        elif entry.kind is EntryKind.LISTING:
            self._listed_commitments[entry.reference] = entry.details["commitment_id"]
        elif entry.kind is EntryKind.DELISTING:
            self._listed_commitments.pop(entry.reference, None)
        elif entry.kind is EntryKind.SUSPENSION:
            self._suspended_ids.discard(entry.reference)
            if entry.details["state"] == "suspended":
                self._suspended_ids.add(entry.reference)

    def _replay_posting(self, entry: JournalEntry, posting: Posting) -> None:
        previous = self._accounts.get(posting.account_id) or Account(posting.account_id)
        balances = (
            previous.available_cents + posting.available_cents,
            previous.held_cents + posting.held_cents,
            previous.pending_cents + posting.pending_cents,
        )
        if min(balances) < 0:
            self.report_problem(f"entry {entry.sequence} overdraws {posting.account_id}")
        account = self._accounts[posting.account_id] = Account(posting.account_id, *balances)
        self._derived_rows.replay_posting(entry, self._head.journal_hash, posting, account)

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

    def _check_settled_commitments(self, entry: JournalEntry) -> None:
        is_settlement = entry.kind is EntryKind.SETTLEMENT and IMPORT_DETAIL not in entry.details
        if is_settlement and not entry.details.items() <= self._listed_commitments.items():
            self.report_problem(f"entry {entry.sequence} settles a commitment that was not listed")

    def _check_payment(self, payment: Payment) -> None:
        self._payment_count += 1
        payment_id = payment.payment_id
        self._payments.add_payment(payment)
        self._credits.add_payment(payment)
        self._spending.add_payment(payment)
        if sum(line.amount_cents for line in payment.lines) != payment.amount_cents:
            self.report_problem(f"the lines of payment {payment_id} do not sum to its amount")
        if payment.status is PaymentStatus.HELD:
            buyer_account_id = build_buyer_account_id(payment.buyer_id)
            self._balances_from_payments[buyer_account_id, "held_cents"] += payment.amount_cents
        elif payment.status is PaymentStatus.SETTLED and not payment.is_released:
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
        journal_balances = Counter(
            {
                (account_id, name): getattr(account, name)
                for account_id, account in self._accounts.items()
                for name in _BALANCE_FIELDS
            }
        )
        for account_id in sorted({*self._accounts, *self._stored_accounts} - {EXTERNAL_ACCOUNT_ID}):
            account = self._stored_accounts.get(account_id, Account(account_id))
            for source, balances, field_name in [
                ("journal", journal_balances, "available_cents"),
                ("journal", journal_balances, "held_cents"),
                ("journal", journal_balances, "pending_cents"),
                ("open payments", self._balances_from_payments, "held_cents"),
                ("open payments", self._balances_from_payments, "pending_cents"),
            ]:
                actual, expected = getattr(account, field_name), balances[account_id, field_name]
                if actual != expected:
                    self.report_problem(
                        f"{account_id} has {field_name}={actual}, but {expected} by the {source}"
                    )
