"""What a prepared directory holds: its workload, its sizes, and which host runs what."""

import math
import os
import random
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from benchmarks.load.harness.workloads import FAULTY_SELLER_SHARE, WORKLOADS, Workload
from benchmarks.load.markets.generation import MarketSpec, WorkloadMarket
from lattice_exchange.client import Client, OperatorClient
from lattice_exchange.simulation.market_directory import format_buyer_id, format_seller_id

SETUP_FILE_NAME = "setup.json"
GATEWAY_PORT, DATABASE_PORT = 8444, 8017
ONLY_HOST_NAME = "local"

_CORES_PER_NODE = 8
_OPERATOR_RETRY_SECONDS = 600.0
# The part of an enrollment's time that does not depend on the table's size, in rows.
_FIXED_ENROLLMENT_ROW_COUNT = 30_000


class Layout(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Host names by role. A host may have several roles, but each only once.

    Attributes:
        replica_hosts: Exactly three.
        worker_count: Of each node: its machine's core count.
        archive: A bucket, or a directory that all nodes share. By default it is `archive` in the
            prepared directory.
    """

    replica_hosts: list[str]
    node_hosts: list[str]
    seller_hosts: list[str]
    driver_hosts: list[str]
    worker_count: int
    archive: str | None = None


class Setup(msgspec.Struct, frozen=True, kw_only=True):
    """The content of `setup.json`, which is the same on every host.

    Attributes:
        export_count: For an aged workload, the exports into which three years are compressed.
        api_urls: Those that `lattice exchange init` printed for buyers.
    """

    workload_name: str
    market_spec: MarketSpec
    layout: Layout
    export_count: int = 0
    api_urls: list[str] = []


def get_core_count() -> int:
    """Return the number of cores that this process may run on."""
    return len(os.sched_getaffinity(0))


def create_local_layout() -> Layout:
    """Return a layout in which each server has its own loopback address, on a random subnet."""
    subnet = f"127.{random.randrange(1, 255)}.{random.randrange(256)}"
    node_count = math.ceil(get_core_count() / _CORES_PER_NODE)
    return Layout(
        replica_hosts=[f"{subnet}.{1 + index}" for index in range(3)],
        node_hosts=[f"{subnet}.{10 + index}" for index in range(node_count)],
        seller_hosts=[ONLY_HOST_NAME],
        driver_hosts=[ONLY_HOST_NAME],
        worker_count=math.ceil(get_core_count() / node_count),
    )


@dataclass(frozen=True)
class Host:
    """One machine's view of a prepared `directory`, which has the same path on every machine."""

    directory: Path
    name: str = ONLY_HOST_NAME

    @cached_property
    def setup(self) -> Setup:
        """The content of `setup.json`."""
        return msgspec.json.decode((self.directory / SETUP_FILE_NAME).read_bytes(), type=Setup)

    @cached_property
    def market(self) -> WorkloadMarket:
        """The generator of all parties' rows."""
        return WorkloadMarket(self.setup.market_spec)

    @property
    def workload(self) -> Workload:
        """The traffic."""
        return WORKLOADS[self.setup.workload_name]

    @property
    def schema_version(self) -> int:
        """That of the sellers' current listings."""
        return self.setup.market_spec.encoder_version

    @property
    def own_directory(self) -> Path:
        """Holds this host's list of processes, its logs and its buyers' keys."""
        return self.directory / "hosts" / self.name

    @property
    def rejected_sellers_file(self) -> Path:
        """Lists the market's sellers whose enrollment failed. The traffic omits them."""
        return self.own_directory / "rejected-sellers.txt"

    @property
    def results_directory(self) -> Path:
        """Holds the records that the report reads. No two hosts write the same file name."""
        return self.directory / "results"

    @property
    def api_urls(self) -> list[str]:
        """The URL of each process that serves buyers."""
        return self.setup.api_urls

    @property
    def ca_file(self) -> Path:
        """The market's root certificate."""
        return self.directory / "keys" / "ca.pem"

    @property
    def operator_api_key(self) -> str:
        """The key that `lattice exchange init` created."""
        return (self.directory / "keys" / "operator-api-key").read_text().strip()

    @property
    def is_first_driver(self) -> bool:
        """Whether this host does the work that only one may do."""
        return self.name == self.setup.layout.driver_hosts[0]

    @cached_property
    def seller_ids(self) -> list[str]:
        """The listed sellers, the most requested first."""
        indices = np.random.default_rng(0).permutation(self.market.spec.seller_count)
        file = self.rejected_sellers_file
        rejected_ids = file.read_text().split() if file.exists() else []
        return [x for x in map(format_seller_id, indices) if x not in rejected_ids]

    @cached_property
    def faulty_seller_ids(self) -> list[str]:
        """Evenly spaced in popularity. Those at even indices are offline, and the others slow."""
        count = round(FAULTY_SELLER_SHARE * len(self.seller_ids))
        return [
            self.seller_ids[int((x + 0.5) * len(self.seller_ids) / count)] for x in range(count)
        ]

    @property
    def offline_seller_ids(self) -> list[str]:
        """The faulty sellers that never answer during a run."""
        return self.faulty_seller_ids[::2]

    def is_named(self, host_name: str) -> bool:
        """Return whether this machine has the roles of `host_name`."""
        return self.name in (ONLY_HOST_NAME, host_name)

    def list_seller_indices(self) -> list[int]:
        """Return this host's sellers, largest first. The hosts get similar enrollment work."""
        row_counts, indices = self.market.seller_row_counts, []
        loads = dict.fromkeys(self.setup.layout.seller_hosts, 0)
        for index in np.argsort(-row_counts, kind="stable").tolist():
            host_name = min(loads, key=loads.__getitem__)
            loads[host_name] += row_counts[index] + _FIXED_ENROLLMENT_ROW_COUNT
            indices += [index] if host_name == self.name else []
        return indices

    def list_buyer_indices(self) -> range:
        """Return the buyers that this host drives."""
        names = self.setup.layout.driver_hosts
        if self.name not in names:
            return range(0)
        return range(names.index(self.name), self.market.spec.buyer_count, len(names))

    def get_seller_config_file(self, seller_id: str) -> Path:
        """Return the file that `lattice seller join` writes."""
        return self.directory / "sellers" / seller_id / "seller.toml"

    def get_buyer_key_file(self, buyer_index: int) -> Path:
        """Return the file of a buyer's API key."""
        return self.own_directory / f"{format_buyer_id(buyer_index)}.key"

    def read_buyer_api_key(self, buyer_index: int) -> str:
        """Return the API key of one of this host's buyers."""
        return self.get_buyer_key_file(buyer_index).read_text()

    def create_operator_client(self, **options: Any) -> OperatorClient:
        """Return a client that also waits for an exchange that is still starting."""
        options = {"api_urls": self.api_urls, "retry_seconds": _OPERATOR_RETRY_SECONDS, **options}
        return OperatorClient(api_key=self.operator_api_key, ca_file=self.ca_file, **options)

    def create_buyer_client(self, buyer_index: int) -> Client:
        """Return a client with the SDK's default settings."""
        api_key = self.read_buyer_api_key(buyer_index)
        return Client(self.api_urls, api_key=api_key, ca_file=self.ca_file)
