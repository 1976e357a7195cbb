"""Fits the shift of a ranking metric."""

from collections.abc import Sequence

import numpy as np
from scipy.optimize import minimize

from calibration.regression import compute_absolute_loss, name_coefficients
from calibration.row_fit import INPUT_NAMES
from calibration.samples import Sample
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.protocol.specs import Metric
from lattice_exchange.valuation.estimation.constants import Coefficients
from lattice_exchange.valuation.estimation.ranking_model import (
    build_ranking_terms,
    convert_log_odds,
)

_DIFFERENCE_STEP = 1e-6
# In points, for a coefficient of 1 on a standardized input.
_COVARIATE_PENALTY, _TERM_PENALTY = 3.0, 0.3


class RankingFit:
    """The problem of one stage and `metric`."""

    def __init__(self, samples: Sequence[Sample], metric: Metric, row_means: FloatArray) -> None:
        """Take each sample's result of `average_rows`."""
        terms = (
            build_ranking_terms(
                metric, x.measurements[metric].scores, means, x.covariates.buyer_row_share
            )
            for x, means in zip(samples, row_means, strict=True)
        )
        *columns, inputs = zip(*terms, strict=True)
        fixed_parts, self._shifted_shares, self._log_odds = np.array(columns)
        self._targets = [sample.get_target_score(metric) for sample in samples] - fixed_parts
        self._names = list(inputs[0])
        self._terms = np.array([[values[name] for name in self._names] for values in inputs])

    def fit_shift(self, inputs: FloatArray, weights: FloatArray) -> Coefficients:
        """Return an entry of `StageConstants.ranking_shifts`. See `fit_settings`."""
        weights = weights / weights.sum()
        means = weights @ self._terms
        deviations = np.sqrt(weights @ (self._terms - means) ** 2) + 1e-3
        design = np.hstack([inputs, (self._terms - means) / deviations])
        counts = 1, len(INPUT_NAMES) - 1, len(means)
        penalties = np.repeat([0, _COVARIATE_PENALTY, _TERM_PENALTY], counts)

        def compute_objective(coefficients: FloatArray) -> tuple[float, FloatArray]:
            log_odds = self._log_odds + design @ coefficients
            scores, moved = (
                self._shifted_shares * convert_log_odds(log_odds + step)
                for step in (0, _DIFFERENCE_STEP)
            )
            losses, slopes = compute_absolute_loss(scores - self._targets)
            gradient = (weights * slopes * (moved - scores) / _DIFFERENCE_STEP) @ design
            loss = float(weights @ losses + penalties @ coefficients**2)
            return loss, gradient + 2 * penalties * coefficients

        result = minimize(compute_objective, 0 * penalties, jac=True, method="L-BFGS-B")
        result.x[-len(means) :] /= deviations
        result.x[0] -= result.x[-len(means) :] @ means
        return name_coefficients((*INPUT_NAMES, *self._names), result.x.round(5))
