"""The store's time is the replicas' median, whatever the clock of its client reads."""

import time
from datetime import UTC, datetime
from types import SimpleNamespace

import pytest

from lattice_exchange.store.base import Put, StoreError
from lattice_exchange.store.config import open_store
from lattice_exchange.store.mongodb_store import clock as mongodb_clock

pytestmark = pytest.mark.anyio

TRUE_TIME = 1e9


@pytest.mark.parametrize("store_config", ["mongodb"], indirect=True)
@pytest.mark.parametrize("offset_seconds", [-7200, 7200])
async def test_client_with_a_wrong_clock_purges_exactly_the_expired_documents(
    store, store_config, offset_seconds, monkeypatch
):
    read_true_time, now = time.time, time.time()
    await store.put_many([Put("expired", b"", now - 3600), Put("current", b"", now + 3600)])
    monkeypatch.setattr(time, "time", lambda: read_true_time() + offset_seconds)
    client = await open_store(store_config)

    await client.purge_expired(await client.read_purge_time())

    await client.close()
    assert (await store.get_many(["expired", "current"])).keys() == {"current"}


@pytest.fixture
def local_clocks(monkeypatch):
    clocks = SimpleNamespace(elapsed_seconds=0.0, time=lambda: TRUE_TIME)
    clocks.monotonic = lambda: clocks.elapsed_seconds
    monkeypatch.setattr(mongodb_clock, "time", clocks)
    return clocks


def report_times(clock, replica_times, *, is_streamed=True):
    for index, wall_time in enumerate(replica_times):
        reply = SimpleNamespace(document={"localTime": datetime.fromtimestamp(wall_time, UTC)})
        clock.started(SimpleNamespace(connection_id=index, awaited=is_streamed))
        clock.succeeded(SimpleNamespace(connection_id=index, reply=reply))


@pytest.mark.parametrize(("replica_count", "wrong_index"), [(2, 0), (3, 0), (3, 1)])
@pytest.mark.parametrize("wrong_time", [0.0, 2e9])
def test_one_wrong_clock_does_not_change_the_time(
    local_clocks, replica_count, wrong_index, wrong_time
):
    clock, times = mongodb_clock.ReplicaClock(), [TRUE_TIME] * (1 + replica_count)
    times[wrong_index] = wrong_time
    local_clocks.time = lambda: times[0]

    report_times(clock, times[1:])

    assert clock.read_time() == TRUE_TIME


@pytest.mark.parametrize("wrong_time", [0.0, 2e9])
@pytest.mark.parametrize("is_client_wrong", [False, True])
def test_two_replicas_that_disagree_give_no_time_until_the_third_reports(
    local_clocks, wrong_time, is_client_wrong
):
    clock = mongodb_clock.ReplicaClock()
    local_clocks.time = lambda: wrong_time if is_client_wrong else TRUE_TIME

    report_times(clock, [wrong_time, TRUE_TIME])

    with pytest.raises(StoreError, match="differ by 1000000000 s"):
        clock.read_time()
    report_times(clock, [wrong_time, TRUE_TIME, TRUE_TIME])
    assert clock.read_time() == TRUE_TIME


@pytest.mark.parametrize("wrong_time", [0.0, TRUE_TIME + 30, 2e9])
def test_step_on_the_machine_of_a_replica_and_the_client_does_not_change_the_time(
    local_clocks, wrong_time
):
    clock = mongodb_clock.ReplicaClock()
    report_times(clock, [TRUE_TIME] * 2)

    local_clocks.time = lambda: wrong_time
    report_times(clock, [wrong_time, TRUE_TIME])

    assert clock.read_time() == TRUE_TIME


@pytest.mark.parametrize("replica_count", [0, 1])
def test_time_is_unavailable_until_two_replicas_have_reported(replica_count):
    clock = mongodb_clock.ReplicaClock()
    report_times(clock, [TRUE_TIME] * replica_count)

    with pytest.raises(StoreError, match="reported its time"):
        clock.read_time()


def test_replies_that_waited_during_a_pause_do_not_set_the_clock_back(local_clocks):
    clock = mongodb_clock.ReplicaClock()
    report_times(clock, [TRUE_TIME] * 3)

    local_clocks.elapsed_seconds = 900.0
    for sent_seconds in range(1, 100):
        report_times(clock, [TRUE_TIME + sent_seconds] * 3)

    assert clock.read_time() == pytest.approx(TRUE_TIME + 900, abs=1)


def test_clock_follows_the_correction_of_a_majority_that_was_ahead(local_clocks):
    clock = mongodb_clock.ReplicaClock()
    report_times(clock, [2e9] * 3)

    for local_clocks.elapsed_seconds in range(1, 11):
        report_times(clock, [TRUE_TIME + local_clocks.elapsed_seconds] * 3)

    assert clock.read_time() == TRUE_TIME + 10


def test_lasting_backlog_of_replies_does_not_set_the_clock_back(local_clocks):
    clock = mongodb_clock.ReplicaClock()

    for local_clocks.elapsed_seconds in range(61):
        report_times(clock, [TRUE_TIME + local_clocks.elapsed_seconds / 2] * 3)

    assert clock.read_time() == pytest.approx(TRUE_TIME + 60, abs=0.1)


def test_clock_follows_a_step_back_during_a_disconnection(local_clocks):
    clock = mongodb_clock.ReplicaClock()
    report_times(clock, [TRUE_TIME + 100] * 3)

    local_clocks.elapsed_seconds = 300.0
    report_times(clock, [TRUE_TIME + 300] * 3, is_streamed=False)

    assert clock.read_time() == TRUE_TIME + 300
