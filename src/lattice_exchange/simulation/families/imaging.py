"""Rendered lesion images, seen through each site's camera and a random convolutional encoder.

It is held out from estimator tuning. Images have the shape (3, height, width, row_count): with
rows on the last axis, per-row parameters broadcast over contiguous memory.
"""

from typing import NamedTuple

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.simulation.families.base import FeatureSampler, draw_categories, draw_normal

_CLASS_COUNT = 7
_SUBTYPE_COUNT = 8
_CLASS_SPREAD = 0.45
_SUBTYPE_SPREAD = 0.8
_LESION_SPREAD = 0.35
_IMAGE_SIZE = 16
_FILTER_COUNT = 24
_FEATURE_COUNT = 80
_BATCH_ROW_COUNT = 128
_CALIBRATION_ROW_COUNT = 512
_HAIR_PROBABILITY = 0.2
# Absorbance of melanin, hemoglobin and keratin (columns) in red, green and blue light (rows).
_ABSORBANCES = np.array([[0.5, 0.1, -0.3], [0.75, 0.8, -0.35], [1.0, 0.45, -0.6]], np.float32)
_COORDINATES = np.linspace(-1, 1, _IMAGE_SIZE, dtype=np.float32)
_X, _Y = _COORDINATES[None, :, None], _COORDINATES[:, None, None]


class _Morphology(NamedTuple):
    """Lesion attributes of shape (row_count,), with a deviation near 1 in the population."""

    size: FloatArray
    elongation: FloatArray
    border_irregularity: FloatArray
    border_sharpness: FloatArray
    melanin: FloatArray
    hemoglobin: FloatArray
    keratin: FloatArray
    rim_contrast: FloatArray
    network_contrast: FloatArray
    network_frequency: FloatArray
    vessel_contrast: FloatArray
    vessel_frequency: FloatArray


class _Camera:
    """One site's magnification, white balance, vignetting, focus, tone curve and sensor noise."""

    def __init__(self, random: np.random.Generator, shift_scale: float) -> None:
        self.magnification = random.lognormal(0, 0.03 * shift_scale)
        vignetting = 0.08 * random.lognormal(0, 0.2 * shift_scale)
        self._log_gains = draw_normal(random, 3, 1, 1, 1, scale=0.012 * shift_scale)
        self._log_gains = self._log_gains - vignetting * (_X**2 + _Y**2)
        blur_radius = 0.45 * random.lognormal(0, 0.04 * shift_scale)
        indices = np.arange(_IMAGE_SIZE, dtype=np.float32)
        kernel = np.exp(-0.5 * ((indices[:, None] - indices) / blur_radius) ** 2)
        self._blur_matrix = kernel / kernel.sum(axis=1, keepdims=True)
        self._gamma = random.lognormal(0, 0.03 * shift_scale)
        self._noise_deviation = 0.012 * random.lognormal(0, 0.3 * shift_scale)

    def capture_images(self, absorbance: FloatArray, random: np.random.Generator) -> FloatArray:
        """Convert `absorbance` to pixel values in [0, 1], with random lighting for each row."""
        row_count = absorbance.shape[-1]
        log_exposures = draw_normal(random, row_count, scale=0.08)
        log_exposures = log_exposures + draw_normal(random, 3, 1, 1, row_count, scale=0.02)
        images = np.exp(self._gamma * (self._log_gains + log_exposures - absorbance))
        images = self._blur_matrix @ images
        images = (self._blur_matrix @ images.reshape(3, _IMAGE_SIZE, -1)).reshape(images.shape)
        images += draw_normal(random, *images.shape[1:], scale=self._noise_deviation)
        return np.asarray(np.clip(images, 0, 1, out=images))


class _Convolution:
    """Random filters with stride 2 and ReLU, batch-normalized on `calibration_inputs`."""

    def __init__(self, filters: FloatArray, calibration_inputs: FloatArray) -> None:
        self._kernel_size = filters.shape[-1]
        weights = filters.reshape(len(filters), -1)
        responses = np.tensordot(weights, self._extract_patches(calibration_inputs), 1)
        deviations = responses.std(axis=(1, 2, 3), keepdims=True)
        self._weights = weights / deviations.reshape(-1, 1)
        self._biases = -responses.mean(axis=(1, 2, 3), keepdims=True) / deviations

    def compute_activations(self, inputs: FloatArray) -> FloatArray:
        """Map `inputs` to the shape (filter_count, output_height, output_width, row_count)."""
        responses: FloatArray = np.tensordot(self._weights, self._extract_patches(inputs), 1)
        responses += self._biases
        return np.maximum(responses, 0, out=responses)

    def _extract_patches(self, inputs: FloatArray) -> FloatArray:
        window_shape = (len(inputs), self._kernel_size, self._kernel_size)
        windows = sliding_window_view(inputs, (*window_shape, inputs.shape[-1]))[0, ::2, ::2, 0]
        return np.moveaxis(windows, (0, 1), (3, 4)).reshape(
            -1, *windows.shape[:2], inputs.shape[-1]
        )


class ImagingFamily:
    """Width 80, 7 classes at 20:1. Features are average-pooled activations of 16 x 16 RGB images.

    A class is a mixture of morphological subtypes. Position, rotation, skin tone, exposure and
    hair vary independently of the class. Sites differ in their camera, their patients' skin tone
    and their subtype frequencies; the encoder is the same for all.
    """

    def __init__(self, random: np.random.Generator) -> None:
        self.width = _FEATURE_COUNT
        frequencies = random.permutation(np.arange(1, _CLASS_COUNT + 1)) ** -1.54
        self.class_prior: FloatArray = frequencies / frequencies.sum()
        attribute_count = len(_Morphology._fields)
        self._subtypes = draw_normal(random, _CLASS_COUNT, 1, attribute_count, scale=_CLASS_SPREAD)
        self._subtypes = self._subtypes + draw_normal(
            random, _CLASS_COUNT, _SUBTYPE_COUNT, attribute_count, scale=_SUBTYPE_SPREAD
        )
        self._subtype_logits = draw_normal(random, _CLASS_COUNT, _SUBTYPE_COUNT, scale=0.5)
        labels = random.integers(_CLASS_COUNT, size=_CALIBRATION_ROW_COUNT)
        images = self._create_image_sampler(random, 0.0)(labels, random)
        self._first_layer = _Convolution(_draw_image_filters(random), images)
        self._second_layer = _Convolution(
            _draw_hidden_filters(random), self._first_layer.compute_activations(images)
        )

    def create_sampler(self, random: np.random.Generator, shift_scale: float) -> FeatureSampler:
        """Draw one site's camera and patient population."""
        sample_images = self._create_image_sampler(random, shift_scale)

        def sample_features(labels: IntArray, random: np.random.Generator) -> FloatArray:
            features = np.empty((len(labels), self.width), np.float32)
            for start in range(0, len(labels), _BATCH_ROW_COUNT):
                batch = slice(start, start + _BATCH_ROW_COUNT)
                hidden = self._first_layer.compute_activations(sample_images(labels[batch], random))
                features[batch] = self._second_layer.compute_activations(hidden).mean(axis=(1, 2)).T
            return features

        return sample_features

    def _create_image_sampler(
        self, random: np.random.Generator, shift_scale: float
    ) -> FeatureSampler:
        camera = _Camera(random, shift_scale)
        skin_melanin = 0.25 * random.lognormal(0, 0.12 * shift_scale)
        logit_shift = draw_normal(random, *self._subtype_logits.shape, scale=0.4 * shift_scale)
        subtype_weights = np.exp(self._subtype_logits + logit_shift)

        def sample_images(labels: IntArray, random: np.random.Generator) -> FloatArray:
            attributes = self._subtypes[labels, draw_categories(random, subtype_weights, labels)]
            attributes += draw_normal(random, *attributes.shape, scale=_LESION_SPREAD)
            morphology = _Morphology(*np.ascontiguousarray(attributes.T))
            pigments = _render_lesions(morphology, camera.magnification, random)
            pigments[0] += skin_melanin * np.exp(draw_normal(random, len(labels), scale=0.25))
            pigments[0] += _render_hairs(len(labels), random)
            return camera.capture_images(np.tensordot(_ABSORBANCES, pigments, 1), random)

        return sample_images


def _render_lesions(
    morphology: _Morphology, magnification: float, random: np.random.Generator
) -> FloatArray:
    """Return the concentrations of melanin, hemoglobin and keratin at each pixel."""
    row_count = len(morphology.size)
    major_axis, minor_axis = _draw_axes(row_count, 0.08, random)
    major_axis, minor_axis = major_axis / magnification, minor_axis / magnification
    aspect_ratio = np.exp(0.3 + 0.25 * morphology.elongation)
    squared_radius = major_axis**2 / aspect_ratio + minor_axis**2 * aspect_ratio
    squared_radius *= 2 * np.exp(-0.35 * morphology.size)
    lobes = _draw_wave(major_axis, 5.0, random) * _draw_wave(minor_axis, 5.0, random)
    border_distance = (
        1 - squared_radius + 0.3 * np.exp(0.5 * morphology.border_irregularity) * lobes
    )
    mask = 0.5 + 0.5 * np.tanh(2.5 * np.exp(0.5 * morphology.border_sharpness) * border_distance)

    network_frequency = 11 * np.exp(0.25 * morphology.network_frequency)
    network = _draw_wave(major_axis, network_frequency, random)
    network *= _draw_wave(minor_axis, network_frequency, random)
    vessels = _draw_wave(major_axis, 9 * np.exp(0.3 * morphology.vessel_frequency), random)
    melanin = 0.6 * np.exp(0.35 * morphology.melanin)
    melanin = melanin + 0.3 * np.exp(0.5 * morphology.network_contrast) * network
    melanin += 0.35 * morphology.rim_contrast * (np.minimum(squared_radius, 1) - 0.5)
    hemoglobin = 0.25 * np.exp(0.5 * morphology.vessel_contrast) * vessels
    hemoglobin += 0.35 * np.exp(0.45 * morphology.hemoglobin)
    keratin = 0.35 * np.exp(0.45 * morphology.keratin)
    return np.stack(
        [mask * np.maximum(melanin, 0), mask * np.maximum(hemoglobin, 0), mask * keratin]
    )


def _render_hairs(row_count: int, random: np.random.Generator) -> FloatArray:
    """Return the melanin of one straight hair, or 0 for rows without one."""
    distance, _ = _draw_axes(row_count, 0.6, random)
    has_hair = random.random(row_count) < _HAIR_PROBABILITY
    return np.asarray(np.maximum(0.7 - 6 * np.abs(distance), 0) * has_hair)


def _draw_axes(
    row_count: int, offset_deviation: float, random: np.random.Generator
) -> tuple[FloatArray, FloatArray]:
    """Return each pixel's two coordinates after a random translation and rotation."""
    angles = 2 * np.pi * random.random(row_count, dtype=np.float32)
    x_offsets, y_offsets = draw_normal(random, 2, row_count, scale=offset_deviation)
    x, y = _X - x_offsets, _Y - y_offsets
    cosines, sines = np.cos(angles), np.sin(angles)
    return x * cosines + y * sines, y * cosines - x * sines


def _draw_wave(
    coordinates: FloatArray, frequency: FloatArray | float, random: np.random.Generator
) -> FloatArray:
    """Return a sinusoid along `coordinates` with a random phase for each row."""
    phases = 2 * np.pi * random.random(coordinates.shape[-1], dtype=np.float32)
    return np.asarray(np.sin(coordinates * frequency + phases))


def _draw_image_filters(random: np.random.Generator) -> FloatArray:
    """Draw 4 x 4 filters as in a trained first layer: oriented waves and color opponents."""
    offsets = np.arange(4, dtype=np.float32) - 1.5
    x_frequencies, y_frequencies = draw_normal(random, 2, _FILTER_COUNT, 1, 1, 1, scale=1.2)
    phases = 2 * np.pi * random.random((_FILTER_COUNT, 1, 1, 1), dtype=np.float32)
    kernels = np.cos(x_frequencies * offsets + y_frequencies * offsets[:, None] + phases)
    kernels -= kernels.mean(axis=(2, 3), keepdims=True)
    colors = draw_normal(random, _FILTER_COUNT, 3, 1, 1)
    opponent_count = _FILTER_COUNT // 4
    kernels[:opponent_count] = 1
    colors[:opponent_count] -= colors[:opponent_count].mean(axis=1, keepdims=True)
    return np.asarray(kernels * colors)


def _draw_hidden_filters(random: np.random.Generator) -> FloatArray:
    """Draw 3 x 3 filters whose channel weights are correlated across positions."""
    channel_weights = draw_normal(random, _FEATURE_COUNT, _FILTER_COUNT, 1, 1)
    return channel_weights + draw_normal(random, _FEATURE_COUNT, _FILTER_COUNT, 3, 3, scale=0.7)
