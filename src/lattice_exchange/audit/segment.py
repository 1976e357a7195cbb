"""A segment is one enrolled table. Each erasure commits to it again, as a new version."""

import sys
from collections.abc import Sequence

import numpy as np

from lattice_exchange.audit.curve import POINT_SIZE
from lattice_exchange.audit.encoding import VersionedMessage, decode_message, encode_message
from lattice_exchange.audit.header import ManifestHeader
from lattice_exchange.audit.layout import Layout
from lattice_exchange.audit.manifest import Manifest
from lattice_exchange.audit.opening import Opening
from lattice_exchange.audit.transcript import Transcript

# The limit never rises with the erased rows, since that would disclose their number.
_MIN_ERASURE_LIMIT = 40
_ERASURE_LIMIT_PERCENTAGE = 10
_VERSION_ID_SIZE = 32


class SegmentVersion(VersionedMessage, frozen=True):
    """The public commitments to a segment's table.

    Attributes:
        segment_id: The ID that the segment's enrollment derived.
        commitments: The encoded commitment to each column of each block.
        mask_commitments: One for each block's erasure mask. The enrolled version has none.
    """

    segment_id: str
    header: ManifestHeader
    commitments: bytes
    mask_commitments: bytes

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
        """The header's credited rows, less the share that may have been erased."""
        if not self.mask_commitments:
            return self.header.credited_row_count
        tested_counts, limits = self.header.tested_counts, compute_erasure_limits(self.header)
        retained_count = sum(tested_counts) - sum(map(min, tested_counts, limits))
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
    return SegmentVersion(segment_id, manifest.header, commitments, b"")


def build_enrolled_opening(opening: Opening) -> SegmentOpening:
    """Return the part of `opening` that is needed after enrollment. It omits the sketch noise."""
    return SegmentOpening(opening.blinding_key, opening.table_hash, ())


def decode_version(encoded: bytes) -> SegmentVersion:
    """Decode a stored `SegmentVersion`."""
    return decode_message(encoded, SegmentVersion, max_size=sys.maxsize)


def decode_segment_opening(encoded: bytes) -> SegmentOpening:
    """Decode a stored `SegmentOpening`."""
    return decode_message(encoded, SegmentOpening, max_size=sys.maxsize)


def compute_erasure_limits(header: ManifestHeader) -> list[int]:
    """Return the most rows of each enrolled class that may be erased."""
    return [
        max(_MIN_ERASURE_LIMIT, count * _ERASURE_LIMIT_PERCENTAGE // 100)
        for count in header.tested_counts
    ]


def count_erased_rows(header: ManifestHeader, erased_indices: Sequence[int]) -> list[int]:
    """Return how many distinct table rows of each enrolled class are in `erased_indices`."""
    class_stops = np.cumsum(np.array(header.tested_counts) + 2 * header.count_margin)
    cumulative_counts = np.searchsorted(np.unique(np.array(erased_indices, int)), class_stops)
    return [int(count) for count in np.diff(cumulative_counts, prepend=0)]
