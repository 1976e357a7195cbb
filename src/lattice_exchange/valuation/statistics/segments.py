"""Combines the sketches of a listing's segments."""

from collections.abc import Sequence

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.statistics.clones import are_copies
from lattice_exchange.valuation.statistics.fingerprints import Fingerprint, build_fingerprint
from lattice_exchange.valuation.statistics.moments import ClassMoments
from lattice_exchange.valuation.statistics.sketch import decode_sketch, denoise_moments
from lattice_exchange.valuation.types import ReleasedSketch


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
    )


def find_copied_segments(sketches: Sequence[ReleasedSketch], prior: ClassMoments) -> list[int]:
    """Return the index of each segment that copies an earlier one, or the earlier ones' union."""
    originals: list[ReleasedSketch] = []
    fingerprints: list[Fingerprint] = []
    copy_indices = []
    for index, sketch in enumerate(sketches):
        fingerprint = _compute_fingerprint(sketch, prior)
        if any(are_copies(fingerprint, earlier) for earlier in fingerprints):
            copy_indices.append(index)
            continue
        originals.append(sketch)
        fingerprints.append(fingerprint)
        if len(originals) > 1:
            fingerprints.append(_compute_fingerprint(add_sketches(originals), prior))
    return copy_indices


def _compute_fingerprint(sketch: ReleasedSketch, prior: ClassMoments) -> Fingerprint:
    noisy = decode_sketch(sketch)
    return build_fingerprint(noisy, denoise_moments(noisy, prior))
