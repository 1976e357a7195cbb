"""How much of a class's signal the sellers' labels keep."""

import numpy as np

from lattice_exchange.models.compilation import (
    Indices,
    Matrices,
    Matrix,
    Scalar,
    compile_helper,
    compile_kernel,
)
from lattice_exchange.models.kernels import add_multiple, center_classes, compute_inner_product
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.valuation.market.mix import Mix
from lattice_exchange.valuation.tasks.task import PreparedTask

# The prior of a class's purity has the mean 1.
_PURITY_DEVIATION = 0.5


def measure_purity(task: PreparedTask, mix: Mix, free_weights: FloatArray) -> FloatArray:
    """Estimate the share of the sellers' rows of each class that belong to it.

    It is the free model's margin between the class's mean and the other rows' mean, relative to
    that on the validation rows. In that one direction, a released mean has little noise.
    """
    released, moments = [x.fingerprint.means for x in mix.profiles], task.validation_moments
    return _compute_purity(
        np.array([*mix.class_row_counts, moments.counts], np.float32),
        np.array([*(x.values[:, 0] for x in released), moments.means], np.float32),
        np.array([x.variances[:, 0] for x in released], np.float32),
        free_weights,
        task.class_groups,
        task.design_effect,
    )


@compile_helper
def _measure_margins(
    counts: FloatArray, means: FloatArray, directions: FloatArray, class_groups: IntArray
) -> tuple[FloatArray, FloatArray]:
    """Return the margin and the rows of each of the task's classes, over all given sources."""
    sums, totals = np.zeros(directions.shape, np.float32), np.zeros(len(directions))
    overall_sum, margins = np.zeros(directions.shape[1], np.float32), np.empty(len(directions))
    for source in range(len(counts)):
        for label, group in enumerate(class_groups):
            add_multiple(counts[source, label], means[source, label], sums[group])
            add_multiple(counts[source, label], means[source, label], overall_sum)
            totals[group] += counts[source, label]
    overall_count = totals.sum()
    for group, total in enumerate(totals):
        own = compute_inner_product(directions[group], sums[group])
        others = compute_inner_product(directions[group], overall_sum) - own
        margins[group] = own / max(total, 1) - others / max(overall_count - total, 1)
    return margins, totals


@compile_kernel
def _compute_purity(
    counts: Matrix,
    means: Matrices,
    variances: Matrix,
    free_weights: Matrix,
    class_groups: Indices,
    design_effect: Scalar,
) -> FloatArray:
    """The last entry of `counts` and of `means` is that of the validation rows."""
    directions = free_weights[:, :-1].copy()
    center_classes(directions)
    margins, totals = _measure_margins(counts[:-1], means[:-1], directions, class_groups)
    expected, row_counts = _measure_margins(counts[-1:], means[-1:], directions, class_groups)
    noise, purity = np.zeros(len(directions)), np.empty(len(directions))
    for seller in range(len(variances)):
        for label, group in enumerate(class_groups):
            noise[group] += counts[seller, label] ** 2 * variances[seller, label]
    for group in range(len(directions)):
        variance = noise[group] / max(totals[group], 1) ** 2
        variance += design_effect / max(row_counts[group], 1)
        variance *= compute_inner_product(directions[group], directions[group])
        weight, margin = variance / _PURITY_DEVIATION**2 + 1e-12, max(expected[group], 0)
        purity[group] = min(max((margins[group] * margin + weight) / (margin**2 + weight), 0), 1)
    return purity
