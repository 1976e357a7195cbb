"""The 90% intervals of the classes' recall gains under pooled training.

A margin is a root sum of squares of `compute_error_terms`, on the arcsine scale of the recall. It
reads only the rounded gain, the buyer's own rows and a coarse share, so it reveals little else.
`python -m calibration.class_intervals` fits the weights. See journal/class-intervals.md.
"""

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.estimation.class_counts import count_classes
from lattice_exchange.valuation.estimation.effects.untested_rows import estimate_untested_rows
from lattice_exchange.valuation.market.mix import Mix
from lattice_exchange.valuation.tasks.task import PreparedTask

# For the lower and the upper end.
TERM_WEIGHTS = np.array([[0.09, 1.24, 0.47, 0.49], [0.09, 0.91, 0.25, 0.23]])
# In points. A class with a wider interval has no point estimate.
MAX_INFORMATIVE_WIDTH = 40

_SHARE_STEP = 0.25


def estimate_unlisted_shares(task: PreparedTask, mix: Mix) -> FloatArray:
    """Return the share of each class's pooled rows that no sketch shows, in coarse steps."""
    counts = count_classes(task, mix).pooled
    shares = estimate_untested_rows(task, mix).compute_unlisted_shares(counts)
    return np.asarray(_SHARE_STEP * np.rint(shares / _SHARE_STEP))


def compute_error_terms(
    baselines: FloatArray, gains: FloatArray, row_counts: FloatArray, unlisted_shares: FloatArray
) -> FloatArray:
    """Return a row for each term, and a column for each class. Recalls and gains are in points."""
    changes = np.abs(_compute_angles(baselines + gains) - _compute_angles(baselines))
    return np.stack([np.ones(len(gains)), row_counts**-0.5, unlisted_shares, changes])


def compute_interval_ends(
    baselines: FloatArray, gains: FloatArray, terms: FloatArray, weights: FloatArray = TERM_WEIGHTS
) -> FloatArray:
    """Return the lower and the upper ends of `gains`, unrounded, as two rows."""
    margins = np.sqrt(weights**2 @ terms**2) * [[-1], [1]]
    angles = np.clip(_compute_angles(baselines + gains) + margins, 0, np.pi / 2)
    return np.asarray(100 * np.sin(angles) ** 2 - baselines)


def _compute_angles(recalls: FloatArray) -> FloatArray:
    return np.asarray(np.arcsin(np.sqrt(np.clip(recalls, 0, 100) / 100)))
