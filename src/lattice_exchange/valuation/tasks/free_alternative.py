"""The free alternative: the best model that a buyer can train without any seller.

The candidates train on the buyer's rows, with and without the public reference set, at the
encoder's full width. The penalty and the class weights are tuned for the task's metric on its
validation rows, as the buyer could tune them.
"""

from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from lattice_exchange.protocol.specs import ModelKind, ModelSpec
from lattice_exchange.valuation.statistics.context import MarketContext
from lattice_exchange.valuation.tasks.baseline import (
    FreeModel,
    FreeRows,
    TrainedNetworks,
    build_free_rows,
    train_baseline,
)
from lattice_exchange.valuation.tasks.standardized_task import standardize_task
from lattice_exchange.valuation.tasks.tuning import refit_model, tune_logistic_model, tune_mlp
from lattice_exchange.valuation.types import TaskData

_MLP_SEED_COUNT = 3
# Beyond this width a fit takes many seconds, and the projection's error dwarfs a seed's.
_MAX_RESEEDED_WIDTH = 1_024


class TaskFit(NamedTuple):
    """An independent part of a task's training: a search if `tuned_kind` is set, or one seed."""

    has_reference: bool
    tuned_kind: ModelKind | None = None
    seed: int = 0


def list_task_fits(model: ModelSpec, input_width: int) -> list[TaskFit]:
    """Return the searches, and then the fits of the untuned `model`.

    An MLP task also gets logistic searches, because on wide embeddings those often win.
    """
    kinds: list[ModelKind] = ["logistic_regression"]
    if model.kind == "mlp":
        kinds.append("mlp")
    is_reseeded = model.kind == "mlp" and input_width <= _MAX_RESEEDED_WIDTH
    return [
        *(TaskFit(has_reference, kind) for has_reference in (True, False) for kind in kinds),
        *(TaskFit(False, seed=seed) for seed in range(_MLP_SEED_COUNT if is_reseeded else 1)),
    ]


def group_task_fits(model: ModelSpec, input_width: int) -> list[list[TaskFit]]:
    """Divide `list_task_fits` into parallel jobs: all searches, and each untuned fit."""
    fits = list_task_fits(model, input_width)
    return [[fit for fit in fits if fit.tuned_kind], *([fit] for fit in fits if not fit.tuned_kind)]


def run_task_fit(context: MarketContext, task: TaskData, fit: TaskFit) -> FreeModel:
    """Train `fit`. The result is deterministic.

    Raises:
        LatticeError: See `standardize_task`. Every fit of a task raises the same error.
    """
    return run_task_fits(context, task, [fit], {})[fit]


def run_task_fits(
    context: MarketContext, task: TaskData, fits: Sequence[TaskFit], networks: TrainedNetworks
) -> dict[TaskFit, FreeModel]:
    """Like `run_task_fit` for each of `fits`, but train only what `networks` lacks, and add it."""
    rows = build_free_rows(standardize_task(context, task), networks)
    return fit_free_models(rows, task.model, fits)


def fit_free_models(
    rows: Mapping[bool, FreeRows], model: ModelSpec, fits: Sequence[TaskFit]
) -> dict[TaskFit, FreeModel]:
    """Run `fits` on the result of `build_free_rows`."""
    models: dict[TaskFit, FreeModel] = {}
    for fit in fits:
        table, pooled_fit = rows[fit.has_reference], fit._replace(has_reference=True)
        if fit.tuned_kind is None:
            models[fit] = train_baseline(table, model, fit.seed)
        elif table.similar_rows:
            pooled = models if pooled_fit in models else fit_free_models(rows, model, [pooled_fit])
            models[fit] = refit_model(table, pooled[pooled_fit])
        elif fit.tuned_kind == "mlp":
            models[fit] = tune_mlp(table, model.hidden_units)
        else:
            models[fit] = tune_logistic_model(table)
    return models


def select_free_models(models: Iterable[FreeModel]) -> tuple[FreeModel, ...]:
    """Return the best of `models` for each kind and training set, in descending order of score."""
    best_models: dict[tuple[ModelKind, bool], FreeModel] = {}
    for model in sorted(models, key=lambda model: -model.score):
        best_models.setdefault((model.spec.kind, model.spec.has_reference), model)
    return tuple(best_models.values())
