"""Applies or refuses the options of a cluster that already exists, which `start` would ignore."""

from pathlib import Path

from msgspec.structs import replace

from lattice_exchange.client import OperatorClient
from lattice_exchange.exchange.config import load_config
from lattice_exchange.protocol.api_operator import SettingsUpdate
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.simulation.cluster.admission import record_initial_deposit
from lattice_exchange.simulation.cluster.options import ClusterOptions
from lattice_exchange.simulation.cluster.state import ClusterState


def require_applicable_counts(state: ClusterState, options: ClusterOptions) -> None:
    """Refuse fewer nodes, and a `worker_count` that neither a new nor an existing node has."""
    nodes = state.list_processes("exchange")
    node_count = options.node_count or len(nodes)
    if node_count < len(nodes):
        raise LatticeError(
            ErrorCode.INVALID_REQUEST,
            f"the cluster has {len(nodes)} nodes, and `node_count` cannot remove one",
        )
    if nodes and node_count == len(nodes) and options.worker_count is not None:
        counts = {load_config(Path(node.config_file)).worker_count for node in nodes}
        if options.worker_count not in counts:
            raise LatticeError(
                ErrorCode.INVALID_REQUEST,
                f"`worker_count` applies only to new nodes: edit {nodes[0].config_file} instead",
            )


def update_task_quota(operator: OperatorClient, tasks_per_day: int) -> None:
    """Set the market's default quota of tasks."""
    quota = operator.get_settings().default_quota
    if quota.tasks_per_day != tasks_per_day:
        quota = replace(quota, tasks_per_day=tasks_per_day)
        operator.update_settings(SettingsUpdate(default_quota=quota))


def apply_initial_deposit(operator: OperatorClient, state: ClusterState, amount_cents: int) -> None:
    """Fund each buyer that has had no initial deposit, or refuse if all have had another amount."""
    conflict_count = 0
    for buyer_id in state.buyer_api_keys:
        try:
            record_initial_deposit(operator, buyer_id, amount_cents)
        except LatticeError as error:
            if error.code is not ErrorCode.IDEMPOTENCY_CONFLICT:
                raise
            conflict_count += 1
    if 0 < conflict_count == len(state.buyer_api_keys):
        raise LatticeError(
            ErrorCode.INVALID_REQUEST,
            "the cluster is running, but `deposit_cents` applies only to new buyers: use "
            "`lattice operator deposit`",
        )
