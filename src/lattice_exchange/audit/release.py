"""Converts an audited sketch to the valuation's input."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace

import numpy as np

from lattice_exchange.audit.sketch import Sketch
from lattice_exchange.protocol.gateway.seller_messages import StoredCounts
from lattice_exchange.valuation.statistics.segments import add_sketches
from lattice_exchange.valuation.types import ReleasedSketch


@dataclass(frozen=True)
class ListingSketch:
    """The sketches of a commitment's credited segments, and its credited size.

    Attributes:
        erased_counts: Those of each segment that has any, by segment ID.
        segment_sequences: The enrollment rank of each of `segments` among all sellers' segments.
        stored_counts: Unlike the rest, they are not audited.
    """

    segments: tuple[Sketch, ...]
    credited_row_count: int
    erased_counts: Mapping[str, Sequence[int]]
    segment_sequences: tuple[int, ...] = ()
    stored_counts: StoredCounts | None = None


def build_released_sketch(sketch: Sketch | ListingSketch, class_count: int) -> ReleasedSketch:
    """Expand `sketch` to the market's `class_count` classes; classes not enrolled are zero."""
    if isinstance(sketch, Sketch):
        return _expand_sketch(sketch, class_count, 0)
    parts = build_segment_sketches(sketch, class_count)
    return replace(add_sketches(parts), credited_row_count=sketch.credited_row_count)


def build_segment_sketches(sketch: ListingSketch, class_count: int) -> list[ReleasedSketch]:
    """Expand each of `sketch.segments`, and subtract its erased rows from its counts."""
    return [
        _expand_sketch(item, class_count, sketch.erased_counts.get(item.commitment_id, 0))
        for item in sketch.segments
    ]


def _expand_sketch(
    sketch: Sketch, class_count: int, erased_counts: Sequence[int] | int
) -> ReleasedSketch:
    header = sketch.header
    class_ids = np.array(header.class_ids)
    counts = np.zeros(class_count)
    counts[class_ids] = header.tested_counts
    tested_counts, sample_counts = counts.copy(), counts + header.count_margin
    counts[class_ids] -= np.minimum(header.tested_counts, erased_counts)
    sums = np.zeros((class_count, header.dimension))
    sums[class_ids] = sketch.get_sums()
    second_moments = np.zeros((class_count, header.dimension, header.dimension))
    rows, columns = np.triu_indices(header.dimension)
    second_moments[class_ids[:, None], rows, columns] = sketch.get_upper_triangles()
    second_moments[class_ids[:, None], columns, rows] = sketch.get_upper_triangles()
    noise = header.compute_noise_parameters()
    return ReleasedSketch(
        counts=counts,
        sums=sums * (counts > 0)[:, None],
        second_moments=second_moments * (counts > 0)[:, None, None],
        sum_noise_variance=float(noise.sum_variance),
        moment_noise_variance=float(noise.moment_variance),
        credited_row_count=header.credited_row_count,
        sample_counts=sample_counts * (counts > 0),
        erased_share=1 - float(counts.sum()) / sum(header.tested_counts),
        erased_counts=(tested_counts - counts) * counts.any(),
    )
