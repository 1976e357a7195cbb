"""The loss of workers stops no node and blames no job, unless that job caused it."""

import asyncio
import errno
import os
import signal
from unittest.mock import AsyncMock, Mock

import psutil

from lattice_exchange.exchange.errors import WorkerCrashError
from lattice_exchange.exchange.metrics import NodeMetrics
from lattice_exchange.exchange.quotes.valuation_jobs import ValuationJobService
from lattice_exchange.exchange.workers.fork_server import ForkServer
from lattice_exchange.exchange.workers.worker_pool import WorkerPool
from lattice_exchange.protocol.api_operator import Quota
from lattice_exchange.protocol.api_quotes import RankingRequest, ValuationJobRequest
from lattice_exchange.store.leases import LeaseManager
from lattice_exchange.store.sqlite import SqliteStore
from testing.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until


def run_with_timeout(coroutine):
    return asyncio.run(asyncio.wait_for(coroutine, DEFAULT_TIMEOUT_SECONDS))


def test_worker_is_started_again_after_an_os_error(monkeypatch):
    errors, start_worker = [OSError(errno.EMFILE, "no descriptor")], ForkServer.start_worker

    async def fail_once(*arguments):
        if errors:
            raise errors.pop()
        return await start_worker(*arguments)

    async def run_job():
        pool = WorkerPool(1, 5.0, NodeMetrics())
        async with pool.start_workers():
            return await pool.run_job(abs, -1)

    monkeypatch.setattr(ForkServer, "start_worker", fail_once)

    assert run_with_timeout(run_job()) == 1


def test_workers_that_died_while_idle_are_not_counted_as_crashes():
    async def kill_workers_and_run_job():
        pool, process_ids = WorkerPool(4, 5.0, NodeMetrics()), set()
        async with pool.start_workers():
            while len(process_ids) < 4:
                jobs = (pool.run_urgent(os.getpid) for _ in range(4))
                process_ids.update(await asyncio.gather(*jobs))
            for process_id in process_ids:
                os.kill(process_id, signal.SIGKILL)
            await asyncio.to_thread(
                wait_until, lambda: not any(map(psutil.pid_exists, process_ids)), "all have exited"
            )
            return await pool.run_job(abs, -1)

    assert run_with_timeout(kill_workers_and_run_job()) == 1


def test_valuation_job_that_crashes_workers_fails_once_with_that_cause(tmp_path):
    quotes = AsyncMock()
    quotes.directory.get_quota = Mock(return_value=Quota())
    quotes.rank_sellers.side_effect = WorkerCrashError("a worker exited")

    async def run_job():
        store = await SqliteStore.open(tmp_path / "store.db")
        service = ValuationJobService(store, LeaseManager(store, "node"), quotes, AsyncMock())
        request = ValuationJobRequest(idempotency_key="key", ranking=RankingRequest("task"))
        job = await service.submit_job("buyer", request)
        while quotes.rank_sellers.call_count < 10 and job.status == "pending":
            await service.resume_jobs(bool)
            await asyncio.sleep(0.01)
            job = await service.get_job("buyer", job.job_id)
        await service.close()
        await store.close()
        return job

    job = run_with_timeout(run_job())

    assert (job.status, quotes.rank_sellers.call_count) == ("failed", 1)
    assert "a worker exited" in job.error.message
