"""How cheaply a linear model can change its logits on one site's rows, and not on other sites'.

Moving the logits of a site's rows by a function `f` of unit variance costs the other sites a
variance of about `1 / leverage`, where `leverage = g @ inverse(covariance) @ g`, and `g` is the
site's mean of `f` times the features. The reference set stands for the other sites.
"""

from dataclasses import dataclass
from typing import NamedTuple, Self

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray, IntArray

# These bound the cost. A subset of the columns gives a lower bound on the leverage.
_MAX_ROW_COUNT, _MAX_COLUMN_COUNT = 8_192, 1_024
_RELATIVE_RIDGE = 1e-3


class Leverage(NamedTuple):
    """A site's leverage for two kinds of `f`.

    Attributes:
        intercepts: For a constant. It is the squared Mahalanobis length of the site's offset.
        slopes: For a classifier's logits, less their mean in each class.
    """

    intercepts: float = 0.0
    slopes: float = 0.0


NO_LEVERAGE = Leverage()


@dataclass(frozen=True)
class ReferenceGeometry:
    """The reference set's class means and inverse within-class covariance.

    Attributes:
        column_stride: Both have only the columns at multiples of this index.
    """

    column_stride: int
    class_means: FloatArray
    precision: FloatArray

    @classmethod
    def from_rows(cls, rows: FloatArray, labels: IntArray, class_count: int) -> Self:
        """Summarize the reference `rows`. Their constant columns get no weight."""
        row_stride = -(-len(rows) // _MAX_ROW_COUNT)
        column_stride = -(-rows.shape[1] // _MAX_COLUMN_COUNT)
        rows, labels = rows[::row_stride, ::column_stride].astype(float), labels[::row_stride]
        means = _average_classes(rows, labels, class_count)
        scales = 1 / np.where(np.ptp(rows, axis=0) > 0, rows.std(axis=0), np.inf)
        deviations = (rows - means[labels]) * scales
        covariance = deviations.T @ deviations / len(rows)
        ridge = _RELATIVE_RIDGE * covariance.diagonal().mean() + 1e-12
        precision = np.linalg.inv(covariance + ridge * np.eye(len(scales)))
        # By the Marchenko-Pastur equation, this factor removes the bias of a sample's inverse.
        precision *= 1 - (len(scales) - ridge * np.trace(precision)) / len(rows)
        return cls(column_stride, means, precision * np.outer(scales, scales))

    def measure_leverage(self, rows: FloatArray, labels: IntArray, logits: FloatArray) -> Leverage:
        """Take one site's `rows`, and a classifier's `logits` of shape (class_count, row_count)."""
        row_stride = -(-len(rows) // _MAX_ROW_COUNT)
        labels, logits = labels[::row_stride], logits[:, ::row_stride].T.astype(float)
        if len(labels) < 2:
            return NO_LEVERAGE
        offsets = rows[::row_stride, :: self.column_stride] - self.class_means[labels]
        logits -= logits.mean(axis=1, keepdims=True)
        logits -= _average_classes(logits, labels, len(self.class_means))[labels]
        functions = np.c_[np.ones(len(labels)), logits / np.sqrt(logits.var(axis=0).sum() + 1e-12)]
        # The sampling errors of two halves add nothing to their product.
        first, second = (functions[x::2].T @ offsets[x::2] / len(labels[x::2]) for x in range(2))
        products = np.vecdot(first @ self.precision, second)
        return Leverage(max(float(products[0]), 0.0), max(float(products[1:].sum()), 0.0))


def _average_classes(rows: FloatArray, labels: IntArray, class_count: int) -> FloatArray:
    """A class without rows gets the mean of all."""
    means = np.tile(rows.mean(axis=0), (class_count, 1))
    for label in np.unique(labels):
        means[label] = rows[labels == label].mean(axis=0)
    return means
