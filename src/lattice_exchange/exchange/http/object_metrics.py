"""The gauges of the object servers, which each scrape reads from them."""

from prometheus_client import CollectorRegistry, Gauge

from lattice_exchange.objects.replicated import collect_server_statuses
from lattice_exchange.store.config import StoreConfig
from lattice_exchange.store.settings import MongoConfig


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
