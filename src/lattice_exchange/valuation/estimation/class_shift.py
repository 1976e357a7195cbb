"""Measures whether the sellers' classes differ by more than the validation set's do.

If each class comes from its own camera, training learns the camera. Noisy evidence shows only a
part of that harm. The Wasserstein distance finds such a mix, and its transport measures the harm.
"""

import numpy as np

from lattice_exchange.models.network import compute_softmax
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.estimation.classifiers import LINEAR, Classifiers
from lattice_exchange.valuation.estimation.untested_rows import COUNT_MARGIN
from lattice_exchange.valuation.market.mix import Mix
from lattice_exchange.valuation.statistics.distance import compute_transport
from lattice_exchange.valuation.tasks.task import PreparedTask

_MIN_VALIDATION_ROW_COUNT = 5


def measure_transport_gain(task: PreparedTask, mix: Mix, classifiers: Classifiers) -> float:
    """Return what the logistic surrogate gains on rows moved to the sellers' class means."""
    displacements, excess_share = _measure_excess_distance(task, mix)
    if not excess_share:
        return 0.0
    logits, scorer = classifiers.voters[LINEAR], task.scorer
    offsets = (classifiers.linear_weights[:, :-1] @ displacements.T).astype(np.float32)
    transported = logits + offsets.take(task.validation_classes, axis=1)
    before, after = (scorer.compute_score(compute_softmax(x)) / 100 for x in (logits, transported))
    return excess_share * max(after - before, 0)


def _measure_excess_distance(task: PreparedTask, mix: Mix) -> tuple[FloatArray, float]:
    """Transport each class of the validation set to the pooled training rows of that class.

    Returns:
        `Transport.class_displacements`, and the share of their squared distance that exceeds both
        sampling error and the common distance. One site also moves its classes unequally, by about
        as much as it moves all of them.
    """
    moments = task.validation_moments
    counts = np.array([profile.class_row_counts for profile in mix.profiles])
    masses = counts * np.array(mix.row_weights)[:, None]
    target_counts = moments.counts * (moments.counts >= _MIN_VALIDATION_ROW_COUNT) * masses.any(0)
    if np.count_nonzero(target_counts) < 2:
        return np.zeros_like(moments.means), 0.0
    # The buyer's training rows have the validation set's means.
    source_shares = masses / np.maximum(masses.sum(axis=0) + mix.buyer_mass * moments.shares, 1)
    differences = np.array([profile.moments.means for profile in mix.profiles]) - moments.means
    class_shares = target_counts / target_counts.sum()
    transport = compute_transport(np.einsum("sc,scd->cd", source_shares, differences), class_shares)
    variances = np.sum(source_shares**2 / (counts + COUNT_MARGIN), axis=0)
    variances += task.design_effect * source_shares.sum(axis=0) ** 2 / moments.counts.clip(min=1)
    variances *= np.einsum("cii->c", moments.covariances)
    explained = class_shares * (1 - class_shares) @ variances + transport.common_squared_distance
    excess_share = 1 - explained / max(transport.class_squared_distance, 1e-12)
    return transport.class_displacements, max(float(excess_share), 0.0)
