"""The estimates of one task's weighted mixes. Their rows and gains are those of the whole task."""

from dataclasses import replace
from functools import cached_property

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.estimation.classifiers import (
    FINAL_STAGES,
    SCREENING_STAGES,
    ClassifierBuilder,
    Stage,
)
from lattice_exchange.valuation.estimation.constants import load_constants
from lattice_exchange.valuation.estimation.effects.label_purity import measure_purity
from lattice_exchange.valuation.estimation.estimator import (
    Estimate,
    Prediction,
    PriceLimit,
    build_estimate,
    build_price_limit,
    include_class_absence,
    predict_gain,
    score_baseline_rows,
)
from lattice_exchange.valuation.estimation.measurements import Measurements
from lattice_exchange.valuation.estimation.scores import score_rows
from lattice_exchange.valuation.estimation.task_sample import TaskSample
from lattice_exchange.valuation.market.mix import Mix
from lattice_exchange.valuation.result_cache import PrefixedCache, ResultCache
from lattice_exchange.valuation.tasks.task import PreparedTask


class MixEstimator:
    """Runs the estimator on `sample.task`. A cached result does not build that task."""

    def __init__(self, sample: TaskSample, cache: ResultCache) -> None:
        self._sample, self._kind = sample, sample.whole.model.kind
        self._cache = cache if sample.indices is None else PrefixedCache(cache, "sample")

    def get_price_limit(self, mix: Mix) -> PriceLimit:
        """Return those fields of `get_screening_estimate`, which cost less without its interval."""

        def compute_limit() -> PriceLimit:
            prediction = self._predict_gain(mix, SCREENING_STAGES[self._kind], has_interval=False)
            return build_price_limit(prediction, load_constants())

        return self._cache.get_or_compute(("price_limit", mix.key), compute_limit, is_retained=True)

    def get_screening_estimate(self, mix: Mix) -> Estimate:
        """Return the estimate that reads no unproven release."""

        def compute_estimate() -> Estimate:
            prediction = self._predict_gain(mix, SCREENING_STAGES[self._kind])
            estimate = build_estimate(self._task, mix, prediction, load_constants(), self._cache)
            limit = PriceLimit(estimate.predicted_gain, estimate.cap_gain)
            self._cache.get_or_compute(("price_limit", mix.key), lambda: limit, is_retained=True)
            return self._expand_rows(estimate)

        return self._cache.get_or_compute(("screening_estimate", mix.key), compute_estimate)

    def compute_final_estimate(self, mix: Mix) -> Estimate:
        """Return the estimate that a quote states, before the corrections for unproven rows."""
        task, constants, cache = self._task, load_constants(), self._cache
        classifiers = self._classifiers.build_classifiers(mix, FINAL_STAGES[self._kind])
        prediction = predict_gain(task, mix, classifiers, constants, cache)
        estimate = build_estimate(task, mix, prediction, constants, cache)
        estimate = include_class_absence(task, mix, classifiers, estimate, constants, cache)
        return self._expand_rows(estimate)

    def measure_mix(self, mix: Mix) -> Measurements:
        """Return the measurements of `compute_final_estimate`."""
        return self._predict_gain(mix, FINAL_STAGES[self._kind]).measurements

    def get_teacher_gain(self, mix: Mix) -> float:
        """Return a proxy for the screening gain, which trains no surrogate."""
        return self._cache.get_or_compute(
            ("teacher_gain", mix.key),
            lambda: self._classifiers.score_teachers(mix) - self._task.baseline_score,
            is_retained=True,
        )

    def get_surrogate_score(self, mix: Mix) -> float:
        """Return the screening surrogate's score in points, without any correction."""

        def compute_score() -> float:
            classifiers = self._classifiers.build_classifiers(mix, SCREENING_STAGES[self._kind])
            values = score_rows(self._task.scorer, classifiers.log_probabilities["surrogate"])
            return 100 * float(values @ self._task.scorer.row_weights)

        key = "surrogate_score", mix.key
        return self._cache.get_or_compute(key, compute_score, is_retained=True)

    def get_purity(self, mix: Mix) -> float:
        """Return the mean of `measure_purity` over the sellers' rows."""

        def compute_purity() -> float:
            purity = measure_purity(self._task, mix, self._classifiers.free_weights)
            counts = self._task.merge_classes(mix.class_row_counts.sum(axis=0))
            return float(np.average(purity, weights=counts))

        return self._cache.get_or_compute(("purity", mix.key), compute_purity, is_retained=True)

    @property
    def _task(self) -> PreparedTask:
        return self._sample.task

    @cached_property
    def _classifiers(self) -> ClassifierBuilder:
        return ClassifierBuilder(self._task, self._cache)

    def _predict_gain(self, mix: Mix, stage: Stage, *, has_interval: bool = True) -> Prediction:
        classifiers, constants = self._classifiers.build_classifiers(mix, stage), load_constants()
        return predict_gain(
            self._task, mix, classifiers, constants, self._cache, has_interval=has_interval
        )

    def _expand_rows(self, estimate: Estimate) -> Estimate:
        """Add the sampled rows' changes over the baseline to the baseline's values on all rows."""
        if self._sample.indices is None:
            return estimate
        values, accuracies = (
            whole + self._sample.expand_changes(predicted - sampled)
            for predicted, sampled, whole in zip(
                (estimate.row_values, estimate.row_accuracies), *self._baseline_rows, strict=True
            )
        )
        return replace(estimate, row_values=values, row_accuracies=accuracies)

    @cached_property
    def _baseline_rows(self) -> list[tuple[FloatArray, FloatArray]]:
        """The baseline's values and accuracies, on the sample and then on all rows."""
        return [
            (
                np.mean([*map(x.scorer.score_rows, x.baseline_probabilities)], 0),
                score_baseline_rows(x),
            )
            for x in (self._task, self._sample.whole)
        ]
