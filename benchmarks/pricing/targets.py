"""Price curves and quotes with requirements, against the enumeration of a market's mixes."""

import argparse
import json
import time
from collections import Counter
from pathlib import Path
from unittest.mock import patch

import numpy as np

from benchmarks.pricing.credit_search import read_records
from lattice_exchange.exchange.settlement.model_selection import select_task_model
from lattice_exchange.protocol.api_quotes import PricePoint, add_gain
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.simulation.market_directory import MarketDirectory
from lattice_exchange.valuation.pricing import candidate_mixes
from lattice_exchange.valuation.pricing.requirements import Requirements
from lattice_exchange.valuation.target_search import TargetSearch
from lattice_exchange.valuation.types import Tariff, TaskData, Valuation, ValuationRequest
from testing.in_process_market import InProcessMarket

MAX_SELLER_COUNT = 10


def get_score(quote: Valuation) -> float:
    return add_gain(quote.baseline_score, max(quote.deliverable_gain, quote.free_alternative.gain))


def summarize_values(values: list[float]) -> list[float]:
    """Return the minimum, the mean and the maximum."""
    return [round(float(reduce(values or [0])), 2) for reduce in (np.min, np.mean, np.max)]


class TaskBenchmark:
    """Measures one task. Prices are in points of the tariff."""

    def __init__(self, market: InProcessMarket, data: TaskData) -> None:
        self.market, self.data, self.valuator = market, data, market.create_valuator(data)
        self.search = self.create_search({})
        self.free_score = get_score(self.search.describe_task())

    def create_search(self, min_prices: dict[str, int]) -> TargetSearch:
        request = ValuationRequest(tuple(self.market.evidence))
        return TargetSearch(self.valuator, self.market.snapshot, request, Tariff(), {}, min_prices)

    def find_score(self, points: list[PricePoint], budget_cents: int) -> float:
        scores = (x.delivered_score for x in points if x.price_cents <= budget_cents)
        return max(scores, default=self.free_score)

    def measure_cpu_seconds(self, min_prices: dict[str, int]) -> float:
        start_time = time.process_time()
        self.create_search(min_prices).list_price_points()
        return round(time.process_time() - start_time, 2)

    def measure_curve(self) -> dict[str, object]:
        seconds = [self.measure_cpu_seconds({}), self.measure_cpu_seconds({})]
        min_prices = {
            key: self.market.request_quote(self.valuator, [key]).price_cents // 4
            for key in self.market.evidence
        }
        seconds.append(self.measure_cpu_seconds(min_prices))
        points = self.search.list_price_points()
        limited = self.create_search(min_prices).list_price_points()
        budgets = [point.price_cents for point in points]
        quotes = [self.market.request_quote(self.valuator, budget_cents=x) for x in budgets]
        return {
            "point_count": len(points),
            "cpu_seconds_first_repeat_min_prices": seconds,
            "score_over_budget_quote": summarize_values(
                [x.delivered_score - get_score(y) for x, y in zip(points, quotes, strict=True)]
            ),
            "score_lost_to_min_prices": summarize_values(
                [self.find_score(points, x) - self.find_score(limited, x) for x in budgets]
            ),
        }

    def compare_enumeration(self) -> dict[str, object]:
        exact_search, points = self.create_search({}), self.search.list_price_points()
        with patch.object(candidate_mixes, "MAX_ENUMERATED_SELLER_COUNT", MAX_SELLER_COUNT):
            exact = exact_search.list_price_points()
        excess_cents = [
            min(prices) - x.price_cents
            for x in exact
            if (prices := [y.price_cents for y in points if y.delivered_score >= x.delivered_score])
        ]
        best_gain, found_gain = (
            next(
                (x for x in range(50, -101, -1) if search.list_price_points(Requirements(None, x))),
                0,
            )
            for search in (exact_search, self.search)
        )
        return {
            "score_deficit": summarize_values(
                [x.delivered_score - self.find_score(points, x.price_cents) for x in exact]
            ),
            "excess_price": summarize_values([x / Tariff().cents_per_point for x in excess_cents]),
            "best_score_deficit": round(
                self.find_score(exact, 10**9) - self.find_score(points, 10**9), 1
            ),
            "min_class_gain_deficit": best_gain - found_gain,
        }

    def count_delivery_sources(self) -> dict[str, int]:
        """Require a quote's own score, and its lowest class gain less a slack."""
        sources = Counter[str]()
        points = self.search.list_price_points()
        for point in points[:: max(len(points) // 3, 1)]:
            quote = self.search.value_requirements(Requirements(point.delivered_score))
            gain = min(x.gain for x in quote.delivered_class_gains.values() if x.gain is not None)
            profiles = {key: self.market.snapshot.profiles[key] for key in point.seller_ids}
            for slack in (0, 2, 100):
                requirements = Requirements(point.delivered_score, gain - slack)
                model = select_task_model(
                    self.market.context, self.data, self.valuator, profiles, [], requirements
                )
                sources[f"slack {slack}: {model.source}"] += 1
        return sources


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("market_directory", type=Path)
    parser.add_argument("--deliver", action="store_true", help="count refunds instead")
    arguments = parser.parse_args()
    directory = MarketDirectory(arguments.market_directory)
    market = InProcessMarket(read_records(directory.reference_path)).add_sellers(
        **{key: read_records(directory.get_seller_path(key)) for key in directory.list_seller_ids()}
    )
    for buyer_id in directory.list_buyer_ids():
        train, validation = (
            read_records(directory.get_buyer_path(buyer_id, x)) for x in ("train", "validation")
        )
        for model in (ModelSpec(), ModelSpec("mlp", 64, 5.0)):
            benchmark = TaskBenchmark(market, TaskData(*train, *validation, model))
            row: dict[str, object] = {"buyer_id": buyer_id, "model": model.kind}
            if arguments.deliver:
                row |= benchmark.count_delivery_sources()
            else:
                row |= benchmark.measure_curve()
                if len(market.evidence) <= MAX_SELLER_COUNT:
                    row |= benchmark.compare_enumeration()
            print(json.dumps(row), flush=True)


if __name__ == "__main__":
    main()
