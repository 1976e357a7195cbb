"""A stopped worker process delays no audit until the timeout of its job."""

import asyncio
import os
import signal
import time

import psutil
import pytest

from lattice_exchange.exchange.errors import WorkerCrashError
from lattice_exchange.exchange.metrics import NodeMetrics
from lattice_exchange.exchange.workers import stall_watchdog
from lattice_exchange.exchange.workers.worker_pool import WorkerPool
from testing.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until
from tests.exchange.node.test_worker_pool import run_with_pool

REPLACEMENT_TIMEOUT_SECONDS = 15.0


def test_urgent_job_finishes_after_its_worker_is_stopped():
    async def stop_worker_and_run_job():
        pool = WorkerPool(1, 5.0, NodeMetrics())
        async with pool.start_workers():
            os.kill(await pool.run_urgent(os.getpid), signal.SIGSTOP)
            return await asyncio.wait_for(pool.run_urgent(abs, -1), REPLACEMENT_TIMEOUT_SECONDS)

    assert asyncio.run(stop_worker_and_run_job()) == 1


def test_stopped_fork_server_is_replaced():
    async def stop_server(pool):
        server_id = await pool.run_job(os.getppid)
        os.kill(server_id, signal.SIGSTOP)
        server = psutil.Process(server_id)
        await asyncio.to_thread(wait_until, lambda: server.status() == "stopped", "it has stopped")

        job = pool.run_upload_job("buyer", os.getppid)

        assert await asyncio.wait_for(job, DEFAULT_TIMEOUT_SECONDS) != server_id

    run_with_pool(stop_server)


def test_job_that_hangs_fails_with_that_cause_and_a_busy_one_finishes(monkeypatch):
    busy_program = "import time\nwhile time.process_time() < 0.5: pass"

    async def run_jobs(pool):
        await pool.run_job(os.getpid)
        monkeypatch.setattr(stall_watchdog, "CHECK_INTERVAL_SECONDS", 0.05)

        await pool.run_job(exec, busy_program)
        with pytest.raises(WorkerCrashError, match="hung without using CPU time"):
            await asyncio.wait_for(pool.run_job(time.sleep, 3_600), DEFAULT_TIMEOUT_SECONDS)

    run_with_pool(run_jobs)
