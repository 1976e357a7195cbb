"""Configures, starts and stops a host's processes with the commands of the deployment guide."""

import json
import os
import subprocess
import sys
import time
from collections.abc import Callable, Sequence
from pathlib import Path

import msgspec

from benchmarks.load.harness.setup import DATABASE_PORT, SETUP_FILE_NAME, Host, Setup
from lattice_exchange import __version__
from lattice_exchange.simulation.cluster import processes

_REPOSITORY_ROOT = Path(__file__).parents[3]
_POLL_INTERVAL_SECONDS = 1.0
# The nodes of later releases run their own.
_NEEDS_ARCHIVER = __version__ == "0.5.0"


class Process(msgspec.Struct, kw_only=True):
    """One detached process, with the attributes that `simulation.cluster.processes` reads.

    Attributes:
        arguments: Those of the interpreter, before `config_file`.
    """

    role: str
    id: str
    arguments: list[str]
    config_file: str
    log_file: str
    pid: int | None = None


def run_lattice(*arguments: object) -> dict:
    """Run a command of the measured release, and return its JSON result."""
    command = [sys.executable, "-P", "-m", "lattice_exchange", *map(str, arguments), "--json"]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    if result.returncode:
        raise RuntimeError(f"`lattice {arguments[0]} {arguments[1]}` failed: {result.stderr}")
    return json.loads(result.stdout or "{}")


def provision_market(directory: Path, setup: Setup) -> None:
    """Write the keys and the configurations of all servers, with default settings."""
    directory.mkdir(parents=True)
    layout, api_urls = setup.layout, []
    archive = layout.archive or directory / "archive"
    addresses = [f"{name}:{DATABASE_PORT}" for name in layout.replica_hosts]
    store = run_lattice("replica", "provision", "--directory", directory / "store", *addresses)
    for index, name in enumerate(layout.node_hosts):
        node = run_lattice(
            *("exchange", "init", f"node-{index}", "--directory", directory, "--host", name),
            *("--store", store["store_config_file"], "--archive", archive),
            *("--workers", layout.worker_count, "--failure-domain", name),
        )
        api_urls += node.get("buyer_api_urls") or [node["api_url"]]
    setup = msgspec.structs.replace(setup, api_urls=api_urls)
    (directory / SETUP_FILE_NAME).write_bytes(msgspec.json.format(msgspec.json.encode(setup)))


def start_servers(host: Host) -> None:
    """Start this host's sampler, replicas and nodes. Create the replica set if new."""
    layout, is_new = host.setup.layout, not host.own_directory.exists()
    host.own_directory.mkdir(parents=True, exist_ok=True)
    host.results_directory.mkdir(exist_ok=True)
    start_harness_process(host, "sampler")
    replica_files = [host.directory / f"store/replica-{x}/replica.toml" for x in range(3)]
    for index, name in enumerate(layout.replica_hosts):
        if host.is_named(name):
            _start_command(host, "replica", f"replica-{index}", "replica run", replica_files[index])
    if is_new and host.is_named(layout.replica_hosts[0]):
        run_lattice("replica", "init", "--config", replica_files[0])
    for index, name in enumerate(layout.node_hosts):
        if host.is_named(name):
            config_file = host.directory / f"nodes/node-{index}/config.toml"
            _start_command(host, "exchange", f"node-{index}", "exchange run", config_file)
    if _NEEDS_ARCHIVER and host.is_first_driver:
        config_file = host.directory / "nodes/node-0/config.toml"
        _start_command(host, "archiver", "archiver", "ledger archive", config_file)


def start_seller(host: Host, seller_id: str) -> None:
    """Start a seller that has joined, unless it is running."""
    _start_command(host, "seller", seller_id, "seller run", host.get_seller_config_file(seller_id))


def start_harness_process(host: Host, module_name: str) -> None:
    """Start a module of this package, which gets the host's name and the setup file."""
    arguments = ["-m", f"{__package__}.{module_name}", host.name]
    _start_process(host, "harness", module_name, arguments, host.directory / SETUP_FILE_NAME)


def load_own_host() -> Host:
    """Return the host of a process that `start_harness_process` started."""
    return Host(Path(sys.argv[2]).parent, sys.argv[1])


def list_processes(host: Host, *roles: str) -> list[Process]:
    """Return the processes of `roles`, by default of all, that were ever started on this host."""
    files = sorted(host.own_directory.glob("*.process"))
    records = (msgspec.json.decode(file.read_bytes(), type=Process) for file in files)
    return [record for record in records if not roles or record.role in roles]


def get_process(host: Host, process_id: str) -> Process:
    """Return a process that was started on this host."""
    content = (host.own_directory / f"{process_id}.process").read_bytes()
    return msgspec.json.decode(content, type=Process)


def restart_process(host: Host, record: Process) -> None:
    """Start `record` again, unless it is running."""
    _start_process(host, record.role, record.id, record.arguments, Path(record.config_file))


def stop_host(host: Host) -> None:
    """Stop this host's processes. Nodes release their leases, so the store outlives them."""
    for roles in (["harness"], ["seller", "exchange"], ["archiver"], ["replica"]):
        processes.stop_processes(list_processes(host, *roles))


def wait_until(host: Host, condition: Callable[[], object], timeout_seconds: float) -> None:
    """Poll `condition`. Fail as soon as one of this host's servers has exited."""
    deadline, servers = time.monotonic() + timeout_seconds, ("replica", "exchange")
    while not condition():
        for record in list_processes(host, *servers):
            if not processes.is_running(record):
                raise RuntimeError(f"{record.id} exited:\n{processes.read_log_tail(record)}")
        if time.monotonic() > deadline:
            raise TimeoutError(f"`{condition.__name__}` is false after {timeout_seconds=}")
        time.sleep(_POLL_INTERVAL_SECONDS)


def _start_command(host: Host, role: str, process_id: str, command: str, config_file: Path) -> None:
    arguments = ["-P", "-m", "lattice_exchange", *command.split(), "--config"]
    _start_process(host, role, process_id, arguments, config_file)


def _start_process(
    host: Host, role: str, process_id: str, arguments: Sequence[str], config_file: Path
) -> None:
    state_file = host.own_directory / f"{process_id}.process"
    if state_file.exists():
        if processes.is_running(previous := get_process(host, process_id)):
            return
        processes.kill_processes([previous])  # Orphaned children may still hold files or ports.
    record = Process(
        role=role,
        id=process_id,
        arguments=list(arguments),
        config_file=str(config_file),
        log_file=str(state_file.with_suffix(".log")),
    )
    python_paths = filter(None, [str(_REPOSITORY_ROOT), os.environ.get("PYTHONPATH")])
    processes.start_process(record, arguments, {"PYTHONPATH": os.pathsep.join(python_paths)})
    partial_file = state_file.with_suffix(".partial")
    partial_file.write_bytes(msgspec.json.encode(record))
    partial_file.replace(state_file)
