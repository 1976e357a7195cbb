"""The recall of a class that only the buyer has, if rows lie further out than Gaussian ones do.

A surrogate's seller rows are Gaussian. Real outliers reach into the class's region, where they
outnumber the buyer's few rows. See journal/bugs/absent-class-recall-is-overestimated.md.
"""

import math

import numpy as np

from lattice_exchange.models.compilation import Doubles, Indices, Scalar, Vector, compile_kernel
from lattice_exchange.models.kernels import compute_sum
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.estimation.classifiers import FINAL_STAGES, Stage
from lattice_exchange.valuation.estimation.scores import RANKING_METRICS
from lattice_exchange.valuation.result_cache import ResultCache
from lattice_exchange.valuation.tasks.task import PreparedTask

# Between these values of `_measure_norm_spread`, the factor of recall * (1 - recall) grows.
_NORM_SPREADS, _LOSS_FACTORS = (0.4, 0.8), (0.0, 1.05)
# The other classes regain a part of the loss.
_LOSS_SHIFT = 0.7
_NORMAL_INTERQUARTILE_RANGE = 1.349


def correct_absent_recalls(
    task: PreparedTask,
    stage: Stage,
    absence: FloatArray,
    row_accuracies: FloatArray,
    cache: ResultCache,
) -> tuple[FloatArray, float]:
    """Return the lowered `row_accuracies`, and the change of the task's metric.

    With balanced class weights, the buyer's rows outweigh the outliers, so a final estimate gets
    no correction. Screening keeps it, because the price cap was calibrated with it.

    Args:
        absence: See `ClassRarity`.
    """
    is_outweighed = task.model.class_weight == "balanced" and stage in FINAL_STAGES.values()
    if is_outweighed or not any(absence.tolist()):
        return row_accuracies, 0.0
    factor = cache.get_or_compute(
        ("absent_recall_factor",),
        lambda: float(np.interp(_measure_norm_spread(task), _NORM_SPREADS, _LOSS_FACTORS)),
        is_retained=True,
    )
    losses = _compute_losses(row_accuracies, task.scorer.labels, absence, factor)
    loss = 0.0 if task.scorer.metric in RANKING_METRICS else float(losses @ task.scorer.row_weights)
    return row_accuracies - losses, -_LOSS_SHIFT * loss


@compile_kernel
def _compute_losses(
    row_accuracies: Vector, labels: Indices, absence: Doubles, factor: Scalar
) -> FloatArray:
    losses = np.empty(len(labels), np.float32)
    for label in range(len(absence)):
        rows = slice(np.searchsorted(labels, label), np.searchsorted(labels, label + 1))
        accuracies, class_losses = row_accuracies[rows], losses[rows]
        recall = compute_sum(accuracies) / max(len(accuracies), 1)
        share = np.float32(factor * absence[label] * (1 - recall))
        for row in range(len(accuracies)):
            class_losses[row] = share * accuracies[row]
    return losses


def _measure_norm_spread(task: PreparedTask) -> float:
    """Return the deviation of the validation rows' log squared distance from their class's mean.

    The part that Gaussian rows have is removed.
    """
    means = task.validation_moments.means[task.validation_classes]
    squared_norms = np.square(task.validation_inputs[:, :-1] - means).sum(axis=1)
    lower, upper = np.percentile(squared_norms, (25, 75))
    if lower <= 0:
        return 0.0
    deviation = math.log(upper / lower) / _NORMAL_INTERQUARTILE_RANGE
    return math.sqrt(max(deviation**2 - 2 / means.shape[1], 0))
