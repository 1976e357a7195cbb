"""Latent class structures in which the class interacts with other factors of variation."""

import numpy as np

from calibration.corpus.latents import ComponentWeights, draw_log_uniform
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.simulation.families.base import FeatureSampler, draw_categories, draw_normal


class ShellLatent:
    """Classes differ in their distance from the origin within each of a few subspaces."""

    def __init__(self, random: np.random.Generator, class_count: int, width: int) -> None:
        subspace_count, rank = random.integers(2, 7, 2)
        self._bases = draw_normal(random, subspace_count, rank, width, scale=width**-0.5)
        self._radii = random.uniform(0, random.uniform(4, 9), (subspace_count, class_count, 1))
        self._poles = draw_normal(
            random, subspace_count, class_count, rank, scale=random.uniform(0.1, 0.6)
        )

    def create_sampler(self, random: np.random.Generator, shift_scale: float) -> FeatureSampler:
        """Draw one site's radii."""
        site_radii = self._radii * random.lognormal(0, 0.07 * shift_scale, self._radii.shape)

        def sample_rows(labels: IntArray, random: np.random.Generator) -> FloatArray:
            rows = draw_normal(random, len(labels), self._bases.shape[2], scale=0.8)
            for basis, radii, poles in zip(self._bases, site_radii, self._poles, strict=True):
                points = draw_normal(random, len(labels), len(basis)) + poles[labels]
                points *= radii[labels] / np.linalg.norm(points, axis=1, keepdims=True)
                rows += points @ basis
            return rows

        return sample_rows


class HypercubeLatent:
    """Each class occupies random vertices of a hypercube, as in a parity problem."""

    def __init__(self, random: np.random.Generator, class_count: int, width: int) -> None:
        vertex_count = int(random.choice([2, 3, 4, 8, 16]))
        bit_count = int(np.log2(class_count * vertex_count) + random.integers(1, 6))
        codes = random.choice(2**bit_count, (class_count, vertex_count, 1), replace=False)
        self._vertices = ((codes >> np.arange(bit_count)) % 2 * 2 - 1).astype(np.float32)
        self._components = ComponentWeights(random, class_count, vertex_count)
        self._axes = draw_normal(
            random, bit_count, width, scale=random.uniform(1.3, 2.8) * width**-0.5
        )

    def create_sampler(self, random: np.random.Generator, shift_scale: float) -> FeatureSampler:
        """Draw one site's vertex weights."""
        weights = self._components.draw_site_weights(random, shift_scale)

        def sample_rows(labels: IntArray, random: np.random.Generator) -> FloatArray:
            rows = self._vertices[labels, draw_categories(random, weights, labels)] @ self._axes
            return np.asarray(rows + draw_normal(random, *rows.shape))

        return sample_rows


class TreeLatent:
    """The leaves of a branching random walk. A class is a few subtrees."""

    def __init__(self, random: np.random.Generator, class_count: int, width: int) -> None:
        subtree_count, subtree_depth = int(random.integers(1, 7)), int(random.integers(2, 6))
        depth = int(np.log2(class_count * subtree_count)) + 1 + subtree_depth
        steps = random.uniform(0.85, 1.1) ** np.arange(depth)
        nodes = np.zeros((1, width), np.float32)
        for step in steps / np.linalg.norm(steps) * random.uniform(3, 7) * width**-0.5:
            nodes = nodes.repeat(2, axis=0) + draw_normal(random, 2 * len(nodes), width, scale=step)
        subtrees = random.permutation(nodes.reshape(-1, 2**subtree_depth, width))
        self._leaves = subtrees[: class_count * subtree_count].reshape(class_count, -1, width)
        self._components = ComponentWeights(random, class_count, self._leaves.shape[1])

    def create_sampler(self, random: np.random.Generator, shift_scale: float) -> FeatureSampler:
        """Draw one site's leaf weights."""
        weights = self._components.draw_site_weights(random, shift_scale)

        def sample_rows(labels: IntArray, random: np.random.Generator) -> FloatArray:
            rows = self._leaves[labels, draw_categories(random, weights, labels)]
            return np.asarray(rows + draw_normal(random, *rows.shape, scale=0.9))

        return sample_rows


class StageLatent:
    """Classes are consecutive intervals along a few curves, like the stages of a disease."""

    def __init__(self, random: np.random.Generator, class_count: int, width: int) -> None:
        curve_count, wave_count = int(random.integers(1, 9)), 12
        self._stages = random.permutation(class_count)
        self._components = ComponentWeights(random, class_count, curve_count)
        self._frequencies = draw_normal(
            random, curve_count, wave_count, scale=random.uniform(0.6, 2)
        )
        self._phases = random.uniform(0, 2 * np.pi, (curve_count, wave_count))
        self._axes = draw_normal(
            random, wave_count, width, scale=random.uniform(1.5, 3.5) * width**-0.5
        )
        self._overlap = random.uniform(0.02, 0.2)

    def create_sampler(self, random: np.random.Generator, shift_scale: float) -> FeatureSampler:
        """Draw one site's curve weights, and its offset of the thresholds between stages."""
        weights = self._components.draw_site_weights(random, shift_scale)
        starts = self._stages + random.normal(0, 0.05 * shift_scale)

        def sample_rows(labels: IntArray, random: np.random.Generator) -> FloatArray:
            curves = draw_categories(random, weights, labels)
            positions = random.normal(starts[labels] + random.random(len(labels)), self._overlap)
            angles = positions[:, None] * self._frequencies[curves] + self._phases[curves]
            rows = np.cos(angles, dtype=np.float32) @ self._axes
            return np.asarray(rows + draw_normal(random, *rows.shape, scale=0.9))

        return sample_rows


class FlowLatent:
    """One Gaussian a class in a few dimensions, warped by a random residual network."""

    def __init__(self, random: np.random.Generator, class_count: int, width: int) -> None:
        rank, layer_count = int(random.integers(6, 20)), int(random.integers(2, 6))
        self._centers = draw_normal(
            random, class_count, rank, scale=random.uniform(2, 4) * rank**-0.5
        )
        self._layers = draw_normal(
            random, layer_count, 2, rank, rank, scale=random.uniform(0.8, 1.4) * rank**-0.5
        )
        self._axes = draw_normal(random, rank, width, scale=random.uniform(1, 2) * width**-0.5)

    def create_sampler(self, random: np.random.Generator, shift_scale: float) -> FeatureSampler:
        """Draw one site's offset, which precedes the network."""
        centers = self._centers + draw_normal(random, len(self._axes), scale=0.15 * shift_scale)

        def sample_rows(labels: IntArray, random: np.random.Generator) -> FloatArray:
            points = centers[labels] + draw_normal(random, len(labels), len(self._axes))
            for input_weights, output_weights in self._layers:
                points += np.sin(points @ input_weights) @ output_weights
            rows = points @ self._axes
            return np.asarray(rows + draw_normal(random, *rows.shape, scale=0.6))

        return sample_rows


class TopicLatent:
    """Convex combinations of shared topics. A class has a few Dirichlet distributions."""

    def __init__(self, random: np.random.Generator, class_count: int, width: int) -> None:
        topic_count, profile_count = (
            int(draw_log_uniform(random, 10, 60)),
            int(random.integers(1, 9)),
        )
        self._components = ComponentWeights(random, class_count, profile_count)
        profiles = random.dirichlet(
            np.full(topic_count, random.uniform(0.15, 0.7)), (class_count, profile_count)
        )
        self._concentrations = 0.01 + profiles * draw_log_uniform(random, 4, 25)
        self._topics = draw_normal(
            random, topic_count, width, scale=random.uniform(9, 20) * width**-0.5
        )

    def create_sampler(self, random: np.random.Generator, shift_scale: float) -> FeatureSampler:
        """Draw one site's profile weights and topic frequencies."""
        weights = self._components.draw_site_weights(random, shift_scale)
        frequencies = random.lognormal(0, 0.2 * shift_scale, len(self._topics))

        def sample_rows(labels: IntArray, random: np.random.Generator) -> FloatArray:
            profiles = draw_categories(random, weights, labels)
            shares = random.gamma(self._concentrations[labels, profiles], frequencies)
            rows = (shares / shares.sum(axis=1, keepdims=True)).astype(np.float32) @ self._topics
            return np.asarray(rows + draw_normal(random, *rows.shape, scale=0.8))

        return sample_rows


class TranslationLatent:
    """One smooth template a class, translated cyclically by a random number of columns."""

    def __init__(self, random: np.random.Generator, class_count: int, width: int) -> None:
        spectra = np.fft.rfft(draw_normal(random, class_count, width))
        spectra *= np.arange(1, spectra.shape[1] + 1) ** -random.uniform(0, 0.6)
        templates = np.fft.irfft(spectra, width).astype(np.float32)
        norms = np.linalg.norm(templates, axis=1, keepdims=True)
        self._templates = templates / norms * random.uniform(3, 6)
        self._offset_deviation = draw_log_uniform(random, 0.7, 6)

    def create_sampler(self, random: np.random.Generator, shift_scale: float) -> FeatureSampler:
        """Draw one site's mean translation."""
        mean_offset = random.normal(0, 0.25 * shift_scale * self._offset_deviation)
        width = self._templates.shape[1]

        def sample_rows(labels: IntArray, random: np.random.Generator) -> FloatArray:
            offsets = random.normal(mean_offset, self._offset_deviation, (len(labels), 1))
            columns = (np.arange(width) + np.rint(offsets).astype(int)) % width
            rows = self._templates[labels[:, None], columns]
            return np.asarray(rows + draw_normal(random, *rows.shape, scale=0.9))

        return sample_rows


class StyleLatent:
    """A bilinear map of a class's content vector and a style vector that no class determines."""

    def __init__(self, random: np.random.Generator, class_count: int, width: int) -> None:
        rank, style_count = int(random.integers(5, 17)), int(random.integers(2, 7))
        self._contents = draw_normal(random, class_count, rank)
        self._content_deviation = random.uniform(0.3, 0.8)
        self._mean_style = draw_normal(random, style_count, scale=random.uniform(0.3, 1))
        scale = random.uniform(3, 7) * (width * rank * style_count) ** -0.5
        self._maps = draw_normal(random, style_count * rank, width, scale=scale)

    def create_sampler(self, random: np.random.Generator, shift_scale: float) -> FeatureSampler:
        """Draw one site's mean style."""
        style_count, rank = len(self._mean_style), self._contents.shape[1]
        mean_style = self._mean_style + draw_normal(random, style_count, scale=0.25 * shift_scale)

        def sample_rows(labels: IntArray, random: np.random.Generator) -> FloatArray:
            styles = mean_style + draw_normal(random, len(labels), style_count)
            contents = draw_normal(random, len(labels), rank, scale=self._content_deviation)
            products = styles[:, :, None] * (contents + self._contents[labels])[:, None]
            rows = products.reshape(len(labels), -1) @ self._maps
            return np.asarray(rows + draw_normal(random, *rows.shape, scale=0.8))

        return sample_rows
