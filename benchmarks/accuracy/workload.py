"""The requests of the accuracy benchmark. They depend on the market and a seed, not on quotes."""

import itertools
from pathlib import Path

import msgspec
import numpy as np

from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.simulation.market_directory import MarketDirectory

LARGE_SELLER_ROW_COUNT = 500_000
SEARCH_SELLER_LIMIT = 2

_HIDDEN_UNITS = (128, 64, 256, 96, 32, 128)
_MLP_PENALTIES = (5.0, 1.0, 20.0, 0.3, 3.0, 1.0)
_LOGISTIC_PENALTIES = (1.0, 10.0, 0.3, 30.0, 3.0, 1.0)
_WIDE_MIX_SIZES = (3, 4, 5)


class BenchmarkTask(msgspec.Struct, frozen=True):
    """One buyer and model, and the mixes to quote for each metric.

    Attributes:
        buyer_id: Owner of the training and validation sets.
        model: The buyer's model.
        candidate_ids: The sellers that searches choose from. `mixes` has each of their subsets
            up to SEARCH_SELLER_LIMIT, so the best choice is known.
        mixes: Sorted seller ids of each named mix.
    """

    buyer_id: str
    model: ModelSpec
    candidate_ids: tuple[str, ...]
    mixes: tuple[tuple[str, ...], ...]

    @property
    def seller_ids(self) -> list[str]:
        """The sorted ids of the sellers in any mix."""
        return sorted(set(itertools.chain(*self.mixes)))


def build_tasks(
    market: MarketDirectory, *, candidate_count: int, max_candidate_rows: int
) -> list[BenchmarkTask]:
    """Return a logistic and an MLP task for each buyer, on the same mixes.

    Args:
        market: A generated or partitioned market.
        candidate_count: Size of each buyer's random candidate set.
        max_candidate_rows: Larger sellers are quoted in only two mixes a task, because ground
            truth costs time in proportion to the rows.
    """
    manifest = market.read_manifest()
    random = np.random.default_rng(manifest.seed)
    row_counts = {seller_id: seller.row_count for seller_id, seller in manifest.sellers.items()}
    small_ids = [key for key, count in row_counts.items() if count <= max_candidate_rows]
    large_ids = [key for key, count in row_counts.items() if count > max_candidate_rows]
    tasks = []
    for index, buyer_id in enumerate(manifest.buyer_ids):
        candidate_ids = _choose_sellers(small_ids, candidate_count, random)
        mixes = list_subsets(candidate_ids)
        mixes += [
            _choose_sellers(candidate_ids, size, random)
            for size in _WIDE_MIX_SIZES
            if size <= candidate_count
        ]
        if large_ids:
            partner_ids = _choose_sellers(candidate_ids, 1, random)
            mixes.append((large_ids[index % len(large_ids)],))
            mixes.append(tuple(sorted([large_ids[(index + 1) % len(large_ids)], *partner_ids])))
        tasks += [
            BenchmarkTask(buyer_id, model, candidate_ids, tuple(mixes))
            for model in _get_models(index % len(_HIDDEN_UNITS))
        ]
    return tasks


def list_subsets(seller_ids: tuple[str, ...]) -> list[tuple[str, ...]]:
    """Return every non-empty subset of `seller_ids` that a search may choose."""
    sizes = range(1, SEARCH_SELLER_LIMIT + 1)
    return [subset for size in sizes for subset in itertools.combinations(seller_ids, size)]


def write_tasks(market: MarketDirectory, tasks: list[BenchmarkTask]) -> None:
    """Store `tasks` in the market directory."""
    _get_tasks_path(market).write_bytes(msgspec.json.encode(tasks))


def read_tasks(market: MarketDirectory) -> list[BenchmarkTask]:
    """Load the tasks that `write_tasks` stored."""
    return msgspec.json.decode(_get_tasks_path(market).read_bytes(), type=list[BenchmarkTask])


def _get_tasks_path(market: MarketDirectory) -> Path:
    return market.root / "accuracy-tasks.json"


def _get_models(index: int) -> tuple[ModelSpec, ModelSpec]:
    return (
        ModelSpec("logistic_regression", l2_penalty=_LOGISTIC_PENALTIES[index]),
        ModelSpec("mlp", _HIDDEN_UNITS[index], _MLP_PENALTIES[index]),
    )


def _choose_sellers(
    seller_ids: list[str] | tuple[str, ...], count: int, random: np.random.Generator
) -> tuple[str, ...]:
    return tuple(sorted(map(str, random.choice(seller_ids, count, replace=False))))
