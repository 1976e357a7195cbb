"""Measures whether the sellers' classes differ by more than the validation set's do.

If each class comes from its own camera, training learns the camera. Noisy evidence shows only a
part of that harm. The Wasserstein distance finds such a mix, and its transport measures the harm.
"""

import numpy as np

from lattice_exchange.models.compilation import (
    Doubles,
    Matrices,
    Matrix,
    Scalar,
    Vector,
    compile_kernel,
    pack_floats,
)
from lattice_exchange.models.kernels import add_multiple, compute_sum
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.estimation.classifiers import LINEAR, Classifiers
from lattice_exchange.valuation.estimation.effects.untested_rows import COUNT_MARGIN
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
    before, after = (scorer.score_logits(x) / 100 for x in (logits, transported))
    return excess_share * max(after - before, 0)


def _measure_excess_distance(task: PreparedTask, mix: Mix) -> tuple[FloatArray, float]:
    """Transport each class of the validation set to the pooled training rows of that class.

    Returns:
        `Transport.class_displacements`, and the share of their squared distance that exceeds both
        sampling error and the common distance. One site also moves its classes unequally, by about
        as much as it moves all of them.
    """
    moments = task.validation_moments
    differences, class_shares, sampling_error = _pool_differences(
        pack_floats(mix.class_row_counts),
        np.array(mix.row_weights),
        np.array([profile.moments.means for profile in mix.profiles], np.float32),
        mix.buyer_mass,
        pack_floats(moments.counts),
        pack_floats(moments.means),
        pack_floats(moments.covariances),
        task.design_effect,
    )
    transport = compute_transport(differences, class_shares)
    if not transport.class_squared_distance:
        return transport.class_displacements, 0.0
    explained = sampling_error + transport.common_squared_distance
    excess_share = 1 - explained / max(transport.class_squared_distance, 1e-12)
    return transport.class_displacements, max(excess_share, 0.0)


@compile_kernel
def _pool_differences(
    seller_counts: Matrix,
    row_weights: Doubles,
    seller_means: Matrices,
    buyer_mass: Scalar,
    counts: Vector,
    means: Matrix,
    covariances: Matrices,
    design_effect: Scalar,
) -> tuple[FloatArray, FloatArray, float]:
    """Return the arguments of `compute_transport`, and the class distance that sampling explains.

    `counts`, `means` and `covariances` are the validation set's. The buyer's rows have its means.
    """
    differences, variances = np.zeros(means.shape, np.float32), np.zeros(len(counts))
    shares, row_count, class_count = np.zeros(len(counts), np.float32), compute_sum(counts), 0
    for label, count in enumerate(counts):
        seller_mass = 0.0
        for seller, row_weight in enumerate(row_weights):
            seller_mass += row_weight * seller_counts[seller, label]
        mass = max(seller_mass + buyer_mass * count / row_count, 1)
        variance = design_effect * (seller_mass / mass) ** 2 / max(count, 1)
        add_multiple(-seller_mass / mass, means[label], differences[label])
        for seller, row_weight in enumerate(row_weights):
            share = row_weight * seller_counts[seller, label] / mass
            add_multiple(share, seller_means[seller, label], differences[label])
            variance += share**2 / (seller_counts[seller, label] + COUNT_MARGIN)
        for column in range(means.shape[1]):
            variances[label] += variance * covariances[label, column, column]
        if count >= _MIN_VALIDATION_ROW_COUNT and seller_mass:
            shares[label], class_count = count, class_count + 1
    scale, sampling_error = 1 / compute_sum(shares) if class_count > 1 else 0.0, 0.0
    for label in range(len(shares)):
        shares[label] *= scale
        sampling_error += shares[label] * (1 - shares[label]) * variances[label]
    return differences, shares, sampling_error
