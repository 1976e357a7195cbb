"""The options of a local cluster, and their defaults for this machine."""

import os
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any

from lattice_exchange.exchange.config import DEFAULT_CACHE_BYTES

DEFAULT_REPLICA_COUNT = 3
DEFAULT_DEPOSIT_CENTS = 1_000_000_000
# The task quota limits what quotes reveal about sketches. Whoever runs a local cluster already
# holds every seller's file, so its default leaves room for experiments.
LOCAL_TASKS_PER_DAY = 1_000
LOCAL_FREE_DELIVERIES_PER_DAY = 1_000_000
MIN_WORKER_COUNT = 4
_MIN_CACHE_BYTES = 16 * 2**20
_CACHE_BYTES_PER_SELLER = 2 * 2**20


@dataclass(frozen=True, kw_only=True)
class ClusterOptions:
    """How to build a cluster. Settings apply only when a process is first configured.

    Attributes:
        node_count: Exchange nodes. Defaults to the existing nodes, or to one.
        replica_count: 3 for MongoDB, or 1 for SQLite. Defaults to the existing store, or to 3.
        worker_count: Valuation processes in each node. By default the nodes share the cores.
        buyer_process_count: Each node's children that serve buyers. By default it follows from
            `worker_count`.
        deposit_cents: The one-time deposit of each buyer.
        tasks_per_day: The default task quota of a buyer.
        wait_for_pilots: Also wait for the first pilots, without which MLP quotes are less accurate.
        stall_timeout_seconds: How long start-up may make no progress before it fails.
        exchange_settings: Further fields of `ExchangeConfig`, such as `{"market": {...}}`.
        seller_settings: Further fields of `SellerConfig`.
        commands: By process ID, the interpreter arguments that replace `-m <the role's module>`,
            to run modified code. The configuration file is appended.
        environment: Variables to add to the environment of each process.
    """

    node_count: int | None = None
    replica_count: int | None = None
    worker_count: int | None = None
    buyer_process_count: int | None = None
    deposit_cents: int = DEFAULT_DEPOSIT_CENTS
    tasks_per_day: int = LOCAL_TASKS_PER_DAY
    wait_for_pilots: bool = True
    stall_timeout_seconds: float = 900.0
    exchange_settings: Mapping[str, Any] = field(default_factory=dict)
    seller_settings: Mapping[str, Any] = field(default_factory=dict)
    commands: Mapping[str, Sequence[str]] = field(default_factory=dict)
    environment: Mapping[str, str] = field(default_factory=dict)


def get_core_count() -> int:
    """Return the number of cores that this process may run on."""
    if hasattr(os, "sched_getaffinity"):
        return len(os.sched_getaffinity(0))
    return os.cpu_count() or 1


def compute_total_worker_count(seller_count: int) -> int:
    """Return five workers for every four cores, or fewer for a market too small to occupy them."""
    return min(get_core_count() * 5 // 4, max(MIN_WORKER_COUNT, seller_count))


def compute_cache_bytes(seller_count: int) -> int:
    """Return each worker's share of the result cache, which is smaller for a small market."""
    return min(DEFAULT_CACHE_BYTES, max(_MIN_CACHE_BYTES, seller_count * _CACHE_BYTES_PER_SELLER))
