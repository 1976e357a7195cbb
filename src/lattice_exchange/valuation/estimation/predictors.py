"""The models that a mix's evidence yields, evaluated on a task's validation rows."""

import math
from dataclasses import dataclass

import numpy as np

from lattice_exchange.models.network import compute_log_softmax, compute_softmax
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.estimation.experts import ExpertPanel, get_pilot
from lattice_exchange.valuation.market.mix import Mix
from lattice_exchange.valuation.market.profile import PilotCurve
from lattice_exchange.valuation.pilots.coordinator import CHECKPOINT_COUNT
from lattice_exchange.valuation.statistics.gaussian import compute_class_log_densities
from lattice_exchange.valuation.statistics.moments import ClassMoments, pool_moments
from lattice_exchange.valuation.statistics.surrogate import compute_gaussian_loss, train_surrogate
from lattice_exchange.valuation.tasks.task import PreparedTask

# Further sellers of a mix barely change the mixture of its pilots.
MAX_PILOT_COUNT = 6
_PROBABILITY_FLOOR = 1e-6
# A logistic pilot and the surrogate have errors of similar size, so a point between them beats
# both. A class with this many rows gets half of that correction, because its weights are noisy.
_OFFSET_FACTOR = 0.7
_OFFSET_ROW_COUNT = 300


@dataclass(frozen=True)
class Surrogate:
    """A mix's pooled sketch and the logistic model trained on it and the buyer's rows.

    Attributes:
        adjusted_weights: For a logistic task, the model after the logistic pilots' correction of
            the Gaussians. Otherwise `weights`.
    """

    moments: ClassMoments
    weights: FloatArray
    adjusted_weights: FloatArray


@dataclass(frozen=True)
class Predictions:
    """Log probabilities of shape (class_count, row_count), and what they were made from.

    Attributes:
        linear: The logistic surrogate.
        checkpoints: The mixture of the sellers' pilots at each checkpoint; `linear` without pilots.
        quadratic: Quadratic discriminant analysis on the sketch; `linear` for a logistic task.
        teacher: The best classifier that the sellers' evidence gives. For a logistic task, it is
            the adjusted surrogate.
        mixture: The teacher, outvoted by the buyer's own model where the sellers have few rows.
        seller_log_odds: Shape (row_count,). The log ratio of the sellers' vote to the buyer's.
        effective_size: The noise-free single-pass rows that the last checkpoint is worth.
        reliability: In [0, 1); one half at one effective row for each parameter of a pilot.
        seller_loss: The surrogate's loss on the sellers' own Gaussians. Label noise raises it.
    """

    linear: FloatArray
    checkpoints: tuple[FloatArray, ...]
    quadratic: FloatArray
    teacher: FloatArray
    mixture: FloatArray
    seller_log_odds: FloatArray
    pilots: tuple[PilotCurve, ...]
    effective_size: float
    reliability: float
    seller_loss: float
    class_shares: FloatArray


def fit_surrogate(task: PreparedTask, mix: Mix) -> Surrogate:
    """Pool the sketches of `mix` and train the logistic surrogate."""
    moments = pool_moments([profile.moments for profile in mix.profiles], mix.row_weights)
    initial_weights = np.average(
        [profile.linear_weights for profile in mix.profiles], axis=0, weights=mix.seller_masses
    )
    weights = train_surrogate(moments, task.train, initial_weights, row_weight=mix.buyer_row_weight)
    if task.model.kind == "mlp" or not (offsets := _average_pilot_offsets(mix, moments)).any():
        return Surrogate(moments, weights, weights)
    adjusted_weights = train_surrogate(
        moments, task.train, weights + offsets, row_weight=mix.buyer_row_weight, offsets=offsets
    )
    return Surrogate(moments, weights, adjusted_weights)


def _average_pilot_offsets(mix: Mix, moments: ClassMoments) -> FloatArray:
    """Return how far the sellers' logistic pilots are from their surrogates, after shrinkage."""
    offsets = np.zeros_like(mix.profiles[0].linear_weights)
    # A mix's optimum differs from each member's, so their offsets say less about it.
    factor = _OFFSET_FACTOR * np.linalg.norm(mix.seller_masses) / mix.seller_masses.sum()
    for profile, row_weight in zip(mix.profiles, mix.row_weights, strict=True):
        if profile.logistic_offset is None:
            continue
        counts = profile.moments.counts
        shares = counts * row_weight / np.maximum(moments.counts, 1e-9)
        class_factors = factor * shares * counts / (counts + _OFFSET_ROW_COUNT)
        offsets += class_factors[:, None] * profile.logistic_offset
    return offsets


def compute_predictions(
    task: PreparedTask, panel: ExpertPanel, mix: Mix, surrogate: Surrogate
) -> Predictions:
    """Evaluate the evidence of `mix` on the rows of `panel`."""
    linear = compute_log_softmax(panel.predict_linear(surrogate.weights))
    masses = mix.seller_masses
    largest = np.argsort(-masses, kind="stable")[:MAX_PILOT_COUNT]
    experts = [panel.get_expert(mix.profiles[index]) for index in largest]
    votes = np.stack(
        [e.gate * np.float32(masses[i]) for e, i in zip(experts, largest, strict=True)]
    )
    total_votes = votes.sum(axis=0) * np.float32(masses.sum() / masses[largest].sum())
    # Up-weighted rows are memorized, so their reach grows more slowly than their weight.
    buyer_votes = mix.buyer_row_count * math.sqrt(mix.buyer_row_weight)
    seller_log_odds = np.log(total_votes / buyer_votes)

    pilots = {i: p for i in largest if (p := get_pilot(mix.profiles[i], task.model)) is not None}
    checkpoints, effective_size, reliability = (linear,) * CHECKPOINT_COUNT, 0.0, 0.0
    if pilots:
        gates = votes / votes.sum(axis=0)
        mixed = sum(gate * expert.checkpoints for gate, expert in zip(gates, experts, strict=True))
        checkpoints = tuple(_take_logarithm(np.asarray(mixed)))
        shares = masses / masses[largest].sum()
        effective_size = sum(shares[i] for i in pilots) ** 4 / sum(
            shares[i] ** 2 / pilot.effective_sizes[-1] for i, pilot in pilots.items()
        )
        parameter_count = next(iter(pilots.values())).architecture.parameter_count
        reliability = float(effective_size / (effective_size + parameter_count))

    if task.model.kind == "mlp":
        with_buyer = pool_moments(
            [surrogate.moments, task.train_moments], [1, mix.buyer_row_weight]
        )
        quadratic = compute_log_softmax(compute_class_log_densities(with_buyer, panel.inputs))
        teacher = compute_log_softmax(
            (0.6 + 0.2 * reliability) * checkpoints[-1]
            + 0.1 * np.maximum(quadratic, -30)
            + (0.3 - 0.2 * reliability) * linear
        )
    else:
        quadratic = linear
        teacher = compute_log_softmax(panel.predict_linear(surrogate.adjusted_weights))
    mixture = compute_softmax(teacher) * total_votes + panel.buyer_probabilities * buyer_votes
    return Predictions(
        linear=linear,
        checkpoints=checkpoints,
        quadratic=quadratic,
        teacher=teacher,
        mixture=_take_logarithm(mixture / (total_votes + buyer_votes)),
        seller_log_odds=seller_log_odds,
        pilots=tuple(pilots.values()),
        effective_size=float(effective_size),
        reliability=reliability,
        seller_loss=compute_gaussian_loss(surrogate.weights, surrogate.moments)[0],
        class_shares=surrogate.moments.shares,
    )


def _take_logarithm(probabilities: FloatArray) -> FloatArray:
    return np.asarray(np.log(probabilities + _PROBABILITY_FLOOR))
