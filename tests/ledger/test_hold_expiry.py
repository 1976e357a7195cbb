"""The ledger itself refuses to settle an expired hold, and one wrong clock expires none."""

from contextlib import asynccontextmanager
from types import SimpleNamespace

import pytest

from lattice_exchange.ledger import service
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.ledger.types import PaymentLine
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.store import base, purge_clock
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
    for module in (service, purge_clock):
        monkeypatch.setattr(module, "time", clock)
    monkeypatch.setattr(base, "_PURGE_CLOCK", purge_clock.PurgeClock())
    return clock


async def hold_for_ten_minutes(ledger):
    await ledger.record_deposit("buyer:b", 5, idempotency_key="wire")
    await ledger.publish_commitment("s", "c")
    lines = [PaymentLine("s", "c", 5)]
    return await hold_payment(ledger, quote_expires_at=1e10, amount_cents=5, lines=lines)


async def test_node_whose_clock_steps_ahead_voids_no_current_hold(store, clock):
    ledger, wrong_ledger = Ledger(store, lambda: 1000.0), Ledger(store, lambda: clock.time())
    held = await hold_for_ten_minutes(ledger)
    clock.time = lambda: 12_000.0

    assert await wrong_ledger.void_expired_payments() == []
    with pytest.raises(LatticeError, match="clock"):
        await wrong_ledger.settle_payment(held.payment_id, ["c"])

    assert (await ledger.settle_payment(held.payment_id, ["c"])).status == "settled"


async def test_process_ignores_a_clock_step_before_the_store_opens(store_config, clock):
    clock.time = lambda: 12_000.0

    store = await open_store(store_config)
    try:
        assert await store.read_purge_time() == 1000.0
    finally:
        await store.close()


@pytest.mark.parametrize("is_swept", [False, True])
@pytest.mark.parametrize(
    ("wall_time", "monotonic_time", "is_expired"),
    [(1599.0, 599.0, False), (1600.0, 600.0, True), (1000.0, 600.0, True)],
    ids=["current", "expired", "stepped_back"],
)
async def test_hold_of_a_node_whose_clock_is_behind_lasts_its_duration(
    store, clock, wall_time, monotonic_time, is_expired, is_swept
):
    ledger, wrong_ledger = Ledger(store, lambda: clock.time()), Ledger(store, lambda: 0.0)
    assert await ledger.void_expired_payments() == []
    held = await hold_for_ten_minutes(wrong_ledger)

    assert await ledger.void_expired_payments() == []

    clock.monotonic, clock.time = lambda: monotonic_time, lambda: wall_time

    if is_swept:
        assert len(await ledger.void_expired_payments()) == is_expired
    payment = await ledger.settle_payment(held.payment_id, ["c"])
    expected = ("voided", "hold_expired") if is_expired else ("settled", None)
    assert (payment.status, payment.void_reason) == expected


@pytest.mark.parametrize(
    ("wall_time", "monotonic_time", "void_reason"),
    [(1599.0, 599.0, None), (1600.0, 600.0, "hold_expired"), (1000.0, 600.0, "hold_expired")],
    ids=["current", "expired", "stepped_back"],
)
async def test_earlier_sweep_corrects_the_deadline_of_a_hold_without_a_recorded_lag(
    store, clock, monkeypatch, wall_time, monotonic_time, void_reason
):
    ledger = Ledger(store, lambda: clock.time())
    assert await ledger.void_expired_payments() == []
    with monkeypatch.context() as patch:
        patch.setattr(store, "estimate_time", lambda: 0.0)
        held = await hold_for_ten_minutes(Ledger(store, lambda: 0.0))
    assert held.clock_lag_seconds == 0
    assert await ledger.void_expired_payments() == []

    clock.monotonic, clock.time = lambda: monotonic_time, lambda: wall_time

    assert (await ledger.settle_payment(held.payment_id, ["c"])).void_reason == void_reason


async def test_first_sweep_keeps_the_hold_of_a_node_whose_clock_is_behind(store, clock):
    await hold_for_ten_minutes(Ledger(store, lambda: 0.0))

    assert await Ledger(store, lambda: clock.time()).void_expired_payments() == []


@pytest.mark.parametrize(("elapsed_seconds", "void_reason"), [(599, None), (600, "hold_expired")])
@pytest.mark.parametrize("start_time", [1000.0, 0.0], ids=["correct_clock", "lagging_clock"])
async def test_node_without_a_sweep_applies_the_clock_lag_of_a_hold(
    store, clock, start_time, elapsed_seconds, void_reason
):
    held = await hold_for_ten_minutes(Ledger(store, lambda: 0.0))
    clock.monotonic, clock.time = lambda: elapsed_seconds, lambda: start_time + elapsed_seconds

    payment = await Ledger(store, clock.time).settle_payment(held.payment_id, ["c"])

    assert payment.void_reason == void_reason


async def test_store_clock_that_was_ahead_does_not_extend_an_observed_hold(
    store, clock, monkeypatch
):
    ledger = Ledger(store, lambda: clock.time())
    with monkeypatch.context() as patch:
        patch.setattr(store, "estimate_time", lambda: 1e6)
        await hold_for_ten_minutes(ledger)
    assert await ledger.void_expired_payments() == []

    clock.monotonic, clock.time = lambda: 600.0, lambda: 1600.0

    assert len(await ledger.void_expired_payments()) == 1


async def test_slow_commit_of_a_hold_does_not_extend_it(store, clock):
    ledger = Ledger(store, lambda: clock.time())
    assert await ledger.void_expired_payments() == []
    held = await hold_for_ten_minutes(Ledger(store, lambda: 970.0))

    clock.monotonic, clock.time = lambda: 570.0, lambda: 1570.0

    assert (await ledger.settle_payment(held.payment_id, ["c"])).void_reason == "hold_expired"


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a lag of up to 60 s is ignored")
async def test_clock_lag_under_a_minute_does_not_shorten_a_hold(store, clock):
    held = await hold_for_ten_minutes(Ledger(store, lambda: 950.0))
    clock.monotonic, clock.time = lambda: 560.0, lambda: 1560.0

    payment = await Ledger(store, clock.time).settle_payment(held.payment_id, ["c"])

    assert (payment.status, payment.void_reason) == ("settled", None)


async def test_hold_expires_after_its_duration_while_the_clocks_disagree(store, clock):
    """After a suspended machine resumes, its wall clock has stepped and is right."""
    ledger = Ledger(store, lambda: clock.time())
    clock.time = lambda: 12_000.0 + clock.monotonic()
    held = await hold_for_ten_minutes(ledger)
    assert await ledger.void_expired_payments() == []

    clock.monotonic = lambda: 600.0

    assert [item.payment_id for item in await ledger.void_expired_payments()] == [held.payment_id]


@pytest.fixture
def start_node(store_config, clock, monkeypatch):
    """Open the store as a new process does at the given times, and purge once."""

    @asynccontextmanager
    async def run_node(wall_time, monotonic_time):
        clock.monotonic = lambda: monotonic_time
        clock.time = lambda: wall_time + clock.monotonic() - monotonic_time
        monkeypatch.setattr(base, "_PURGE_CLOCK", purge_clock.PurgeClock())
        store = await open_store(store_config)
        try:
            await store.purge_expired(await store.read_purge_time())
            yield store, Ledger(store, clock.time)
        finally:
            await store.close()

    return run_node


@pytest.mark.parametrize("monotonic_time", [5_030.0, 20.0], ids=["restart", "reboot"])
async def test_node_that_starts_with_a_wrong_clock_expires_nothing(start_node, monotonic_time):
    async with start_node(1e9, 5_000.0) as (store, ledger):
        held = await hold_for_ten_minutes(ledger)
        await store.put_document("quote", b"", expires_at=1e9 + 3600)

    for wrong_time in (2e9, 2e9, 0.0, 2e9):
        async with start_node(wrong_time, monotonic_time) as (store, ledger):
            assert await store.get_document("quote") is not None
            assert await ledger.void_expired_payments() == []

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
