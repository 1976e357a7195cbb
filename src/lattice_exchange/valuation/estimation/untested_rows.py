"""The rows that real training uses although no audit counts them.

A sketch omits a small class, and its tested counts are lower than the true ones by a margin. Such
rows get no weight in any surrogate. Their expected number follows from the tested counts and the
published rho alone, so nothing that a seller reports or chooses can raise it.
"""

from dataclasses import replace
from typing import NamedTuple

import numpy as np
from scipy.special import ndtr

from lattice_exchange.models.kernels import compute_probabilities
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.estimation.classifiers import Classifiers
from lattice_exchange.valuation.market.mix import Mix
from lattice_exchange.valuation.tasks.task import PreparedTask

# At the rho that is published for the smallest tables.
COUNT_MARGIN, MIN_LISTED_COUNT = 43, 75
# A seller lacks a class with this probability. Otherwise its share of the class is log-normal
# around the validation set's.
_ABSENCE_PROBABILITY, _LOG_SHARE_DEVIATION = 0.1, 0.7
_PRIOR_ROW_COUNT, _INITIAL_UNLISTED_COUNT = 3, 20.0
_ITERATION_COUNT = 4
_NEGLIGIBLE_SHARE = 0.01


class UntestedRows(NamedTuple):
    """Arrays with an entry for each of the task's classes.

    Attributes:
        margin_counts: The expected rows of listed classes beyond the tested ones.
        unlisted_counts: The expected rows at the sellers that do not list the class.
        unlisted_probabilities: The probability that there is such a row.
    """

    margin_counts: FloatArray
    unlisted_counts: FloatArray
    unlisted_probabilities: FloatArray

    def compute_unlisted_shares(self, known_counts: FloatArray) -> FloatArray:
        """Return the unlisted rows' share of each class, or their probability if none is known."""
        shares = self.unlisted_counts / (self.unlisted_counts + np.maximum(known_counts, 1))
        return np.where(known_counts, shares, self.unlisted_probabilities).astype(np.float32)


def estimate_untested_rows(task: PreparedTask, mix: Mix) -> UntestedRows:
    """Treat unlisted classes as censored counts, and estimate each seller's size by EM."""
    tested_counts = np.array([profile.class_row_counts for profile in mix.profiles])
    is_unlisted = tested_counts == 0
    margins = COUNT_MARGIN * (1.0 - is_unlisted)
    margin_counts = task.merge_classes(margins.sum(axis=0))
    if not is_unlisted.any():
        return UntestedRows(margin_counts, *np.zeros((2, len(margin_counts))))
    shares = task.validation_moments.counts + _PRIOR_ROW_COUNT
    shares /= shares.sum()
    counts, deviation = _INITIAL_UNLISTED_COUNT * is_unlisted, _LOG_SHARE_DEVIATION
    absence_odds = _ABSENCE_PROBABILITY / (1 - _ABSENCE_PROBABILITY)
    for _ in range(_ITERATION_COUNT):
        means = (tested_counts + margins + counts).sum(axis=1, keepdims=True) * shares
        limits = np.log(MIN_LISTED_COUNT / means) / deviation + deviation / 2
        censored_shares = ndtr(limits)
        factors = is_unlisted / (censored_shares + absence_odds)
        counts = factors * means * ndtr(limits - deviation)
    absences = 1 + factors * censored_shares * np.expm1(-means)
    return UntestedRows(
        margin_counts,
        task.merge_classes(counts.sum(axis=0)),
        -np.expm1(task.merge_classes(np.log(absences).sum(axis=0))),
    )


def add_unlisted_classes(classifiers: Classifiers, untested: UntestedRows) -> Classifiers:
    """Let the free model stand for unlisted rows, since it too has a few rows of every class.

    A gain that the free model has is never priced.
    """
    counts, models = classifiers.counts, dict(classifiers.log_probabilities)
    shares = untested.compute_unlisted_shares(counts.pooled)
    if shares.max() < _NEGLIGIBLE_SHARE:
        return classifiers
    masses = (counts.pooled + 1) * counts.loss_weights
    is_balanced = np.ptp(counts.loss_weights) > 0
    expected_masses = 1 if is_balanced else masses + untested.unlisted_counts
    offsets = np.log(expected_masses / masses, dtype=np.float32)
    free, models["free"] = compute_probabilities(models["free"] + offsets[:, None])
    unlisted, listed_totals = shares[:, None] * free, (1 - shares) @ free
    for name in models.keys() - {"free", "baseline"}:
        models[name] = np.log(listed_totals * np.exp(models[name]) + unlisted)
    return replace(classifiers, log_probabilities=models)
