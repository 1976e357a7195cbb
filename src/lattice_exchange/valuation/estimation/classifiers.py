"""The classifiers that a mix's evidence yields, evaluated on a task's validation rows."""

import math
from dataclasses import dataclass
from functools import cached_property
from typing import Annotated, Literal, NamedTuple, TypeAlias

import numpy as np

from lattice_exchange.models.compilation import (
    Matrix,
    MutableMatrix,
    Scalar,
    Vector,
    build_tuple_type,
    compile_kernel,
    pack_floats,
)
from lattice_exchange.models.kernels import (
    add_multiple,
    compute_exp,
    compute_log,
    compute_probabilities,
    sum_exponentials,
)
from lattice_exchange.models.metrics import Scorer
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.protocol.specs import ModelKind
from lattice_exchange.valuation.estimation.class_counts import ClassCounts, count_classes
from lattice_exchange.valuation.estimation.dropped_columns import (
    DroppedColumns,
    measure_dropped_columns,
)
from lattice_exchange.valuation.estimation.pilot_logits import evaluate_teacher
from lattice_exchange.valuation.estimation.surrogates.logistic_surrogate import LogisticSurrogate
from lattice_exchange.valuation.estimation.surrogates.mlp_surrogate import (
    predict_with_mlp_surrogate,
)
from lattice_exchange.valuation.market.mix import Mix
from lattice_exchange.valuation.market.profile import SellerProfile
from lattice_exchange.valuation.result_cache import ResultCache
from lattice_exchange.valuation.statistics.density import SiteDensity
from lattice_exchange.valuation.tasks.task import PreparedTask

Stage = Literal["logistic_screening", "logistic", "mlp_screening", "mlp"]
"""Screening reads no unproven release, and omits the MLP surrogate, the slowest step."""

SCREENING_STAGES: dict[ModelKind, Stage] = {
    "logistic_regression": "logistic_screening",
    "mlp": "mlp_screening",
}
FINAL_STAGES: dict[ModelKind, Stage] = {"logistic_regression": "logistic", "mlp": "mlp"}

VOTER_NAMES = ("surrogate", "teachers", "free", "baseline", "linear")
SURROGATE, TEACHERS, FREE, BASELINE, LINEAR = range(len(VOTER_NAMES))
VoterMatrices: TypeAlias = Annotated[
    tuple[FloatArray, ...], build_tuple_type(Matrix, len(VOTER_NAMES))
]

_MIN_LOG_PROBABILITY = -30.0
# In a blend, no overconfident model may veto a class.
_MIN_BLENDED_LOG_PROBABILITY = -12.0
# A trained network tells sites apart less sharply than the Gaussians would.
_DENSITY_EXPONENT = 0.25
_MAX_LOG_DENSITY_RATIO = 20.0
_INFLUENCE_TEMPERATURE = 3.0
# An MLP fits a rare class's rows individually, so their weight moves its boundary less.
_MLP_CLASS_WEIGHT_EXPONENT = 0.8
_SCREENING_LINEAR_SHARE = 0.35
# In accuracy. The score model was calibrated on label groups with about this advantage or less.
_MAX_GROUPED_ADVANTAGE = 0.08
_BISECTION_COUNT = 10


@dataclass(frozen=True)
class Classifiers:
    """Models of what the buyer's model predicts after training with one mix.

    Attributes:
        log_probabilities: Each of shape (class_count, row_count). `surrogate` imitates that
            training. `teachers` mixes the sellers' teachers by their local density. `baseline` is
            the mean of the buyer's models without sellers, and `free` the tuned logistic model with
            the reference set. An MLP task also has `linear`, the logistic surrogate.
        buyer_influence: For each row, from 0 among sellers' rows to 1 far from all of them.
        dropped_signal: See `DroppedColumns`.
        linear_weights: See `LogisticSurrogate.get_weights`.
        free_weights: See `LogisticSurrogate.free_weights`.
    """

    stage: Stage
    log_probabilities: dict[str, FloatArray]
    counts: ClassCounts
    buyer_influence: FloatArray
    dropped_signal: float
    linear_weights: FloatArray
    free_weights: FloatArray

    @property
    def voters(self) -> tuple[FloatArray, ...]:
        """`log_probabilities` by `VOTER_NAMES`. For a logistic task, `linear` is the surrogate."""
        models = self.log_probabilities
        return tuple([models.get(name, models["surrogate"]) for name in VOTER_NAMES])


class _SellerPredictions(NamedTuple):
    """One seller on the validation rows.

    Attributes:
        densities: Shape (class_count, row_count). The teacher's probabilities, times the seller's
            density relative to the validation set's.
    """

    densities: FloatArray
    residual_logits: FloatArray | None


class _BuyerPredictions(NamedTuple):
    log_density: FloatArray
    dropped_columns: DroppedColumns


class ClassifierBuilder:
    """Builds the classifiers of one task's mixes, and caches each seller's part."""

    def __init__(self, task: PreparedTask, cache: ResultCache) -> None:
        self._task, self._cache = task, cache

    def build_classifiers(self, mix: Mix, stage: Stage) -> Classifiers:
        """Train the surrogates of `stage` on `mix`, and evaluate every classifier."""
        task, counts = self._task, count_classes(self._task, mix)
        is_mlp, dropped_columns = task.model.kind == "mlp", self._buyer.dropped_columns
        weights = counts.loss_weights ** (_MLP_CLASS_WEIGHT_EXPONENT if is_mlp else 1)
        sellers = [self._get_seller_predictions(profile) for profile in mix.profiles]
        teachers, influence = _mix_teachers(mix, sellers, weights)
        residual_logits = _average_residual_logits(counts, sellers, dropped_columns.logits)
        linear_weights = self._logistic_surrogate.get_weights(mix, weights)
        linear = self._logistic_surrogate.predict_logits(linear_weights)
        if not isinstance(residual_logits, float):
            linear += residual_logits
        log_priors = np.log((counts.pooled + 1) * weights, dtype=np.float32)
        models = {
            "surrogate": bound_log_probabilities(linear),
            "teachers": teachers,
            "free": bound_log_probabilities(add_class_offsets(self._free_logits, log_priors)),
            "baseline": self._baseline_log_probabilities,
        }
        if is_mlp:
            models["linear"] = models["surrogate"]
            logits: FloatArray
            if stage == "mlp":
                logits = predict_with_mlp_surrogate(task, mix, weights) + residual_logits
            else:
                baseline = pack_floats(task.baseline_probabilities[0])
                logits = _blend_without_training(teachers, baseline, models["linear"], influence)
            models["surrogate"] = bound_log_probabilities(pack_floats(logits))
        elif task.class_count < len(task.class_groups):
            models["teachers"] = _limit_advantage(teachers, models["surrogate"], task.scorer)
        coefficients = linear_weights, self._logistic_surrogate.free_weights
        return Classifiers(stage, models, counts, influence, dropped_columns.signal, *coefficients)

    def score_teachers(self, mix: Mix) -> float:
        """Return the score of the teachers and the baseline, mixed by their local densities."""
        task = self._task
        mixture = np.float32(mix.buyer_mass) * pack_floats(task.baseline_probabilities[0])
        for mass, profile in zip(mix.seller_masses.tolist(), mix.profiles, strict=True):
            densities = self._get_seller_predictions(profile).densities
            add_multiple(mass, densities.ravel(), mixture.ravel())
        mixture *= count_classes(task, mix).loss_weights[:, None]
        return task.scorer.compute_score(mixture)

    @property
    def free_weights(self) -> FloatArray:
        """See `LogisticSurrogate.free_weights`."""
        return self._logistic_surrogate.free_weights

    @cached_property
    def _logistic_surrogate(self) -> LogisticSurrogate:
        return LogisticSurrogate(self._task, self._cache, self._free_logits)

    @cached_property
    def _baseline_log_probabilities(self) -> FloatArray:
        probabilities = self._task.baseline_probabilities + math.exp(_MIN_LOG_PROBABILITY)
        return bound_log_probabilities(pack_floats(np.log(probabilities).mean(axis=0)))

    @cached_property
    def _free_logits(self) -> FloatArray:
        """The free logistic model's logits for classes of equal frequency."""
        model = self._task.free_logistic_model
        log_priors = (1 - model.spec.class_weight_exponent) * np.log1p(model.class_counts)
        return pack_floats(model.logits - log_priors.astype(np.float32)[:, None])

    @cached_property
    def _buyer(self) -> _BuyerPredictions:
        def evaluate_buyer() -> _BuyerPredictions:
            density = SiteDensity.from_moments(self._task.validation_moments)
            return _BuyerPredictions(
                density.compute_log_density(self._task.validation_blocks),
                measure_dropped_columns(self._task, self._task.free_logistic_model.logits),
            )

        return self._cache.get_or_compute(("buyer_predictions",), evaluate_buyer, is_retained=True)

    def _get_seller_predictions(self, profile: SellerProfile) -> _SellerPredictions:
        key = ("seller_predictions", profile.evidence_id)
        return self._cache.get_or_compute(key, lambda: self._evaluate_seller(profile))

    def _evaluate_seller(self, profile: SellerProfile) -> _SellerPredictions:
        task, limit = self._task, _MAX_LOG_DENSITY_RATIO
        rows = task.validation_blocks
        log_ratios = profile.density.compute_log_density(rows) - self._buyer.log_density
        ratios = np.exp((_DENSITY_EXPONENT * log_ratios).clip(-limit, limit))
        logits, residual_logits = evaluate_teacher(task, self._cache, profile)
        projected = task.merge_classes(compute_probabilities(logits)[0])
        if residual_logits is None:
            return _SellerPredictions(ratios * projected, None)
        probabilities = task.merge_classes(compute_probabilities(logits + residual_logits)[0])
        effects = np.log(probabilities / projected)
        effects -= task.merge_classes(profile.moments.shares) @ effects
        return _SellerPredictions(ratios * probabilities, effects)


@compile_kernel
def blend_logits(first: Matrix, second: Matrix, second_share: Scalar) -> FloatArray:
    """Return the weighted mean of the log probabilities `first` and `second`."""
    logits, floor = np.empty(first.shape, np.float32), np.float32(_MIN_BLENDED_LOG_PROBABILITY)
    for label in range(len(logits)):
        for row in range(first.shape[1]):
            value = max(first[label, row], floor)
            logits[label, row] = value + second_share * (max(second[label, row], floor) - value)
    return logits


def _mix_teachers(
    mix: Mix, sellers: list[_SellerPredictions], class_weights: FloatArray
) -> tuple[FloatArray, FloatArray]:
    """Return the log probabilities of the classifier `teachers`, and the buyer's influence."""
    masses = mix.seller_masses.tolist()
    mixture = masses[0] * sellers[0].densities
    for mass, seller in zip(masses[1:], sellers[1:], strict=True):
        add_multiple(mass, seller.densities.ravel(), mixture.ravel())
    # Up-weighted rows are memorized, so their reach grows more slowly than their weight.
    buyer_density = mix.buyer_row_count * math.sqrt(mix.buyer_row_weight)
    return mixture, _normalize_mixture(mixture, class_weights, buyer_density)


def _limit_advantage(teachers: FloatArray, surrogate: FloatArray, scorer: Scorer) -> FloatArray:
    """Blend `teachers` with the logistic `surrogate` until it is only slightly more accurate.

    A teacher scores a label group by the sum of its classes, which no linear model can imitate.
    """

    def add_teachers(share: float) -> FloatArray:
        return surrogate + np.float32(share) * (teachers - surrogate)

    max_accuracy = scorer.find_correct_rows(surrogate).mean() + _MAX_GROUPED_ADVANTAGE
    if scorer.find_correct_rows(teachers).mean() <= max_accuracy:
        return teachers
    share = 0.0
    for step in 0.5 ** np.arange(1, _BISECTION_COUNT + 1):
        if scorer.find_correct_rows(add_teachers(share + step)).mean() <= max_accuracy:
            share += step
    return bound_log_probabilities(pack_floats(add_teachers(share)))


@compile_kernel
def _add_scaled_rows(factors: Vector, values: Matrix, sums: MutableMatrix) -> None:
    for label, factor in enumerate(factors):
        for row in range(values.shape[1]):
            sums[label, row] += factor * values[label, row]


@compile_kernel
def _normalize_mixture(
    mixture: MutableMatrix, class_weights: Vector, buyer_density: Scalar
) -> FloatArray:
    """Turn the densities `mixture` into log probabilities, and return the buyer's influence."""
    row_count = mixture.shape[1]
    totals, scales = np.zeros(row_count, np.float32), np.zeros(row_count, np.float32)
    for label, weight in enumerate(class_weights):
        for row in range(row_count):
            totals[row] += mixture[label, row]
            scales[row] += weight * mixture[label, row]
    influence = np.empty(row_count, np.float32)
    for row in range(row_count):
        log_odds = compute_log(totals[row] / buyer_density) / np.float32(_INFLUENCE_TEMPERATURE)
        influence[row] = np.float32(1) / (np.float32(1) + compute_exp(log_odds))
        scales[row] = np.float32(1) / scales[row]
    for label, weight in enumerate(class_weights):
        for row in range(row_count):
            log_probability = compute_log(weight * mixture[label, row] * scales[row])
            mixture[label, row] = max(log_probability, np.float32(_MIN_LOG_PROBABILITY))
    return influence


def _average_residual_logits(
    counts: ClassCounts, sellers: list[_SellerPredictions], free_logits: FloatArray | float
) -> FloatArray | float:
    """Return what the dropped columns add to a surrogate, by each source's share of each class.

    `free_logits` stand for the buyer, and for the sellers without a full-width pilot.
    """
    if isinstance(free_logits, float):
        return free_logits
    shares = pack_floats(counts.sellers / (counts.pooled + 1))
    logits, free_shares = np.zeros_like(free_logits), np.ones(len(free_logits), np.float32)
    for class_shares, seller in zip(shares, sellers, strict=True):
        if seller.residual_logits is not None:
            _add_scaled_rows(class_shares, seller.residual_logits, logits)
            free_shares -= class_shares
    _add_scaled_rows(free_shares, free_logits, logits)
    return logits


@compile_kernel
def _blend_without_training(
    teachers: Matrix, baseline_probabilities: Matrix, linear: Matrix, influence: Vector
) -> FloatArray:
    """Imitate a flexible model, which predicts the labels of the sources that have rows nearby."""
    logits, floor = np.empty_like(linear), compute_exp(np.float32(_MIN_LOG_PROBABILITY))
    for label in range(len(linear)):
        for row in range(len(influence)):
            sellers_part = (np.float32(1) - influence[row]) * compute_exp(teachers[label, row])
            buyer_part = influence[row] * (baseline_probabilities[label, row] + floor)
            local = compute_log(sellers_part + buyer_part)
            change = np.float32(_SCREENING_LINEAR_SHARE) * (linear[label, row] - local)
            logits[label, row] = local + change
    return logits


@compile_kernel
def bound_log_probabilities(logits: MutableMatrix) -> FloatArray:
    """Overwrite `logits` with bounded log probabilities, and return them."""
    log_totals = sum_exponentials(logits, None)
    for row in range(len(log_totals)):
        log_totals[row] = compute_log(log_totals[row])
    for label in range(len(logits)):
        for row in range(len(log_totals)):
            value = logits[label, row] - log_totals[row]
            logits[label, row] = max(value, np.float32(_MIN_LOG_PROBABILITY))
    return logits


@compile_kernel
def add_class_offsets(logits: Matrix, offsets: Vector) -> FloatArray:
    """Return `logits + offsets[:, None]`, in a third of NumPy's time."""
    sums = np.empty(logits.shape, np.float32)
    for label, offset in enumerate(offsets):
        for row in range(logits.shape[1]):
            sums[label, row] = logits[label, row] + offset
    return sums
