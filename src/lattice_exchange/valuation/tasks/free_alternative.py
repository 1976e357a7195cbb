"""The free alternative: the best model that a buyer can train without any seller.

The candidates train on the buyer's rows, with and without the public reference set, at the
encoder's full width. The penalty and the class weights are tuned for the task's metric on its
validation rows, as the buyer could tune them. journal/free-alternative.md compares the searches.
"""

import functools
import math
from collections.abc import Hashable, Iterable, Mapping, Sequence
from typing import NamedTuple

import numpy as np

from lattice_exchange.models.mlp import train_on_batches
from lattice_exchange.models.network import Architecture, initialize_parameters
from lattice_exchange.protocol.api_quotes import FreeModelSpec
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.protocol.specs import ModelKind, ModelSpec
from lattice_exchange.valuation.statistics.context import MarketContext
from lattice_exchange.valuation.statistics.gaussian import sample_systematically
from lattice_exchange.valuation.tasks.baseline import (
    FreeModel,
    FreeRows,
    Network,
    TrainedNetworks,
    build_free_rows,
    train_baseline,
)
from lattice_exchange.valuation.tasks.standardized_task import standardize_task
from lattice_exchange.valuation.types import TaskData

_MLP_SEED_COUNT = 3
# Beyond this width a fit takes many seconds, and the projection's error dwarfs a seed's.
_MAX_RESEEDED_WIDTH = 1_024
_L2_PENALTIES = (0.01, 0.1, 0.3, 1.0, 3.0, 10.0, 30.0, 100.0, 300.0, 1e3, 3e3, 1e4, 3e4, 1e5)
_INITIAL_PENALTIES: dict[ModelKind, float] = {"logistic_regression": 100.0, "mlp": 30.0}
_CLASS_WEIGHT_EXPONENTS = (0.0, 0.5, 1.0)
_LOGISTIC_LOSS_TOLERANCE = 1e-4
# This schedule ends within about 0.3 points of the full one, at an eighth of its cost.
_MLP_STEP_COUNT, _MLP_BATCH_SIZE, _MLP_MOMENT_DECAYS = 400, 128, (0.8, 0.97)
_MLP_EPOCH_COUNT = 4
_MAX_MLP_LEARNING_RATE = 0.008
_MLP_LEARNING_RATE_AT_UNIT_WIDTH = 0.072


class TaskFit(NamedTuple):
    """An independent part of a task's training: a search if `tuned_kind` is set, or one seed."""

    has_reference: bool
    tuned_kind: ModelKind | None = None
    seed: int = 0


def list_task_fits(model: ModelSpec, input_width: int) -> list[TaskFit]:
    """Return the searches, and then the fits of the untuned `model`.

    An MLP task also gets logistic searches, because on wide embeddings those often win.
    """
    kinds = [kind for kind in _INITIAL_PENALTIES if kind in ("logistic_regression", model.kind)]
    is_reseeded = model.kind == "mlp" and input_width <= _MAX_RESEEDED_WIDTH
    return [
        *(TaskFit(has_reference, kind) for has_reference in (True, False) for kind in kinds),
        TaskFit(has_reference=True),
        *(TaskFit(False, seed=seed) for seed in range(_MLP_SEED_COUNT if is_reseeded else 1)),
    ]


def group_task_fits(model: ModelSpec, input_width: int) -> list[list[TaskFit]]:
    """Divide `list_task_fits` into parallel jobs. Logistic fits of the same rows share one."""
    groups: dict[Hashable, list[TaskFit]] = {}
    for fit in list_task_fits(model, input_width):
        is_mlp = (fit.tuned_kind or model.kind) == "mlp"
        groups.setdefault(fit if is_mlp else fit.has_reference, []).append(fit)
    return list(groups.values())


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
    return {
        fit: train_baseline(rows[fit.has_reference], model, fit.seed)
        if fit.tuned_kind is None
        else _tune_model(rows[fit.has_reference], fit.tuned_kind, model.hidden_units)
        for fit in fits
    }


def select_free_models(models: Iterable[FreeModel]) -> tuple[FreeModel, ...]:
    """Return the best of `models` for each kind and training set, in descending order of score."""
    best_models: dict[tuple[ModelKind, bool], FreeModel] = {}
    for model in sorted(models, key=lambda model: -model.score):
        best_models.setdefault((model.spec.kind, model.spec.has_reference), model)
    return tuple(best_models.values())


def _tune_model(rows: FreeRows, kind: ModelKind, hidden_units: int) -> FreeModel:
    """Maximize the validation score by coordinate ascent: penalty, class weights, penalty."""
    initial_index = _L2_PENALTIES.index(_INITIAL_PENALTIES[kind])
    initial_exponent = float(rows.scorer.metric == "balanced_accuracy")

    def get_network(index: int, exponent: float) -> Network:
        key = kind, initial_exponent, index, exponent
        return rows.get_or_train(key, lambda: train_network(index, exponent))

    def train_network(index: int, exponent: float) -> Network:
        row_weights, l2_penalty = rows.compute_row_weights(exponent), _L2_PENALTIES[index]
        if kind == "mlp":
            return _train_mlp_briefly(rows, ModelSpec(kind, hidden_units, l2_penalty), row_weights)
        # The initial weights must not depend on the search's path, which follows validation rows.
        architecture, initial_weights = rows.build_architecture(0), None
        if (index, exponent) != (initial_index, initial_exponent):
            offset = int(np.sign(initial_index - index)) if exponent == initial_exponent else 0
            parameters = get_network(index + offset, initial_exponent)[1]
            initial_weights = parameters.reshape(-1, architecture.class_count).T.copy()
            log_counts = np.log(np.bincount(rows.targets))
            initial_weights[:, -1] += (initial_exponent - exponent) * (
                log_counts - log_counts.mean()
            )
        weights = rows.logistic_trainer.approach_minimum(
            l2_penalty,
            row_weights,
            initial_weights=initial_weights,
            loss_tolerance=_LOGISTIC_LOSS_TOLERANCE,
        )
        return architecture, weights.T.ravel()

    @functools.cache
    def train_candidate(index: int, exponent: float) -> FreeModel:
        spec = FreeModelSpec(kind, _L2_PENALTIES[index], exponent, rows.has_reference)
        return rows.build_model(spec, *get_network(index, exponent))

    def tune_penalty(index: int, exponent: float) -> int:
        indices = [i for i in (index, index + 1, index - 1) if 0 <= i < len(_L2_PENALTIES)]
        best_index = max(indices, key=lambda i: train_candidate(i, exponent).score)
        return index if best_index == index else tune_penalty(best_index, exponent)

    index = tune_penalty(initial_index, initial_exponent)
    exponents = initial_exponent, *_CLASS_WEIGHT_EXPONENTS
    exponent = max(exponents, key=lambda value: train_candidate(index, value).score)
    return train_candidate(tune_penalty(index, exponent), exponent)


def _train_mlp_briefly(rows: FreeRows, model: ModelSpec, row_weights: FloatArray) -> Network:
    """Apply `row_weights` by sampling, so that a rare class does not make the gradient noisy."""
    (row_count, width), rng = rows.features.shape, np.random.default_rng(0)
    architecture = Architecture(width, model.hidden_units, int(rows.targets.max()) + 1)
    step_count = max(_MLP_STEP_COUNT, _MLP_EPOCH_COUNT * row_count // _MLP_BATCH_SIZE)
    indices = sample_systematically(row_weights, step_count * _MLP_BATCH_SIZE)
    learning_rate = min(_MAX_MLP_LEARNING_RATE, _MLP_LEARNING_RATE_AT_UNIT_WIDTH / math.sqrt(width))
    return architecture, train_on_batches(
        initialize_parameters(architecture, rng),
        architecture,
        rows.features,
        np.eye(architecture.class_count, dtype=np.float32)[rows.targets].T,
        batches=rng.permutation(indices).reshape(step_count, -1),
        learning_rate=learning_rate,
        weight_decay=model.l2_penalty / row_count,
        moment_decays=_MLP_MOMENT_DECAYS,
    )
