"""A segment is one enrolled table. Each erasure commits to it again, as a new version."""

import sys
from collections.abc import Sequence

import numpy as np

from lattice_exchange.audit.encoding import VersionedMessage, decode_message, encode_message
from lattice_exchange.audit.header import ManifestHeader
from lattice_exchange.audit.layout import Layout
from lattice_exchange.audit.manifest import Manifest
from lattice_exchange.audit.opening import Opening
from lattice_exchange.audit.primitives.curve import POINT_SIZE
from lattice_exchange.audit.primitives.transcript import Transcript

_VERSION_ID_SIZE = 32


class SegmentVersion(VersionedMessage, frozen=True):
    """The public commitments to a segment's table.

    Attributes:
        segment_id: The ID that the segment's enrollment derived.
        commitments: The encoded commitment to each column of each block.
        mask_commitments: One for each block's erasure mask. The enrolled version has none.
        erased_counts: The rows of each enrolled class that are no longer credited.
    """

    segment_id: str
    header: ManifestHeader
    commitments: bytes
    mask_commitments: bytes
    erased_counts: tuple[int, ...]

    def __repr__(self) -> str:
        return f"SegmentVersion({self.version_id})"

    @property
    def version_id(self) -> str:
        """A hash of all fields, or `segment_id` for the enrolled version."""
        if not self.mask_commitments:
            return self.segment_id
        transcript = Transcript("lattice-exchange/version-id/1", encode_message(self))
        return transcript.draw_bytes(_VERSION_ID_SIZE).hex()

    @property
    def credited_row_count(self) -> int:
        """The header's credited rows, less `erased_counts`."""
        tested_counts = self.header.tested_counts
        retained_count = sum(tested_counts) - sum(map(min, tested_counts, self.erased_counts))
        return self.header.credited_row_count * retained_count // sum(tested_counts)


class SegmentOpening(VersionedMessage, frozen=True):
    """Secret. With the other rows, it recovers a row of its version, so an erasure destroys it.

    Attributes:
        blinding_key: Key of the version's blinding factors.
        table_hash: BLAKE3 hash of the version's rows.
        erased_indices: The table rows that the version's masks select, increasing.
    """

    blinding_key: bytes
    table_hash: bytes
    erased_indices: tuple[int, ...]

    def __repr__(self) -> str:
        return "SegmentOpening(<secret>)"


def build_enrolled_version(manifest: Manifest, segment_id: str) -> SegmentVersion:
    """Return the first version of the segment that was enrolled with `manifest`."""
    commitments = manifest.commitments[: POINT_SIZE * Layout(manifest.header).table_columns.stop]
    erased_counts = (0,) * len(manifest.header.class_ids)
    return SegmentVersion(segment_id, manifest.header, commitments, b"", erased_counts)


def build_enrolled_opening(opening: Opening) -> SegmentOpening:
    """Return the part of `opening` that is needed after enrollment. It omits the sketch noise."""
    return SegmentOpening(opening.blinding_key, opening.table_hash, ())


def decode_version(encoded: bytes) -> SegmentVersion:
    """Decode a stored `SegmentVersion`."""
    return decode_message(encoded, SegmentVersion, max_size=sys.maxsize)


def decode_segment_opening(encoded: bytes) -> SegmentOpening:
    """Decode a stored `SegmentOpening`."""
    return decode_message(encoded, SegmentOpening, max_size=sys.maxsize)


def count_erased_rows(header: ManifestHeader, erased_indices: Sequence[int]) -> list[int]:
    """Return how many distinct table rows of each enrolled class are in `erased_indices`."""
    class_stops = np.cumsum(header.class_sizes)
    cumulative_counts = np.searchsorted(np.unique(np.array(erased_indices, int)), class_stops)
    return [int(count) for count in np.diff(cumulative_counts, prepend=0)]
