"""Corrects an MLP task with fewer hidden units than any in the calibration.

The teachers vote with their own 128 units, whose nonlinear gain such a network cannot all reach.
The factors are fitted: see journal/bugs/narrow-mlp-is-overestimated.md.
"""

import math

import numpy as np

from lattice_exchange.valuation.estimation.scores import ClassifierScores
from lattice_exchange.valuation.tasks.task import PreparedTask

# The share of the teachers' advantage over the linear surrogate that can be lost at these widths.
_LOG_WIDTHS, _LOST_SHARES = (math.log(16), math.log(32)), (0.36, 0.0)
# The expected share of that loss for these numbers of classes.
_CLASS_COUNTS, _EXPECTED_SHARES = (6, 12), (0.3, 0.85)


def estimate_capacity_loss(task: PreparedTask, scores: ClassifierScores) -> float:
    """Lower the score by a share of the nonlinear gain that the teachers show."""
    advantage = max(scores.scores["teachers"] - scores.scores["linear"], 0)
    loss = advantage * float(
        np.interp(math.log(task.model.hidden_units), _LOG_WIDTHS, _LOST_SHARES)
    )
    share = float(np.interp(len(task.scorer.class_slices), _CLASS_COUNTS, _EXPECTED_SHARES))
    return -share * loss
