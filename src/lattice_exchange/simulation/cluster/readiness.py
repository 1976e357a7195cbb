"""Waiting until the servers of a local cluster answer and its sellers can be quoted."""

import asyncio
import time
from collections.abc import Callable, Sequence
from contextlib import ExitStack, closing
from pathlib import Path

from lattice_exchange.client import OperatorClient, UnavailableError
from lattice_exchange.exchange.config import load_config as load_node_config
from lattice_exchange.exchange.process_layout import list_buyer_api_urls
from lattice_exchange.protocol.api_operator import SellerStatus
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.gateway.seller_handshake import REFUSAL_MESSAGES, ConnectionRefusal
from lattice_exchange.seller.config import load_config
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.simulation.cluster import processes
from lattice_exchange.simulation.cluster.options import ClusterOptions
from lattice_exchange.simulation.cluster.state import ClusterState, ProcessRecord
from lattice_exchange.store.archive_locations import load_archive_location
from lattice_exchange.store.replication.config import load_replica_config
from lattice_exchange.store.replication.messages import Phase
from lattice_exchange.store.replication.transport import SupervisorClient

POLL_INTERVAL_SECONDS = 0.2
SERVER_START_TIMEOUT_SECONDS = 300.0
# After this time without progress, the pending sellers' own databases are read.
_IDLE_CHECK_SECONDS = 2.0
_ARCHIVE_TIMEOUT_SECONDS = 30.0

ProgressCallback = Callable[[int, int], None]


async def wait_for_replicas(records: Sequence[ProcessRecord]) -> None:
    """Wait until each replica that is not paused has caught up, so that any one may fail next."""
    client = SupervisorClient(load_replica_config(Path(records[0].config_file)))
    expected_indexes = {i for i, record in enumerate(records) if not processes.is_paused(record)}
    deadline = time.monotonic() + SERVER_START_TIMEOUT_SECONDS
    while True:
        statuses = await client.collect_statuses()
        voter_indexes = {i for i, status in statuses.items() if status.phase is Phase.VOTING}
        if expected_indexes <= voter_indexes:
            return
        require_running(records)
        if time.monotonic() > deadline:
            log_files = [records[index].log_file for index in expected_indexes - voter_indexes]
            raise LatticeError(
                ErrorCode.UNAVAILABLE,
                f"a replica has not caught up in {SERVER_START_TIMEOUT_SECONDS} s; see {log_files}",
            )
        await asyncio.sleep(POLL_INTERVAL_SECONDS)


def wait_for_nodes(state: ClusterState) -> None:
    """Wait until each exchange node that is not paused reaches the store."""
    deadline = time.monotonic() + SERVER_START_TIMEOUT_SECONDS
    for api_url in _list_unpaused_api_urls(state):
        with _connect_to_node(state, api_url, retry_seconds=0.0) as client:
            while not _is_node_ready(client):
                require_running(state.list_processes("replica") + state.list_processes("exchange"))
                if time.monotonic() > deadline:
                    raise LatticeError(
                        ErrorCode.UNAVAILABLE,
                        f"{api_url} is not ready after {SERVER_START_TIMEOUT_SECONDS} s",
                    )
                time.sleep(POLL_INTERVAL_SECONDS)


def wait_for_archive(state: ClusterState) -> None:
    """Give the archive time to catch up, because payments and deposits wait for it."""
    if not load_archive_location(Path(state.list_processes("exchange")[0].config_file)):
        return
    deadline = time.monotonic() + _ARCHIVE_TIMEOUT_SECONDS
    with _connect_to_node(state, _list_unpaused_api_urls(state)[0], retry_seconds=60.0) as client:
        while client.get_cluster_status().archive_warning and time.monotonic() < deadline:
            time.sleep(POLL_INTERVAL_SECONDS)


def wait_for_sellers(
    state: ClusterState, options: ClusterOptions, report_progress: ProgressCallback
) -> list[SellerStatus]:
    """Wait until every node sees each seller as quotable or rejected, and return the statuses."""
    with ExitStack() as stack:
        clients = [
            stack.enter_context(_connect_to_node(state, api_url, retry_seconds=60.0))
            for api_url in _list_unpaused_api_urls(state)
        ]
        statuses = [_wait_at_node(client, state, options, report_progress) for client in clients]
    return statuses[-1]


def require_running(records: Sequence[ProcessRecord]) -> None:
    """Raise `unavailable`, with the end of its log, if a process of `records` has exited."""
    for record in records:
        if not processes.is_running(record):
            raise LatticeError(
                ErrorCode.UNAVAILABLE,
                f"{record.id} exited; {record.log_file} ends with:\n"
                + processes.read_log_tail(record),
            )


def _wait_at_node(
    client: OperatorClient,
    state: ClusterState,
    options: ClusterOptions,
    report_progress: ProgressCallback,
) -> list[SellerStatus]:
    active_ids = {party.party_id for party in client.list_parties() if party.status == "active"}
    records = [record for record in state.list_processes("seller") if record.id in active_ids]
    previous_progress, progress_time = None, time.monotonic()
    while True:
        require_running(state.list_processes("exchange"))
        cluster_status = client.get_cluster_status()
        statuses = {status.seller_id: status for status in cluster_status.sellers}
        pending = [
            record
            for record in records
            if not (_is_seller_ready(statuses[record.id], options) or processes.is_paused(record))
        ]
        is_idle = time.monotonic() - progress_time > _IDLE_CHECK_SECONDS
        if is_idle and all(_offers_no_listing(record, statuses[record.id]) for record in pending):
            pending = []
        report_progress(len(records) - len(pending), len(records))
        if not pending:
            return [statuses[record.id] for record in records]
        require_running(pending)
        progress = [(status.state, status.completed_pilot_count) for status in statuses.values()]
        if progress != previous_progress:
            previous_progress, progress_time = progress, time.monotonic()
        elif time.monotonic() - progress_time > options.stall_timeout_seconds:
            raise LatticeError(
                ErrorCode.UNAVAILABLE,
                f"no progress for {options.stall_timeout_seconds} s; waiting for "
                f"{len(pending)} sellers, such as "
                f"{[statuses[record.id] for record in pending[:3]]}",
            )
        # A status response grows with the market, so a large market is polled less often.
        time.sleep(POLL_INTERVAL_SECONDS * max(1.0, len(records) / 50))


def _is_seller_ready(status: SellerStatus, options: ClusterOptions) -> bool:
    if status.connection_problem == REFUSAL_MESSAGES[ConnectionRefusal.KEY_REPLACED]:
        return True  # It cannot connect until the clinic joins again.
    if status.state != "listed":
        # A paused clinic enrolls nothing.
        return status.paused or status.state in ("rejected", "delisted", "locked")
    has_pending_pilots = options.wait_for_pilots and status.pending_pilot_count > 0
    return status.paused or (status.quotable and not has_pending_pilots)


def _offers_no_listing(record: ProcessRecord, status: SellerStatus) -> bool:
    """Return whether a clinic that was never listed has retired, or has not run `commit`.

    The exchange cannot tell it from one that is about to enroll.
    """
    if not status.online or status.state not in ("admitted", "enrolling"):
        return False
    data_directory = Path(load_config(Path(record.config_file)).data_directory)
    with closing(SellerState(data_directory)) as state, state.open_transaction():
        return not (state.get_listing().is_offered or state.get_settings().enrollment_problem)


def _is_node_ready(client: OperatorClient) -> bool:
    try:
        client.check_readiness()
    except UnavailableError:
        return False
    return True


def _list_unpaused_api_urls(state: ClusterState) -> list[str]:
    records = state.list_processes("exchange")
    api_urls = []
    for record, api_url in zip(records, state.api_urls[: len(records)], strict=True):
        if not processes.is_paused(record):
            api_urls += [
                api_url,
                *list_buyer_api_urls(load_node_config(Path(record.config_file)))[1:],
            ]
    if not api_urls:
        raise LatticeError(ErrorCode.UNAVAILABLE, "every exchange node is paused")
    return api_urls


def _connect_to_node(state: ClusterState, api_url: str, retry_seconds: float) -> OperatorClient:
    return OperatorClient(
        api_url, api_key=state.operator_api_key, ca_file=state.ca_file, retry_seconds=retry_seconds
    )
