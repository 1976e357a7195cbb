"""Fits one stage's constants on all sources, and again with each fold of sources left out."""

from collections.abc import Mapping, Sequence
from typing import get_args

import numpy as np
from msgspec.structs import replace

from calibration.corpus.catalogue import get_source, is_real
from calibration.parallel import map_in_parallel
from calibration.ranking_fit import RankingFit
from calibration.regression import measure_ranges
from calibration.requests import MIN_DOZENS_SIZE
from calibration.row_fit import INPUT_NAMES, fit_settings, stack_samples
from calibration.samples import Sample
from calibration.simulate import EvidenceLevel
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.protocol.specs import Metric
from lattice_exchange.valuation.estimation.constants import (
    SettingsNetwork,
    StageConstants,
)
from lattice_exchange.valuation.estimation.covariates import Covariates
from lattice_exchange.valuation.estimation.scores import RANKING_METRICS

Fold = tuple[str, ...]
"""The sources that one fit leaves out. The empty fold gives the constants that ship."""

# A validated range excludes this share of the samples at each end.
_RANGE_TAIL = 0.003
_REAL_WEIGHT, _NON_STANDARD_WEIGHT, _VARIED_WEIGHT = 1.3, 0.5, 0.4
# Mixes of dozens of sellers are costly to train, so the corpus has few.
_DOZENS_WEIGHT = 3.0


def fit_stage(samples: Sequence[Sample], folds: Sequence[Fold]) -> dict[Fold, StageConstants]:
    """Fit the row model, then the ranking metrics' shifts to its results on left-out sources."""
    samples = [
        sample
        for sample in samples
        if sample.key.state in get_args(EvidenceLevel)
        and len(sample.measurements) == len(get_args(Metric))
    ]
    fitter = _StageFitter(samples)
    constants = dict(zip(folds, map_in_parallel(fitter.fit_row_model, folds), strict=True))
    row_means = np.array([x.predict_row_means(select_left_out(constants, x)) for x in samples])
    problems = {metric: RankingFit(samples, metric, row_means) for metric in RANKING_METRICS}
    results = map_in_parallel(lambda x: fitter.add_shifts(constants[x], problems, x), folds)
    return dict(zip(folds, results, strict=True))


def select_left_out(constants: Mapping[Fold, StageConstants], sample: Sample) -> StageConstants:
    """Return those of `constants` that were fitted without the source of `sample`."""
    source = get_source(sample.key.market_name)
    return next(value for fold, value in constants.items() if source in fold)


class _StageFitter:
    """Each step of one fold's fit."""

    def __init__(self, samples: Sequence[Sample]) -> None:
        self._samples, self._rows = samples, stack_samples([sample.rows for sample in samples])
        self._sources = np.array([get_source(sample.key.market_name) for sample in samples])
        _, indices, counts = np.unique(self._sources, return_inverse=True, return_counts=True)
        self._source_indices = indices
        # A source's samples are correlated, so their weight grows more slowly than their count.
        self._weights = counts[indices] ** -0.5 * [
            _REAL_WEIGHT ** is_real(x.key.market_name)
            * _DOZENS_WEIGHT ** (len(x.key.seller_ids) >= MIN_DOZENS_SIZE)
            * _VARIED_WEIGHT**x.key.is_varied
            for x in samples
        ]

    def fit_row_model(self, fold: Fold) -> StageConstants:
        weights = self._get_estimate_weights(fold)
        covariates = np.array([sample.covariates for sample in self._samples])[weights > 0]
        ranges = measure_ranges(Covariates._fields, covariates, _RANGE_TAIL)
        constants = StageConstants(ranges, SettingsNetwork({}, {}), {})
        metrics: list[Metric] = ["accuracy", "balanced_accuracy"]
        true_scores = np.float32(
            [[x.get_target_score(key) for key in metrics] for x in self._samples]
        )
        network = fit_settings(self._rows, true_scores, self._build_inputs(constants), weights)
        return replace(constants, settings=network)

    def add_shifts(
        self, constants: StageConstants, problems: dict[Metric, RankingFit], fold: Fold
    ) -> StageConstants:
        inputs, weights = self._build_inputs(constants), self._get_estimate_weights(fold)
        shifts = {metric: x.fit_shift(inputs, weights) for metric, x in problems.items()}
        return replace(constants, ranking_shifts=shifts)

    def _get_estimate_weights(self, fold: Fold) -> FloatArray:
        factors = [
            1 if sample.key.is_standard else _NON_STANDARD_WEIGHT for sample in self._samples
        ]
        return self._weights * factors * ~np.isin(self._sources, fold)

    def _build_inputs(self, constants: StageConstants) -> FloatArray:
        scores = (constants.standardize_covariates(sample.covariates) for sample in self._samples)
        return np.array([[values[name] for name in INPUT_NAMES] for values in scores])
