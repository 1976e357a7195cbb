"""Stacked generalization (Wolpert, 1992): the weighted sum of logits with the least log loss."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from lattice_exchange.models.network import compute_softmax_pair
from lattice_exchange.protocol.arrays import FloatArray, IntArray

# Precisions of the normal priors around zero. They matter for a class with a few rows.
_WEIGHT_PENALTY, _INTERCEPT_PENALTY = 5.0, 5.0
_MAX_ROW_COUNT = 8_192
_MAX_EVALUATION_COUNT = 30
# A Newton decrement below this, in nats, is within the sampling error of one parameter.
_TOLERANCE = 0.5


@dataclass(frozen=True)
class Stack:
    """The weights of some sources of logits, and an intercept for each class.

    Attributes:
        loss_reduction: Of the summed log loss, in nats.
        weight_freedom: The effective number of fitted weights, divided by the rows of the fit.
        intercept_freedom: The same for the intercepts.
    """

    weights: FloatArray
    intercepts: FloatArray
    loss_reduction: float
    weight_freedom: float
    intercept_freedom: float

    def combine_sources(self, sources: Sequence[FloatArray]) -> FloatArray:
        """Return the weighted sum of `sources`, plus the intercepts."""
        return _combine_sources(self.weights, self.intercepts, np.asarray(sources))


def fit_stack(offsets: FloatArray, sources: Sequence[FloatArray], labels: IntArray) -> Stack:
    """Fit `offsets + stack.combine_sources(sources)` by Newton's method with step halving.

    Args:
        offsets: Shape (class_count, row_count), as each of `sources` has.
        labels: In increasing order, so that a regular subsample is stratified.
    """
    rows = slice(None, None, -(-len(labels) // _MAX_ROW_COUNT))
    offsets, labels = offsets[:, rows], labels[rows]
    stacked = np.stack([source[:, rows] for source in sources])
    source_count, class_count, row_count = stacked.shape
    penalties = np.repeat([_WEIGHT_PENALTY, _INTERCEPT_PENALTY], [source_count, class_count])
    point = step = np.zeros(len(penalties))
    losses: list[float] = []
    for _ in range(_MAX_EVALUATION_COUNT):
        weights, intercepts = np.split((trial := point - step).astype(np.float32), [source_count])
        logits = offsets + _combine_sources(weights, intercepts, stacked)
        probabilities, log_probabilities = compute_softmax_pair(logits)
        loss = penalties @ trial**2 / 2 - log_probabilities[labels, np.arange(row_count)].sum()
        if losses and not loss < losses[-1]:
            step = step / 2
            continue
        point, losses = trial, [*losses, float(loss)]
        gradient, hessian = _differentiate_loss(stacked, probabilities, labels)
        gradient += penalties * point
        # The relative term exceeds float32's rounding, which could make the matrix indefinite.
        inverse = np.linalg.inv(hessian + np.diag(penalties + 1e-5 * hessian.diagonal()))
        step = inverse @ gradient
        if gradient @ step < _TOLERANCE:
            break
    freedoms = (1 - penalties * inverse.diagonal()) / row_count
    return Stack(
        weights=point[:source_count].astype(np.float32),
        intercepts=point[source_count:].astype(np.float32),
        loss_reduction=losses[0] - losses[-1],
        weight_freedom=float(freedoms[:source_count].sum()),
        intercept_freedom=float(freedoms[source_count:].sum()),
    )


def _combine_sources(
    weights: FloatArray, intercepts: FloatArray, sources: FloatArray
) -> FloatArray:
    logits: FloatArray = (weights @ sources.reshape(len(sources), -1)).reshape(sources.shape[1:])
    logits += intercepts[:, None]
    return logits


def _differentiate_loss(
    sources: FloatArray, probabilities: FloatArray, labels: IntArray
) -> tuple[FloatArray, FloatArray]:
    """Return the gradient and the Hessian of the summed log loss, with the weights first."""
    source_count, class_count, row_count = sources.shape
    centered = sources - np.einsum("skn,kn->sn", sources, probabilities)[:, None]
    weighted = centered * probabilities
    expected_counts = probabilities.sum(axis=1)
    gradient = np.empty(source_count + class_count)
    gradient[:source_count] = -centered[:, labels, np.arange(row_count)].sum(axis=1)
    gradient[source_count:] = expected_counts - np.bincount(labels, minlength=class_count)
    hessian = np.empty((len(gradient), len(gradient)))
    first, last = slice(source_count), slice(source_count, None)
    hessian[first, first] = (
        weighted.reshape(source_count, -1) @ centered.reshape(source_count, -1).T
    )
    hessian[first, last] = weighted.sum(axis=2)
    hessian[last, first] = hessian[first, last].T
    hessian[last, last] = np.diag(expected_counts) - probabilities @ probabilities.T
    return gradient, hessian
