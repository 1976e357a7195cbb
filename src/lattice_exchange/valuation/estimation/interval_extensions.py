"""Extends each end of an MLP quote's interval for a bias whose sign is known.

Only the reported intervals read the result, so it changes no predicted gain, search or price.
The factors are fitted: see journal/bugs/smaller-scale-lowers-mlp-quote.md and
journal/bugs/mlp-interval-misses-for-noisy-labels.md.
"""

import math
from functools import partial
from typing import NamedTuple

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.estimation.classifiers import Classifiers
from lattice_exchange.valuation.estimation.covariates import Covariates
from lattice_exchange.valuation.estimation.label_purity import measure_purity
from lattice_exchange.valuation.estimation.nonlinear_gain import get_validation_advantage
from lattice_exchange.valuation.market.mix import Mix
from lattice_exchange.valuation.result_cache import ResultCache
from lattice_exchange.valuation.statistics.moments import measure_moments
from lattice_exchange.valuation.statistics.sketch import clip_inputs
from lattice_exchange.valuation.tasks.task import PreparedTask

# The upper extension is full at the first variance ratio, and 0 from the second.
_VARIANCE_RATIOS = (0.5, 0.8)
_MIN_VARIANCE_RATIO = 0.01
# Multiplies the result of `_measure_shortfall`.
_SHORTFALL_FACTOR = 1.25
# Multiplies the score, and the share of the loss from wrong labels that the MLP can memorize.
_MEMORIZATION_FACTOR = 1.5
# Upper bounds on that share over `fitted_label_errors`, with label counts and with only a sketch.
_COUNTED_ERROR_FACTOR, _SKETCH_ERROR_FACTOR = 4.0, 15.0


class IntervalExtensions(NamedTuple):
    """The distance, in points, by which each end of the interval lies beyond the half-width."""

    lower: float = 0.0
    upper: float = 0.0


def estimate_interval_extensions(
    task: PreparedTask,
    mix: Mix,
    classifiers: Classifiers,
    covariates: Covariates,
    *,
    score: float,
    half_width: float,
    cache: ResultCache,
) -> IntervalExtensions:
    """Return the extensions for `score` and `half_width` in [0, 1]. Only stage `mlp` has any.

    The lower one is for wrong labels, which barely harm a surrogate but which an MLP memorizes.
    The upper one is for a seller with a smaller feature scale, whose variances are small for
    its sketch's privacy noise. It is proportional to label purity, so random labels get none.
    """
    if classifiers.stage != "mlp":
        return IntervalExtensions()
    ratios, scorer = _compute_variance_ratios(task, mix, cache), task.scorer
    row_purities = measure_purity(task, mix, classifiers.free_weights)[scorer.labels]
    # A smaller scale contracts the class means without any label error.
    mean_scale = np.average(np.sqrt(ratios), weights=mix.row_counts)
    purity = min(float(row_purities @ scorer.row_weights / mean_scale), 1.0)
    memorization = _MEMORIZATION_FACTOR * score * _estimate_memorized_share(mix, covariates, purity)
    scaled_share = float(mix.loss_shares @ np.interp(ratios, _VARIANCE_RATIOS, (1, 0)))
    shortfall = _measure_shortfall(task, cache, score) if scaled_share else 0.0
    return IntervalExtensions(
        lower=100 * (math.hypot(half_width, memorization) - half_width),
        upper=100 * _SHORTFALL_FACTOR * scaled_share * purity * shortfall,
    )


def _measure_shortfall(task: PreparedTask, cache: ResultCache, score: float) -> float:
    """Return the margin over `score` of the best model that reads no sketch, or 0."""
    quadratic_margin = get_validation_advantage(task, cache).compute_shortfall(score)
    return max(task.free_model.score / 100 - score, quadratic_margin)


def _estimate_memorized_share(mix: Mix, covariates: Covariates, purity: float) -> float:
    """A site's shift also lowers `purity`, so the sellers' own error rates bound the result."""
    factors = [
        _SKETCH_ERROR_FACTOR if profile.error_rates is None else _COUNTED_ERROR_FACTOR
        for profile in mix.profiles
    ]
    return min(
        covariates.capacity * (1 - purity),
        covariates.fitted_label_errors * float(np.average(factors, weights=mix.seller_masses)),
    ) * float(mix.loss_shares.sum())


def _compute_variance_ratios(task: PreparedTask, mix: Mix, cache: ResultCache) -> FloatArray:
    """Return each seller's within-class variance over the validation rows', capped at 1."""
    variances = cache.get_or_compute(
        ("clipped_validation_variances",), partial(_measure_clipped_variances, task)
    )
    ratios = [
        profile.variance_bound / max(float(profile.moments.shares @ variances), 1e-9)
        for profile in mix.profiles
    ]
    return np.asarray(np.clip(ratios, _MIN_VARIANCE_RATIO, 1))


def _measure_clipped_variances(task: PreparedTask) -> FloatArray:
    """Return each class's covariance trace, with the validation rows clipped as a table's are."""
    inputs = clip_inputs(task.validation_inputs[:, :-1])
    moments = measure_moments(
        inputs, task.validation_classes, len(task.class_groups), shrinkage_row_count=inputs.shape[1]
    )
    return np.asarray(np.einsum("cii->c", moments.covariances))
