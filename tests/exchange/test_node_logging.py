"""A node logs JSON lines, and continues when they cannot be written."""

import json
import subprocess
import sys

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
