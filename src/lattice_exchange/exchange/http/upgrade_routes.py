"""Handlers for the cluster version."""

from functools import partial

from lattice_exchange.exchange.cluster_version import ClusterVersion
from lattice_exchange.exchange.http.endpoints import ApiCall, implement_route
from lattice_exchange.exchange.parties.directory import build_action_put
from lattice_exchange.protocol import api_routes
from lattice_exchange.protocol.api_operator import UpgradeRequest, UpgradeStatus


@implement_route(api_routes.GET_UPGRADE)
async def get_upgrade(call: ApiCall) -> UpgradeStatus:
    """Return the cluster version, and whether its migrations are complete."""
    await call.services.cluster_version.refresh_progress()
    return _describe_upgrade(call.services.cluster_version)


@implement_route(api_routes.FINALIZE_UPGRADE)
async def finalize_upgrade(call: ApiCall, data: UpgradeRequest) -> UpgradeStatus:
    """Start the formats of the release that all nodes run. The previous one then cannot start."""
    services, version = call.services, call.services.cluster_version
    nodes = await services.nodes.read_current_statuses()
    if data.ignore_offline_nodes:
        _, offline_nodes = await services.nodes.list_nodes()
        nodes = [node for node in nodes if node not in offline_nodes]
    action = build_action_put(
        services.clock(), "finalize_upgrade", str(version.latest_version), call.identity.key_name
    )
    await call.caller.commit_write(partial(version.finalize_upgrade, nodes, [action]))
    return _describe_upgrade(version)


def _describe_upgrade(version: ClusterVersion) -> UpgradeStatus:
    progress = version.progress
    is_complete = progress.completed_count == progress.cluster_version
    return UpgradeStatus(progress.cluster_version, "complete" if is_complete else "converting")


ENDPOINTS = [get_upgrade, finalize_upgrade]
