"""How much of a class's signal the sellers' labels keep."""

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.market.mix import Mix
from lattice_exchange.valuation.tasks.task import PreparedTask

# The prior of a class's purity has the mean 1.
_PURITY_DEVIATION = 0.5


def measure_purity(task: PreparedTask, mix: Mix, free_weights: FloatArray) -> FloatArray:
    """Estimate the share of the sellers' rows of each class that belong to it.

    It is the free model's margin between the class's mean and the other rows' mean, relative to
    that on the validation rows. In that one direction, a released mean has little noise.
    """
    directions = free_weights[:, :-1] - free_weights[:, :-1].mean(axis=0)

    def measure_margins(counts: FloatArray, means: FloatArray) -> FloatArray:
        sums = task.merge_classes(np.einsum("sc,scd->cd", counts, means))
        totals = task.merge_classes(counts.sum(axis=0))[:, None]
        others = (sums.sum(axis=0) - sums) / np.maximum(totals.sum() - totals, 1)
        return np.asarray(np.vecdot(directions, sums / np.maximum(totals, 1) - others))

    released, moments = [x.fingerprint.means for x in mix.profiles], task.validation_moments
    counts = np.array([profile.class_row_counts for profile in mix.profiles])
    margins = measure_margins(counts, np.array([x.values[:, 0] for x in released]))
    expected = measure_margins(moments.counts[None], moments.means[None]).clip(min=0)
    variances = task.merge_classes(np.sum(counts**2 * [x.variances[:, 0] for x in released], 0))
    variances = variances / np.maximum(task.merge_classes(counts.sum(axis=0)), 1) ** 2
    variances += task.design_effect / np.maximum(task.merge_classes(moments.counts), 1)
    prior_weights = variances * np.vecdot(directions, directions) / _PURITY_DEVIATION**2 + 1e-12
    purity = (margins * expected + prior_weights) / (expected**2 + prior_weights)
    return np.asarray(purity.clip(0, 1))
