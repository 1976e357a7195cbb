"""Commits to each segment again, without the rows that were erased or moved to another class."""

import numpy as np
from numpy.typing import NDArray

from lattice_exchange.audit.erasure_prover import prove_erasure
from lattice_exchange.audit.segment import (
    SegmentOpening,
    SegmentVersion,
    compute_erasure_limits,
    count_erased_rows,
)
from lattice_exchange.audit.table import PADDING_INDEX
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.files import write_private_file
from lattice_exchange.seller.records.random_stream import RandomStream
from lattice_exchange.seller.records.record_store import RecordStore
from lattice_exchange.seller.records.segment_store import OrderedRows, SegmentStore
from lattice_exchange.seller.state.documents import LIVE_STATES, Segment, StoreVersion
from lattice_exchange.seller.state.segments import end_segment

DAMAGE_CAUSE = "its files are damaged"


def find_ending_causes(store: RecordStore, labels: NDArray[np.int8]) -> dict[int, str]:
    """Return, by sequence number, why a segment could not be updated if the rows had `labels`."""
    causes = {}
    for segment in _list_answered_segments(store):
        try:
            stored = SegmentStore(store, segment.sequence_number)
            _list_erased_indices(store, *stored.read_version(segment.version_number), labels)
        except (LatticeError, FileNotFoundError) as error:
            causes[segment.sequence_number] = _describe_cause(error)
    return causes


def update_segments(store: RecordStore) -> None:
    """Give every segment a new version, or end it if that is impossible."""
    state, labels = store.state, store.map_metadata()["label"]
    version_ids, causes = {}, {}
    for segment in _list_answered_segments(store):
        try:
            version_ids[segment.sequence_number] = _write_update(store, segment, labels)
        except (LatticeError, FileNotFoundError) as error:
            causes[segment.sequence_number] = _describe_cause(error)
    with state.open_transaction():
        for sequence_number, version_id in version_ids.items():
            with state.edit_segment(sequence_number) as segment:
                segment.version_id, segment.version_number = version_id, segment.version_number + 1
        for sequence_number, cause in causes.items():
            end_segment(state, sequence_number, f"segment {sequence_number} ended: {cause}")
        state.put_document(StoreVersion(state.get_store_version().generation, "overwrite"))


def _describe_cause(error: Exception) -> str:
    if isinstance(error, LatticeError) and error.code is ErrorCode.LIMIT_EXCEEDED:
        return error.message
    return DAMAGE_CAUSE


def _list_answered_segments(store: RecordStore) -> list[Segment]:
    return [segment for segment in store.state.list_segments(*LIVE_STATES) if segment.segment_id]


def _write_update(store: RecordStore, segment: Segment, labels: NDArray[np.int8]) -> str:
    """Durably store the segment's next version, and return its ID."""
    stored, random_bytes = SegmentStore(store, segment.sequence_number), RandomStream()
    version, opening, rows = stored.read_version(segment.version_number)
    erased_indices = _list_erased_indices(store, version, opening, rows, labels)
    random_bytes.bind_request(version.version_id, erased_indices)
    result = prove_erasure(version, opening, rows, erased_indices, random_bytes=random_bytes)
    stored.write_version(segment.version_number + 1, result.version, result.opening)
    write_private_file(stored.files.get_update_path(segment.version_number + 1), result.update)
    return result.version.version_id


def _list_erased_indices(
    store: RecordStore,
    version: SegmentVersion,
    opening: SegmentOpening,
    rows: OrderedRows,
    labels: NDArray[np.int8],
) -> list[int]:
    """Return the table rows that no longer have their class, or raise `limit_exceeded`."""
    header = version.header
    class_sizes = np.array(header.tested_counts) + 2 * header.count_margin
    is_changed = labels[rows.row_indices] != np.repeat(header.class_ids, class_sizes)
    changed_indices = np.flatnonzero(is_changed & (rows.row_indices != PADDING_INDEX))
    erased_indices = [*opening.erased_indices, *changed_indices.tolist()]
    counts, limits = count_erased_rows(header, erased_indices), compute_erasure_limits(header)
    for class_id, count, limit in zip(header.class_ids, counts, limits, strict=True):
        if count > limit:
            raise LatticeError(
                ErrorCode.LIMIT_EXCEEDED,
                f"too many records of class {store.schema.class_names[class_id]!r} are erased or "
                f"corrected ({count}, with a limit of {limit})",
            )
    return erased_indices
