"""The services that answer quotes, rankings and valuation jobs."""

from lattice_exchange.exchange.background import run_on_change
from lattice_exchange.exchange.config import ExchangeConfig
from lattice_exchange.exchange.quotes.market_reader import MarketReader
from lattice_exchange.exchange.quotes.quote_service import QuoteService
from lattice_exchange.exchange.quotes.quote_store import QuoteStore
from lattice_exchange.exchange.quotes.simulated_quotes import SimulatedQuoteService
from lattice_exchange.exchange.quotes.valuation_jobs import PENDING_PREFIX, ValuationJobService
from lattice_exchange.exchange.quotes.valuation_router import ValuationRouter
from lattice_exchange.exchange.settlement.purchases import PurchaseStore
from lattice_exchange.exchange.wiring.core import Loop
from lattice_exchange.exchange.wiring.tasks import TaskServices
from lattice_exchange.objects.base import ObjectStore
from lattice_exchange.store.base import Store

_JOB_RESUME_INTERVAL_SECONDS = 2.0


class QuoteServices(TaskServices):
    """Adds valuations."""

    def __init__(self, config: ExchangeConfig, store: Store, objects: ObjectStore) -> None:
        super().__init__(config, store, objects)
        self.quotes = QuoteStore(store, config.unsold_quote_retention_seconds)
        self.quote_service = QuoteService(
            clock=self.clock,
            directory=self.directory,
            schemas=self.schemas,
            tasks=self.tasks,
            selector=self.selector,
            workers=self.workers,
            signer=self.signer,
            quote_store=self.quotes,
            metrics=self.metrics,
            market=MarketReader(
                self.directory,
                self.ledger,
                self.selector,
                self.metrics,
                PurchaseStore(store).find_purchased_score,
                self.tasks.confirm_task,
            ),
        )
        self.valuations = ValuationRouter(
            self.quote_service, self.peers, self.owners, self.admission
        )
        simulations = SimulatedQuoteService(
            self.quote_service, self.evidence, self.mixtures, self.cache_directory
        )
        self.valuation_jobs = ValuationJobService(
            store, self.leases, self.quote_service, simulations, config.worker_count
        )

    def create_state_loops(self) -> list[Loop]:
        """Add the takeover of pending valuation jobs."""
        return [
            *super().create_state_loops(),
            run_on_change(
                lambda: self.valuation_jobs.resume_jobs(self.is_assigned),
                self.events.watch_prefixes(PENDING_PREFIX),
                _JOB_RESUME_INTERVAL_SECONDS,
            ),
        ]
