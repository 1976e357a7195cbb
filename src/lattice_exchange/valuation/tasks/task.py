"""The part of a valuation that depends on the buyer's task but on no seller."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property

import numpy as np

from lattice_exchange.models.column_blocks import BlockedRows, FixedPointRows
from lattice_exchange.models.input_map import get_input_scale
from lattice_exchange.models.logistic import append_bias_column, get_effective_penalty
from lattice_exchange.models.metrics import Scorer
from lattice_exchange.models.network import InputRows
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.protocol.specs import ModelSpec, ValidationDefect, Weighting
from lattice_exchange.valuation.statistics.context import MarketContext
from lattice_exchange.valuation.statistics.distance import Embedding, embed_moments
from lattice_exchange.valuation.statistics.moments import (
    ClassMoments,
    measure_moments,
    rebuild_matrices,
)
from lattice_exchange.valuation.statistics.site_leverage import NO_LEVERAGE, Leverage
from lattice_exchange.valuation.statistics.spectrum import Spectrum, estimate_spectrum
from lattice_exchange.valuation.statistics.surrogate import ObservedRows
from lattice_exchange.valuation.tasks.baseline import (
    FreeModel,
    FreeRows,
    TrainedNetworks,
    build_free_rows,
)
from lattice_exchange.valuation.tasks.class_groups import (
    infer_schema_classes,
    merge_classes,
)
from lattice_exchange.valuation.tasks.conditioning import measure_scale_imbalance
from lattice_exchange.valuation.tasks.design_effect import estimate_design_effect
from lattice_exchange.valuation.tasks.free_alternative import (
    TaskFit,
    fit_free_models,
    list_task_fits,
    select_free_models,
)
from lattice_exchange.valuation.tasks.standardized_task import StandardizedTask, standardize_task
from lattice_exchange.valuation.tasks.validation_checks import compare_with_training_rows
from lattice_exchange.valuation.types import CurrentModel, TaskData

_MAX_SPECTRUM_ROW_COUNT = 1_000
_MAX_IGNORED_FEATURE_COUNT = 128
# At 0.5 the surrogate's inputs are the buyer's standardized features, where the penalty is
# isotropic. Slightly whiter inputs let it reach the weak directions that full training reaches.
_STANDARDIZATION_EXPONENT = 0.375


@dataclass(frozen=True)
class PreparedTask:
    """A task in model-input units. Validation rows are sorted by label.

    Labels and probabilities have the task's classes. The moments and the embedding have the
    schema's, as sketches do.

    Attributes:
        class_groups: The task's class for each of the schema's.
        train: The buyer's rows, and the task's L2 penalty as a quadratic form in those units.
        standardization: The map from model inputs to the MLP surrogate's, and its inverse.
        validation_inputs: Shape (row_count, dimension + 1), with a bias column.
        validation_blocks: Those rows without the bias column, for evaluating models.
        validation_residuals: What the projection drops of those rows.
        validation_ignored_features: Their standard scores in features that even the residuals lack.
        validation_classes: Their classes in the schema. See `infer_schema_classes`.
        baseline_probabilities: Shape (seed_count, class_count, row_count), from the buyer's model
            trained on the buyer's rows alone.
        reference_gain: What the public reference set adds to the best model of the buyer's rows.
        spectrum: That of the features at full width, standardized as the buyer's model sees them.
        free_models: See `select_free_models`.
        validation_defect: See `compare_with_training_rows`.
        design_effect: See `estimate_design_effect`.
        reference_variance: See `MarketContext`. It is below 1 if the classes are well separated.
        reference_copy_shares: By validation row. See `MarketContext.measure_reference_copy_shares`.
        scale_imbalance: See `measure_scale_imbalance`.
        dropped_leverage: See `MarketContext.measure_dropped_leverage`.
        current_model: A buyer can forge it, so no price may read it.
    """

    model: ModelSpec
    weighting: Weighting
    class_groups: IntArray
    train: ObservedRows
    standardization: FloatArray
    validation_inputs: FloatArray
    validation_blocks: BlockedRows
    validation_residuals: FixedPointRows
    validation_ignored_features: FloatArray
    validation_classes: IntArray
    validation_groups: IntArray | None
    validation_moments: ClassMoments
    validation_embedding: Embedding
    scorer: Scorer
    baseline_probabilities: FloatArray
    baseline_score: float
    reference_gain: float
    spectrum: Spectrum
    free_models: tuple[FreeModel, ...]
    validation_defect: ValidationDefect | None
    design_effect: float
    reference_variance: float
    reference_copy_shares: FloatArray
    scale_imbalance: float = 1.0
    dropped_leverage: Leverage = NO_LEVERAGE
    current_model: CurrentModel | None = None

    @cached_property
    def class_count(self) -> int:
        """The number of the task's classes."""
        return int(self.class_groups.max()) + 1

    @cached_property
    def train_class_counts(self) -> FloatArray:
        """The buyer's rows of each class."""
        return np.bincount(self.train.labels, minlength=self.class_count).astype(float)

    @cached_property
    def metric_class_weights(self) -> FloatArray:
        """Each class's share of the metric."""
        weights = np.bincount(self.scorer.labels, self.scorer.row_weights, self.class_count)
        return weights.astype(float)

    @cached_property
    def has_schema_classes(self) -> bool:
        """Whether the task groups no classes."""
        return np.array_equal(self.class_groups, np.arange(self.class_count))

    @cached_property
    def feature_count(self) -> int:
        """The width of the original features."""
        return max(self.validation_blocks.dimension, self.validation_residuals.width)

    def merge_classes(self, values: FloatArray) -> FloatArray:
        """Sum the leading axis of `values` to the task's classes. The result may be `values`."""
        return values if self.has_schema_classes else merge_classes(self.class_groups, values)

    def restore_validation_rows(self) -> InputRows:
        """Return a copy of the validation rows as a full-width model reads them."""
        return InputRows(self.validation_inputs[:, :-1], self.validation_residuals.restore_rows())

    @property
    def free_model(self) -> FreeModel:
        """The best model that the buyer can train without any seller."""
        return self.free_models[0]

    @property
    def free_logistic_model(self) -> FreeModel:
        """The tuned logistic regression on the buyer's rows and the reference set."""
        return next(
            model
            for model in self.free_models
            if model.spec.kind == "logistic_regression" and model.spec.has_reference
        )

    @property
    def free_gain(self) -> float:
        """The gain of `free_model`. The baseline is a candidate, so it is never negative."""
        return self.free_model.score - self.baseline_score


def train_networks(
    task: StandardizedTask, fits: Sequence[TaskFit], known_networks: TrainedNetworks | None = None
) -> TrainedNetworks:
    """Run one job of `group_task_fits`, and return the networks that `known_networks` lack.

    With the results of all jobs, `prepare_task` trains nothing.
    """
    networks = dict(known_networks := known_networks or {})
    rows = build_free_rows(task, networks)
    fit_free_models(rows, task.data.model, fits)
    if TaskFit(True, "logistic_regression") in fits:
        # The fits of this check reuse the factorization of the same rows.
        compare_with_training_rows(rows[True], len(task.train_inputs))
    return {key: network for key, network in networks.items() if key not in known_networks}


def prepare_task(
    context: MarketContext,
    task: TaskData | StandardizedTask,
    models: Mapping[TaskFit, FreeModel] | None = None,
    networks: TrainedNetworks | None = None,
) -> PreparedTask:
    """Summarize the task and its baseline. The result is deterministic.

    Args:
        models: The result of `run_task_fit` for each of `list_task_fits`. By default
            they are trained here, one after another.
        networks: Those of earlier tasks, which do not change the result. New ones are added.

    Raises:
        LatticeError: See `run_task_fit`.
    """
    standardized = standardize_task(context, task) if isinstance(task, TaskData) else task
    task, class_groups = standardized.data, standardized.class_groups
    train_inputs, validation_inputs = standardized.train_inputs, standardized.validation_inputs
    rows = build_free_rows(standardized, {} if networks is None else networks)
    if models is None:
        fits = list_task_fits(task.model, task.train_features.shape[1])
        models = fit_free_models(rows, task.model, fits)
    own_score, pooled_score = (
        max(model.score for fit, model in models.items() if fit.has_reference == has_reference)
        for has_reference in (False, True)
    )
    baseline_fits = [fit for fit in models if not (fit.has_reference or fit.tuned_kind)]
    baseline = np.stack([models[fit].compute_probabilities() for fit in baseline_fits])
    scorer = rows[True].scorer
    baseline_score = float(
        np.mean([scorer.compute_score(probabilities) for probabilities in baseline])
    )
    classes = infer_schema_classes(context, task.class_groups, validation_inputs, scorer.labels)
    validation_moments = measure_moments(
        validation_inputs, classes, context.class_count, shrinkage_row_count=context.dimension
    )
    l2_penalty = get_effective_penalty(task.model.l2_penalty, int(class_groups.max()) + 1)
    penalty = _build_penalty(context, rows[True].scaler.deviations, l2_penalty)
    return PreparedTask(
        model=task.model,
        weighting=task.weighting,
        class_groups=class_groups,
        train=ObservedRows(append_bias_column(train_inputs), task.train_labels, penalty),
        standardization=_build_standardization(penalty),
        validation_inputs=append_bias_column(validation_inputs),
        validation_blocks=BlockedRows.from_rows(validation_inputs),
        validation_residuals=FixedPointRows.from_rows(
            task.validation_features, context.transform.approximate_residuals
        ),
        validation_ignored_features=_select_ignored_features(context, task.validation_features),
        validation_classes=classes,
        validation_groups=task.validation_groups,
        validation_moments=validation_moments,
        validation_embedding=embed_moments(validation_moments),
        scorer=scorer,
        baseline_probabilities=baseline,
        baseline_score=baseline_score,
        reference_gain=pooled_score - own_score,
        spectrum=_estimate_task_spectrum(context, rows[True]),
        free_models=select_free_models(models.values()),
        validation_defect=compare_with_training_rows(rows[True], len(task.train_labels)),
        design_effect=estimate_design_effect(
            (train_inputs, task.train_labels), (validation_inputs, scorer.labels)
        ),
        reference_variance=context.reference_variance,
        reference_copy_shares=context.measure_reference_copy_shares(validation_inputs, classes),
        scale_imbalance=measure_scale_imbalance(rows[True].features[len(task.train_labels) :]),
        dropped_leverage=context.measure_dropped_leverage(
            task.validation_features,
            validation_inputs,
            classes,
            models[TaskFit(has_reference=True, tuned_kind="logistic_regression")].logits,
        ),
        current_model=task.current_model,
    )


def _select_ignored_features(context: MarketContext, features: FloatArray) -> FloatArray:
    """Standardize the `features` that vary most among those constant in the reference set."""
    reference = context.reference_features
    is_ignored = reference.max(axis=0) == reference.min(axis=0)
    ignored = features[:, is_ignored].astype(float)
    ignored = ignored[:, ignored.max(axis=0) > ignored.min(axis=0)]
    ignored = ignored[:, np.argsort(-ignored.std(axis=0))[:_MAX_IGNORED_FEATURE_COUNT]]
    return np.asarray((ignored - ignored.mean(axis=0)) / ignored.std(axis=0), np.float32)


def _estimate_task_spectrum(context: MarketContext, rows: FreeRows) -> Spectrum:
    """Use validation rows, and reference rows for other sites, each about its own class means."""
    reference_labels = context.reference_labels.astype(int) + context.class_count
    tables = [
        (rows.validation_features, rows.scorer.labels),
        (rows.features[-len(reference_labels) :], reference_labels),
    ]
    features, labels = (
        np.concatenate([part[:: -(-len(part) // _MAX_SPECTRUM_ROW_COUNT)] for part in column])
        for column in zip(*tables, strict=True)
    )
    return estimate_spectrum(features, labels)


def _build_penalty(context: MarketContext, deviations: FloatArray, l2_penalty: float) -> FloatArray:
    """Express the squared norm of weights on standardized features in model-input units."""
    scaled = context.transform.projection * (
        deviations[:, None] * get_input_scale(context.dimension)
    )
    penalty = np.zeros((context.dimension + 1, context.dimension + 1), dtype=np.float32)
    penalty[:-1, :-1] = l2_penalty * (scaled.T @ scaled)
    return penalty


def _build_standardization(penalty: FloatArray) -> FloatArray:
    """Return a symmetric map that keeps the mean variance of isotropic inputs, and its inverse."""
    eigenvalues, eigenvectors = np.linalg.eigh(penalty[:-1, :-1].astype(np.float64))
    scales = np.maximum(eigenvalues, 1e-6 * eigenvalues[-1]) ** -_STANDARDIZATION_EXPONENT
    scales /= np.sqrt(np.mean(scales**2))
    return rebuild_matrices(np.array([scales, 1 / scales]), eigenvectors).astype(np.float32)
