"""The fixed tasks of a market directory, for the benchmarks that time one component."""

import itertools
from pathlib import Path

import numpy as np

from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.simulation.market_directory import MarketDirectory
from lattice_exchange.valuation.types import TaskData

MODELS = (ModelSpec("logistic_regression"), ModelSpec("mlp", hidden_units=128, l2_penalty=5.0))

_OBJECTIVES = list(
    itertools.product(("accuracy", "balanced_accuracy", "auroc"), ("pooled", "optimized"))
)


def read_rows(path: Path) -> tuple[np.ndarray, np.ndarray]:
    """Return the features and labels of one table."""
    with np.load(path) as table:
        return table["features"], table["labels"]


def convert_rows(rows: tuple[np.ndarray, np.ndarray]) -> tuple[np.ndarray, np.ndarray]:
    """Return `rows` with the types of a decoded upload."""
    return rows[0].astype(np.float32), rows[1].astype(int)


def read_task_data(market: MarketDirectory, buyer_id: str, model: ModelSpec) -> TaskData:
    """Return a task on the buyer's tables. Six consecutive buyers cover all objectives."""
    index = 1 + int(buyer_id.removeprefix("b")) + 3 * MODELS.index(model)
    train, validation = (
        convert_rows(read_rows(market.get_buyer_path(buyer_id, split)))
        for split in ("train", "validation")
    )
    return TaskData(*train, *validation, model, *_OBJECTIVES[index % len(_OBJECTIVES)])
