"""Class structures in a latent space, each with randomly drawn sizes and difficulty."""

from typing import Protocol

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.simulation.families.base import FeatureSampler, draw_categories, draw_normal


def draw_log_uniform(random: np.random.Generator, lower: float, upper: float) -> float:
    """Draw a value whose logarithm is uniform."""
    return float(np.exp(random.uniform(np.log(lower), np.log(upper))))


class Latent(Protocol):
    """Class-conditional distributions whose columns have a variance of about 1."""

    def __init__(self, random: np.random.Generator, class_count: int, width: int) -> None: ...

    def create_sampler(self, random: np.random.Generator, shift_scale: float) -> FeatureSampler:
        """Draw the part of one site's shift that is particular to this structure."""
        ...


class ComponentWeights:
    """Each class's weights over its components, which every site perturbs."""

    def __init__(self, random: np.random.Generator, class_count: int, count: int) -> None:
        self._logits = draw_normal(random, class_count, count, scale=random.uniform(0, 1.2))
        self._shift = random.uniform(0, 0.9)

    def draw_site_weights(self, random: np.random.Generator, shift_scale: float) -> FloatArray:
        """Return unnormalized weights of shape (class_count, count)."""
        shift = draw_normal(random, *self._logits.shape, scale=self._shift * shift_scale)
        return np.exp(self._logits + shift)


class ModeLatent:
    """Gaussian modes, from one a class to a checkerboard."""

    def __init__(self, random: np.random.Generator, class_count: int, width: int) -> None:
        mode_count = int(random.choice([1, 2, 3, 4, 8, 16, 16, 32, 64]))
        unit = width**-0.5
        self._components = ComponentWeights(random, class_count, mode_count)
        self._centers = draw_normal(
            random, class_count, 1, width, scale=unit * random.uniform(0.3, 2.4)
        ) + draw_normal(
            random, class_count, mode_count, width, scale=unit * random.uniform(1.2, 6.0)
        )
        self._deviations = np.exp(
            draw_normal(random, *self._centers.shape, scale=random.uniform(0, 0.3))
        )

    def create_sampler(self, random: np.random.Generator, shift_scale: float) -> FeatureSampler:
        """Draw one site's mode weights."""
        weights = self._components.draw_site_weights(random, shift_scale)

        def sample_rows(labels: IntArray, random: np.random.Generator) -> FloatArray:
            modes = draw_categories(random, weights, labels)
            rows = draw_normal(random, len(labels), self._centers.shape[2])
            return rows * self._deviations[labels, modes] + self._centers[labels, modes]

        return sample_rows


class FactorLatent:
    """One Gaussian a class, with low-rank factors of its own, in a hierarchy of classes."""

    def __init__(self, random: np.random.Generator, class_count: int, width: int) -> None:
        unit = width**-0.5
        parents = draw_normal(random, class_count // 3 + 1, width, scale=random.uniform(0, 3.5))
        own = draw_normal(random, class_count, width, scale=random.uniform(1, 3))
        self._centers = unit * (parents[np.arange(class_count) % len(parents)] + own)
        scale = unit * random.uniform(0.5, 3.5)
        self._factors = draw_normal(random, class_count, random.integers(1, 9), width, scale=scale)

    def create_sampler(self, random: np.random.Generator, shift_scale: float) -> FeatureSampler:
        """Draw the strength of each factor at one site."""
        strengths = draw_normal(random, *self._factors.shape[:2], 1, scale=0.15 * shift_scale)
        factors = self._factors * np.exp(strengths)

        def sample_rows(labels: IntArray, random: np.random.Generator) -> FloatArray:
            rows = draw_normal(random, len(labels), factors.shape[2]) + self._centers[labels]
            for label, factor in enumerate(factors):
                indices = np.flatnonzero(labels == label)
                rows[indices] += draw_normal(random, len(indices), len(factor)) @ factor
            return rows

        return sample_rows


class PartLatent:
    """Sums of a few shared parts. Classes differ in which parts occur together."""

    def __init__(self, random: np.random.Generator, class_count: int, width: int) -> None:
        part_count = int(draw_log_uniform(random, 12, 100))
        pattern_count = int(random.choice([2, 4, 8, 16, 24]))
        self._components = ComponentWeights(random, class_count, pattern_count)
        self._parts = draw_normal(random, part_count, width, scale=width**-0.5)
        self._parts *= random.uniform(2.5, 7)
        shape = (random.integers(2, 5), class_count, pattern_count)
        self._patterns = random.integers(part_count, size=shape)
        self._clutter_count = int(random.integers(4))
        self._amplitude_spread = random.uniform(0.1, 0.7)

    def create_sampler(self, random: np.random.Generator, shift_scale: float) -> FeatureSampler:
        """Draw one site's pattern weights."""
        weights = self._components.draw_site_weights(random, shift_scale)

        def sample_rows(labels: IntArray, random: np.random.Generator) -> FloatArray:
            present = self._patterns[:, labels, draw_categories(random, weights, labels)]
            clutter = random.integers(len(self._parts), size=(self._clutter_count, len(labels)))
            rows = draw_normal(random, len(labels), self._parts.shape[1], scale=0.7)
            for indices in (*present, *clutter):
                amplitudes = draw_normal(random, len(labels), 1, scale=self._amplitude_spread)
                rows += np.exp(amplitudes - 0.4) * self._parts[indices]
            return rows

        return sample_rows


class ManifoldLatent:
    """One curved surface a class, over shared coordinates such as pose."""

    def __init__(self, random: np.random.Generator, class_count: int, width: int) -> None:
        coordinate_count, wave_count = int(random.integers(2, 9)), 24
        scale = random.uniform(0.8, 2.5) * coordinate_count**-0.5
        self._frequencies = draw_normal(random, coordinate_count, wave_count, scale=scale)
        self._phases = random.uniform(0, 2 * np.pi, wave_count).astype(np.float32)
        unit = (2 / (width * wave_count)) ** 0.5
        self._maps = draw_normal(random, wave_count, width, scale=unit * random.uniform(1, 7))
        self._maps = self._maps + draw_normal(
            random, class_count, wave_count, width, scale=unit * random.uniform(1.5, 3.5)
        )

    def create_sampler(self, random: np.random.Generator, shift_scale: float) -> FeatureSampler:
        """Draw one site's usual coordinates."""
        offsets = draw_normal(random, len(self._frequencies), scale=0.3 * shift_scale)

        def sample_rows(labels: IntArray, random: np.random.Generator) -> FloatArray:
            coordinates = draw_normal(random, len(labels), len(offsets)) + offsets
            waves = np.cos(coordinates @ self._frequencies + self._phases)
            rows = draw_normal(random, len(labels), self._maps.shape[2], scale=0.8)
            for label, surface in enumerate(self._maps):
                indices = np.flatnonzero(labels == label)
                rows[indices] += waves[indices] @ surface
            return rows

        return sample_rows


class BoundaryLatent:
    """One Gaussian, cut into classes by a random network of its leading columns."""

    def __init__(self, random: np.random.Generator, class_count: int, width: int) -> None:
        self._width = width
        relevant_count, unit_count = min(width, random.integers(4, 20)), random.integers(8, 64)
        scale = random.uniform(0.6, 1.7) * relevant_count**-0.5
        self._input_weights = draw_normal(random, relevant_count, unit_count, scale=scale)
        self._biases = draw_normal(random, unit_count)
        self._activation = [np.abs, np.tanh, np.cos][random.integers(3)]
        self._output_weights = draw_normal(random, unit_count, class_count)
        self._temperature = draw_log_uniform(random, 0.05, 0.4)
        hidden = self._compute_hidden(draw_normal(random, 4_000, relevant_count))
        self._hidden_means = hidden.mean(axis=0)
        self._output_weights /= (hidden @ self._output_weights).std(axis=0)

    def create_sampler(self, random: np.random.Generator, shift_scale: float) -> FeatureSampler:
        """Draw one site's boundary. Its sampler matches the requested labels by rejection."""
        shift = draw_normal(random, *self._output_weights.shape, scale=0.12 * shift_scale)
        weights = self._output_weights * (1 + shift)

        def sample_rows(labels: IntArray, random: np.random.Generator) -> FloatArray:
            rows = draw_normal(random, len(labels), self._width)
            pending = [np.flatnonzero(labels == label) for label in range(weights.shape[1])]
            while any(map(len, pending)):
                candidates = draw_normal(random, 16_384, len(self._input_weights))
                scores = (self._compute_hidden(candidates) - self._hidden_means) @ weights
                scores += draw_normal(random, *scores.shape, scale=self._temperature)
                drawn_labels = scores.argmax(axis=1)
                for label, indices in enumerate(pending):
                    accepted = candidates[drawn_labels == label][: len(indices)]
                    rows[indices[: len(accepted)], : accepted.shape[1]] = accepted
                    pending[label] = indices[len(accepted) :]
            return rows

        return sample_rows

    def _compute_hidden(self, rows: FloatArray) -> FloatArray:
        return np.asarray(self._activation(rows @ self._input_weights + self._biases))
