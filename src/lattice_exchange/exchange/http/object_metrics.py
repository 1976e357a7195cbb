"""The gauges of the object store, which each scrape reads from it."""

import asyncio
from contextlib import suppress

from prometheus_client import CollectorRegistry, Gauge

from lattice_exchange.objects.base import ObjectStore, ObjectUnavailableError
from lattice_exchange.objects.replicated import collect_server_statuses
from lattice_exchange.store.config import StoreConfig
from lattice_exchange.store.settings import MongoConfig

_READ_TIMEOUT_SECONDS = 3.0


async def add_object_gauges(
    registry: CollectorRegistry, objects: ObjectStore, lost_count: int
) -> None:
    """Add the gauges of any object store. That of the space is absent if it is unknown."""
    description = "The groups that lacked an object in this node's latest repair."
    Gauge("lattice_lost_groups", description, registry=registry).set(lost_count)
    with suppress(ObjectUnavailableError, TimeoutError):
        async with asyncio.timeout(_READ_TIMEOUT_SECONDS):
            spare_bytes = await objects.measure_spare_bytes()
        if spare_bytes is not None:
            description = "The space that the object store has left for uploads."
            Gauge("lattice_object_spare_bytes", description, registry=registry).set(spare_bytes)


async def add_object_server_gauges(registry: CollectorRegistry, config: StoreConfig) -> None:
    """Add the gauges of each server, if the market's objects are on servers."""
    if not isinstance(config, MongoConfig) or config.object_location:
        return
    is_ready, spare_bytes, damaged_count, scrubbed_bytes = (
        Gauge(f"lattice_object_server_{name}", description, ["address"], registry=registry)
        for name, description in [
            ("is_ready", "Whether the server answers, and has caught up since its start."),
            ("spare_bytes", "Its disk space beyond the reserve."),
            ("damaged_objects", "Its copies that failed a scrub and are not yet replaced."),
            ("scrubbed_bytes", "What it has verified since its start."),
        ]
    )
    addresses = config.list_object_addresses()
    statuses = await collect_server_statuses(addresses, config.tls)
    for address, status in zip(addresses, statuses, strict=True):
        is_ready.labels(address).set(status is not None and status.is_caught_up)
        if status is not None:
            spare_bytes.labels(address).set(status.spare_bytes)
            damaged_count.labels(address).set(status.damaged_count)
            scrubbed_bytes.labels(address).set(status.scrubbed_bytes)
