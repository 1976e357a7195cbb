"""The services that talk to sellers: the gateway, enrollment, pilots and audits."""

from pathlib import Path

from prometheus_client import Gauge

from lattice_exchange.exchange.audits import possession, stalled_pilots
from lattice_exchange.exchange.audits.challenges import Challenger
from lattice_exchange.exchange.audits.outcome import OutcomeAuditor
from lattice_exchange.exchange.audits.possession import PossessionAuditor
from lattice_exchange.exchange.background import run_periodically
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
from lattice_exchange.exchange.gateway import balancing
from lattice_exchange.exchange.gateway.gateway import Gateway
from lattice_exchange.exchange.training import slots, solo_pilots
from lattice_exchange.exchange.training.mixtures import MixtureCollector
from lattice_exchange.exchange.training.runner import PilotRunner
from lattice_exchange.exchange.training.solo_pilots import SoloPilotScheduler
from lattice_exchange.exchange.wiring.core import Loop
from lattice_exchange.exchange.wiring.quotes import QuoteServices
from lattice_exchange.objects.base import ObjectStore
from lattice_exchange.protocol.network.certificates import CertificateAuthority
from lattice_exchange.store.base import Store


class SellerServices(QuoteServices):
    """Adds everything that a seller's connection reaches."""

    def __init__(self, config: ExchangeConfig, store: Store, objects: ObjectStore) -> None:
        super().__init__(config, store, objects)
        self._build_training()
        self._build_audits()
        self._build_enrollment()
        Gauge(
            "lattice_connected_sellers",
            "Sellers connected to this node.",
            registry=self.metrics.registry,
        ).set_function(lambda: len(self.router.sessions))
        Gauge(
            "lattice_pilot_slots",
            "Sellers whose pilots this node may run at once, given the store's health.",
            registry=self.metrics.registry,
        ).set_function(lambda: self.pacer.pilots.limit)

    def create_service_loops(self) -> list[Loop]:
        """Add the scheduling of audits and pilots, and the balancing of connections."""
        auditor, solo = self.possession_auditor, self.solo_pilots
        balancer = balancing.GatewayBalancer(self.store, self.presence, self.router)
        stalled = stalled_pilots.StalledPilotScheduler(
            evidence=self.evidence, router=self.router, runner=self.runner
        )
        return [
            *super().create_service_loops(),
            run_periodically(auditor.schedule_audits, possession.SCHEDULE_INTERVAL_SECONDS),
            run_periodically(auditor.poll_stored_seeds, possession.SEED_POLL_INTERVAL_SECONDS),
            run_periodically(balancer.balance_sessions, balancing.BALANCE_INTERVAL_SECONDS),
            run_periodically(self.pacer.adjust_limits, slots.ADJUSTMENT_INTERVAL_SECONDS),
            run_periodically(self.enrollments.copy_former_seeds, SEED_COPY_INTERVAL_SECONDS),
            run_periodically(solo.schedule_pilots, solo_pilots.SCHEDULE_INTERVAL_SECONDS),
            run_periodically(stalled.schedule_pilots, stalled_pilots.SCHEDULE_INTERVAL_SECONDS),
        ]

    def _build_training(self) -> None:
        self.pacer = slots.Pacer(
            self.config.market.max_concurrent_pilots,
            self.presence.count_gateways,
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
