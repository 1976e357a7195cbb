"""Starting, finding and stopping the processes of a local cluster.

Each process leads its own session and works in the directory of its configuration file. The
session finds its descendants after it dies, and the directory tells it from a process that reuses
its PID.
"""

import os
import signal
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

import psutil

from lattice_exchange.exchange.archiver_process import ARCHIVER_MODULE
from lattice_exchange.simulation.cluster.state import ProcessRecord, ProcessRole

ROLE_MODULES: dict[ProcessRole, str] = {
    "exchange": "lattice_exchange.exchange",
    "replica": "lattice_exchange.store.replication",
    "seller": "lattice_exchange.seller",
}
SHUTDOWN_TIMEOUT_SECONDS = 15.0
POLL_INTERVAL_SECONDS = 0.05
LOG_TAIL_LINE_COUNT = 15

_SINGLE_THREAD_ENVIRONMENT = {"OPENBLAS_NUM_THREADS": "1", "OMP_NUM_THREADS": "1"}
# Referenced until they exit, so that they can be reaped.
_children: list[subprocess.Popen[bytes]] = []


def start_process(
    record: ProcessRecord, command: Sequence[str] | None, environment: Mapping[str, str]
) -> None:
    """Start a detached process for `record`, and set `record.pid`."""
    arguments = command or ("-P", "-m", ROLE_MODULES[record.role])
    with open(record.log_file, "ab") as log_file:
        child = subprocess.Popen(
            [sys.executable, *arguments, record.config_file],
            cwd=Path(record.config_file).parent,
            env=_build_environment(environment),
            stdin=subprocess.DEVNULL,
            stdout=log_file,
            stderr=log_file,
            start_new_session=True,
        )
    _children.append(child)
    record.pid = child.pid


def is_running(record: ProcessRecord) -> bool:
    """Return whether the process of `record` exists. A paused process counts as running."""
    return record.pid is not None and _is_in_directory(record.pid, record)


def is_paused(record: ProcessRecord) -> bool:
    """Return whether the process of `record` was stopped by SIGSTOP."""
    try:
        return psutil.Process(record.pid).status() == psutil.STATUS_STOPPED
    except psutil.Error:
        return False


def list_live_processes(records: Iterable[ProcessRecord]) -> list[psutil.Process]:
    """Return the processes of `records` with their descendants, including orphans."""
    members_by_session = defaultdict(list)
    for process in psutil.process_iter():
        with suppress(OSError):
            members_by_session[os.getsid(process.pid)].append(process)
    sessions = [(record, members_by_session[record.pid]) for record in records if record.pid]
    return [
        member
        for record, members in sessions
        if any(_is_in_directory(member.pid, record) for member in members)
        for member in members
        if _is_alive(member)
    ]


def list_archivers(records: Iterable[ProcessRecord]) -> list[psutil.Process]:
    """Return the archivers that the nodes among `records` have started."""
    archivers = []
    for process in list_live_processes(records):
        with suppress(psutil.Error):
            archivers += [process] * (ARCHIVER_MODULE in process.cmdline())
    return archivers


def stop_processes(records: Sequence[ProcessRecord]) -> None:
    """Send SIGTERM to the processes of `records`, then kill whatever outlasts the timeout."""
    leaders = [process for record in records if (process := _find_leader(record))]
    _send_signal(leaders, signal.SIGTERM)
    _send_signal(list_live_processes(records), signal.SIGCONT)
    deadline = time.monotonic() + SHUTDOWN_TIMEOUT_SECONDS
    while any(map(_is_alive, leaders)) and time.monotonic() < deadline:
        time.sleep(POLL_INTERVAL_SECONDS)
    kill_processes(records)


def kill_processes(records: Sequence[ProcessRecord]) -> None:
    """Send SIGKILL to the processes of `records` and their descendants, and wait for their exit."""
    while processes := list_live_processes(records):
        _send_signal(processes, signal.SIGKILL)
        while any(map(_is_alive, processes)):
            time.sleep(POLL_INTERVAL_SECONDS)
    _children[:] = [child for child in _children if child.poll() is None]


@contextmanager
def stop_cluster_on_crash(state_directory: Path) -> Iterator[None]:
    """Run `lattice cluster down` if this process is killed while the context is open."""
    # The watchdog reads a pipe that only this process holds, so the read ends when it dies.
    script = 'read -r _; exec "$0" -m lattice_exchange cluster down --state "$1"'
    with subprocess.Popen(
        ["sh", "-c", script, sys.executable, state_directory],
        stdin=subprocess.PIPE,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
        start_new_session=True,
    ) as watchdog:
        try:
            yield
        finally:
            watchdog.kill()


def read_log_tail(record: ProcessRecord, line_count: int = LOG_TAIL_LINE_COUNT) -> str:
    """Return the last `line_count` lines of the log of `record`."""
    return "\n".join(Path(record.log_file).read_text(errors="replace").splitlines()[-line_count:])


def _build_environment(overrides: Mapping[str, str]) -> dict[str, str]:
    environment = {**os.environ, **_SINGLE_THREAD_ENVIRONMENT, **overrides}
    if python_path := environment.get("PYTHONPATH"):  # The process has another working directory.
        entries = map(os.path.abspath, python_path.split(os.pathsep))
        environment["PYTHONPATH"] = os.pathsep.join(entries)
    return environment


def _find_leader(record: ProcessRecord) -> psutil.Process | None:
    try:
        return psutil.Process(record.pid) if is_running(record) else None
    except psutil.NoSuchProcess:
        return None


def _is_in_directory(pid: int, record: ProcessRecord) -> bool:
    try:
        return psutil.Process(pid).cwd() == str(Path(record.config_file).parent.resolve())
    except psutil.Error:
        return False


def _is_alive(process: psutil.Process) -> bool:
    try:
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


def _send_signal(processes: Iterable[psutil.Process], signal_number: signal.Signals) -> None:
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.send_signal(signal_number)
