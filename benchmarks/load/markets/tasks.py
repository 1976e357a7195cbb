"""A buyer's successive tasks."""

import itertools
from collections.abc import Iterator
from dataclasses import dataclass, replace
from typing import Any, Literal

import numpy as np

from benchmarks.load.markets.generation import Stream, WorkloadMarket, draw_table
from benchmarks.load.markets.rows import Rows, Site, concatenate_rows
from lattice_exchange import ModelSpec

Change = Literal["new_rows", "other_model", "edited_rows"]

_CHANGE_PROBABILITIES: dict[str, dict[Change, float]] = {
    "wide": {"new_rows": 1.0},
    "diagnosis": {"new_rows": 0.5, "other_model": 0.25, "edited_rows": 0.25},
    "screening": {"new_rows": 0.5, "other_model": 0.25, "edited_rows": 0.25},
}
_OBJECTIVES: dict[str, list[dict[str, Any]]] = {
    "wide": [
        {"metric": metric, "weighting": weighting}
        for metric in ("accuracy", "balanced_accuracy", "auroc")
        for weighting in ("pooled", "optimized")
    ],
    "diagnosis": [{"metric": "balanced_accuracy"}],
    "screening": [{"metric": "partial_auroc", "positive_label": 1}],
}
_EDITED_ROW_SHARES = (0.002, 0.049)


@dataclass(frozen=True)
class TaskVersion:
    """One task of a buyer.

    Attributes:
        objective: The metric, and further arguments of `Client.create_task`.
        change: What distinguishes it from the buyer's previous task.
    """

    train: Rows
    validation: Rows
    model: ModelSpec
    objective: dict[str, Any]
    change: Change = "new_rows"

    def get_arguments(self) -> dict[str, Any]:
        """Return the keyword arguments of `Client.create_task`."""
        tables = {"train": self.train.get_columns(), "validation": self.validation.get_columns()}
        return {**tables, "model": self.model, **self.objective}


def iterate_tasks(
    market: WorkloadMarket, buyer_index: int, series_index: int = 0
) -> Iterator[TaskVersion]:
    """Yield a buyer's tasks without end. No two are equal, in any series.

    The first task of series 0 has the rows of the market directory. Its model is logistic for
    an even `buyer_index`, and otherwise an MLP.
    """
    name = "wide" if market.spec.name == "aged" else market.spec.name
    random = market.create_random(Stream.TASKS, buyer_index, series_index)
    site = market.draw_buyer_sites(buyer_index)[0]
    class_weight = None if name == "wide" else "balanced"
    models = (
        ModelSpec("logistic_regression", class_weight=class_weight),
        ModelSpec("mlp", hidden_units=128, l2_penalty=5.0, class_weight=class_weight),
    )
    changes, probabilities = zip(*_CHANGE_PROBABILITIES[name].items(), strict=True)
    for task_index in itertools.count():
        change = changes[random.choice(len(changes), p=probabilities)]
        if task_index == 0 or change == "new_rows":
            rows = market.draw_buyer_rows(buyer_index, series_index * 2**20 + task_index)
            phase = buyer_index + series_index + task_index
            objectives = _OBJECTIVES[name]
            task = TaskVersion(*rows, models[phase % 2], objectives[phase // 2 % len(objectives)])
        elif change == "other_model":
            kind, penalty = models[random.integers(2)].kind, float(100 ** random.random())
            model = ModelSpec(kind, l2_penalty=penalty, class_weight=class_weight)
            task = replace(task, model=model, change=change)
        else:
            task = replace(task, train=_edit_rows(task.train, site, random), change=change)
        yield task


def _edit_rows(rows: Rows, site: Site, random: np.random.Generator) -> Rows:
    """Append rows, or remove scattered ones, or replace scattered ones by new ones."""
    row_count = len(rows.labels)
    edited_count = max(1, int(row_count * random.uniform(*_EDITED_ROW_SHARES)))
    operation = random.choice(["append", "remove", "replace"])
    new_rows = draw_table(site, edited_count, random)
    if operation == "append":
        return concatenate_rows([rows, new_rows])
    order, edited_indices = np.arange(row_count), random.choice(row_count, edited_count, False)
    if operation == "remove":
        return rows.select_rows(np.delete(order, edited_indices))
    order[edited_indices] = row_count + np.arange(edited_count)
    return concatenate_rows([rows, new_rows]).select_rows(order)
