"""A sequential escrow model, and the replay of all parties' statements through it.

Statement lines with the same journal sequence form one entry. A *position* is a number of applied
entries: position 0 is the empty ledger, and the entry at position p leads to the state at p.
"""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

from lattice_exchange.protocol.api_payments import Account, Payment, StatementEntry
from testing.faults.checker.violations import Promise, Violation
from testing.faults.history import History

TRANSFER_KINDS = ("deposit", "withdrawal")
# The entries of one payment, each with the entries that may directly precede it.
PREDECESSORS = {
    "hold": (None,),
    "settlement": ("hold",),
    "void": ("hold",),
    "refund": ("settlement",),
    "release": ("settlement", "refund"),
}


class Balance(NamedTuple):
    """An account's balances in cents, or a change to them."""

    available: int = 0
    held: int = 0
    pending: int = 0

    @classmethod
    def from_wire(cls, source: Account | StatementEntry) -> "Balance":
        """Return the balances that `source` reports."""
        return cls(source.available_cents, source.held_cents, source.pending_cents)


@dataclass
class Timeline:
    """The model's state at every position.

    Attributes:
        journal_sequences: The journal sequence of the entry at each position.
        balances: By party, each (position, balance) at which its balance changed.
        transfers: The (position, amount) of each (kind, party ID, idempotency key).
        steps: By payment ID, the position of each kind of entry.
        refunds: By payment ID and seller ID, the refunded cents.
    """

    journal_sequences: list[int] = field(default_factory=lambda: [0])
    balances: dict[str, list[tuple[int, Balance]]] = field(
        default_factory=lambda: defaultdict(lambda: [(0, Balance())])
    )
    transfers: dict[tuple[str, str, str], tuple[int, int]] = field(default_factory=dict)
    steps: dict[str, dict[str, int]] = field(default_factory=lambda: defaultdict(dict))
    refunds: dict[str, dict[str, int]] = field(default_factory=lambda: defaultdict(dict))
    violations: list[Violation] = field(default_factory=list)

    def iterate_balances(self, party_id: str, position: int) -> Iterator[tuple[int, Balance]]:
        """Yield the party's balance at `position`, and then each later change."""
        changes = self.balances[party_id]
        first_index = bisect_right(changes, position, key=lambda change: change[0]) - 1
        yield position, changes[first_index][1]
        for index in range(first_index + 1, len(changes)):
            yield changes[index]


class _IllegalEntryError(Exception):
    """The arguments are those of a `Violation`."""


class _Replay:
    def __init__(self, payments: list[Payment]) -> None:
        self.timeline = Timeline()
        self._payments = {payment.payment_id: payment for payment in payments}

    def apply_entry(self, sequence: int, lines: dict[str, StatementEntry]) -> None:
        position = len(self.timeline.journal_sequences)
        self.timeline.journal_sequences.append(sequence)
        first_line = next(iter(lines.values()))
        kind, reference = first_line.kind, first_line.reference
        try:
            is_uniform = all(
                (line.kind, line.reference) == (kind, reference) for line in lines.values()
            )
            _require_legal(is_uniform, "escrow", "its lines have different kinds or references")
            apply = self._apply_transfer if kind in TRANSFER_KINDS else self._apply_payment_step
            self._compare_lines(apply(position, kind, reference, lines), lines)
        except _IllegalEntryError as error:
            promise, cause = error.args
            message = f"journal entry {sequence} ({kind} {reference}): {cause}"
            self.timeline.violations.append(Violation(promise, message))
        # Continue from the reported balances, so that one illegal entry is reported once.
        for party_id, line in lines.items():
            self.timeline.balances[party_id].append((position, Balance.from_wire(line)))

    def _apply_transfer(self, position, kind, key, lines) -> dict[str, Balance]:
        _require_legal(len(lines) == 1, "escrow", f"it changes {len(lines)} accounts")
        [(party_id, line)] = lines.items()
        transfer = (kind, party_id, key)
        _require_legal(
            transfer not in self.timeline.transfers, "exactly_once", "it is applied again"
        )
        amount_cents = abs(line.amount_cents)
        self.timeline.transfers[transfer] = (position, amount_cents)
        return {party_id: Balance(amount_cents if kind == "deposit" else -amount_cents)}

    def _apply_payment_step(self, position, kind, payment_id, lines) -> dict[str, Balance]:
        _require_legal(payment_id in self._payments, "durability", "no buyer lists this payment")
        steps = self.timeline.steps[payment_id]
        _require_legal(kind not in steps, "exactly_once", "it is applied again")
        previous_kind = next(reversed(steps), None)
        steps[kind] = position
        _require_legal(previous_kind in PREDECESSORS.get(kind, ()), "escrow", f"{previous_kind=}")
        payment = self._payments[payment_id]
        buyer_id, price = payment.buyer_id, payment.amount_cents
        credits = {line.seller_id: line.amount_cents for line in payment.lines}
        match kind:
            case "hold":
                return {buyer_id: Balance(available=-price, held=price)}
            case "void":
                return {buyer_id: Balance(available=price, held=-price)}
            case "settlement":
                _require_legal(
                    sum(credits.values()) == price, "escrow", f"{credits=}, but {price=}"
                )
                changes = {
                    seller_id: Balance(pending=cents) for seller_id, cents in credits.items()
                }
                return changes | {buyer_id: Balance(held=-price)}
            case "refund":
                return self._apply_refund(payment, credits, lines)
        return {
            seller_id: Balance(available=kept_cents, pending=-kept_cents)
            for seller_id, cents in credits.items()
            if (kept_cents := cents - self.timeline.refunds[payment_id].get(seller_id, 0))
        }

    def _apply_refund(self, payment, credits, lines) -> dict[str, Balance]:
        refunds = {key: -lines[key].amount_cents for key in credits if key in lines}
        self.timeline.refunds[payment.payment_id] = refunds
        is_bounded = all(0 <= cents <= credits[key] for key, cents in refunds.items())
        _require_legal(is_bounded, "escrow", f"{refunds=}, but {credits=}")
        total_cents = sum(refunds.values())
        _require_legal(
            total_cents == payment.refunded_cents, "escrow", f"{refunds=}, but {payment=}"
        )
        changes = {seller_id: Balance(pending=-cents) for seller_id, cents in refunds.items()}
        return changes | {payment.buyer_id: Balance(available=total_cents)}

    def _compare_lines(self, changes: dict[str, Balance], lines: dict[str, StatementEntry]) -> None:
        for party_id in changes.keys() | lines.keys():
            change = changes.get(party_id, Balance())
            if party_id not in lines:
                _require_legal(
                    change == Balance(), "escrow", f"{party_id} has no line for {change}"
                )
                continue
            previous = self.timeline.balances[party_id][-1][1]
            expected = Balance(*map(sum, zip(previous, change, strict=True)))
            line = lines[party_id]
            is_expected = Balance.from_wire(line) == expected and line.amount_cents == sum(change)
            _require_legal(is_expected, "escrow", f"{party_id} has {line}, expected {expected}")
            _require_legal(min(expected) >= 0, "escrow", f"{party_id} is overdrawn: {expected}")


def replay_statements(history: History) -> Timeline:
    """Apply the entries of `history.statements` in journal order, and report illegal ones."""
    replay = _Replay(history.payments)
    entries: dict[int, dict[str, StatementEntry]] = defaultdict(dict)
    for party_id, statement in history.statements.items():
        for line in statement:
            if party_id in entries[line.journal_sequence]:
                message = f"{party_id} has two lines for journal entry {line.journal_sequence}"
                replay.timeline.violations.append(Violation("exactly_once", message))
            entries[line.journal_sequence][party_id] = line
    for sequence in sorted(entries):
        replay.apply_entry(sequence, entries[sequence])
    return replay.timeline


def _require_legal(condition: bool, promise: Promise, cause: str) -> None:
    if not condition:
        raise _IllegalEntryError(promise, cause)
