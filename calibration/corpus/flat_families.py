"""Families with a flat spectrum, in which overfitting and privacy noise are at their largest."""

import numpy as np

from calibration.corpus.latents import draw_log_uniform
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.simulation.families.base import FeatureSampler, draw_normal


class IsotropicFamily:
    """Gaussian classes with an identity covariance, at sites that differ little."""

    def __init__(
        self, random: np.random.Generator, class_count: int | None = None, width: int | None = None
    ) -> None:
        self.width = width or int(random.choice([32, 48, 64, 96, 128, 160, 320]))
        class_count = class_count or int(random.choice([2, 2, 3, 5, 8, 12, 20]))
        frequencies = np.arange(1, class_count + 1) ** -random.uniform(0, 0.8)
        self.class_prior: FloatArray = frequencies / frequencies.sum()
        norm = draw_log_uniform(random, 0.8, 2.0) * np.sqrt(np.log(class_count))
        self._means = draw_normal(random, class_count, self.width, scale=norm / self.width**0.5)
        self._shift = draw_log_uniform(random, 0.01, 0.2)

    def create_sampler(self, random: np.random.Generator, shift_scale: float) -> FeatureSampler:
        """Draw one site's offset."""
        means = self._means + draw_normal(random, self.width, scale=self._shift * shift_scale)

        def sample_features(labels: IntArray, random: np.random.Generator) -> FloatArray:
            return np.asarray(means[labels] + draw_normal(random, len(labels), self.width))

        return sample_features


class FoldedFamily(IsotropicFamily):
    """The same with random signs for half of each row, whose signal no linear model can read."""

    def create_sampler(self, random: np.random.Generator, shift_scale: float) -> FeatureSampler:
        """Draw one site's offset."""
        sample_unfolded = super().create_sampler(random, shift_scale)

        def sample_features(labels: IntArray, random: np.random.Generator) -> FloatArray:
            features = sample_unfolded(labels, random)
            features[random.random(len(labels)) < 0.5, ::2] *= -1
            return features

        return sample_features


class BimodalFamily(IsotropicFamily):
    """Each class has two modes at opposite offsets from its mean, which only an MLP can use."""

    def __init__(
        self, random: np.random.Generator, class_count: int | None = None, width: int | None = None
    ) -> None:
        super().__init__(random, class_count, width)
        scale = draw_log_uniform(random, 1.5, 4.0) / self.width**0.5
        self._offsets = draw_normal(random, len(self.class_prior), self.width, scale=scale)

    def create_sampler(self, random: np.random.Generator, shift_scale: float) -> FeatureSampler:
        """Draw one site's offset."""
        sample_unimodal = super().create_sampler(random, shift_scale)

        def sample_features(labels: IntArray, random: np.random.Generator) -> FloatArray:
            signs = random.choice(np.array([-1, 1], np.float32), (len(labels), 1))
            return np.asarray(sample_unimodal(labels, random) + signs * self._offsets[labels])

        return sample_features


FLAT_FAMILIES = {"isotropic": IsotropicFamily, "folded": FoldedFamily, "bimodal": BimodalFamily}
