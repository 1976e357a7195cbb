"""A node logs JSON lines, and continues when they cannot be written."""

import json
import subprocess
import sys

import pytest

LOGGING_PROGRAM = """
import pickle, structlog
from lattice_exchange.exchange.main import _configure_logging
from lattice_exchange.exchange.workers.worker_process import _execute_request

_configure_logging("node-0")
structlog.get_logger().info("node_started")
try:
    raise OSError("no space left on device")
except OSError:
    structlog.get_logger().exception("request_failed")
print(pickle.loads(_execute_request(pickle.dumps((int, ("text",))))).code, flush=True)
"""


def run_program(log_file):
    command = [sys.executable, "-c", LOGGING_PROGRAM]
    return subprocess.run(command, stdout=subprocess.PIPE, stderr=log_file, text=True, check=False)


def test_each_event_is_one_json_line():
    lines = run_program(subprocess.PIPE).stderr.splitlines()

    started, failed = map(json.loads, lines[:2])
    assert (started["event"], started["node_id"]) == ("node_started", "node-0")
    assert "no space left on device" in failed["exception"]
    assert not lines[2].startswith("{")


def test_node_and_worker_continue_while_the_log_disk_is_full():
    with open("/dev/full", "w") as log_file:
        assert run_program(log_file).stdout == "internal_error\n"


SHORTAGE_PROGRAM = """
import asyncio, errno, pickle, structlog
from lattice_exchange.exchange.keyed_tasks import KeyedTasks
from lattice_exchange.exchange.main import _configure_logging
from lattice_exchange.exchange.workers.worker_process import _execute_request

def raise_error():
    raise {error}

async def fail_task():
    raise_error()

async def run_task():
    await asyncio.wait([KeyedTasks("name").start_task("key", fail_task)])

_configure_logging("node-0")
try:
    raise_error()
except Exception:
    structlog.get_logger().exception("periodic_call_failed")
asyncio.run(run_task())
outcome = pickle.loads(_execute_request(pickle.dumps((raise_error, ()))))
print(getattr(outcome, "code", "out_of_memory"))
"""
FAILED_START_PROGRAM = """
import asyncio
from lattice_exchange.exchange.main import _configure_logging
from lattice_exchange.exchange.metrics import NodeMetrics
from lattice_exchange.exchange.workers import fork_server, worker_pool

fork_server._SERVER_PROGRAM = {fault!r} + fork_server._SERVER_PROGRAM
worker_pool._RESTART_DELAY_SECONDS = 0.0

async def run_job():
    pool = worker_pool.WorkerPool(1, 5.0, NodeMetrics())
    async with pool.start_workers():
        (error,) = await asyncio.gather(pool.run_job(abs, -1), return_exceptions=True)
    print(error.code)

_configure_logging("node-0")
asyncio.run(run_job())
"""


def collect_events(program):
    """Return the output of `program`, and each line of its log as (event, exception)."""
    process = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True)
    assert "Traceback" not in process.stderr
    events = map(json.loads, process.stderr.splitlines())
    return process.stdout, [(event["event"], event["exception"]) for event in events]


@pytest.mark.parametrize(
    ("error", "cause", "code"),
    [
        ("OSError(errno.ENOSPC, 'text', 'path')", "No space left on device", "unavailable"),
        ("OSError(errno.ENOMEM, 'text')", "Cannot allocate memory", "unavailable"),
        ('RuntimeError("can\'t start new thread")', "Cannot start a thread", "unavailable"),
        ("MemoryError", "Cannot allocate memory", "out_of_memory"),
    ],
)
def test_shortage_is_logged_as_one_line_with_its_cause(error, cause, code):
    names = ["periodic_call_failed", "task_failed"]
    names += ["worker_call_failed"] * (code == "unavailable")

    output, events = collect_events(SHORTAGE_PROGRAM.format(error=error))

    assert (output, events) == (f"{code}\n", [(name, cause) for name in names])


@pytest.mark.parametrize(
    ("target", "error", "expected_event"),
    [
        ("os.fork", "OSError(12, '')", ("worker_fork_failed", "Cannot allocate memory")),
        ("threading.Thread.start", "MemoryError", ("worker_failed", "Cannot allocate memory")),
    ],
)
def test_worker_that_lacks_memory_to_start_logs_no_traceback(target, error, expected_event):
    fault = f"import os, threading, unittest.mock as m; {target} = m.Mock(side_effect={error}); "

    output, events = collect_events(FAILED_START_PROGRAM.format(fault=fault))

    assert output == "unavailable\n"
    assert {event for event in events if event[0] != "worker_start_failed"} == {expected_event}
    assert "worker_start_failed" in dict(events)
