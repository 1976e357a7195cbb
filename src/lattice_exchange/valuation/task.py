"""The part of a valuation that depends on the buyer's task but on no seller."""

import functools
from dataclasses import dataclass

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
from lattice_exchange.protocol.specs import ModelSpec, Weighting
from lattice_exchange.valuation.context import MarketContext
from lattice_exchange.valuation.distance import Embedding, embed_moments
from lattice_exchange.valuation.moments import ClassMoments, measure_moments, rebuild_matrices
from lattice_exchange.valuation.projection import describe_projection
from lattice_exchange.valuation.surrogate import ObservedRows
from lattice_exchange.valuation.types import TaskData

BASELINE_SEED_COUNT = 3
# Beyond this width a fit takes many seconds, and the projection's error dwarfs a seed's.
_MAX_RESEEDED_WIDTH = 1_024
# Model inputs have unit variance in the reference set. Far larger values overflow float32 losses.
MAX_INPUT_MAGNITUDE = 1e4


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
        LatticeError: `invalid_request` if either set has a single class; `numerical_failure` if
            the features are on a far larger scale than the reference set's.
    """
    order = np.argsort(task.validation_labels, kind="stable")
    validation_features, labels = task.validation_features[order], task.validation_labels[order]
    train_inputs = _project_set(context, "train", task.train_features, task.train_labels)
    validation_inputs = _project_set(context, "validation", validation_features, labels)
    scorer = Scorer.from_sorted_labels(labels, task.metric)

    center = task.train_features.mean(axis=0, dtype=np.float64)
    deviations = task.train_features.std(axis=0, dtype=np.float64)
    deviations[deviations <= 1e-7 * np.abs(center)] = 1

    def predict(features: FloatArray, labels: IntArray, seed_count: int) -> FloatArray:
        train, validation = (
            ((rows - center) / deviations).astype(np.float32)
            for rows in (features, validation_features)
        )
        return train_and_predict(
            task.model,
            train,
            labels,
            validation,
            class_count=context.class_count,
            seed_count=seed_count,
        )

    is_wide = task.train_features.shape[1] > _MAX_RESEEDED_WIDTH
    baseline = predict(
        task.train_features, task.train_labels, 1 if is_wide else BASELINE_SEED_COUNT
    )
    baseline_score = float(np.mean([scorer.score(probabilities) for probabilities in baseline]))
    with_reference = predict(
        np.vstack([task.train_features, context.reference_features]),
        np.concatenate([task.train_labels, context.reference_labels]),
        1,
    )
    class_count, shrinkage = context.class_count, context.dimension
    validation_moments = measure_moments(
        validation_inputs, labels, class_count, shrinkage_row_count=shrinkage
    )
    return PreparedTask(
        model=task.model,
        weighting=task.weighting,
        train=ObservedRows(
            append_bias_column(train_inputs),
            task.train_labels,
            _build_penalty(context, deviations, task.model),
        ),
        train_moments=measure_moments(
            train_inputs, task.train_labels, class_count, shrinkage_row_count=shrinkage
        ),
        validation_inputs=append_bias_column(validation_inputs),
        validation_groups=None if task.validation_groups is None else task.validation_groups[order],
        validation_moments=validation_moments,
        validation_embedding=embed_moments(validation_moments),
        scorer=scorer,
        baseline_probabilities=baseline,
        baseline_score=baseline_score,
        reference_probabilities=with_reference[0],
        reference_gain=scorer.score(with_reference[0]) - baseline_score,
        projection_covariates=describe_projection(
            np.vstack([task.train_features, validation_features], dtype=np.float32),
            np.vstack([train_inputs, validation_inputs]),
            np.concatenate([task.train_labels, labels]),
        ),
    )


def _project_set(
    context: MarketContext, name: str, features: FloatArray, labels: IntArray
) -> FloatArray:
    if len(np.unique(labels)) < 2:
        raise LatticeError(ErrorCode.INVALID_REQUEST, f"{name} must have at least 2 classes")
    inputs = context.project(features)
    if not np.abs(inputs).max() <= MAX_INPUT_MAGNITUDE:
        raise LatticeError(
            ErrorCode.NUMERICAL_FAILURE,
            f"{name} has features over {MAX_INPUT_MAGNITUDE:.0f} deviations from the reference "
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
