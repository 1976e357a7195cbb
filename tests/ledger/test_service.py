"""The ledger, its verification and its backups on both store engines."""

import asyncio
import stat

import msgspec
import pytest

from lattice_exchange.ledger import keys
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.ledger.types import (
    Account,
    EntryKind,
    PaymentLine,
    PaymentStatus,
    derive_payment_id,
)
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.recovery.ledger_verification import verify_store
from lattice_exchange.recovery.restore import restore_store
from lattice_exchange.store.base import RowChanges, StoreError
from lattice_exchange.store.config import SqliteConfig
from lattice_exchange.store.leases import LeaseManager
from lattice_exchange.store.sqlite import SqliteStore
from testing.archives import open_backup, restore_backup, write_backup
from testing.cli import run_lattice, run_lattice_json

pytestmark = pytest.mark.anyio

BUYER = "buyer:b"
LINES = (PaymentLine("x", "x1", 30), PaymentLine("y", "y1", 70))
AUDITED_IDS = ("x1", "y1")
PAYMENT_ID = derive_payment_id("quote")


class RawChanges(msgspec.Struct):
    """Changes ledger rows without the rules."""

    changes: RowChanges

    def list_required_keys(self, rows):
        return []

    def compute_changes(self, rows):
        return self.changes


@pytest.fixture
async def ledger(store):
    """A buyer with 1,000 cents and two listed sellers, at time 0."""
    ledger = Ledger(store, clock=lambda: 0.0)
    await ledger.record_deposit(BUYER, 1000, idempotency_key="funding")
    await ledger.publish_commitment("x", "x1")
    await ledger.publish_commitment("y", "y1")
    return ledger


@pytest.fixture
def other_ledger(other_store):
    return Ledger(other_store, clock=lambda: 0.0)


@pytest.fixture
async def spare_store(tmp_path):
    opened_store = await SqliteStore.open(tmp_path / "spare.sqlite3")
    yield opened_store
    await opened_store.close()


async def hold_payment(ledger, quote_id="quote", **overrides):
    fields = {
        "buyer_id": "b",
        "idempotency_key": quote_id,
        "quote_expires_at": 100.0,
        "amount_cents": 100,
        "lines": LINES,
    }
    return await ledger.hold_payment(quote_id=quote_id, **fields | overrides)


async def list_new_sellers(ledger, seller_count):
    """Return the lines of quotes that have no seller in common."""
    seller_ids = [f"seller{index}" for index in range(seller_count)]
    await asyncio.gather(*(ledger.publish_commitment(key, key) for key in seller_ids))
    return [[PaymentLine(key, key, 100)] for key in seller_ids]


async def assert_refused(call, expected_code):
    with pytest.raises(LatticeError) as raised:
        await call
    assert raised.value.code is expected_code


async def test_credits_are_locked_until_delivery_and_refund_is_new_entry(ledger, store):
    await hold_payment(ledger)
    assert await ledger.get_account(BUYER) == Account(BUYER, 900, held_cents=100)

    payment = await ledger.settle_payment(PAYMENT_ID, AUDITED_IDS)
    assert payment.receipt.journal_hash == (await ledger.get_head()).journal_hash
    assert payment.receipt.replica_count == store.replica_count
    assert await ledger.list_undelivered_payments() == [payment]
    early_withdrawal = ledger.record_withdrawal("seller:y", 1, idempotency_key="early")
    await assert_refused(early_withdrawal, ErrorCode.INSUFFICIENT_FUNDS)

    for _ in range(2):
        await ledger.release_credits(PAYMENT_ID, {"y": 20})
        await ledger.record_withdrawal("seller:y", 45, idempotency_key="payout")
    assert await ledger.list_accounts() == [
        Account(BUYER, 920),
        Account("seller:x", 30),
        Account("seller:y", 5),
    ]
    statement = await ledger.get_statement("seller:y")
    assert [line.kind for line in statement.items] == [
        EntryKind.WITHDRAWAL,
        EntryKind.RELEASE,
        EntryKind.REFUND,
        EntryKind.SETTLEMENT,
    ]
    assert (await verify_store(store)).problems == []


async def test_concurrent_retries_through_two_nodes_debit_once(ledger, other_ledger):
    async def pay_quote(node, key):
        payment = await hold_payment(node, idempotency_key=key)
        return await node.settle_payment(payment.payment_id, AUDITED_IDS)

    attempts = [
        pay_quote(node, f"key{i % 3}") for i in range(10) for node in (ledger, other_ledger)
    ]
    payments = await asyncio.gather(*attempts)

    assert all(payment == payments[0] for payment in payments)
    assert await ledger.get_account(BUYER) == Account(BUYER, 900)


async def test_two_nodes_cannot_overdraw_one_buyer(ledger, other_ledger):
    attempts = [
        hold_payment((ledger, other_ledger)[i % 2], f"quote{i}", lines=lines)
        for i, lines in enumerate(await list_new_sellers(ledger, 30))
    ]
    results = await asyncio.gather(*attempts, return_exceptions=True)

    refusals = [result.code for result in results if isinstance(result, LatticeError)]
    assert refusals == [ErrorCode.INSUFFICIENT_FUNDS] * 20
    assert await ledger.get_account(BUYER) == Account(BUYER, 0, held_cents=1000)


async def test_replacement_refuses_hold_and_voids_held_payment(ledger, other_ledger):
    await hold_payment(ledger)
    await other_ledger.publish_commitment("y", "y2")

    await assert_refused(hold_payment(ledger, "later"), ErrorCode.COMMITMENT_REPLACED)
    payment = await ledger.settle_payment(PAYMENT_ID, AUDITED_IDS)
    assert (payment.status, payment.void_reason) == (PaymentStatus.VOIDED, "commitment_replaced")
    assert await ledger.list_accounts() == [Account(BUYER, 1000)]


async def test_commitment_version_must_rise(ledger):
    await ledger.publish_commitment("x", "x5", version=5)
    await assert_refused(ledger.publish_commitment("x", "x4", 4), ErrorCode.COMMITMENT_REPLACED)


async def test_payment_of_another_buyer_is_not_disclosed(ledger):
    await hold_payment(ledger)
    await assert_refused(hold_payment(ledger, buyer_id="other"), ErrorCode.FORBIDDEN)


async def test_only_overdue_holds_expire(ledger, other_store):
    await hold_payment(ledger, hold_seconds=10)
    (lines,) = await list_new_sellers(ledger, 1)
    remaining = await hold_payment(ledger, "longer", lines=lines, hold_seconds=11)

    voided = await Ledger(other_store, clock=lambda: 10.0).void_expired_payments()

    assert [payment.payment_id for payment in voided] == [PAYMENT_ID]
    assert await ledger.list_held_payments() == [remaining]


@pytest.mark.parametrize(
    "overrides",
    [
        {"amount_cents": 99},
        {"amount_cents": 100.0},
        {"lines": []},
        {"lines": [PaymentLine("x", "x1", 50)] * 2},
        {"lines": [PaymentLine("x", "x1", 101), PaymentLine("y", "y1", -1)]},
        {"idempotency_key": ""},
        {"idempotency_key": "k" * 256},
        {"idempotency_key": "\ud800"},
    ],
)
async def test_invalid_hold_is_refused_before_commit(spare_store, overrides):
    await assert_refused(hold_payment(Ledger(spare_store), **overrides), ErrorCode.INVALID_REQUEST)
    assert await spare_store.scan_documents("") == []


async def test_catalogue_follows_changes_of_another_node(ledger, other_ledger):
    first = await ledger.get_catalogue()
    assert await ledger.get_catalogue() is first

    await asyncio.gather(*[other_ledger.publish_commitment("x", f"x{i}") for i in (2, 3)])
    await other_ledger.delist_commitment("y", "y1", "audit_failed")
    second = await ledger.get_catalogue()

    assert second.version > first.version
    assert {key: item.commitment_id for key, item in second.listings.items()} == {"x": "x3"}
    assert set(first.listings) == {"x", "y"}
    assert await other_ledger.get_catalogue() == second


@pytest.mark.parametrize("limit", [1, 3, 9])
async def test_pages_cover_history_once(ledger, limit):
    lines = await list_new_sellers(ledger, 9)
    for batch_index in range(3):
        await asyncio.gather(
            *[hold_payment(ledger, f"quote{batch_index}{i}", lines=lines.pop()) for i in range(3)]
        )

    async def read_all_pages(read_page, *arguments):
        page = await read_page(*arguments, limit=limit)
        items = page.items
        while page.next_cursor:
            page = await read_page(*arguments, cursor=page.next_cursor, limit=limit)
            items += page.items
        return items

    payments = await read_all_pages(ledger.list_payments, "b")
    assert [payment.hold_sequence for payment in payments] == list(range(21, 12, -1))
    assert await read_all_pages(ledger.list_payments) == payments
    assert await read_all_pages(ledger.list_payments, "other") == []
    lines = await read_all_pages(ledger.get_statement, BUYER)
    assert [line.available_cents for line in lines] == list(range(100, 1001, 100))
    entries = await read_all_pages(ledger.list_journal)
    assert [entry.sequence for entry in entries] == list(range(21, 0, -1))


async def test_node_stops_when_store_loses_confirmed_entry(ledger, store):
    last_key = keys.build_sequence_key(keys.JOURNAL_PREFIX, 3)
    await store.run_transaction(RawChanges(RowChanges(deletes=[last_key])))

    with pytest.raises(StoreError, match="lacks journal entry 3"):
        await hold_payment(ledger)


async def test_catalogue_is_refused_after_store_goes_back(ledger, store):
    async def read_rows():
        return {item.key: item.value for item in await store.scan_documents(keys.CATALOGUE_PREFIX)}

    old_rows = await read_rows()
    await ledger.publish_commitment("x", "x2")
    await ledger.get_catalogue()
    await store.run_transaction(RawChanges(RowChanges(deletes=list(await read_rows()))))
    await store.run_transaction(RawChanges(RowChanges(inserts=old_rows)))

    with pytest.raises(StoreError, match=r"lacks 'ledger/catalogue/0*4'"):
        await ledger.get_catalogue()


@pytest.mark.parametrize(
    ("key", "fields", "expected_problem"),
    [
        (keys.ACCOUNT_PREFIX + BUYER, {"available_cents": 901}, "but 900 by the journal"),
        (keys.build_sequence_key(keys.JOURNAL_PREFIX, 2), {"timestamp": 1.0}, "chain breaks"),
        (keys.build_sequence_key(keys.JOURNAL_PREFIX, 4), {"timestamp": 1.0}, "head is"),
        (keys.PAYMENT_PREFIX + PAYMENT_ID, {"status": "settled"}, "the journal does not show"),
        (keys.PAYMENT_PREFIX + PAYMENT_ID, {"amount_cents": 1}, "by the open payments"),
        (keys.PAYMENT_PREFIX + PAYMENT_ID, None, "has no row"),
        (keys.HELD_PREFIX + PAYMENT_ID, None, "not indexed"),
        (keys.LISTING_PREFIX + "x", {"commitment_id": "x9"}, "listing of x differs"),
        (keys.build_sequence_key(keys.CATALOGUE_PREFIX, 2), None, "catalogue row of x differs"),
        (keys.ACCOUNT_PREFIX + BUYER, {"is_suspended": True}, "suspension of buyer:b differs"),
        (keys.build_sequence_key(keys.JOURNAL_PREFIX, 1), {"postings": []}, "cannot be decoded"),
    ],
)
async def test_verification_detects_changed_row(ledger, store, key, fields, expected_problem):
    await hold_payment(ledger)
    changes = RowChanges(deletes=[key])
    if fields is not None:
        row = await store.get_object(key, dict)
        changes = RowChanges(updates={key: msgspec.msgpack.encode(row | fields)})
    await store.run_transaction(RawChanges(changes))

    assert expected_problem in " ".join((await verify_store(store)).problems)


async def test_backup_under_load_restores_consistent_ledger(ledger, store, spare_store, tmp_path):
    await hold_payment(ledger)
    await store.put_document("sketch/x", b"irreplaceable", expires_at=5.0)
    await LeaseManager(store, "node").try_acquire("job")

    async def deposit_repeatedly():
        for index in range(30):
            await ledger.record_deposit(BUYER, 1, idempotency_key=f"deposit{index}")

    report, _ = await asyncio.gather(write_backup(store, tmp_path / "backup"), deposit_repeatedly())
    await restore_backup(spare_store, tmp_path / "backup")

    assert report.problems == []
    assert stat.S_IMODE((tmp_path / "backup").stat().st_mode) == 0o700
    assert await verify_store(spare_store) == report
    sketch = await spare_store.get_document("sketch/x")
    assert (sketch.value, sketch.expires_at) == (b"irreplaceable", 5.0)
    assert await spare_store.scan_documents("lease/") == []
    replay = await hold_payment(Ledger(spare_store), idempotency_key="new")
    assert replay == await ledger.get_payment(PAYMENT_ID)
    await assert_refused(restore_backup(store, tmp_path / "backup"), ErrorCode.INVALID_REQUEST)


async def test_interrupted_restore_blocks_ledger_and_resumes(
    store, spare_store, tmp_path, monkeypatch
):
    await Ledger(spare_store).record_deposit(BUYER, 7, idempotency_key="funding")
    await write_backup(spare_store, tmp_path / "backup")

    async def fail_write(puts):
        raise StoreError(ErrorCode.OUTCOME_UNKNOWN, "injected")

    with monkeypatch.context() as patch:
        patch.setattr(store, "import_documents", fail_write)
        await assert_refused(restore_backup(store, tmp_path / "backup"), ErrorCode.OUTCOME_UNKNOWN)
    early_ledger = Ledger(store)
    for call in (
        early_ledger.record_deposit(BUYER, 1, idempotency_key="early"),
        early_ledger.get_account(BUYER),
        early_ledger.get_catalogue(),
        early_ledger.list_payments(),
    ):
        with pytest.raises(LatticeError, match="incomplete restore"):
            await call

    await spare_store.put_document("outside the journal", b"")
    await write_backup(spare_store, tmp_path / "later")
    with pytest.raises(LatticeError, match="incomplete restore of another backup"):
        await restore_backup(store, tmp_path / "later")

    await restore_backup(store, tmp_path / "backup")
    assert await Ledger(store).get_account(BUYER) == Account(BUYER, 7)


@pytest.mark.parametrize("damage", [lambda data: data[:-1], lambda data: data[::-1]])
async def test_damaged_backup_changes_nothing(store, spare_store, tmp_path, damage):
    await Ledger(spare_store).record_deposit(BUYER, 7, idempotency_key="funding")
    await write_backup(spare_store, tmp_path / "backup")
    paths = [path for path in (tmp_path / "backup").rglob("*") if path.is_file()]

    for path in paths:
        path.write_bytes(damage(content := path.read_bytes()))
        await assert_refused(restore_backup(store, tmp_path / "backup"), ErrorCode.INVALID_FILE)
        path.write_bytes(content)

    assert (len(paths), await store.scan_documents("")) == (4, [])


async def test_backup_keeps_its_last_consistent_state(ledger, store, spare_store, tmp_path):
    path = tmp_path / "backup"
    await write_backup(store, path)
    await hold_payment(ledger)
    expected_report, until = await write_backup(store, path), open_backup(path).archived_at

    with pytest.raises(LatticeError, match="lacks journal entry 4"):
        await write_backup(spare_store, path)
    await store.run_transaction(RawChanges(RowChanges(deletes=[keys.ACCOUNT_PREFIX + BUYER])))
    assert (await write_backup(store, path)).problems
    with pytest.raises(LatticeError, match="inconsistent"):
        await restore_backup(spare_store, path)
    await restore_store(spare_store, open_backup(path, until))

    assert (expected_report.payment_count, expected_report.problems) == (1, [])
    assert await verify_store(spare_store) == expected_report


async def test_commands_back_up_restore_and_verify(ledger, store, store_config, tmp_path):
    source_file, target_file = tmp_path / "exchange.toml", tmp_path / "store.toml"
    source_file.write_bytes(msgspec.toml.encode({"store": store_config}))
    target_file.write_bytes(msgspec.toml.encode(SqliteConfig(str(tmp_path / "target.sqlite3"))))
    backup_file = tmp_path / "backup"

    report = run_lattice_json("ledger", "backup", "--config", source_file, "--output", backup_file)
    run_lattice("ledger", "restore", backup_file, "--config", target_file)

    assert report["journal_hash"] == (await ledger.get_head()).journal_hash
    assert run_lattice_json("ledger", "verify-backup", backup_file) == report
    assert run_lattice_json("ledger", "verify", "--config", target_file) == report
    await store.run_transaction(RawChanges(RowChanges(deletes=[keys.ACCOUNT_PREFIX + BUYER])))
    assert run_lattice("ledger", "verify", "--config", source_file, check=False).returncode == 1
