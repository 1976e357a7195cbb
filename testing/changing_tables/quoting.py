"""Quotes and purchases of single clinics on a running cluster."""

from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

import msgspec

from lattice_exchange.protocol.api_operator import SellerStatus
from lattice_exchange.protocol.gateway.seller_messages import MAX_SEGMENT_COUNT
from lattice_exchange.simulation.cluster import ClusterOptions, LocalCluster
from testing.changing_tables.scenario import SPLITS, Scenario
from testing.waiting import wait_until


class Estimate(msgspec.Struct, frozen=True):
    """One task's quote for one clinic."""

    predicted_gain: float
    gain_interval: tuple[float, float]
    price_cents: int


class QuotingMarket:
    """A cluster with the scenario's tasks.

    A purchase lowers its buyer's later prices, so the buyers of `Scenario.tasks` never buy.
    """

    def __init__(self, scenario: Scenario, cluster: LocalCluster, stack: ExitStack) -> None:
        self.cluster = cluster
        self._scenario = scenario
        self._tasks = []
        for buyer_id, model in scenario.tasks:
            client = stack.enter_context(cluster.create_client(buyer_id))
            self._tasks.append(
                (client, client.create_task(**self._get_files(buyer_id), model=model))
            )

    def wait_until_quotable(self, seller_id: str, commitment_id: str) -> SellerStatus:
        """Return the seller's status once `commitment_id` is quoted with all of its pilots."""
        with self.cluster.create_seller_client(seller_id) as client:

            def find_ready_status() -> SellerStatus | None:
                status = client.get_status()
                is_ready = status.quotable and not status.pending_pilot_count
                return status if is_ready and status.commitment_id == commitment_id else None

            return wait_until(find_ready_status, f"{seller_id} is quotable as {commitment_id}")

    def request_estimates(self, seller_id: str) -> list[Estimate]:
        """Quote `seller_id` on each task."""
        quotes = [
            client.request_quote(task, seller_ids=[seller_id]) for client, task in self._tasks
        ]
        return [Estimate(x.predicted_gain, x.gain_interval, x.price_cents) for x in quotes]

    def buy_model(self, seller_id: str, purchase_index: int) -> str:
        """Buy an MLP from `seller_id` as a buyer that is new to it, and return the outcome."""
        buyer_id, (_, model) = (
            self._scenario.purchaser_ids[purchase_index],
            self._scenario.tasks[-1],
        )
        with self.cluster.create_client(buyer_id) as client:
            task = client.create_task(**self._get_files(buyer_id), model=model)
            quote = client.request_quote(task, seller_ids=[seller_id])
            if not quote.lines:
                return "not sold"
            payment = client.settle_quote(quote)
            if payment.status != "settled":
                return f"voided: {payment.void_reason}"
            client.wait_for_delivery(payment)
        return "delivered"

    def _get_files(self, buyer_id: str) -> dict[str, Path]:
        return {split: self.cluster.market.get_buyer_path(buyer_id, split) for split in SPLITS}


@contextmanager
def open_market(
    scenario: Scenario, directory: Path, weeks: dict[str, int]
) -> Iterator[QuotingMarket]:
    """Run a cluster in which each clinic enrolls the table of its week in `weeks`."""
    options = ClusterOptions(
        replica_count=1,
        node_count=1,
        worker_count=max(2, len(weeks)),
        # The appends of all years fall on one day of the exchange's clock.
        exchange_settings={"market": {"max_enrollments_per_day": MAX_SEGMENT_COUNT}},
    )
    market_directory = scenario.write_market(directory / "market", weeks)
    with (
        LocalCluster(market_directory, directory / "state", options) as cluster,
        ExitStack() as stack,
    ):
        yield QuotingMarket(scenario, cluster, stack)
