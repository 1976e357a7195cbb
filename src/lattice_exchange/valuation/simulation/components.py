"""A table's components, each with the local covariance and the tails of nearby public rows."""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from scipy.special import ndtri

from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.valuation.simulation.public_rows import Partition, PublicRows
from lattice_exchange.valuation.simulation.row_operations import (
    add_product,
)
from lattice_exchange.valuation.statistics.gaussian import multiply_triangular

_MIN_NORM_COUNT = 20
_NORMAL_QUANTILES = ndtri((np.arange(256) + 0.5) / 256).astype(np.float32)
_NORMAL_PAIRS = np.dstack(np.meshgrid(_NORMAL_QUANTILES, _NORMAL_QUANTILES)).view(np.int64).ravel()


class Shape(NamedTuple):
    """The distribution of a component's offsets.

    Attributes:
        factor: Its Gram matrix is added to the pooled covariance, which gives the directions.
        norms: A sample of the offsets' norms.
    """

    factor: FloatArray
    norms: FloatArray


class Component(NamedTuple):
    """Rows of one true class. `label_counts` has their number for each of the schema's labels."""

    true_class: int
    label_counts: FloatArray
    center: FloatArray
    shape: Shape


@dataclass(frozen=True)
class DrawnTable:
    """A sample of a seller's table. Conditioning changes `rows` in place.

    Attributes:
        classes: Each row's true class.
        components: Each row's component, in increasing order.
    """

    rows: FloatArray
    labels: IntArray
    classes: IntArray
    components: IntArray
    centers: FloatArray


def build_shapes(public: PublicRows, partition: Partition) -> list[Shape]:
    """Return the shape of each group. A small group gets the norms of all rows."""
    scales, group_count = np.sqrt(public.weights / public.pooled_row_count), len(partition.masses)
    groups, shapes = public.measure_offsets(partition, partition.groups, group_count, scales), []
    all_norms = np.concatenate([norms[norms > 0] for _, norms in groups])
    all_norms = all_norms if len(all_norms) else np.ones(1, np.float32)
    for factor, group_norms in groups:
        is_large = np.count_nonzero(group_norms) >= _MIN_NORM_COUNT
        norms = group_norms[group_norms > 0] if is_large else all_norms
        shapes.append(Shape(factor, norms))
    return shapes


def draw_table(
    public: PublicRows,
    components: Sequence[Component],
    label_counts: FloatArray,
    rng: np.random.Generator,
) -> DrawnTable:
    """Draw `label_counts` rows of each label, up to rounding, by systematic sampling."""
    expected = np.array([component.label_counts for component in components])
    expected *= label_counts / np.maximum(expected.sum(axis=0), 1e-30)
    totals = np.floor(np.cumsum(expected.T) + rng.random())
    counts = np.diff(totals, prepend=0).astype(int).reshape(expected.T.shape).T
    indices, labels = np.divmod(
        np.repeat(np.arange(counts.size), counts.ravel()), len(label_counts)
    )
    rows = draw_normals(len(labels), len(public.covariance_factor), rng)
    rows = multiply_triangular(rows, public.covariance_factor, overwrites_rows=True)
    blocks = np.split(rows, np.cumsum(counts.sum(axis=1))[:-1])
    for block, (_, _, center, shape) in zip(blocks, components, strict=True):
        _add_combinations(block, shape.factor, rng)
        norms = rng.choice(shape.norms, len(block))
        block *= (norms / np.sqrt(np.vecdot(block, block) + 1e-20))[:, None]
        block += center
    classes = np.array([component.true_class for component in components])
    centers = np.array([component.center for component in components], np.float32)
    return DrawnTable(rows, labels, classes[indices], indices, centers)


def _add_combinations(rows: FloatArray, factor: FloatArray, rng: np.random.Generator) -> None:
    """Add normal rows whose covariance is the Gram matrix of `factor`."""
    # With more rows to draw than columns, a square factor repays its decomposition.
    if min(len(factor), len(rows)) > 2 * factor.shape[1]:
        factor = np.asarray(np.linalg.qr(factor, mode="r"))
    if len(factor):
        add_product(rows, draw_normals(len(rows), len(factor), rng), factor)


def draw_normals(row_count: int, width: int, rng: np.random.Generator) -> FloatArray:
    """Draw from 256 quantiles of the normal distribution, several times faster than NumPy's."""
    pair_count = math.ceil(row_count * width / 2)
    values = _NORMAL_PAIRS.take(rng.integers(2**16, size=pair_count, dtype=np.uint16), mode="wrap")
    return values.view(np.float32)[: row_count * width].reshape(row_count, width)
