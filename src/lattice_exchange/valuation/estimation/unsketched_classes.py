"""Corrects a final estimate for the classes that only the sellers' stored counts show."""

from dataclasses import replace

import numpy as np

from lattice_exchange.valuation.estimation.estimator import Estimate, adjust_row_values
from lattice_exchange.valuation.estimation.fusion.task_fusion import TaskFusion
from lattice_exchange.valuation.estimation.scaling_law import interpolate_learning_curve
from lattice_exchange.valuation.estimation.scores import RANKING_METRICS
from lattice_exchange.valuation.market.mix import Mix
from lattice_exchange.valuation.tasks.task import PreparedTask

# With two records a patient, the privacy noise in the mean of this many sketched rows is about as
# large as the distance between two classes. A much smaller class is in effect unsketched.
_HALF_NOISE_ROW_COUNT = 300


def include_unsketched_classes(fusion: TaskFusion, mix: Mix, estimate: Estimate) -> Estimate:
    """Move `estimate` to the fused model's gain, as far as the score rests on unsketched classes.

    No surrogate knows the features of such a class. Only pilots have read them, and the fusion
    measures those. The interval spans both estimates, since no corpus has calibrated this one.
    The fusion reads only linear pilots for such a class, so no evidence bounds what an MLP learns.
    """
    task = fusion.task
    if not (share := _compute_unsketched_share(task, mix)):
        return estimate
    change = share * (fusion.fuse_sellers(mix.profiles).gain - estimate.predicted_gain)
    gain, (lower, upper) = estimate.predicted_gain + change, estimate.gain_interval
    lower, upper = lower + min(change, 0), upper + max(change, 0)
    if task.model.kind == "mlp":
        upper += share * max(100 - task.baseline_score - upper, 0)
    score = (task.baseline_score + gain) / 100
    row_count = sum(profile.get_stored_profile().moments.row_count for profile in mix.profiles)
    row_values = adjust_row_values(estimate.row_values, task.scorer.row_weights, score)
    return replace(
        estimate,
        predicted_gain=gain,
        gain_interval=(lower, upper),
        row_values=row_values,
        row_accuracies=estimate.row_accuracies
        if task.scorer.metric in RANKING_METRICS
        else row_values,
        learning_curve=interpolate_learning_curve(mix.buyer_row_count, row_count, gain),
    )


def _compute_unsketched_share(task: PreparedTask, mix: Mix) -> float:
    """Return 0 without stored counts, or if the score rests on the class balance of training."""
    if not any(profile.stored_profile for profile in mix.profiles):
        return 0.0
    scorer = task.scorer
    is_balanced = (scorer.metric, task.model.class_weight) == ("balanced_accuracy", "balanced")
    if not (is_balanced or scorer.metric in RANKING_METRICS):
        return 0.0
    counts = np.array([profile.get_stored_profile().class_row_counts for profile in mix.profiles])
    sketched_counts = np.array([profile.class_row_counts for profile in mix.profiles])
    noise_shares = 1 / (1 + (sketched_counts / _HALF_NOISE_ROW_COUNT) ** 2)
    pooled_counts = task.merge_classes(counts.sum(axis=0)) + task.train_class_counts
    shares = task.merge_classes((counts * noise_shares).sum(axis=0)) / np.maximum(pooled_counts, 1)
    # A class also decides a part of each other class's score.
    class_count = max(len(scorer.class_slices), 2)
    return min(
        float(shares[scorer.labels] @ scorer.row_weights) * class_count / (class_count - 1), 1
    )
