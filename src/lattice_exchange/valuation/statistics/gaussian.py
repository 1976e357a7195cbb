"""Samples of class Gaussians."""

import functools
from itertools import pairwise

import numpy as np
from scipy.linalg.blas import strmm

from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.valuation.statistics.moments import ClassMoments

_NORMAL_ROW_COUNT = 12_288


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
    rows, factors = np.empty_like(normals), moments.cholesky_factors
    bounds = np.searchsorted(labels, np.arange(len(moments.means) + 1)).tolist()
    for label, (start, stop) in enumerate(pairwise(bounds)):
        if stop > start:
            deviations = multiply_triangular(normals[start:stop], factors[label].T)
            np.add(deviations, moments.means[label], out=rows[start:stop])
    return rows


@functools.cache
def _get_normal_rows(dimension: int) -> FloatArray:
    return np.random.default_rng(0).standard_normal((_NORMAL_ROW_COUNT, dimension), np.float32)


def multiply_triangular(rows: FloatArray, upper: FloatArray) -> FloatArray:
    """Return `rows @ upper` in float32, skipping the zeros of the triangular matrix."""
    products: FloatArray = strmm(1.0, upper, rows.T, trans_a=1).T
    return products
