"""The local cluster signals only its own processes, and leaves none of them behind."""

import os
import signal
import subprocess
import sys

import pytest

from lattice_exchange import LatticeError
from lattice_exchange.simulation.cluster import ProcessRecord, processes
from lattice_exchange.simulation.cluster.ports import reserve_port
from testing.waiting import wait_until

SLEEP = "import time; time.sleep(600)"
FORK_AND_SLEEP = f"import os; os.fork(); {SLEEP}"


@pytest.fixture
def record(tmp_path):
    record = ProcessRecord(
        role="seller",
        id="s0000",
        data_directory=str(tmp_path / "data"),
        config_file=str(tmp_path.resolve() / "config.toml"),
        log_file=str(tmp_path / "s0000.log"),
    )
    yield record
    processes.kill_processes([record])


def test_stop_also_ends_the_orphan_of_a_killed_process(record):
    processes.start_process(record, ["-c", FORK_AND_SLEEP], {})
    wait_until(lambda: len(processes.list_live_processes([record])) == 2, "the child starts")
    os.kill(record.pid, signal.SIGKILL)
    wait_until(lambda: len(processes.list_live_processes([record])) == 1, "the parent exits")
    (orphan,) = processes.list_live_processes([record])
    assert not processes.is_running(record)

    processes.stop_processes([record])

    assert not orphan.is_running() or orphan.status() == "zombie"


def test_process_in_a_symbolically_linked_directory_is_running(record, tmp_path):
    (tmp_path / "target").mkdir()
    (tmp_path / "link").symlink_to(tmp_path / "target")
    record.config_file = str(tmp_path / "link" / "config.toml")

    processes.start_process(record, ["-c", SLEEP], {})

    assert processes.is_running(record)


def test_unrelated_process_that_reuses_the_pid_is_not_signalled(record):
    with subprocess.Popen([sys.executable, "-c", SLEEP], start_new_session=True) as unrelated:
        try:
            record.pid = unrelated.pid

            processes.stop_processes([record])

            assert not processes.is_running(record)
            assert unrelated.poll() is None
        finally:
            unrelated.kill()


def test_reserved_port_is_not_handed_out_twice(monkeypatch):
    port = reserve_port()
    module_name = "lattice_exchange.simulation.cluster.ports"
    monkeypatch.setattr(f"{module_name}.PORT_RANGE", [port])
    monkeypatch.setattr(f"{module_name}.MAX_ATTEMPT_COUNT", 1)

    with pytest.raises(LatticeError, match="no free loopback port"):
        reserve_port()
