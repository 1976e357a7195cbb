"""The difference between real training's score and the surrogate's, as a weighted sum of terms."""

import functools

import msgspec
import numpy as np

from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.estimation.covariate_network import (
    INTERCEPT,
    CovariateRange,
    evaluate_network,
    standardize_values,
)
from lattice_exchange.valuation.estimation.model_inputs import ScoreInputs


class ScoreModel(msgspec.Struct, frozen=True, forbid_unknown_fields=True, dict=True):
    """The result of `calibration.score_fit`: a network from the covariates to the terms' weights.

    Attributes:
        inputs: For `INTERCEPT` and each covariate, its weight in each hidden unit.
        outputs: For each term, a bias and each hidden unit's weight.
    """

    covariates: dict[str, CovariateRange]
    inputs: dict[str, list[float]]
    outputs: dict[str, list[float]]

    def predict_score(self, inputs: ScoreInputs) -> float:
        """Return the median of real training's score, in [0, 1]."""
        ranges, first_layer, second_layer = self._matrices
        values = np.array([inputs.covariates[name] for name in self.covariates], float)
        scores = np.append(standardize_values(values, ranges), 1)
        weights = evaluate_network(scores, first_layer, second_layer)
        change = float(weights @ [inputs.terms[name] for name in self.outputs])
        return min(max(inputs.initial_score + change, 0.0), 1.0)

    @functools.cached_property
    def _matrices(self) -> tuple[FloatArray, FloatArray, FloatArray]:
        return (
            np.array(list(self.covariates.values()), float),
            np.array([self.inputs[name] for name in (*self.covariates, INTERCEPT)]),
            np.transpose(list(self.outputs.values())),
        )
