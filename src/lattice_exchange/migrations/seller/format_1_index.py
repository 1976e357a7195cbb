"""Reads the files of format 1, as an index of format 3."""

from pathlib import Path

import numpy as np

from lattice_exchange.migrations.seller.format_2 import repair_index
from lattice_exchange.migrations.seller.format_3 import (
    DROPPED_ROW,
    ERASED_ROW,
    IDENTITY_DTYPE,
    PATIENT_DTYPE,
    InferredIndex,
)
from lattice_exchange.protocol.arrays import IntArray
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.seller.records.keys import (
    Keys,
    combine_keys,
    find_first_indices,
    look_up,
    rank_within_groups,
)
from lattice_exchange.seller.records.patient_budgets import merge_budgets
from lattice_exchange.seller.records.record_index import (
    METADATA_DTYPE,
    NO_LABEL,
    NO_PATIENT,
    Entries,
    RecordIndex,
)
from lattice_exchange.seller.records.record_store import RecordStore
from lattice_exchange.seller.records.segment_store import SegmentStore
from lattice_exchange.seller.state.documents import LIVE_STATES, Batch
from lattice_exchange.seller.state.segments import end_segment

# One entry for each row of each file. A row without a label was either dropped or erased.
_METADATA_DTYPE = np.dtype([("label", "i1"), ("fingerprint", "<u8"), ("patient", "<u8")])


def write_first_versions(store: RecordStore) -> None:
    """Write the first version of the segment that the commitment has become."""
    for segment in store.state.list_segments(*LIVE_STATES):
        try:
            if segment.segment_id is not None:
                stored = SegmentStore(store, segment.sequence_number)
                stored.write_enrolled_version(segment.segment_id)
        except (LatticeError, FileNotFoundError):
            end_segment(store.state, segment.sequence_number, "the commitment's files are damaged")


def read_index(store: RecordStore, metadata_file: Path) -> InferredIndex:
    """Return the index of the entries in `metadata_file`."""
    index = InferredIndex()
    if row_count := store.count_rows():
        _fill_index(index, np.fromfile(metadata_file, _METADATA_DTYPE, row_count), store)
        repair_index(index, store.map_rows())
    return index


def _fill_index(index: InferredIndex, entries: Entries, store: RecordStore) -> None:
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
    patient_ids = np.unique(patients[patients != NO_PATIENT])
    index.patients = np.zeros(len(patient_ids), PATIENT_DTYPE)
    index.patients["patient"] = index.patients["unit"] = patient_ids
    is_link = is_repeated & is_stored[origins] & (patients != NO_PATIENT)
    for batch_id in np.unique(batch_ids[is_link & (patients != patients[origins])]):
        indices = np.flatnonzero(is_link & (batch_ids == batch_id))
        _link_patients(index, patients[indices], origins[indices], patients[origins[indices]])
    merge_budgets(store.state, RecordIndex(metadata), old_units)

    stored_ids = patients[is_stored[origins] & (patients != NO_PATIENT)]
    index.patients["is_erased"] = ~np.isin(index.patients["unit"], index.find_units(stored_ids))
    # A returning patient's later records were dropped, and may now be added.
    is_dropped = np.isin(patients, stored_ids) & ~is_first_batch[origins]
    is_dropped &= patients[origins] != NO_PATIENT
    identities["row_index"][is_dropped & ~is_stored[origins]] = DROPPED_ROW


def _link_patients(
    index: InferredIndex, patients: Keys, rows: IntArray, stored_patients: Keys
) -> None:
    """Assign `rows` to the `patients` under which a later file repeated them.

    An ID counts as corrected if that file lacks it and has its records under one other ID.
    """
    units, stored_units = index.find_units(patients), index.find_units(stored_patients)
    is_moved = (stored_units != NO_PATIENT) & (stored_units != units)
    old_units, new_units = np.unique(np.stack([stored_units, units])[:, is_moved], axis=1)
    ambiguous_units = old_units[rank_within_groups(old_units) > 0]
    is_corrected = ~np.isin(old_units, ambiguous_units) & ~np.isin(old_units, units)
    row_units = index.metadata["patient"]
    for column in (index.patients["unit"], row_units):
        column[:] = look_up(column, old_units[is_corrected], new_units[is_corrected], column)
    # An image that the file has under several patients stays with the one who has it.
    is_moved = ~np.isin(rows, rows[row_units[rows] == units])
    row_units[rows[is_moved]] = units[is_moved]
