"""The concurrency of background work, against a simulated store and on a simulated clock."""

import asyncio
import random

import pytest

from lattice_exchange.exchange.background import run_in_background
from lattice_exchange.exchange.gateway.store_load import StoreLoad
from lattice_exchange.exchange.training.slots import MAX_HOLD_SECONDS, PacedSlots
from testing.virtual_time import VirtualTimeLoop

MAX_LIMIT = 16
WORK_SECONDS = 5.0


@pytest.fixture(autouse=True)
def seed_idle_times(monkeypatch):
    monkeypatch.setattr("lattice_exchange.exchange.training.slots.random", random.Random(0))


def run_on_simulated_clock(coroutine):
    with asyncio.Runner(loop_factory=VirtualTimeLoop) as runner:
        return runner.run(coroutine)


def create_slots(max_limit=MAX_LIMIT):
    return PacedSlots(max_limit, asyncio.get_running_loop().time)


async def simulate_enrollment(node_count, seller_count, store_capacity):
    """Return the running pilots in each second. The store is congested above `store_capacity`."""
    nodes, running_ids, running_counts = [create_slots() for _ in range(node_count)], set(), []

    async def run_pilot(index):
        async with nodes[index % node_count].hold_slot():
            running_ids.add(index)
            await asyncio.sleep(WORK_SECONDS * (0.5 + index % 101 / 100))
            running_ids.remove(index)

    def adjust_limits():
        for slots in nodes:
            slots.adjust_limit(node_count, is_congested=len(running_ids) > store_capacity)

    for _ in range(600):  # Idle time must not raise the limits.
        adjust_limits()
    pilots = asyncio.gather(*map(run_pilot, range(seller_count)))
    while not (await asyncio.wait([pilots], timeout=1))[0]:
        running_counts.append(len(running_ids))
        adjust_limits()
    return running_counts


@pytest.mark.parametrize("node_count", [12, 37, 400])
def test_pilots_of_all_nodes_stay_near_the_capacity_of_the_store(node_count):
    running_counts = run_on_simulated_clock(simulate_enrollment(node_count, 4_000, 60))

    assert max(running_counts) <= 2.5 * 60
    assert sum(count > 1.5 * 60 for count in running_counts) < 0.1 * len(running_counts)
    assert len(running_counts) < 2 * 4_000 * WORK_SECONDS / 60


def test_limit_reaches_its_maximum_on_a_store_with_spare_capacity():
    assert max(run_on_simulated_clock(simulate_enrollment(4, 1_000, 10**6))) == 4 * MAX_LIMIT


def test_work_ends_although_the_store_is_always_congested():
    running_counts = run_on_simulated_clock(simulate_enrollment(37, 200, store_capacity=-1))

    assert sum(running_counts) / len(running_counts) <= 10


@pytest.mark.parametrize("is_congested", [False, True])
def test_slow_holder_loses_its_slot_once_unless_the_store_is_the_cause(is_congested):
    async def list_entered():
        slots, entered, events = create_slots(1), [], [asyncio.Event() for _ in range(3)]

        async def hold_slot(index):
            async with slots.hold_slot():
                entered.append(index)
                await events[index].wait()

        async with run_in_background(*map(hold_slot, range(3))):
            await asyncio.sleep(MAX_HOLD_SECONDS + 1)
            slots.adjust_limit(1, is_congested=is_congested)
            await asyncio.sleep(1)
            entered_before_release = list(entered)
            events[0].set()
            await asyncio.sleep(1)
            return entered_before_release, list(entered)

    assert run_on_simulated_clock(list_entered()) == ([0] if is_congested else [0, 1], [0, 1])


def test_cancelled_waiter_takes_no_slot():
    async def hold_after_cancellation():
        slots = create_slots(1)
        async with slots.hold_slot(), run_in_background(slots.wait_for_queue()):
            waiter = asyncio.create_task(slots.hold_slot().__aenter__())
            await asyncio.sleep(1)
            waiter.cancel()
        async with asyncio.timeout(1), slots.hold_slot():
            return waiter.cancelled()

    assert run_on_simulated_clock(hold_after_cancellation())


@pytest.mark.parametrize(
    ("latencies", "is_congested"),
    [
        ([0.02] * 9 + [3.0], False),
        ([0.02] * 9 + [0.2, 0.2], True),
        ([0.02] * 9 + [0.2] * 100, True),
        ([0.25] * 9 + [0.3] * 9, False),
        ([0.02] + [0.25] * 1_000, False),
    ],
    ids=["one_slow_write", "queue", "standing_queue", "distant_primary", "primary_has_moved"],
)
def test_store_is_congested_only_while_writes_queue(latencies, is_congested):
    load = StoreLoad()
    for latency_seconds in latencies:
        load.record_latency(latency_seconds)

    assert load.is_congested() == is_congested
