"""Market families whose every property is drawn at random, so that no one shape is fitted."""

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.simulation.families.base import (
    FeatureSampler,
    draw_categories,
    draw_normal,
    draw_tail_scales,
)


def draw_log_uniform(random: np.random.Generator, lower: float, upper: float) -> float:
    """Draw a value whose logarithm is uniform."""
    return float(np.exp(random.uniform(np.log(lower), np.log(upper))))


class RandomFamily:
    """Latent modes seen through a random encoder, from linearly separable to checkerboard."""

    def __init__(self, random: np.random.Generator) -> None:
        self.width = int(random.choice([32, 48, 64, 64, 64, 96, 128]))
        class_count = int(random.choice([2, 3, 5, 7, 8, 8, 10, 16]))
        frequencies = np.arange(1, class_count + 1) ** -random.uniform(0, 1.7)
        self.class_prior: FloatArray = frequencies / frequencies.sum()
        latent_width = int(self.width * random.uniform(0.2, 0.9))
        mode_count = int(random.choice([1, 2, 3, 4, 8, 16, 16, 32]))
        unit = latent_width**-0.5
        self._centers = draw_normal(
            random, class_count, 1, latent_width, scale=unit * random.uniform(0.3, 2.4)
        ) + draw_normal(
            random, class_count, mode_count, latent_width, scale=unit * random.uniform(1.2, 5.5)
        )
        self._deviations = np.exp(
            draw_normal(random, *self._centers.shape, scale=random.uniform(0, 0.3))
        )
        self._tail = draw_log_uniform(random, 4, 40)
        self._shift = draw_log_uniform(random, 0.3, 2.5) * unit
        self._class_shift = self._shift * random.uniform(0, 0.6)
        self._mode_shift = random.uniform(0, 0.9)
        self._noise = draw_log_uniform(random, 0.03, 0.4)
        hidden_width = self.width * int(random.choice([1, 2]))
        self._encoder = draw_normal(random, latent_width, hidden_width, scale=unit)
        self._biases = draw_normal(random, hidden_width, scale=0.5) + random.uniform(-0.3, 1.5)
        self._decoder = draw_normal(random, hidden_width, self.width, scale=hidden_width**-0.5)
        self._output = random.choice(["linear", "linear", "rectified", "unit"])

    def create_sampler(self, random: np.random.Generator, shift_scale: float) -> FeatureSampler:
        """Draw one site's offsets and mode weights."""
        class_count, mode_count, latent_width = self._centers.shape
        mode_weights = np.exp(
            draw_normal(random, class_count, mode_count, scale=self._mode_shift * shift_scale)
        )
        centers = (
            self._centers
            + draw_normal(random, latent_width, scale=self._shift * shift_scale)
            + draw_normal(random, class_count, 1, latent_width, scale=self._class_shift)
        )

        def sample_features(labels: IntArray, random: np.random.Generator) -> FloatArray:
            modes = draw_categories(random, mode_weights, labels)
            latent = draw_normal(random, len(labels), latent_width)
            latent *= self._deviations[labels, modes]
            latent *= draw_tail_scales(random, len(labels), self._tail)
            hidden = (latent + centers[labels, modes]) @ self._encoder + self._biases
            features = np.maximum(hidden, 0) @ self._decoder
            features += draw_normal(random, *features.shape, scale=self._noise)
            if self._output == "rectified":
                features = np.maximum(features + 0.7, 0)
            elif self._output == "unit":
                features /= np.linalg.norm(features, axis=1, keepdims=True)
            return features.astype(np.float32)

        return sample_features
