"""Sparse counts of visual words from a topic model."""

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.simulation.families.base import FeatureSampler, draw_categories, draw_normal

_CLASS_COUNT = 12
_TOPIC_COUNT = 48
_PATTERN_COUNT = 10
_TOPICS_PER_PATTERN = 3
_MEDIAN_WORD_COUNT = 90


class HistogramFamily:
    """Width 96, 12 classes with geometric frequencies. Features are log(1 + count).

    Classes share their topics and differ in which topics occur together. The number of words in
    a row varies widely. Sites differ in their background words, in how well they detect each
    word, and in the usual number of words.
    """

    def __init__(self, random: np.random.Generator) -> None:
        self.width = 96
        frequencies = 0.78 ** random.permutation(_CLASS_COUNT)
        self.class_prior: FloatArray = frequencies / frequencies.sum()
        self._topics = random.dirichlet(np.full(self.width, 0.08), _TOPIC_COUNT)
        self._patterns = random.integers(
            _TOPIC_COUNT, size=(_CLASS_COUNT, _PATTERN_COUNT, _TOPICS_PER_PATTERN)
        )
        self._pattern_weights = random.dirichlet(np.ones(_PATTERN_COUNT), _CLASS_COUNT)

    def create_sampler(self, random: np.random.Generator, shift_scale: float) -> FeatureSampler:
        """Draw one site's detector."""
        sensitivities = np.exp(draw_normal(random, self.width, scale=0.3 * shift_scale))
        background = 0.1 * shift_scale * random.dirichlet(np.full(self.width, 0.5))
        median_word_count = _MEDIAN_WORD_COUNT * random.lognormal(0, 0.25 * shift_scale)

        def sample_features(labels: IntArray, random: np.random.Generator) -> FloatArray:
            row_count = len(labels)
            topic_weights = random.standard_gamma(0.08, (row_count, _TOPIC_COUNT)) * 2
            patterns = draw_categories(random, self._pattern_weights, labels)
            for topic_indices in self._patterns[labels, patterns].T:
                topic_weights[np.arange(row_count), topic_indices] += random.gamma(3, 1, row_count)
            topic_weights /= topic_weights.sum(axis=1, keepdims=True)
            rates = (topic_weights @ self._topics + background) * sensitivities
            rates *= median_word_count * random.lognormal(0, 0.5, (row_count, 1))
            return np.log1p(random.poisson(rates).astype(np.float32))

        return sample_features
