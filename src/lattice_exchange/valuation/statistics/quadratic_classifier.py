"""A Gaussian classifier in which each class has its own variance along a few axes."""

import math
from collections.abc import Sequence
from typing import NamedTuple, Self

import numpy as np
from scipy.linalg import eigh

from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.valuation.statistics.density import compute_whitening
from lattice_exchange.valuation.statistics.moments import measure_moments

RANKS = (0, 2, 8)
"""The numbers of such axes in the variants that estimates compare. Rank 0 is linear."""

# The largest eigenvalues of a sample's covariance are too large.
_EXCESS_VARIANCE_SHARE = 0.7
_ABSENT_CLASS_LOGIT = -1e9


class QuadraticClassifier(NamedTuple):
    """The first axis of each array is that of the classes.

    Attributes:
        weights: Shape (class_count, 1 + axis_count, dimension). With `biases`, they give a class's
            linear logit, and then a row's offsets from its mean along its axes.
        variances: Along those axes, relative to the shared covariance.
    """

    weights: FloatArray
    biases: FloatArray
    variances: FloatArray

    @classmethod
    def from_rows(
        cls, rows: FloatArray, labels: IntArray, class_counts: FloatArray, axis_count: int
    ) -> Self:
        """Fit `rows`. `class_counts` has the prior weight of each class."""
        moments, dimension = measure_moments(rows, labels, len(class_counts)), rows.shape[1]
        whitening = compute_whitening(moments)
        axis_count = min(axis_count, dimension)
        weights = np.zeros((len(class_counts), 1 + axis_count, dimension), np.float32)
        biases = np.zeros(weights.shape[:2], np.float32)
        variances = np.ones((len(class_counts), axis_count), np.float32)
        biases[:, 0] = _ABSENT_CLASS_LOGIT
        for label in np.flatnonzero(moments.counts):
            mean = moments.means[label] @ whitening
            weights[label, 0] = whitening @ mean
            biases[label, 0] = math.log(class_counts[label]) - mean @ mean / 2
            if axis_count:
                covariance = whitening.T @ moments.covariances[label] @ whitening
                subset = dimension - axis_count, dimension - 1
                values, axes = (x[..., ::-1] for x in eigh(covariance, subset_by_index=subset))
                variances[label] += _EXCESS_VARIANCE_SHARE * (values - 1).clip(min=0)
                weights[label, 1:], biases[label, 1:] = (whitening @ axes).T, -mean @ axes
        return cls(weights, biases, variances)

    def compute_logits(self, inputs: FloatArray, ranks: Sequence[int]) -> list[FloatArray]:
        """Return logits of shape (class_count, row_count) for each of `ranks`."""
        outputs = self.weights.reshape(-1, inputs.shape[1]) @ inputs.T
        outputs = outputs.reshape(*self.biases.shape, len(inputs))
        outputs += self.biases[..., None]
        squares = np.square(outputs[:, 1:], out=outputs[:, 1:])
        curvatures, logarithms = (1 - 1 / self.variances) / 2, np.log(self.variances) / 2
        return [
            outputs[:, 0]
            + (curvatures[:, None, :rank] @ squares[:, :rank])[:, 0]
            - logarithms[:, :rank].sum(axis=1, keepdims=True)
            for rank in ranks
        ]
