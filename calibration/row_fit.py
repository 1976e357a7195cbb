"""Fits the row model's settings by damped Gauss-Newton steps."""

from collections.abc import Sequence

import numpy as np

from calibration.design import DESIGNS
from calibration.parallel import map_in_parallel
from calibration.regression import LinearProblem, name_coefficients
from calibration.samples import Sample
from lattice_exchange.protocol.arrays import BoolArray, FloatArray
from lattice_exchange.protocol.specs import Metric
from lattice_exchange.valuation.estimation.constants import INTERCEPT, Coefficients, StageConstants
from lattice_exchange.valuation.estimation.row_model import (
    list_setting_names,
    predict_row_accuracies,
)

# Balanced accuracy has twice the error target.
_METRIC_WEIGHTS: dict[Metric, float] = {"accuracy": 1.0, "balanced_accuracy": 0.5}
# The weight of the rows' mean log loss, in points. It identifies settings that scores alone do not.
_ROW_LOSS_WEIGHT = 10.0
_DIFFERENCE_STEP = 2e-3
_STEP_COUNT = 5
_STEP_SHARE, _MAX_STEP = 0.85, 0.7
_PENALTY = 0.03


class RowModelFit:
    """The problem of one stage's `samples`, linearized around its solution."""

    def __init__(
        self, samples: Sequence[Sample], weights: FloatArray, ranges: StageConstants
    ) -> None:
        """Take a weight for each sample, and constants of which only the covariates are set."""
        design, names = DESIGNS[samples[0].stage], list_setting_names(samples[0].stage)
        self._initial_settings = {name: design.initial_settings.get(name, 0.0) for name in names}
        self._columns = (INTERCEPT, *design.covariates)
        self._is_free = np.array(
            [
                [x == INTERCEPT or name in design.varying_settings for x in self._columns]
                for name in names
            ]
        )
        centered = (ranges.center_covariates(sample.covariates) for sample in samples)
        covariates = np.array([[values[name] for name in self._columns] for values in centered])
        offsets = np.zeros((len(samples), len(names)))
        for _ in range(_STEP_COUNT):
            entries = map_in_parallel(
                lambda index: _linearize_sample(
                    samples[index], self._initial_settings, offsets[index]
                ),
                range(len(samples)),
            )
            jacobians, targets, hessians, linear_terms = map(np.array, zip(*entries, strict=True))
            self.problem = LinearProblem(
                covariates,
                jacobians,
                targets,
                np.outer(weights, list(_METRIC_WEIGHTS.values())),
                hessians * weights[:, None, None],
                linear_terms * weights[:, None],
            )
            solution = covariates @ self.problem.fit_coefficients(self._is_free, _PENALTY).T
            offsets[:] += _STEP_SHARE * np.clip(solution - offsets, -_MAX_STEP, _MAX_STEP)

    def fit_settings(self, is_training: BoolArray) -> dict[str, Coefficients]:
        """Return `StageConstants.settings`, solved on the selected samples alone."""
        matrix = self.problem.select_samples(is_training).fit_coefficients(self._is_free, _PENALTY)
        matrix[:, 0] += list(self._initial_settings.values())
        return {
            name: name_coefficients(np.compress(is_free, self._columns), values[is_free])
            for name, values, is_free in zip(
                self._initial_settings, matrix, self._is_free, strict=True
            )
        }


def _linearize_sample(
    sample: Sample, initial_settings: dict[str, float], offsets: FloatArray
) -> Sequence[FloatArray]:
    """Return one sample's entries of `LinearProblem`, around `initial_settings` plus `offsets`.

    They are its Jacobian, targets, Hessian and linear term, all in terms of the offsets.
    """
    terms = sample.restore_terms()
    point = offsets + list(initial_settings.values())
    accuracies, *perturbed = (
        predict_row_accuracies(terms, dict(zip(initial_settings, values.tolist(), strict=True)))
        for values in (point, *(point + _DIFFERENCE_STEP * np.eye(len(point))))
    )
    derivatives = (np.array(perturbed) - accuracies) / _DIFFERENCE_STEP
    residuals = sample.true_accuracies - accuracies + offsets.astype(np.float32) @ derivatives
    weights = 100 * np.array(
        [sample.build_scorer(metric).row_weights for metric in _METRIC_WEIGHTS]
    )
    variances = np.abs(accuracies * (1 - accuracies)) + 0.1
    weighted = derivatives * (_ROW_LOSS_WEIGHT / len(variances) / variances)
    return (
        weights @ derivatives.T,
        weights @ residuals,
        weighted @ derivatives.T,
        weighted @ residuals,
    )
