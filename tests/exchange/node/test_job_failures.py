"""A valuation job ends or moves to another node, with a true cause and a bounded cost."""

import asyncio
import errno
import os
from contextlib import AsyncExitStack
from functools import partial
from unittest.mock import AsyncMock, Mock

import pytest

from lattice_exchange.exchange.errors import RateLimitError
from lattice_exchange.exchange.metrics import NodeMetrics
from lattice_exchange.exchange.quotes import valuation_jobs
from lattice_exchange.exchange.workers import worker_pool
from lattice_exchange.exchange.workers.worker_process import WorkerSetup
from lattice_exchange.protocol.api_operator import Quota
from lattice_exchange.protocol.api_quotes import RankingRequest, ValuationJobRequest
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.leases import LeaseManager
from lattice_exchange.store.sqlite import SqliteStore
from tests.exchange.node.test_worker_pool import run_large_job
from tests.exchange.node.test_worker_recovery import run_with_timeout


def run_with_store(tmp_path, scenario):
    """Run `scenario(store, start_node)`. A node uses the given `rank_sellers`."""

    async def run_scenario():
        async with AsyncExitStack() as stack:
            store = await SqliteStore.open(tmp_path / "store.db")
            stack.push_async_callback(store.close)

            def start_node(rank_sellers):
                quotes = AsyncMock(rank_sellers=rank_sellers)
                quotes.directory.get_quota = Mock(return_value=Quota())
                leases = LeaseManager(store, f"node-{id(quotes)}")
                node = valuation_jobs.ValuationJobService(store, leases, quotes, AsyncMock())
                stack.push_async_callback(node.close)
                return node

            await scenario(store, start_node)

    run_with_timeout(run_scenario())


async def submit_job(node, key="key", buyer_id="buyer"):
    return await node.submit_job(buyer_id, ValuationJobRequest(key, ranking=RankingRequest("task")))


async def resume_until(node, job, predicate):
    while not predicate(job := await node.get_job("buyer", job.job_id)):
        await node.resume_jobs(bool)
        await asyncio.sleep(0.01)
    return job


def test_job_moves_from_a_node_whose_workers_cannot_start(tmp_path, monkeypatch):
    monkeypatch.setattr(worker_pool, "_RESTART_DELAY_SECONDS", 0.05)

    async def move_job(_, start_node):
        pool = worker_pool.WorkerPool(2, 5.0, NodeMetrics())
        impaired = start_node(partial(pool.run_for_buyer, "buyer", "task", max))
        job = await submit_job(impaired)
        await resume_until(impaired, job, lambda _: pool.count_queued_jobs())
        async with pool.supervise_workers(AsyncMock(side_effect=OSError)):
            waiting = await resume_until(impaired, job, lambda job: job.error)
            with pytest.raises(LatticeError, match="cannot start a worker"):
                await pool.run_job(abs, -1)
            healthy = start_node(AsyncMock(return_value=None))
            finished = await resume_until(healthy, job, lambda job: job.status != "pending")

        assert (waiting.status, waiting.error.code) == ("pending", ErrorCode.UNAVAILABLE)
        assert "cannot start a worker" in waiting.error.message
        assert (finished.status, finished.error) == ("succeeded", None)

    run_with_store(tmp_path, move_job)


@pytest.mark.parametrize(
    ("error", "expected_cause"),
    [(OSError(errno.ENOSPC, "No space left"), "No space left"), (MemoryError(), "MemoryError")],
)
def test_shortage_backs_off_and_ends_the_job_after_a_day(
    tmp_path, monkeypatch, error, expected_cause
):
    monkeypatch.setattr(valuation_jobs, "_MIN_BACKOFF_SECONDS", 3_600)
    monkeypatch.setattr(valuation_jobs, "_MAX_BACKOFF_SECONDS", 3_600)

    async def fail_job(_, start_node):
        node = start_node(rank_sellers := AsyncMock(side_effect=error))
        job = await resume_until(node, await submit_job(node), lambda job: job.error)
        for _ in range(20):
            await node.resume_jobs(bool)
            await asyncio.sleep(0.01)
        assert (job.status, rank_sellers.call_count) == ("pending", 1)

        monkeypatch.setattr(valuation_jobs, "MAX_OUTAGE_SECONDS", -1.0)
        failed = await resume_until(
            start_node(rank_sellers), job, lambda job: job.status != "pending"
        )

        assert (failed.status, failed.error) == ("failed", job.error)
        assert expected_cause in failed.error.message

    run_with_store(tmp_path, fail_job)


def test_repeated_unexpected_exception_fails_the_job(tmp_path):
    async def fail_job(_, start_node):
        node = start_node(rank_sellers := AsyncMock(side_effect=KeyError("record value")))

        job = await resume_until(node, await submit_job(node), lambda job: job.status != "pending")

        assert (job.status, job.error.code) == ("failed", ErrorCode.INTERNAL_ERROR)
        assert rank_sellers.call_count == 2
        assert "record value" not in job.error.message

    run_with_store(tmp_path, fail_job)


def test_backlog_holds_few_leases_and_is_shared_between_buyers(tmp_path, monkeypatch):
    monkeypatch.setattr(valuation_jobs, "MAX_PENDING_FAST_JOB_COUNT", 40)

    async def submit_backlog(store, start_node):
        is_released = asyncio.Event()

        async def rank_sellers(*_):
            await is_released.wait()

        node = start_node(rank_sellers)
        jobs = [await submit_job(node, str(index)) for index in range(40)]
        await node.resume_jobs(bool)

        assert len(await store.scan_documents("lease/")) <= valuation_jobs.MIN_FAST_SLOT_COUNT
        with pytest.raises(RateLimitError, match="the market has 40 unfinished jobs"):
            await submit_job(node, "refused")
        assert (await submit_job(node, buyer_id="other")).status == "pending"
        is_released.set()
        for job in jobs:
            await resume_until(node, job, lambda job: job.status == "succeeded")

    run_with_store(tmp_path, submit_backlog)


def exit_with_large_cache(*descriptors):
    if descriptors and os.fstat(descriptors[0]).st_size > 2**24:
        os._exit(1)


def exit_with_any_cache(*descriptors):
    if descriptors:
        os._exit(1)


@pytest.mark.parametrize(
    ("set_up_worker", "expected_code"),
    [
        (exit_with_large_cache, ErrorCode.LIMIT_EXCEEDED),
        (exit_with_any_cache, ErrorCode.UNAVAILABLE),
    ],
)
def test_exit_during_setup_is_the_jobs_fault_only_if_a_small_worker_starts(
    monkeypatch, pytestconfig, set_up_worker, expected_code
):
    monkeypatch.setenv("PYTHONPATH", str(pytestconfig.rootpath))

    async def run_job():
        pool = worker_pool.WorkerPool(1, 5.0, NodeMetrics())
        async with pool.start_workers(WorkerSetup(set_up_worker)):
            await run_large_job(pool, abs, -1)

    with pytest.raises(LatticeError) as error:
        run_with_timeout(run_job())

    assert error.value.code is expected_code
