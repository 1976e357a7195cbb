"""The gauges of the stores' and the market's health, which each scrape reads from the store."""

import asyncio
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress

from prometheus_client import CollectorRegistry, Gauge

from lattice_exchange.exchange.audits import reports
from lattice_exchange.exchange.gateway.presence import PresenceView
from lattice_exchange.exchange.http.object_metrics import (
    add_object_gauges,
    add_object_server_gauges,
)
from lattice_exchange.exchange.http.services import ApiServices
from lattice_exchange.ledger.types import Payment
from lattice_exchange.protocol.api import MAX_PAGE_SIZE
from lattice_exchange.store.base import Store, StoreError

# Well below the 10 s after which Prometheus abandons a scrape by default.
_READ_TIMEOUT_SECONDS = 2.0
_STORE_LABEL = "main"


async def collect_health_metrics(services: ApiServices) -> CollectorRegistry:
    """Return the gauges. Those that need an unavailable store are absent, and never outdated."""
    registry = CollectorRegistry()
    workers = Gauge("lattice_workers", "Worker processes of this node.", registry=registry)
    workers.set(services.workers.worker_count)
    await asyncio.gather(
        add_object_gauges(registry, services.objects, services.group_upkeep.lost_count),
        add_object_server_gauges(registry, services.config.store),
        _add_store_gauges(registry, services.store),
        _add_space_gauge(registry, services.store),
        _add_market_gauges(registry, services),
    )
    return registry


async def _add_store_gauges(registry: CollectorRegistry, store: Store) -> None:
    has_majority, unreachable_count = (
        Gauge(f"lattice_store_{name}", description, ["store"], registry=registry)
        for name, description in [
            ("has_majority", "Whether a majority of replicas has just confirmed a read."),
            ("unavailable_replicas", "Replicas that this node cannot use."),
        ]
    )
    status = await store.get_status()
    has_majority.labels(_STORE_LABEL).set(status.is_available)
    unreachable_count.labels(_STORE_LABEL).set(
        sum(x.role == "unavailable" for x in status.replicas)
    )


async def _add_space_gauge(registry: CollectorRegistry, store: Store) -> None:
    description = "Disk space that a majority of replicas has left beyond its reserve."
    gauge = Gauge("lattice_store_spare_bytes", description, ["store"], registry=registry)
    with suppress(StoreError, TimeoutError):
        async with asyncio.timeout(_READ_TIMEOUT_SECONDS):
            spare_bytes = await store.read_spare_bytes()
        gauge.labels(_STORE_LABEL).set(spare_bytes)


async def _add_market_gauges(registry: CollectorRegistry, services: ApiServices) -> None:
    with suppress(StoreError, TimeoutError):
        async with asyncio.timeout(_READ_TIMEOUT_SECONDS):
            catalogue = await services.ledger.get_catalogue()
            held = await services.ledger.list_held_payments()
            undelivered = await services.ledger.list_undelivered_payments()
            failures = await reports.list_failed_reports(services.store, None, MAX_PAGE_SIZE)
        _add_seller_gauge(registry, services.presence, catalogue.listings)
        _add_payment_gauges(registry, {"held": held, "undelivered": undelivered}, services.clock())
        Gauge(
            "lattice_unreviewed_failed_audits",
            f"Those of the latest {MAX_PAGE_SIZE} failed audits that have no review.",
            registry=registry,
        ).set(sum(not report.review_count for report in failures.items))


def _add_seller_gauge(
    registry: CollectorRegistry, presence: PresenceView, seller_ids: Iterable[str]
) -> None:
    gauge = Gauge("lattice_listed_sellers", "The market's.", ["state"], registry=registry)
    offline, awaiting, ready = map(gauge.labels, ("offline", "awaiting_pilots", "ready"))
    for seller in map(presence.sellers.get, seller_ids):
        if seller is None or not seller.is_responsive:
            offline.inc()
        else:
            (awaiting if seller.has_pilots_due else ready).inc()


def _add_payment_gauges(
    registry: CollectorRegistry, payments_by_state: Mapping[str, Sequence[Payment]], now: float
) -> None:
    count, age = (
        Gauge(f"lattice_{name}", description, ["state"], registry=registry)
        for name, description in [
            ("open_payments", "The market's payments that await their audits or their delivery."),
            ("oldest_open_payment_age_seconds", "The longest that one has been in its state."),
        ]
    )
    for state, payments in payments_by_state.items():
        count.labels(state).set(len(payments))
        age.labels(state).set(max((now - payment.updated_at for payment in payments), default=0))
