"""Moves drawn rows until their statistics agree with the released ones, up to the noise."""

from collections.abc import Sequence
from typing import NamedTuple, Self

import numpy as np
from scipy.ndimage import uniform_filter1d

from lattice_exchange.mixtures.geometry import clip_rows, sum_groups
from lattice_exchange.models.input_map import get_input_scale
from lattice_exchange.models.kernels import apply_linear_model
from lattice_exchange.models.network import compute_softmax, split_layers
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.valuation.pilots.models import PilotModel
from lattice_exchange.valuation.simulation.public_rows import PublicRows
from lattice_exchange.valuation.simulation.row_operations import add_product
from lattice_exchange.valuation.simulation.sampler import DrawnTable
from lattice_exchange.valuation.simulation.transport import compute_transport
from lattice_exchange.valuation.statistics.sketch import (
    clip_inputs,
    compute_clipping_scales,
    shrink_symmetric_matrix,
)
from lattice_exchange.valuation.types import ReleasedSketch

# A typical linear pilot's clip norm, over its rows' norm. It also limits a row's displacement.
_PILOT_CLIP_RATIO = 0.4
_MIN_RELATIVE_TRACE = 1e-4


def match_sums(public: PublicRows, table: DrawnTable, sketch: ReleasedSketch) -> None:
    """Condition the model inputs of `table` on each label's sum in `sketch`."""
    inputs = table.rows[:, : public.coordinates.dimension]
    sizes = np.bincount(table.labels, minlength=public.class_count)
    listed = np.flatnonzero((sizes > 0) & (sketch.counts > 0))
    if not len(listed):
        return
    factors = get_input_scale(inputs.shape[1]) * (sizes / np.maximum(sketch.sample_counts, 1))
    coefficients = (table.labels[:, None] == listed) * compute_clipping_scales(inputs)[:, None]
    differences = (factors[:, None] * sketch.sums)[listed] - coefficients.T @ inputs
    variances = (factors**2 * sketch.sum_noise_variance)[listed]
    left, right = _compute_displacements(table, coefficients, differences, variances, public.bands)
    inputs += left @ right


def match_second_moments(tables: Sequence[DrawnTable], sketch: ReleasedSketch) -> None:
    """Transport each label's model inputs by a denoised common change, plus its own.

    Args:
        sketch: The sum of the sketches of `tables`.
    """
    class_count, dimension = sketch.sums.shape
    labels = np.concatenate([table.labels for table in tables])
    listed = np.flatnonzero((np.bincount(labels, minlength=class_count) > 1) & (sketch.counts > 0))
    if not len(listed):
        return
    groups = [_LabelGroup.from_tables(tables, label, dimension) for label in listed.tolist()]
    factors = get_input_scale(dimension) ** 2 / np.maximum(sketch.sample_counts, 1)
    variances = (factors**2 * sketch.moment_noise_variance)[listed]
    sizes = np.array([len(group.offsets) for group in groups])
    moments = np.array([group.clipped_moment for group in groups])
    changes = factors[listed, None, None] * sketch.second_moments[listed] - moments
    # A sample's own noise is a part of `changes` that few rows cannot remove.
    mean_trace = np.average(np.einsum("cii->c", moments), weights=sizes)
    variances += mean_trace**2 / dimension / sizes**2 * 0.5 + 1e-12
    weights = 1 / variances / np.sum(1 / variances)
    scatters = [group.offsets.T @ group.offsets for group in groups]
    pooled = np.sum(scatters, axis=0) / int(sizes.sum())
    common = _denoise_change(
        np.tensordot(weights, changes, 1), float(weights**2 @ variances), pooled
    )
    for group, scatter, change, variance in zip(groups, scatters, changes, variances, strict=True):
        source = (scatter + dimension * pooled) / (len(group.offsets) + dimension)
        own = shrink_symmetric_matrix(change - common, variance)
        group.write_inputs(tables, compute_transport(source, common + own))


class _LabelGroup(NamedTuple):
    """The model inputs of one label in several tables, as offsets from each table's mean."""

    indices: Sequence[IntArray]
    means: list[FloatArray]
    offsets: FloatArray
    clipped_moment: FloatArray

    @classmethod
    def from_tables(cls, tables: Sequence[DrawnTable], label: int, dimension: int) -> Self:
        indices = [np.flatnonzero(table.labels == label) for table in tables]
        inputs = np.concatenate(
            [table.rows[rows, :dimension] for table, rows in zip(tables, indices, strict=True)]
        )
        clipped = clip_inputs(inputs)
        means: list[FloatArray] = []
        for part in _split_rows(inputs, indices):
            means.append(np.full(len(part), 1 / max(len(part), 1), np.float32) @ part)
            part -= means[-1]
        return cls(indices, means, inputs, clipped.T @ clipped / len(clipped))

    def write_inputs(self, tables: Sequence[DrawnTable], transport: FloatArray) -> None:
        parts = _split_rows(self.offsets @ transport, self.indices)
        for table, rows, mean, part in zip(tables, self.indices, self.means, parts, strict=True):
            part += mean
            table.rows[rows, : len(mean)] = part


def _split_rows(rows: FloatArray, indices: Sequence[IntArray]) -> list[FloatArray]:
    return np.split(rows, np.cumsum([*map(len, indices)])[:-1])


def match_pilot(public: PublicRows, table: DrawnTable, pilot: PilotModel) -> None:
    """Treat the linear `pilot` as a point at which the clipped gradient is zero.

    The gradient is linear only in displacements that keep the pilot's logits, so these do.
    """
    rows, coordinates, dimension = table.rows, public.coordinates, public.coordinates.dimension
    listed, targets = np.unique(table.labels, return_inverse=True)
    if len(listed) < 2:
        return
    weights = coordinates.convert_residual_weights(pilot)
    ((weights[:dimension], biases),) = split_layers(pilot.parameters, pilot.architecture)
    weights, biases = weights[:, listed], biases[listed]
    # The pilot has seen clipped model inputs, so `rows` holds those until its gradient is known.
    inputs, contrasts = rows[:, :dimension].copy(), np.diff(weights)
    rows[:, :dimension] = clip_inputs(inputs)
    mean = np.full(len(rows), 1 / len(rows), np.float32) @ rows
    products = apply_linear_model(np.column_stack([weights, mean]), rows).T
    logits = products[:, :-1] + biases
    errors = -compute_softmax(logits, axis=1)
    errors[np.arange(len(rows)), targets] += 1
    squared_norms = np.vecdot(rows, rows) - 2 * products[:, -1] + mean @ mean
    norms = np.sqrt(squared_norms.clip(min=0))[:, None] + np.float32(1e-6)
    clip_norm = _PILOT_CLIP_RATIO * float(np.sqrt(np.mean(norms**2)))
    errors = clip_rows(errors * norms, clip_norm) / norms
    # The gradient is that of centered rows, so a shift of the whole table does not change it.
    errors -= errors.mean(axis=0)
    clipped_parts = inputs - rows[:, :dimension]
    margins = np.diff(logits) + clipped_parts @ contrasts[:dimension]
    margins -= margins.mean(axis=0)
    gradient, margin_sums = np.split(np.hstack([errors, margins]).T @ rows, [len(listed)])
    margin_sums[:, :dimension] += margins.T @ clipped_parts
    rows[:, :dimension] = inputs
    lift = np.linalg.pinv(margins.T @ margins, 1e-5, hermitian=True) @ margin_sums
    differences = coordinates.encode_points(gradient @ contrasts @ lift - gradient)
    variances = np.zeros(len(listed))
    left, right = _compute_displacements(table, errors, differences, variances, public.bands)
    right = coordinates.decode_rows(right)
    right -= right @ contrasts @ lift
    lengths = np.sqrt(np.vecdot(left @ (right.astype(float) @ right.T), left).clip(min=0))
    add_product(rows, left * (clip_norm / np.maximum(lengths, clip_norm))[:, None], right)


def _compute_displacements(
    table: DrawnTable,
    coefficients: FloatArray,
    differences: FloatArray,
    variances: FloatArray,
    bands: Sequence[slice],
) -> tuple[FloatArray, FloatArray]:
    """Return two factors of the posterior mean of D, given `coefficients.T @ D = differences`.

    A row of D sums effects of the table, its class, its component and itself. Their variances
    maximize the likelihood in each of `bands`.

    Args:
        variances: The noise variance of each row of `differences`.
    """
    loads = [
        sum_groups(coefficients, groups, groups.max() + 1)[groups]
        for groups in (0 * table.classes, table.classes, table.components)
    ] + [coefficients]
    kernels = np.array([coefficients.T.astype(float) @ load for load in loads])
    traces = np.einsum("kii->k", kernels) + 1e-12
    parts = [differences[:, band].astype(float) for band in bands if differences[:, band].size]
    scatters = np.array([values @ values.T / values.shape[1] for values in parts])
    energies, flat_kernels = np.einsum("bii->b", scatters)[:, None], kernels.reshape(len(loads), -1)
    # The sum of centered coefficients is a rounding error, which must explain nothing.
    scales = energies / traces / len(kernels) * (traces > _MIN_RELATIVE_TRACE * traces[-1])
    noise = (variances + 1e-6 * energies + 1e-12)[..., None] * np.eye(len(variances))
    ratios = np.ones_like(scales)
    for _ in range(15):
        scales *= ratios
        precisions = np.linalg.inv((scales @ flat_kernels).reshape(noise.shape) + noise)
        observed, expected = (
            x.reshape(len(parts), -1) @ flat_kernels.T
            for x in (precisions @ scatters @ precisions, precisions)
        )
        ratios = np.clip(observed / (expected + 1e-30), 0.2, 5)
    effects = np.concatenate(
        [
            band_scales[:, None, None] * (precision @ values)
            for band_scales, precision, values in zip(scales, precisions, parts, strict=True)
        ],
        axis=2,
        dtype=np.float32,
    )
    return np.hstack(loads), effects.reshape(-1, differences.shape[1])


def _denoise_change(change: FloatArray, variance: float, covariance: FloatArray) -> FloatArray:
    """Keep the smooth correction of the eigenvalues of `covariance`, and shrink the remainder."""
    axes = np.linalg.eigh(covariance)[1]
    corrections = uniform_filter1d(np.sum(axes * (change @ axes), axis=0), len(axes) // 16 + 1)
    smooth = (axes * corrections) @ axes.T
    return np.asarray(smooth + shrink_symmetric_matrix(change - smooth, variance))
