"""Faults of a replica's object server alone. Each fault of a whole replica includes that server."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from pathlib import Path

import psutil

from lattice_exchange.objects.base import ObjectDamagedError, ObjectNotFoundError
from lattice_exchange.objects.directory import DirectoryBackend
from lattice_exchange.objects.replicated import collect_server_statuses
from lattice_exchange.objects.volume import Volume
from lattice_exchange.simulation.cluster import ProcessRecord
from lattice_exchange.store.replication.config import ReplicaConfig
from testing.object_servers import damage_objects
from testing.replica_set import is_object_server

OBJECT_ACTIONS = ("kill_objects", "pause_objects", "damage_objects")
POLL_INTERVAL_SECONDS = 0.2


async def are_objects_repaired(config: ReplicaConfig) -> bool:
    """Return whether the loss of another disk would lose no object."""
    addresses = [endpoint.object_address for endpoint in config.endpoints]
    statuses = await collect_server_statuses(addresses, config.tls)
    return all(status and status.is_caught_up and not status.damaged_count for status in statuses)


@asynccontextmanager
async def apply_object_action(action: str, record: ProcessRecord) -> AsyncIterator[None]:
    """Keep one of `OBJECT_ACTIONS` in force. Damage ends once the product has repaired it."""
    directory = Path(record.data_directory) / "objects"
    servers = list(filter(is_object_server, psutil.Process(record.pid).children()))
    if action == "damage_objects":
        await asyncio.to_thread(damage_objects, directory)
    for server in servers:
        with suppress(psutil.NoSuchProcess):
            # The supervisor restarts a killed server, whose scrub then begins a pass.
            server.suspend() if action == "pause_objects" else server.kill()
    try:
        yield
    finally:
        for server in servers:
            with suppress(psutil.NoSuchProcess):
                server.resume()
    while action == "damage_objects" and await asyncio.to_thread(_has_damage, directory):  # noqa: ASYNC110
        await asyncio.sleep(POLL_INTERVAL_SECONDS)


def _has_damage(directory: Path) -> bool:
    volume = Volume(DirectoryBackend(directory), max_reserve_bytes=0)
    try:
        for name in volume.list_names(""):
            with suppress(ObjectNotFoundError):
                volume.read_content(name)
    except ObjectDamagedError:
        return True
    return False
