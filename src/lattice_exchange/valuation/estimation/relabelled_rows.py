"""Widens an interval for rows whose stored labels may differ from those that the evidence shows.

A correction removes a row from its sketch's counts exactly as an erasure does, so that the
exchange cannot tell them apart. But real training still reads the row, as another class. So it
does with appended rows whose labels are confused.
"""

import math
from dataclasses import replace

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.protocol.specs import ModelKind
from lattice_exchange.valuation.estimation.estimator import Estimate
from lattice_exchange.valuation.estimation.scores import RANKING_METRICS
from lattice_exchange.valuation.market.mix import Mix
from lattice_exchange.valuation.market.profile import SellerProfile
from lattice_exchange.valuation.tasks.task import PreparedTask

_MIN_OWN_LABEL_SHARE = 0.1


def include_relabelled_rows(task: PreparedTask, mix: Mix, estimate: Estimate) -> Estimate:
    """Extend the interval of `estimate`. The gain and the cap stay, so no price changes."""
    if not any(profile.has_unproven_rows for profile in mix.profiles):
        return estimate
    gain, (lower, upper) = estimate.predicted_gain, estimate.gain_interval
    if loss := _bound_loss(task, mix, estimate.row_values):
        lower = gain - math.hypot(gain - lower, loss)
    # Pilots start from a refuted sketch, so their errors may be its own and not the labels'.
    error_rates = [x.sketch_error_rate * x.is_sketch_refuted for x in mix.profiles]
    if error_rate := float(mix.loss_shares @ error_rates):
        upper = gain + math.hypot(upper - gain, error_rate * (100 - task.baseline_score - gain))
    return replace(estimate, gain_interval=(lower, upper))


def _bound_loss(task: PreparedTask, mix: Mix, row_values: FloatArray) -> float:
    """Return the points that are lost if each class loses those rows' share of its score."""
    weights = np.array(mix.row_weights)
    counts = [_count_relabelled_rows(profile, task.model.kind) for profile in mix.profiles]
    relabelled = task.merge_classes(weights @ np.array(counts))
    remaining = task.merge_classes(weights @ mix.class_row_counts)
    remaining = remaining + mix.buyer_row_weight * task.train_class_counts
    shares = relabelled / np.maximum(relabelled + remaining, 1)
    if task.scorer.metric in RANKING_METRICS:
        shares **= 2  # To first order, such labels only scale the class's probability.
    return 100 * float((shares[task.scorer.labels] * row_values) @ task.scorer.row_weights)


def _count_relabelled_rows(profile: SellerProfile, kind: ModelKind) -> FloatArray:
    """Ignore the share that was erased from all classes, which the error model covers."""
    listed_counts = profile.class_row_counts
    tested_counts = listed_counts + profile.erased_counts
    erased_shares = profile.erased_counts / np.maximum(tested_counts, 1)
    counts: FloatArray = tested_counts * (erased_shares - erased_shares[tested_counts > 0].min())
    if (confusion := profile.teachers[kind].confusion) is not None:
        own_shares = np.diag(confusion)
        other_shares = confusion.sum(axis=0) - own_shares
        counts += listed_counts * other_shares / np.maximum(own_shares, _MIN_OWN_LABEL_SHARE)
    return counts
