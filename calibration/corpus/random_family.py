"""Market families whose every property is drawn at random, so that no one shape is fitted."""

import numpy as np

from calibration.corpus import composite_latents, latents
from calibration.corpus.latents import Latent, draw_log_uniform
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.simulation.families.base import FeatureSampler, draw_normal, draw_tail_scales

LATENTS: dict[str, type[Latent]] = {
    "modes": latents.ModeLatent,
    "factors": latents.FactorLatent,
    "parts": latents.PartLatent,
    "manifolds": latents.ManifoldLatent,
    "boundary": latents.BoundaryLatent,
    "shells": composite_latents.ShellLatent,
    "hypercube": composite_latents.HypercubeLatent,
    "trees": composite_latents.TreeLatent,
    "stages": composite_latents.StageLatent,
    "flows": composite_latents.FlowLatent,
    "topics": composite_latents.TopicLatent,
    "translations": composite_latents.TranslationLatent,
    "styles": composite_latents.StyleLatent,
}

# A wide encoder has far fewer factors of variation than features.
_WIDE_LATENT_WIDTH_RANGE = (20, 200)
_OUTPUTS = ("linear", "linear", "rectified", "unit", "squashed", "counts")


class RandomFamily:
    """A latent structure, seen through a random encoder that each site distorts."""

    def __init__(
        self,
        random: np.random.Generator,
        latent_name: str,
        class_count: int | None = None,
        width: int | None = None,
    ) -> None:
        widths, class_counts = [32, 48, 64, 64, 64, 96, 128], [2, 3, 5, 7, 8, 8, 10, 12, 16, 24]
        if latent_name == "factors":
            widths = [64, 96, 128, 192, 256]
        if latent_name == "boundary":
            class_counts = [2, 2, 3, 4, 5, 8]
        self.width = width or int(random.choice(widths))
        class_count = class_count or int(random.choice(class_counts))
        frequencies = np.arange(1, class_count + 1) ** -random.uniform(0, 1.7)
        self.class_prior: FloatArray = frequencies / frequencies.sum()
        latent_width = int(self.width * random.uniform(0.2, 1.0))
        if width is not None:
            latent_width = int(draw_log_uniform(random, *_WIDE_LATENT_WIDTH_RANGE))
        self._latent = LATENTS[latent_name](random, class_count, latent_width)
        unit = latent_width**-0.5
        self._tail = draw_log_uniform(random, 5, 200)
        self._shift = draw_log_uniform(random, 0.3, 2.5) * unit
        self._class_shift = self._shift * random.uniform(0, 0.5)
        self._gain_shift = random.uniform(0, 0.15)
        self._noise = draw_log_uniform(random, 0.02, 0.4)
        hidden_width = self.width * int(random.choice([1, 2]))
        spectrum = np.arange(1, latent_width + 1, dtype=np.float32) ** -random.uniform(0, 0.6)
        spectrum = random.permutation(spectrum) / np.linalg.norm(spectrum)
        self._encoder = spectrum[:, None] * draw_normal(random, latent_width, hidden_width)
        self._biases = draw_normal(random, hidden_width, scale=0.5) + random.uniform(-0.3, 2.5)
        self._decoder = draw_normal(random, hidden_width, self.width, scale=hidden_width**-0.5)
        self._output = random.choice(_OUTPUTS)

    def create_sampler(self, random: np.random.Generator, shift_scale: float) -> FeatureSampler:
        """Draw one site's latent offsets and feature gains."""
        sample_latent = self._latent.create_sampler(random, shift_scale)
        latent_width = len(self._encoder)
        offsets = draw_normal(random, latent_width, scale=self._shift * shift_scale)
        offsets = offsets + draw_normal(
            random, len(self.class_prior), latent_width, scale=self._class_shift
        )
        gains = np.exp(draw_normal(random, self.width, scale=self._gain_shift * shift_scale))
        decoder, center = self._decoder * gains, np.maximum(self._biases, 0) @ self._decoder

        def sample_features(labels: IntArray, random: np.random.Generator) -> FloatArray:
            latent = sample_latent(labels, random)
            latent *= draw_tail_scales(random, len(labels), self._tail)
            hidden = (latent + offsets[labels]) @ self._encoder + self._biases
            features = np.maximum(hidden, 0, out=hidden) @ decoder - center
            return self._apply_output(features, draw_normal(random, *features.shape))

        return sample_features

    def _apply_output(self, features: FloatArray, normals: FloatArray) -> FloatArray:
        if self._output == "counts":
            rates = np.exp(np.minimum(features, 5)) / self._noise
            return np.log1p(np.maximum(np.rint(rates + np.sqrt(rates) * normals), 0))
        features += self._noise * normals
        if self._output == "rectified":
            return np.maximum(features + 0.4, 0)
        if self._output == "unit":
            return np.asarray(features / np.linalg.norm(features, axis=1, keepdims=True))
        return np.tanh(features) if self._output == "squashed" else features
