"""The heartbeats of the exchange nodes."""

import math
from dataclasses import dataclass
from pathlib import Path

import msgspec
import structlog
from prometheus_client import Gauge

from lattice_exchange import __version__
from lattice_exchange.exchange.cluster_version import ClusterVersion
from lattice_exchange.exchange.config import ExchangeConfig
from lattice_exchange.exchange.metrics import NodeMetrics
from lattice_exchange.exchange.signing.node_signer import NodeSigner
from lattice_exchange.exchange.workers.worker_pool import WorkerPool
from lattice_exchange.protocol.api_operator import NodeStatus
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.network.certificates import get_expiry_time
from lattice_exchange.protocol.text.formatting import format_time
from lattice_exchange.store.base import MarketClock, Store
from lattice_exchange.store.settings import MongoConfig

HEARTBEAT_INTERVAL_SECONDS = 2.0
CERTIFICATE_CHECK_INTERVAL_SECONDS = 3_600.0

_NODE_PREFIX = "node/"
_HEARTBEAT_TIMEOUT_SECONDS = 10.0
# A longer gap between this node's own heartbeats may be an outage of the store.
_MIN_OUTAGE_SECONDS = 2.5 * HEARTBEAT_INTERVAL_SECONDS
_OFFLINE_RETENTION_SECONDS = 7 * 86_400
_CERTIFICATE_WARNING_SECONDS = 60 * 86_400

_logger = structlog.get_logger()


@dataclass
class NodeRegistry:
    """Publishes this node's status, and reads that of all nodes."""

    config: ExchangeConfig
    store: Store
    workers: WorkerPool
    metrics: NodeMetrics
    clock: MarketClock
    signer: NodeSigner
    cluster_version: ClusterVersion

    def __post_init__(self) -> None:
        self._published_at = self._outage_started_at = math.inf
        self._outage_ended_at = -math.inf
        self._revision: str | None = None
        # The process keeps the certificates that it started with, even if their files change.
        self._expires_at, self._expiring_file = min(
            (get_expiry_time(Path(file)), file) for file in _list_certificate_files(self.config)
        )
        Gauge(
            "lattice_certificate_expiry_timestamp_seconds",
            "Unix time at which the first of this node's certificates expires.",
            registry=self.metrics.registry,
        ).set(self._expires_at)

    async def list_nodes(self) -> tuple[list[NodeStatus], list[NodeStatus]]:
        """Return the nodes with a recent heartbeat, and those that have gone silent."""
        documents = await self.store.scan_documents(_NODE_PREFIX, allow_stale=True)
        min_heartbeat_at = self._get_observation_time() - _HEARTBEAT_TIMEOUT_SECONDS
        nodes = [document.decode(NodeStatus) for document in documents]
        live_nodes = [node for node in nodes if node.heartbeat_at > min_heartbeat_at]
        return live_nodes, [node for node in nodes if node.heartbeat_at <= min_heartbeat_at]

    async def read_current_statuses(self) -> list[NodeStatus]:
        """Return the latest acknowledged heartbeat of each node, however old."""
        return [x.decode(NodeStatus) async for x in self.store.iterate_documents(_NODE_PREFIX)]

    async def log_certificate_warning(self) -> None:
        """Log a warning if a certificate expires within `_CERTIFICATE_WARNING_SECONDS`."""
        if (warning := self._find_certificate_warning()) is not None:
            _logger.warning("certificate_expiring", message=warning)

    async def publish_heartbeat(self) -> None:
        """Store this node's status. A delayed write cannot restore the key of before a rotation."""
        key = _NODE_PREFIX + self.config.node_id
        while True:
            status = self._build_status()
            if revision := await self.store.compare_and_swap(
                key,
                self._revision,
                msgspec.msgpack.encode(status),
                expires_at=status.heartbeat_at + _OFFLINE_RETENTION_SECONDS,
            ):
                break
            document = await self.store.get_document(key)
            self._revision = document.revision if document else None
        self._revision = revision
        now = self.clock()
        if now - self._published_at > _MIN_OUTAGE_SECONDS:
            self._outage_started_at, self._outage_ended_at = self._published_at, now
        self._published_at = now

    def _build_status(self) -> NodeStatus:
        return NodeStatus(
            node_id=self.config.node_id,
            api_url=self.config.api_url,
            gateway_url=self.config.gateway_url,
            worker_count=self.workers.worker_count,
            queued_job_count=self.workers.count_queued_jobs(),
            heartbeat_at=self.clock(),
            certificate_warning=self._find_certificate_warning(),
            key_id=self.signer.key_id,
            release=__version__,
            cluster_version=self.cluster_version.value,
            latest_version=self.cluster_version.latest_version,
        )

    def _get_observation_time(self) -> float:
        """Return the start of an outage until every node has had time to publish, or else now."""
        now = self.clock()
        if now - self._published_at > _MIN_OUTAGE_SECONDS:
            return self._published_at
        is_recovering = now - self._outage_ended_at < _HEARTBEAT_TIMEOUT_SECONDS
        return self._outage_started_at if is_recovering else now

    def _find_certificate_warning(self) -> str | None:
        if self._expires_at - self.clock() > _CERTIFICATE_WARNING_SECONDS:
            return None
        return (
            f"{self._expiring_file} expires at {format_time(self._expires_at)}; "
            "renew it and restart the node"
        )


async def require_stopped_nodes(store: Store, cluster_version: int) -> None:
    """Raise `unavailable` while a node that does not support `cluster_version` has a heartbeat."""
    nodes = [x.decode(NodeStatus) async for x in store.iterate_documents(_NODE_PREFIX)]
    min_heartbeat_at = store.read_time() - _HEARTBEAT_TIMEOUT_SECONDS
    if node_ids := [
        node.node_id
        for node in nodes
        if node.latest_version < cluster_version and node.heartbeat_at > min_heartbeat_at
    ]:
        raise LatticeError(
            ErrorCode.UNAVAILABLE,
            f"the store needs a migration to {cluster_version=}, but an earlier release still "
            f"runs on {', '.join(node_ids)}; stop those nodes",
        )


def _list_certificate_files(config: ExchangeConfig) -> list[str]:
    """A store's client certificate is issued with the replicas' own, so it stands for them."""
    files = [config.ca_file, config.certificate_file]
    if isinstance(config.store, MongoConfig):
        files += [config.store.tls.ca_file, config.store.tls.certificate_file]
    return files
