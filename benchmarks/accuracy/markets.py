"""The markets that docs/accuracy.md reports on. Seeds below 100 are reserved for tuning."""

from pathlib import Path

from benchmarks.accuracy.workload import build_tasks, write_tasks
from lattice_exchange.datasets.reader import read_table
from lattice_exchange.simulation.generation import MarketSpec, generate_market
from lattice_exchange.simulation.market_directory import MarketDirectory
from lattice_exchange.simulation.partitioning import PartitionSpec, partition_market

_SELLER_COUNT = 24
_BUYER_COUNT = 6
_CANDIDATE_COUNT = 7


def _build_spec(family: str, seed: int, max_rows: int, large_rows: tuple[int, ...]) -> MarketSpec:
    return MarketSpec(
        family=family,
        seed=seed,
        seller_count=_SELLER_COUNT,
        max_seller_rows=max_rows,
        seller_row_counts=large_rows,
        buyer_count=_BUYER_COUNT,
    )


SYNTHETIC_MARKETS = {
    "dermatology": _build_spec("dermatology", 101, 300_000, (2_000_000, 1_000_000, 600_000)),
    "spherical": _build_spec("spherical", 102, 150_000, (600_000,)),
    "teacher": _build_spec("teacher", 103, 300_000, (2_000_000, 700_000)),
}
PARTITION = PartitionSpec(
    seed=104,
    seller_count=_SELLER_COUNT,
    seller_rows=30_000,
    buyer_count=_BUYER_COUNT,
    add_label_errors=True,
)


def create_synthetic_market(market: MarketDirectory, spec: MarketSpec) -> None:
    """Generate `market` and store its requests."""
    generate_market(market.root, spec)
    _store_tasks(market, spec.max_seller_rows)


def create_partitioned_market(market: MarketDirectory, path: Path) -> None:
    """Partition the feature file `path` into `market` and store its requests."""
    table = read_table(path)
    partition_market(market.root, table.features, table.labels, PARTITION, row_sites=table.sites)
    _store_tasks(market, PARTITION.seller_rows)


def _store_tasks(market: MarketDirectory, max_candidate_rows: int) -> None:
    tasks = build_tasks(
        market, candidate_count=_CANDIDATE_COUNT, max_candidate_rows=max_candidate_rows
    )
    write_tasks(market, tasks)
