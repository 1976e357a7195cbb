"""Combines the sketches of a listing's segments."""

from collections.abc import Sequence
from dataclasses import dataclass
from itertools import accumulate

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.statistics.clones import are_copies
from lattice_exchange.valuation.statistics.fingerprints import Fingerprint, build_fingerprint
from lattice_exchange.valuation.statistics.moments import ClassMoments
from lattice_exchange.valuation.statistics.sketch import decode_sketch, denoise_moments
from lattice_exchange.valuation.types import ReleasedSketch


@dataclass(frozen=True)
class TableSplit:
    """A table, split before an appended segment whose enrollment rank is `sequence`."""

    sequence: int
    prefix: Fingerprint
    suffix: Fingerprint


def build_table_splits(
    segments: Sequence[tuple[int, ReleasedSketch]], moments: ClassMoments, reference: ClassMoments
) -> tuple[TableSplit, ...]:
    """Return one split for each appended segment, oldest first.

    Args:
        segments: The enrollment rank and the sketch of each segment, oldest first.
        moments: The denoised moments of the whole table.
        reference: See `build_fingerprint`.
    """
    segments = [(sequence, sketch) for sequence, sketch in segments if sketch.counts.any()]

    def compute_fingerprint(indices: slice) -> Fingerprint:
        union = add_sketches([sketch for _, sketch in segments[indices]])
        return build_fingerprint(decode_sketch(union), moments, reference)

    return tuple(
        TableSplit(
            sequence, compute_fingerprint(slice(index)), compute_fingerprint(slice(index, None))
        )
        for index, (sequence, _) in enumerate(segments[1:], 1)
    )


def add_sketches(sketches: Sequence[ReleasedSketch]) -> ReleasedSketch:
    """Return the sketch of the union of disjoint tables, whose noise is independent.

    Within a class, each table's mean is weighted by its tested rows, so spare rows add no weight.
    """
    if len(sketches) == 1:
        return sketches[0]
    counts = np.array([sketch.counts for sketch in sketches])
    sample_counts = np.array([sketch.sample_counts for sketch in sketches])
    shares = counts / np.maximum(counts.sum(axis=0), 1)
    factors = shares * sample_counts.sum(axis=0) / np.maximum(sample_counts, 1)

    def add_terms(weights: FloatArray, terms: list[FloatArray | float]) -> FloatArray:
        products = (
            np.transpose(term) * weight for weight, term in zip(weights, terms, strict=True)
        )
        return np.ascontiguousarray(np.transpose(sum(products)))

    return ReleasedSketch(
        counts=counts.sum(axis=0),
        sums=add_terms(factors, [sketch.sums for sketch in sketches]),
        second_moments=add_terms(factors, [sketch.second_moments for sketch in sketches]),
        sum_noise_variance=add_terms(factors**2, [item.sum_noise_variance for item in sketches]),
        moment_noise_variance=add_terms(
            factors**2, [item.moment_noise_variance for item in sketches]
        ),
        credited_row_count=sum(sketch.credited_row_count for sketch in sketches),
        sample_counts=sample_counts.sum(axis=0),
        erased_share=float(
            counts.sum(axis=1) @ [item.erased_share for item in sketches] / max(counts.sum(), 1)
        ),
        erased_counts=sum((item.erased_counts for item in sketches), 0.0),
    )


def find_copied_segments(sketches: Sequence[ReleasedSketch], prior: ClassMoments) -> list[int]:
    """Return the indices in each run of segments that copies an earlier one, or their union.

    A segment that repeats only a part of the earlier rows looks independent by itself.
    """
    moments = denoise_moments(decode_sketch(add_sketches(sketches)), prior)
    # Whole copies go first, so that they implicate no original in the same run.
    copy_indices = _find_copied_runs(sketches, moments, max_run_length=1)
    indices = [index for index in range(len(sketches)) if index not in copy_indices]
    positions = _find_copied_runs([sketches[index] for index in indices], moments, len(indices))
    return sorted(copy_indices | {indices[position] for position in positions})


def _find_copied_runs(
    sketches: Sequence[ReleasedSketch], moments: ClassMoments, max_run_length: int
) -> set[int]:
    def compute_fingerprint(sketch: ReleasedSketch) -> Fingerprint:
        return build_fingerprint(decode_sketch(sketch), moments)

    originals: list[ReleasedSketch] = []
    fingerprints: list[Fingerprint] = []
    copy_indices: set[int] = set()
    for start, sketch in enumerate(sketches):
        runs = accumulate(
            sketches[start : start + max_run_length],
            lambda total, item: add_sketches([total, item]),
        )
        for stop, fingerprint in enumerate(map(compute_fingerprint, runs), start + 1):
            if any(are_copies(fingerprint, earlier) for earlier in fingerprints):
                copy_indices.update(range(start, stop))
        if start not in copy_indices:
            originals.append(sketch)
            fingerprints += map(compute_fingerprint, (sketch, add_sketches(originals)))
    return copy_indices
