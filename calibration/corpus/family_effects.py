"""Randomized changes of a synthetic family. Unlike an anomaly, each reads a row's true class."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

import numpy as np

from calibration.corpus.latents import draw_log_uniform
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.simulation.families.base import Family, FeatureSampler, draw_normal

FamilyEffect = Callable[[Family, np.random.Generator], Family]
_RowMap = Callable[[FloatArray, IntArray, np.random.Generator], FloatArray]
_Activation = Callable[[FloatArray], FloatArray]

_PROBE_ROW_COUNT = 1_000


@dataclass
class _MappedFamily:
    """`family`, with a map from `draw_row_map` applied to the rows of each site."""

    family: Family
    draw_row_map: Callable[[np.random.Generator, float], _RowMap]
    width: int
    class_prior: FloatArray
    shift_factor: float = 1.0

    def create_sampler(self, random: np.random.Generator, shift_scale: float) -> FeatureSampler:
        """Draw one site of `family`, and its map."""
        sample_features = self.family.create_sampler(random, self.shift_factor * shift_scale)
        map_rows = self.draw_row_map(random, shift_scale)
        return lambda labels, random: map_rows(sample_features(labels, random), labels, random)


def reduce_site_shifts(family: Family, random: np.random.Generator) -> Family:
    """Scale the differences between sites by 0 to 0.3."""

    def map_rows(features: FloatArray, _: IntArray, __: np.random.Generator) -> FloatArray:
        return features

    factor = random.uniform(0, 0.3)
    return _MappedFamily(family, lambda *_: map_rows, family.width, family.class_prior, factor)


def add_power_law_spectrum(
    family: Family, random: np.random.Generator, signal_range: tuple[float, float]
) -> Family:
    """Give a flat family an encoder's spectrum, and class offsets with a norm in `signal_range`."""
    ranks = np.arange(1, family.width + 1, dtype=np.float32)
    signal = ranks ** -random.uniform(0.05, 0.3)
    signal *= draw_log_uniform(random, *signal_range) / np.linalg.norm(signal)
    offsets = signal * draw_normal(random, len(family.class_prior), family.width)
    rotation = np.linalg.qr(draw_normal(random, family.width, family.width))[0]
    encoder = ranks[:, None] ** -random.uniform(0.3, 0.6) * rotation

    def map_rows(features: FloatArray, labels: IntArray, _: np.random.Generator) -> FloatArray:
        return np.asarray((features + offsets[labels]) @ encoder)

    return _MappedFamily(family, lambda *_: map_rows, family.width, family.class_prior)


def add_nonlinear_encoder(
    family: Family, random: np.random.Generator, *, is_periodic: bool = False
) -> Family:
    """Replace the features by 384 to 768 noisy rectified, or periodic, projections of them."""
    return _encode_features(family, random, np.sin if is_periodic else partial(np.maximum, 0))


def add_random_encoder(family: Family, random: np.random.Generator) -> Family:
    """Do the same with a saturating, folded, radial or periodic activation of a random scale."""
    activations: tuple[_Activation, ...] = np.tanh, np.abs, lambda x: np.exp(-x * x), np.cos
    activate = activations[random.integers(len(activations))]
    scale = np.float32(draw_log_uniform(random, 0.6, 1.5))
    return _encode_features(family, random, lambda inputs: activate(scale * inputs))


def _encode_features(family: Family, random: np.random.Generator, activate: _Activation) -> Family:
    probe, width = _draw_probe(family, random), int(random.choice([384, 512, 512, 768]))
    center, weights = probe.mean(axis=0), draw_normal(random, family.width, width)
    weights /= ((probe - center) @ weights).std(axis=0)
    biases, noise = draw_normal(random, width, scale=0.6), draw_log_uniform(random, 0.1, 0.5)

    def map_rows(features: FloatArray, _: IntArray, random: np.random.Generator) -> FloatArray:
        outputs = activate((features - center) @ weights + biases)
        return np.asarray(outputs + draw_normal(random, *outputs.shape, scale=noise))

    return _MappedFamily(family, lambda *_: map_rows, width, family.class_prior)


def add_camera_distortions(
    family: Family, random: np.random.Generator, *, is_saturating: bool = False
) -> Family:
    """Give each site its own offset, class offsets, linear map, noise level and maybe saturation.

    The offsets and the map lie in the span of the rows, where a classifier cannot ignore them.
    """
    probe, strength = _draw_probe(family, random), draw_log_uniform(random, 0.2, 1.0)
    center, deviations = probe.mean(axis=0), probe.std(axis=0) + np.float32(1e-3)
    basis = (probe - center) / np.float32(len(probe) ** 0.5)
    rank = min(family.width, 32)

    def draw_row_map(random: np.random.Generator, shift_scale: float) -> _RowMap:
        scale = strength * shift_scale**0.5

        def draw_directions(count: int, length: float) -> FloatArray:
            return np.asarray(draw_normal(random, count, len(basis), scale=length) @ basis)

        offsets = draw_directions(1, 0.6 * scale)
        offsets = offsets + draw_directions(len(family.class_prior), 0.1 * scale)
        inputs = draw_normal(random, family.width, rank) / deviations[:, None]
        outputs = draw_directions(rank, 0.6 * scale * (rank * family.width) ** -0.5)
        noise = deviations * np.float32(random.uniform(0, 0.4) * scale)
        limits = deviations * np.float32(draw_log_uniform(random, 0.8, 4))

        def map_rows(
            features: FloatArray, labels: IntArray, random: np.random.Generator
        ) -> FloatArray:
            rows = features - center
            rows += rows @ inputs @ outputs + offsets[labels]
            rows += noise * draw_normal(random, *rows.shape)
            return np.asarray(center + (limits * np.tanh(rows / limits) if is_saturating else rows))

        return map_rows

    return _MappedFamily(family, draw_row_map, family.width, family.class_prior)


def add_feature_crosstalk(
    family: Family, random: np.random.Generator, angle_range: tuple[float, float]
) -> Family:
    """Blend each feature with another that depends on the site, which tilts the span of its rows.

    A typical site's blend is a rotation by radians within `angle_range`.
    """
    center, angle = _draw_probe(family, random).mean(axis=0), random.uniform(*angle_range)

    def draw_row_map(random: np.random.Generator, shift_scale: float) -> _RowMap:
        columns, site_angle = random.permutation(family.width), np.float32(angle * shift_scale**0.5)

        def map_rows(features: FloatArray, _: IntArray, __: np.random.Generator) -> FloatArray:
            rows = features - center
            return np.asarray(
                center + np.cos(site_angle) * rows + np.sin(site_angle) * rows[:, columns]
            )

        return map_rows

    return _MappedFamily(family, draw_row_map, family.width, family.class_prior)


def _draw_probe(family: Family, random: np.random.Generator) -> FloatArray:
    """Draw rows of a typical site, with equal class shares."""
    labels = np.arange(_PROBE_ROW_COUNT) % len(family.class_prior)
    return family.create_sampler(random, 1.0)(labels, random)
