"""The heartbeats of the exchange nodes. They are for display, and trust the nodes' clocks."""

import time
from dataclasses import dataclass

from lattice_exchange.exchange.background import Clock
from lattice_exchange.exchange.config import ExchangeConfig
from lattice_exchange.exchange.workers.worker_pool import WorkerPool
from lattice_exchange.protocol.api_operator import NodeStatus
from lattice_exchange.store.base import Store

HEARTBEAT_INTERVAL_SECONDS = 2.0

_NODE_PREFIX = "node/"
_HEARTBEAT_TIMEOUT_SECONDS = 10.0


@dataclass(frozen=True)
class NodeRegistry:
    """Publishes this node's status, and reads that of all nodes."""

    config: ExchangeConfig
    store: Store
    workers: WorkerPool
    clock: Clock = time.time

    async def list_nodes(self) -> list[NodeStatus]:
        """Return the nodes with a recent heartbeat."""
        documents = await self.store.scan_documents(_NODE_PREFIX, allow_stale=True)
        min_heartbeat_at = self.clock() - _HEARTBEAT_TIMEOUT_SECONDS
        nodes = [document.decode(NodeStatus) for document in documents]
        return [node for node in nodes if node.heartbeat_at > min_heartbeat_at]

    async def publish_heartbeat(self) -> None:
        """Store this node's status."""
        status = NodeStatus(
            node_id=self.config.node_id,
            api_url=self.config.api_url,
            gateway_url=self.config.gateway_url,
            worker_count=self.workers.worker_count,
            queued_job_count=self.workers.count_queued_jobs(),
            heartbeat_at=self.clock(),
        )
        await self.store.put_object(_NODE_PREFIX + status.node_id, status)
