"""Class Gaussians: samples, and log densities up to a constant that depends on the dimension."""

import functools
from dataclasses import dataclass
from itertools import pairwise
from typing import Self

import numpy as np
from scipy.linalg import cholesky
from scipy.linalg.blas import strmm
from scipy.linalg.lapack import strtri

from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.valuation.statistics.moments import ClassMoments
from lattice_exchange.valuation.statistics.sketch import MIN_VARIANCE

_NORMAL_ROW_COUNT = 12_288


@dataclass(frozen=True)
class SiteDensity:
    """A source's feature density: one Gaussian per class, with a shared covariance."""

    whitening: FloatArray
    whitened_means: FloatArray
    offsets: FloatArray

    @classmethod
    def from_moments(cls, moments: ClassMoments) -> Self:
        """Build the density of the classes present in `moments`."""
        whitening, log_scale = _compute_whitening(moments.compute_within_covariance())
        is_present = moments.counts > 0
        means = moments.means[is_present] @ whitening
        offsets = np.log(moments.shares[is_present]) + log_scale - np.vecdot(means, means) / 2
        return cls(whitening, means, offsets.astype(np.float32))

    def compute_log_density(self, inputs: FloatArray) -> FloatArray:
        """Return the log density of each row under its most likely class."""
        whitened = _multiply_triangular(inputs, self.whitening)
        joint = self.whitened_means @ whitened.T + self.offsets[:, None]
        log_density: FloatArray = joint.max(axis=0) - np.vecdot(whitened, whitened) / 2
        return log_density


def sample_systematically(weights: FloatArray, row_count: int) -> IntArray:
    """Return `row_count` sorted indices in the proportions of `weights`, by systematic sampling."""
    bounds = np.cumsum(weights, dtype=np.float64)
    points: FloatArray = (np.arange(row_count) + 0.5) * (bounds[-1] / row_count)
    return np.searchsorted(bounds, points)


def draw_fixed_rows(moments: ClassMoments, labels: IntArray, first_index: int = 0) -> FloatArray:
    """Apply `draw_gaussian_rows` to a fixed cycle of normal rows, from `first_index` on."""
    indices = np.arange(first_index, first_index + len(labels))
    normals = _get_normal_rows(moments.means.shape[1]).take(indices, axis=0, mode="wrap")
    return draw_gaussian_rows(moments, labels, normals)


def draw_gaussian_rows(moments: ClassMoments, labels: IntArray, normals: FloatArray) -> FloatArray:
    """Turn standard normal rows into rows of the classes `labels`, which must be sorted."""
    rows = np.empty_like(normals)
    bounds = np.searchsorted(labels, np.arange(len(moments.means) + 1)).tolist()
    for label, (start, stop) in enumerate(pairwise(bounds)):
        if stop > start:
            deviations = _multiply_triangular(
                normals[start:stop], moments.cholesky_factors[label].T
            )
            np.add(deviations, moments.means[label], out=rows[start:stop])
    return rows


@functools.cache
def _get_normal_rows(dimension: int) -> FloatArray:
    return np.random.default_rng(0).standard_normal((_NORMAL_ROW_COUNT, dimension), np.float32)


def _multiply_triangular(rows: FloatArray, upper: FloatArray) -> FloatArray:
    """Return `rows @ upper` in float32, skipping the zeros of the triangular matrix."""
    products: FloatArray = strmm(1.0, upper, rows.T, trans_a=1).T
    return products


def _compute_whitening(covariance: FloatArray) -> tuple[FloatArray, float]:
    """Return the inverse upper Cholesky factor of `covariance`, and its log determinant."""
    floor = MIN_VARIANCE + 1e-6 * float(np.trace(covariance))
    factor = cholesky(covariance + floor * np.eye(len(covariance), dtype=np.float32))
    return strtri(factor)[0], -float(np.log(np.diag(factor)).sum())
