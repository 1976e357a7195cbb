"""A task's real rows, and the map from drawn rows to the inputs of the buyer's model."""

import numpy as np

from lattice_exchange.mixtures.geometry import sum_groups
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.valuation.simulation.components import DrawnTable, draw_normals
from lattice_exchange.valuation.simulation.coordinates import Coordinates
from lattice_exchange.valuation.simulation.public_rows import PublicRows
from lattice_exchange.valuation.simulation.row_operations import (
    add_vectors,
)
from lattice_exchange.valuation.statistics.context import MarketContext
from lattice_exchange.valuation.tasks.class_groups import infer_schema_classes
from lattice_exchange.valuation.tasks.scaler import Scaler
from lattice_exchange.valuation.types import TaskData

_MAX_SOURCE_ROW_COUNT = 4_000
# At about this weight, a fit's optimism on the validation rows cancels its sampling error.
_VALIDATION_WEIGHT = 0.45
_MIN_REMAINDER_VARIANCE = 1e-3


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
        self._matrix = (coordinates.decoding / scaler.deviations).astype(np.float32)
        remainders = scaler.standardize_features(public_features) - public.rows @ self._matrix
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
        np.matmul(table.rows, self._matrix, out=features)
        add_vectors(features, self._class_means, table.classes)
        if self._deviations.any():
            features += draw_normals(len(features), features.shape[1], rng) * self._deviations
