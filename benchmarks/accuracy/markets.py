"""The markets that docs/accuracy.md reports on. Seeds below 100 are reserved for tuning."""

from pathlib import Path
from typing import NamedTuple

from benchmarks.accuracy.workload import build_tasks, write_tasks
from lattice_exchange.datasets.reader import read_table
from lattice_exchange.simulation.generation import MarketSpec, generate_market
from lattice_exchange.simulation.market_directory import MarketDirectory
from lattice_exchange.simulation.partitioning import PartitionSpec, partition_market

_SELLER_COUNT = 24
_PARTITION_CANDIDATE_COUNT = 7


class SyntheticBenchmark(NamedTuple):
    """A synthetic market. Ground truth costs more on wide features, which limits their sizes."""

    seed: int
    max_seller_rows: int
    large_seller_rows: tuple[int, ...]
    candidate_count: int
    buyer_count: int


SYNTHETIC_MARKETS = {
    "dermatology": SyntheticBenchmark(101, 300_000, (2_000_000, 1_000_000, 600_000), 7, 6),
    "histogram": SyntheticBenchmark(105, 100_000, (600_000,), 5, 5),
    "imaging": SyntheticBenchmark(106, 120_000, (700_000,), 5, 6),
    "spherical": SyntheticBenchmark(102, 80_000, (200_000,), 5, 5),
    "teacher": SyntheticBenchmark(103, 200_000, (2_000_000, 700_000), 6, 4),
}
PARTITION = PartitionSpec(
    seed=104,
    seller_count=_SELLER_COUNT,
    seller_rows=30_000,
    buyer_count=6,
    add_label_errors=True,
)


def create_synthetic_market(market: MarketDirectory, family: str) -> None:
    """Generate the market of `family` and store its requests."""
    benchmark = SYNTHETIC_MARKETS[family]
    spec = MarketSpec(
        family=family,
        seed=benchmark.seed,
        seller_count=_SELLER_COUNT,
        max_seller_rows=benchmark.max_seller_rows,
        seller_row_counts=benchmark.large_seller_rows,
        buyer_count=benchmark.buyer_count,
    )
    generate_market(market.root, spec)
    _store_tasks(market, benchmark.candidate_count, benchmark.max_seller_rows)


def create_partitioned_market(market: MarketDirectory, path: Path) -> None:
    """Partition the feature file `path` into `market` and store its requests."""
    table = read_table(path)
    partition_market(market.root, table.features, table.labels, PARTITION, row_sites=table.sites)
    _store_tasks(market, _PARTITION_CANDIDATE_COUNT, PARTITION.seller_rows)


def _store_tasks(market: MarketDirectory, candidate_count: int, max_candidate_rows: int) -> None:
    tasks = build_tasks(
        market, candidate_count=candidate_count, max_candidate_rows=max_candidate_rows
    )
    write_tasks(market, tasks)
