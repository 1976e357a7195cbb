"""Reads and writes the versions of a segment, and its table in the record store."""

from pathlib import Path

import numpy as np

from lattice_exchange.audit.encoding import encode_message
from lattice_exchange.audit.errors import build_audit_error, check_length
from lattice_exchange.audit.manifest import Manifest, decode_manifest
from lattice_exchange.audit.opening import Opening, decode_opening, encode_opening
from lattice_exchange.audit.segment import (
    SegmentOpening,
    SegmentVersion,
    build_enrolled_opening,
    build_enrolled_version,
    decode_segment_opening,
    decode_version,
)
from lattice_exchange.audit.table import PADDING_INDEX
from lattice_exchange.protocol.arrays import BoolArray, IntArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.files import sync_path, write_private_file
from lattice_exchange.seller.records.record_store import RecordStore, Rows
from lattice_exchange.seller.state.documents import LIVE_STATES, Segment, SegmentState, SketchScope
from lattice_exchange.seller.state.segment_files import SegmentFiles
from lattice_exchange.seller.state.segments import combine_segments, list_segments_of_batch

_ROW_INDEX_DTYPE = "<i4"


class OrderedRows:
    """The store's rows in a segment's order, gathered one slice at a time."""

    def __init__(self, rows: Rows, row_indices: IntArray) -> None:
        self._rows = rows
        self.row_indices = row_indices

    @property
    def shape(self) -> tuple[int, int]:
        """(row_count, dimension) of the committed table."""
        return len(self.row_indices), self._rows.shape[1]

    def __getitem__(self, span: slice) -> Rows:
        """Return a range of the committed table. `PADDING_INDEX` is a row of zeros."""
        indices = self.row_indices[span]
        block = self._rows.take(indices, axis=0)
        block[indices == PADDING_INDEX] = 0
        return block


class SegmentStore:
    """The stored state of the segment with `sequence_number`."""

    def __init__(self, store: RecordStore, sequence_number: int) -> None:
        self._store = store
        self.sequence_number = sequence_number
        self.files = SegmentFiles(store.state, sequence_number)

    def read_row_indices(self) -> IntArray:
        """Return the store's index of each enrolled table row, or `PADDING_INDEX`."""
        row_indices = np.fromfile(self.files.row_indices, _ROW_INDEX_DTYPE)
        is_valid = (row_indices >= 0) & (row_indices < self._store.count_rows())
        if not (len(row_indices) and (is_valid | (row_indices == PADDING_INDEX)).all()):
            raise build_audit_error(f"{self.files.row_indices} is damaged")
        return row_indices

    def is_damage(self, error: LatticeError | FileNotFoundError) -> bool:
        """Return whether `error` shows that one of the segment's files is missing or invalid."""
        if isinstance(error, LatticeError):
            return error.code is ErrorCode.AUDIT_FAILED
        segment = self._store.state.get_segment(self.sequence_number)
        return Path(error.filename or "") in self.files.list_needed_paths(segment)

    def list_covered_batches(
        self, scope: SketchScope, class_ids: tuple[int, ...], earlier_segments: list[Segment]
    ) -> tuple[int, ...]:
        """Return the batches of `scope` that had one of `class_ids` buffered.

        A class counts even without a record, so that the result does not disclose one. Only a
        corrected label adds a batch whose `earlier_segments` have all of these classes.
        """
        row_indices, covered_ids = np.sort(self.read_row_indices()), []
        for batch in map(self._store.state.get_batch, scope.source_batch_ids):
            listed = combine_segments(list_segments_of_batch(earlier_segments, batch.batch_id))
            start, stop = row_indices.searchsorted(
                np.array([batch.start_index, batch.stop_index], row_indices.dtype)
            )
            if start < stop or set(class_ids) - set(listed.class_ids):
                covered_ids.append(batch.batch_id)
        return tuple(covered_ids)

    def read_manifest(self) -> Manifest:
        """Return the manifest of the enrollment."""
        return decode_manifest(self.files.manifest.read_bytes())

    def read_enrollment(self) -> tuple[Manifest, Opening, OrderedRows]:
        """Return the manifest, the secret opening and the table of an unanswered enrollment."""
        opening = decode_opening(self.files.enrollment_opening.read_bytes())
        rows = OrderedRows(self._store.map_rows(), self.read_row_indices())
        return self.read_manifest(), opening, rows

    def read_version(
        self, version_number: int
    ) -> tuple[SegmentVersion, SegmentOpening, OrderedRows]:
        """Return a version, its secret opening and its table."""
        version = decode_version(self.files.get_version_path(version_number).read_bytes())
        opening = decode_segment_opening(self.files.get_opening_path(version_number).read_bytes())
        row_indices = self.read_row_indices()
        check_length(str(self.files.row_indices), len(row_indices), sum(version.header.class_sizes))
        row_indices[list(opening.erased_indices)] = PADDING_INDEX
        return version, opening, OrderedRows(self._store.map_rows(), row_indices)

    def write_enrollment(self, manifest: Manifest, opening: Opening, row_indices: IntArray) -> None:
        """Durably store what `read_enrollment` returns."""
        write_private_file(self.files.row_indices, row_indices.astype(_ROW_INDEX_DTYPE).tobytes())
        write_private_file(self.files.enrollment_opening, encode_opening(opening))
        write_private_file(self.files.manifest, manifest.encoded)
        for directory in self.files.directory.parents[:2]:
            sync_path(directory)

    def write_enrolled_version(self, segment_id: str) -> None:
        """Durably store version 0, after which the enrollment's opening is no longer needed."""
        manifest, opening, _ = self.read_enrollment()
        version = build_enrolled_version(manifest, segment_id)
        self.write_version(0, version, build_enrolled_opening(opening))

    def write_version(
        self, version_number: int, version: SegmentVersion, opening: SegmentOpening
    ) -> None:
        """Durably store a version and its opening."""
        write_private_file(self.files.get_version_path(version_number), encode_message(version))
        write_private_file(self.files.get_opening_path(version_number), encode_message(opening))


def find_segment_rows(store: RecordStore, *states: SegmentState) -> BoolArray:
    """Return, for each stored row, whether a segment in one of `states` has enrolled it."""
    with store.state.open_transaction():
        is_enrolled = np.zeros(store.count_rows(), bool)
        for segment in store.state.list_segments(*states):
            row_indices = SegmentStore(store, segment.sequence_number).read_row_indices()
            is_enrolled[row_indices[row_indices != PADDING_INDEX]] = True
    return is_enrolled


def find_masked_rows(store: RecordStore) -> BoolArray:
    """Return the stored rows that an erasure or a corrected label has removed from a segment."""
    with store.state.open_transaction():
        is_masked = np.zeros(store.count_rows(), bool)
        for segment in store.state.list_segments(*LIVE_STATES):
            if segment.version_number:
                stored = SegmentStore(store, segment.sequence_number)
                _, opening, _ = stored.read_version(segment.version_number)
                row_indices = stored.read_row_indices()[list(opening.erased_indices)]
                is_masked[row_indices[row_indices != PADDING_INDEX]] = True
    return is_masked
