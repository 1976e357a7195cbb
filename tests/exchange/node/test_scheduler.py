"""Fairness and affinity of the scheduler, on a simulated clock."""

import itertools

import pytest

from lattice_exchange.exchange.workers.scheduler import (
    AFFINITY_CACHE_SIZE,
    ARRIVAL_OFFSET_SECONDS,
    BURST_ALLOWANCE_SECONDS,
    DEMAND_WINDOW_SECONDS,
    RESERVATION_SECONDS,
    Job,
    RequestWait,
    Scheduler,
)


def enqueue_jobs(scheduler, flow_id, count=1, *, cost_seconds=0.05, **fields):
    for _ in range(count):
        scheduler.enqueue_job(Job(cost_seconds, flow_id, queued_at=0.0, **fields))


def run_jobs(scheduler, count, worker_index=0):
    """Run `count` jobs to completion on one worker, and return their flows in order."""
    flow_ids = []
    for _ in range(count):
        job, _ = scheduler.assign_job([worker_index], now=0.0)
        scheduler.finish_job(job, job.payload)
        flow_ids.append(job.flow_id)
    return flow_ids


def test_new_flow_overtakes_a_backlog_after_at_most_the_burst_allowance():
    scheduler = Scheduler(worker_count=4)
    allowed_count = round(4 * BURST_ALLOWANCE_SECONDS / 0.05)
    for _ in range(allowed_count + 15):  # Early enough that they are no longer a flood.
        scheduler.enqueue_job(Job(0.05, "busy", queued_at=-DEMAND_WINDOW_SECONDS))

    enqueue_jobs(scheduler, "light")

    assert "light" not in run_jobs(scheduler, allowed_count - 2)
    assert "light" in run_jobs(scheduler, 4)


def test_request_with_consecutive_jobs_waits_only_once():
    scheduler, wait = Scheduler(worker_count=1), RequestWait()
    scheduler.enqueue_job(Job("first", "buyer", queued_at=0.0, wait=wait))
    for flow_id in ("buyer", "other"):
        scheduler.enqueue_job(Job("later", flow_id, queued_at=1.0))
    scheduler.finish_job(scheduler.assign_job([0], now=2.0)[0], 0.05)

    scheduler.enqueue_job(Job("second", "buyer", queued_at=2.05, wait=wait))

    assert scheduler.assign_job([0], now=2.05)[0].payload == "second"


def test_burst_within_the_allowance_is_served_in_order_of_arrival():
    scheduler = Scheduler(worker_count=1)
    flow_ids = ["busy"] * 5 + ["light", "busy", "other"]
    for index, flow_id in enumerate(flow_ids):
        scheduler.enqueue_job(Job(0.05, flow_id, queued_at=index * 1e-3))

    assert run_jobs(scheduler, len(flow_ids)) == flow_ids


def test_refused_requests_count_as_demand_and_end_the_burst_allowance():
    scheduler = Scheduler(worker_count=1)
    enqueue_jobs(scheduler, "flood", 10)
    run_jobs(scheduler, 2)

    for _ in range(100):
        scheduler.record_request("flood", now=0.0)
    enqueue_jobs(scheduler, "light")

    assert run_jobs(scheduler, 1) == ["light"]


def test_flows_share_worker_time_and_not_job_counts():
    scheduler = Scheduler(worker_count=1)
    enqueue_jobs(scheduler, "slow", 200, cost_seconds=1.0)
    enqueue_jobs(scheduler, "fast", 200, cost_seconds=0.1)

    assert run_jobs(scheduler, 110).count("slow") in (10, 11)


def test_idle_flow_earns_no_credit():
    scheduler = Scheduler(worker_count=1)
    enqueue_jobs(scheduler, "returning")
    enqueue_jobs(scheduler, "steady", 200)
    run_jobs(scheduler, 100)

    enqueue_jobs(scheduler, "returning", 100)

    assert run_jobs(scheduler, 20).count("steady") >= 9


def test_delay_estimate_of_a_light_flow_ignores_the_length_of_a_flood():
    scheduler = Scheduler(worker_count=1)
    enqueue_jobs(scheduler, "flood")
    light_delay_seconds = scheduler.estimate_delay_seconds("light", now=0.0)

    enqueue_jobs(scheduler, "flood", 99)

    assert scheduler.estimate_delay_seconds("light", now=0.0) == light_delay_seconds
    assert scheduler.estimate_delay_seconds("flood", now=0.0) == pytest.approx(
        100 * light_delay_seconds
    )


def test_delay_estimate_is_at_least_the_wait_of_the_oldest_job():
    scheduler = Scheduler(worker_count=1)
    enqueue_jobs(scheduler, "overtaken")

    assert scheduler.estimate_delay_seconds("overtaken", now=3.0) == 3.0
    assert scheduler.estimate_delay_seconds("other", now=3.0) < 0.1


def start_jobs(scheduler, now):
    """Start jobs until the scheduler refuses, and return their flows."""
    flow_ids = []
    while assignment := scheduler.assign_job([0], now):
        flow_ids.append(assignment[0].flow_id)
    return flow_ids


def test_job_prefers_the_worker_that_cached_its_task_but_does_not_wait_for_it():
    scheduler = Scheduler(worker_count=3)
    enqueue_jobs(scheduler, "buyer", 3, affinity_key="task")
    run_jobs(scheduler, 1, worker_index=2)

    assert scheduler.assign_job([0, 1, 2], now=0.0)[1] == 2
    assert scheduler.assign_job([0, 1], now=0.0)[1] == 0


def test_worker_that_evicted_a_task_or_restarted_is_not_preferred():
    scheduler = Scheduler(worker_count=2)
    for index in range(AFFINITY_CACHE_SIZE + 1):
        enqueue_jobs(scheduler, "buyer", affinity_key=f"task-{index}")
    run_jobs(scheduler, AFFINITY_CACHE_SIZE + 1)
    for index in range(3):
        enqueue_jobs(scheduler, "buyer", affinity_key=f"task-{index}")

    assert [scheduler.assign_job([1, 0], now=0.0)[1] for _ in range(2)] == [1, 0]
    scheduler.clear_worker_cache(0)
    assert scheduler.assign_job([1, 0], now=0.0)[1] == 1


def test_long_jobs_get_half_of_the_workers_while_valuations_arrive_and_then_all_but_one():
    scheduler = Scheduler(worker_count=8)
    enqueue_jobs(scheduler, "buyer")
    run_jobs(scheduler, 1)
    enqueue_jobs(scheduler, "enrollment", 10, kind="background")
    scheduler.assign_job([0], now=0.0)
    enqueue_jobs(scheduler, "deliveries", 10, kind="background")

    assert 1 + len(start_jobs(scheduler, now=0.0)) == 4
    assert len(start_jobs(scheduler, now=RESERVATION_SECONDS)) == 3
    enqueue_jobs(scheduler, "buyer")
    assert start_jobs(scheduler, now=RESERVATION_SECONDS) == ["buyer"]


@pytest.mark.parametrize("worker_count", [2, 8])
@pytest.mark.parametrize("task_count", [1, 8])
@pytest.mark.parametrize("is_measured", [False, True])
def test_large_tasks_leave_a_worker_for_a_new_buyer(worker_count, task_count, is_measured):
    scheduler = Scheduler(worker_count)
    for index in range(3 * 8):
        enqueue_jobs(scheduler, "large", cost_seconds=7.0, cost_key=f"task-{index % task_count}")
    run_jobs(scheduler, task_count * is_measured)

    assert len(start_jobs(scheduler, now=0.0)) == worker_count - 1
    enqueue_jobs(scheduler, "other", cost_key="new task")
    assert start_jobs(scheduler, now=0.0) == ["other"]


def test_slow_valuations_share_half_of_the_workers_and_do_not_block_short_ones():
    scheduler = Scheduler(worker_count=8)
    for cost_key, cost_seconds in [("small", 0.05), ("first", 7.0), ("second", 7.0)]:
        enqueue_jobs(scheduler, "first", cost_seconds=cost_seconds, cost_key=cost_key)
    run_jobs(scheduler, 3)
    for flow_id in ("first", "second"):
        enqueue_jobs(scheduler, flow_id, 8, cost_key=flow_id)

    assert len(start_jobs(scheduler, now=0.0)) == 4
    enqueue_jobs(scheduler, "first", cost_key="small")
    assert scheduler.assign_job([0], now=0.0)[0].cost_key == "small"


def test_bulk_valuations_yield_to_quotes_but_keep_a_share():
    scheduler = Scheduler(worker_count=4)
    enqueue_jobs(scheduler, "bulk/buyer", 100, kind="bulk")
    run_jobs(scheduler, 1)
    enqueue_jobs(scheduler, "buyer", 30)
    assert run_jobs(scheduler, 30) == ["buyer"] * 30

    for _ in range(70):
        scheduler.enqueue_job(Job(0.05, "buyer", queued_at=ARRIVAL_OFFSET_SECONDS["bulk"] + 0.1))
    assert run_jobs(scheduler, 70).count("bulk/buyer") > 20


def test_reported_delay_counts_all_buyers_but_only_the_own_flood():
    scheduler = Scheduler(worker_count=2)
    for flow_id, count in [("first", 10), ("second", 30), ("flood", 200)]:
        enqueue_jobs(scheduler, flow_id, count)

    assert scheduler.estimate_queue_seconds("other", now=0.0) == pytest.approx(1.0)
    assert scheduler.estimate_queue_seconds("flood", now=0.0) == pytest.approx(6.0)


def test_urgent_jobs_go_first():
    scheduler = Scheduler(worker_count=1)
    enqueue_jobs(scheduler, "buyer", 2)
    enqueue_jobs(scheduler, "audit", 2, kind="urgent", cost_seconds=1.0)

    assert run_jobs(scheduler, 4) == ["audit", "audit", "buyer", "buyer"]


def record_demand(scheduler, flow_id, worker_count):
    """Record requests at time 0 that amount to `worker_count` workers, and leave none queued."""
    for _ in range(round(worker_count * DEMAND_WINDOW_SECONDS / 0.05)):
        job = Job(0.05, flow_id, queued_at=0.0)
        scheduler.enqueue_job(job)
        scheduler.remove_job(job)


@pytest.mark.parametrize(
    ("regular_demand", "expected_count"), [(0, 12), (0.1, 11), (1, 10), (4, 4), (5.9, 3)]
)
def test_flood_leaves_twice_the_others_demand_idle_but_keeps_a_quarter(
    regular_demand, expected_count
):
    scheduler = Scheduler(worker_count=12)
    record_demand(scheduler, "regular", regular_demand)
    record_demand(scheduler, "flood", 13)
    enqueue_jobs(scheduler, "flood", 64)

    assert len(start_jobs(scheduler, now=0.0)) == expected_count
    enqueue_jobs(scheduler, "regular")
    assert start_jobs(scheduler, now=0.0) == ["regular"]


def test_burst_of_a_buyer_that_asks_for_under_all_workers_gets_them():
    scheduler = Scheduler(worker_count=12)
    record_demand(scheduler, "regular", 5)
    record_demand(scheduler, "burst", 11)
    enqueue_jobs(scheduler, "burst", 12)

    assert len(start_jobs(scheduler, now=0.0)) == 12


def test_throttle_ends_with_the_demand_although_a_backlog_remains():
    scheduler = Scheduler(worker_count=12)
    record_demand(scheduler, "regular", 5.9)
    record_demand(scheduler, "recovering", 16)
    enqueue_jobs(scheduler, "recovering", 12)

    assert len(start_jobs(scheduler, now=0.0)) == 3
    assert len(start_jobs(scheduler, now=DEMAND_WINDOW_SECONDS / 2)) == 9


def test_slow_jobs_count_for_more_demand():
    scheduler = Scheduler(worker_count=12)
    enqueue_jobs(scheduler, "rankings", 5, cost_seconds=4.0)
    run_jobs(scheduler, 5)
    record_demand(scheduler, "regular", 0.5)
    enqueue_jobs(scheduler, "rankings", 24)

    assert len(start_jobs(scheduler, now=0.0)) < 12


def test_busiest_buyer_recovers_from_a_pause_of_all_workers_at_a_steady_load():
    """Run 16 workers at 80% load in steps of one job's duration, with 20% of it from one buyer."""
    scheduler, step_seconds = Scheduler(worker_count=16), 0.1
    flow_ids = itertools.cycle(
        x for n in range(12) for x in ("busiest", *(f"{n}{c}" for c in "abcd"))
    )
    running_jobs = []
    for step in range(300):
        now = step * step_seconds
        for flow_id in itertools.islice(flow_ids, 13):
            scheduler.enqueue_job(Job(None, flow_id, queued_at=now))
        if 20 <= step < 50:
            continue
        while running_jobs:
            scheduler.finish_job(running_jobs.pop(), step_seconds)
        while len(running_jobs) < 16 and (assignment := scheduler.assign_job([0], now)):
            running_jobs.append(assignment[0])

    assert scheduler.count_queued_jobs() == 0
