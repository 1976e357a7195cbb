"""Times the distance and the quote against POT, projektor and real training, on one core.

Run it as `OPENBLAS_NUM_THREADS=1 python -m benchmarks.load.alternatives --market DIR`. Times are
CPU seconds. The sellers' evidence is simulated beforehand, because a quote only reads it.
"""

import argparse
import dataclasses
import itertools
import json
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np
import ot

from benchmarks.load.workload import MODELS
from lattice_exchange.datasets.transform import fit_transform, quantize_rows
from lattice_exchange.protocol.specs import OperatingPoint
from lattice_exchange.simulation.evidence import build_simulated_market, simulate_evidence
from lattice_exchange.simulation.market_directory import MarketDirectory
from lattice_exchange.simulation.truth_cache import TruthCache
from lattice_exchange.valuation.market.market import Market
from lattice_exchange.valuation.statistics.context import MarketContext, build_context
from lattice_exchange.valuation.statistics.distance import compute_distance, embed_moments
from lattice_exchange.valuation.statistics.moments import ClassMoments, measure_moments
from lattice_exchange.valuation.tasks.task import prepare_task
from lattice_exchange.valuation.types import Tariff, TaskData, ValuationRequest
from lattice_exchange.valuation.valuator import Valuator
from testing.accuracy.projektor import predict_projektor_gains

SELLER_COUNT = 6
FULL_SELLER_COUNT = 400
MAX_TRANSPORT_ROW_COUNT = 2_000


def measure_call(function: Callable, *arguments):
    """Return the result of the call and its CPU seconds."""
    started_at = time.process_time()
    return function(*arguments), time.process_time() - started_at


def simulate_market(truth: TruthCache) -> tuple[MarketContext, Market]:
    """Return a market of the first `SELLER_COUNT` sellers, with privacy noise and pilots."""
    features, labels = truth.load_rows(truth.market.reference_path)
    features, class_count = features.astype(np.float32), int(labels.max()) + 1
    context = build_context(fit_transform(features, labels), features, labels, class_count)
    random, evidence = np.random.default_rng(0), {}
    for seller_id in truth.market.list_seller_ids()[:SELLER_COUNT]:
        features, labels = truth.load_rows(truth.market.get_seller_path(seller_id))
        rows = quantize_rows(context.transform.project_rows(features.astype(np.float32)))
        evidence[seller_id] = simulate_evidence(context, seller_id, (rows, labels), random)
    return context, build_simulated_market(context, evidence)


def compute_all_distances(context: MarketContext, sellers: list, validation_sets: list) -> list:
    """Embed each new validation set, and compute its distance to each of `sellers`."""
    distances = []
    for features, labels in validation_sets:
        moments = measure_moments(context.project_features(features), labels, context.class_count)
        embedding = embed_moments(moments)
        distances.append([compute_distance(item, embedding, moments.shares) for item in sellers])
    return distances


def compute_bures_distance(seller: ClassMoments, buyer: ClassMoments) -> float:
    """Return the same class-conditional distance with POT's exact Gaussian formula."""
    squared_distance = 0.0
    for label in np.flatnonzero(buyer.counts):
        seller_moments = (seller.means[label], seller.covariances[label])
        mean, covariance = (
            seller_moments if seller.counts[label] else seller.compute_total_moments()
        )
        # POT's matrix root gives NaN for the singular covariance of a small class.
        buyer_covariance = buyer.covariances[label] + 1e-5 * np.eye(len(mean))
        distance = ot.gaussian.bures_wasserstein_distance(
            mean.astype(float),
            buyer.means[label].astype(float),
            covariance.astype(float),
            buyer_covariance,
        )
        squared_distance += buyer.shares[label] * distance**2
    return float(np.sqrt(squared_distance))


def compute_exact_distance(seller: tuple, buyer: tuple) -> float:
    """Return the class-conditional distance between raw rows, by POT's network simplex."""
    (seller_inputs, seller_labels), (buyer_inputs, buyer_labels) = seller, buyer
    squared_distance = 0.0
    for label in np.unique(buyer_labels):
        rows = seller_inputs[seller_labels == label] if label in seller_labels else seller_inputs
        costs = ot.dist(rows[:MAX_TRANSPORT_ROW_COUNT], buyer_inputs[buyer_labels == label])
        cost = ot.emd2([], [], costs.astype(float), numItermax=10_000_000)
        squared_distance += np.mean(buyer_labels == label) * cost
    return float(np.sqrt(squared_distance))


def compare_distances(truth: TruthCache, context: MarketContext, market: Market) -> dict:
    """Time all buyer-seller distances, and compare the first buyers' with POT."""
    paths = [
        truth.market.get_buyer_path(key, "validation") for key in truth.market.list_buyer_ids()
    ]
    buyers = [
        (features.astype(np.float32), labels) for features, labels in map(truth.load_rows, paths)
    ]
    profiles = list(market.profiles.values())
    # Separate copies, so that the memory traffic is that of a full market.
    embeddings = [
        dataclasses.replace(profile.embedding, points=profile.embedding.points.copy())
        for profile in itertools.islice(itertools.cycle(profiles), FULL_SELLER_COUNT)
    ]
    distances, seconds = measure_call(compute_all_distances, context, embeddings, buyers)
    ours = np.array(distances)[:4, : len(profiles)].ravel()
    inputs = [(context.project_features(features), labels) for features, labels in buyers[:4]]
    moments = [measure_moments(*rows, context.class_count) for rows in inputs]
    tables = [truth.load_rows(truth.market.get_seller_path(key)) for key in market.profiles]
    tables = [
        (context.project_features(features.astype(np.float32)), labels)
        for features, labels in tables
    ]
    alternatives = {
        "pot_bures": [
            measure_call(
                compute_bures_distance, measure_moments(*table, context.class_count), buyer
            )
            for buyer in moments
            for table in tables
        ],
        "pot_exact": [
            measure_call(compute_exact_distance, table, buyer)
            for buyer in inputs
            for table in tables
        ],
    }
    result = {"pair_count": np.size(distances), "seconds": round(seconds, 2)}
    for name, measurements in alternatives.items():
        values, times = np.array(measurements).T
        result[name] = {
            "ms_per_pair": round(1e3 * times.mean(), 1),
            "mean_relative_difference": round(float(np.mean(ours / values - 1)), 3),
            "correlation": round(np.corrcoef(ours, values)[0, 1], 3),
        }
    return result


def compare_quotes(truth: TruthCache, context: MarketContext, market: Market, model) -> dict:
    """Value each seller alone and three pairs for one new task, by all three procedures."""
    buyer_id, seller_ids = truth.market.list_buyer_ids()[0], tuple(market.profiles)
    mixes = (*((key,) for key in seller_ids), *zip(seller_ids[::2], seller_ids[1::2], strict=True))
    train, validation = map(truth.load_rows, truth.list_paths(buyer_id, []))

    def quote_mixes() -> list[float]:
        arrays = (
            train[0].astype(np.float32),
            train[1],
            validation[0].astype(np.float32),
            validation[1],
        )
        valuator = Valuator(prepare_task(context, TaskData(*arrays, model)))
        return [
            valuator.value_request(market, ValuationRequest(mix), Tariff()).predicted_gain
            for mix in mixes
        ]

    def train_mixes() -> list[float]:
        return [truth.get_true_gain(buyer_id, mix, model).get_gain("accuracy") for mix in mixes]

    def run_projektor() -> list[float]:
        sellers = {key: truth.load_rows(truth.market.get_seller_path(key)) for key in seller_ids}
        point = OperatingPoint(int(validation[1][0]), specificity=0.9)
        gains = predict_projektor_gains(train, validation, sellers, mixes, model, point)
        return gains["CS"]["accuracy"]

    true_gains, training_seconds = measure_call(train_mixes)
    result = {"mix_count": len(mixes), "training_seconds": round(training_seconds, 1)}
    for name, function in (("quote", quote_mixes), ("projektor", run_projektor)):
        gains, seconds = measure_call(function)
        error = np.mean(np.abs(np.subtract(gains, true_gains)))
        result[name] = {"seconds": round(seconds, 2), "mae": round(float(error), 2)}
    return result


def main() -> None:
    """Print one JSON line for the distances, and one for each model."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--market", type=Path, required=True)
    directory = MarketDirectory(parser.parse_args().market)
    with tempfile.TemporaryDirectory() as cache_directory:
        context, market = simulate_market(TruthCache(directory, Path(cache_directory)))
        truth = TruthCache(directory, Path(cache_directory))
        print(json.dumps(compare_distances(truth, context, market)), flush=True)
    for model in MODELS:
        with tempfile.TemporaryDirectory() as cache_directory:
            truth = TruthCache(directory, Path(cache_directory))
            print(json.dumps({model.kind: compare_quotes(truth, context, market, model)}))


if __name__ == "__main__":
    main()
