"""Unit-norm embeddings of a long-tailed class hierarchy, as a contrastive encoder gives."""

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.simulation.families.base import FeatureSampler, draw_normal, draw_tail_scales

_CLASS_COUNT = 24
_PARENT_COUNT = 6
_FACTOR_COUNT = 4
_STYLE_COUNT = 6


class SphericalFamily:
    """Width 256, 24 Zipf-distributed classes with their own low-rank covariance factors.

    The spectrum follows a power law. Sites move along a few shared style directions, by a
    different amount for each class.
    """

    def __init__(self, random: np.random.Generator) -> None:
        self.width = 256
        frequencies = 1 / random.permutation(np.arange(1, _CLASS_COUNT + 1)) ** 1.1
        self.class_prior: FloatArray = frequencies / frequencies.sum()
        self._spectrum = (np.arange(4, self.width + 4, dtype=np.float32) / 4) ** -0.5
        self._rotation = np.linalg.qr(draw_normal(random, self.width, self.width))[0]
        parents = draw_normal(random, _PARENT_COUNT, self.width, scale=0.2)
        self._centers = parents[np.arange(_CLASS_COUNT) % _PARENT_COUNT]
        self._centers += draw_normal(random, _CLASS_COUNT, self.width, scale=0.16)
        self._centers += draw_normal(random, self.width, scale=0.8)
        self._factors = draw_normal(random, _CLASS_COUNT, _FACTOR_COUNT, self.width, scale=0.16)
        self._styles = draw_normal(random, _STYLE_COUNT, self.width, scale=0.12)
        self._class_styles = draw_normal(random, _CLASS_COUNT, _STYLE_COUNT, self.width, scale=0.03)

    def create_sampler(self, random: np.random.Generator, shift_scale: float) -> FeatureSampler:
        """Draw one site's coordinates in the style space."""
        style = draw_normal(random, _STYLE_COUNT, scale=shift_scale)
        centers = self._centers + style @ (self._styles + self._class_styles)
        noise_scale = float(np.exp(0.08 * shift_scale * random.standard_normal()))
        mixing = self._spectrum[:, None] * self._rotation

        def sample_features(labels: IntArray, random: np.random.Generator) -> FloatArray:
            latent = draw_normal(random, len(labels), self.width, scale=noise_scale)
            latent *= draw_tail_scales(random, len(labels), 12)
            for label in range(_CLASS_COUNT):
                indices = np.flatnonzero(labels == label)
                loadings = draw_normal(random, len(indices), _FACTOR_COUNT)
                latent[indices] += centers[label] + loadings @ self._factors[label]
            features: FloatArray = latent @ mixing
            features /= np.linalg.norm(features, axis=1, keepdims=True)
            return features

        return sample_features
