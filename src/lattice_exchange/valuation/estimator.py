"""The gain of one mix on one task."""

from dataclasses import dataclass

import numpy as np

from lattice_exchange.models.network import compute_softmax
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.experts import ExpertPanel, sum_votes
from lattice_exchange.valuation.market import Market
from lattice_exchange.valuation.mix import Mix
from lattice_exchange.valuation.moments import pool_moments
from lattice_exchange.valuation.surrogate import train_surrogate
from lattice_exchange.valuation.task import PreparedTask

_LAW_EXPONENT = 0.5
_EPOCH_FACTOR = 3.0


@dataclass(frozen=True)
class Estimate:
    """Gains in points. `row_values` and `row_accuracies` are per validation row."""

    predicted_gain: float
    half_width: float
    evidence_gain: float
    surrogate_gain: float
    row_values: FloatArray
    row_accuracies: FloatArray
    pilot_ids: tuple[str, ...]
    learning_curve: tuple[tuple[int, float], ...]


def fit_linear_model(task: PreparedTask, mix: Mix) -> FloatArray:
    """Train the logistic surrogate of `mix`."""
    moments = pool_moments([profile.moments for profile in mix.profiles], mix.row_weights)
    initial_weights = np.average(
        [profile.linear_weights for profile in mix.profiles], axis=0, weights=mix.seller_masses
    )
    return train_surrogate(moments, task.train, initial_weights, row_weight=mix.buyer_row_weight)


def estimate_gain(task: PreparedTask, panel: ExpertPanel, market: Market, mix: Mix) -> Estimate:
    """Score the surrogate and the pilots, and project the pilots' curve to the audited size."""
    scorer, is_mlp = task.scorer, task.model.kind == "mlp"
    likelihoods = compute_softmax(panel.predict_linear(fit_linear_model(task, mix)))
    surrogate_gain = scorer.score(likelihoods) - task.baseline_score
    if is_mlp:
        likelihoods = sum_votes([panel.get_expert(p) for p in mix.profiles], mix.seller_masses)
        likelihoods += mix.buyer_mass * task.baseline_probabilities.mean(axis=0)
    evidence_gain = scorer.score(likelihoods) - task.baseline_score
    candidates = [p.mlp_pilot if is_mlp else p.logistic_pilot for p in mix.profiles]
    pilots = [pilot for pilot in candidates if pilot is not None]
    size = _EPOCH_FACTOR * float(mix.row_counts.sum())
    evidence_size, slope = size, 0.0
    if pilots and len((pilot := max(pilots, key=lambda p: p.effective_sizes[-1])).parameters) > 1:
        scores = [
            scorer.score(compute_softmax(panel.predict_pilot(pilot, index)))
            for index in range(len(pilot.parameters))
        ]
        slope = max(0.0, -np.polyfit(np.power(pilot.effective_sizes, -_LAW_EXPONENT), scores, 1)[0])
        evidence_size = sum(p.effective_sizes[-1] for p in pilots) if is_mlp else size
    curve = tuple(
        (
            int(size * share / _EPOCH_FACTOR),
            evidence_gain
            + slope * (evidence_size**-_LAW_EXPONENT - (size * share) ** -_LAW_EXPONENT),
        )
        for share in (0.125, 0.25, 0.5, 1.0)
    )
    predicted_gain = min(curve[-1][1], 100 - task.baseline_score)
    rows = scorer.score_rows(likelihoods)
    changes = (rows - scorer.score_rows(task.baseline_probabilities[0])) * scorer.row_weights
    sampling_deviation = 100 * float(np.linalg.norm(changes))
    return Estimate(
        predicted_gain=predicted_gain,
        half_width=1.645 * float(np.hypot(sampling_deviation, predicted_gain - evidence_gain)),
        evidence_gain=evidence_gain,
        surrogate_gain=surrogate_gain,
        row_values=rows,
        row_accuracies=scorer.find_correct_rows(likelihoods).astype(np.float32),
        pilot_ids=tuple(pilot.pilot_id for pilot in pilots),
        learning_curve=curve,
    )
