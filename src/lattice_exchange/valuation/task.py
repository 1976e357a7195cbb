"""The part of a valuation that depends on the buyer's task but on no seller."""

import functools
from dataclasses import dataclass, replace
from typing import Self

import numpy as np

from lattice_exchange.models.input_map import get_input_scale
from lattice_exchange.models.logistic import (
    append_bias_column,
    get_effective_penalty,
    train_logistic,
)
from lattice_exchange.models.metrics import Scorer
from lattice_exchange.models.mlp import train_mlp
from lattice_exchange.models.network import Architecture, compute_logits, compute_softmax
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.specs import ModelKind, ModelSpec, Weighting
from lattice_exchange.valuation.context import MarketContext
from lattice_exchange.valuation.distance import Embedding, embed_moments
from lattice_exchange.valuation.moments import ClassMoments, measure_moments, rebuild_matrices
from lattice_exchange.valuation.projection import describe_projection
from lattice_exchange.valuation.surrogate import ObservedRows
from lattice_exchange.valuation.types import TaskData

# Far beyond 1e-12 and 1e12 the penalty's quadratic form underflows or overflows float32. A larger
# penalty collapses a fully trained MLP towards a constant, which pilots and surrogates do not show.
L2_PENALTY_RANGES: dict[ModelKind, tuple[float, float]] = {
    "logistic_regression": (1e-12, 1e12),
    "mlp": (1e-12, 1e3),
}

_BASELINE_SEED_COUNT = 3
# Beyond this width a fit takes many seconds, and the projection's error dwarfs a seed's.
_MAX_RESEEDED_WIDTH = 1_024
# Model inputs have unit variance in the reference set. Far larger values overflow float32 losses.
_MAX_INPUT_MAGNITUDE = 1e4
# Larger features overflow a float32 sum of squares.
_MAX_FEATURE_MAGNITUDE = 1e15
# Beside a standardized feature this large, float32 rounding hides all the others.
_MAX_STANDARDIZED_MAGNITUDE = 1e6


@dataclass(frozen=True)
class PreparedTask:
    """A task in model-input units. Validation rows are sorted by label.

    Attributes:
        train: The buyer's rows, and the task's L2 penalty as a quadratic form in those units.
        validation_inputs: Shape (row_count, dimension + 1), with a bias column.
        baseline_probabilities: Shape (seed_count, class_count, row_count), from the buyer's model
            trained on the buyer's rows alone.
        reference_probabilities: Shape (class_count, row_count), from the same model trained on the
            buyer's rows and the public reference set.
        reference_gain: What adding the public reference set to the buyer's rows gains.
        projection_covariates: See `describe_projection`.
    """

    model: ModelSpec
    weighting: Weighting
    train: ObservedRows
    train_moments: ClassMoments
    validation_inputs: FloatArray
    validation_groups: IntArray | None
    validation_moments: ClassMoments
    validation_embedding: Embedding
    scorer: Scorer
    baseline_probabilities: FloatArray
    baseline_score: float
    reference_probabilities: FloatArray
    reference_gain: float
    projection_covariates: FloatArray

    @functools.cached_property
    def standardization(self) -> FloatArray:
        """The map from model inputs to coordinates in which the penalty is isotropic."""
        eigenvalues, eigenvectors = np.linalg.eigh(self.train.penalty[:-1, :-1].astype(np.float64))
        penalty = get_effective_penalty(self.model.l2_penalty, len(self.train_moments.counts))
        scales = np.sqrt(penalty / np.maximum(eigenvalues, 1e-6 * eigenvalues[-1]))
        return rebuild_matrices(scales, eigenvectors).astype(np.float32)

    @functools.cached_property
    def effective_dimension(self) -> float:
        """The participation ratio of the variances of the buyer's standardized features."""
        covariance = self.standardization @ self.standardization
        return float(np.trace(covariance) ** 2 / np.sum(covariance**2))


def prepare_task(context: MarketContext, task: TaskData) -> PreparedTask:
    """Train the baseline and summarize the task. The result is deterministic.

    Raises:
        LatticeError: `invalid_request` if either set has a single class, or `l2_penalty` is outside
            `L2_PENALTY_RANGES`; `numerical_failure` if a feature's scale is extreme.
    """
    _validate_penalty(task.model)
    task = _sort_validation_rows(task)
    train_inputs = _project_set(context, "train", task.train_features, task.train_labels)
    validation_inputs = _project_set(
        context, "validation", task.validation_features, task.validation_labels
    )
    scaler = _Scaler.from_features(task.train_features)
    baseline, with_reference = _train_baselines(context, task, scaler)
    scorer = Scorer.from_sorted_labels(task.validation_labels, task.metric)
    baseline_score = float(
        np.mean([scorer.compute_score(probabilities) for probabilities in baseline])
    )
    train_moments, validation_moments = (
        measure_moments(*rows, context.class_count, shrinkage_row_count=context.dimension)
        for rows in [(train_inputs, task.train_labels), (validation_inputs, scorer.labels)]
    )
    penalty = _build_penalty(context, scaler.deviations, task.model)
    return PreparedTask(
        model=task.model,
        weighting=task.weighting,
        train=ObservedRows(append_bias_column(train_inputs), task.train_labels, penalty),
        train_moments=train_moments,
        validation_inputs=append_bias_column(validation_inputs),
        validation_groups=task.validation_groups,
        validation_moments=validation_moments,
        validation_embedding=embed_moments(validation_moments),
        scorer=scorer,
        baseline_probabilities=baseline,
        baseline_score=baseline_score,
        reference_probabilities=with_reference,
        reference_gain=scorer.compute_score(with_reference) - baseline_score,
        projection_covariates=describe_projection(
            np.vstack([task.train_features, task.validation_features], dtype=np.float32),
            np.vstack([train_inputs, validation_inputs]),
            np.concatenate([task.train_labels, task.validation_labels]),
        ),
    )


@dataclass(frozen=True)
class _Scaler:
    """The equivalent of scikit-learn's `StandardScaler`. A constant feature is only centered."""

    center: FloatArray
    deviations: FloatArray

    @classmethod
    def from_features(cls, features: FloatArray) -> Self:
        center = features.mean(axis=0, dtype=np.float64)
        deviations = features.std(axis=0, dtype=np.float64)
        deviations[deviations <= 1e-7 * np.abs(center)] = 1
        return cls(center, deviations)

    def standardize_features(self, features: FloatArray) -> FloatArray:
        standardized: FloatArray = (features - self.center) / self.deviations
        index = _find_oversized_feature(standardized, _MAX_STANDARDIZED_MAGNITUDE)
        if index is not None:
            raise LatticeError(
                ErrorCode.NUMERICAL_FAILURE,
                f"feature {index + 1} has a deviation of {self.deviations[index]:.1e} in train, "
                "too small to standardize the validation and reference sets; make it constant",
            )
        return standardized.astype(np.float32)


def _validate_penalty(model: ModelSpec) -> None:
    minimum, maximum = L2_PENALTY_RANGES[model.kind]
    if not minimum <= model.l2_penalty <= maximum:
        raise LatticeError(
            ErrorCode.INVALID_REQUEST,
            f"l2_penalty must be in [{minimum:g}, {maximum:g}] for {model.kind}, "
            f"got {model.l2_penalty:g}",
        )


def _sort_validation_rows(task: TaskData) -> TaskData:
    order = np.argsort(task.validation_labels, kind="stable")
    return replace(
        task,
        validation_features=task.validation_features[order],
        validation_labels=task.validation_labels[order],
        validation_groups=None if task.validation_groups is None else task.validation_groups[order],
    )


def _train_baselines(
    context: MarketContext, task: TaskData, scaler: _Scaler
) -> tuple[FloatArray, FloatArray]:
    """Return a `PreparedTask`'s `baseline_probabilities` and `reference_probabilities`."""
    train, validation, reference = map(
        scaler.standardize_features,
        (task.train_features, task.validation_features, context.reference_features),
    )
    baseline = train_and_predict(
        task.model,
        train,
        task.train_labels,
        validation,
        class_count=context.class_count,
        seed_count=1 if train.shape[1] > _MAX_RESEEDED_WIDTH else _BASELINE_SEED_COUNT,
    )
    (with_reference,) = train_and_predict(
        task.model,
        np.vstack([train, reference]),
        np.concatenate([task.train_labels, context.reference_labels]),
        validation,
        class_count=context.class_count,
        seed_count=1,
    )
    return baseline, with_reference


def _find_oversized_feature(features: FloatArray, max_magnitude: float) -> int | None:
    """Return the index of the first column with a value beyond `max_magnitude`."""
    magnitudes = np.maximum(features.max(axis=0), -features.min(axis=0))
    return next(map(int, np.flatnonzero(magnitudes > max_magnitude)), None)


def _project_set(
    context: MarketContext, name: str, features: FloatArray, labels: IntArray
) -> FloatArray:
    if len(np.unique(labels)) < 2:
        raise LatticeError(ErrorCode.INVALID_REQUEST, f"{name} must have at least 2 classes")
    if (index := _find_oversized_feature(features, _MAX_FEATURE_MAGNITUDE)) is not None:
        raise LatticeError(
            ErrorCode.NUMERICAL_FAILURE,
            f"{name} has a magnitude over {_MAX_FEATURE_MAGNITUDE:g} in feature {index + 1}",
        )
    inputs = context.project_features(features)
    if not np.abs(inputs).max() <= _MAX_INPUT_MAGNITUDE:
        raise LatticeError(
            ErrorCode.NUMERICAL_FAILURE,
            f"{name} has features over {_MAX_INPUT_MAGNITUDE:.0f} deviations from the reference "
            "set; check that they come from the schema's encoder",
        )
    return inputs


def train_and_predict(
    model: ModelSpec,
    features: FloatArray,
    labels: IntArray,
    validation_features: FloatArray,
    *,
    class_count: int,
    seed_count: int,
    row_weights: FloatArray | None = None,
) -> FloatArray:
    """Return probabilities of shape (seed_count, class_count, row_count); 0 for unseen classes."""
    classes, targets = np.unique(labels, return_inverse=True)
    logits: list[FloatArray]
    if model.kind == "logistic_regression":
        weights = train_logistic(
            features, targets, len(classes), l2_penalty=model.l2_penalty, row_weights=row_weights
        )
        logits = [weights @ append_bias_column(validation_features).T]
    else:
        architecture = Architecture(features.shape[1], model.hidden_units, len(classes))
        rngs = map(np.random.default_rng, range(seed_count))
        fits = (
            train_mlp(
                architecture,
                features,
                targets,
                l2_penalty=model.l2_penalty,
                rng=rng,
                row_weights=row_weights,
            )
            for rng in rngs
        )
        logits = [compute_logits(fit, architecture, validation_features) for fit in fits]
    probabilities = np.zeros((len(logits), class_count, len(validation_features)), "f4")
    probabilities[:, classes] = compute_softmax(np.stack(logits), axis=1)
    return probabilities


def _build_penalty(context: MarketContext, deviations: FloatArray, model: ModelSpec) -> FloatArray:
    """Express the squared norm of weights on standardized features in model-input units."""
    scaled = context.transform.projection * (
        deviations[:, None] * get_input_scale(context.dimension)
    )
    penalty = np.zeros((context.dimension + 1, context.dimension + 1), dtype=np.float32)
    penalty[:-1, :-1] = get_effective_penalty(model.l2_penalty, context.class_count) * (
        scaled.T @ scaled
    )
    return penalty
