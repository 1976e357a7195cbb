"""Fairness and affinity of the scheduler, on a simulated clock."""

from lattice_exchange.exchange.scheduler import (
    AFFINITY_CACHE_SIZE,
    SPILL_DELAY_SECONDS,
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


def test_new_flow_overtakes_a_flood():
    scheduler = Scheduler(worker_count=1)
    enqueue_jobs(scheduler, "flood", 100)
    run_jobs(scheduler, 10)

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


def test_job_waits_for_the_worker_that_cached_its_task_and_then_spills_over():
    scheduler = Scheduler(worker_count=3)
    enqueue_jobs(scheduler, "buyer", 3, affinity_key="task")
    run_jobs(scheduler, 1, worker_index=2)

    assert scheduler.assign_job([0, 1, 2], now=0.0)[1] == 2
    assert scheduler.assign_job([0, 1], now=0.0) is None
    assert scheduler.assign_job([0, 1], now=10 * SPILL_DELAY_SECONDS)[1] == 0


def test_job_does_not_wait_for_a_worker_that_evicted_its_task_or_restarted():
    scheduler = Scheduler(worker_count=2)
    for index in range(AFFINITY_CACHE_SIZE + 1):
        enqueue_jobs(scheduler, "buyer", affinity_key=f"task-{index}")
    run_jobs(scheduler, AFFINITY_CACHE_SIZE + 1)
    enqueue_jobs(scheduler, "buyer", affinity_key="task-0")
    enqueue_jobs(scheduler, "buyer", affinity_key="task-1")

    assert scheduler.assign_job([1], now=0.0)[0].affinity_key == "task-0"
    assert scheduler.assign_job([1], now=0.0) is None
    scheduler.clear_worker_cache(0)
    assert scheduler.assign_job([1], now=0.0)[0].affinity_key == "task-1"


def test_background_jobs_leave_one_worker_for_buyers():
    scheduler = Scheduler(worker_count=2)
    enqueue_jobs(scheduler, "enrollment", 2, is_background=True)

    assert scheduler.assign_job([0, 1], now=0.0) is not None
    assert scheduler.assign_job([1], now=0.0) is None
    enqueue_jobs(scheduler, "buyer")
    assert scheduler.assign_job([1], now=0.0)[0].flow_id == "buyer"
