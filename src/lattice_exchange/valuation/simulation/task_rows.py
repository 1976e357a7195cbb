"""A task's real rows, and the map from drawn rows to the inputs of the buyer's model."""

import math

import numpy as np
from scipy.special import ndtri

from lattice_exchange.mixtures.geometry import sum_groups
from lattice_exchange.models.compilation import (
    Indices,
    Matrix,
    MutableMatrix,
    Vector,
    compile_kernel,
    pack_floats,
)
from lattice_exchange.models.kernels import add_multiple
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.valuation.simulation.coordinates import Coordinates
from lattice_exchange.valuation.simulation.public_rows import PublicRows
from lattice_exchange.valuation.simulation.sampler import DrawnTable
from lattice_exchange.valuation.statistics.context import MarketContext
from lattice_exchange.valuation.tasks.class_groups import infer_schema_classes
from lattice_exchange.valuation.tasks.scaler import Scaler
from lattice_exchange.valuation.types import TaskData

_MAX_SOURCE_ROW_COUNT = 4_000
_BLOCK_ROW_COUNT = 256
# At about this weight, a fit's optimism on the validation rows cancels its sampling error.
_VALIDATION_WEIGHT = 0.45
_MIN_REMAINDER_VARIANCE = 1e-3
_NORMAL_QUANTILES = ndtri((np.arange(256) + 0.5) / 256).astype(np.float32)
_NORMAL_PAIRS = np.dstack(np.meshgrid(_NORMAL_QUANTILES, _NORMAL_QUANTILES)).view(np.int64).ravel()


def sample_public_rows(
    context: MarketContext, data: TaskData, rng: np.random.Generator
) -> tuple[PublicRows, FloatArray]:
    """Return a bounded sample of the reference, training and validation rows, and its features."""

    def sample_rows(features: FloatArray, labels: IntArray) -> tuple[FloatArray, IntArray]:
        indices = rng.permutation(len(labels))[:_MAX_SOURCE_ROW_COUNT]
        return features[indices].astype(np.float32), labels[indices].astype(np.int64)

    parts = (
        sample_rows(context.reference_features, context.reference_labels),
        sample_rows(data.train_features, data.train_labels),
        sample_rows(data.validation_features, data.validation_labels),
    )
    features, labels = np.vstack([x[0] for x in parts]), np.hstack([x[1] for x in parts])
    sources = np.repeat(np.arange(len(parts)), [len(part[1]) for part in parts])
    coordinates, is_buyer = Coordinates.from_context(context), sources > 0
    rows = coordinates.encode_features(features)
    labels[is_buyer] = infer_schema_classes(
        context, data.class_groups, rows[is_buyer, : context.dimension], labels[is_buyer]
    )
    weights = np.array([1, 1, _VALIDATION_WEIGHT], np.float32)[sources]
    return PublicRows(coordinates, context.class_count, rows, labels, weights, is_buyer), features


class FeatureDecoder:
    """Maps drawn rows to the buyer's standardized features.

    The coordinates omit the weakest directions of a wide encoder, and the features that are
    constant in the reference set. That remainder is drawn independently about its class means.
    """

    def __init__(self, public: PublicRows, public_features: FloatArray, scaler: Scaler) -> None:
        coordinates = public.coordinates
        self._input_matrix = pack_floats(coordinates.input_decoding / scaler.deviations)
        deviations = scaler.deviations[: len(coordinates.residual_decoding)]
        self._residual_scales = pack_floats(coordinates.residual_decoding / deviations)
        matrix = np.zeros((public.rows.shape[1], len(scaler.deviations)), np.float32)
        matrix[: coordinates.dimension] = self._input_matrix
        matrix[coordinates.dimension :, : len(deviations)] = (
            coordinates.residual_axes.T * self._residual_scales
        )
        remainders = scaler.standardize_features(public_features) - public.rows @ matrix
        is_used = public.is_buyer | (remainders[~public.is_buyer].var(axis=0).sum() > 1)
        remainders, labels, weights = (
            values[is_used] for values in (remainders, public.labels, public.weights)
        )
        mean, variances = remainders.mean(axis=0), remainders.var(axis=0)
        sizes = np.bincount(labels, weights, public.class_count)[:, None] + 1e-9
        offsets = sum_groups((remainders - mean) * weights[:, None], labels, len(sizes)) / sizes
        signal_share = 1 - (len(sizes) - 1) * variances.sum() / (np.sum(sizes * offsets**2) + 1e-9)
        self._class_means = (mean + max(signal_share, 0) * offsets).astype(np.float32)
        self._deviations = np.sqrt(variances) * (variances > _MIN_REMAINDER_VARIANCE)

    def decode_table(
        self, table: DrawnTable, rng: np.random.Generator, features: FloatArray
    ) -> None:
        """Write the float32 `features` of `table`."""
        classes, dimension = table.classes.astype(np.int64), len(self._input_matrix)
        for start in range(0, len(features), _BLOCK_ROW_COUNT):
            block = slice(start, start + _BLOCK_ROW_COUNT)
            points, output = table.rows[block], features[block]
            np.matmul(points[:, :dimension], self._input_matrix, out=output)
            _add_residuals(output, points, self._residual_scales, self._class_means, classes[block])
        if self._deviations.any():
            features += _draw_normals(len(features), features.shape[1], rng) * self._deviations


@compile_kernel
def _add_residuals(
    features: MutableMatrix, points: Matrix, scales: Vector, class_means: Matrix, classes: Indices
) -> None:
    """Add the scaled last columns of `points`, and `class_means[classes]`, to `features`."""
    for index in range(len(features)):
        row, residuals = features[index], points[index, points.shape[1] - len(scales) :]
        for column in range(len(scales)):
            row[column] += scales[column] * residuals[column]
        add_multiple(1, class_means[classes[index]], row)


def _draw_normals(row_count: int, width: int, rng: np.random.Generator) -> FloatArray:
    """Draw from 256 quantiles of the normal distribution, several times faster than NumPy's."""
    pair_count = math.ceil(row_count * width / 2)
    values = _NORMAL_PAIRS.take(rng.integers(2**16, size=pair_count, dtype=np.uint16), mode="wrap")
    return values.view(np.float32)[: row_count * width].reshape(row_count, width)
