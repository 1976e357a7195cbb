"""The event feed on both engines: order, paging, privacy, concurrent writers and restores."""

import asyncio
import time
from unittest.mock import patch

import msgspec
import pytest
from prometheus_client import CollectorRegistry

from lattice_exchange.exchange.archive_monitor import ArchiveMonitor
from lattice_exchange.exchange.audits import reports
from lattice_exchange.exchange.audits.audit_log import write_with_report
from lattice_exchange.exchange.settlement.event_feed import EventFeed
from lattice_exchange.ledger import journal_tail, keys
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.protocol.api import Identity
from lattice_exchange.protocol.api_operator import AuditReport, AuditReview
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.recovery.ledger_verification import verify_store
from lattice_exchange.store.base import RowChanges
from testing.archives import restore_backup, write_backup
from tests.ledger.test_service import (
    AUDITED_IDS,
    PAYMENT_ID,
    RawChanges,
    hold_payment,
    ledger,
    other_ledger,
    spare_store,
)

__all__ = ["ledger", "other_ledger", "spare_store"]
pytestmark = pytest.mark.anyio

BUYER, SELLER = Identity("buyer", "b"), Identity("seller", "x")
OPERATOR = Identity("operator", "operator")


@pytest.fixture(params=[0, 4, journal_tail.MAX_ENTRY_COUNT])
def tail_length(request):
    """A reader further behind than this uses the indexes."""
    with patch.object(journal_tail, "MAX_ENTRY_COUNT", request.param):
        yield request.param


def create_feed(store):
    return EventFeed(store, Ledger(store), ArchiveMonitor(store, 0.0, CollectorRegistry()))


async def read_events(store, caller, cursor=None, limit=100):
    """Return all events after `cursor`, and the last page's cursor."""
    events = []
    while True:
        page = await create_feed(store).list_events(caller, cursor, limit)
        events, cursor = events + page.items, page.next_cursor
        if not page.has_more:
            return events, cursor


async def record_audit(store, audit_id, outcome="passed", expected_revision=None):
    fields = {"seller_id": "x", "commitment_id": "x1", "kind": "random", "reason": ""}
    report = AuditReport(audit_id=audit_id, outcome=outcome, created_at=time.time(), **fields)
    return await write_with_report(
        store,
        report,
        reports.build_report_puts(report),
        expected_revisions={"a": expected_revision},
    )


async def write_history(store, ledger):
    await hold_payment(ledger, key_name="alice")
    await record_audit(store, "aud_2")
    await ledger.settle_payment(PAYMENT_ID, AUDITED_IDS)
    await ledger.release_credits(PAYMENT_ID, {"x": 5, "y": 10})
    await ledger.set_settlement_paused(True, version=1)
    await ledger.publish_commitment("y", "y2")
    await ledger.record_deposit("buyer:other", 7, idempotency_key="other")
    await ledger.delist_commitment("x", "x1", "audit_failed")
    await record_audit(store, "aud_1", "failed")
    await reports.review_failure(store, "aud_1", AuditReview("uphold", "asked by buyer b"))


async def test_each_party_gets_only_its_own_events_in_order(store, ledger, tail_length):
    await write_history(store, ledger)

    buyer_events, seller_events, operator_events = [
        (await read_events(store, caller))[0] for caller in (BUYER, SELLER, OPERATOR)
    ]

    assert [(x.kind, x.amount_cents or x.commitment_id, x.reason) for x in buyer_events] == [
        ("funds.deposited", 1000, None),
        ("listing.created", "x1", None),
        ("listing.created", "y1", None),
        ("payment.held", 100, None),
        ("payment.settled", 100, None),
        ("payment.refunded", 15, None),
        ("delivery.finished", 85, None),
        ("listing.replaced", "y2", None),
        ("listing.removed", "x1", None),
    ]
    assert buyer_events[3].key_name == "alice"
    assert [(x.kind, x.amount_cents or x.audit_id or x.reason) for x in seller_events] == [
        ("listing.created", None),
        ("audit.passed", "aud_2"),
        ("payment.settled", 30),
        ("payment.refunded", 5),
        ("delivery.finished", 25),
        ("listing.removed", "audit_failed"),
        ("audit.failed", "aud_1"),
        ("audit.reviewed", "aud_1"),
    ]
    text = msgspec.json.encode(seller_events).decode()
    assert not any(word in text for word in ('"b"', '"y"', "buyer", "alice"))
    assert len(operator_events) == len(buyer_events) + 3
    assert [event.kind for event in operator_events[-2:]] == ["audit.failed", "audit.reviewed"]


async def test_every_cursor_continues_after_its_event(store, other_store, ledger, tail_length):
    await write_history(store, ledger)
    # These share one transaction, and so one row of each log.
    await asyncio.gather(*(ledger.publish_commitment(f"z{index}", "z") for index in range(4)))

    for caller in (BUYER, SELLER, OPERATOR):
        events, end_cursor = await read_events(store, caller)
        assert await read_events(other_store, caller, limit=1) == (events, end_cursor)
        assert await read_events(store, caller, "latest") == ([], end_cursor)
        for index, event in enumerate(events, 1):
            assert (await read_events(other_store, caller, event.cursor, 3))[0] == events[index:]


async def test_reader_misses_nothing_of_concurrent_writers(
    store, other_store, ledger, other_ledger, tail_length
):
    async def write_events(name, writer_store, writer_ledger):
        for index in range(8):
            await record_audit(writer_store, f"aud_{name}{index}")
            await writer_ledger.record_deposit("seller:x", 1, idempotency_key=f"{name}{index}")

    writers = [("a", store, ledger), ("b", other_store, other_ledger), ("c", store, ledger)]
    events, cursor, is_last_read = [], (await read_events(store, SELLER))[1], False
    writes = asyncio.gather(*(write_events(*writer) for writer in writers))
    while not is_last_read:
        is_last_read = writes.done()
        new_events, cursor = await read_events(other_store, SELLER, cursor, limit=2)
        events += new_events
    await writes

    names = [event.audit_id or event.reference for event in events]
    for name, _, _ in writers:
        expected = [f"{prefix}{name}{index}" for index in range(8) for prefix in ("aud_", "")]
        assert [item for item in names if item.removeprefix("aud_")[0] == name] == expected


async def test_followers_share_one_read_of_each_entry_and_scan_nothing(store, ledger):
    feed, (_, cursor) = create_feed(store), await read_events(store, BUYER)
    await ledger.publish_commitment("x", "x2")

    with (
        patch.object(store, "scan_documents", side_effect=AssertionError),
        patch.object(store, "get_many", wraps=store.get_many) as get_many,
    ):
        pages = [await feed.list_events(Identity("buyer", name), cursor, 10) for name in "abcd"]

    assert [[event.kind for event in page.items] for page in pages] == [["listing.replaced"]] * 4
    read_keys = [key for call in get_many.call_args_list for key in call.args[0]]
    assert sum(key.startswith(keys.JOURNAL_PREFIX) for key in read_keys) == 1


async def test_cached_entries_of_another_history_are_discarded(store, ledger, spare_store):
    feed = create_feed(store)
    await feed.list_events(BUYER, None, 10)
    for key in ("a", "b", "c", "d"):
        await Ledger(spare_store).record_deposit("buyer:b", 1, idempotency_key=key)

    with (
        patch.object(store, "get_many", spare_store.get_many),
        patch.object(store, "scan_documents", spare_store.scan_documents),
    ):
        page = await feed.list_events(BUYER, None, 10)

    assert [event.reference for event in page.items] == ["a", "b", "c", "d"]


async def test_audit_event_has_one_cursor_whatever_was_read_before(store, ledger):
    _, saved_cursor = await read_events(store, SELLER)
    await ledger.record_deposit("buyer:other", 7, idempotency_key="other")
    _, later_cursor = await read_events(store, SELLER, saved_cursor)
    await record_audit(store, "aud_1")

    (event,), _ = await read_events(store, SELLER, later_cursor)

    assert (await read_events(store, SELLER, saved_cursor))[0] == [event]


async def test_refused_write_adds_no_audit_event(store, ledger):
    assert await record_audit(store, "aud_1", expected_revision="other") is None

    assert [event.kind for event in (await read_events(store, SELLER))[0]] == ["listing.created"]


async def test_listing_writes_no_row_for_a_buyer(store, ledger):
    async def list_keys():
        return {document.key async for document in store.iterate_documents("")}

    previous_keys = await list_keys()
    await ledger.publish_commitment("x", "x2")

    assert [key for key in await list_keys() - previous_keys if "buyer" in key] == []
    assert (await read_events(store, BUYER))[0][-1].commitment_id == "x2"


async def test_restore_keeps_cursors_and_refuses_those_of_lost_entries(
    store, ledger, spare_store, tmp_path, tail_length
):
    await write_history(store, ledger)
    await write_backup(store, tmp_path / "backup")
    events, cursor = await read_events(store, SELLER)
    await ledger.record_deposit("seller:x", 1, idempotency_key="lost")
    _, lost_cursor = await read_events(store, SELLER, cursor)

    await restore_backup(spare_store, tmp_path / "backup")

    assert await read_events(spare_store, SELLER) == (events, cursor)
    for key in ("first", "second"):
        with pytest.raises(LatticeError, match=r"^version_conflict"):
            await read_events(spare_store, SELLER, lost_cursor)
        await Ledger(spare_store).record_deposit("seller:x", 1, idempotency_key=key)
    later_events, _ = await read_events(spare_store, SELLER, cursor)
    assert [event.reference for event in later_events] == ["first", "second"]


async def test_cursor_of_a_lost_audit_is_refused_after_its_number_is_reused(
    store, ledger, spare_store, tmp_path
):
    await record_audit(store, "kept")
    await write_backup(store, tmp_path / "backup")
    _, cursor = await read_events(store, SELLER)
    await record_audit(store, "lost")
    _, lost_cursor = await read_events(store, SELLER, cursor)

    await restore_backup(spare_store, tmp_path / "backup")

    for audit_id in ("first", "second"):
        await record_audit(spare_store, audit_id, "failed")
        with pytest.raises(LatticeError, match=r"^version_conflict"):
            await read_events(spare_store, SELLER, lost_cursor)
    later_events, _ = await read_events(spare_store, SELLER, cursor)
    assert [event.audit_id for event in later_events] == ["first", "second"]


async def test_verification_finds_a_missing_index_row(store, ledger):
    (row, _) = await store.scan_documents(keys.LISTING_INDEX_PREFIX)
    assert (await verify_store(store)).problems == []

    await store.run_transaction(RawChanges(RowChanges(deletes=[row.key])))

    expected_problem = f"{keys.LISTING_INDEX_PREFIX} differs from the journal"
    assert (await verify_store(store)).problems == [expected_problem]
