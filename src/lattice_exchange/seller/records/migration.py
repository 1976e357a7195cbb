"""Converts the files of format 1. The listed commitment becomes a segment, with no release."""

import numpy as np

from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.files import sync_path
from lattice_exchange.seller.records.matching import Matches
from lattice_exchange.seller.records.migration_v2 import repair_index
from lattice_exchange.seller.records.patient_links import link_patients, merge_budgets
from lattice_exchange.seller.records.record_index import (
    DROPPED_ROW,
    ERASED_ROW,
    IDENTITY_DTYPE,
    METADATA_DTYPE,
    NO_LABEL,
    NO_PATIENT,
    Entries,
    RecordIndex,
    build_empty_index,
    combine_keys,
    find_first_indices,
)
from lattice_exchange.seller.records.record_store import RecordStore
from lattice_exchange.seller.records.segment_store import SegmentStore
from lattice_exchange.seller.state.documents import LIVE_STATES, Batch, StoreVersion
from lattice_exchange.seller.state.segments import end_segment

# One entry for each row of each file. A row without a label was either dropped or erased.
_METADATA_FILE = "metadata.bin"
_METADATA_DTYPE = np.dtype([("label", "i1"), ("fingerprint", "<u8"), ("patient", "<u8")])


def convert_files(store: RecordStore) -> None:
    """Write the first index and the first version of the segment. It may be repeated."""
    state, metadata_file = store.state, store.directory / _METADATA_FILE
    if state.get_store_version().generation == 0:
        for segment in state.list_segments(*LIVE_STATES):
            try:
                if segment.segment_id is not None:
                    stored = SegmentStore(store, segment.sequence_number)
                    stored.write_enrolled_version(segment.segment_id)
            except (LatticeError, FileNotFoundError):
                end_segment(state, segment.sequence_number, "the commitment's files are damaged")
        index = build_empty_index()
        if row_count := store.count_rows():
            _fill_index(index, np.fromfile(metadata_file, _METADATA_DTYPE, row_count), store)
            repair_index(index, store.map_rows())
        state.put_document(StoreVersion(store.write_index(index), "migrate"))
    metadata_file.unlink(missing_ok=True)
    sync_path(store.directory)
    state.put_document(StoreVersion(state.get_store_version().generation, "overwrite"))


def _fill_index(index: RecordIndex, entries: Entries, store: RecordStore) -> None:
    batches, is_stored = store.state.get_all(Batch), entries["label"] != NO_LABEL
    fingerprints, patients = entries["fingerprint"], entries["patient"]
    metadata = index.metadata = np.zeros(len(entries), METADATA_DTYPE)
    identities = index.identities = np.zeros(len(entries), IDENTITY_DTYPE)
    for batch in batches:
        identities["batch_id"][batch.row_range] = batch.batch_id
    identities["fingerprint"], identities["patient"] = fingerprints, patients
    metadata["label"], metadata["budget_batch_id"] = entries["label"], identities["batch_id"]

    # Format 1 kept a record, and a patient's records, only in the first batch that showed them.
    first_indices = find_first_indices(fingerprints, fingerprints)
    batch_ids, owner_keys = identities["batch_id"], combine_keys(fingerprints, patients)
    is_repeated = batch_ids != batch_ids[first_indices]
    origins = np.where(is_repeated, first_indices, find_first_indices(owner_keys, owner_keys))
    is_first_batch = batch_ids == batch_ids[find_first_indices(patients, patients)]
    metadata["patient"] = patients * (is_first_batch & (origins == np.arange(len(entries))))
    identities["row_index"] = np.where(is_stored[origins], origins, ERASED_ROW)

    old_units = metadata["patient"].copy()
    index.add_patients(patients)
    is_link = is_repeated & is_stored[origins] & (patients != NO_PATIENT)
    for batch_id in np.unique(batch_ids[is_link & (patients != patients[origins])]):
        indices = np.flatnonzero(is_link & (batch_ids == batch_id))
        is_known = np.ones(len(indices), bool)
        matches = Matches(is_known, origins[indices], patients[origins[indices]], ~is_known)
        link_patients(index, patients[indices], matches)
    merge_budgets(metadata, old_units, batches)

    stored_ids = patients[is_stored[origins] & (patients != NO_PATIENT)]
    index.patients["is_erased"] = ~np.isin(index.patients["unit"], index.find_units(stored_ids))
    # A returning patient's later records were dropped, and may now be added.
    is_dropped = np.isin(patients, stored_ids) & ~is_first_batch[origins]
    is_dropped &= patients[origins] != NO_PATIENT
    identities["row_index"][is_dropped & ~is_stored[origins]] = DROPPED_ROW
