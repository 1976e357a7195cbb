"""The points that are gained by choosing the best of several models on the rows that score it."""

import functools
import math
from collections.abc import Sequence

import numpy as np

from lattice_exchange.models.metrics import Scorer
from lattice_exchange.protocol.arrays import FloatArray

_SPLIT_COUNT = 16


def score_halves(scorer: Scorer, logits: FloatArray) -> FloatArray:
    """Return a model's score, in [0, 1], on fixed random halves and then on their complements."""
    values = scorer.score_rows(scorer.compute_likelihoods(logits)) * scorer.row_weights
    differences = values @ _draw_signs(len(values))
    return np.asarray(values.sum() + np.concatenate([differences, -differences]))


def estimate_selection_bias(half_scores: Sequence[FloatArray]) -> float:
    """Take each model's `score_halves`, and rescore the winner of each half on the other one.

    The drop is noise, which on all rows is smaller by the square root of 2.
    """
    scores = np.array(half_scores) - np.mean(half_scores, axis=0)
    other_scores = np.roll(scores, _SPLIT_COUNT, axis=1)
    winners = scores.argmax(axis=0), np.arange(2 * _SPLIT_COUNT)
    return 100 * max(0.0, float(np.mean(scores[winners] - other_scores[winners]))) / math.sqrt(2)


@functools.lru_cache(16)
def _draw_signs(row_count: int) -> FloatArray:
    signs = np.array([-1, 1], np.float32)
    return np.random.default_rng(0).choice(signs, (row_count, _SPLIT_COUNT))
