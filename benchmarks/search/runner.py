"""Answers the requests of a market's tasks with the code of the working directory's checkout.

It is run by its path, so it imports only names that every compared release has.
"""

import argparse
import json
import time
import zlib
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import cache, partial
from itertools import product
from pathlib import Path

import numpy as np
from msgspec.structs import astuple

from lattice_exchange.exchange.workers import shared_cache
from lattice_exchange.models.metrics import Scorer
from lattice_exchange.models.network import InputRows, apply_layers
from lattice_exchange.protocol.api_quotes import DEFAULT_EXACT_COUNT, PricePoint, add_gain
from lattice_exchange.protocol.specs import ModelSpec, OperatingPoint
from lattice_exchange.valuation.market.market import Market, MarketSummary
from lattice_exchange.valuation.market.prior import fit_market_prior
from lattice_exchange.valuation.market.profile import build_seller_profile
from lattice_exchange.valuation.market.profile_blocks import ProfileBlock, split_into_blocks
from lattice_exchange.valuation.market.stored_counts import build_profile_with_counts
from lattice_exchange.valuation.market.table_cache import TABLE_CACHE
from lattice_exchange.valuation.pilots.fusion import combine_mix
from lattice_exchange.valuation.pricing.requirements import Requirements
from lattice_exchange.valuation.pricing.screening import get_ranked_gain, screen_market
from lattice_exchange.valuation.statistics.context import build_context
from lattice_exchange.valuation.target_search import TargetSearch
from lattice_exchange.valuation.tasks.task import prepare_task
from lattice_exchange.valuation.types import Tariff, TaskData, Valuation, ValuationRequest
from lattice_exchange.valuation.valuator import Valuator
from testing.caching import load_or_compute

MODEL_KINDS = ("logistic_regression", "mlp")
_CACHE_BYTES = 512 << 20
_MAX_SELLER_COUNT = 6
# A curve's margin is the mean at these shares of the first search's price.
_CURVE_SHARES = np.linspace(0.2, 1, 9)
# It replaces the price of a first search that sells nothing.
_DEFAULT_BUDGET_CENTS = 30_000
_NAMED_SIZES = (1, 2, 3, 5, 8, 13, 21, 34)
_OBJECTIVES = [*product(("accuracy", "balanced_accuracy", "auroc"), ("pooled", "optimized"))]


def load_stored(path: Path):
    """Return what `markets.py` has written to `path`."""
    return load_or_compute(path, partial(path.open, "rb"))


def convert_rows(rows: Sequence[np.ndarray]) -> tuple[np.ndarray, np.ndarray]:
    """Return features and labels with the types of a decoded upload."""
    return rows[0].astype(np.float32), rows[1].astype(int)


@cache
def load_context(root: Path):
    """Return the `MarketContext` of the market in `root`."""
    return build_context(*load_stored(root / "reference.pickle"))


def load_profile(root: Path, cache_directory: Path, seller_id: str):
    """Return the profile that this checkout builds from the stored evidence."""

    def fit_prior():
        sketches = [load_stored(path)[0] for path in sorted((root / "evidence").iterdir())]
        return fit_market_prior(load_context(root), sketches)

    def build_profile():
        sketch, pilots, stored = [*load_stored(root / "evidence" / seller_id), None][:3]
        build = partial(
            build_seller_profile,
            load_context(root),
            load_or_compute(cache_directory / "prior", fit_prior),
            seller_id=seller_id,
            commitment_id=seller_id,
            listing_sequence=0,
            sketch=sketch,
            pilots=pilots,
        )
        return build_profile_with_counts(build, stored)

    return load_or_compute(cache_directory / seller_id, build_profile)


@cache
def load_market(root: Path, cache_directory: Path, copy_count: int) -> Market:
    """Return a market that lists each seller `copy_count` times. Copies serve only for timing."""
    originals = [load_profile(root, cache_directory, x) for x in list_names(root / "evidence")]

    def copy_profile(profile, index: int):
        return profile and replace(
            profile,
            seller_id=f"{profile.seller_id}-{index}",
            evidence_id=f"{profile.evidence_id}-{index}",
            stored_profile=copy_profile(profile.stored_profile, index),
        )

    profiles = originals + [copy_profile(x, y) for y in range(1, copy_count) for x in originals]
    entries = [*map(ProfileBlock.from_profile, profiles)]
    blocks = [*map(ProfileBlock.concatenate_blocks, split_into_blocks(entries))]
    with shared_cache.create_cache_memory(_CACHE_BYTES // 2) as memory:
        TABLE_CACHE.shared_lookup = shared_cache.SharedTables(memory.fileno()).get_or_compute
    return Market({x.seller_id: x for x in profiles}, MarketSummary({}, frozenset()), blocks)


def list_names(directory: Path) -> list[str]:
    """Return the sorted names of the files in `directory`."""
    return sorted(path.name for path in directory.iterdir())


def load_task(root: Path, cache_directory: Path, buyer_id: str, kind: str):
    """Return the prepared task. The market's shape selects its metric and class weights."""

    def prepare():
        train, validation, _ = load_stored(root / "buyers" / buyer_id)
        index, shares = int(buyer_id[1:]), np.bincount(train[1]) / len(train[1])
        metric, weighting = _OBJECTIVES[(index + 3 * MODEL_KINDS.index(kind)) % len(_OBJECTIVES)]
        class_weight = point = None
        if len(shares) > 20:
            metric, weighting, class_weight = "balanced_accuracy", "pooled", "balanced"
        elif shares.max() > 0.99:
            metric, weighting, class_weight = "partial_auroc", "pooled", "balanced"
            point = OperatingPoint(1)
        model = ModelSpec(kind, 128, 5.0 if kind == "mlp" else 1.0, class_weight=class_weight)
        rows = *convert_rows(train), *convert_rows(validation)
        data = TaskData(*rows, model, metric, weighting, operating_point=point)
        return prepare_task(load_context(root), data)

    return load_or_compute(cache_directory / f"{buyer_id}-{kind}", prepare)


class HeldOutScorer:
    """Scores a task's fused models on new rows of the buyer's site, before any distillation."""

    def __init__(self, root: Path, buyer_id: str, task) -> None:
        features, labels = convert_rows(load_stored(root / "buyers" / buyer_id)[2])
        order, context, metric = np.argsort(labels), load_context(root), task.scorer.metric
        features, point = features[order], OperatingPoint(task.scorer.positive_class or 0)
        self._scorer = Scorer.from_sorted_labels(labels[order], metric, point)
        self._fusion, self._terms = create_valuator(task).session.fusion, {}
        self._rows = InputRows(
            context.project_features(features), context.transform.compute_residuals(features)
        )
        logits = [apply_layers(x.layers, features).astype(np.float32) for x in task.free_models]
        self._free_logits = self._fusion.ensemble.fit.combine_models(logits)
        self._free_score = self._score_mix([])

    def measure_margin(self, profiles: Sequence) -> float:
        """Return the points by which the fusion of `profiles` beats the free ensemble."""
        return self._score_mix(profiles) - self._free_score

    def _score_mix(self, profiles: Sequence) -> float:
        fused, ensemble = self._fusion.fuse_sellers(profiles), self._fusion.ensemble
        for source in fused.sources:
            if (key := (source.key, source.is_linearized)) not in self._terms:
                logits = [x.compute_logits(self._rows) for x in self._fusion.adapt_models(source)]
                fit = self._fusion.get_source_fit(source)
                self._terms[key] = fit.compute_terms(ensemble.fit, self._free_logits, logits)
        terms = [self._terms[x.key, x.is_linearized] for x in fused.sources]
        logits = combine_mix(ensemble.fit, self._free_logits, terms, fused.stack)
        return self._scorer.score_logits(logits + ensemble.decision_offsets)


def create_valuator(task) -> Valuator:
    """Return a valuator with an empty cache of a node's kind."""
    with shared_cache.create_cache_memory(_CACHE_BYTES) as memory:
        results = shared_cache.SharedCache(memory.fileno(), shared_cache.LOCAL_CACHE_BYTES)
    return Valuator(task, shared_cache.TaskResultCache(results, "task"))


def iterate_requests(
    task, market: Market, name: str, reference: dict[str, dict]
) -> Iterator[tuple[str, Callable[[], Valuation | list]]]:
    """Yield each request's kind and its function. A kind with `cold` has an empty cache.

    `reference` has answers by kind. The one of the first search sets the budgets and the target.
    """
    seller_ids = tuple(sorted(market.profiles))
    search = ValuationRequest(seller_ids, _MAX_SELLER_COUNT, is_whole_market=True)
    yield "cold search", partial(create_valuator(task).value_request, market, search, Tariff())
    best, valuator = reference["cold search"], create_valuator(task)
    value_request = partial(valuator.value_request, market, tariff=Tariff())
    best.setdefault("budget_cents", best["price_cents"] or _DEFAULT_BUDGET_CENTS)

    def rank_market() -> list[Valuation]:
        screening = screen_market(valuator.session, market, seller_ids)
        leader_ids = screening.select_leaders(DEFAULT_EXACT_COUNT)
        for seller_id in set(screening.select_stored_sellers()) - set(leader_ids):
            get_ranked_gain(valuator.session, market.profiles[seller_id])
        screening.approximate_gains()
        return valuator.rank_sellers(market, leader_ids, Tariff())

    def limit_budget(share: float) -> ValuationRequest:
        return replace(search, budget_cents=round(share * best["budget_cents"]))

    def list_price_points() -> list[PricePoint]:
        return TargetSearch(valuator, market, search, Tariff(), {}, {}).list_price_points()

    yield "ranking", rank_market
    yield "first budget, 0.7", partial(value_request, limit_budget(0.7))
    yield "budget, 0.4", partial(value_request, limit_budget(0.4))
    yield "ample budget", partial(value_request, limit_budget(100))
    target = Requirements(
        best["free_score"] + max(best["score"] - best["free_score"], 1) / 2 + 0.01
    )
    targets = TargetSearch(valuator, market, search, Tariff(), {}, {})
    yield "target", partial(targets.value_requirements, target)
    yield "curve", list_price_points
    valuator, random = create_valuator(task), np.random.default_rng(zlib.crc32(name.encode()))
    value_request = partial(valuator.value_request, market, tariff=Tariff())
    for size in _NAMED_SIZES:
        named_ids = tuple(sorted(random.choice(seller_ids, size, replace=False).tolist()))
        yield "named mix", partial(value_request, ValuationRequest(named_ids))
    value_request(search)
    for limit in (1, 3, 8):
        allowed_ids = tuple(x for x in seller_ids if random.random() > 0.05)
        request = replace(search, seller_ids=allowed_ids, max_seller_count=limit)
        yield "later search", partial(value_request, request)


def run_task(arguments: argparse.Namespace, buyer_id: str, kind: str) -> list[dict]:
    """Return one record for each request of the task."""
    root, name, records = arguments.market, f"{buyer_id}-{kind}", []
    market = load_market(root, arguments.cache, arguments.copies)
    task = load_task(root, arguments.cache, buyer_id, kind)
    scorer = HeldOutScorer(root, buyer_id, task)
    earlier = json.loads(arguments.reference.read_text()) if arguments.reference else []
    reference = {x["kind"]: x for x in earlier if x["task"] == name}
    for request_kind, answer_request in iterate_requests(task, market, name, reference):
        started_at = time.process_time()
        answer = answer_request()
        record = {"task": name, "kind": request_kind, "seconds": time.process_time() - started_at}
        if request_kind == "ranking":  # Its figures are the means of the exact entries.
            mixes = ([market.profiles[line.seller_id] for line in x.lines] for x in answer)
            record["test_margin"] = float(np.mean([*map(scorer.measure_margin, mixes)]))
            for field in ("price_cents", "predicted_gain"):
                record[field] = float(np.mean([getattr(x, field) for x in answer]))
        elif request_kind == "curve":
            budgets = _CURVE_SHARES * reference["cold search"]["budget_cents"]
            mixes = ([[], *(x.seller_ids for x in answer if x.price_cents <= y)] for y in budgets)
            margins = [scorer.measure_margin([market.profiles[x] for x in y[-1]]) for y in mixes]
            record |= {"test_margin": float(np.mean(margins)), "points": list(map(astuple, answer))}
        else:
            sold_ids = [line.seller_id for line in answer.lines]
            record |= {
                "seller_ids": sold_ids,
                "price_cents": answer.price_cents,
                "score": add_gain(answer.baseline_score, answer.deliverable_gain),
                "free_score": add_gain(answer.baseline_score, answer.free_alternative.gain),
                "predicted_gain": answer.predicted_gain,
                "offered_gain": answer.offered_gain,
                "cap_deduction": answer.cap_deduction,
                "test_margin": scorer.measure_margin([market.profiles[x] for x in sold_ids]),
            }
        records.append(record)
        reference.setdefault(request_kind, record)
    return records


def main() -> None:
    """Write the records of all tasks to `--output`."""
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("--market", "--cache", "--output"):
        parser.add_argument(name, type=Path, required=True)
    parser.add_argument("--reference", type=Path, help="an earlier --output, for equal budgets")
    parser.add_argument("--copies", type=int, default=1)
    parser.add_argument("--buyers", type=int, default=100)
    parser.add_argument("--workers", type=int, default=4)
    arguments = parser.parse_args()
    root, seller_ids = arguments.market, list_names(arguments.market / "evidence")
    tasks = product(list_names(root / "buyers")[: arguments.buyers], MODEL_KINDS)
    load_profile(root, arguments.cache, seller_ids[0])
    with ProcessPoolExecutor(arguments.workers) as executor:
        list(executor.map(partial(load_profile, root, arguments.cache), seller_ids))
        results = executor.map(partial(run_task, arguments), *zip(*tasks, strict=True))
        arguments.output.write_text(json.dumps([x for records in results for x in records]))


if __name__ == "__main__":
    main()
