"""Trains the buyer's model by the procedure that quotes predict.

Each function returns probabilities of shape (class_count, validation_row_count).
"""

import math
from collections.abc import Iterator
from dataclasses import replace

import numpy as np

from lattice_exchange.models.evaluation import evaluate_network
from lattice_exchange.models.logistic import LogisticTrainer
from lattice_exchange.models.mlp import BATCH_SIZE, count_epochs, train_mlp
from lattice_exchange.models.network import Architecture, compute_precise_softmax
from lattice_exchange.models.scikit_learn_training import fit_estimator
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.valuation.simulation import other_models
from lattice_exchange.valuation.simulation.training_set import TrainingSet
from lattice_exchange.valuation.tasks.baseline import MIN_SAMPLED_WIDTH

_MAX_VALUE_COUNT = 40_000_000
# A sample's own excess loss is about half of its parameters over its rows. A logistic fit's loss
# tolerance is this factor times that ratio, within these limits.
_LOSS_TOLERANCE_FACTOR, _LOSS_TOLERANCE_LIMITS = 2e-3, (1e-5, 5e-4)
# Above this many steps times first-layer weights, an MLP's trainings are shortened.
_MAX_STEP_WEIGHT_PRODUCT = 100_000_000
# Fewer epochs, or fewer rows for the pilots' labels, raise the error (journal/simulation-cost.md).
_PARTIAL_EPOCH_SHARE, _MIN_WHOLE_EPOCH_SHARE = 1 / 2, 2 / 3


def get_row_limit(model: ModelSpec, feature_count: int, class_count: int) -> int:
    """Return the most rows on which a simulation trains `model`."""
    unit_factor = max(model.hidden_units / 256, 1) if model.kind == "mlp" else 1
    row_limit = int(_MAX_VALUE_COUNT / (feature_count + 128) / unit_factor)
    if model.has_fast_estimate:
        return row_limit
    return min(row_limit, other_models.get_row_limit(model, feature_count, class_count))


def train_models(
    model: ModelSpec,
    partial: TrainingSet,
    whole: TrainingSet,
    pilot_labels: IntArray,
    rng: np.random.Generator,
    *,
    sample_share: float,
) -> Iterator[FloatArray]:
    """Train on `partial` and on `whole`. An MLP with a fast estimate also takes `pilot_labels`."""
    if not model.has_fast_estimate:
        return (train_other_model(model, rows, rng) for rows in (partial, whole))
    if model.kind == "mlp":
        return _train_mlps(model, partial, whole, pilot_labels, rng, sample_share)
    return _train_logistic_models(model, partial, whole)


def train_other_model(model: ModelSpec, rows: TrainingSet, rng: np.random.Generator) -> FloatArray:
    """Train a `model` that has no fast estimate."""
    classes, targets = np.unique(rows.labels, return_inverse=True)
    weights = rows.compute_row_weights(model)
    estimator = fit_estimator(model, rows.features, targets, weights, rng, rows.sample_share)
    probabilities = estimator.predict_proba(rows.validation_features.astype(np.float64))
    return rows.expand_classes(classes, probabilities.T)


def _train_logistic_models(
    model: ModelSpec, partial: TrainingSet, whole: TrainingSet
) -> Iterator[FloatArray]:
    """Both fits share a preconditioner. The first overfits too much to be a good start."""
    classes, axes = np.unique(whole.labels), None
    architecture = Architecture(whole.features.shape[1], 0, len(classes))
    for rows in (partial, whole):
        targets, row_weights = classes.searchsorted(rows.labels), rows.compute_row_weights(model)
        trainer = LogisticTrainer(rows.features, targets, len(classes), axes)
        axes, l2_penalty = trainer.axes, model.l2_penalty * rows.sample_share
        # A strong penalty needs the exact fit, which is then fast.
        if l2_penalty > len(targets):
            weights = trainer.fit_weights(l2_penalty, row_weights)
        else:
            ratio = architecture.parameter_count / len(targets)
            tolerance = float(np.clip(_LOSS_TOLERANCE_FACTOR * ratio, *_LOSS_TOLERANCE_LIMITS))
            weights = trainer.approach_minimum(l2_penalty, row_weights, loss_tolerance=tolerance)
        logits = evaluate_network(architecture, weights.T.ravel(), rows.validation_features)
        yield rows.expand_classes(classes, compute_precise_softmax(logits))


def _train_mlps(
    model: ModelSpec,
    partial: TrainingSet,
    whole: TrainingSet,
    pilot_labels: IntArray,
    rng: np.random.Generator,
    sample_share: float,
) -> Iterator[FloatArray]:
    """The trainings on `whole` are shortened only as far as that is a sample of the mix."""
    row_count, width = whole.features.shape
    step_count = count_epochs(row_count) * math.ceil(row_count / BATCH_SIZE)
    is_shortened = step_count * width * model.hidden_units > _MAX_STEP_WEIGHT_PRODUCT
    yield _train_mlp(model, partial, _PARTIAL_EPOCH_SHARE if is_shortened else 1, rng)
    epoch_share = max(sample_share, _MIN_WHOLE_EPOCH_SHARE) if is_shortened else 1
    yield _train_mlp(model, whole, epoch_share, rng)
    yield _train_mlp(model, replace(whole, labels=pilot_labels), epoch_share, rng)


def _train_mlp(
    model: ModelSpec, rows: TrainingSet, epoch_share: float, rng: np.random.Generator
) -> FloatArray:
    classes, targets = np.unique(rows.labels, return_inverse=True)
    architecture = Architecture(rows.features.shape[1], model.hidden_units, len(classes))
    parameters = train_mlp(
        architecture,
        rows.features,
        targets,
        l2_penalty=model.l2_penalty * rows.sample_share,
        rng=rng,
        row_weights=rows.compute_row_weights(model),
        samples_rows=architecture.dimension >= MIN_SAMPLED_WIDTH,
        epoch_count=round(epoch_share * count_epochs(len(targets))),
    )
    logits = evaluate_network(architecture, parameters, rows.validation_features)
    return rows.expand_classes(classes, compute_precise_softmax(logits))
