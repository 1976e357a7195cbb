"""`lattice replica`: set up, run and inspect the three store replicas."""

import asyncio
import ipaddress
import sys
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from lattice_exchange.cli.output import JsonOption, print_result
from lattice_exchange.exchange.tasks.task_store import repair_task_history
from lattice_exchange.objects.messages import ServerStatus
from lattice_exchange.objects.replicated import collect_server_statuses
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.recovery.archive.locations import open_archive
from lattice_exchange.recovery.archive.snapshot import Snapshot, read_snapshot
from lattice_exchange.recovery.history import find_archive_progress
from lattice_exchange.recovery.restore import complete_store
from lattice_exchange.recovery.retention import postpone_purges
from lattice_exchange.store.administration import connect_store
from lattice_exchange.store.replication import provisioning
from lattice_exchange.store.replication.config import (
    ReplicaConfig,
    ReplicaEndpoint,
    load_replica_config,
)
from lattice_exchange.store.replication.installation import locate_mongod
from lattice_exchange.store.replication.messages import SupervisorStatus
from lattice_exchange.store.replication.supervisor import run_supervisor
from lattice_exchange.store.replication.transport import SupervisorClient
from lattice_exchange.store.settings import MongoConfig

DEFAULT_DATABASE_PORT = 27017

_ENDPOINT_SYNTAX = "HOST[:PORT[:SUPERVISOR_PORT[:OBJECT_PORT]]]"

app = typer.Typer()

ConfigOption = Annotated[Path, typer.Option("--config", help="A replica's replica.toml.")]
TimeoutOption = Annotated[float, typer.Option("--timeout", help="Seconds to wait for a primary.")]


@app.command("provision")
def provision_replicas(
    addresses: Annotated[
        list[str],
        typer.Argument(
            help=f"Three of {_ENDPOINT_SYNTAX}. The defaults are 27017, PORT + 1 and PORT + 1000."
        ),
    ],
    directory: Annotated[Path, typer.Option(help="Receives the keys and configurations.")],
    as_json: JsonOption = False,
) -> None:
    """Write each replica's directory. Run it again to change an address or renew certificates."""
    files = provisioning.provision_replica_set(directory, [*map(_parse_endpoint, addresses)])
    summary = {
        "replica_config_files": files.replica_config_files,
        "store_config_file": files.store_config_file,
    }
    print_result(summary, as_json=as_json)


@app.command("install")
def install_server() -> None:
    """Install the pinned MongoDB server now instead of on first use, and print its path."""
    print(locate_mongod())


@app.command("run")
def run_replica(config_file: ConfigOption) -> None:
    """Supervise one replica until SIGTERM or SIGINT."""
    run_supervisor(load_replica_config(config_file))


@app.command("init")
def initialize_replicas(
    config_file: ConfigOption, timeout_seconds: TimeoutOption = 120.0, as_json: JsonOption = False
) -> None:
    """Create the replica set on three running, empty replicas. Existing data is never replaced."""
    asyncio.run(provisioning.create_replica_set(load_replica_config(config_file), timeout_seconds))
    print_status(config_file, as_json)


@app.command("status")
def print_status(config_file: ConfigOption, as_json: JsonOption = False) -> None:
    """Show what each supervisor is doing. Exits with 1 if the nodes have no usable primary."""
    config = load_replica_config(config_file)
    statuses, object_statuses = asyncio.run(_collect_statuses(config))
    verdicts = [status.client_verdict for status in statuses.values()]
    rows = [
        {
            "index": index,
            "address": endpoint.database_address,
            "phase": status.phase if (status := statuses.get(index)) else "unreachable",
            "is_primary": status is not None and status.is_primary,
            "is_suspected": any(item.is_suspected(endpoint.database_address) for item in verdicts),
            "objects": _describe_objects(object_statuses[index]),
            "last_error": status and status.last_error,
        }
        for index, endpoint in enumerate(config.endpoints)
    ]
    print_result(rows, as_json=as_json)
    if not any(row["is_primary"] and not row["is_suspected"] for row in rows):
        raise typer.Exit(1)


@app.command("force-recovery")
def force_recovery(
    config_file: ConfigOption,
    accepts_data_loss: Annotated[bool, typer.Option("--accept-data-loss")] = False,
    location: Annotated[
        str | None,
        typer.Option("--archive", help="Default: the archive that last followed this store."),
    ] = None,
    timeout_seconds: TimeoutOption = 120.0,
    as_json: JsonOption = False,
) -> None:
    """Continue from the only disk that has data, and add what it lacks from the archive."""
    if not (accepts_data_loss or location):
        raise typer.BadParameter(
            "the remaining disk may lack acknowledged payments; "
            "name the --archive that has them, or confirm with --accept-data-loss"
        )
    config = load_replica_config(config_file)
    snapshot = read_snapshot(open_archive(location)) if location else None
    asyncio.run(provisioning.force_recovery(config, timeout_seconds))
    print(asyncio.run(_complete_from_archive(config, snapshot)), file=sys.stderr)
    next_step = "run `lattice ledger restore-objects` before any exchange node starts"
    print(f"the lost disks may have had both copies of an object; {next_step}", file=sys.stderr)
    print_status(config_file, as_json)


async def _collect_statuses(
    config: ReplicaConfig,
) -> tuple[dict[int, SupervisorStatus], list[ServerStatus | None]]:
    addresses = [endpoint.object_address for endpoint in config.endpoints]
    return await asyncio.gather(
        SupervisorClient(config).collect_statuses(), collect_server_statuses(addresses, config.tls)
    )


def _describe_objects(status: ServerStatus | None) -> str:
    if status is None:
        return "unreachable"
    return "damaged" if status.damaged_count else "ready" if status.is_caught_up else "catching_up"


async def _complete_from_archive(config: ReplicaConfig, snapshot: Snapshot | None) -> str:
    """Return a description of the outcome."""
    addresses = tuple(endpoint.database_address for endpoint in config.endpoints)
    async with connect_store(MongoConfig(addresses, config.tls)) as store:
        if (progress := await find_archive_progress(store)) is not None:
            snapshot = snapshot or _read_recorded_archive(progress.location)
        outcome = "warning: no archive has followed this store, so it may lack confirmed payments"
        if snapshot is not None:
            outcome = f"the remaining disk has all that {snapshot.location} has"
            if await complete_store(store, snapshot):
                outcome = (
                    f"the remaining disk was behind, and was completed from {snapshot.location}"
                )
        await repair_task_history(store)
        await postpone_purges(store)
        return outcome


def _read_recorded_archive(location: str) -> Snapshot:
    try:
        return read_snapshot(open_archive(location))
    except LatticeError as error:
        raise LatticeError(
            error.code,
            f"{error.message}. The replicas run, but may lack confirmed payments; before any "
            "exchange node starts, repeat this command where it can read the --archive",
        ) from error


def _parse_endpoint(address: str) -> ReplicaEndpoint:
    try:
        host, *port_texts = address.split(":")
        if address.startswith("["):
            literal, port_list = address[1:].split("]")
            remainder, *port_texts = port_list.split(":")
            host = str(ipaddress.IPv6Address(literal)) if not remainder else ""
        ports = [*map(int, port_texts)] or [DEFAULT_DATABASE_PORT]
        ports += [ports[0] + 1] * (len(ports) == 1)
        names = ("database_port", "supervisor_port", "object_port")[: len(ports)]
        fields = {"host": host, **dict(zip(names, ports, strict=True))}
        return msgspec.convert(fields, ReplicaEndpoint)
    except ValueError as error:
        message = f"{address!r} is not {_ENDPOINT_SYNTAX}; an IPv6 address needs brackets"
        raise typer.BadParameter(message) from error
