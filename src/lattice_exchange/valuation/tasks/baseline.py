"""Real training of the buyer's model without any seller. Its fits are independent of each other."""

from dataclasses import dataclass
from typing import NamedTuple, Self

import numpy as np

from lattice_exchange.models.logistic import append_bias_column, train_logistic
from lattice_exchange.models.mlp import train_mlp
from lattice_exchange.models.network import Architecture, compute_logits, compute_softmax
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.valuation.statistics.context import MarketContext
from lattice_exchange.valuation.tasks.task_limits import find_oversized_feature, validate_task
from lattice_exchange.valuation.types import TaskData

_MLP_SEED_COUNT = 3
# Beyond this width a fit takes many seconds, and the projection's error dwarfs a seed's.
_MAX_RESEEDED_WIDTH = 1_024
# Beside a standardized feature this large, float32 rounding hides all the others.
_MAX_STANDARDIZED_MAGNITUDE = 1e6


class BaselineFit(NamedTuple):
    """One training on the buyer's rows, with or without the public reference set."""

    has_reference: bool
    seed: int


@dataclass(frozen=True)
class Scaler:
    """The equivalent of scikit-learn's `StandardScaler`. A constant feature is only centered."""

    center: FloatArray
    deviations: FloatArray

    @classmethod
    def from_features(cls, features: FloatArray) -> Self:
        """Measure the mean and the deviation of each column."""
        center = features.mean(axis=0, dtype=np.float64)
        deviations = features.std(axis=0, dtype=np.float64)
        deviations[deviations <= 1e-7 * np.abs(center)] = 1
        return cls(center, deviations)

    def standardize_features(self, features: FloatArray) -> FloatArray:
        """Return float32 standard scores, or raise `numerical_failure` if one is extreme."""
        standardized: FloatArray = (features - self.center) / self.deviations
        index = find_oversized_feature(standardized, _MAX_STANDARDIZED_MAGNITUDE)
        if index is not None:
            raise LatticeError(
                ErrorCode.NUMERICAL_FAILURE,
                f"feature {index + 1} has a deviation of {self.deviations[index]:.1e} in train, "
                "too small to standardize the validation and reference sets; make it constant",
            )
        return standardized.astype(np.float32)


def list_baseline_fits(model: ModelSpec, input_width: int) -> list[BaselineFit]:
    """Return the fit with the reference set, and then those without it."""
    is_reseeded = model.kind == "mlp" and input_width <= _MAX_RESEEDED_WIDTH
    seeds = range(_MLP_SEED_COUNT if is_reseeded else 1)
    return [BaselineFit(True, 0), *(BaselineFit(False, seed) for seed in seeds)]


def train_baseline(context: MarketContext, task: TaskData, fit: BaselineFit) -> FloatArray:
    """Return the probabilities that `fit` gives the validation rows, sorted by label.

    Raises:
        LatticeError: See `validate_task`. Every fit of a task raises the same error.
    """
    task = validate_task(context, task).task
    features, validation, reference = map(
        Scaler.from_features(task.train_features).standardize_features,
        (task.train_features, task.validation_features, context.reference_features),
    )
    labels = task.train_labels
    if fit.has_reference:
        features = np.vstack([features, reference])
        labels = np.concatenate([labels, context.reference_labels])
    return train_and_predict(
        task.model, features, labels, validation, class_count=context.class_count, seed=fit.seed
    )


def train_and_predict(
    model: ModelSpec,
    features: FloatArray,
    labels: IntArray,
    validation_features: FloatArray,
    *,
    class_count: int,
    seed: int = 0,
    row_weights: FloatArray | None = None,
) -> FloatArray:
    """Return probabilities of shape (class_count, row_count). They are 0 for unseen classes."""
    classes, targets = np.unique(labels, return_inverse=True)
    logits: FloatArray
    if model.kind == "logistic_regression":
        weights = train_logistic(
            features, targets, len(classes), l2_penalty=model.l2_penalty, row_weights=row_weights
        )
        logits = weights @ append_bias_column(validation_features).T
    else:
        architecture = Architecture(features.shape[1], model.hidden_units, len(classes))
        parameters = train_mlp(
            architecture,
            features,
            targets,
            l2_penalty=model.l2_penalty,
            rng=np.random.default_rng(seed),
            row_weights=row_weights,
        )
        logits = compute_logits(parameters, architecture, validation_features)
    probabilities = np.zeros((class_count, len(validation_features)), dtype=np.float32)
    probabilities[classes] = compute_softmax(logits)
    return probabilities
