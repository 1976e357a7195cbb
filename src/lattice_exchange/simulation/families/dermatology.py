"""Many heavy-tailed modes a class, seen through a random ReLU encoder."""

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.simulation.families.base import (
    FeatureSampler,
    draw_categories,
    draw_normal,
    draw_tail_scales,
)

# Images per diagnosis in the six-site split of ISIC 2019: MEL, NV, BCC, AK, BKL, DF, VASC, SCC.
_CLASS_COUNTS = np.array([4185, 11326, 3323, 867, 2426, 239, 253, 628])
_LATENT_WIDTH = 32
_HIDDEN_WIDTH = 64
_MODE_COUNT = 32
_REGION_COUNT = 4
_CLASS_SPREAD = 0.25
_MODE_SPREAD = 0.9


class DermatologyFamily:
    """Width 64, 8 classes at 47:1. Sites differ in mode weights, latent offset and gain."""

    def __init__(self, random: np.random.Generator) -> None:
        self.width = 64
        self.class_prior: FloatArray = _CLASS_COUNTS / _CLASS_COUNTS.sum()
        class_count = len(self.class_prior)
        self._centers = draw_normal(random, class_count, 1, _LATENT_WIDTH, scale=_CLASS_SPREAD)
        self._centers = self._centers + draw_normal(
            random, class_count, _MODE_COUNT, _LATENT_WIDTH, scale=_MODE_SPREAD
        )
        self._deviations = 0.85 * np.exp(draw_normal(random, *self._centers.shape, scale=0.25))
        self._mode_logits = draw_normal(random, class_count, _MODE_COUNT, scale=0.5)
        self._region_logits = draw_normal(random, _REGION_COUNT, class_count, _MODE_COUNT)
        self._region_offsets = draw_normal(random, _REGION_COUNT, _LATENT_WIDTH, scale=0.2)
        self._input_weights = draw_normal(
            random, _LATENT_WIDTH, _HIDDEN_WIDTH, scale=_LATENT_WIDTH**-0.5
        )
        self._biases = draw_normal(random, _HIDDEN_WIDTH, scale=0.5) + 0.3
        self._output_weights = draw_normal(
            random, _HIDDEN_WIDTH, self.width, scale=_HIDDEN_WIDTH**-0.5
        )

    def create_sampler(self, random: np.random.Generator, shift_scale: float) -> FeatureSampler:
        """Draw one site of a random region."""
        region_index = random.integers(_REGION_COUNT)
        logit_shift = self._region_logits[region_index] + draw_normal(
            random, *self._mode_logits.shape
        )
        mode_weights = np.exp(self._mode_logits + 0.4 * shift_scale * logit_shift)
        centers = self._centers + self._region_offsets[region_index]
        centers += draw_normal(random, _LATENT_WIDTH, scale=0.15 * shift_scale)
        gains = np.exp(draw_normal(random, self.width, scale=0.05 * shift_scale))
        output_weights = self._output_weights * gains
        offsets = draw_normal(random, self.width, scale=0.03 * shift_scale)

        def sample_features(labels: IntArray, random: np.random.Generator) -> FloatArray:
            modes = draw_categories(random, mode_weights, labels)
            latent = draw_normal(random, len(labels), _LATENT_WIDTH)
            latent *= self._deviations[labels, modes] * draw_tail_scales(random, len(labels), 6)
            latent += centers[labels, modes]
            hidden = latent @ self._input_weights
            hidden += self._biases
            features: FloatArray = np.maximum(hidden, 0, out=hidden) @ output_weights
            features += draw_normal(random, *features.shape, scale=0.12)
            features += offsets
            return features

        return sample_features
