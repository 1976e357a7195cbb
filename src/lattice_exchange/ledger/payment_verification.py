"""Compares each payment's row and indexes with its journal entries."""

from collections.abc import Iterator, Mapping
from typing import Literal

import msgspec

from lattice_exchange.ledger.types import (
    EntryKind,
    JournalEntry,
    Payment,
    PaymentLine,
    PaymentStatus,
    Posting,
)
from lattice_exchange.store.external_sort import ExternalSorter

_RELEASED = "released"
# The state that each kind of entry requires of its payment, and the state that it leaves.
PAYMENT_TRANSITIONS: dict[EntryKind, tuple[str | None, str]] = {
    EntryKind.HOLD: (None, PaymentStatus.HELD),
    EntryKind.SETTLEMENT: (PaymentStatus.HELD, PaymentStatus.SETTLED),
    EntryKind.VOID: (PaymentStatus.HELD, PaymentStatus.VOIDED),
    EntryKind.REFUND: (PaymentStatus.SETTLED, PaymentStatus.SETTLED),
    EntryKind.RELEASE: (PaymentStatus.SETTLED, _RELEASED),
}

_PAYMENT_FIELDS = (
    "quote_id",
    "buyer_id",
    "amount_cents",
    "created_at",
    "hold_sequence",
    "void_reason",
    "refunds",
    "lines",
    "key_name",
)
_FIELD_NAMES = (*_PAYMENT_FIELDS, "journal_sequence", "journal_hash")
_ENCODER = msgspec.msgpack.Encoder(order="deterministic")


class _Entry(msgspec.Struct, array_like=True):
    sequence: int
    kind: EntryKind
    reopens_payment: bool
    field_hashes: list[int | None]


class _Row(msgspec.Struct, array_like=True):
    state: str
    field_hashes: list[int | None]


class PaymentVerifier:
    """Takes the journal in order, and all else in any order. It groups them on disk."""

    def __init__(self, sorter: ExternalSorter) -> None:
        self._sorter = sorter

    def replay_entry(self, entry: JournalEntry, entry_hash: str) -> None:
        """Expect the state and the fields that `entry` gives its payment."""
        hashes = _hash_fields(_derive_fields(entry, entry_hash))
        record = _Entry(entry.sequence, entry.kind, entry.reopens_payment, hashes)
        self._sorter.add_record(entry.reference, "entry", _ENCODER.encode(record))

    def add_payment(self, payment: Payment) -> None:
        """Record the stored row of a payment."""
        fields = {name: getattr(payment, name) for name in _PAYMENT_FIELDS}
        hashes = _hash_fields(fields | msgspec.structs.asdict(payment.receipt))
        record = _Row(_RELEASED if payment.is_released else payment.status, hashes)
        self._sorter.add_record(payment.payment_id, "row", _ENCODER.encode(record))

    def add_reference(self, payment_id: str, kind: Literal["held", "undelivered", "key"]) -> None:
        """Record that an index or an idempotency key names `payment_id`."""
        self._sorter.add_record(payment_id, kind)

    def iterate_problems(self) -> Iterator[str]:
        """Yield each difference, once all rows have been added."""
        for payment_id, records in self._sorter.iterate_groups():
            yield from _compare_records(payment_id, list(records))


def _compare_records(payment_id: str, records: list[tuple[str, bytes]]) -> Iterator[str]:
    state: str | None = None
    expected_hashes: dict[int, int] = {}
    for encoded in (value for kind, value in records if kind == "entry"):
        entry = msgspec.msgpack.decode(encoded, type=_Entry)
        required_state, next_state = PAYMENT_TRANSITIONS[entry.kind]
        if state != (PaymentStatus.VOIDED if entry.reopens_payment else required_state):
            yield f"entry {entry.sequence} is a {entry.kind} of a payment in {state=}"
        state = next_state
        expected_hashes.update((i, x) for i, x in enumerate(entry.field_hashes) if x is not None)
    values, stored_state = dict(records), None
    if "row" in values:
        row = msgspec.msgpack.decode(values["row"], type=_Row)
        if (stored_state := row.state) != state:
            yield f"payment {payment_id} is {stored_state}, which the journal does not show"
        if names := [
            _FIELD_NAMES[i] for i, x in expected_hashes.items() if row.field_hashes[i] != x
        ]:
            yield f"payment {payment_id} differs from the journal in {names}"
    elif state is not None:
        yield f"payment {payment_id} is in the journal but has no row"
    if stored_state == PaymentStatus.HELD and "held" not in values:
        yield f"payment {payment_id} is held but not indexed"
    elif stored_state != PaymentStatus.HELD and "held" in values:
        yield f"payment {payment_id} is indexed as held but is not"
    if (stored_state == PaymentStatus.SETTLED) != ("undelivered" in values):
        yield f"the index of undelivered payments is wrong about {payment_id}"
    if (state is not None) != ("key" in values):
        yield f"the idempotency keys of payment {payment_id} differ from the journal"


def _derive_fields(entry: JournalEntry, entry_hash: str) -> dict[str, object]:
    buyer_posting, *seller_postings = entry.postings
    receipt: dict[str, object] = {"journal_sequence": entry.sequence, "journal_hash": entry_hash}
    match entry.kind:
        case EntryKind.HOLD if entry.reopens_payment:
            return {"amount_cents": buyer_posting.held_cents, "void_reason": None}
        case EntryKind.HOLD:
            return receipt | {
                "quote_id": entry.details["quote_id"],
                "buyer_id": _get_party_id(buyer_posting),
                # An imported void moves no funds, so its entry states the price.
                "amount_cents": int(entry.details.get("amount_cents", buyer_posting.held_cents)),
                "created_at": entry.timestamp,
                "hold_sequence": entry.sequence,
                "key_name": entry.details.get("key_name"),
                "void_reason": None,
                "refunds": {},
            }
        case EntryKind.SETTLEMENT:
            cents = {_get_party_id(item): item.pending_cents for item in seller_postings}
            lines = [PaymentLine(key, entry.details[key], cents[key]) for key in cents]
            return receipt | {"lines": lines}
        case EntryKind.VOID:
            return receipt | {"void_reason": entry.details["reason"]}
        case EntryKind.REFUND:
            return {"refunds": {_get_party_id(x): -x.pending_cents for x in seller_postings}}
    return {}


def _hash_fields(fields: Mapping[str, object]) -> list[int | None]:
    """Return a 64-bit hash for each of `_FIELD_NAMES` in `fields`. Only this process reads it."""
    return [hash(_ENCODER.encode(fields[x])) if x in fields else None for x in _FIELD_NAMES]


def _get_party_id(posting: Posting) -> str:
    return posting.account_id.partition(":")[2]
