"""Likelihood-ratio scores for canaries, by an operator who knows every other record.

Each canary is in the table with probability 1/2, so one run gives one trial per canary (Steinke,
Nasr and Jagielski, 2023). Scores of different releases have the same scale, and can be added.
"""

from dataclasses import dataclass

import numpy as np
from scipy import special, stats

from benchmarks.cheating.recording_seller import RecordedRound
from lattice_exchange.datasets.schema import Schema
from lattice_exchange.mixtures.clustering import Clustering
from lattice_exchange.mixtures.geometry import MixtureSpace, clip_rows, sum_groups, unpack_triangle
from lattice_exchange.mixtures.payload import Mixture, MixturePayload, decode_mixture
from lattice_exchange.models.clipping import TrainingRows, run_forward_pass, sum_clipped_gradients
from lattice_exchange.models.input_map import InputMap
from lattice_exchange.models.label_counts import count_label_outcomes
from lattice_exchange.models.private_training import PrivateTrainer
from lattice_exchange.protocol.gateway.training_messages import PARAMETER_DTYPE
from lattice_exchange.seller.records.releases.trainer import decode_network
from lattice_exchange.simulation.tables import Table
from lattice_exchange.valuation.types import ReleasedSketch

GUESS_SHARE = 0.1
CONFIDENCE = 0.95
ASSIGNMENT_DRAW_COUNT = 16
# A center's score is overconfident: the attacker knows neither its rows nor its initial value.
CENTER_SCORE_WEIGHT = 0.25


@dataclass(frozen=True)
class Attacker:
    """What the attacker knows, in table units. It does not know which `canaries` are members."""

    known: Table
    canaries: Table
    schema: Schema

    def score_sketch(self, sketch: ReleasedSketch) -> np.ndarray:
        scores = np.zeros(len(self.canaries[1]))
        sum_variances, moment_variances = (
            np.broadcast_to(variance, self.schema.class_count)
            for variance in (sketch.sum_noise_variance, sketch.moment_noise_variance)
        )
        for label in np.unique(self.canaries[1]):
            known = self.known[0][self.known[1] == label].astype(float)
            is_candidate = self.canaries[1] == label
            rows = self.canaries[0][is_candidate].astype(float)
            sums = sketch.sums[label] - known.sum(axis=0) - rows.sum(axis=0) / 2
            moments = sketch.second_moments[label] - known.T @ known - rows.T @ rows / 2
            scores[is_candidate] = rows @ sums / sum_variances[label] + (
                ((rows @ moments) * rows).sum(axis=1) / (2 * moment_variances[label])
            )
        return scores

    def score_update(self, recorded: RecordedRound) -> np.ndarray:
        """Correlate each canary's clipped gradient with the unexplained part of an update."""
        settings, request = recorded.settings, recorded.request
        architecture, _ = decode_network(settings, self.schema)
        update = np.frombuffer(recorded.update, PARAMETER_DTYPE)
        unexplained = self._predict_release(recorded) - update
        midpoint = (np.frombuffer(request.parameters, PARAMETER_DTYPE) + update) / 2
        correlations = [
            unexplained @ sum_clipped_gradients(midpoint, architecture, row, settings.clip_norm)
            for row in self._list_canary_rows(recorded)
        ]
        rates = np.array(request.learning_rates)
        noise_variance = (rates**2).sum() * (settings.noise_multiplier * settings.clip_norm) ** 2
        signal_scale = rates.sum() * settings.sampling_rate**2 * recorded.unit_count
        return np.array(correlations) * signal_scale / noise_variance

    def score_label_counts(self, recorded: RecordedRound) -> np.ndarray:
        """Score each canary by the unexplained count of its cell."""
        settings = recorded.settings
        architecture, _ = decode_network(settings, self.schema)
        parameters = np.frombuffer(recorded.request.parameters, PARAMETER_DTYPE)
        expected = settings.sampling_rate * self._predict_release(recorded)
        variances = expected + settings.label_step_count * settings.noise_multiplier**2
        cell_scores = (np.frombuffer(recorded.update, PARAMETER_DTYPE) - expected) / variances
        scores = []
        for row in self._list_canary_rows(recorded):
            _, logits = run_forward_pass(parameters, architecture, row.inputs, np.matmul)
            scores.append(count_label_outcomes(logits, row.labels).ravel() @ cell_scores)
        return np.array(scores) * settings.sampling_rate * settings.label_step_count

    def score_mixture(self, payload: MixturePayload) -> np.ndarray:
        """Average the scores over draws of the rows' components, which the node keeps secret."""
        space = MixtureSpace.from_transform(self.schema.transform)
        mixture = decode_mixture(payload, space, self.schema.class_count)
        rows, labels, residuals = map(np.concatenate, zip(self.known, self.canaries, strict=True))
        is_canary = np.arange(len(labels)) >= len(self.known[1])
        weights = np.where(is_canary, 0.5, 1) * np.isin(labels, mixture.classes)
        labels = np.searchsorted(mixture.classes[:-1], labels)
        inputs = InputMap.decode(b"", space.dimension, residual_scale=1).map_rows(rows, residuals)
        classes, points = mixture.component_classes, space.build_points(inputs)
        confusion = sum_groups(mixture.label_counts, classes, len(mixture.classes))
        clustering = Clustering(
            classes,
            mixture.counts,
            mixture.centers[:, : space.dimension],
            mixture.metric,
            label_logits=np.log(confusion.T / confusion.sum(axis=1)),
        )
        scores = []
        for generator in np.random.default_rng(0).spawn(ASSIGNMENT_DRAW_COUNT):
            components = clustering.draw_components(inputs.projected, labels, generator)
            scores.append(score_assigned_points(mixture, points, labels, weights, components))
        return (np.mean(scores, axis=0) * (weights > 0))[is_canary]

    def _predict_release(self, recorded: RecordedRound) -> np.ndarray:
        """Run the round without noise, on all known records and on the canaries at half weight."""
        settings, request = recorded.settings, recorded.request
        batch = [
            self._map_table(recorded, self.known, 1.0),
            self._map_table(recorded, self.canaries, 0.5),
        ]
        trainer = PrivateTrainer(
            architecture=decode_network(settings, self.schema)[0],
            clip_norm=settings.clip_norm,
            noise_multiplier=0.0,
            expected_batch_size=recorded.unit_count,
            label_step_count=settings.label_step_count,
            sample_batch=lambda: batch,
            sample_noise=np.zeros,
            multiply=np.matmul,
        )
        parameters = np.frombuffer(request.parameters, PARAMETER_DTYPE)
        return trainer.run_round(parameters, request.learning_rates, request.weight_decay)

    def _list_canary_rows(self, recorded: RecordedRound) -> list[TrainingRows]:
        inputs, labels, weights, _ = self._map_table(recorded, self.canaries, 1.0)
        return [
            TrainingRows(inputs.select_rows(index), labels[index], weights[index])
            for index in np.arange(len(labels))[:, None]
        ]

    def _map_table(self, recorded: RecordedRound, table: Table, weight: float) -> TrainingRows:
        rows, labels, residuals = table
        _, input_map = decode_network(recorded.settings, self.schema)
        weights = np.full(len(labels), weight, np.float32)
        return TrainingRows(input_map.map_rows(rows, residuals), labels, weights)


def score_assigned_points(
    mixture: Mixture,
    points: np.ndarray,
    labels: np.ndarray,
    weights: np.ndarray,
    components: np.ndarray,
) -> np.ndarray:
    """Correlate each clipped offset with the unexplained centers, label shifts and covariance."""
    offsets = points.astype(float) - mixture.centers[components]
    offsets = clip_rows(offsets, np.quantile(np.linalg.norm(offsets[weights == 1], axis=1), 0.8))
    weighted = offsets * weights[:, None]

    def score_means(groups, counts, means, deviations) -> np.ndarray:
        unexplained = means * counts[:, None] - sum_groups(weighted, groups, len(counts))
        return np.vecdot(offsets, unexplained[groups]) / (deviations * counts)[groups] ** 2

    label_counts = mixture.label_counts.sum(axis=0)
    scores = score_means(components, mixture.counts, 0, mixture.center_deviations)
    scores *= CENTER_SCORE_WEIGHT
    scores += score_means(labels, label_counts, mixture.label_shifts, mixture.label_deviations)
    if mixture.covariance is not None:
        unexplained = (
            unpack_triangle(mixture.covariance) * mixture.counts.sum() - weighted.T @ offsets
        )
        variance = 2 * (mixture.covariance_deviation * mixture.counts.sum()) ** 2
        scores += np.vecdot(offsets @ unexplained, offsets) / variance
    return scores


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
