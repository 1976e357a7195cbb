"""The pool with real worker processes."""

import asyncio
import os
import signal
import subprocess
import sys
import time
from contextlib import ExitStack

import psutil
import pytest

from lattice_exchange.exchange.errors import RateLimitError, WorkerCrashError
from lattice_exchange.exchange.metrics import NodeMetrics
from lattice_exchange.exchange.workers.worker_pool import WorkerPool
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.specs import ModelSpec
from testing.waiting import wait_until

BUSY_NODE_PROGRAM = """
import asyncio, os, time
from lattice_exchange.exchange.workers.worker_process import WorkerProcess

async def start_long_call():
    worker = await WorkerProcess.start()
    pid = await worker.call_function(os.getpid, ())
    call = asyncio.create_task(worker.call_function(time.sleep, (3600,)))
    await asyncio.sleep(0)
    print(pid, flush=True)
    await call

asyncio.run(start_long_call())
"""


def run_with_pool(scenario):
    async def run_scenario():
        pool = WorkerPool(worker_count=1, max_queue_seconds=5.0, metrics=NodeMetrics())
        async with pool.start_workers():
            await scenario(pool)

    asyncio.run(run_scenario())


def test_errors_propagate_and_the_worker_survives():
    async def check_errors(pool):
        pid = await pool.run_job(os.getpid)
        with pytest.raises(LatticeError) as refusal:
            await pool.run_job(ModelSpec, "forest")
        with pytest.raises(LatticeError) as defect:
            await pool.run_job(int, "record value")
        with pytest.raises(LatticeError) as outage:
            await pool.run_job(os.fstat, -1)

        assert refusal.value.code is ErrorCode.INVALID_REQUEST
        assert defect.value.code is ErrorCode.INTERNAL_ERROR
        assert outage.value.code is ErrorCode.UNAVAILABLE
        assert "record value" not in defect.value.message
        assert await pool.run_job(os.getpid) == pid
        assert await pool.run_job(os.getenv, "OPENBLAS_NUM_THREADS") == "1"

    run_with_pool(check_errors)


def test_large_valuation_runs_at_low_priority_and_blocks_no_other_buyer():
    async def run_beside_large_valuation(pool):
        niceness = await pool.run_for_buyer(
            "large", "task", os.nice, 0, validation_row_count=200_000
        )
        long_job = asyncio.create_task(
            pool.run_for_buyer("large", "task", time.sleep, 3_600, validation_row_count=200_000)
        )
        await asyncio.sleep(0)

        assert await pool.run_for_buyer("other", "other task", abs, -1) == 1
        assert (niceness, long_job.done()) == (19, False)
        long_job.cancel()

    run_with_pool(run_beside_large_valuation)


def test_job_is_rerun_after_its_worker_is_killed():
    async def kill_worker(pool):
        pid = await pool.run_job(os.getpid)
        os.kill(pid, signal.SIGSTOP)
        job = asyncio.create_task(pool.run_job(os.getpid))
        await asyncio.sleep(0.01)
        os.kill(pid, signal.SIGKILL)

        assert await job != pid

    run_with_pool(kill_worker)


def test_job_that_kills_every_worker_is_refused_and_the_pool_recovers():
    async def crash_workers(pool):
        with pytest.raises(WorkerCrashError) as error:
            await pool.run_job(os._exit, 1)

        assert error.value.code is ErrorCode.UNAVAILABLE
        assert await pool.run_job(abs, -3) == 3

    run_with_pool(crash_workers)


def test_cancelled_job_leaves_the_queue():
    async def cancel_job(pool):
        jobs = [asyncio.create_task(pool.run_job(time.sleep, 3600)) for _ in range(3)]
        await asyncio.sleep(0)
        assert pool.count_queued_jobs() >= 2

        for job in jobs:
            job.cancel()
        await asyncio.gather(*jobs, return_exceptions=True)

        assert pool.count_queued_jobs() == 0

    run_with_pool(cancel_job)


def test_jobs_that_wait_too_long_are_shed_except_a_buyers_last():
    async def queue_without_workers():
        pool = WorkerPool(worker_count=1, max_queue_seconds=0.01, metrics=NodeMetrics())
        jobs = [asyncio.create_task(pool.run_for_buyer("buyer", "task", abs, -1)) for _ in range(3)]
        shed = await asyncio.gather(*jobs[:2], return_exceptions=True)
        async with pool.start_workers():
            return [error.code for error in shed], await jobs[2]

    assert asyncio.run(queue_without_workers()) == ([ErrorCode.RATE_LIMITED] * 2, 1)


def test_admission_allows_half_the_delay_after_a_job_is_shed():
    async def shed_job():
        # The estimated delay behind one queued job is 0.05 s.
        pool = WorkerPool(worker_count=1, max_queue_seconds=0.08, metrics=NodeMetrics())
        jobs = [asyncio.create_task(pool.run_for_buyer("buyer", "task", abs, -1))]
        await asyncio.sleep(0)
        pool.check_admission("buyer", 1, 64)
        jobs.append(asyncio.create_task(pool.run_for_buyer("buyer", "task", abs, -1)))
        await asyncio.wait(jobs, return_when=asyncio.FIRST_COMPLETED)

        with pytest.raises(RateLimitError, match=r"limit 0\.04 s"):
            pool.check_admission("buyer", 1, 64)

    asyncio.run(shed_job())


def test_admission_limits_each_buyer_separately():
    pool = WorkerPool(worker_count=1, max_queue_seconds=5.0, metrics=NodeMetrics())
    with ExitStack() as stack:
        for _ in range(2):
            stack.enter_context(pool.admit_request("flood", max_pending_count=2))
        with pytest.raises(RateLimitError):
            stack.enter_context(pool.admit_request("flood", max_pending_count=2))
        stack.enter_context(pool.admit_request("other", max_pending_count=2))
    with pool.admit_request("flood", max_pending_count=1):
        pass


def test_busy_worker_exits_when_its_node_is_killed():
    command = [sys.executable, "-c", BUSY_NODE_PROGRAM]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as node:
        worker = psutil.Process(int(node.stdout.readline()))
        node.kill()

    def has_exited():
        try:
            return worker.status() == psutil.STATUS_ZOMBIE
        except psutil.NoSuchProcess:
            return True

    assert wait_until(has_exited, "the worker has exited")
