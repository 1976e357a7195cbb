"""The pool with real worker processes."""

import asyncio
import errno
import operator
import os
import signal
import subprocess
import sys
import time
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from unittest.mock import Mock

import psutil
import pytest

from lattice_exchange.client.network.messages import RETRYABLE_CODES
from lattice_exchange.exchange.errors import RateLimitError, WorkerCrashError
from lattice_exchange.exchange.metrics import NodeMetrics
from lattice_exchange.exchange.workers import worker_pool, worker_process
from lattice_exchange.exchange.workers.shared_cache import create_cache_memory
from lattice_exchange.exchange.workers.worker_pool import WorkerPool
from lattice_exchange.exchange.workers.worker_process import WorkerSetup
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.specs import ModelSpec
from testing.waiting import wait_until

BUSY_NODE_PROGRAM = """
import asyncio, os, time
from lattice_exchange.exchange.workers.fork_server import ForkServer

async def start_long_call():
    server = ForkServer(os.getpid)
    worker = await server.start_worker((), 0)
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


def test_task_counts_as_valued_after_its_first_success():
    async def value_task(pool):
        with pytest.raises(LatticeError):
            await pool.run_for_buyer("buyer", "task", os.fstat, -1)
        assert not pool.has_valued_task("task")

        await pool.run_for_buyer("buyer", "task", os.getpid)

        assert pool.has_valued_task("task")
        assert not pool.has_valued_task("other")

    run_with_pool(value_task)


@pytest.mark.parametrize("has_waiting_job", [False, True])
def test_abandoned_valuation_keeps_its_worker_only_while_no_job_waits(
    tmp_path, monkeypatch, has_waiting_job
):
    async def abandon_job(pool):
        pid = await pool.run_job(os.getpid)
        script = f"touch started; until [ -e released ]; do sleep 0.05; done; touch {pid}"
        run_script = partial(subprocess.run, script, shell=True, cwd=tmp_path)
        call = asyncio.create_task(pool.run_for_buyer("buyer", "task", operator.call, run_script))
        await asyncio.to_thread(wait_until, (tmp_path / "started").exists, "the job has started")
        call.cancel()
        try:
            if has_waiting_job:
                assert await pool.run_job(os.getpid) != pid
            await asyncio.sleep(0.1)
        finally:
            (tmp_path / "released").touch()
        await asyncio.to_thread(wait_until, (tmp_path / str(pid)).exists, "the script has ended")
        monkeypatch.setattr(worker_pool, "_ABANDONED_JOB_SECONDS", 3_600)
        await asyncio.sleep(0.1)

        assert (await pool.run_job(os.getpid) != pid) == has_waiting_job

    monkeypatch.setattr(worker_pool, "_ABANDONED_JOB_SECONDS", 0.01)
    run_with_pool(abandon_job)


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


def test_worker_that_exits_without_a_free_file_descriptor_is_replaced(monkeypatch):
    """Before it sends a signal, psutil opens a file to detect a reused PID."""

    async def replace_worker(pool):
        pid = await pool.run_job(os.getpid)
        kill_process = Mock(side_effect=OSError(errno.EMFILE, "Too many open files"))
        monkeypatch.setattr(psutil.Process, "kill", kill_process)
        os.kill(pid, signal.SIGKILL)

        assert await asyncio.wait_for(pool.run_job(os.getpid), 60) != pid
        assert kill_process.called

    run_with_pool(replace_worker)


def run_large_job(pool, function, *arguments, task_key="task"):
    return pool.run_for_buyer("large", task_key, function, *arguments, validation_row_count=25_000)


def has_exited(process):
    try:
        return not process.is_running() or process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


def test_large_valuation_runs_at_low_priority_and_blocks_no_other_buyer():
    async def run_beside_large_valuation(pool):
        niceness = await run_large_job(pool, os.nice, 0)
        long_job = asyncio.create_task(run_large_job(pool, time.sleep, 3_600))
        await asyncio.sleep(0)

        assert await pool.run_for_buyer("other", "other task", abs, -1) == 1
        assert (niceness, long_job.done()) == (19, False)
        long_job.cancel()

    run_with_pool(run_beside_large_valuation)


@pytest.mark.parametrize("is_large", [False, True])
def test_uploads_of_one_buyer_block_no_other_work(is_large):
    async def run_beside_uploads(pool):
        run_job = partial(pool.run_upload_job, "flood", is_large=is_large)
        niceness = await run_job(os.nice, 0)
        uploads = [asyncio.create_task(run_job(time.sleep, 3_600)) for _ in range(4)]
        await asyncio.sleep(0)

        assert await pool.run_for_buyer("flood", "task", abs, -1) == 1
        assert await pool.run_upload_job("flood", abs, -1, priority="restoration") == 1
        assert await pool.run_upload_job("other", abs, -1) == 1
        assert await pool.run_upload_job("other", abs, -1, is_large=True) == 1
        assert niceness == (19 if is_large else min(await pool.run_job(os.nice, 0) + 5, 19))
        assert [upload.cancel() for upload in uploads] == [True] * 4
        await asyncio.wait(uploads)

    run_with_pool(run_beside_uploads)


def test_only_a_large_upload_job_has_the_longer_time_limit(monkeypatch):
    monkeypatch.setattr(
        "lattice_exchange.exchange.workers.worker_pool.LARGE_UPLOAD_TIMEOUT_SECONDS", 0.05
    )

    async def run_slow_jobs(pool):
        await pool.run_upload_job("buyer", time.sleep, 0.2)
        with pytest.raises(LatticeError, match=r"time limit of 0\.05 s"):
            await pool.run_upload_job("buyer", time.sleep, 3_600, is_large=True)

    run_with_pool(run_slow_jobs)


def test_upload_does_not_wait_for_valuations_and_replaces_its_killed_worker():
    async def run_beside_valuation(pool):
        valuation = asyncio.create_task(pool.run_for_buyer("buyer", "task", time.sleep, 3_600))
        process_id = await pool.run_upload_job("buyer", os.getpid)
        assert await pool.run_upload_job("other", os.getpid) == process_id

        os.kill(process_id, signal.SIGKILL)

        assert await pool.run_upload_job("buyer", os.getpid) != process_id
        assert valuation.cancel()

    run_with_pool(run_beside_valuation)


def test_worker_of_a_large_task_ends_with_an_abandoned_job_or_for_another_task():
    async def replace_workers(pool):
        first = psutil.Process(await run_large_job(pool, os.getpid))
        assert await run_large_job(pool, os.getpid) == first.pid
        long_job = asyncio.create_task(run_large_job(pool, time.sleep, 3_600))
        await asyncio.sleep(0)

        long_job.cancel()
        second = psutil.Process(await run_large_job(pool, os.getpid))
        await run_large_job(pool, os.getpid, task_key="other task")

        assert wait_until(lambda: has_exited(first) and has_exited(second), "both have exited")

    run_with_pool(replace_workers)


def test_large_task_cannot_evict_from_the_shared_result_cache():
    def list_cache_inodes(process_id):
        links = Path(f"/proc/{process_id}/fd").iterdir()
        return [link.stat().st_ino for link in links if "lattice-results" in os.readlink(link)]

    async def compare_caches():
        pool = WorkerPool(worker_count=1, max_queue_seconds=5.0, metrics=NodeMetrics())
        async with pool.start_workers(WorkerSetup(os.fstat, (memory.fileno(),))):
            (regular_inode,) = list_cache_inodes(await pool.run_job(os.getpid))
            (large_inode,) = list_cache_inodes(await run_large_job(pool, os.getpid))
        assert os.fstat(memory.fileno()).st_ino == regular_inode != large_inode

    with create_cache_memory(2**20) as memory:
        asyncio.run(compare_caches())


def test_worker_is_replaced_after_the_fork_server_is_killed_too():
    async def kill_both(pool):
        worker_id, server_id = await pool.run_job(os.getpid), await pool.run_job(os.getppid)
        os.kill(server_id, signal.SIGKILL)
        assert await pool.run_job(os.getpid) == worker_id

        os.kill(worker_id, signal.SIGKILL)

        assert await pool.run_job(os.getppid) not in (server_id, os.getpid())

    run_with_pool(kill_both)


def test_job_is_rerun_after_its_worker_is_killed():
    async def kill_worker(pool):
        pid = await pool.run_job(os.getpid)
        os.kill(pid, signal.SIGSTOP)
        job = asyncio.create_task(pool.run_job(os.getpid))
        await asyncio.sleep(0.01)
        os.kill(pid, signal.SIGKILL)

        assert await job != pid

    run_with_pool(kill_worker)


@pytest.mark.parametrize(
    ("statement", "expected_cause", "expected_attempt_count"),
    [
        ("bytearray(2**60)", "exhausted a worker's memory", 1),
        ("vmstat.write_text('oom_kill 8'); os._exit(1)", "exhausted a worker's memory", 1),
        ("os._exit(1)", "ended 2 workers in a row", 2),
    ],
    ids=["allocation_failure", "oom_kill", "other_exit"],
)
def test_job_that_ends_its_worker_fails_with_the_cause_and_the_pool_recovers(
    tmp_path, monkeypatch, statement, expected_cause, expected_attempt_count
):
    paths = {"vmstat": tmp_path / "vmstat", "attempts": tmp_path / "attempts"}
    monkeypatch.setattr(worker_process, "_VMSTAT_PATH", paths["vmstat"])
    program = f"import os; attempts.write_text(attempts.read_text() + '.'); {statement}"

    async def crash_workers(pool):
        for run_job in (pool.run_job, partial(run_large_job, pool)):
            paths["vmstat"].write_text("oom_kill 7")
            paths["attempts"].write_text("")
            worker_process._read_recent_oom_kill_count.cache_clear()

            with pytest.raises(WorkerCrashError, match=expected_cause) as error:
                await run_job(exec, program, paths)

            assert error.value.code not in RETRYABLE_CODES
            assert len(paths["attempts"].read_text()) == expected_attempt_count
            assert await run_job(abs, -3) == 3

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

    assert wait_until(lambda: has_exited(worker), "the worker has exited")
