"""A timeout is the job's fault only if its worker had CPU time."""

import asyncio
import itertools
import time
from contextlib import asynccontextmanager
from unittest.mock import Mock

import psutil
import pytest

from lattice_exchange.exchange.workers import stall_watchdog
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from tests.exchange.node.test_worker_pool import run_with_pool

CHECK_INTERVAL_SECONDS = 0.01


@pytest.mark.parametrize(
    ("cpu_share", "expected_code", "expected_cause"),
    [(0.1, ErrorCode.UNAVAILABLE, "too busy"), (0.9, ErrorCode.LIMIT_EXCEEDED, "fewer rows")],
)
def test_timeout_names_the_node_or_the_job(monkeypatch, cpu_share, expected_code, expected_cause):
    monkeypatch.setattr(stall_watchdog, "CHECK_INTERVAL_SECONDS", CHECK_INTERVAL_SECONDS)
    monkeypatch.setattr(stall_watchdog, "MAX_BLOCKED_CHECK_COUNT", 10**9)
    cpu_seconds = itertools.count(step=cpu_share * CHECK_INTERVAL_SECONDS)

    async def run_job(pool):
        @asynccontextmanager
        async def acquire_worker():
            """Yield a runnable worker with `cpu_share`, whose call times out after three checks."""
            check_counts, timeouts = itertools.count(1), []

            def get_status():
                if next(check_counts) == 3:
                    timeouts[0].reschedule(0.0)
                return psutil.STATUS_RUNNING

            def create_timeout(delay_seconds):
                timeouts.append(asyncio.timeouts.timeout(delay_seconds))
                return timeouts[-1]

            async with pool._idle_priority_workers.acquire_worker("buyer", None, 16) as worker:
                with monkeypatch.context() as patch:
                    patch.setattr(asyncio, "timeout", create_timeout)
                    patch.setattr(psutil.Process, "status", lambda _: get_status())
                    patch.setattr(
                        psutil.Process,
                        "cpu_times",
                        lambda _: Mock(user=next(cpu_seconds), system=0.0),
                    )
                    yield worker

        with pytest.raises(LatticeError, match=expected_cause) as error:
            await pool._run_separately("idle_", acquire_worker, time.sleep, (3_600,))

        assert error.value.code is expected_code

    run_with_pool(run_job)
