"""A whole exchange node."""

from functools import partial

from lattice_exchange.exchange.http.services import ApiServices
from lattice_exchange.exchange.settlement.event_feed import EventFeed
from lattice_exchange.exchange.wiring.core import Loop
from lattice_exchange.exchange.wiring.maintenance import run_maintenance
from lattice_exchange.exchange.wiring.settlement import SettlementServices
from lattice_exchange.exchange.wiring.singletons import run_on_one_node


class ExchangeNode(SettlementServices):
    """Every service of one node. Only `main` and tests may depend on this class."""

    def create_service_loops(self) -> list[Loop]:
        """Add the maintenance."""
        return [
            *super().create_service_loops(),
            run_on_one_node(self, "maintenance", partial(run_maintenance, self)),
        ]

    def build_api_services(self) -> ApiServices:
        """Return the services that request handlers may call."""
        return ApiServices(
            clock=self.clock,
            config=self.config,
            store=self.store,
            ledger=self.ledger,
            cluster_version=self.cluster_version,
            archive=self.archive,
            confirmations=self.confirmations,
            issued_documents=self.issued_documents,
            signer=self.signer,
            derivation_secret=self.derivation_secret,
            metrics=self.metrics,
            traces=self.traces,
            peers=self.peers,
            presence=self.presence,
            directory=self.directory,
            evidence=self.evidence,
            workers=self.workers,
            schemas=self.schemas,
            market_caches=self.market_caches,
            tasks=self.tasks,
            objects=self.groups.objects,
            group_upkeep=self.group_upkeep,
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
