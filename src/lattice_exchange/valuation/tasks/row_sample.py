"""A weighted sample of a table, which thins the easy rows of its large classes.

It is local case-control sampling (Fithian and Hastie, 2014) with inverse weights, so a weighted
loss on the sample estimates the table's without bias. Its size follows the table's information.
"""

from typing import NamedTuple

import numpy as np

from lattice_exchange.models.evaluation import evaluate_network
from lattice_exchange.models.logistic import LogisticTrainer
from lattice_exchange.models.network import Architecture, compute_softmax
from lattice_exchange.models.principal_axes import PrincipalAxes
from lattice_exchange.protocol.arrays import FloatArray, IntArray

# At least this many rows of each class are drawn uniformly.
_CLASS_ROW_COUNT = 8_192
# A row is always kept if the first model gives the other classes this probability.
_MIN_HARD_ERROR = 1 / 64
_L2_PENALTY, _LOSS_TOLERANCE = 100.0, 1e-3
# A larger sample would not repay its copy.
_MAX_KEPT_SHARE = 0.6


class RowSample(NamedTuple):
    """Rows of a table, their increasing `indices` in it, and their inverse probabilities."""

    features: FloatArray
    targets: IntArray
    indices: IntArray
    weights: FloatArray

    def select_prefix(self, targets: IntArray) -> "RowSample":
        """Return the sample of the table's first rows, which have these `targets`."""
        count = int(self.indices.searchsorted(len(targets)))
        indices = self.indices[:count]
        return RowSample(self.features[:count], targets[indices], indices, self.weights[:count])


def draw_informative_rows(
    features: FloatArray, targets: IntArray, axes: PrincipalAxes
) -> RowSample:
    """Return a deterministic sample, which is the whole table unless most of its rows are easy."""
    counts, row_count = np.bincount(targets), len(targets)
    class_shares = np.minimum(_CLASS_ROW_COUNT / counts, 1)
    probabilities, draws = class_shares[targets], np.random.default_rng(0).random(row_count)
    if probabilities.mean() < _MAX_KEPT_SHARE:
        indices = np.flatnonzero(draws < probabilities)
        trainer = LogisticTrainer(features[indices], targets[indices], len(counts), axes)
        weights = trainer.approach_minimum(_L2_PENALTY, loss_tolerance=_LOSS_TOLERANCE)
        weights[:, -1] -= np.log(class_shares)
        architecture = Architecture(features.shape[1], 0, len(counts))
        logits = evaluate_network(architecture, weights.T.ravel(), features)
        errors = 1 - compute_softmax(logits)[targets, np.arange(row_count)]
        probabilities = np.clip(errors / _MIN_HARD_ERROR, probabilities, 1)
    if probabilities.mean() >= _MAX_KEPT_SHARE:
        return RowSample(features, targets, np.arange(row_count), np.ones(row_count, np.float32))
    # The first model has fitted its rows, so the same draws would favor rows that look easy.
    indices = np.flatnonzero(np.random.default_rng(1).random(row_count) < probabilities)
    inverses = (1 / probabilities[indices]).astype(np.float32)
    return RowSample(features[indices], targets[indices], indices, inverses)
