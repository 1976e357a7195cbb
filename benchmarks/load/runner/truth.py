"""Compares a sample of the quotes issued under load with really training on the full data."""

import multiprocessing
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np

from benchmarks.load.workload import MODELS
from lattice_exchange.protocol.api_quotes import Quote, QuoteRequest
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.simulation.market_directory import MarketDirectory
from lattice_exchange.simulation.truth_cache import TruthCache

# Training takes time in proportion to the rows, so the sample leaves out larger mixes.
MAX_TRAINED_ROW_COUNT = 300_000


def compare_with_truth(
    samples: Sequence[tuple[ModelSpec, QuoteRequest, Quote]],
    market: MarketDirectory,
    cache_directory: Path,
    sample_count: int,
) -> dict:
    """Return the mean absolute error and interval coverage by model, on complete named mixes."""
    sellers = market.read_manifest().sellers
    eligible = [
        (model, request, quote)
        for model, request, quote in samples
        if quote.status == "complete"
        and not request.is_search
        and sum(sellers[key].row_count for key in request.seller_ids) <= MAX_TRAINED_ROW_COUNT
    ]
    train = TruthCache(market, cache_directory).get_true_gain
    with ProcessPoolExecutor(mp_context=multiprocessing.get_context("spawn")) as executor:
        pending = {
            model.kind: [
                (quote, executor.submit(train, quote.buyer_id, request.seller_ids, model))
                for _, request, quote in eligible_for_model[: sample_count // len(MODELS)]
            ]
            for model in MODELS
            if (eligible_for_model := [item for item in eligible if item[0] == model])
        }
        return {
            kind: _summarize_errors(
                [(quote, job.result().get_gain(quote.metric)) for quote, job in jobs]
            )
            for kind, jobs in pending.items()
        }


def _summarize_errors(pairs: Sequence[tuple[Quote, float]]) -> dict:
    errors = [abs(quote.predicted_gain - gain) for quote, gain in pairs]
    covered = [quote.gain_interval[0] <= gain <= quote.gain_interval[1] for quote, gain in pairs]
    return {"count": len(pairs), "mae": round(float(np.mean(errors)), 2), "covered": sum(covered)}
