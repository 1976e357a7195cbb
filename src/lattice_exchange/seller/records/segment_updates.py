"""Commits to each segment again, without the rows that were erased, relabelled or replaced."""

import zlib

import numpy as np
from numpy.typing import NDArray

from lattice_exchange.audit.erasure_proof.counts import ErasureCounter
from lattice_exchange.audit.erasure_proof.prover import prove_erasure
from lattice_exchange.audit.segment import SegmentVersion, count_erased_rows
from lattice_exchange.audit.table import PADDING_INDEX
from lattice_exchange.privacy.noise import sample_discrete_gaussian, sample_geometric
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.files import write_private_file
from lattice_exchange.seller.records.random_stream import RandomStream
from lattice_exchange.seller.records.record_index import NO_LABEL
from lattice_exchange.seller.records.record_store import RecordStore
from lattice_exchange.seller.records.segment_store import SegmentStore
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import LIVE_STATES, Batch, Segment, StoreVersion
from lattice_exchange.seller.state.segments import end_segment, list_segments_of_batch


def update_segments(store: RecordStore) -> None:
    """Give every segment a new version. Only a damaged or a last, empty segment ends.

    Any other failure is raised and changes nothing, so that the next writer repeats the step.
    """
    state, labels = store.state, store.map_metadata()["label"]
    labels[store.map_replacements()["row_index"]] = NO_LABEL
    segments = [segment for segment in state.list_segments(*LIVE_STATES) if segment.segment_id]
    retained_numbers = {
        segment.sequence_number
        for batch in state.get_all(Batch)
        if not batch.is_erased
        for segment in list_segments_of_batch(segments, batch.batch_id)
    }
    credited_counts, causes = {}, {}
    for segment in segments:
        number = segment.sequence_number
        try:
            version = _write_update(store, segment, labels, is_empty=number not in retained_numbers)
            credited_counts[number] = version.credited_row_count
        except (LatticeError, FileNotFoundError) as error:
            if not SegmentStore(store, number).is_damage(error):
                raise
            causes[number] = "its files are damaged"
    # An earlier empty segment stays listed, because the later ones' pilots have trained on it.
    for number, credited_count in reversed(credited_counts.items()):
        if credited_count:
            break
        causes[number] = "nearly all of its records are erased"
    _commit_updates(state, segments, causes)


def _commit_updates(state: SellerState, segments: list[Segment], causes: dict[int, str]) -> None:
    with state.open_transaction():
        for updated in segments:
            with state.edit_segment(updated.sequence_number) as segment:  # The node edits it too.
                segment.version_id = updated.version_id
                segment.version_number = updated.version_number
                segment.counted_row_counts = updated.counted_row_counts
                segment.update_checksums = updated.update_checksums
                segment.threshold_noise = updated.threshold_noise
                segment.ending_cause = causes.get(segment.sequence_number)
        for sequence_number, cause in causes.items():
            end_segment(state, sequence_number, f"segment {sequence_number} ended: {cause}")
        state.put_document(StoreVersion(state.get_store_version().generation, "overwrite"))


def _write_update(
    store: RecordStore, segment: Segment, labels: NDArray[np.int16], *, is_empty: bool
) -> SegmentVersion:
    """Durably store the next version, and advance `segment` to it in memory.

    Args:
        is_empty: Whether all of its batches were erased as a whole, which is public.
    """
    stored, random_bytes = SegmentStore(store, segment.sequence_number), RandomStream()
    stored.read_manifest()  # Every later `commit` needs it.
    version, opening, rows = stored.read_version(segment.version_number)
    header = version.header
    is_changed = labels[rows.row_indices] != np.repeat(header.class_ids, header.class_sizes)
    changed_indices = np.flatnonzero(is_changed & (rows.row_indices != PADDING_INDEX))
    indices = [*opening.erased_indices, *changed_indices.tolist()]
    counts = header.class_sizes if is_empty else _update_erased_counts(segment, version, indices)
    random_bytes.bind_request(version.version_id, indices, counts)
    result = prove_erasure(version, opening, rows, indices, counts, random_bytes=random_bytes)
    segment.version_id = result.version.version_id
    segment.version_number += 1
    stored.write_version(segment.version_number, result.version, result.opening)
    write_private_file(stored.files.get_update_path(segment.version_number), result.update)
    segment.update_checksums = {
        number: checksum
        for number, checksum in segment.update_checksums.items()
        if number > segment.sent_version_number
    } | {segment.version_number: zlib.crc32(result.update)}
    return result.version


def _update_erased_counts(
    segment: Segment, version: SegmentVersion, erased_indices: list[int]
) -> tuple[int, ...]:
    """Return the next version's erased counts, and advance the secrets of `segment` in memory."""
    counter = ErasureCounter(version.header, sample_discrete_gaussian, sample_geometric)
    erased_counts = list(version.erased_counts)
    counted = list(segment.counted_row_counts) or [0] * len(erased_counts)
    noise = list(segment.threshold_noise) or [counter.draw_threshold_noise() for _ in counted]
    for index, row_count in enumerate(count_erased_rows(version.header, erased_indices)):
        increase = counter.count_rows(index, row_count - counted[index], noise[index])
        if increase is not None:
            erased_counts[index] += increase
            counted[index], noise[index] = row_count, counter.draw_threshold_noise()
    segment.counted_row_counts, segment.threshold_noise = tuple(counted), tuple(noise)
    return tuple(erased_counts)
