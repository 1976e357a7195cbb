"""The operator's view of the nodes' heartbeats."""

from types import SimpleNamespace

import pytest

from lattice_exchange.exchange.cluster_version import ClusterVersion
from lattice_exchange.exchange.metrics import NodeMetrics
from lattice_exchange.exchange.node_registry import NodeRegistry
from lattice_exchange.protocol.network.certificates import CertificateAuthority
from lattice_exchange.store.config import SqliteConfig, open_store


@pytest.mark.anyio
async def test_running_node_is_not_offline_after_a_store_outage(tmp_path):
    store, registry = await open_registry(tmp_path)
    await registry.publish_heartbeat()
    recovered_at = registry.clock() + 25
    registry.clock = lambda: recovered_at

    _, offline_nodes = await registry.list_nodes()
    await store.close()

    assert offline_nodes == []


@pytest.mark.anyio
@pytest.mark.parametrize("outage_seconds", [0, 25])
async def test_stopped_node_is_offline_after_a_timeout(tmp_path, outage_seconds):
    store, registry = await open_registry(tmp_path)
    now = int(registry.clock())
    registry.clock = lambda: now
    await registry.publish_heartbeat()
    registry.config.node_id, now = "survivor", now + outage_seconds
    offline_ids = []
    for _ in range(8):
        await registry.publish_heartbeat()
        offline_ids.append([node.node_id for node in (await registry.list_nodes())[1]])
        now += 2
    await store.close()

    assert offline_ids == 5 * [[]] + 3 * [["node"]]


async def open_registry(tmp_path):
    files = CertificateAuthority.load_or_create(tmp_path).issue_files(
        tmp_path / "node", "exchange", "node"
    )
    config = SimpleNamespace(
        ca_file=files.ca_file,
        certificate_file=files.certificate_file,
        node_id="node",
        api_url="",
        gateway_url="",
        store=SqliteConfig(str(tmp_path / "store.db")),
    )
    workers = SimpleNamespace(worker_count=1, count_queued_jobs=lambda: 0)
    store = await open_store(config.store)
    signer, version = SimpleNamespace(key_id="key"), ClusterVersion(store)
    return store, NodeRegistry(
        config, store, workers, NodeMetrics(), store.read_time, signer, version
    )
