"""A whole market on one machine, with one process for each exchange node, replica and seller."""

from lattice_exchange.simulation.cluster.local_cluster import LocalCluster, stop_cluster
from lattice_exchange.simulation.cluster.options import ClusterOptions
from lattice_exchange.simulation.cluster.state import ClusterState, ProcessRecord, read_state

__all__ = [
    "ClusterOptions",
    "ClusterState",
    "LocalCluster",
    "ProcessRecord",
    "read_state",
    "stop_cluster",
]
