"""Fits one stage's constants on all sources, and again with each fold of sources left out."""

import functools
from collections.abc import Sequence
from dataclasses import dataclass
from typing import get_args

import numpy as np
from msgspec.structs import replace

from calibration.corpus.catalogue import get_source, is_real
from calibration.interval_fit import INTERVAL_COVARIATES, IntervalData, fit_interval
from calibration.parallel import map_in_parallel
from calibration.ranking_fit import RankingFit
from calibration.row_fit import INPUT_NAMES, fit_settings, stack_samples
from calibration.samples import Sample
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.protocol.specs import Metric
from lattice_exchange.valuation.estimation.constants import (
    CovariateRange,
    SettingsNetwork,
    StageConstants,
)
from lattice_exchange.valuation.estimation.covariates import Covariates
from lattice_exchange.valuation.estimation.prediction import Prediction, predict_score
from lattice_exchange.valuation.estimation.scores import RANKING_METRICS

Fold = tuple[str, ...]
"""The sources that one fit leaves out. The empty fold gives the constants that ship."""

# A validated range excludes this share of the samples at each end.
_RANGE_TAIL = 0.003
_MIN_DEVIATION = 0.01
_REAL_WEIGHT, _NON_STANDARD_WEIGHT, _VARIED_WEIGHT = 1.3, 0.5, 0.4
# Mixes of dozens of sellers are costly to train, so the corpus has few.
_DOZENS_WEIGHT = 3.0


@dataclass(frozen=True)
class StageFit:
    """One stage's results.

    Attributes:
        predictions: For each of `samples`, from the constants that left its source out.
    """

    samples: Sequence[Sample]
    constants: dict[Fold, StageConstants]
    predictions: list[dict[Metric, Prediction]]

    def get_left_out_constants(self, sample: Sample) -> StageConstants:
        """Return the constants that were fitted without the source of `sample`."""
        source = get_source(sample.market_name)
        return next(constants for fold, constants in self.constants.items() if source in fold)


def fit_stage(samples: Sequence[Sample], folds: Sequence[Fold]) -> StageFit:
    """Fit the row model, and then the shifts and intervals to its results on left-out sources."""
    fitter, fit = _StageFitter(samples), StageFit(samples, {}, [])
    results = map_in_parallel(fitter.fit_row_model, folds)
    fit.constants.update(zip(folds, results, strict=True))
    row_means = np.array([_predict_row_means(x, fit.get_left_out_constants(x)) for x in samples])
    problems = {metric: RankingFit(samples, metric, row_means) for metric in RANKING_METRICS}
    results = map_in_parallel(functools.partial(fitter.add_shifts, fit, problems), folds)
    fit.constants.update(zip(folds, results, strict=True))
    for sample, means in zip(samples, row_means, strict=True):
        fit.predictions.append(_predict_metrics(sample, fit.get_left_out_constants(sample), means))
    errors = {metric: fitter.collect_errors(fit, metric) for metric in get_args(Metric)}
    results = map_in_parallel(functools.partial(fitter.add_intervals, fit, errors), folds)
    fit.constants.update(zip(folds, results, strict=True))
    return fit


class _StageFitter:
    """Each step of one fold's fit."""

    def __init__(self, samples: Sequence[Sample]) -> None:
        self._samples, self._rows = samples, stack_samples([sample.rows for sample in samples])
        self._sources = np.array([get_source(sample.market_name) for sample in samples])
        _, indices, counts = np.unique(self._sources, return_inverse=True, return_counts=True)
        self._source_indices = indices
        # A source's samples are correlated, so their weight grows more slowly than their count.
        self._weights = counts[indices] ** -0.5 * [
            _REAL_WEIGHT ** is_real(x.market_name)
            * _DOZENS_WEIGHT**x.has_dozens
            * _VARIED_WEIGHT**x.is_varied
            for x in samples
        ]

    def fit_row_model(self, fold: Fold) -> StageConstants:
        weights = self._get_estimate_weights(fold)
        covariates = np.array([sample.covariates for sample in self._samples])[weights > 0]
        lower, upper = np.quantile(covariates, [_RANGE_TAIL, 1 - _RANGE_TAIL], axis=0)
        deviations = np.maximum(covariates.clip(lower, upper).std(axis=0), _MIN_DEVIATION)
        rows = np.transpose([lower, covariates.mean(axis=0), upper, deviations]).round(4).tolist()
        ranges = dict(zip(Covariates._fields, map(CovariateRange._make, rows), strict=True))
        constants = StageConstants(ranges, SettingsNetwork({}, {}), {}, {})
        metrics: list[Metric] = ["accuracy", "balanced_accuracy"]
        true_scores = np.float32(
            [[x.true_scores[key][0] for key in metrics] for x in self._samples]
        )
        network = fit_settings(self._rows, true_scores, self._build_inputs(constants), weights)
        return replace(constants, settings=network)

    def add_shifts(
        self, fit: StageFit, problems: dict[Metric, RankingFit], fold: Fold
    ) -> StageConstants:
        inputs, weights = self._build_inputs(fit.constants[fold]), self._get_estimate_weights(fold)
        shifts = {metric: x.fit_shift(inputs, weights) for metric, x in problems.items()}
        return replace(fit.constants[fold], ranking_shifts=shifts)

    def collect_errors(self, fit: StageFit, metric: Metric) -> IntervalData:
        predictions = [by_metric[metric] for by_metric in fit.predictions]
        pairs = zip(self._samples, predictions, strict=True)
        return IntervalData(
            np.array([prediction.error_sources for prediction in predictions]),
            np.array(
                [[x.standard_scores[key] for key in INTERVAL_COVARIATES] for x in predictions]
            ),
            np.abs([sample.compute_error(metric, x.score) / x.widening for sample, x in pairs]),
            self._source_indices,
            self._weights,
        )

    def add_intervals(
        self, fit: StageFit, errors: dict[Metric, IntervalData], fold: Fold
    ) -> StageConstants:
        is_training = ~np.isin(self._sources, fold)
        intervals = {
            metric: fit_interval(IntervalData(*(column[is_training] for column in data)))
            for metric, data in errors.items()
        }
        return replace(fit.constants[fold], intervals=intervals)

    def _get_estimate_weights(self, fold: Fold) -> FloatArray:
        factors = [1 if sample.is_standard else _NON_STANDARD_WEIGHT for sample in self._samples]
        return self._weights * factors * ~np.isin(self._sources, fold)

    def _build_inputs(self, constants: StageConstants) -> FloatArray:
        scores = (constants.standardize_covariates(sample.covariates) for sample in self._samples)
        return np.array([[values[name] for name in INPUT_NAMES] for values in scores])


def _predict_row_means(sample: Sample, constants: StageConstants) -> FloatArray:
    standard_scores = constants.standardize_covariates(sample.covariates)
    return sample.rows.predict_row_means(constants.settings.compute_settings(standard_scores))


def _predict_metrics(
    sample: Sample, constants: StageConstants, row_means: FloatArray
) -> dict[Metric, Prediction]:
    return {
        metric: predict_score(
            constants,
            metric,
            row_means,
            scores=scores,
            covariates=sample.covariates,
            noise=sample.noise[metric],
        )
        for metric, scores in sample.scores.items()
    }
