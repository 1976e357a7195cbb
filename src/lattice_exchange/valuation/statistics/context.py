"""What every valuation in one market shares: the public transform and the reference set."""

from dataclasses import dataclass
from functools import cached_property

import numpy as np

from lattice_exchange.datasets.transform import PublicTransform, quantize_rows
from lattice_exchange.models.input_map import get_input_scale
from lattice_exchange.models.network import InputRows
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.valuation.statistics.moments import ClassMoments, measure_moments
from lattice_exchange.valuation.statistics.near_copies import SAMPLE_SIZE, measure_copy_shares
from lattice_exchange.valuation.statistics.operator_task import OperatorTask, build_operator_task
from lattice_exchange.valuation.statistics.reference_span import ClassSpan, build_class_spans
from lattice_exchange.valuation.statistics.reserve_task import ReserveTask, build_reserve_task
from lattice_exchange.valuation.statistics.site_leverage import (
    NO_LEVERAGE,
    Leverage,
    ReferenceGeometry,
)


@dataclass(frozen=True)
class MarketContext:
    """The public part of a market.

    Attributes:
        reference_features: In the encoder's original space.
        reference_table_moments: What a seller that committed the reference set would have.
    """

    transform: PublicTransform
    class_count: int
    reference_features: FloatArray
    reference_labels: IntArray
    reference_moments: ClassMoments
    reference_table_moments: ClassMoments
    operator_task: OperatorTask

    @property
    def dimension(self) -> int:
        """The width of a model input."""
        return self.transform.dimension

    @property
    def reference_variance(self) -> float:
        """The reference set's mean within-class variance of a model input."""
        moments = self.reference_moments
        return float(moments.shares @ np.einsum("cii->c", moments.covariances)) / self.dimension

    def measure_reference_copy_shares(self, inputs: FloatArray, classes: IntArray) -> FloatArray:
        """Apply `measure_copy_shares` by class. With few features, a class can be dense."""
        shares = np.zeros(len(inputs), np.float32)
        for label in np.unique(classes):
            shares[classes == label] = measure_copy_shares(
                inputs[classes == label], self._reference_samples[label], self.reference_variance
            )
        return shares

    @cached_property
    def _reference_samples(self) -> list[FloatArray]:
        """Up to `SAMPLE_SIZE` model inputs of each class."""
        inputs, labels = self.project_features(self.reference_features), self.reference_labels
        classes = (inputs[labels == label] for label in range(self.class_count))
        return [rows[:: len(rows) // SAMPLE_SIZE + 1].copy() for rows in classes]

    @cached_property
    def reserve_task(self) -> ReserveTask:
        """Only a process that builds profiles needs it."""
        return build_reserve_task(self.reference_features, self.reference_labels, self.class_count)

    @cached_property
    def reserve_rows(self) -> InputRows:
        """The held-out rows of `reserve_task`."""
        return self.build_input_rows(self.reserve_task.features)

    @cached_property
    def reference_spans(self) -> tuple[ClassSpan, ...]:
        """Only a process that builds profiles needs them."""
        table = _build_table_inputs(self.transform, self.reference_features)
        return build_class_spans(table, self.reference_labels)

    @cached_property
    def _geometries(self) -> list[ReferenceGeometry]:
        """Those of the original features and of the model inputs."""
        tables = self.reference_features, self.project_features(self.reference_features)
        labels = self.reference_labels
        return [ReferenceGeometry.from_rows(rows, labels, self.class_count) for rows in tables]

    def measure_dropped_leverage(
        self, features: FloatArray, inputs: FloatArray, labels: IntArray, logits: FloatArray
    ) -> Leverage:
        """Return what the dropped columns add to `ReferenceGeometry.measure_leverage`.

        Args:
            inputs: The result of `project_features` for `features`.
        """
        if not self.transform.has_dropped_columns:
            return NO_LEVERAGE
        full_width, projected = (
            geometry.measure_leverage(rows, labels, logits)
            for geometry, rows in zip(self._geometries, (features, inputs), strict=True)
        )
        return Leverage(*np.subtract(full_width, projected).clip(min=0).tolist())

    def project_features(self, features: FloatArray) -> FloatArray:
        """Map original features to float32 model inputs. The map is affine: nothing is clipped."""
        return _project_features(self.transform, features)

    def build_input_rows(self, features: FloatArray) -> InputRows:
        """Map original features to the inputs of a full-width model."""
        return InputRows(
            self.project_features(features), self.transform.compute_residuals(features)
        )


def build_context(
    transform: PublicTransform,
    reference_features: FloatArray,
    reference_labels: IntArray,
    class_count: int,
) -> MarketContext:
    """Summarize the reference set under `transform`."""
    features = reference_features.astype(np.float32)
    inputs = _project_features(transform, features)
    moments = measure_moments(
        inputs, reference_labels, class_count, shrinkage_row_count=4 * transform.dimension
    )
    operator_task = build_operator_task(inputs, reference_labels, class_count)
    table = _build_table_inputs(transform, features)
    table_moments = measure_moments(table, reference_labels, class_count)
    return MarketContext(
        transform, class_count, features, reference_labels, moments, table_moments, operator_task
    )


def _build_table_inputs(transform: PublicTransform, features: FloatArray) -> FloatArray:
    return quantize_rows(transform.project_rows(features)) * get_input_scale(transform.dimension)


def _project_features(transform: PublicTransform, features: FloatArray) -> FloatArray:
    rows = transform.project_rows(features) * get_input_scale(transform.dimension)
    return rows.astype(np.float32)
