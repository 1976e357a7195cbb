"""A stopped worker process delays no audit until the timeout of its job."""

import asyncio
import os
import signal

import pytest

from lattice_exchange.exchange.metrics import NodeMetrics
from lattice_exchange.exchange.workers.worker_pool import WorkerPool

REPLACEMENT_TIMEOUT_SECONDS = 15.0


@pytest.mark.xfail(raises=TimeoutError, strict=True, reason="workers have no liveness check")
def test_urgent_job_finishes_after_its_worker_is_stopped():
    async def stop_worker_and_run_job():
        pool = WorkerPool(1, 5.0, NodeMetrics())
        async with pool.start_workers():
            os.kill(await pool.run_urgent(os.getpid), signal.SIGSTOP)
            return await asyncio.wait_for(pool.run_urgent(abs, -1), REPLACEMENT_TIMEOUT_SECONDS)

    assert asyncio.run(stop_worker_and_run_job()) == 1
