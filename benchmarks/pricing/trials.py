"""One market's quotes in one process, each with its delivered model scored on test rows."""

import argparse
from collections.abc import Iterator
from typing import NamedTuple

from benchmarks.pricing.attacks import Attack, iterate_attacks
from calibration.corpus.catalogue import is_real
from calibration.purchases import MODELS, PurchaseSimulation, SimulatedTask
from calibration.simulate import MarketSimulation
from lattice_exchange.protocol.specs import Metric, ModelKind
from lattice_exchange.valuation.market.market import build_market
from lattice_exchange.valuation.tasks.validation_checks import MIN_ROW_COUNT
from lattice_exchange.valuation.types import Tariff, Valuation, ValuationRequest

_MAX_SEARCHED_SELLER_COUNT = 3


class Purchase(NamedTuple):
    """An honest buyer's quote.

    Attributes:
        test_gain: The delivered model's gain over the baseline, on the test rows.
        test_margin: The same over the quote's free alternative.
        tuned_margin: The same over the best single tuned model.
        isolated_cents: The price after every seller outside the request was delisted.
    """

    task_name: str
    kind: ModelKind
    metric: Metric
    is_small: bool
    is_search: bool
    valuation: Valuation
    test_gain: float
    test_margin: float
    tuned_margin: float
    isolated_cents: int


def iterate_purchases(task_name: str, task: SimulatedTask) -> Iterator[Purchase]:
    """Quote each seller alone, and then a search among them."""
    profiles, valuator = task.market.profiles, task.valuator
    search = ValuationRequest(tuple(profiles), max_seller_count=_MAX_SEARCHED_SELLER_COUNT)
    for request in [*(ValuationRequest((seller_id,)) for seller_id in profiles), search]:
        valuation = valuator.value_request(task.market, request, Tariff())
        score = task.score_purchase([line.seller_id for line in valuation.lines])
        isolated = build_market([profiles[seller_id] for seller_id in request.seller_ids])
        yield Purchase(
            task_name=task_name,
            kind=task.data.model.kind,
            metric=task.data.metric,
            is_small=len(task.data.validation_labels) <= MIN_ROW_COUNT,
            is_search=request.is_search,
            valuation=valuation,
            test_gain=score - task.baseline_score,
            test_margin=score - task.free_score,
            tuned_margin=score - task.tuned_score,
            isolated_cents=valuator.value_request(isolated, request, Tariff()).price_cents,
        )


def measure_market(name: str, arguments: argparse.Namespace) -> tuple[list[Purchase], list[Attack]]:
    """Attack the MLP only on synthetic markets, where it is narrow and so quick to train."""
    simulation = PurchaseSimulation(
        MarketSimulation(arguments.corpus_directory, arguments.cache_directory, name)
    )
    purchases = [
        purchase
        for index, task in enumerate(simulation.iterate_honest_tasks())
        for purchase in iterate_purchases(f"{name}/{index}", task)
    ]
    buyers = list(simulation.buyers.values())[: 2 * arguments.attacks]
    model = MODELS[not is_real(name)]
    return purchases, [x for buyer in buyers for x in iterate_attacks(simulation, buyer, model)]
