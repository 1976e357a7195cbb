"""Fits the shift of a ranking metric."""

from collections.abc import Sequence

import numpy as np

from calibration.design import RANKING_COVARIATES
from calibration.regression import LinearProblem, name_coefficients
from calibration.samples import Sample
from lattice_exchange.protocol.arrays import BoolArray, FloatArray
from lattice_exchange.protocol.specs import Metric
from lattice_exchange.valuation.estimation.constants import INTERCEPT, Coefficients, StageConstants
from lattice_exchange.valuation.estimation.prediction import predict_accuracies
from lattice_exchange.valuation.estimation.ranking_model import (
    build_ranking_terms,
    predict_ranking_score,
)

_STEP_COUNT = 4
_DIFFERENCE_STEP = 1e-3
_PENALTY = 0.02


def list_ranking_inputs(sample: Sample, constants: StageConstants) -> dict[str, dict[str, float]]:
    """Return the values that a shift is linear in, for each metric."""
    terms, centered = sample.restore_terms(), constants.center_covariates(sample.covariates)
    accuracies = predict_accuracies(constants, terms, sample.covariates)
    covariates = {name: centered[name] for name in (INTERCEPT, *RANKING_COVARIATES)}
    return {
        metric: covariates | build_ranking_terms(scores.scores, terms, accuracies)
        for metric, scores in sample.scores.items()
    }


class RankingFit:
    """The problem of one stage and `metric`, linearized around its solution."""

    def __init__(
        self,
        samples: Sequence[Sample],
        weights: FloatArray,
        metric: Metric,
        inputs: Sequence[dict[str, float]],
    ) -> None:
        """Take each sample's weight, and its entry for `metric` of `list_ranking_inputs`."""

        def predict_scores(shifts: FloatArray) -> FloatArray:
            scores = [
                predict_ranking_score(x.scores[metric].scores, x.terms.baseline_weight, shift)
                for x, shift in zip(samples, shifts, strict=True)
            ]
            return 100 * np.array(scores)

        self._columns = list(inputs[0])
        design = np.array([[values[name] for name in self._columns] for values in inputs])
        true_scores = 100 * np.array([sample.true_scores[metric][0] for sample in samples])
        shifts = zeros = np.zeros(len(samples))
        for _ in range(_STEP_COUNT):
            scores = predict_scores(shifts)
            slopes = (predict_scores(shifts + _DIFFERENCE_STEP) - scores) / _DIFFERENCE_STEP
            self._problem = LinearProblem(
                design,
                slopes[:, None, None],
                (true_scores - scores + slopes * shifts)[:, None],
                weights[:, None],
                zeros[:, None, None],
                zeros[:, None],
            )
            shifts = design @ list(self.fit_shift(zeros == 0).values())

    def fit_shift(self, is_training: BoolArray) -> Coefficients:
        """Return an entry of `StageConstants.ranking_shifts`, solved on the selected samples."""
        is_free = np.ones((1, len(self._columns)), bool)
        (values,) = self._problem.select_samples(is_training).fit_coefficients(is_free, _PENALTY)
        return name_coefficients(self._columns, values)
