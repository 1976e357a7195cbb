"""Detection of tables that were made from any part of the public reference set.

A part's moments differ from the whole set's as much as an independent sample's do. But the exchange
has the rows, and the covariance of a part is a weighted sum of their outer products. That of other
rows is not: it is outside their span by at least the reference set's own sampling error.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.valuation.statistics.sketch import NoisyMoments

# A table with as many own rows as public ones is above this ratio.
_MAX_RESIDUAL_RATIO = 0.5
_MIN_SIGNIFICANCE = 5.0
# The share of a copy's variance that may be added noise: a jitter of 0.7 deviations.
_MAX_JITTER_SHARE = 1 / 3
# Centering fewer rows, for each square root of the dimension, inflates the expected residual.
_MIN_ROW_FACTOR = 4.0
_MAX_ROW_COUNT = 2_000
# More rows for each entry of a covariance span nearly every matrix.
_MAX_ROWS_PER_ENTRY = 0.75
_RIDGE, _MIN_ENERGY = 1e-6, 1e-6
# The standard errors by which the expected residual of other rows is lowered.
_MARGIN_ERROR_COUNT = 3.0


@dataclass(frozen=True)
class ClassSpan:
    """The outer products of one class's reference rows. All matrices are in `basis`.

    Attributes:
        basis: Orthonormal columns, without the direction of the class mean, along which clipping
            and the noise of a released mean change a covariance.
        rows: Centered, and scaled to a mean squared norm of 1.
        inverse_gram: The inverse of the matrix of the outer products' inner products.
        jitter_residual: The part outside the span of the pooled covariance, scaled to trace 1.
        expected_energy: A lower bound on the squared residual of an independent table's covariance
            of trace 1, less any share of `jitter_residual` up to `_MAX_JITTER_SHARE`.
        anisotropy: The mean squared eigenvalue of the class over its squared mean eigenvalue.
    """

    label: int
    basis: FloatArray
    rows: FloatArray
    inverse_gram: FloatArray
    jitter_residual: FloatArray
    expected_energy: float
    anisotropy: float

    def measure_residual(
        self, covariance: FloatArray, noise_variance: float
    ) -> tuple[float, float]:
        """Return the residual's energy as a share of `expected_energy`, and its precision."""
        matrix = self.basis.T @ covariance @ self.basis
        trace = max(float(np.trace(matrix)), _MIN_ENERGY)
        residual = _remove_span(matrix / trace, self.rows, self.inverse_gram)[0]
        jitter = self.jitter_residual
        residual -= jitter * _limit_jitter(float(np.vdot(residual, jitter)), jitter)
        freedom = _count_entries(len(matrix)) - len(self.rows)
        noise_energy = 2 * noise_variance * freedom / trace**2
        ratio = (np.vdot(residual, residual) - noise_energy) / self.expected_energy
        deviation = self.anisotropy + noise_energy / self.expected_energy
        return float(ratio), freedom / 2 / deviation**2


def build_class_spans(inputs: FloatArray, labels: IntArray) -> tuple[ClassSpan, ...]:
    """Return a span for each class that can be tested, given the reference set's table rows."""
    classes = {int(label): inputs[labels == label].astype(np.float64) for label in set(labels)}
    centered = np.vstack([rows - rows.mean(axis=0) for rows in classes.values()])
    scatter = centered.T @ centered
    max_row_count = min(_MAX_ROWS_PER_ENTRY * _count_entries(len(scatter) - 1), _MAX_ROW_COUNT)
    spans = (
        _build_span(label, rows, scatter)
        for label, rows in sorted(classes.items())
        if _MIN_ROW_FACTOR * len(scatter) ** 0.5 <= len(rows) <= max_row_count
    )
    return tuple(filter(None, spans))


def is_within_spans(released: NoisyMoments, spans: Sequence[ClassSpan]) -> bool:
    """Return whether reference rows explain a table's covariances too well for other rows."""
    tested = [span for span in spans if released.counts[span.label] > 0]
    labels = [span.label for span in tested]
    if 2 * released.counts[labels].sum() <= released.counts.sum():
        return False
    results = [
        span.measure_residual(released.covariances[label], released.covariance_variances[label])
        for span, label in zip(tested, labels, strict=True)
    ]
    ratios, precisions = np.array(results).T
    ratio = precisions @ ratios / precisions.sum()
    significance = (1 - ratio) * precisions.sum() ** 0.5
    return bool(ratio < _MAX_RESIDUAL_RATIO and significance > _MIN_SIGNIFICANCE)


def _build_span(label: int, inputs: FloatArray, scatter: FloatArray) -> ClassSpan | None:
    """Return None if the span may contain the covariance of other rows, as for categorical ones."""
    mean = inputs.mean(axis=0)
    basis = np.linalg.svd(mean[:, None])[0][:, 1:]
    rows, pooled = (inputs - mean) @ basis, basis.T @ scatter @ basis
    if (variance := np.vdot(rows, rows) / len(rows)) < _MIN_ENERGY:
        return None
    rows /= variance**0.5
    gram = (rows @ rows.T) ** 2
    inverse_gram = np.linalg.inv(gram + _RIDGE * np.eye(len(rows)))
    jitter, weights = _remove_span(pooled / np.trace(pooled), rows, inverse_gram)
    # Two rows' residuals from the span of all others have the squared residual of the population's
    # covariance as their expected product. The inverse of their block of `inverse_gram` has it.
    diagonal, (first, second) = np.diag(inverse_gram), np.triu_indices(len(rows), 1)
    entries = inverse_gram[first, second]
    products = entries / (entries**2 - diagonal[first] * diagonal[second])
    energy = products.mean() - _MARGIN_ERROR_COUNT * products.std() / len(products) ** 0.5
    overlap = np.mean((weights - variance / np.trace(pooled)) / diagonal)
    share = _limit_jitter(overlap, jitter)
    energy += share * (share * np.vdot(jitter, jitter) - 2 * overlap)
    if energy < _MIN_ENERGY:
        return None
    anisotropy = len(pooled) * gram[first, second].mean()
    return ClassSpan(label, basis, rows, inverse_gram, jitter, float(energy), max(anisotropy, 1.0))


def _remove_span(
    matrix: FloatArray, rows: FloatArray, inverse_gram: FloatArray
) -> tuple[FloatArray, FloatArray]:
    """Fit the outer products of `rows` to `matrix`, and return the residual and their weights."""
    weights = inverse_gram @ np.vecdot(rows @ matrix, rows)
    return matrix - (rows.T * weights) @ rows, weights


def _limit_jitter(overlap: float, jitter: FloatArray) -> float:
    """Return the least-squares share of `jitter`, given its inner product with a residual."""
    energy = float(np.vdot(jitter, jitter))
    return float(np.clip(overlap / max(energy, _MIN_ENERGY), 0, _MAX_JITTER_SHARE))


def _count_entries(dimension: int) -> int:
    return dimension * (dimension + 1) // 2
