"""A party's events follow the journal, and no page loses or repeats one."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import zip_longest

from msgspec.structs import replace

from lattice_exchange.protocol.api_events import Event
from testing.faults.checker.linearizability import Linearization
from testing.faults.checker.violations import Violation
from testing.faults.history import History

EVENT_KINDS = {
    "deposit": "funds.deposited",
    "withdrawal": "funds.withdrawn",
    "hold": "payment.held",
    "settlement": "payment.settled",
    "void": "payment.voided",
    "refund": "payment.refunded",
    "release": "delivery.finished",
}


def check_events(history: History, linearization: Linearization) -> Iterator[Violation]:
    """Compare the final events with the statements, and each page with the final events."""
    for party_id, events in history.events.items():
        entries = sorted(_iterate_entries(history, linearization, party_id))
        observed = [_describe_event(x) for x in events if _get_stream_name(x) == "money"]
        pairs = zip_longest(observed, [expected for _, expected in entries])
        if difference := next((pair for pair in pairs if pair[0] != pair[1]), None):
            yield Violation("event", f"{party_id} has the event and the entry {difference}")
            continue
        latest_times = [linearization.latest_times[position] for position, _ in entries]
        yield from _check_pages(history, party_id, events, [*latest_times, math.inf])


def _check_pages(
    history: History, party_id: str, events: list[Event], latest_times: list[float]
) -> Iterator[Violation]:
    """`latest_times` has, for each event about money, when a client had certainly seen it.

    An audit may appear before or after a concurrent entry, so each stream is compared separately.
    """
    streams: dict[str, list[Event]] = defaultdict(list)
    counts_by_cursor: dict[str | None, Counter[str]] = {None: Counter()}
    for event in events:
        streams[_get_stream_name(event)].append(replace(event, cursor=""))
        counts_by_cursor[event.cursor] = Counter({key: len(x) for key, x in streams.items()})
    for call in history.list_calls("list_events", outcome="success"):
        if call.party_id != party_id:
            continue
        counts, is_equal = counts_by_cursor.get(call.subject, Counter()), True
        for event in call.event_page.items:
            name = _get_stream_name(event)
            is_equal &= streams[name][counts[name] :][:1] == [replace(event, cursor="")]
            counts = counts_by_cursor[event.cursor] = counts + Counter([name])
        if not is_equal:
            yield Violation("event", f"{call.format_summary()} differs from the final events")
        elif not call.event_page.has_more and latest_times[counts["money"]] < call.start:
            yield Violation("event", f"{call.format_summary()} lacks a confirmed entry")


def _get_stream_name(event: Event) -> str:
    return "money" if event.kind in EVENT_KINDS.values() else event.kind.partition(".")[0]


def _describe_event(event: Event) -> tuple:
    return event.kind, event.payment_id or event.reference, event.amount_cents


def _iterate_entries(
    history: History, linearization: Linearization, party_id: str
) -> Iterator[tuple[int, tuple]]:
    """Yield the position of each entry that the party must see, with its expected event."""
    timeline = linearization.timeline
    for (kind, owner_id, key), (position, cents) in timeline.transfers.items():
        if party_id in (owner_id, "operator"):
            yield position, (EVENT_KINDS[kind], key, cents)
    for payment in history.payments:
        payment_id, sees_all = payment.payment_id, party_id in (payment.buyer_id, "operator")
        lines = [line for line in payment.lines if sees_all or line.seller_id == party_id]
        price = sum(line.amount_cents for line in lines)
        refund = sum(timeline.refunds[payment_id].get(line.seller_id, 0) for line in lines)
        for kind, position in timeline.steps[payment_id].items():
            if sees_all or (lines and kind not in ("hold", "void")):
                cents = {"refund": refund, "release": price - refund}.get(kind, price)
                if sees_all or kind != "refund" or party_id in timeline.refunds[payment_id]:
                    yield position, (EVENT_KINDS[kind], payment_id, cents)
