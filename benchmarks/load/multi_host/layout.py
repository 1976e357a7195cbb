"""Which host runs what, as one file that every host reads."""

from dataclasses import dataclass
from pathlib import Path
from typing import Literal

import msgspec

from benchmarks.load.workload import Workload
from lattice_exchange.simulation.market_directory import MarketDirectory
from testing.faults.layout import API_PORT, GATEWAY_PORT

PORT_STRIDE = 10


class NodeAddress(msgspec.Struct, frozen=True):
    """One exchange node."""

    node_id: str
    host: str
    api_port: int
    gateway_port: int


class Layout(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A host may have several roles.

    Attributes:
        node_hosts: One name for each exchange node. A repeated name runs several.
        feature_count: 768 for the wide workload, or 64 for the narrow one.
        max_seller_row_count: If it is set, sizes have a heavy tail above `seller_row_count`.
        site_hosts: Those whose nodes and replicas the event `lose-site` pauses.
        worker_count: Of each node. By default it is that of `lattice cluster up`.
        node_settings: Further fields of `ExchangeConfig`.
        scripted_seller_count: For `scripted_sellers`, which replace the sellers and buyers.
        driver_process_count: Of each driver host.
    """

    replica_hosts: list[str]
    node_hosts: list[str]
    seller_hosts: list[str] = []
    driver_hosts: list[str] = []
    site_hosts: list[str] = []
    feature_count: Literal[64, 768] = 768
    seller_count: int = 4_000
    seller_row_count: int = 20_000
    max_seller_row_count: int | None = None
    buyer_count: int = 600
    worker_count: int | None = None
    driver_process_count: int = 8
    node_settings: dict[str, object] = {}
    scripted_seller_count: int = 0

    @property
    def workload(self) -> Workload:
        """The name of the load that the drivers send."""
        return "narrow" if self.feature_count == 64 else "wide"

    def list_nodes(self) -> list[NodeAddress]:
        """Return the exchange nodes in the order of `node_hosts`."""
        offsets = [
            PORT_STRIDE * self.node_hosts[:index].count(host)
            for index, host in enumerate(self.node_hosts)
        ]
        return [
            NodeAddress(f"exchange-{index}", host, API_PORT + offset, GATEWAY_PORT + offset)
            for index, (host, offset) in enumerate(zip(self.node_hosts, offsets, strict=True))
        ]


@dataclass(frozen=True)
class Host:
    """This machine. `directory` holds its `cluster.json` and the files of its processes."""

    name: str
    layout: Layout
    directory: Path

    @property
    def market(self) -> MarketDirectory:
        """The tables of this host's parties."""
        return MarketDirectory(self.directory / "market")

    def select_indices(self, hosts: list[str], count: int) -> range:
        """Return this host's indices of `count` parties that are spread over `hosts`."""
        return range(hosts.index(self.name), count, len(hosts)) if self.name in hosts else range(0)
