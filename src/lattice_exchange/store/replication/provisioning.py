"""Writes the files of a replica set, and creates the set on running supervisors."""

import asyncio
import functools
import time
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path

import msgspec
from cryptography import x509

from lattice_exchange.protocol.config_files import read_config_file
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.files import write_private_file
from lattice_exchange.protocol.network.certificates import (
    LOOPBACK_HOSTS,
    CertificateAuthority,
    get_tls_files,
    load_or_create_key,
)
from lattice_exchange.store.mongodb_store.client import REPLICA_COUNT
from lattice_exchange.store.replication.config import (
    REPLICA_CONFIG_FORMAT_VERSION,
    ReplicaConfig,
    ReplicaEndpoint,
    load_replica_config,
)
from lattice_exchange.store.replication.membership import STORE_CLIENT_NAME
from lattice_exchange.store.replication.messages import (
    DiskReport,
    Phase,
    RecoveryPlan,
    ReplicationError,
    SupervisorStatus,
)
from lattice_exchange.store.replication.planning import (
    ALL_INDEXES,
    plan_initialization,
    plan_recovery,
)
from lattice_exchange.store.replication.recovery import OPERATOR_PRIORITY, run_round
from lattice_exchange.store.replication.transport import SupervisorClient
from lattice_exchange.store.settings import MongoConfig

_POLL_SECONDS = 0.2


class ReplicaSetFiles(msgspec.Struct, frozen=True):
    """The paths that `provision_replica_set` wrote, and the exchange nodes' store settings."""

    replica_config_files: tuple[Path, ...]
    data_directories: tuple[Path, ...]
    store_config: MongoConfig
    store_config_file: Path


def provision_replica_set(
    directory: Path, endpoints: Sequence[ReplicaEndpoint], **settings: object
) -> ReplicaSetFiles:
    """Write a certificate authority, three replica directories and one for the exchange nodes.

    Each `replica-N` directory is self-contained and can be moved to its machine. Another call
    keeps all keys, data and edited settings, renews the certificates and applies `endpoints`.

    Args:
        directory: Receives `authority/`, `replica-N/` and `client/`.
        endpoints: The three replicas.
        settings: Further fields of `ReplicaConfig`.
    """
    addresses = tuple(endpoint.database_address for endpoint in endpoints)
    if len(endpoints) != REPLICA_COUNT or len(set(addresses)) != REPLICA_COUNT:
        raise LatticeError(
            ErrorCode.INVALID_REQUEST, f"expected {REPLICA_COUNT} distinct replicas: {addresses}"
        )
    sockets = [(endpoint.host, port) for endpoint in endpoints for port in endpoint.list_ports()]
    if duplicates := sorted({item for item in sockets if sockets.count(item) > 1}):
        message = f"two servers would listen on each of {duplicates}; choose other ports"
        raise LatticeError(ErrorCode.INVALID_REQUEST, message)
    directory = directory.absolute()
    _require_same_authority(directory)
    authority = CertificateAuthority.load_or_create(directory / "authority")
    config_files = tuple(_get_config_path(directory, index) for index in range(REPLICA_COUNT))
    for index, config_file in enumerate(config_files):
        hosts = sorted({endpoints[index].host, *LOOPBACK_HOSTS})
        authority.issue_files(config_file.parent / "tls", "replica", f"replica-{index}", hosts)
        _write_replica_config(config_file, {"index": index, "endpoints": endpoints, **settings})
    client_tls = authority.issue_files(directory / "client", "exchange", STORE_CLIENT_NAME)
    data_directories = [Path(load_replica_config(path).data_directory) for path in config_files]
    store_config = MongoConfig(addresses, client_tls)
    store_config_file = directory / "client" / "store.toml"
    if store_config_file.exists():
        existing = read_config_file(store_config_file, MongoConfig)
        store_config = msgspec.structs.replace(existing, addresses=addresses, tls=client_tls)
    # Defaults are not written, so that they follow an edit of `addresses`.
    has_object_port = any(endpoint.object_port for endpoint in endpoints)
    object_addresses = tuple(x.object_address for x in endpoints) if has_object_port else ()
    store_config = msgspec.structs.replace(store_config, object_addresses=object_addresses)
    write_private_file(store_config_file, msgspec.toml.encode(store_config))
    return ReplicaSetFiles(config_files, tuple(data_directories), store_config, store_config_file)


async def initialize_replica_set(directory: Path, timeout_seconds: float = 120.0) -> None:
    """Create the set in `directory` unless that was done before, and wait until it has a primary.

    A marker file records the creation, so three lost disks never become an empty ledger.
    """
    config = load_replica_config(_get_config_path(directory, 0))
    marker_file = directory / "initialized"
    if marker_file.exists():
        await _wait_for_primary(config, None, timeout_seconds)
    else:
        await _wait_for_primary(config, _plan_first_start, timeout_seconds)
        write_private_file(marker_file, b"")


async def create_replica_set(config: ReplicaConfig, timeout_seconds: float = 120.0) -> None:
    """Create the set if all three disks are empty, and wait until it has a primary."""
    await _wait_for_primary(config, _plan_initialization_or_recovery, timeout_seconds)


async def force_recovery(config: ReplicaConfig, timeout_seconds: float = 120.0) -> None:
    """Restart the set from its most complete disk, even if the two others are empty."""
    create_plan = functools.partial(plan_recovery, accepts_data_loss=True)
    await _wait_for_primary(config, create_plan, timeout_seconds)


def _get_config_path(directory: Path, index: int) -> Path:
    return directory / f"replica-{index}" / "replica.toml"


def _require_same_authority(directory: Path) -> None:
    """Keep a renewal from giving existing members a new authority, which their peers refuse."""
    key_file = directory / "authority" / "ca.key"
    for root_file in (*directory.glob("replica-*/tls/ca.pem"), *directory.glob("client/ca.pem")):
        public_key = x509.load_pem_x509_certificate(root_file.read_bytes()).public_key()
        if not key_file.exists() or load_or_create_key(key_file).public_key() != public_key:
            raise LatticeError(
                ErrorCode.INVALID_FILE,
                f"{key_file} is absent or is not the key of {root_file}; copy the replica set's "
                f"authority to {key_file.parent}. Nothing was changed",
            )


def _write_replica_config(path: Path, fields: Mapping[str, object]) -> None:
    defaults = {
        "format_version": REPLICA_CONFIG_FORMAT_VERSION,
        "data_directory": "data",
        "tls": get_tls_files(Path("tls")),
    }
    existing = read_config_file(path, dict[str, object]) if path.exists() else {}
    write_private_file(path, msgspec.toml.encode({**defaults, **existing, **fields}))


def _plan_initialization_or_recovery(
    reports: Mapping[int, DiskReport], accepts_data_loss: bool = False
) -> RecoveryPlan:
    if any(report.position for report in reports.values()):
        return plan_recovery(reports, accepts_data_loss=accepts_data_loss)
    return plan_initialization(reports)


def _plan_first_start(reports: Mapping[int, DiskReport]) -> RecoveryPlan:
    # An interrupted creation can leave data on one disk only, and nothing was acknowledged yet.
    return _plan_initialization_or_recovery(reports, accepts_data_loss=True)


async def _wait_for_primary(
    config: ReplicaConfig,
    create_plan: Callable[[Mapping[int, DiskReport]], RecoveryPlan] | None,
    timeout_seconds: float,
) -> None:
    client = SupervisorClient(config)
    deadline = time.monotonic() + timeout_seconds
    round_error = ""
    while True:
        statuses = await client.collect_statuses()
        if any(status.is_serving for status in statuses.values()):
            return
        if time.monotonic() > deadline:
            raise LatticeError(
                ErrorCode.UNAVAILABLE,
                f"no primary after {timeout_seconds=}: {_describe_statuses(statuses)}{round_error}",
            )
        stopped_count = sum(status.phase is Phase.STOPPED for status in statuses.values())
        if create_plan is not None and stopped_count == REPLICA_COUNT:
            try:
                await run_round(client, ALL_INDEXES, OPERATOR_PRIORITY, create_plan)
            except ReplicationError as error:
                round_error = f"; {error}"
        await asyncio.sleep(_POLL_SECONDS)


def _describe_statuses(statuses: Mapping[int, SupervisorStatus]) -> str:
    return "; ".join(
        f"replica {index} is {status.phase} ({status.last_error or 'no error'})"
        if (status := statuses.get(index))
        else f"replica {index} does not answer"
        for index in sorted(ALL_INDEXES)
    )
