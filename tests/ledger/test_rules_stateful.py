"""Random batches of commands against a sequential escrow model, without a store."""

from collections import Counter

from hypothesis import given, settings
from hypothesis import strategies as st
from hypothesis.stateful import RuleBasedStateMachine, initialize, invariant, rule

from lattice_exchange.ledger import keys
from lattice_exchange.ledger.account_rules import (
    SetAccountSuspended,
    SetSettlementPaused,
    TransferFunds,
)
from lattice_exchange.ledger.committer import CommandBatch
from lattice_exchange.ledger.journal_replay import verify_documents
from lattice_exchange.ledger.listing_rules import DelistCommitment, PublishCommitment
from lattice_exchange.ledger.payment_rules import (
    HoldPayment,
    ReleaseCredits,
    SettlePayment,
    VoidPayment,
)
from lattice_exchange.ledger.state import LedgerState, decode_head
from lattice_exchange.ledger.types import (
    Account,
    EntryKind,
    Payment,
    PaymentLine,
    derive_payment_id,
)
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.store.base import Document

NOW = 100.0
ACCOUNT_IDS = ["buyer:a", "buyer:b", "seller:x", "seller:y"]
# Quote ID: buyer, expiry and lines. Small pools make retries and conflicts frequent.
QUOTES = {
    "q0": ("a", 200.0, (PaymentLine("x", "x0", 30), PaymentLine("y", "y0", 40))),
    "q1": ("a", 200.0, (PaymentLine("x", "x0", 50),)),
    "q2": ("b", 200.0, (PaymentLine("y", "y0", 60), PaymentLine("x", "x0", 0))),
    "q3": ("b", 200.0, (PaymentLine("x", "x1", 20),)),
    "q4": ("a", NOW, (PaymentLine("x", "x0", 10),)),
    "q5": ("a", 200.0, (PaymentLine("y", "y0", 60),)),
    "q6": ("a", 200.0, (PaymentLine("x", "x0", 40),)),
}
QUOTED_CREDITS = {"q6": {"x": 30}}
ALL_COMMITMENT_IDS = frozenset({"x0", "x1", "y0", "y1"})
SETUP_COMMANDS = [
    TransferFunds(EntryKind.DEPOSIT, "buyer:a", 100, "setup"),
    TransferFunds(EntryKind.DEPOSIT, "buyer:b", 100, "setup-b"),
    PublishCommitment("x", "x0", None),
    PublishCommitment("y", "y0", None),
]


def build_hold(quote_id, idempotency_key):
    buyer_id, expires_at, lines = QUOTES[quote_id]
    amount_cents = sum(line.amount_cents for line in lines)
    return HoldPayment(
        buyer_id,
        idempotency_key,
        quote_id,
        expires_at,
        amount_cents,
        lines,
        60.0,
        credits=QUOTED_CREDITS.get(quote_id, {}),
    )


idempotency_keys = st.sampled_from(["k0", "k1", "k2", "k3"])
account_ids = st.sampled_from(ACCOUNT_IDS)
commitment_ids = st.sampled_from(sorted(ALL_COMMITMENT_IDS))
quote_ids = st.sampled_from(sorted(QUOTES))
payment_ids = quote_ids.map(derive_payment_id)
payment_commands = st.one_of(
    st.builds(build_hold, quote_ids, idempotency_keys),
    st.builds(SettlePayment, payment_ids, st.sampled_from([ALL_COMMITMENT_IDS, frozenset({"x0"})])),
    st.builds(ReleaseCredits, payment_ids, st.sampled_from([{}, {"x": 20}, {"x": 31}, {"y": 40}])),
)
other_commands = st.one_of(
    st.builds(VoidPayment, payment_ids, st.just("audit_failed")),
    st.builds(
        TransferFunds,
        st.sampled_from([EntryKind.DEPOSIT, EntryKind.WITHDRAWAL]),
        account_ids,
        st.sampled_from([10, 70]),
        idempotency_keys,
        st.booleans(),
    ),
    commitment_ids.map(lambda item: PublishCommitment(item[0], item, None)),
    commitment_ids.map(lambda item: DelistCommitment(item[0], item, "audit_failed")),
    st.builds(SetAccountSuspended, account_ids, st.booleans(), st.integers(0, 3)),
    st.builds(SetSettlementPaused, st.booleans(), st.integers(0, 3)),
)
command_lists = st.lists(payment_commands | other_commands, min_size=1, max_size=8)


class EscrowModel:
    """The expected answer to each command: an error code, a payment status, or "ok"."""

    def __init__(self):
        self.available, self.held, self.locked = Counter(), Counter(), Counter()
        self.current, self.seen, self.delisted, self.suspended = {}, set(), set(), set()
        self.is_paused, self.pause_version, self.suspension_versions = False, 0, Counter()
        self.outcomes, self.holds, self.statuses, self.released = {}, {}, {}, set()
        self.credits = Counter()

    def apply_command(self, command):
        handlers = {
            TransferFunds: self.transfer_funds,
            HoldPayment: self.hold_payment,
            SettlePayment: self.settle_payment,
            VoidPayment: self.void_payment,
            ReleaseCredits: self.release_credits,
            PublishCommitment: self.publish_commitment,
        }
        if hasattr(command, "payment_id") and command.payment_id not in self.holds:
            return "not_found"
        return handlers.get(type(command), self.set_flag)(command)

    def set_flag(self, command):
        if isinstance(command, SetSettlementPaused):
            if command.version >= self.pause_version:
                self.is_paused, self.pause_version = command.is_paused, command.version
        elif isinstance(command, SetAccountSuspended):
            if command.version >= self.suspension_versions[command.account_id]:
                self.suspension_versions[command.account_id] = command.version
                update = self.suspended.add if command.is_suspended else self.suspended.discard
                update(command.account_id)
        elif self.current[command.seller_id] == command.commitment_id:
            self.delisted.add(command.commitment_id)
        return "ok"

    def publish_commitment(self, command):
        if command.commitment_id not in self.seen:
            self.seen.add(command.commitment_id)
            self.current[command.seller_id] = command.commitment_id
        return "ok" if self.is_listed(command) else "commitment_replaced"

    def is_listed(self, item):
        is_current = self.current[item.seller_id] == item.commitment_id
        return is_current and item.commitment_id not in self.delisted

    def find_debit_refusal(self, account_id, amount_cents, allow_suspended=False):
        if account_id in self.suspended and not allow_suspended:
            return "account_suspended"
        return "insufficient_funds" if self.available[account_id] < amount_cents else None

    def find_line_refusal(self, lines):
        for line in lines:
            if not self.is_listed(line):
                return "commitment_replaced"
            if f"seller:{line.seller_id}" in self.suspended:
                return "account_suspended"
        return None

    def transfer_funds(self, command):
        key = ("transfer", command.idempotency_key)
        if key not in self.outcomes:
            is_deposit = command.kind is EntryKind.DEPOSIT
            refusal = self.find_debit_refusal(
                command.account_id, command.amount_cents, command.allow_suspended
            )
            self.outcomes[key] = (command, "ok" if is_deposit else refusal or "ok")
            if self.outcomes[key][1] == "ok":
                self.available[command.account_id] += command.amount_cents * (is_deposit or -1)
        first_command, answer = self.outcomes[key]
        requests = {
            (item.account_id, item.kind, item.amount_cents) for item in (first_command, command)
        }
        return answer if len(requests) == 1 else "idempotency_conflict"

    def hold_payment(self, command):
        key, payment_id = (
            (command.buyer_id, command.idempotency_key),
            derive_payment_id(command.quote_id),
        )
        if key not in self.outcomes:
            refusal = None if payment_id in self.holds else self.create_hold(payment_id, command)
            self.outcomes[key] = (command, refusal)
        first_command, refusal = self.outcomes[key]
        if first_command != command:
            return "idempotency_conflict"
        return refusal or self.statuses[payment_id]

    def create_hold(self, payment_id, command):
        account_id = f"buyer:{command.buyer_id}"
        refusal = (
            (self.is_paused and "settlement_paused")
            or (command.quote_expires_at <= NOW and "quote_expired")
            or self.find_line_refusal(command.lines)
            or self.find_debit_refusal(account_id, 0)
            or (self.is_outdated(command) and "quote_outdated")
            or self.find_debit_refusal(account_id, command.amount_cents)
        )
        if not refusal:
            self.available[account_id] -= command.amount_cents
            self.held[account_id] += command.amount_cents
            self.holds[payment_id], self.statuses[payment_id] = command, "held"
        return refusal

    def is_outdated(self, command):
        open_ids = {
            line.seller_id
            for payment_id, hold in self.holds.items()
            if hold.buyer_id == command.buyer_id
            and self.statuses[payment_id] != "voided"
            and payment_id not in self.released
            for line in hold.lines
        }
        return any(
            x.seller_id in open_ids
            or self.credits[command.buyer_id, x.seller_id] != command.credits.get(x.seller_id, 0)
            for x in command.lines
        )

    def void_payment(self, command):
        if self.statuses[command.payment_id] == "held":
            hold = self.holds[command.payment_id]
            self.held[f"buyer:{hold.buyer_id}"] -= hold.amount_cents
            self.available[f"buyer:{hold.buyer_id}"] += hold.amount_cents
            self.statuses[command.payment_id] = "voided"
        return self.statuses[command.payment_id]

    def settle_payment(self, command):
        hold = self.holds[command.payment_id]
        if self.statuses[command.payment_id] != "held":
            return self.statuses[command.payment_id]
        if self.find_line_refusal(hold.lines) or f"buyer:{hold.buyer_id}" in self.suspended:
            return self.void_payment(command)
        if self.is_paused:
            return "settlement_paused"
        if {line.commitment_id for line in hold.lines} - command.audited_commitment_ids:
            return "audit_failed"
        self.held[f"buyer:{hold.buyer_id}"] -= hold.amount_cents
        self.locked.update({f"seller:{line.seller_id}": line.amount_cents for line in hold.lines})
        self.statuses[command.payment_id] = "settled"
        return "settled"

    def release_credits(self, command):
        hold = self.holds[command.payment_id]
        if command.payment_id in self.released:
            return "settled"
        credits = Counter({line.seller_id: line.amount_cents for line in hold.lines})
        if self.statuses[command.payment_id] != "settled" or Counter(command.refunds) - credits:
            return "invalid_request"
        self.released.add(command.payment_id)
        self.available[f"buyer:{hold.buyer_id}"] += sum(command.refunds.values())
        for seller_id, cents in credits.items():
            self.credits[hold.buyer_id, seller_id] += cents - command.refunds.get(seller_id, 0)
            self.locked[f"seller:{seller_id}"] -= cents
            self.available[f"seller:{seller_id}"] += cents - command.refunds.get(seller_id, 0)
        return "settled"


def commit_batch(table, commands):
    """Run one transaction on the dictionary `table`, giving the rules only the declared rows."""
    head = decode_head(table.get(keys.HEAD_KEY))
    batch = CommandBatch(commands, head, lambda rows: LedgerState(rows, NOW, 1, 1))
    rows = {}
    while missing_keys := batch.list_required_keys(rows) - rows.keys():
        rows.update({key: table.get(key) for key in missing_keys})
    changes = batch.compute_changes(rows)
    assert not changes.inserts.keys() & table.keys()
    assert changes.updates.keys() <= table.keys()
    table.update(changes.inserts | changes.updates)
    for key in changes.deletes:
        table.pop(key, None)
    return [summarize_result(result) for result in batch.results]


def summarize_result(result):
    if isinstance(result, LatticeError):
        return result.code
    return result.status if isinstance(result, Payment) else "ok"


class LedgerMachine(RuleBasedStateMachine):
    @initialize()
    def create_market(self):
        self.table, self.model = {}, EscrowModel()
        self.commit_and_compare(SETUP_COMMANDS)

    def commit_and_compare(self, commands):
        expected_answers = [self.model.apply_command(command) for command in commands]
        assert commit_batch(self.table, commands) == expected_answers

    @rule(commands=st.lists(payment_commands, min_size=1, max_size=8))
    def commit_payment_commands(self, commands):
        self.commit_and_compare(commands)

    @rule(commands=command_lists)
    def commit_mixed_commands(self, commands):
        self.commit_and_compare(commands)

    @invariant()
    def check_balances(self):
        for account_id in ACCOUNT_IDS:
            encoded = self.table.get(keys.ACCOUNT_PREFIX + account_id)
            account = Document("", encoded, "").decode(Account) if encoded else Account(account_id)
            assert account == Account(
                account_id,
                self.model.available[account_id],
                self.model.held[account_id],
                self.model.locked[account_id],
                account_id in self.model.suspended,
                self.model.suspension_versions[account_id],
            )

    def teardown(self):
        def iterate_documents():
            for key, value in sorted(getattr(self, "table", {}).items()):
                yield Document(key, value, "")

        assert verify_documents(iterate_documents()).problems == []


TestLedgerMachine = LedgerMachine.TestCase
TestLedgerMachine.settings = settings(
    max_examples=150, stateful_step_count=20, derandomize=True, deadline=None, database=None
)


@settings(max_examples=200, derandomize=True, deadline=None, database=None)
@given(command_lists)
def test_batch_equals_serial_execution(commands):
    batched_table, serial_table = {}, {}
    batched_answers = commit_batch(batched_table, SETUP_COMMANDS + commands)
    serial_answers = [commit_batch(serial_table, [item])[0] for item in SETUP_COMMANDS + commands]

    assert batched_answers == serial_answers
    assert batched_table[keys.HEAD_KEY] == serial_table[keys.HEAD_KEY]
