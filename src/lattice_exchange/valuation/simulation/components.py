"""A table's components, each with the local covariance and the tails of nearby public rows."""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from scipy.special import ndtri

from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.valuation.simulation.public_rows import Partition, PublicRows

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
    scales = np.sqrt(public.weights / public.pooled_row_count)[:, None]
    is_used, shapes = partition.norms > 0, []
    all_norms = partition.norms[is_used] if is_used.any() else np.ones(1, np.float32)
    for index in range(len(partition.means)):
        members = np.flatnonzero((partition.groups == index) & is_used)
        norms = partition.norms[members] if len(members) >= _MIN_NORM_COUNT else all_norms
        factor = partition.directions[members] * scales[members]
        if len(factor) > factor.shape[1]:
            factor = np.linalg.qr(factor, mode="r")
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
    rows = _draw_combinations(public.covariance_factor, len(labels), rng)
    blocks = np.split(rows, np.cumsum(counts.sum(axis=1))[:-1])
    for block, (_, _, center, shape) in zip(blocks, components, strict=True):
        block += _draw_combinations(shape.factor, len(block), rng)
        norms = rng.choice(shape.norms, len(block))
        block *= (norms / np.sqrt(np.vecdot(block, block) + 1e-20))[:, None]
        block += center
    classes = np.array([component.true_class for component in components])
    centers = np.array([component.center for component in components], np.float32)
    return DrawnTable(rows, labels, classes[indices], indices, centers)


def _draw_combinations(factor: FloatArray, row_count: int, rng: np.random.Generator) -> FloatArray:
    return np.asarray(draw_normals(row_count, len(factor), rng) @ factor)


def draw_normals(row_count: int, width: int, rng: np.random.Generator) -> FloatArray:
    """Draw from 256 quantiles of the normal distribution, several times faster than NumPy's."""
    pair_count = math.ceil(row_count * width / 2)
    values = _NORMAL_PAIRS.take(rng.integers(2**16, size=pair_count, dtype=np.uint16), mode="wrap")
    return values.view(np.float32)[: row_count * width].reshape(row_count, width)
