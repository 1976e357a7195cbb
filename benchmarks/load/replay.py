"""Replays the workload's numerical work in one process, to time a change by itself.

The sellers' evidence and the buyers' networks are computed once, and kept in the market directory.
Equal arguments give equal requests, so `--compare` shows how the answers changed.
"""

import argparse
import itertools
import json
import os
import sys
import time
import zlib
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks.load import workload
from benchmarks.load.harness.traffic import QuoteRequest, RequestGenerator
from benchmarks.load.harness.workloads import WORKLOADS
from lattice_exchange.datasets.transform import fit_transform
from lattice_exchange.exchange.workers.fork_server import build_worker_environment
from lattice_exchange.exchange.workers.shared_cache import (
    LOCAL_CACHE_BYTES,
    SharedCache,
    SharedTables,
    TaskResultCache,
    create_cache_memory,
)
from lattice_exchange.protocol.api_quotes import DEFAULT_EXACT_COUNT
from lattice_exchange.simulation.evidence import (
    SellerEvidence,
    build_simulated_market,
    simulate_evidence,
)
from lattice_exchange.simulation.market_directory import MarketDirectory
from lattice_exchange.simulation.tables import build_table
from lattice_exchange.valuation.market.market import Market
from lattice_exchange.valuation.market.table_cache import TABLE_CACHE
from lattice_exchange.valuation.pricing.screening import Screening, screen_market
from lattice_exchange.valuation.statistics.context import MarketContext, build_context
from lattice_exchange.valuation.tasks.baseline import TrainedNetworks
from lattice_exchange.valuation.tasks.task import prepare_task
from lattice_exchange.valuation.types import Tariff, TaskData, ValuationRequest
from lattice_exchange.valuation.valuator import Valuator
from testing.caching import load_or_compute

_CACHE_BYTES = 256 << 20
_COMPARED_FIELDS = ("predicted_gain", "deliverable_gain", "priced_gain")


@dataclass
class Replay:
    """Runs tasks as a worker would, and records the CPU time of each kind of request."""

    context: MarketContext
    market: Market
    generator: RequestGenerator
    cache: SharedCache
    cache_directory: Path
    cpu_seconds: Counter[str] = field(default_factory=Counter)
    call_counts: Counter[str] = field(default_factory=Counter)
    answers: list[list[float]] = field(default_factory=list)

    def run_task(self, buyer_id: str, data: TaskData, quote_count: int) -> None:
        """Prepare the task, rank and search the market, and request the quotes."""
        key = f"{buyer_id}-{data.model.kind}"

        def train_networks() -> TrainedNetworks:
            with self._record_time(f"{data.model.kind}_new_training_rows"):
                prepare_task(self.context, data, networks=(networks := TrainedNetworks()))
            return networks

        networks = load_or_compute(self.cache_directory / f"{key}.pickle", train_networks)
        with self._record_time(f"{data.model.kind}_new_task"):
            task = prepare_task(self.context, data, networks=networks)
        valuator = Valuator(task, TaskResultCache(self.cache, key))
        with self._record_time("ranking"):
            rank_market(valuator, self.market)
        with self._record_time("first_search"):
            self._value_request(valuator, QuoteRequest("search", max_seller_count=9))
        for request in self.generator.draw_requests(quote_count):
            kind = "search" if request.is_search else f"{data.model.kind}_{data.weighting}_mix"
            with self._record_time("quote"), self._record_time(kind):
                self._value_request(valuator, request)

    def _value_request(self, valuator: Valuator, request: QuoteRequest) -> None:
        seller_ids = request.seller_ids or self.market.profiles.keys() - request.excluded_seller_ids
        arguments = ValuationRequest(
            tuple(sorted(seller_ids)), request.max_seller_count, is_whole_market=request.is_search
        )
        valuation = valuator.value_request(self.market, arguments, Tariff())
        self.answers.append([getattr(valuation, name) for name in _COMPARED_FIELDS])

    @contextmanager
    def _record_time(self, name: str) -> Iterator[None]:
        started_at = time.process_time()
        yield
        self.cpu_seconds[name] += time.process_time() - started_at
        self.call_counts[name] += 1


def rank_market(valuator: Valuator, market: Market) -> Screening:
    """Do the work of a default ranking's jobs, one after another."""
    session = valuator.session
    screening = screen_market(session, market, sorted(market.profiles))
    valuator.rank_sellers(market, screening.select_leaders(DEFAULT_EXACT_COUNT), Tariff())
    screening.approximate_gains()
    return screening


def main() -> None:
    """Print the mean CPU milliseconds of each kind of request."""
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--market", type=Path, required=True)
    add("--buyers", nargs="+", help="each has two tasks; default: six, which cover all objectives")
    add("--quotes", type=int, default=WORKLOADS["wide"].quote_count, help="quotes of each task")
    add("--seed", type=int, default=0)
    add("--output", type=Path, help="NPY file for the answers")
    add("--compare", type=Path, help="an earlier --output; prints the mean and largest change")
    arguments = parser.parse_args()
    directory, random = MarketDirectory(arguments.market), np.random.default_rng(arguments.seed)
    context = load_context(directory)
    market = build_simulated_market(context, load_evidence(directory, context))
    generator = RequestGenerator(WORKLOADS["wide"], list(market.profiles), random)
    with create_cache_memory(_CACHE_BYTES) as memory:
        cache = SharedCache(memory.fileno(), LOCAL_CACHE_BYTES)
    with create_cache_memory(_CACHE_BYTES) as memory:  # That of a node with eight workers.
        TABLE_CACHE.shared_lookup = SharedTables(memory.fileno()).get_or_compute
    replay = Replay(context, market, generator, cache, directory.root)
    buyer_ids = arguments.buyers or directory.list_buyer_ids()[:6]
    for buyer_id, model in itertools.product(buyer_ids, workload.MODELS):
        replay.run_task(
            buyer_id, workload.read_task_data(directory, buyer_id, model), arguments.quotes
        )
    counts = sorted(replay.call_counts.items())
    report = {name: round(1e3 * replay.cpu_seconds[name] / count, 1) for name, count in counts}
    if arguments.output:
        np.save(arguments.output, replay.answers)
    if arguments.compare:
        changes = np.abs(replay.answers - np.load(arguments.compare))
        for name, values in zip(_COMPARED_FIELDS, changes.T, strict=True):
            report[f"{name}_change"] = [round(values.mean(), 4), round(values.max(), 1)]
    print(json.dumps(report))


def load_context(directory: MarketDirectory) -> MarketContext:
    """Return the context of the market's reference set."""
    reference = workload.convert_rows(workload.read_rows(directory.reference_path))
    class_count = directory.read_manifest().class_count
    # The evidence belongs to one transform, and another processor would fit a different one.
    path = directory.root / "transform.pickle"
    transform = load_or_compute(path, lambda: fit_transform(*reference))
    return build_context(transform, *reference, class_count)


def load_evidence(directory: MarketDirectory, context: MarketContext) -> dict[str, SellerEvidence]:
    """Return every seller's sketch and pilots, which the first call simulates."""

    def simulate_sellers() -> dict[str, SellerEvidence]:
        seller_ids = directory.list_seller_ids()
        with ProcessPoolExecutor() as executor:
            evidence = executor.map(partial(_simulate_seller, directory, context), seller_ids)
            return dict(zip(seller_ids, evidence, strict=True))

    return load_or_compute(directory.root / "evidence.pickle", simulate_sellers)


def _simulate_seller(
    directory: MarketDirectory, context: MarketContext, seller_id: str
) -> SellerEvidence:
    table = build_table(
        context.transform, *workload.read_rows(directory.get_seller_path(seller_id))
    )
    random = np.random.default_rng(zlib.crc32(seller_id.encode()))
    return simulate_evidence(context, seller_id, table, random)


if __name__ == "__main__":
    if (environment := build_worker_environment()) != os.environ:
        os.execve(sys.executable, sys.orig_argv, environment)
    main()
