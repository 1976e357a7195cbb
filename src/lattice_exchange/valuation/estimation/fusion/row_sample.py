"""A weighted sample of the validation rows on which sellers' models can differ from the free one.

Rankings and searches compare sellers on it. No price or stated score reads it.
"""

from typing import NamedTuple

import numpy as np

from lattice_exchange.models.compilation import pack_floats
from lattice_exchange.models.kernels import compute_probabilities
from lattice_exchange.models.metrics import Scorer
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.protocol.specs import RANKING_METRICS
from lattice_exchange.valuation.estimation.fusion.free_ensemble import FreeEnsemble

# A row that the free model classifies with certainty keeps this importance, out of about 1.
_MIN_IMPORTANCE = 0.15
_RATE_ITERATION_COUNT = 8


class RowSample(NamedTuple):
    """Validation rows in their order, so that `labels` are sorted.

    Attributes:
        metric_weights: `Scorer.row_weights` over each row's sampling rate.
        accuracy_weights: The same, but a detection metric's negative rows have half of the weight.
        offsets: Shape (class_count, 1). The log priors that are best under `accuracy_weights`.
    """

    indices: IntArray
    labels: IntArray
    metric_weights: FloatArray
    accuracy_weights: FloatArray
    offsets: FloatArray


def sample_rows(scorer: Scorer, ensemble: FreeEnsemble, max_row_count: int) -> RowSample:
    """Sample systematically. A row's rate grows with its weight and with the free model's error."""
    weights, offsets = scorer.row_weights.astype(float), ensemble.decision_offsets
    if scorer.positive_class is not None:
        weights = (weights + (weights == 0) / np.count_nonzero(weights == 0)) / 2
    if scorer.metric in RANKING_METRICS:
        masses = np.bincount(scorer.labels, weights, len(offsets)) + 0.1 / len(weights)
        offsets = np.log(masses, dtype=np.float32)[:, None]
    rates = np.ones(len(weights))
    if len(weights) > max_row_count:
        probabilities = compute_probabilities(ensemble.logits + offsets)[0]
        errors = 1 - probabilities[scorer.labels, np.arange(len(weights))].clip(max=1)
        rates = weights * (np.sqrt(errors) + _MIN_IMPORTANCE)
        for _ in range(_RATE_ITERATION_COUNT):
            rates = np.minimum(rates * (max_row_count / rates.sum()), 1)
    indices = np.flatnonzero(np.diff(np.floor(np.cumsum(rates) + 0.5), prepend=0))
    return RowSample(
        indices,
        scorer.labels[indices],
        pack_floats((scorer.row_weights / rates)[indices]),
        pack_floats((weights / rates)[indices]),
        offsets,
    )
