"""The best model that stored evidence gives for one task. It costs sellers no further privacy."""

import math
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, replace
from functools import cached_property
from typing import Self

import numpy as np

from lattice_exchange.models.full_width import FullWidthModel, linearize_model, merge_model_classes
from lattice_exchange.models.network import InputRows
from lattice_exchange.models.stacking import (
    INLIER_QUANTILE,
    MAX_INLIER_RATIO,
    Stack,
    compute_expected_gain,
)
from lattice_exchange.protocol.arrays import BoolArray, FloatArray
from lattice_exchange.protocol.specs import RANKING_METRICS, ModelSpec
from lattice_exchange.valuation.estimation.fusion.free_ensemble import (
    FreeEnsemble,
    compute_gain,
    get_free_ensemble,
)
from lattice_exchange.valuation.estimation.pilot_logits import evaluate_models
from lattice_exchange.valuation.market.profile import SellerProfile
from lattice_exchange.valuation.pilots import fusion
from lattice_exchange.valuation.result_cache import CacheKey, PrefixedCache, ResultCache, ValueT
from lattice_exchange.valuation.tasks.task import PreparedTask

# The MLP pilots of further sellers are linearized, which bounds the cost of a distillation.
_MAX_MLP_SOURCE_COUNT = 8
_LINEARIZATION_ROW_COUNT = 128
# The best sellers of a mix stand for all of them in its linear gain and its sketches' gain.
_LEADER_COUNT = 3
# A fit's score on its own rows exceeds that on new rows by this many deviations of one row's score,
# times its effective parameters for each row (journal/fusion.md).
_OPTIMISM_FACTOR = 0.6
# The points that a student of H units loses on K classes: a constant; this many times K / H of the
# fusion's gain over a linear one or over the tuned free model, which has H units too; and this many
# times the squared halvings by which H is below K.
_CONSTANT_LOSS, _NON_LINEAR_LOSS_FACTOR, _RANK_LOSS_FACTOR = 0.1, 0.55, 1.5
_MAX_NON_LINEAR_LOSS_SHARE = 0.75


@dataclass(frozen=True)
class ModelSource:
    """Models that were trained on the same rows.

    Attributes:
        key: Identifies `class_counts` and `models` in a cache.
        is_linearized: Whether to use the models' linear approximations even for an MLP task.
    """

    key: str
    class_counts: FloatArray
    models: tuple[FullWidthModel, ...]
    is_linearized: bool = False

    @classmethod
    def from_profile(cls, profile: SellerProfile) -> Self:
        """Take the model of a seller's sketch, and the pilots that are sold with it."""
        models = (profile.sketch_model, *profile.get_sold_pilots().get_models().values())
        # Only `row_count` is discounted for declared duplicates.
        class_counts = profile.row_count * profile.moments.shares
        return cls(profile.evidence_id, class_counts, models)


@dataclass(frozen=True)
class Fusion:
    """A fused model on the validation rows.

    Attributes:
        logits: Shape (class_count, row_count).
        gain: The delivered model's, over the baseline, in points. It is that of `logits`, less
            `distillation_loss`.
        optimism: The expected part of `gain` that comes from fitting to those rows.
        stack: See `fusion.fit_mix`. None for fewer than two `sources`.
    """

    logits: FloatArray
    gain: float
    distillation_loss: float
    optimism: float
    sources: tuple[ModelSource, ...]
    stack: Stack | None


class TaskFusion:
    """Fuses the task's free models with any sellers' models.

    A sum of `free_terms` and of some sellers' `get_terms` describes their fusion without its last
    stack. `score_terms` is therefore a cheap proxy for searches and price splits.
    """

    def __init__(
        self, task: PreparedTask, cache: ResultCache, *, is_case_control: bool = True
    ) -> None:
        """See `fit_stack` for `is_case_control`."""
        self.task, self._is_case_control = task, is_case_control
        self._cache = cache if is_case_control else PrefixedCache(cache, "regular_sample")

    @cached_property
    def ensemble(self) -> FreeEnsemble:
        """The stack of the task's free models."""
        return get_free_ensemble(self.task, self._cache, is_case_control=self._is_case_control)

    @cached_property
    def free_terms(self) -> FloatArray:
        """The sum of no seller's terms."""
        class_count, row_count = self.ensemble.logits.shape
        return np.zeros((class_count, row_count + 1), np.float32)

    def get_terms(self, profile: SellerProfile) -> FloatArray:
        """Return what `profile` adds to a sum of terms."""
        key = "terms", profile.evidence_id, False
        return self._get_or_compute(
            key, lambda: self._fit_source(ModelSource.from_profile(profile))
        )[1]

    def combine_terms(self, summed_terms: FloatArray) -> FloatArray:
        """Return the logits of a sum of terms."""
        return fusion.combine_terms(self.ensemble.fit, self.ensemble.decisions, summed_terms)

    def score_terms(self, summed_terms: FloatArray) -> float:
        """Return the gain of a sum of terms."""
        return compute_gain(self.task, self.combine_terms(summed_terms))

    def fuse_sellers(self, profiles: Iterable[SellerProfile]) -> Fusion:
        """Return the model that a purchase of `profiles` delivers. Their order has no effect."""
        return self.fuse_sources(map(ModelSource.from_profile, profiles))

    def fuse_sources(self, sources: Iterable[ModelSource]) -> Fusion:
        """Return the fusion of the free models with `sources`, which may be none."""
        selected = self._limit_hidden_units(sorted(sources, key=lambda source: source.key))
        fitted = [self._get_source_terms(source) for source in selected]
        free, terms, stack = self.ensemble.fit, [terms for _, terms in fitted], None
        if len(selected) > 1:
            stack = self._get_or_compute(
                ("mix_stack", *((source.key, source.is_linearized) for source in selected)),
                lambda: fusion.fit_mix(free, self.ensemble.logits, terms, self.task.scorer.labels),
            )
        logits = (
            fusion.combine_mix(free, self.ensemble.logits, terms, stack)
            + self.ensemble.decision_offsets
        )
        freedom = free.stack.weight_freedom
        if self.task.scorer.metric not in RANKING_METRICS:  # An intercept keeps its class's ranks.
            freedom += free.stack.intercept_freedom
        freedom += fusion.compute_mix_freedom(free, [fit for fit, _ in fitted], terms, stack)
        optimism = _OPTIMISM_FACTOR * self.ensemble.row_deviation * freedom
        gain = compute_gain(self.task, logits) if selected else self.ensemble.gain
        is_distilled = selected and self.task.model.kind == "mlp"
        loss = self._estimate_distillation_loss(selected, gain) if is_distilled else 0.0
        return Fusion(logits, gain - loss, loss, optimism, tuple(selected), stack)

    def measure_sketch_gain(self, fused: Fusion) -> float:
        """Return the gain without any pilot, given a result of `fuse_sellers`."""
        sketches = (
            ModelSource(f"{x.key}-sketch", x.class_counts, x.models[:1])
            for x in self._rank_sources(fused.sources)[:_LEADER_COUNT]
        )
        terms = (self._get_source_terms(sketch)[1] for sketch in sketches)
        return self.score_terms(sum(terms, self.free_terms))

    def compute_expected_margin(self, fused: Fusion, other: Fusion) -> float:
        """Return the gain over `other` that the probabilities of `fused` imply.

        It is in points of balanced accuracy if that is the metric, and otherwise of accuracy.
        """
        scorer, class_weights = self.task.scorer, None
        if scorer.metric == "balanced_accuracy":
            class_weights = np.zeros(len(fused.logits), np.float32)
            class_weights[scorer.labels] = scorer.row_weights
        logits = fused.logits + (self.ensemble.fit.log_priors - self.ensemble.decision_offsets)
        margin = compute_expected_gain(logits, fused.logits, other.logits, class_weights)
        return margin - fused.distillation_loss + other.distillation_loss

    def has_mostly_unsketched_gain(self, profile: SellerProfile) -> bool:
        """See `fusion.has_mostly_unsketched_gain`."""
        if all(profile.moments.counts.tolist()) and profile.row_count:
            return False
        source = ModelSource.from_profile(profile)
        class_counts = self.task.merge_classes(source.class_counts).astype(np.float32)
        if not fusion.find_unsketched_rare_classes(self.ensemble.fit, class_counts).any():
            return False
        return self._get_or_compute(
            ("unsketched_gain", source.key),
            lambda: fusion.has_mostly_unsketched_gain(
                self.ensemble.fit,
                self.ensemble.logits,
                lambda: self._evaluate_source(source),
                self.get_source_fit(source),
                self.task.scorer.labels,
            ),
        )

    def get_own_loss_reduction(self, profile: SellerProfile) -> float:
        """See `fusion.measure_own_loss_reduction`."""
        return self._get_or_compute(
            ("own_loss_reduction", profile.evidence_id),
            lambda: fusion.measure_own_loss_reduction(
                self.ensemble.fit,
                self.ensemble.logits,
                self.get_source_fit(ModelSource.from_profile(profile)),
                self.task.scorer.labels,
            ),
        )

    def get_source_fit(self, source: ModelSource) -> fusion.SellerFit:
        """Return the stack of the models that `adapt_models` returns."""
        return self._get_source_terms(source)[0]

    def adapt_models(self, source: ModelSource) -> list[FullWidthModel]:
        """Return the models of `source` with the task's classes, and of a kind that it accepts."""
        models = list(source.models)
        if not self.task.has_schema_classes:
            models = [merge_model_classes(x, self.task.class_groups, self._rows) for x in models]
        if self.task.model.kind == "mlp" and not source.is_linearized:
            return models
        return [linearize_model(model, self._sample_rows) for model in models]

    @cached_property
    def _rows(self) -> InputRows:
        """The validation rows without the outliers, which would dominate a least-squares fit."""
        rows = self.task.restore_validation_rows()
        return rows if self._is_inlier.all() else rows.select_rows(np.flatnonzero(self._is_inlier))

    @cached_property
    def _is_inlier(self) -> BoolArray:
        norms = np.linalg.norm(self.task.validation_inputs, axis=1)
        return np.asarray(norms <= MAX_INLIER_RATIO * np.quantile(norms, INLIER_QUANTILE))

    @cached_property
    def _sample_rows(self) -> InputRows:
        def select_rows() -> FloatArray:
            rows = self.task.validation_inputs[self._is_inlier, :-1]
            return np.ascontiguousarray(rows[:: -(-len(rows) // _LINEARIZATION_ROW_COUNT)])

        sample = self._cache.get_or_compute(("linearization_rows",), select_rows, is_retained=True)
        return InputRows(sample, sample[:, :0])

    def _evaluate_source(self, source: ModelSource) -> list[FloatArray]:
        key = source.key if self.task.has_schema_classes else f"{source.key}-merged"
        return evaluate_models(self.task, self._cache, key, self.adapt_models(source))

    def _get_source_terms(self, source: ModelSource) -> tuple[fusion.SellerFit, FloatArray]:
        key = "terms", source.key, source.is_linearized
        return self._get_or_compute(key, lambda: self._fit_source(source))

    def _fit_source(self, source: ModelSource) -> tuple[fusion.SellerFit, FloatArray]:
        task, free = self.task, (self.ensemble.fit, self.ensemble.logits)
        logits, class_counts = (
            self._evaluate_source(source),
            task.merge_classes(source.class_counts),
        )
        return fusion.fit_seller_models(*free, logits, class_counts, task.scorer.labels)

    def _rank_sources(self, sources: Iterable[ModelSource]) -> list[ModelSource]:
        return sorted(sources, key=lambda x: -self.get_source_fit(x).stack.loss_reduction)

    def _limit_hidden_units(self, sources: Sequence[ModelSource]) -> Sequence[ModelSource]:
        if self.task.model.kind != "mlp" or len(sources) <= _MAX_MLP_SOURCE_COUNT:
            return sources
        return [
            replace(source, is_linearized=rank >= _MAX_MLP_SOURCE_COUNT)
            for rank, source in enumerate(self._rank_sources(sources))
        ]

    @cached_property
    def _linear_fusion(self) -> "TaskFusion":
        models = tuple(model for model in self.task.free_models if model.spec.kind != "mlp")
        task = replace(self.task, model=ModelSpec("logistic_regression"), free_models=models)
        return TaskFusion(task, self._cache, is_case_control=self._is_case_control)

    def _estimate_distillation_loss(self, sources: Sequence[ModelSource], gain: float) -> float:
        linear, leaders = self._linear_fusion, self._rank_sources(sources)[:_LEADER_COUNT]
        terms = (linear._get_source_terms(replace(x, is_linearized=False))[1] for x in leaders)
        linear_gain = linear.score_terms(sum(terms, linear.free_terms))
        non_linear_gain = max(gain - max(linear_gain, self.task.free_gain), 0)
        ratio = len(self.task.scorer.class_slices) / self.task.model.hidden_units
        return (
            _CONSTANT_LOSS
            + min(_NON_LINEAR_LOSS_FACTOR * ratio, _MAX_NON_LINEAR_LOSS_SHARE) * non_linear_gain
            + _RANK_LOSS_FACTOR * max(math.log2(ratio), 0) ** 2
        )

    def _get_or_compute(self, key: CacheKey, compute: Callable[[], ValueT]) -> ValueT:
        """An MLP task shares its cache with `_linear_fusion`, so each key has the model's kind."""
        return self._cache.get_or_compute((self.task.model.kind, *key), compute)
