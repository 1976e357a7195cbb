"""The components of one exchange node, and how they are wired together."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Mapping
from contextlib import AsyncExitStack, asynccontextmanager
from functools import partial
from pathlib import Path

from prometheus_client import Gauge

from lattice_exchange.exchange import archive_monitor, node_registry
from lattice_exchange.exchange.audits import possession, stalled_pilots
from lattice_exchange.exchange.audits.challenges import Challenger
from lattice_exchange.exchange.audits.outcome import OutcomeAuditor
from lattice_exchange.exchange.audits.possession import PossessionAuditor
from lattice_exchange.exchange.background import run_in_background, run_on_change, run_periodically
from lattice_exchange.exchange.cluster_version import (
    PROGRESS_KEY,
    ClusterVersion,
    MigrationProgress,
)
from lattice_exchange.exchange.config import ExchangeConfig
from lattice_exchange.exchange.enrollment.credentials import SellerCredentials
from lattice_exchange.exchange.enrollment.enrollment import (
    SEED_COPY_INTERVAL_SECONDS,
    EnrollmentService,
)
from lattice_exchange.exchange.enrollment.listings import ListingService
from lattice_exchange.exchange.enrollment.requests import SellerRequestHandler
from lattice_exchange.exchange.enrollment.seed_copy import SeedCopy
from lattice_exchange.exchange.enrollment.status import SellerStatusReader
from lattice_exchange.exchange.gateway import balancing, consent_feed, liveness, rosters
from lattice_exchange.exchange.gateway.gateway import Gateway
from lattice_exchange.exchange.gateway.outages import OutageTracker
from lattice_exchange.exchange.gateway.peer_cache import PeerCache
from lattice_exchange.exchange.gateway.peer_transfers import PeerTransfers
from lattice_exchange.exchange.gateway.presence import PresenceView
from lattice_exchange.exchange.gateway.presence_feed import PresenceFeed
from lattice_exchange.exchange.gateway.router import DIAL_INTERVAL_SECONDS, SellerRouter
from lattice_exchange.exchange.http.readiness import require_readiness, require_writable_disk
from lattice_exchange.exchange.http.services import ApiServices
from lattice_exchange.exchange.market import evidence
from lattice_exchange.exchange.market.evidence import EvidenceStore
from lattice_exchange.exchange.market.market_cache import MarketCache
from lattice_exchange.exchange.market.market_caches import MarketCaches
from lattice_exchange.exchange.market.mixture_store import MixtureStore
from lattice_exchange.exchange.market.pilot_offers import PilotOffers
from lattice_exchange.exchange.market.profile_builder import ProfileBuilder
from lattice_exchange.exchange.market.profile_cache import ProfileCache
from lattice_exchange.exchange.market.schema_copies import SchemaCopyTester
from lattice_exchange.exchange.market.schemas import SCHEMA_KEY, SchemaRegistry
from lattice_exchange.exchange.metrics import NodeMetrics
from lattice_exchange.exchange.parties import directory
from lattice_exchange.exchange.parties.buyer_stores import BuyerStores, StoreLookup
from lattice_exchange.exchange.parties.directory import Directory
from lattice_exchange.exchange.parties.revocation_copy import RevocationCopy
from lattice_exchange.exchange.parties.transfer_log import reconcile_transfer_log
from lattice_exchange.exchange.placement import peers
from lattice_exchange.exchange.placement.admission import ValuationAdmission
from lattice_exchange.exchange.placement.owners import TaskOwners
from lattice_exchange.exchange.placement.preparations import PreparationQueue
from lattice_exchange.exchange.quotes.quote_service import QuoteService
from lattice_exchange.exchange.quotes.quote_store import QuoteStore
from lattice_exchange.exchange.quotes.seller_selection import SellerSelector
from lattice_exchange.exchange.quotes.simulated_quotes import SimulatedQuoteService
from lattice_exchange.exchange.quotes.valuation_jobs import PENDING_PREFIX, ValuationJobService
from lattice_exchange.exchange.quotes.valuation_router import ValuationRouter
from lattice_exchange.exchange.settlement import earlier_transfers, suspensions
from lattice_exchange.exchange.settlement.archive_end import ArchiveEndRecorder
from lattice_exchange.exchange.settlement.confirmations import Confirmations
from lattice_exchange.exchange.settlement.delivery import DeliveryService
from lattice_exchange.exchange.settlement.delivery_reader import DeliveryReader
from lattice_exchange.exchange.settlement.event_feed import EventFeed
from lattice_exchange.exchange.settlement.issued_documents import IssuedDocuments
from lattice_exchange.exchange.settlement.model_building import ModelBuilder
from lattice_exchange.exchange.settlement.payments import PaymentService
from lattice_exchange.exchange.settlement.purchases import PurchaseStore
from lattice_exchange.exchange.settlement.receipt_copies import ReceiptCopies
from lattice_exchange.exchange.settlement.stall_detector import SWEEP_INTERVAL_SECONDS
from lattice_exchange.exchange.settlement.suspensions import SuspensionService
from lattice_exchange.exchange.settlement.training_jobs import TrainingJobService
from lattice_exchange.exchange.settlement.withdrawals import WithdrawalService
from lattice_exchange.exchange.signing.key_files import KeyFiles, load_derivation_secret
from lattice_exchange.exchange.signing.node_signer import NodeSigner
from lattice_exchange.exchange.signing.ring_store import RING_PREFIX
from lattice_exchange.exchange.tasks import chunk_repair, file_cache
from lattice_exchange.exchange.tasks.chunk_directory import ChunkDirectory
from lattice_exchange.exchange.tasks.chunk_holders import ChunkHolders
from lattice_exchange.exchange.tasks.chunk_replication import ChunkReplicator
from lattice_exchange.exchange.tasks.chunk_store import ChunkStore
from lattice_exchange.exchange.tasks.store_budget import StoreBudget
from lattice_exchange.exchange.tasks.task_quota import TaskQuota
from lattice_exchange.exchange.tasks.task_service import TaskService
from lattice_exchange.exchange.training import reservations, runner, slots, solo_pilots
from lattice_exchange.exchange.training.mixtures import MixtureCollector
from lattice_exchange.exchange.training.runner import PilotRunner
from lattice_exchange.exchange.training.solo_pilots import SoloPilotScheduler
from lattice_exchange.exchange.worker_setup import initialize_worker
from lattice_exchange.exchange.workers.cache_files import CacheDirectory, compute_code_fingerprint
from lattice_exchange.exchange.workers.kernel_cache import store_uncached_kernels
from lattice_exchange.exchange.workers.shared_cache import TABLE_CACHE_SHARE, create_cache_memory
from lattice_exchange.exchange.workers.worker_pool import NodeLoad, WorkerPool
from lattice_exchange.exchange.workers.worker_process import WorkerSetup
from lattice_exchange.ledger.keys import CATALOGUE_PREFIX, UNDELIVERED_PREFIX
from lattice_exchange.ledger.recovery.restore_marker import RESTORE_MARKER_KEY
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.network.certificates import CertificateAuthority
from lattice_exchange.protocol.network.tls import TlsFiles
from lattice_exchange.protocol.schema_versions import FIRST_SCHEMA_VERSION
from lattice_exchange.store import events, leases
from lattice_exchange.store.base import Fence, MarketClock, Store
from lattice_exchange.store.config import StoreConfig, open_store
from lattice_exchange.store.leases import LeaseManager

_LEASE_SECONDS = 3.0
_LEASE_RETRY_SECONDS = 0.5
# A node that gives a lease up waits until every peer has tried to take it.
_LEASE_HANDOVER_SECONDS = 2 * _LEASE_SECONDS
_SHORTAGE_CHECK_INTERVAL_SECONDS = 1.0
# With more peers, each checks a lease only once in its duration. One still notices a lapse early.
_MAX_EAGER_PEER_COUNT = 8
# The nodes that watch one piece of pending work, besides the node that accepted it.
_STANDBY_NODE_COUNT = 3
# Events that arrive within this time share one refresh.
_REFRESH_DELAY_SECONDS = 0.2
_JOB_RESUME_INTERVAL_SECONDS = 2.0
_PURGE_INTERVAL_SECONDS = 10.0


class ExchangeNode:
    """Every service of one node. Only `main` and tests may depend on this class."""

    def __init__(
        self, config: ExchangeConfig, store: Store, buyer_stores: Mapping[str, Store]
    ) -> None:
        cache_directory = CacheDirectory(Path(config.data_directory) / "cache")
        self.config = config
        self.store = store
        self.clock: MarketClock = store.read_time
        self.buyer_stores = buyer_stores
        self.cluster_version = ClusterVersion(store)
        self.events = events.EventBus(store)
        self.ledger = Ledger(store, self.clock)
        self.leases = LeaseManager(store, config.node_id)
        self.signer = NodeSigner(store, KeyFiles.locate_files(config))
        self.derivation_secret = load_derivation_secret(config)
        self.metrics = NodeMetrics()
        archive_wait_seconds = config.archive_wait_seconds if config.archive else 0.0
        self.archive = archive_monitor.ArchiveMonitor(
            store, buyer_stores, archive_wait_seconds, self.metrics.registry, config.archive
        )
        self.directory = Directory(store, config.operator_key_hash, buyer_stores)
        self.revocation_copy = RevocationCopy(config.data_directory, self.directory)
        get_buyer_store = BuyerStores(store, buyer_stores, self.directory).get_store
        self.evidence = EvidenceStore(store)
        self.mixtures = MixtureStore(store, self.evidence)
        self._build_presence()
        self.workers = WorkerPool(config.worker_count, config.max_queue_seconds, self.metrics)
        self.schemas = SchemaRegistry(store, self.workers)
        self.market_caches = MarketCaches(
            self.evidence, partial(self._create_market_cache, cache_directory)
        )
        self.metrics.profile_cache_bytes.set_function(
            lambda: sum(cache.count_cached_bytes() for cache in self.market_caches.list_caches())
        )
        self.peer_cache.register_handler(self.market_caches.peer_answers.answer_query)
        self.selector = SellerSelector(
            self.ledger, self.directory, self.presence_feed, self.evidence, self.market_caches
        )
        self._build_placement()
        find_quote = PurchaseStore(store).find_quote
        self._build_chunk_storage(get_buyer_store)
        self.tasks = TaskService(
            config,
            self.clock,
            get_buyer_store,
            TaskQuota(get_buyer_store, self.directory, self.ledger, find_quote, self.clock),
            self.directory,
            self.schemas,
            self.market_caches,
            self.workers,
            cache_directory,
            self.chunk_replicator,
            self.owners,
        )
        self.quotes = QuoteStore(get_buyer_store, config.unsold_quote_retention_seconds)
        self.quote_service = QuoteService(
            clock=self.clock,
            directory=self.directory,
            schemas=self.schemas,
            tasks=self.tasks,
            selector=self.selector,
            workers=self.workers,
            signer=self.signer,
            quote_store=self.quotes,
            ledger=self.ledger,
            metrics=self.metrics,
            find_purchased_score=PurchaseStore(store).find_purchased_score,
        )
        self.valuations = ValuationRouter(
            self.quote_service, self.peers, self.owners, self.admission
        )
        simulations = SimulatedQuoteService(
            self.quote_service, self.evidence, self.mixtures, cache_directory
        )
        self.valuation_jobs = ValuationJobService(
            store, self.leases, self.quote_service, simulations, config.worker_count
        )
        self.nodes = node_registry.NodeRegistry(
            config, store, self.workers, self.metrics, self.clock, self.signer, self.cluster_version
        )
        self._build_training()
        self._build_audits()
        self._build_enrollment()
        self._build_settlement()

    def _create_market_cache(self, directory: CacheDirectory, schema_version: int) -> MarketCache:
        suffix = "" if schema_version == FIRST_SCHEMA_VERSION else f"-{schema_version}"
        profile_cache = ProfileCache(
            ProfileBuilder(self.evidence, self.workers),
            self.peer_cache,
            Path(self.config.data_directory) / f"profiles{suffix}",
            self.config.profile_cache_bytes,
            self.metrics,
        )
        schema_copy_tester = SchemaCopyTester(
            self.evidence,
            self.schemas,
            self.workers,
            lambda commitment_id: self.market_caches.get_context_file(commitment_id),
            schema_version,
        )
        return MarketCache(
            self.store,
            self.ledger,
            self.evidence,
            self.schemas,
            self.workers,
            directory,
            profile_cache,
            PilotOffers(self.evidence, self.presence),
            schema_copy_tester,
            schema_version,
        )

    def _build_presence(self) -> None:
        config, store = self.config, self.store
        self.outages = OutageTracker(self.clock)
        self.presence = PresenceView(config.node_id, config.gateway_url, config.api_url)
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

    def _build_chunk_storage(self, get_store: StoreLookup) -> None:
        chunk_store = ChunkStore(get_store)
        budget = StoreBudget(
            get_store,
            self.config.store_upload_bytes_per_second,
            self.clock,
            self.directory.is_store_shared,
        )
        files = ChunkDirectory(Path(self.config.data_directory) / "chunks")
        holders = ChunkHolders(
            files, self.config.failure_domain, self.presence, self.peer_transfers, self.peers
        )
        self.chunk_replicator = ChunkReplicator(chunk_store, holders, budget, self.archive)
        self.chunk_repairer = chunk_repair.ChunkRepairer(
            files, chunk_store, holders, self.chunk_replicator, self.clock
        )

    def _build_placement(self) -> None:
        preparations = PreparationQueue(self.config.worker_count, self.config.max_queue_seconds)

        async def report_load() -> NodeLoad:
            await require_readiness(self.build_api_services())
            return self.workers.report_load(preparations.estimate_backlog_seconds())

        self.peers = peers.Peers(
            self.presence,
            self.peer_transfers,
            compute_code_fingerprint(),
            self.directory.require_majority,
            report_load,
            self.metrics.registry,
        )
        self.admission = ValuationAdmission(self.directory, self.workers)
        self.owners = TaskOwners(self.peers, preparations, self.admission)

    def _build_training(self) -> None:
        self.pacer = slots.Pacer(
            self.config.market.max_concurrent_pilots,
            lambda: 1 + len(self.presence.peer_announcements),
            self.roster_publisher.is_store_congested,
        )
        self.runner = PilotRunner(
            config=self.config.market,
            store=self.store,
            leases=self.leases,
            evidence=self.evidence,
            presence=self.presence,
            workers=self.workers,
            market_caches=self.market_caches,
            router=self.router,
            archive=self.archive,
            cluster_version=self.cluster_version,
        )
        self.solo_pilots = SoloPilotScheduler(
            config=self.config.market,
            ledger=self.ledger,
            evidence=self.evidence,
            schemas=self.schemas,
            router=self.router,
            runner=self.runner,
            mixtures=MixtureCollector(self.mixtures, self.leases, self.schemas),
            pacer=self.pacer,
            derivation_secret=self.derivation_secret,
        )

    def _build_audits(self) -> None:
        self.challenger = Challenger(
            clock=self.clock,
            config=self.config.market,
            store=self.store,
            ledger=self.ledger,
            metrics=self.metrics,
            evidence=self.evidence,
            workers=self.workers,
            outages=self.outages,
        )
        self.possession_auditor = PossessionAuditor(
            config=self.config.market,
            ledger=self.ledger,
            router=self.router,
            challenger=self.challenger,
            consents=self.presence_feed.consents,
        )
        self.outcome_auditor = OutcomeAuditor(
            clock=self.clock,
            config=self.config.market,
            store=self.store,
            ledger=self.ledger,
            evidence=self.evidence,
            presence=self.presence,
            presence_feed=self.presence_feed,
            workers=self.workers,
            market_caches=self.market_caches,
            tasks=self.tasks,
            runner=self.runner,
        )

    def _build_enrollment(self) -> None:
        seller_authority = CertificateAuthority.load_files(Path(self.config.ca_key_file).parent)
        self.credentials = SellerCredentials(
            revocation_copy=self.revocation_copy,
            clock=self.clock,
            directory=self.directory,
            authority=seller_authority,
            root_file=Path(self.config.ca_file),
        )
        self.enrollments = EnrollmentService(
            slots=self.pacer.enrollments,
            clock=self.clock,
            config=self.config.market,
            store=self.store,
            evidence=self.evidence,
            workers=self.workers,
            schemas=self.schemas,
            derivation_secret=self.derivation_secret,
            seed_copy=SeedCopy(self.config.data_directory),
        )
        self.listings = ListingService(
            clock=self.clock,
            config=self.config.market,
            store=self.store,
            ledger=self.ledger,
            evidence=self.evidence,
            workers=self.workers,
            schemas=self.schemas,
            market_caches=self.market_caches,
        )
        self.seller_requests = SellerRequestHandler(
            config=self.config.market,
            store=self.store,
            ledger=self.ledger,
            schemas=self.schemas,
            credentials=self.credentials,
            enrollments=self.enrollments,
            listings=self.listings,
            challenger=self.challenger,
            consents=self.presence_feed.consents,
        )
        self.seller_statuses = SellerStatusReader(
            consents=self.presence_feed.consents,
            config=self.config.market,
            store=self.store,
            ledger=self.ledger,
            directory=self.directory,
            evidence=self.evidence,
            presence=self.presence,
            is_quotable=self.selector.is_quotable,
        )
        self.gateway = Gateway(
            config=self.config.market,
            store=self.store,
            presence=self.presence,
            outages=self.outages,
            router=self.router,
            address=(self.config.listen_host, self.config.gateway_port),
            tls_files=self.tls_files,
            seller_ca_file=seller_authority.certificate_file,
            credentials=self.credentials,
            handle_request=self.seller_requests.handle_request,
            audit_locally=self.possession_auditor.audit_locally,
        )

    def _build_settlement(self) -> None:
        self.training_jobs = TrainingJobService(
            store=self.store,
            leases=self.leases,
            evidence=self.evidence,
            presence=self.presence,
            schemas=self.schemas,
            tasks=self.tasks,
            runner=self.runner,
        )
        self.model_builder = ModelBuilder(
            schemas=self.schemas,
            evidence=self.evidence,
            workers=self.workers,
            market_caches=self.market_caches,
            tasks=self.tasks,
            jobs=self.training_jobs,
        )
        self.deliveries = DeliveryService(
            clock=self.clock,
            config=self.config.market,
            store=self.store,
            ledger=self.ledger,
            leases=self.leases,
            directory=self.directory,
            evidence=self.evidence,
            workers=self.workers,
            runner=self.runner,
            jobs=self.training_jobs,
            builder=self.model_builder,
            is_assigned=self.is_assigned,
        )
        self.delivery_reader = DeliveryReader(
            store=self.store, schemas=self.schemas, runner=self.runner
        )
        self.payments = PaymentService(
            config=self.config.market,
            store=self.store,
            ledger=self.ledger,
            signer=self.signer,
            metrics=self.metrics,
            directory=self.directory,
            presence_feed=self.presence_feed,
            tasks=self.tasks,
            possession_auditor=self.possession_auditor,
            outcome_auditor=self.outcome_auditor,
            deliveries=self.deliveries,
            retain_quote=self.quotes.retain_quote,
            get_stored_quote=self.quotes.get_quote,
        )
        self.issued_documents = IssuedDocuments(
            store=self.store,
            ledger=self.ledger,
            signer=self.signer,
            delivery_reader=self.delivery_reader,
        )
        self.confirmations = Confirmations(
            root_public_key=self.signer.public_key,
            derivation_secret=self.derivation_secret,
            store=self.store,
            archive=self.archive,
            directory=self.directory,
            receipt_copies=ReceiptCopies(self.config.data_directory, self.signer.verifier),
        )
        self.withdrawals = WithdrawalService(
            directory=self.directory,
            ledger=self.ledger,
            confirmations=self.confirmations,
            cluster_version=self.cluster_version,
        )
        self.suspensions = SuspensionService(
            ledger=self.ledger, directory=self.directory, payments=self.payments
        )

    def build_api_services(self) -> ApiServices:
        """Return the services that request handlers may call."""
        return ApiServices(
            clock=self.clock,
            config=self.config,
            store=self.store,
            buyer_stores=self.buyer_stores,
            ledger=self.ledger,
            cluster_version=self.cluster_version,
            archive=self.archive,
            confirmations=self.confirmations,
            receipt_copies=self.confirmations.receipt_copies,
            issued_documents=self.issued_documents,
            signer=self.signer,
            derivation_secret=self.derivation_secret,
            metrics=self.metrics,
            directory=self.directory,
            evidence=self.evidence,
            workers=self.workers,
            schemas=self.schemas,
            market_caches=self.market_caches,
            tasks=self.tasks,
            chunk_repairer=self.chunk_repairer,
            nodes=self.nodes,
            selector=self.selector,
            quotes=self.quotes,
            admission=self.admission,
            owners=self.owners,
            valuations=self.valuations,
            valuation_jobs=self.valuation_jobs,
            payments=self.payments,
            suspensions=self.suspensions,
            revocation_copy=self.revocation_copy,
            withdrawals=self.withdrawals,
            event_feed=EventFeed(self.store, self.ledger, self.archive),
            delivery_reader=self.delivery_reader,
            seller_statuses=self.seller_statuses,
        )

    async def refresh_market_cache(self) -> None:
        """Follow the ledger and the evidence log, once a schema is published."""
        if await self.schemas.find_schema() is not None:
            self.metrics.cached_profiles.set(await self.market_caches.refresh_snapshots())

    async def refresh_restored_pilots(self) -> None:
        """Refresh the market cache if a heartbeat, which causes no event, has restored pilots."""
        if any(cache.has_restored_pilots() for cache in self.market_caches.list_caches()):
            await self.refresh_market_cache()

    def is_assigned(self, key: str) -> bool:
        """Return whether this node is among those that take over the pending work `key`."""
        return self.config.gateway_url in self.presence.rank_nodes(key)[:_STANDBY_NODE_COUNT]

    async def run_payment_sweeps(self, fence: Fence) -> None:
        """Finish the payments that other nodes have left, or return so that a peer does.

        It returns only after a shortage has failed a settlement, since a node that lacks workers
        still voids expired holds and settles the payments without an outcome audit.
        """

        async def sweep_payments() -> None:
            await self.payments.sweep_payments(fence)
            if self.payments.shortage_count > shortage_count and self.presence.peer_announcements:
                should_release.set()

        should_release, shortage_count = asyncio.Event(), self.payments.shortage_count
        async with run_in_background(run_periodically(sweep_payments, SWEEP_INTERVAL_SECONDS)):
            await should_release.wait()

    async def announce_shortage(self) -> None:
        """Tell the gateway and the peers whether this node lacks workers or disk space."""
        try:
            self.workers.require_workers()
            require_writable_disk("data_directory", Path(self.config.data_directory))
        except (LatticeError, OSError):
            self.presence.has_shortage = True
        else:
            self.presence.has_shortage = False

    async def run_maintenance(self, _: Fence) -> None:
        """Complete the operator's changes, end reservations and purge, until cancelled."""

        async def release_reservations() -> None:
            await reservations.release_reservations(self.store, self.ledger, self.router)

        async def log_transfers() -> None:
            await reconcile_transfer_log(self.store, self.directory)

        reconcile = self.suspensions.reconcile_suspensions
        await asyncio.gather(
            run_periodically(reconcile, suspensions.RECONCILE_INTERVAL_SECONDS),
            run_periodically(release_reservations, reservations.RELEASE_INTERVAL_SECONDS),
            run_periodically(log_transfers, suspensions.RECONCILE_INTERVAL_SECONDS),
            run_periodically(
                self.withdrawals.reconcile_approvals, suspensions.RECONCILE_INTERVAL_SECONDS
            ),
            run_periodically(self.runner.delete_ended_jobs, runner.SWEEP_INTERVAL_SECONDS),
            run_periodically(self.leases.delete_abandoned_leases, leases.SWEEP_INTERVAL_SECONDS),
            *map(_run_purges, [self.store, *self.buyer_stores.values()]),
        )


@asynccontextmanager
async def open_node(
    config: ExchangeConfig,
    migrate_stores: Callable[[Store, Collection[Store]], Awaitable[MigrationProgress]],
) -> AsyncIterator[ExchangeNode]:
    """Migrate the stores, and run the workers and the periodic work while the context is open."""
    store_uncached_kernels(Path(config.data_directory) / "kernels", initialize_worker.__module__)
    async with AsyncExitStack() as stack:
        store = await stack.enter_async_context(_connect_store(config.store))
        buyer_stores = {
            name: await stack.enter_async_context(_connect_store(store_config))
            for name, store_config in config.buyer_stores.items()
        }
        progress = await migrate_stores(store, buyer_stores.values())
        node = ExchangeNode(config, store, buyer_stores)
        stack.push_async_callback(node.ledger.close)
        node.cluster_version.progress = progress
        node.signer.require_valid_key()
        stack.push_async_callback(node.archive.close)
        cache_bytes = config.worker_count * config.result_cache_bytes_per_worker
        sizes = cache_bytes, round(TABLE_CACHE_SHARE * cache_bytes)
        memories = [stack.enter_context(create_cache_memory(size)) for size in sizes]
        setup = WorkerSetup(initialize_worker, tuple(memory.fileno() for memory in memories))
        await stack.enter_async_context(node.workers.start_workers(setup))
        stack.push_async_callback(node.market_caches.close)
        for close in (node.peers.close, node.owners.close, node.valuations.close):
            stack.push_async_callback(close)
        stack.push_async_callback(node.tasks.close)
        stack.push_async_callback(node.valuation_jobs.close)
        watch_prefixes = node.events.watch_prefixes
        async with run_in_background(
            run_on_change(
                node.revocation_copy.synchronize_revocations,
                watch_prefixes(directory.LOG_PREFIX),
                _REFRESH_DELAY_SECONDS,
            ),
            run_on_change(
                node.signer.synchronize_ring, watch_prefixes(RING_PREFIX), _REFRESH_DELAY_SECONDS
            ),
            run_on_change(
                node.cluster_version.refresh_progress,
                watch_prefixes(PROGRESS_KEY),
                _REFRESH_DELAY_SECONDS,
            ),
            run_on_change(
                node.refresh_market_cache,
                watch_prefixes(SCHEMA_KEY, CATALOGUE_PREFIX, evidence.LOG_PREFIX),
                _REFRESH_DELAY_SECONDS,
            ),
            run_periodically(
                node.nodes.publish_heartbeat,
                node_registry.HEARTBEAT_INTERVAL_SECONDS,
                alignment_clock=node.clock,
            ),
            run_periodically(
                node.archive.follow_progress, archive_monitor.REFRESH_INTERVAL_SECONDS
            ),
            run_periodically(
                ArchiveEndRecorder(node.archive, config.data_directory).save_end,
                archive_monitor.REFRESH_INTERVAL_SECONDS,
            ),
            run_periodically(
                earlier_transfers.EarlierTransferCopier(
                    store, node.archive, node.cluster_version, node.confirmations
                ).copy_transfers,
                earlier_transfers.COPY_INTERVAL_SECONDS,
            ),
            run_periodically(
                node.nodes.log_certificate_warning, node_registry.CERTIFICATE_CHECK_INTERVAL_SECONDS
            ),
            run_on_change(
                lambda: node.valuation_jobs.resume_jobs(node.is_assigned),
                watch_prefixes(PENDING_PREFIX),
                _JOB_RESUME_INTERVAL_SECONDS,
            ),
        ):
            yield node


@asynccontextmanager
async def run_market_services(node: ExchangeNode) -> AsyncIterator[None]:
    """Listen for sellers and run the background work while the context is open."""
    router, gateway, auditor = node.router, node.gateway, node.possession_auditor
    solo = node.solo_pilots
    deliveries, payments = node.deliveries, node.payments
    Gauge(
        "lattice_connected_sellers",
        "Sellers connected to this node.",
        registry=node.metrics.registry,
    ).set_function(lambda: len(router.sessions))
    Gauge(
        "lattice_pilot_slots",
        "Sellers whose pilots this node may run at once, given the store's health.",
        registry=node.metrics.registry,
    ).set_function(lambda: node.pacer.pilots.limit)
    balancer = balancing.GatewayBalancer(node.store, node.presence, router)
    stalled = stalled_pilots.StalledPilotScheduler(
        evidence=node.evidence, router=router, runner=node.runner
    )

    async with AsyncExitStack() as stack:
        stack.push_async_callback(node.presence_feed.close)
        await stack.enter_async_context(gateway.serve_connections())
        for close in (router.close, auditor.close, deliveries.close, payments.close):
            stack.push_async_callback(close)
        loops = run_in_background(
            run_periodically(
                node.roster_publisher.publish_roster,
                rosters.PUBLICATION_INTERVAL_SECONDS,
                alignment_clock=node.clock,
            ),
            run_on_change(
                node.presence_feed.poll_rosters, node.presence_feed.has_gap, _REFRESH_DELAY_SECONDS
            ),
            run_periodically(
                node.presence_feed.consents.store_changes, consent_feed.STORE_INTERVAL_SECONDS
            ),
            run_periodically(node.events.send_events, events.SEND_INTERVAL_SECONDS),
            run_periodically(node.events.receive_events, events.RECONNECT_INTERVAL_SECONDS),
            run_periodically(node.presence_feed.monitor_peers, liveness.HEARTBEAT_INTERVAL_SECONDS),
            run_periodically(node.refresh_restored_pilots, _REFRESH_DELAY_SECONDS),
            run_periodically(router.connect_to_next_peer, DIAL_INTERVAL_SECONDS),
            run_periodically(node.peers.probe_suspected_nodes, peers.RECOVERY_INTERVAL_SECONDS),
            run_periodically(auditor.schedule_audits, possession.SCHEDULE_INTERVAL_SECONDS),
            run_periodically(auditor.poll_stored_seeds, possession.SEED_POLL_INTERVAL_SECONDS),
            run_periodically(balancer.balance_sessions, balancing.BALANCE_INTERVAL_SECONDS),
            run_periodically(node.announce_shortage, _SHORTAGE_CHECK_INTERVAL_SECONDS),
            run_periodically(node.pacer.adjust_limits, slots.ADJUSTMENT_INTERVAL_SECONDS),
            run_periodically(node.enrollments.copy_former_seeds, SEED_COPY_INTERVAL_SECONDS),
            run_periodically(solo.schedule_pilots, solo_pilots.SCHEDULE_INTERVAL_SECONDS),
            run_periodically(stalled.schedule_pilots, stalled_pilots.SCHEDULE_INTERVAL_SECONDS),
            run_periodically(
                node.chunk_repairer.repair_if_due, chunk_repair.CHECK_INTERVAL_SECONDS
            ),
            run_periodically(node.tasks.free_disk_space, file_cache.CHECK_INTERVAL_SECONDS),
            run_periodically(node.chunk_repairer.scrub_chunks, chunk_repair.SCRUB_INTERVAL_SECONDS),
            run_periodically(
                node.chunk_repairer.copy_chunks_to_store, chunk_repair.COPY_INTERVAL_SECONDS
            ),
            _run_on_one_node(node, "payments", node.run_payment_sweeps),
            run_on_change(
                deliveries.sweep_deliveries,
                node.events.watch_prefixes(UNDELIVERED_PREFIX),
                SWEEP_INTERVAL_SECONDS,
            ),
            _run_on_one_node(node, "maintenance", node.run_maintenance),
        )
        await stack.enter_async_context(loops)
        yield


@asynccontextmanager
async def _connect_store(config: StoreConfig) -> AsyncIterator[Store]:
    store = await open_store(config)
    try:
        yield store
    finally:
        await store.close()


async def _run_purges(store: Store) -> None:
    async def purge_expired_documents() -> None:
        # Only the last step of a buyer store's restore retains what was sold after the backup.
        if await store.get_document(RESTORE_MARKER_KEY) is None:
            await store.purge_expired(await store.read_purge_time())

    await run_periodically(purge_expired_documents, _PURGE_INTERVAL_SECONDS)


async def _run_on_one_node(
    node: ExchangeNode, lease_name: str, work: Callable[[Fence], Awaitable[None]]
) -> None:
    """Compete for the lease `lease_name`, and run `work`, which returns to give the lease up."""

    async def compete_for_lease() -> None:
        if await node.leases.run_exclusively(lease_name, work, _LEASE_SECONDS):
            await asyncio.sleep(_LEASE_HANDOVER_SECONDS)
        elif len(node.presence.peer_announcements) > _MAX_EAGER_PEER_COUNT:
            await asyncio.sleep(_LEASE_SECONDS - _LEASE_RETRY_SECONDS)

    await run_periodically(compete_for_lease, _LEASE_RETRY_SECONDS)
