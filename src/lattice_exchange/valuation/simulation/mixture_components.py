"""The components of a released mixture, denoised and completed with the public rows."""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from lattice_exchange.mixtures.geometry import count_pairs, sum_groups
from lattice_exchange.mixtures.payload import Mixture
from lattice_exchange.models.compilation import pack_floats
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.valuation.simulation.components import Component, build_shapes
from lattice_exchange.valuation.simulation.public_rows import Partition, PublicRows


def build_mixture_components(
    public: PublicRows, mixture: Mixture
) -> tuple[list[Component], FloatArray]:
    """Return the components, and each of the schema's labels' offset from their centers."""
    encode_points = public.coordinates.encode_points
    partition = public.partition_rows(_assign_public_rows(public, mixture), len(mixture.counts))
    mixture = replace(
        mixture,
        centers=encode_points(mixture.centers),
        label_shifts=encode_points(mixture.label_shifts),
    )
    centers, shifts = _denoise_centers(public, mixture, partition)
    label_counts = np.zeros((len(centers), public.class_count))
    label_counts[:, mixture.classes] = mixture.label_counts
    label_shifts = np.zeros((public.class_count, centers.shape[1]), np.float32)
    label_shifts[mixture.classes] = shifts
    shapes = [
        shape._replace(norms=shape.norms * np.sqrt(variance / np.mean(shape.norms**2)))
        for shape, variance in zip(build_shapes(public, partition), mixture.variances, strict=True)
    ]
    classes = mixture.classes[mixture.component_classes]
    return list(
        map(Component, classes, label_counts, centers.astype(np.float32), shapes)
    ), label_shifts


def _assign_public_rows(public: PublicRows, mixture: Mixture) -> IntArray:
    """Return each row's likeliest component, or their count for a class that `mixture` lacks."""
    dimension, classes = public.coordinates.dimension, mixture.component_classes
    centers = pack_floats(mixture.centers[:, :dimension] @ mixture.metric)
    scores = public.rows[:, :dimension] @ pack_floats(mixture.metric @ centers.T)
    scores += np.log(mixture.counts) - np.vecdot(centers, centers) / 2
    # A seller that swaps labels has its rows of one class under another.
    shape = public.class_count, len(mixture.classes)
    matches = count_pairs(public.labels, classes[scores.argmax(axis=1)], shape) + 0.1
    scores += 3 * np.log(matches / matches.sum(axis=0))[:, classes][public.labels]
    return np.where(np.isin(public.labels, mixture.classes), scores.argmax(axis=1), len(classes))


def _measure_public_offsets(
    public: PublicRows, mixture: Mixture, partition: Partition
) -> tuple[FloatArray, FloatArray]:
    """Return, for each source, the offsets of the classes and those of their components."""
    means = public.source_means[:, None]
    class_sizes = public.classes.source_masses[:, mixture.classes, None]
    class_sums = public.classes.source_sums[:, mixture.classes] - class_sizes * means
    class_means = means + class_sums / (class_sizes + 1e-9)
    sizes = partition.source_masses[..., None]
    sums = partition.source_sums - sizes * class_means[:, mixture.component_classes]
    return class_sums / (class_sizes + 10), sums / (sizes + 30)


def _denoise_centers(
    public: PublicRows, mixture: Mixture, partition: Partition
) -> tuple[FloatArray, FloatArray]:
    """Return centers and label shifts whose class, component and label offsets are denoised."""
    class_priors, component_priors = _measure_public_offsets(public, mixture, partition)
    classes, counts, bands = mixture.component_classes, mixture.counts, public.bands
    shares, mean = counts / np.bincount(classes, counts)[classes], counts @ mixture.centers
    mean /= counts.sum()
    class_means = sum_groups(mixture.centers * shares[:, None], classes, len(mixture.classes))
    class_variances = np.bincount(classes, (shares * mixture.center_deviations) ** 2).astype(float)
    # The only component of a class has no offset, and so must not count in the regression.
    variances = mixture.center_deviations**2 * (1 - shares) + 1e6 * (shares > 0.999)
    offsets = mixture.centers - class_means[classes]
    centers = _denoise_offsets(offsets, variances, component_priors, bands)
    centers += _denoise_offsets(class_means - mean, class_variances, class_priors, bands)[classes]
    origins = (mixture.label_counts / mixture.label_counts.sum(axis=0)).T
    label_means = _denoise_offsets(
        mixture.compute_label_means() - mean,
        mixture.label_deviations**2,
        origins @ class_priors[:, classes],
        bands,
    )
    centers -= mixture.label_counts @ (label_means - origins @ centers) / counts[:, None]
    return mean + centers, label_means - origins @ centers


def _denoise_offsets(
    offsets: FloatArray, variances: FloatArray, priors: FloatArray, bands: Sequence[slice]
) -> FloatArray:
    """Keep the regression of `offsets` on `priors`, and scale the rest to its noise-free norm.

    Unlike a posterior mean, this keeps the size of the seller's own deviation.

    Args:
        variances: The noise variance of an entry, for each of `offsets`.
    """
    noise, parts = variances.astype(float) + 1e-12, []
    for band in bands:
        values, inputs = offsets[:, band].astype(float), priors[:, :, band]
        typical = max(np.median(np.mean(values**2, axis=1) - noise), noise.min())
        weights = 1 / np.sqrt(noise + typical / 4)[:, None]
        design = (inputs * weights).reshape(len(inputs), -1).T
        fitted = np.tensordot(np.linalg.lstsq(design, (values * weights).ravel())[0], inputs, 1)
        energies = np.mean((values - fitted) ** 2, axis=1) + 1e-12
        pooled = max(np.average(energies - noise, weights=weights[:, 0] ** 4), 0.02 * noise.min())
        uncertainty = 2 * noise * (noise + 2 * pooled) / values.shape[1] + (0.1 * noise) ** 2
        signal = pooled + (energies - noise - pooled) * pooled**2 / (pooled**2 + uncertainty)
        signal_shares = np.clip(np.maximum(signal, energies - 3 * noise) / energies, 0, 1)
        parts.append(fitted + (values - fitted) * np.sqrt(signal_shares)[:, None])
    return np.hstack(parts)
