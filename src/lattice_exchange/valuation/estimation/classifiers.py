"""The classifiers that a mix's evidence yields, evaluated on a task's validation rows."""

import math
from dataclasses import dataclass
from functools import cached_property
from typing import Literal, NamedTuple

import numpy as np
from scipy.special import expit

from lattice_exchange.models.kernels import compute_probabilities
from lattice_exchange.models.network import compute_softmax
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.protocol.specs import ModelKind
from lattice_exchange.valuation.estimation.dropped_columns import (
    DroppedColumns,
    measure_dropped_columns,
)
from lattice_exchange.valuation.estimation.logistic_surrogate import LogisticSurrogate
from lattice_exchange.valuation.estimation.mlp_surrogate import predict_with_mlp_surrogate
from lattice_exchange.valuation.estimation.training_set import ClassCounts, count_classes
from lattice_exchange.valuation.market.mix import Mix
from lattice_exchange.valuation.market.profile import SellerProfile
from lattice_exchange.valuation.result_cache import ResultCache
from lattice_exchange.valuation.statistics.gaussian import SiteDensity
from lattice_exchange.valuation.tasks.baseline import FreeModel
from lattice_exchange.valuation.tasks.task import PreparedTask

Stage = Literal["logistic_screening", "logistic", "mlp_screening", "mlp"]
"""Screening reads no unproven release, and omits the MLP surrogate, the slowest step."""

SCREENING_STAGES: dict[ModelKind, Stage] = {
    "logistic_regression": "logistic_screening",
    "mlp": "mlp_screening",
}
FINAL_STAGES: dict[ModelKind, Stage] = {"logistic_regression": "logistic", "mlp": "mlp"}

_MIN_LOG_PROBABILITY = -30.0
# A trained network tells sites apart less sharply than the Gaussians would.
_DENSITY_EXPONENT = 0.25
_MAX_LOG_DENSITY_RATIO = 20.0
_INFLUENCE_TEMPERATURE = 3.0
# An MLP fits a rare class's rows individually, so their weight moves its boundary less.
_MLP_CLASS_WEIGHT_EXPONENT = 0.8
_SCREENING_LINEAR_SHARE = 0.35


@dataclass(frozen=True)
class Classifiers:
    """Models of what the buyer's model predicts after training with one mix.

    Attributes:
        log_probabilities: Each of shape (class_count, row_count). `surrogate` imitates that
            training. `teachers` mixes the sellers' teachers by their local density. `baseline` is
            the buyer's model without sellers, and `free` the tuned logistic model with the
            reference set. An MLP task also has `linear`, the logistic surrogate.
        buyer_influence: For each row, from 0 among sellers' rows to 1 far from all of them.
        dropped_signal: See `DroppedColumns`.
    """

    stage: Stage
    log_probabilities: dict[str, FloatArray]
    counts: ClassCounts
    buyer_influence: FloatArray
    dropped_signal: float


class _SellerPredictions(NamedTuple):
    density_ratios: FloatArray
    probabilities: FloatArray
    residual_logits: FloatArray | None


class ClassifierBuilder:
    """Builds the classifiers of one task's mixes, and caches each seller's part."""

    def __init__(self, task: PreparedTask, cache: ResultCache) -> None:
        self._task, self._cache = task, cache
        self._logistic_surrogate = LogisticSurrogate(task, cache)

    def build_classifiers(self, mix: Mix, stage: Stage) -> Classifiers:
        """Train the surrogates of `stage` on `mix`, and evaluate every classifier."""
        task, counts = self._task, count_classes(self._task, mix)
        is_mlp = task.model.kind == "mlp"
        weights = counts.loss_weights ** (_MLP_CLASS_WEIGHT_EXPONENT if is_mlp else 1)
        sellers = [self._get_seller_predictions(profile) for profile in mix.profiles]
        ratios = np.array([seller.density_ratios for seller in sellers])
        densities = ratios * mix.seller_masses.astype(np.float32)[:, None]
        total_densities = densities.sum(axis=0)
        # Up-weighted rows are memorized, so their reach grows more slowly than their weight.
        buyer_density = mix.buyer_row_count * math.sqrt(mix.buyer_row_weight)
        influence = expit(np.log(buyer_density / total_densities) / _INFLUENCE_TEMPERATURE)
        gates = densities / total_densities
        mixture = sum(gate * x.probabilities for gate, x in zip(gates, sellers, strict=True))
        residual_logits = _average_residual_logits(counts, sellers, self._dropped_columns.logits)
        linear = residual_logits + self._logistic_surrogate.predict_logits(mix, weights)
        models = {
            "surrogate": _normalize_logits(linear),
            "teachers": _normalize_logits(np.log(mixture * weights[:, None])),
            "free": _normalize_logits(self._shift_free_model((counts.pooled + 1) * weights)),
            "baseline": self._baseline_log_probabilities,
        }
        if is_mlp:
            models["linear"] = models["surrogate"]
            logits: FloatArray
            if stage == "mlp":
                logits = predict_with_mlp_surrogate(task, mix, weights) + residual_logits
            else:
                logits = _blend_without_training(models, influence)
            models["surrogate"] = _normalize_logits(logits)
        return Classifiers(stage, models, counts, influence, self._dropped_columns.signal)

    @cached_property
    def _baseline_log_probabilities(self) -> FloatArray:
        probabilities = self._task.baseline_probabilities[0]
        return np.asarray(np.log(probabilities + math.exp(_MIN_LOG_PROBABILITY)))

    @cached_property
    def _inputs(self) -> FloatArray:
        return np.ascontiguousarray(self._task.validation_rows.projected)

    @cached_property
    def _buyer_log_density(self) -> FloatArray:
        density = SiteDensity.from_moments(self._task.validation_moments)
        return density.compute_log_density(self._inputs)

    @cached_property
    def _free_model(self) -> FreeModel:
        return next(
            model
            for model in self._task.free_models
            if model.spec.kind == "logistic_regression" and model.spec.has_reference
        )

    @cached_property
    def _dropped_columns(self) -> DroppedColumns:
        return self._cache.get_or_compute(
            ("dropped_columns",),
            lambda: measure_dropped_columns(self._task, self._free_model.logits),
        )

    def _shift_free_model(self, class_masses: FloatArray) -> FloatArray:
        """Return the free logistic model's logits under the class prior `class_masses`."""
        model = self._free_model
        own_masses = (model.class_counts + 1) ** (1 - model.spec.class_weight_exponent)
        offsets: FloatArray = np.log(class_masses / own_masses).astype(np.float32)
        return model.logits + offsets[:, None]

    def _get_seller_predictions(self, profile: SellerProfile) -> _SellerPredictions:
        key = ("seller_predictions", profile.evidence_id)
        return self._cache.get_or_compute(key, lambda: self._evaluate_seller(profile))

    def _evaluate_seller(self, profile: SellerProfile) -> _SellerPredictions:
        task, teacher = self._task, profile.teachers[self._task.model.kind]
        log_ratios = profile.density.compute_log_density(self._inputs) - self._buyer_log_density
        limit = _MAX_LOG_DENSITY_RATIO
        ratios = np.exp(np.clip(_DENSITY_EXPONENT * log_ratios, -limit, limit))
        logits = teacher.compute_projected_logits(self._inputs)
        projected = task.merge_classes(compute_softmax(logits))
        if (residual_logits := teacher.compute_residual_logits(task.validation_rows)) is None:
            return _SellerPredictions(ratios, projected, None)
        probabilities = task.merge_classes(compute_softmax(logits + residual_logits))
        effects = np.log(probabilities / projected)
        effects -= task.merge_classes(profile.moments.shares) @ effects
        return _SellerPredictions(ratios, probabilities, effects)


def _average_residual_logits(
    counts: ClassCounts, sellers: list[_SellerPredictions], free_logits: FloatArray | float
) -> FloatArray:
    """Return what the dropped columns add to a surrogate, by each source's share of each class.

    `free_logits` stand for the buyer, and for the sellers without a full-width pilot.
    """
    shares = (counts.sellers / (counts.pooled + 1)).astype(np.float32)[:, :, None]
    return np.asarray(
        free_logits
        + sum(
            class_shares * (seller.residual_logits - free_logits)
            for class_shares, seller in zip(shares, sellers, strict=True)
            if seller.residual_logits is not None
        ),
        dtype=np.float32,
    )


def _blend_without_training(models: dict[str, FloatArray], influence: FloatArray) -> FloatArray:
    """Imitate a flexible model, which predicts the labels of the sources that have rows nearby."""
    local = np.log(
        (1 - influence) * np.exp(models["teachers"]) + influence * np.exp(models["baseline"])
    )
    return np.asarray(local + _SCREENING_LINEAR_SHARE * (models["linear"] - local))


def _normalize_logits(logits: FloatArray) -> FloatArray:
    return compute_probabilities(logits)[1].clip(_MIN_LOG_PROBABILITY, 0)
