"""Fairness and affinity of the scheduler, on a simulated clock."""

from lattice_exchange.exchange.workers.scheduler import (
    AFFINITY_CACHE_SIZE,
    BURST_ALLOWANCE_SECONDS,
    MAX_BURST_SECONDS,
    RESERVATION_SECONDS,
    Job,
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


def test_new_flow_overtakes_a_flood_after_at_most_the_burst_allowance():
    scheduler = Scheduler(worker_count=1)
    enqueue_jobs(scheduler, "flood", 100)
    run_jobs(scheduler, 10)

    enqueue_jobs(scheduler, "light")

    assert "light" in run_jobs(scheduler, round(BURST_ALLOWANCE_SECONDS / 0.05) + 2)


def test_burst_within_the_allowance_is_served_in_order_of_arrival():
    scheduler = Scheduler(worker_count=1)
    flow_ids = ["busy"] * 5 + ["light", "busy", "other"]
    for index, flow_id in enumerate(flow_ids):
        scheduler.enqueue_job(Job(0.05, flow_id, queued_at=index * 1e-3))

    assert run_jobs(scheduler, len(flow_ids)) == flow_ids


def test_refused_flow_has_no_burst_allowance():
    scheduler = Scheduler(worker_count=1)
    enqueue_jobs(scheduler, "flood", 100)
    run_jobs(scheduler, 10)

    scheduler.throttle_flow("flood", start_time=0.0)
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
    light_delay_seconds = scheduler.estimate_delay_seconds("light")

    enqueue_jobs(scheduler, "flood", 99)

    assert scheduler.estimate_delay_seconds("light") == light_delay_seconds
    assert scheduler.estimate_delay_seconds("flood") == 100 * light_delay_seconds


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
    enqueue_jobs(scheduler, "upload/buyer", 10, kind="upload")

    assert len(start_jobs(scheduler, now=0.0)) == 4
    assert len(start_jobs(scheduler, now=RESERVATION_SECONDS)) == 3
    enqueue_jobs(scheduler, "buyer")
    assert start_jobs(scheduler, now=RESERVATION_SECONDS) == ["buyer"]


def test_uploads_at_their_limit_do_not_block_background_work():
    scheduler = Scheduler(worker_count=2)
    enqueue_jobs(scheduler, "upload/buyer", 3, kind="upload")
    assert start_jobs(scheduler, now=0.0) == ["upload/buyer"]

    enqueue_jobs(scheduler, "profiles", 3, kind="background")

    assert start_jobs(scheduler, now=0.0) == ["profiles"]


def test_urgent_jobs_go_first():
    scheduler = Scheduler(worker_count=1)
    enqueue_jobs(scheduler, "buyer", 2)
    enqueue_jobs(scheduler, "audit", 2, kind="urgent", cost_seconds=1.0)

    assert run_jobs(scheduler, 4) == ["audit", "audit", "buyer", "buyer"]


def mark_buyer_active(scheduler, now):
    """Record a valuation of a regular buyer at `now`, without leaving it in the queue."""
    job = Job(0.0, "regular", queued_at=now)
    scheduler.enqueue_job(job)
    scheduler.remove_job(job)


def test_flood_is_throttled_to_a_third_of_the_workers_while_another_buyer_is_active():
    scheduler = Scheduler(worker_count=12)
    enqueue_jobs(scheduler, "flood", 64)
    mark_buyer_active(scheduler, now=MAX_BURST_SECONDS)

    assert start_jobs(scheduler, now=MAX_BURST_SECONDS) == ["flood"] * 4
    enqueue_jobs(scheduler, "regular", 4)
    assert start_jobs(scheduler, now=MAX_BURST_SECONDS) == ["regular"] * 4


def test_flood_gets_all_workers_when_no_other_buyer_is_active():
    scheduler = Scheduler(worker_count=8)
    enqueue_jobs(scheduler, "flood", 8)
    mark_buyer_active(scheduler, now=0.0)

    assert len(start_jobs(scheduler, now=MAX_BURST_SECONDS + RESERVATION_SECONDS)) == 8


def test_burst_is_not_throttled_before_it_becomes_a_standing_backlog():
    scheduler = Scheduler(worker_count=8)
    enqueue_jobs(scheduler, "burst", 8)
    mark_buyer_active(scheduler, now=0.0)

    assert len(start_jobs(scheduler, now=MAX_BURST_SECONDS / 2)) == 8


def test_throttle_ends_with_the_backlog():
    scheduler = Scheduler(worker_count=8)
    enqueue_jobs(scheduler, "burst", 8)
    run_jobs(scheduler, 4)
    now = 2 * MAX_BURST_SECONDS
    for _ in range(4):
        scheduler.enqueue_job(Job(0.05, "burst", queued_at=now))
    mark_buyer_active(scheduler, now)

    assert len(start_jobs(scheduler, now)) == 8


def test_each_throttled_buyer_keeps_one_worker_however_busy_the_others_are():
    scheduler = Scheduler(worker_count=8)
    enqueue_jobs(scheduler, "regular", 4)
    start_jobs(scheduler, now=0.0)
    mark_buyer_active(scheduler, now=MAX_BURST_SECONDS)
    for flow_id in ("first", "second"):
        enqueue_jobs(scheduler, flow_id, 64)

    assert start_jobs(scheduler, now=MAX_BURST_SECONDS) == ["first", "second"]
