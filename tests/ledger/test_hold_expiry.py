"""The ledger itself refuses to settle an expired hold, and a wrong clock purges nothing."""

import time
from contextlib import asynccontextmanager
from types import SimpleNamespace

import pytest

from lattice_exchange.ledger.service import Ledger
from lattice_exchange.ledger.types import PaymentLine
from lattice_exchange.store import purge_clock, sqlite
from lattice_exchange.store.config import SqliteConfig, open_store
from tests.ledger.test_service import hold_payment

pytestmark = pytest.mark.anyio


@pytest.fixture
def store_config(tmp_path, clock):
    """It depends on `clock`, because the store reads the time when it opens."""
    return SqliteConfig(str(tmp_path / "store.sqlite3"))


@pytest.mark.parametrize(("now", "void_reason"), [(9.9, None), (10.0, "hold_expired")])
async def test_settlement_voids_an_expired_hold(store, now, void_reason):
    ledger = Ledger(store, clock=lambda: 0.0)
    await ledger.record_deposit("buyer:b", 5, idempotency_key="wire")
    await ledger.publish_commitment("s", "c")
    held = await ledger.hold_payment(
        buyer_id="b",
        idempotency_key="order",
        quote_id="quote",
        quote_expires_at=100,
        amount_cents=5,
        lines=[PaymentLine("s", "c", 5)],
        hold_seconds=10,
    )

    payment = await Ledger(store, clock=lambda: now).settle_payment(held.payment_id, ["c"])

    assert payment.void_reason == void_reason
    assert (await ledger.get_account("buyer:b")).available_cents == (5 if void_reason else 0)


@pytest.fixture
def clock(monkeypatch):
    """One node's wall and monotonic clocks. The wall clock starts at 1,000 s."""
    clock = SimpleNamespace(time=lambda: 1000.0, monotonic=lambda: 0.0)
    monkeypatch.setattr(purge_clock, "time", clock)
    monkeypatch.setattr(sqlite, "_read_host_time", lambda: clock.time())
    return clock


async def hold_for_ten_minutes(ledger):
    await ledger.record_deposit("buyer:b", 5, idempotency_key="wire")
    await ledger.publish_commitment("s", "c")
    lines = [PaymentLine("s", "c", 5)]
    return await hold_payment(ledger, quote_expires_at=1e10, amount_cents=5, lines=lines)


@pytest.mark.parametrize("is_swept", [False, True])
@pytest.mark.parametrize("offset_seconds", [-1000, -50, 50, 11_000])
@pytest.mark.parametrize(("elapsed_seconds", "void_reason"), [(599, None), (600, "hold_expired")])
async def test_hold_lasts_its_duration_whatever_the_local_clock_reads(
    store, clock, monkeypatch, offset_seconds, elapsed_seconds, void_reason, is_swept
):
    monkeypatch.setattr(time, "time", lambda: clock.time() + offset_seconds)
    held = await hold_for_ten_minutes(Ledger(store))
    clock.time, ledger = lambda: 1000.0 + elapsed_seconds, Ledger(store)

    if is_swept:
        assert len(await ledger.void_expired_payments()) == bool(void_reason)
    payment = await ledger.settle_payment(held.payment_id, ["c"])

    assert (held.created_at, payment.updated_at) == (1000, 1000 + elapsed_seconds)
    assert payment.status == ("voided" if void_reason else "settled")
    assert payment.void_reason == void_reason


@pytest.fixture
def start_node(store_config, clock, monkeypatch):
    """Open the store as a new process does at the given times, and purge once."""

    @asynccontextmanager
    async def run_node(wall_time, monotonic_time):
        clock.monotonic = lambda: monotonic_time
        clock.time = lambda: wall_time + clock.monotonic() - monotonic_time
        store = await open_store(store_config)
        try:
            await store.purge_expired(await store.read_purge_time())
            yield store, Ledger(store)
        finally:
            await store.close()

    return run_node


@pytest.mark.parametrize("monotonic_time", [5_030.0, 20.0], ids=["restart", "reboot"])
async def test_node_that_starts_with_a_wrong_clock_purges_nothing(start_node, monotonic_time):
    async with start_node(1e9, 5_000.0) as (store, ledger):
        held = await hold_for_ten_minutes(ledger)
        await store.put_document("quote", b"", expires_at=1e9 + 3600)

    for wrong_time in (2e9, 2e9, 0.0, 2e9):
        async with start_node(wrong_time, monotonic_time) as (store, _):
            assert await store.get_document("quote") is not None

    async with start_node(1e9 + 60, monotonic_time + 30) as (_, ledger):
        assert (await ledger.settle_payment(held.payment_id, ["c"])).status == "settled"


async def test_node_that_was_stopped_expires_at_its_start(start_node):
    async with start_node(1e9, 5_000.0) as (store, ledger):
        await hold_for_ten_minutes(ledger)
        await store.put_document("quote", b"", expires_at=1e9 + 3600)

    async with start_node(1e9 + 4_000, 9_000.0) as (store, ledger):
        assert await store.get_document("quote") is None
        assert len(await ledger.void_expired_payments()) == 1


async def test_machine_that_was_off_expires_after_a_bounded_delay(start_node, clock):
    async with start_node(1e9, 5_000.0) as (store, ledger):
        await hold_for_ten_minutes(ledger)
        await store.put_document("quote", b"", expires_at=1e9 + 86_400)

    async with start_node(1e9 + 7 * 86_400, 20.0) as (store, ledger):
        clock.monotonic = lambda: 600.0
        assert len(await ledger.void_expired_payments()) == 1
        clock.monotonic = lambda: 20.0 + 6 * 3600
        assert await store.purge_expired(await store.read_purge_time()) == 1
