"""The test for copies among tables that no index holds together."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Self

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.statistics import noisy_copies
from lattice_exchange.valuation.statistics.fingerprints import (
    Fingerprint,
    MomentEstimates,
    build_fingerprint,
)
from lattice_exchange.valuation.statistics.moments import ClassMoments
from lattice_exchange.valuation.statistics.segments import (
    TableSplit,
    add_sketches,
    build_table_splits,
)
from lattice_exchange.valuation.statistics.shared_coordinates import CoordinateMap
from lattice_exchange.valuation.statistics.sketch import decode_sketch, denoise_moments
from lattice_exchange.valuation.types import ReleasedSketch


@dataclass(frozen=True)
class CopyEvidence:
    """The fields of `SellerProfile` that `find_copy` reads."""

    seller_id: str
    listing_sequence: int
    fingerprint: Fingerprint
    table_splits: tuple[TableSplit, ...]
    class_row_counts: FloatArray
    erased_share: float

    @classmethod
    def from_segments(
        cls,
        seller_id: str,
        listing_sequence: int,
        segments: Sequence[tuple[int, ReleasedSketch]],
        reference: ClassMoments,
        coordinate_map: CoordinateMap | None,
    ) -> Self:
        """See `build_table_splits`. Without `coordinate_map`, the schema's coordinates are kept."""
        sketch = add_sketches([segment for _, segment in segments])
        noisy = decode_sketch(sketch)
        moments = denoise_moments(noisy, reference)

        def map_fingerprint(fingerprint: Fingerprint) -> Fingerprint:
            if coordinate_map is None:
                return fingerprint
            return coordinate_map.map_fingerprint(fingerprint, noisy, moments)

        splits = tuple(
            TableSplit(x.sequence, map_fingerprint(x.prefix), map_fingerprint(x.suffix))
            for x in build_table_splits(segments, moments, reference)
        )
        fingerprint = map_fingerprint(build_fingerprint(noisy, moments, reference))
        return cls(
            seller_id, listing_sequence, fingerprint, splits, moments.counts, sketch.erased_share
        )


def screen_means(
    tables: Sequence[CopyEvidence], others: Sequence[CopyEvidence]
) -> set[tuple[int, int]]:
    """Return the indices of each pair with similar means, now or before an append."""
    (indices, means), (other_indices, other_means) = _stack_means(tables), _stack_means(others)
    pairs = set()
    for column, index in enumerate(indices):
        is_candidate = noisy_copies.screen_means(
            means.select_tables(np.array([column])), other_means
        )
        pairs |= {(index, other_indices[x]) for x in np.flatnonzero(is_candidate)}
    return pairs


def _stack_means(tables: Sequence[CopyEvidence]) -> tuple[list[int], MomentEstimates]:
    """Return the index in `tables` and the means of every version of each table."""
    versions = [
        (index, fingerprint.means)
        for index, table in enumerate(tables)
        for fingerprint in (table.fingerprint, *(split.prefix for split in table.table_splits))
    ]
    fields = zip(*(vars(means).values() for _, means in versions), strict=True)
    return [x for x, _ in versions], MomentEstimates(*(np.concatenate(x, axis=1) for x in fields))
