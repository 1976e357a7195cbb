"""The services that request handlers may call."""

from dataclasses import dataclass

from lattice_exchange.exchange.archive_monitor import ArchiveMonitor
from lattice_exchange.exchange.cluster_version import ClusterVersion
from lattice_exchange.exchange.config import ExchangeConfig
from lattice_exchange.exchange.enrollment.status import SellerStatusReader
from lattice_exchange.exchange.gateway.presence import PresenceView
from lattice_exchange.exchange.market.evidence import EvidenceStore
from lattice_exchange.exchange.market.market_caches import MarketCaches
from lattice_exchange.exchange.market.schemas import SchemaRegistry
from lattice_exchange.exchange.metrics import NodeMetrics
from lattice_exchange.exchange.node_registry import NodeRegistry
from lattice_exchange.exchange.parties.directory import Directory
from lattice_exchange.exchange.parties.revocation_copy import RevocationCopy
from lattice_exchange.exchange.placement.admission import ValuationAdmission
from lattice_exchange.exchange.placement.owners import TaskOwners
from lattice_exchange.exchange.placement.peers import Peers
from lattice_exchange.exchange.quotes.quote_store import QuoteStore
from lattice_exchange.exchange.quotes.seller_selection import SellerSelector
from lattice_exchange.exchange.quotes.valuation_jobs import ValuationJobService
from lattice_exchange.exchange.quotes.valuation_router import ValuationRouter
from lattice_exchange.exchange.settlement.confirmations import Confirmations
from lattice_exchange.exchange.settlement.delivery_reader import DeliveryReader
from lattice_exchange.exchange.settlement.event_feed import EventFeed
from lattice_exchange.exchange.settlement.issued_documents import IssuedDocuments
from lattice_exchange.exchange.settlement.payments import PaymentService
from lattice_exchange.exchange.settlement.suspensions import SuspensionService
from lattice_exchange.exchange.settlement.withdrawals import WithdrawalService
from lattice_exchange.exchange.signing.derivation import DerivationSecret
from lattice_exchange.exchange.signing.node_signer import NodeSigner
from lattice_exchange.exchange.tasks.group_upkeep import GroupUpkeep
from lattice_exchange.exchange.tasks.task_service import TaskService
from lattice_exchange.exchange.traces.recorder import TraceRecorder
from lattice_exchange.exchange.workers.worker_pool import WorkerPool
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.objects.base import ObjectStore
from lattice_exchange.store.base import MarketClock, Store


@dataclass(frozen=True, kw_only=True)
class ApiServices:
    """What the API and the console are built from. No handler reaches a seller's connection."""

    config: ExchangeConfig
    clock: MarketClock
    store: Store
    cluster_version: ClusterVersion
    ledger: Ledger
    archive: ArchiveMonitor
    confirmations: Confirmations
    issued_documents: IssuedDocuments
    signer: NodeSigner
    derivation_secret: DerivationSecret
    metrics: NodeMetrics
    traces: TraceRecorder
    peers: Peers
    presence: PresenceView
    directory: Directory
    revocation_copy: RevocationCopy
    withdrawals: WithdrawalService
    evidence: EvidenceStore
    workers: WorkerPool
    schemas: SchemaRegistry
    market_caches: MarketCaches
    tasks: TaskService
    objects: ObjectStore
    group_upkeep: GroupUpkeep
    nodes: NodeRegistry
    selector: SellerSelector
    quotes: QuoteStore
    admission: ValuationAdmission
    owners: TaskOwners
    valuations: ValuationRouter
    valuation_jobs: ValuationJobService
    payments: PaymentService
    suspensions: SuspensionService
    delivery_reader: DeliveryReader
    event_feed: EventFeed
    seller_statuses: SellerStatusReader
