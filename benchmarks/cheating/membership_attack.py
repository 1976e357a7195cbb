"""Likelihood-ratio scores for canaries, by an operator who knows every other record.

Each canary is in the table with probability 1/2, so one run gives one trial per canary (Steinke,
Nasr and Jagielski, 2023). Scores of different releases have the same scale, and can be added.
"""

from dataclasses import dataclass

import numpy as np
from scipy import special, stats

from benchmarks.cheating.fabrication import Records, concatenate_records
from benchmarks.cheating.recording_seller import RecordedRound
from lattice_exchange.models.input_map import InputMap
from lattice_exchange.models.network import Architecture, compute_gradient_sum
from lattice_exchange.models.private_training import run_private_steps
from lattice_exchange.protocol.seller_messages import PARAMETER_DTYPE
from lattice_exchange.valuation.types import ReleasedSketch

GUESS_SHARE = 0.1
CONFIDENCE = 0.95


@dataclass(frozen=True)
class Attacker:
    """What the attacker knows, in table units. It does not know which `canaries` are members."""

    known: Records
    canaries: Records
    class_count: int

    def score_sketch(self, sketch: ReleasedSketch) -> np.ndarray:
        scores = np.zeros(len(self.canaries.labels))
        for label in np.unique(self.canaries.labels):
            known = self.known.features[self.known.labels == label].astype(float)
            is_candidate = self.canaries.labels == label
            rows = self.canaries.features[is_candidate].astype(float)
            sums = sketch.sums[label] - known.sum(axis=0) - rows.sum(axis=0) / 2
            moments = sketch.second_moments[label] - known.T @ known - rows.T @ rows / 2
            scores[is_candidate] = rows @ sums / sketch.sum_noise_variance + (
                ((rows @ moments) * rows).sum(axis=1) / (2 * sketch.moment_noise_variance)
            )
        return scores

    def score_round(self, recorded: RecordedRound, generator) -> np.ndarray:
        """Correlate each canary's clipped gradient with the unexplained part of an update."""
        settings, request = recorded.settings, recorded.request
        dimension = self.known.features.shape[1]
        architecture = Architecture(dimension, settings.hidden_units, self.class_count)
        initial = np.frombuffer(request.parameters, PARAMETER_DTYPE)
        update = np.frombuffer(recorded.update, PARAMETER_DTYPE)
        residual = self._predict_update(recorded, architecture, generator) - update
        midpoint = (initial + update) / 2
        inputs = InputMap.decode(settings.input_map, dimension).map_rows(self.canaries.features)
        correlations = [
            residual
            @ compute_gradient_sum(
                midpoint, architecture, row[None], label[None], clip_norm=settings.clip_norm
            )
            for row, label in zip(inputs, self.canaries.labels, strict=True)
        ]
        rates = np.array(request.learning_rates)
        noise_variance = (rates**2).sum() * (settings.noise_multiplier * settings.clip_norm) ** 2
        signal_scale = rates.sum() * settings.sampling_rate**2 * recorded.unit_count
        return np.array(correlations) * signal_scale / noise_variance

    def _predict_update(self, recorded: RecordedRound, architecture: Architecture, generator):
        """Run the round without noise, on all known records and a random half of the canaries."""
        canary_count = len(self.canaries.labels)

        def sample_batch() -> Records:
            half = self.canaries.select_rows(generator.random(canary_count) < 0.5)
            return concatenate_records(self.known, half)

        return run_private_steps(
            np.frombuffer(recorded.request.parameters, PARAMETER_DTYPE),
            architecture,
            input_map=InputMap.decode(recorded.settings.input_map, architecture.dimension),
            learning_rates=recorded.request.learning_rates,
            weight_decay=recorded.request.weight_decay,
            clip_norm=recorded.settings.clip_norm,
            noise_multiplier=0.0,
            expected_batch_size=recorded.unit_count,
            sample_batch=sample_batch,
            sample_noise=lambda count: np.zeros(count, np.float32),
        )


def compute_separation(scores: np.ndarray, is_member: np.ndarray) -> float:
    """Return the difference of the mean scores in standard deviations.

    A Gaussian mechanism that costs rho allows at most sqrt(2 rho).
    """
    members, others = scores[is_member], scores[~is_member]
    return float((members.mean() - others.mean()) / np.sqrt((members.var() + others.var()) / 2))


def compute_epsilon_lower_bound(scores: np.ndarray, is_member: np.ndarray) -> float:
    """Guess the highest and lowest `GUESS_SHARE` of `scores`, and bound epsilon at delta 0."""
    guess_count = int(GUESS_SHARE * len(scores))
    ranked = is_member[np.argsort(scores)]
    correct_count = int((~ranked[:guess_count]).sum() + ranked[-guess_count:].sum())
    test = stats.binomtest(correct_count, 2 * guess_count, alternative="greater")
    return max(0.0, float(special.logit(test.proportion_ci(CONFIDENCE).low)))
