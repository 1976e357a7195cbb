"""The operator's view of the nodes' heartbeats."""

from types import SimpleNamespace

import pytest

from lattice_exchange.exchange.metrics import NodeMetrics
from lattice_exchange.exchange.node_registry import NodeRegistry
from lattice_exchange.protocol.certificates import CertificateAuthority
from lattice_exchange.store.config import SqliteConfig, open_store


@pytest.mark.anyio
@pytest.mark.xfail(raises=AssertionError, strict=True, reason="an outage ages every heartbeat")
async def test_running_node_is_not_offline_after_a_store_outage(tmp_path):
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
        buyer_stores={},
    )
    workers = SimpleNamespace(worker_count=1, count_queued_jobs=lambda: 0)
    store = await open_store(config.store)
    registry = NodeRegistry(config, store, workers, NodeMetrics())
    await registry.publish_heartbeat()
    recovered_at = registry.clock() + 25
    registry.clock = lambda: recovered_at

    _, offline_nodes = await registry.list_nodes()
    await store.close()

    assert offline_nodes == []
