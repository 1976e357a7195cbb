"""Fits one stage's constants on all sources, and again with each source left out."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import get_args

import numpy as np
from msgspec.structs import replace

from calibration.corpus.catalogue import get_source, is_real
from calibration.design import INTERVAL_COVARIATES
from calibration.interval_fit import IntervalData, fit_interval
from calibration.parallel import map_in_parallel
from calibration.ranking_fit import RankingFit, list_ranking_inputs
from calibration.row_fit import RowModelFit
from calibration.samples import Sample
from lattice_exchange.protocol.arrays import BoolArray, FloatArray
from lattice_exchange.protocol.specs import Metric
from lattice_exchange.valuation.estimation.constants import CovariateRange, StageConstants
from lattice_exchange.valuation.estimation.covariates import Covariates
from lattice_exchange.valuation.estimation.prediction import (
    Prediction,
    predict_accuracies,
    predict_score,
)
from lattice_exchange.valuation.estimation.ranking_model import RANKING_METRICS

NO_SOURCE = ""
# A validated range excludes this share of the samples at each end.
_RANGE_TAIL = 0.003
_REAL_WEIGHT, _NON_STANDARD_WEIGHT = 1.3, 0.3


@dataclass(frozen=True)
class StageFit:
    """One stage's results.

    Attributes:
        constants: By the source that was left out. `NO_SOURCE` has the constants that ship.
        predictions: For each of `samples`, from the constants that left its source out.
    """

    samples: Sequence[Sample]
    constants: dict[str, StageConstants]
    predictions: list[dict[Metric, Prediction]]


def fit_stage(samples: Sequence[Sample]) -> StageFit:
    """Fit the estimate, and then the intervals to its errors on left-out sources."""
    sources = np.array([get_source(sample.market_name) for sample in samples])
    names, indices, counts = np.unique(sources, return_inverse=True, return_counts=True)
    # A source's samples are correlated, so their total weight grows more slowly than their count.
    weights = counts[indices] ** -0.5 * [_REAL_WEIGHT ** is_real(x.market_name) for x in samples]
    left_out_names = [NO_SOURCE, *names.tolist()]
    estimates = _fit_estimates(samples, weights, [sources != name for name in left_out_names])
    constants = dict(zip(left_out_names, estimates, strict=True))
    predictions = map_in_parallel(
        lambda sample: predict_sample(sample, constants[get_source(sample.market_name)]), samples
    )
    for metric in get_args(Metric):
        rows = [
            (
                prediction[metric].error_sources,
                [prediction[metric].centered_covariates[name] for name in INTERVAL_COVARIATES],
                prediction[metric].score - sample.true_scores[metric][0],
                sample.baseline_variances[metric],
                sample.scores[metric].scores["baseline"] - sample.true_scores[metric][1],
            )
            for sample, prediction in zip(samples, predictions, strict=True)
        ]
        columns = [*map(np.array, zip(*rows, strict=True)), weights]
        for name, stage in constants.items():
            data = IntervalData(*(column[sources != name] for column in columns))
            stage.intervals[metric] = fit_interval(data)
    return StageFit(samples, constants, predictions)


def predict_sample(sample: Sample, constants: StageConstants) -> dict[Metric, Prediction]:
    """Predict every metric of `sample` as the exchange would."""
    terms, covariates = sample.restore_terms(), sample.covariates
    accuracies = predict_accuracies(constants, terms, covariates)
    return {
        metric: predict_score(
            constants,
            sample.build_scorer(metric),
            accuracies,
            terms=terms,
            scores=scores,
            covariates=covariates,
        )
        for metric, scores in sample.scores.items()
    }


def _fit_estimates(
    samples: Sequence[Sample], weights: FloatArray, training_masks: Sequence[BoolArray]
) -> list[StageConstants]:
    """Return constants without intervals for each of `training_masks`."""
    weights = weights * [1 if sample.is_standard else _NON_STANDARD_WEIGHT for sample in samples]
    weights /= weights.mean()
    covariates = np.array([sample.covariates for sample in samples])
    means = covariates.mean(axis=0).round(4).tolist()

    def measure_ranges(is_training: BoolArray) -> dict[str, CovariateRange]:
        bounds = np.quantile(covariates[is_training], [_RANGE_TAIL, 1 - _RANGE_TAIL], axis=0)
        lower, upper = bounds.round(4).tolist()
        return dict(zip(Covariates._fields, map(CovariateRange, lower, means, upper), strict=True))

    is_any = np.ones(len(samples), bool)
    complete = StageConstants(measure_ranges(is_any), {}, {}, {})
    row_fit = RowModelFit(samples, weights, complete)
    complete = replace(complete, settings=row_fit.fit_settings(is_any))
    inputs = map_in_parallel(lambda sample: list_ranking_inputs(sample, complete), samples)
    ranking_fits = {
        metric: RankingFit(samples, weights, metric, [values[metric] for values in inputs])
        for metric in RANKING_METRICS
    }

    def fit_estimate(is_training: BoolArray) -> StageConstants:
        shifts = {metric: fit.fit_shift(is_training) for metric, fit in ranking_fits.items()}
        return StageConstants(
            measure_ranges(is_training), row_fit.fit_settings(is_training), shifts, {}
        )

    return map_in_parallel(fit_estimate, training_masks)
