"""The life cycle of a local cluster."""

import asyncio
import os
import signal
from collections.abc import Sequence
from contextlib import ExitStack
from pathlib import Path
from typing import Any, Self

from filelock import FileLock

from lattice_exchange.client import Client, OperatorClient, SellerClient
from lattice_exchange.protocol.api_operator import SellerStatus
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.simulation.cluster import admission, processes, readiness
from lattice_exchange.simulation.cluster.configuration import (
    REPLICA_DIRECTORY_NAME,
    configure_cluster,
)
from lattice_exchange.simulation.cluster.options import ClusterOptions
from lattice_exchange.simulation.cluster.readiness import ProgressCallback
from lattice_exchange.simulation.cluster.state import (
    ClusterState,
    ProcessRecord,
    read_own_state,
    read_state,
    write_state,
)
from lattice_exchange.simulation.cluster.threads import start_daemon_call
from lattice_exchange.simulation.market_directory import MarketDirectory
from lattice_exchange.store.replication.installation import locate_mongod
from lattice_exchange.store.replication.provisioning import initialize_replica_set

LOCK_FILE_NAME = "cluster.lock"


class LocalCluster:
    """The processes of one market.

    As a context manager, it starts them, and stops them at its end or if this process is killed.

    Attributes:
        state: The content of `cluster.json`. Set by `start`.
    """

    state: ClusterState

    def __init__(
        self,
        market_directory: str | Path,
        state_directory: str | Path,
        options: ClusterOptions | None = None,
    ) -> None:
        self.market = MarketDirectory(Path(market_directory).resolve())
        self.state_directory = Path(state_directory).resolve()
        self.options = options or ClusterOptions()

    def __enter__(self) -> Self:
        with ExitStack() as stack:
            stack.enter_context(processes.stop_cluster_on_crash(self.state_directory))
            self.start()
            stack.callback(self.stop)
            self._exit_stack = stack.pop_all()
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._exit_stack.close()

    def start(self, report_progress: ProgressCallback = lambda *_: None) -> list[SellerStatus]:
        """Start whatever is not running, and wait until each seller is listed or rejected.

        Sellers and buyers that were added to the market directory are admitted too. If this fails
        and nothing was running before, everything is stopped again.
        """
        if not self.market.reference_path.is_file():
            raise LatticeError(
                ErrorCode.INVALID_FILE, f"the market has no file {self.market.reference_path}"
            )
        self.state_directory.mkdir(parents=True, exist_ok=True, mode=0o700)
        with FileLock(self.state_directory / LOCK_FILE_NAME):
            self.state = configure_cluster(self.market, self.state_directory, self.options)
            was_running = any(map(processes.is_running, self.state.list_processes()))
            try:
                self._start_servers()
                with self.create_operator_client(retry_seconds=60.0) as operator:
                    admission.admit_parties(operator, self.market, self.state, self.options)
                self._start_processes(self._list_sellers_by_descending_size())
                statuses = readiness.wait_for_sellers(self.state, self.options, report_progress)
            except BaseException:
                if not was_running:
                    _stop_all_processes(self.state)
                raise
        return [admission.add_rejection_cause(self.state, status) for status in statuses]

    def stop(self) -> None:
        """Stop every process. The data stays, and `start` resumes from it."""
        stop_cluster(self.state_directory)

    def start_process(self, process_id: str) -> None:
        """Start one process unless it is running, without waiting for it."""
        self._start_processes([self.state.get_process(process_id)])

    def stop_process(self, process_id: str) -> None:
        """Shut one process down, and wait for its exit."""
        processes.stop_processes([self.state.get_process(process_id)])

    def kill_process(self, process_id: str) -> None:
        """Send SIGKILL to one process and its descendants, and wait for their exit."""
        processes.kill_processes([self.state.get_process(process_id)])

    def signal_process(self, process_id: str, signal_number: signal.Signals) -> None:
        """Send a signal, such as SIGSTOP or SIGCONT, to one process and its descendants."""
        record = self.state.get_process(process_id)
        if record.pid is not None and processes.is_running(record):
            os.killpg(record.pid, signal_number)

    def create_client(self, buyer_id: str, **client_options: Any) -> Client:
        """Return a new client for `buyer_id`. `client_options` may also replace `api_urls`."""
        return Client(**self._get_connection(self.state.buyer_api_keys[buyer_id]) | client_options)

    def create_seller_client(self, seller_id: str, **client_options: Any) -> SellerClient:
        """Return a new client for the account of `seller_id`."""
        connection = self._get_connection(self.state.seller_api_keys[seller_id])
        return SellerClient(**connection | client_options)

    def create_operator_client(self, **client_options: Any) -> OperatorClient:
        """Return a new client with the operator's key."""
        return OperatorClient(**self._get_connection(self.state.operator_api_key) | client_options)

    def _get_connection(self, api_key: str) -> dict[str, Any]:
        return {"api_urls": self.state.api_urls, "api_key": api_key, "ca_file": self.state.ca_file}

    def _start_servers(self) -> None:
        replicas = self.state.list_processes("replica")
        nodes = self.state.list_processes("exchange")
        # Both calls run an event loop. They get a thread, because a notebook's thread has a loop.
        if replicas:
            start_daemon_call(locate_mongod).result()  # Fails with the cause, not with a timeout.
        processes.stop_processes(self.state.archivers)
        self._start_processes(replicas + nodes)
        if replicas:
            start_daemon_call(lambda: asyncio.run(self._initialize_replicas(replicas))).result()
        readiness.wait_for_nodes(self.state)
        readiness.wait_for_archive(self.state)

    async def _initialize_replicas(self, replicas: Sequence[ProcessRecord]) -> None:
        directory = self.state_directory / REPLICA_DIRECTORY_NAME
        await initialize_replica_set(directory, readiness.SERVER_START_TIMEOUT_SECONDS)
        await readiness.wait_for_replicas(replicas)

    def _start_processes(self, records: Sequence[ProcessRecord]) -> None:
        exited_records = [record for record in records if not processes.is_running(record)]
        processes.kill_processes(exited_records)  # Orphaned children may still hold files or ports.
        try:
            for record in exited_records:
                command = self.options.commands.get(record.id)
                processes.start_process(record, command, self.options.environment)
        finally:
            write_state(self.state_directory, self.state)

    def _list_sellers_by_descending_size(self) -> list[ProcessRecord]:
        """Order the sellers so that the longest enrollments start first."""

        def get_file_size(record: ProcessRecord) -> int:
            path = self.market.get_seller_path(record.id)
            return path.stat().st_size if path.exists() else 0

        return sorted(self.state.list_processes("seller"), key=get_file_size, reverse=True)


def stop_cluster(state_directory: Path) -> None:
    """Stop every process that `cluster.json` in `state_directory` lists."""
    read_own_state(state_directory)  # Refuses another directory before it gets a lock file.
    with FileLock(state_directory / LOCK_FILE_NAME):
        _stop_all_processes(read_state(state_directory))


def _stop_all_processes(state: ClusterState) -> None:
    # Nodes release their leases on shutdown, so the store outlives them.
    processes.stop_processes(state.list_processes("seller") + state.list_processes("exchange"))
    processes.stop_processes(state.archivers)
    processes.stop_processes(state.list_processes("replica"))
