"""The services that every other layer of a node uses: state, keys, peers and workers."""

from abc import ABC, abstractmethod
from collections.abc import Coroutine
from pathlib import Path
from typing import Any

from lattice_exchange.exchange import archive_monitor, node_registry
from lattice_exchange.exchange.archive_end import ArchiveEndRecorder
from lattice_exchange.exchange.background import run_on_change, run_periodically
from lattice_exchange.exchange.cluster_version import (
    PROGRESS_KEY,
    ClusterVersion,
)
from lattice_exchange.exchange.config import ExchangeConfig
from lattice_exchange.exchange.gateway import consent_feed, liveness, rosters
from lattice_exchange.exchange.gateway.outages import OutageTracker
from lattice_exchange.exchange.gateway.peer_cache import PeerCache
from lattice_exchange.exchange.gateway.peer_transfers import PeerTransfers
from lattice_exchange.exchange.gateway.presence import PresenceView
from lattice_exchange.exchange.gateway.presence_feed import PresenceFeed
from lattice_exchange.exchange.gateway.router import DIAL_INTERVAL_SECONDS, SellerRouter
from lattice_exchange.exchange.http.readiness import require_readiness, require_writable_disk
from lattice_exchange.exchange.http.services import ApiServices
from lattice_exchange.exchange.market.evidence import EvidenceStore
from lattice_exchange.exchange.market.mixture_store import MixtureStore
from lattice_exchange.exchange.metrics import NodeMetrics
from lattice_exchange.exchange.parties import directory
from lattice_exchange.exchange.parties.directory import Directory
from lattice_exchange.exchange.parties.revocation_copy import RevocationCopy
from lattice_exchange.exchange.placement import peers
from lattice_exchange.exchange.placement.preparations import PreparationQueue
from lattice_exchange.exchange.signing.key_files import (
    KeyFiles,
    load_derivation_secret,
    load_storage_key,
)
from lattice_exchange.exchange.signing.node_signer import NodeSigner
from lattice_exchange.exchange.signing.ring_store import RING_PREFIX
from lattice_exchange.exchange.traces import recorder
from lattice_exchange.exchange.workers.cache_files import CacheDirectory, compute_code_fingerprint
from lattice_exchange.exchange.workers.worker_pool import NodeLoad, WorkerPool
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.objects.base import ObjectStore
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.network.tls import TlsFiles
from lattice_exchange.store import events
from lattice_exchange.store.base import MarketClock, Store
from lattice_exchange.store.groups.group_store import GroupStore
from lattice_exchange.store.leases import LeaseManager

Loop = Coroutine[Any, Any, None]

# Events that arrive within this time share one refresh.
REFRESH_DELAY_SECONDS = 0.2

_SHORTAGE_CHECK_INTERVAL_SECONDS = 1.0
# The nodes that watch one piece of pending work, besides the node that accepted it.
_STANDBY_NODE_COUNT = 3


class CoreServices(ABC):
    """The first layer of a node."""

    def __init__(self, config: ExchangeConfig, store: Store, objects: ObjectStore) -> None:
        self.cache_directory = CacheDirectory(Path(config.data_directory) / "cache")
        self.config = config
        self.store = store
        self.clock: MarketClock = store.read_time
        self.cluster_version = ClusterVersion(store)
        self.events = events.EventBus(store)
        self.ledger = Ledger(store, self.clock)
        self.leases = LeaseManager(store, config.node_id)
        self.signer = NodeSigner(store, KeyFiles.locate_files(config))
        self.derivation_secret = load_derivation_secret(config)
        self.groups = GroupStore(store, objects, load_storage_key(config))
        self.metrics = NodeMetrics()
        self.traces = recorder.TraceRecorder(
            config.node_id,
            Path(config.data_directory) / "requests",
            self.metrics,
            config.slow_request_seconds,
            config.trace_endpoint,
        )
        archive_wait_seconds = config.archive_wait_seconds if config.archive else 0.0
        self.archive = archive_monitor.ArchiveMonitor(
            store, archive_wait_seconds, self.metrics.registry, config.archive
        )
        self.directory = Directory(store, config.operator_key_hash)
        self.revocation_copy = RevocationCopy(config.data_directory, self.directory)
        self.evidence = EvidenceStore(store)
        self.mixtures = MixtureStore(store, self.evidence)
        self._build_presence()
        self.workers = WorkerPool(config.worker_count, config.max_queue_seconds, self.metrics)
        self._build_peers()
        self.nodes = node_registry.NodeRegistry(
            config, store, self.workers, self.metrics, self.clock, self.signer, self.cluster_version
        )

    @abstractmethod
    def build_api_services(self) -> ApiServices:
        """Return the services that request handlers may call."""

    def create_state_loops(self) -> list[Loop]:
        """Return the loops that follow the stored state, which every request depends on."""
        return [
            run_on_change(
                self.revocation_copy.synchronize_revocations,
                self.events.watch_prefixes(directory.LOG_PREFIX),
                REFRESH_DELAY_SECONDS,
            ),
            run_on_change(
                self.signer.synchronize_ring,
                self.events.watch_prefixes(RING_PREFIX),
                REFRESH_DELAY_SECONDS,
            ),
            run_on_change(
                self.cluster_version.refresh_progress,
                self.events.watch_prefixes(PROGRESS_KEY),
                REFRESH_DELAY_SECONDS,
            ),
            run_periodically(
                self.nodes.publish_heartbeat,
                node_registry.HEARTBEAT_INTERVAL_SECONDS,
                alignment_clock=self.clock,
            ),
            run_periodically(
                self.archive.follow_progress, archive_monitor.REFRESH_INTERVAL_SECONDS
            ),
            run_periodically(
                ArchiveEndRecorder(self.archive, self.config.data_directory).save_end,
                archive_monitor.REFRESH_INTERVAL_SECONDS,
            ),
            run_periodically(self.traces.flush_traces, recorder.FLUSH_INTERVAL_SECONDS),
            self.metrics.measure_loop_delay(),
            run_periodically(
                self.nodes.log_certificate_warning, node_registry.CERTIFICATE_CHECK_INTERVAL_SECONDS
            ),
        ]

    def create_service_loops(self) -> list[Loop]:
        """Return the loops of a node that serves sellers and takes over background work."""
        return [
            run_periodically(
                self.roster_publisher.publish_roster,
                rosters.PUBLICATION_INTERVAL_SECONDS,
                alignment_clock=self.clock,
            ),
            run_on_change(
                self.presence_feed.poll_rosters, self.presence_feed.has_gap, REFRESH_DELAY_SECONDS
            ),
            run_periodically(
                self.presence_feed.consents.store_changes, consent_feed.STORE_INTERVAL_SECONDS
            ),
            run_periodically(self.events.send_events, events.SEND_INTERVAL_SECONDS),
            run_periodically(self.events.receive_events, events.RECONNECT_INTERVAL_SECONDS),
            run_periodically(self.presence_feed.monitor_peers, liveness.HEARTBEAT_INTERVAL_SECONDS),
            run_periodically(self.router.connect_to_next_peer, DIAL_INTERVAL_SECONDS),
            run_periodically(self.peers.probe_suspected_nodes, peers.RECOVERY_INTERVAL_SECONDS),
            run_periodically(self.announce_shortage, _SHORTAGE_CHECK_INTERVAL_SECONDS),
        ]

    def is_assigned(self, key: str) -> bool:
        """Return whether this node is among those that take over the pending work `key`."""
        urls = self.presence.rank_nodes(key, for_buyers=True)
        return self.config.gateway_url in urls[:_STANDBY_NODE_COUNT]

    async def announce_shortage(self) -> None:
        """Tell the gateway and the peers whether this node lacks workers or disk space."""
        try:
            self.workers.require_workers()
            require_writable_disk("data_directory", Path(self.config.data_directory))
        except (LatticeError, OSError):
            self.presence.has_shortage = True
        else:
            self.presence.has_shortage = False

    def _build_presence(self) -> None:
        config, store = self.config, self.store
        self.outages = OutageTracker(self.clock)
        self.presence = PresenceView(config.node_id, config.gateway_url, config.api_url)
        self.presence.failure_domain = config.failure_domain
        self.presence.role = config.process_role
        self.roster_publisher = rosters.RosterPublisher(
            store, self.events, self.presence, self.outages
        )
        self.presence_feed = PresenceFeed(
            store,
            self.ledger,
            self.events,
            self.presence,
            self.roster_publisher,
            config.market.presence_timeout_seconds,
        )
        self.tls_files = TlsFiles(config.ca_file, config.certificate_file, config.key_file)
        self.router = SellerRouter(store, self.presence, self.tls_files)
        self.peer_transfers = PeerTransfers(self.router)
        self.peer_cache = PeerCache(
            self.presence,
            self.peer_transfers,
            compute_code_fingerprint(),
            lambda url: url in self.peers.suspected_urls,
        )

    def _build_peers(self) -> None:
        self.preparations = PreparationQueue(
            self.config.worker_count, self.config.max_queue_seconds
        )

        async def report_load() -> NodeLoad:
            await require_readiness(self.build_api_services())
            return self.workers.report_load(self.preparations.estimate_backlog_seconds())

        self.peers = peers.Peers(
            self.presence,
            self.peer_transfers,
            compute_code_fingerprint(),
            self.directory.require_majority,
            report_load,
            self.metrics.registry,
        )
