"""One connected density of non-negative features, labelled by a random network."""

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.simulation.families.base import FeatureSampler, draw_normal

_LATENT_WIDTH = 14
_TEACHER_WIDTH = 24
_LINEAR_SHARE = 0.8
_LABEL_TEMPERATURE = 0.15


class TeacherFamily:
    """Width 32, 2 classes. There are no clusters: the classes meet at a curved boundary.

    Features are skewed, like pooled activations. Sites differ in their latent mean and scale
    (covariate shift) and in the linear term of the boundary (concept shift).
    """

    def __init__(self, random: np.random.Generator) -> None:
        self.width = 32
        self.class_prior: FloatArray = np.array([0.55, 0.45])
        scale = _LATENT_WIDTH**-0.5
        self._encoder = draw_normal(random, _LATENT_WIDTH, self.width, scale=scale)
        self._encoder_biases = draw_normal(random, self.width, scale=0.4) + 0.5
        self._teacher = draw_normal(random, _LATENT_WIDTH, _TEACHER_WIDTH, scale=1.5 * scale)
        self._phases = random.uniform(0, 2 * np.pi, _TEACHER_WIDTH).astype(np.float32)
        direction = draw_normal(random, _LATENT_WIDTH)
        self._direction = direction * (_LINEAR_SHARE / np.linalg.norm(direction))

    def create_sampler(self, random: np.random.Generator, shift_scale: float) -> FeatureSampler:
        """Draw one site. Its sampler matches the requested labels by rejection."""
        offsets = draw_normal(random, _LATENT_WIDTH, scale=0.2 * shift_scale)
        scales = np.exp(draw_normal(random, _LATENT_WIDTH, scale=0.1 * shift_scale))
        direction = self._direction + draw_normal(random, _LATENT_WIDTH, scale=0.06 * shift_scale)

        def sample_features(labels: IntArray, random: np.random.Generator) -> FloatArray:
            latent = np.empty((len(labels), _LATENT_WIDTH), np.float32)
            pending = [np.flatnonzero(labels == label) for label in (0, 1)]
            while pending_count := sum(map(len, pending)):
                candidates = draw_normal(random, pending_count + 64, _LATENT_WIDTH)
                candidates = candidates * scales + offsets
                candidate_labels = self._draw_labels(candidates, direction, random)
                for label, indices in enumerate(pending):
                    accepted = candidates[candidate_labels == label][: len(indices)]
                    latent[indices[: len(accepted)]] = accepted
                    pending[label] = indices[len(accepted) :]
            activations = latent @ self._encoder + self._encoder_biases
            activations += draw_normal(random, *activations.shape, scale=0.2)
            return np.asarray(np.maximum(activations, 0) ** np.float32(1.5))

        return sample_features

    def _draw_labels(
        self, latent: FloatArray, direction: FloatArray, random: np.random.Generator
    ) -> IntArray:
        waves = np.cos(latent @ self._teacher + self._phases).sum(axis=1)
        scores = latent @ direction + waves * (2 / _TEACHER_WIDTH) ** 0.5
        thresholds = random.logistic(0, _LABEL_TEMPERATURE, len(latent))
        return np.asarray(scores > thresholds, dtype=np.int64)
