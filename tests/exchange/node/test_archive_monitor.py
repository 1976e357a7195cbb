"""A receipt waits for the archive, unless the archiver has stalled while the store answers."""

import asyncio
import math
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from prometheus_client import CollectorRegistry

from lattice_exchange.exchange import archive_monitor
from lattice_exchange.exchange.archive_monitor import ArchiveMonitor
from lattice_exchange.exchange.settlement.confirmations import report_unknown_outcome
from lattice_exchange.protocol.errors import ErrorCode
from lattice_exchange.store.archive_markers import PROGRESS_KEY, ArchiveProgress
from lattice_exchange.store.base import StoreError
from lattice_exchange.store.sqlite import SqliteStore
from testing.stores import anyio_backend

__all__ = ["anyio_backend"]

pytestmark = pytest.mark.anyio


@pytest.fixture
async def store(tmp_path):
    opened_store = await SqliteStore.open(tmp_path / "store.sqlite3")
    yield opened_store
    await opened_store.close()


async def publish_progress(store, sequence, age_seconds=0.0):
    complete_at = store.read_time() - age_seconds
    progress = ArchiveProgress("archive", sequence, complete_at)
    await store.put_object(PROGRESS_KEY, progress)


async def test_wait_ends_once_the_archive_has_the_entry(store):
    monitor = ArchiveMonitor(store, math.inf, CollectorRegistry())
    wait = asyncio.create_task(monitor.wait_for_entry(7))

    await publish_progress(store, 6)
    assert not (await asyncio.wait([wait], timeout=0.2))[0]
    await publish_progress(store, 7)

    assert await wait


async def test_stalled_archiver_is_reported_and_stops_no_payment(store):
    monitor = ArchiveMonitor(store, 0.05, registry := CollectorRegistry())
    assert registry.get_sample_value("lattice_archive_lag_seconds") == math.inf
    await publish_progress(store, 6, age_seconds=3600)

    assert [await monitor.wait_for_entry(sequence) for sequence in (7, 8, 6)] == [
        False,
        False,
        True,
    ]

    assert registry.get_sample_value("lattice_archive_lag_seconds") >= 3600
    assert "s behind" in monitor.find_warning()
    await publish_progress(store, 8)
    await monitor.refresh_progress()
    await publish_progress(store, 9)
    assert await monitor.wait_for_entry(9)


@pytest.mark.parametrize("blocked_method", ["get_many", "scan_documents"])
async def test_outage_of_the_store_is_not_taken_for_a_stalled_archiver(
    store, monkeypatch, blocked_method
):
    """Without a majority every read blocks, and without a primary only a scan does."""
    clock, read = SimpleNamespace(seconds=0.0, read_count=0), getattr(store, blocked_method)

    def advance_clock():
        clock.seconds += 0.1
        return clock.seconds

    async def read_after_outage(*arguments, **options):
        clock.read_count += 1
        if clock.read_count == 1:
            clock.seconds += 60
        elif clock.read_count == 5:
            await publish_progress(store, 7)
        return await read(*arguments, **options)

    monkeypatch.setattr(archive_monitor, "time", SimpleNamespace(monotonic=advance_clock))
    monkeypatch.setattr(store, blocked_method, read_after_outage)

    assert await ArchiveMonitor(store, 5.0, CollectorRegistry()).wait_for_entry(7)


EXTRA_POLLS = pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="the first two slow polls may be an election"
)


@pytest.mark.parametrize("read_seconds", [1.0, pytest.param(2.0, marks=EXTRA_POLLS)])
async def test_slow_store_does_not_multiply_the_wait(store, monkeypatch, read_seconds):
    clock, read = SimpleNamespace(seconds=0.0), store.get_many

    async def read_slowly(*arguments, **options):
        clock.seconds += read_seconds
        return await read(*arguments, **options)

    monkeypatch.setattr(archive_monitor, "time", SimpleNamespace(monotonic=lambda: clock.seconds))
    monkeypatch.setattr(store, "get_many", read_slowly)

    assert not await ArchiveMonitor(store, 5.0, CollectorRegistry()).wait_for_entry(7)

    assert 5.0 <= clock.seconds <= 8.0


async def test_unarchived_entry_is_not_confirmed_while_the_store_is_silent():
    silent_store = AsyncMock()
    silent_store.get_object.side_effect = StoreError(ErrorCode.UNAVAILABLE, "injected")
    monitor = ArchiveMonitor(silent_store, 0.05, CollectorRegistry())

    with pytest.raises(StoreError) as failure, report_unknown_outcome():
        await monitor.wait_for_entry(1)

    assert failure.value.code is ErrorCode.OUTCOME_UNKNOWN
