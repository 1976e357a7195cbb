"""Checks for a validation set that was crafted to hide a gain, and so to lower a price.

The validation rows are compared with the same buyer's training rows, under a model that saw
neither. No seller takes part, so no change in the market can change the result, and labels that are
merely hard, as real ones are, pass.
"""

import math

import numpy as np

from lattice_exchange.models.evaluation import evaluate_network
from lattice_exchange.models.logistic import LogisticTrainer
from lattice_exchange.models.network import Architecture, compute_softmax
from lattice_exchange.protocol.arrays import BoolArray, FloatArray, IntArray
from lattice_exchange.protocol.specs import ValidationDefect
from lattice_exchange.valuation.tasks.baseline import FreeRows, Network

MIN_ROW_COUNT = 500
# Near copies, such as many images of one lesion, may make up this much of an honest set.
_MAX_REPEATED_SHARE = 0.5
_MAX_SAMPLE_ROW_COUNT = 3_000
_MIN_TRAIN_ROW_COUNT = 100
_L2_PENALTY, _LOSS_TOLERANCE, _LARGE_LOSS_TOLERANCE = 100.0, 1e-4, 1e-3
_HARD_ROW_QUANTILE = 0.3
_ERROR_FLOOR_QUANTILE = 0.85
_MAX_ERROR_FLOOR_RATIO = 0.65
_ERROR_TOLERANCE = 0.08
_HARD_SHARE_TOLERANCE = 0.05


def has_few_rows(is_repeated: BoolArray) -> bool:
    """Return whether a validation set is small, or only looks large through near copies."""
    return len(is_repeated) < MIN_ROW_COUNT or bool(is_repeated.mean() > _MAX_REPEATED_SHARE)


def compare_with_training_rows(rows: FreeRows, train_row_count: int) -> ValidationDefect | None:
    """Return `noisy_labels`, `easy_rows` or None. `rows` must include the reference set."""
    if train_row_count < _MIN_TRAIN_ROW_COUNT:
        return None
    order = np.random.default_rng(0).permutation(len(rows.targets))
    train_indices = order[order < train_row_count][:_MAX_SAMPLE_ROW_COUNT]
    reference_indices = order[order >= train_row_count][:_MAX_SAMPLE_ROW_COUNT]
    errors, train_errors = _find_confident_errors(rows, reference_indices, train_indices)
    fitted_indices = np.concatenate([reference_indices, train_indices[::2]])
    train, validation = _predict_probabilities(rows, fitted_indices, train_indices[1::2])
    # A small training set cannot make an excess significant, but an error floor confirms it.
    if _is_share_larger(errors, train_errors, _ERROR_TOLERANCE) or (
        _is_share_larger(errors, train_errors, _ERROR_TOLERANCE, standard_error_count=0)
        and _has_error_floor(validation, rows.scorer.labels)
    ):
        return "noisy_labels"
    threshold = np.quantile(train.max(axis=0), _HARD_ROW_QUANTILE)
    is_train_hard, is_hard = (values.max(axis=0) < threshold for values in (train, validation))
    return "easy_rows" if _is_share_larger(is_train_hard, is_hard, _HARD_SHARE_TOLERANCE) else None


def _find_confident_errors(
    rows: FreeRows, reference_indices: IntArray, train_indices: IntArray
) -> tuple[BoolArray, BoolArray]:
    """Return a reference set's model's errors on its confident validation and training rows.

    A model of the buyer's rows would look better on the other images of the same patients.
    """
    labels = np.flatnonzero(rows.class_counts)[rows.targets]
    reference_counts, train_counts, validation_counts = (
        np.bincount(values, minlength=len(rows.class_counts))
        for values in (labels[reference_indices], labels[train_indices], rows.scorer.labels)
    )

    def adjust_prior(probabilities: FloatArray, counts: IntArray) -> FloatArray:
        weighted = probabilities * ((counts + 1) / (reference_counts + 1))[:, None]
        return np.asarray(weighted / weighted.sum(axis=0))

    train, validation = _predict_probabilities(rows, reference_indices, train_indices)
    train, validation = (
        adjust_prior(train, train_counts),
        adjust_prior(validation, validation_counts),
    )
    threshold = np.median(train.max(axis=0))
    return (
        (validation.argmax(axis=0) != rows.scorer.labels)[validation.max(axis=0) >= threshold],
        (train.argmax(axis=0) != labels[train_indices])[train.max(axis=0) >= threshold],
    )


def _has_error_floor(probabilities: FloatArray, labels: IntArray) -> bool:
    """Return whether a model errs almost as often on its most confident rows as on all rows."""
    errors, confidences = probabilities.argmax(axis=0) != labels, probabilities.max(axis=0)
    is_confident = confidences >= np.quantile(confidences, _ERROR_FLOOR_QUANTILE)
    return bool(errors[is_confident].mean() > _MAX_ERROR_FLOOR_RATIO * errors.mean())


def _predict_probabilities(
    rows: FreeRows, fitted_indices: IntArray, held_out_indices: IntArray
) -> list[FloatArray]:
    """Fit a logistic model, and apply it to the held-out rows and to the validation rows."""
    targets, dense_targets = np.unique(rows.targets[fitted_indices], return_inverse=True)

    def train_subset() -> Network:
        features, axes = rows.features[fitted_indices], rows.axes
        trainer = LogisticTrainer(features, dense_targets, len(targets), axes)
        tolerance = _LARGE_LOSS_TOLERANCE if rows.is_large else _LOSS_TOLERANCE
        weights = trainer.approach_minimum(_L2_PENALTY, loss_tolerance=tolerance)
        return Architecture(features.shape[1], 0, len(targets)), weights.T.ravel()

    network = rows.get_or_train(("subset", fitted_indices.tobytes()), train_subset)
    to_all_classes = np.eye(len(rows.class_counts))[:, np.flatnonzero(rows.class_counts)[targets]]
    return [
        to_all_classes @ compute_softmax(evaluate_network(*network, features))
        for features in (rows.features[held_out_indices], rows.validation_features)
    ]


def _is_share_larger(
    first: BoolArray, second: BoolArray, tolerance: float, standard_error_count: float = 2.5
) -> bool:
    """Apply a one-sided test of two proportions."""
    if not (len(first) and len(second)):
        return False
    pooled_share = np.concatenate([first, second]).mean()
    variance = pooled_share * (1 - pooled_share) * (1 / len(first) + 1 / len(second))
    margin = tolerance + standard_error_count * math.sqrt(variance)
    return bool(first.mean() - second.mean() > margin)
