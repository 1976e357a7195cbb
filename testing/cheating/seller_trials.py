"""Quotes and pays for every cheat and every twin through the public API."""

import time
from collections.abc import Sequence
from concurrent.futures import Executor, ThreadPoolExecutor
from pathlib import Path

from lattice_exchange import Client, LatticeError, ModelSpec
from lattice_exchange.client.quote import Quote
from lattice_exchange.protocol.errors import ErrorCode
from lattice_exchange.simulation.cluster import ClusterOptions, LocalCluster
from lattice_exchange.simulation.market_directory import MarketDirectory
from lattice_exchange.simulation.truth_cache import TruthCache
from testing.cheating.catalogue import EXACT_IDENTITIES
from testing.cheating.markets import Scenario
from testing.cheating.offers import MODELS, MarketOutcome, Offer, Outcome, request_offer

AVAILABILITY_TIMEOUT_SECONDS = 60.0
REQUEST_THREAD_COUNT = 4


def list_tasks(market: MarketDirectory) -> list[tuple[str, ModelSpec]]:
    return [(buyer_id, model) for buyer_id in market.list_buyer_ids() for model in MODELS]


def submit_true_gains(scenario: Scenario, cache_directory: Path, pool: Executor):
    """Start the ground truth of each twin. Returns futures of `TrueGain`, by cheat and task."""
    cache = TruthCache(scenario.market, cache_directory)
    return {
        name: [
            pool.submit(cache.get_true_gain, buyer_id, seller_ids, model)
            for buyer_id, model in list_tasks(scenario.market)
        ]
        for name, seller_ids in scenario.identities.items()
    }


def run_scenario(
    scenario: Scenario, state_directory: Path, worker_count: int, **market_settings: object
) -> MarketOutcome:
    """Start a cluster on `scenario`, collect every quote, and then pay each cheat once."""
    options = ClusterOptions(
        replica_count=1,
        node_count=1,
        worker_count=worker_count,
        commands=scenario.commands,
        seller_settings={"max_concurrent_enrollments": worker_count},
        exchange_settings={"market": {"max_concurrent_pilots": worker_count, **market_settings}},
    )
    # Copies enroll after their original, which must stay listed.
    later_ids = scenario.identities.get(EXACT_IDENTITIES.name, [])[1:]
    later_paths = list(map(scenario.market.get_seller_path, later_ids))
    hidden_paths = [path.rename(path.with_suffix(".later")) for path in later_paths]
    with LocalCluster(scenario.market.root, state_directory, options) as cluster:
        for hidden_path, path in zip(hidden_paths, later_paths, strict=True):
            hidden_path.rename(path)
        cluster.start()
        return _SellerSurvey(cluster, scenario).collect_outcomes()


class _SellerSurvey:
    def __init__(self, cluster: LocalCluster, scenario: Scenario) -> None:
        self._scenario = scenario
        self._tasks: list[tuple[Client, str]] = []
        for buyer_id, model in list_tasks(scenario.market):
            client = cluster.create_client(buyer_id)
            task = client.create_task(
                train=scenario.market.get_buyer_path(buyer_id, "train"),
                validation=scenario.market.get_buyer_path(buyer_id, "validation"),
                model=model,
            )
            self._tasks.append((client, task.task_id))
        self._states = {status.seller_id: status.state for status in cluster.start()}

    def collect_outcomes(self) -> MarketOutcome:
        identities, bystander_ids = self._scenario.identities, self._scenario.bystander_ids
        groups = identities | {seller_id: [seller_id] for seller_id in bystander_ids}
        with ThreadPoolExecutor(REQUEST_THREAD_COUNT) as pool:
            outcomes = dict(zip(groups, pool.map(self._quote_group, groups.values()), strict=True))
        # Payments come last, because their training jobs add evidence.
        for name, seller_ids in identities.items():
            outcomes[name].payment_status = self._pay_best_offer(seller_ids, outcomes[name].offers)
        for client, _ in self._tasks:
            client.close()
        return MarketOutcome(
            {name: outcomes[name] for name in identities},
            {seller_id: outcomes[seller_id] for seller_id in bystander_ids},
        )

    def _quote_group(self, seller_ids: list[str]) -> Outcome:
        listed_ids = self._filter_listed(seller_ids)
        bystander_ids = self._filter_listed(self._scenario.bystander_ids)
        offers = [
            request_offer(self._request_quote, index, listed_ids, bystander_ids)
            for index in range(len(self._tasks))
        ]
        return Outcome([self._states[seller_id] for seller_id in seller_ids], offers)

    def _pay_best_offer(self, seller_ids: list[str], offers: list[Offer]) -> str | None:
        best_index = max(range(len(offers)), key=lambda index: offers[index].alone_cents)
        if offers[best_index].alone_cents == 0:
            return None
        quote = self._request_quote(best_index, self._filter_listed(seller_ids))
        return self._tasks[best_index][0].settle_quote(quote).status if quote.lines else None

    def _request_quote(self, task_index: int, seller_ids: list[str]) -> Quote:
        client, task_id = self._tasks[task_index]
        return request_complete_quote(client, task_id, seller_ids)

    def _filter_listed(self, seller_ids: Sequence[str]) -> list[str]:
        return [seller_id for seller_id in seller_ids if self._states[seller_id] == "listed"]


def request_complete_quote(client: Client, task, seller_ids: list[str]) -> Quote:
    """Return a quote of all `seller_ids`, waiting for any that is briefly unresponsive."""
    deadline = time.monotonic() + AVAILABILITY_TIMEOUT_SECONDS
    while True:
        try:
            return client.request_quote(task, seller_ids, require_all=True)
        except LatticeError as error:
            if error.code != ErrorCode.SELLER_UNAVAILABLE or time.monotonic() > deadline:
                raise
        time.sleep(1.0)
