"""The services that move funds and deliver models."""

import asyncio

from lattice_exchange.exchange.background import run_in_background, run_on_change, run_periodically
from lattice_exchange.exchange.config import ExchangeConfig
from lattice_exchange.exchange.settlement.confirmations import Confirmations
from lattice_exchange.exchange.settlement.delivery import DeliveryService
from lattice_exchange.exchange.settlement.delivery_reader import DeliveryReader
from lattice_exchange.exchange.settlement.issued_documents import IssuedDocuments
from lattice_exchange.exchange.settlement.model_building import ModelBuilder
from lattice_exchange.exchange.settlement.payments import PaymentService
from lattice_exchange.exchange.settlement.stall_detector import SWEEP_INTERVAL_SECONDS
from lattice_exchange.exchange.settlement.suspensions import SuspensionService
from lattice_exchange.exchange.settlement.training_jobs import TrainingJobService
from lattice_exchange.exchange.settlement.withdrawals import WithdrawalService
from lattice_exchange.exchange.wiring.core import Loop
from lattice_exchange.exchange.wiring.sellers import SellerServices
from lattice_exchange.exchange.wiring.singletons import run_on_one_node
from lattice_exchange.ledger.keys import UNDELIVERED_PREFIX
from lattice_exchange.objects.base import ObjectStore
from lattice_exchange.store.base import Fence, Store


class SettlementServices(SellerServices):
    """Adds payments, transfers and deliveries."""

    def __init__(self, config: ExchangeConfig, store: Store, objects: ObjectStore) -> None:
        super().__init__(config, store, objects)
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
            groups=self.groups,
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
            groups=self.groups, store=self.store, schemas=self.schemas, runner=self.runner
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
        self.confirmations = Confirmations(store, self.archive)
        self.withdrawals = WithdrawalService(
            directory=self.directory,
            ledger=self.ledger,
            confirmations=self.confirmations,
        )
        self.suspensions = SuspensionService(
            ledger=self.ledger, directory=self.directory, payments=self.payments
        )

    def create_service_loops(self) -> list[Loop]:
        """Add the sweeps of unfinished payments and deliveries."""
        return [
            *super().create_service_loops(),
            run_on_one_node(self, "payments", self.run_payment_sweeps),
            run_on_change(
                self.deliveries.sweep_deliveries,
                self.events.watch_prefixes(UNDELIVERED_PREFIX),
                SWEEP_INTERVAL_SECONDS,
            ),
        ]

    async def run_payment_sweeps(self, fence: Fence) -> None:
        """Finish the payments that other nodes have left, or return so that a peer does.

        It returns only after a shortage has failed a settlement, since a node that lacks workers
        still voids expired holds and settles the payments without an outcome audit.
        """

        async def sweep_payments() -> None:
            await self.payments.sweep_payments(fence)
            if self.payments.shortage_count > shortage_count and self.presence.count_gateways() > 1:
                should_release.set()

        should_release, shortage_count = asyncio.Event(), self.payments.shortage_count
        async with run_in_background(run_periodically(sweep_payments, SWEEP_INTERVAL_SECONDS)):
            await should_release.wait()
