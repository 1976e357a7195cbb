"""Corrects for sellers whose classes differ by more than the validation set's do.

If each class comes from its own camera, training learns the camera. Noisy evidence shows only a
part of that harm. The Wasserstein distance finds such a mix, and its transport measures the harm.
The factors are fitted: see journal/bugs/class-shift-is-overestimated.md.
"""

import math

import numpy as np

from lattice_exchange.models.network import compute_softmax
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.estimation.classifiers import LINEAR, Classifiers
from lattice_exchange.valuation.estimation.untested_rows import COUNT_MARGIN
from lattice_exchange.valuation.market.mix import Mix
from lattice_exchange.valuation.statistics.distance import compute_transport
from lattice_exchange.valuation.tasks.task import PreparedTask

_MIN_VALIDATION_ROW_COUNT = 5
# The correction saturates, and has half of its limits at this transport gain.
_HALF_TRANSPORT_GAIN = 0.05
# Noise of this spectral scale in a covariance hides half of the shift that noise can hide.
_HALF_COVARIANCE_NOISE = 1.5
_MAX_SHIFT = 0.045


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


def estimate_class_shift(task: PreparedTask, mix: Mix, transport_gain: float) -> float:
    """Return the change of the score for the result of `measure_transport_gain`."""
    if not transport_gain:
        return 0.0
    saturation = transport_gain**2 / (transport_gain**2 + _HALF_TRANSPORT_GAIN**2)
    noise = float(np.average([x.sketch_noise for x in mix.profiles], weights=mix.seller_masses))
    half_noise = _HALF_COVARIANCE_NOISE / math.sqrt(task.validation_blocks.dimension)
    return -saturation * _MAX_SHIFT * noise / (noise + half_noise)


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
