"""Converts the files of format 2, and separates what it merged without evidence."""

import hashlib
from contextlib import suppress
from typing import Any

import numpy as np

from lattice_exchange.seller.records.fingerprints import fingerprint_records
from lattice_exchange.seller.records.matching import are_rows_near
from lattice_exchange.seller.records.record_index import (
    DROPPED_ROW,
    METADATA_DTYPE,
    NO_PATIENT,
    PATIENT_DTYPE,
    SPELLING_DTYPE,
    Entries,
    RecordIndex,
    build_empty_index,
    combine_keys,
    find_first_indices,
    look_up,
    rank_within_groups,
)
from lattice_exchange.seller.records.record_store import RecordStore, Rows
from lattice_exchange.seller.records.segment_store import SegmentStore
from lattice_exchange.seller.records.tokens import add_outlier_limits
from lattice_exchange.seller.state.documents import LIVE_STATES, Segment, StoreVersion


def convert_index(store: RecordStore) -> None:
    """Write the index in the current format, and complete the segments. It may be repeated."""
    state, version = store.state, store.state.get_store_version()
    index = _read_index(store)
    repair_index(index, store.map_rows())
    generation = store.write_index(index)
    with state.open_transaction():
        complete_segments(store)
        state.put_document(StoreVersion(generation, version.interrupted_step or "overwrite"))


def repair_index(index: RecordIndex, rows: Rows) -> None:
    """Mark what an earlier format does not know, and keep erasures from following its merges."""
    index.metadata["is_unconfirmed"] = index.metadata["patient"] != NO_PATIENT
    erased_ids = index.patients["patient"][index.patients["is_erased"]]
    index.spellings = np.zeros(len(erased_ids), SPELLING_DTYPE)
    index.spellings["normalized"] = index.spellings["key"] = erased_ids
    _separate_records(index, rows)
    _separate_owners(index)


def complete_segments(store: RecordStore) -> None:
    """Record each live segment's batches, and whether its answer has left the node."""
    state = store.state
    for segment in state.list_segments(*LIVE_STATES):
        number, stored = segment.sequence_number, SegmentStore(store, segment.sequence_number)
        earlier = [s for s in state.get_all(Segment) if s.segment_id and s.sequence_number < number]
        with suppress(FileNotFoundError):  # The next update ends a damaged segment.
            segment.covered_batch_ids = stored.list_covered_batches(
                segment.scope, segment.class_ids, earlier
            )
            if segment.state == "challenged" and segment.segment_id:
                digest = hashlib.sha256(stored.files.answer.read_bytes()).hexdigest()
                answers = (str(entry.fields.get("answer")) for entry in state.list_sent_messages())
                if not any(digest in answer for answer in answers):
                    segment.answer_state = "paid"
        state.put_document(segment, number)


def _read_index(store: RecordStore) -> RecordIndex:
    index = build_empty_index()
    index.metadata = _extend_entries(store.map_index_array("metadata"), METADATA_DTYPE)
    index.patients = _extend_entries(store.map_index_array("patients"), PATIENT_DTYPE)
    index.identities = store.map_index_array("identities")
    try:
        scaling = store.map_index_array("token_scaling")
    except (ValueError, EOFError):  # A full disk truncated it. Table rows still match the records.
        index.identities["tokens"] = 0
    else:
        if scaling.size:
            index.token_scalings = add_outlier_limits(scaling, np.inf)[None]
    return index


def _extend_entries(entries: Entries, dtype: np.dtype[Any]) -> Entries:
    extended = np.zeros(len(entries), dtype)
    for name in entries.dtype.names or ():
        extended[name] = entries[name]
    return extended


def _separate_records(index: RecordIndex, rows: Rows) -> None:
    """Give stored records that shared a token, but are no copies, their own fingerprints."""
    identities = index.identities
    fingerprints, row_indices = identities["fingerprint"], identities["row_index"]
    indices = np.flatnonzero(row_indices >= 0)
    first_indices = indices[find_first_indices(fingerprints[indices], fingerprints[indices])]
    indices = indices[~are_rows_near(rows, row_indices[indices], rows, row_indices[first_indices])]
    if len(merged := fingerprints[indices]):
        fingerprints[indices] += fingerprint_records(
            rows[row_indices[indices]].astype(np.float32), b""
        )
        is_dropped = row_indices == DROPPED_ROW
        identities["tokens"][is_dropped] = 0  # They are coarse, and no row can verify a match.
        index.identities = identities[~(is_dropped & np.isin(fingerprints, merged))]


def _separate_owners(index: RecordIndex) -> None:
    """Give linked IDs one owner, except where several were replaced by the same ID."""
    patients, identities = index.patients, index.identities
    ids, units = patients["patient"], patients["unit"]
    named = identities[np.isin(identities["patient"], ids[np.isin(units, units[ids != units])])]
    record_keys = combine_keys(named["fingerprint"], named["row_index"].astype(np.uint64))
    order = np.argsort(record_keys, kind="stable")
    old, new = order[:-1], order[1:]
    is_link = (record_keys[old] == record_keys[new]) & (
        named["patient"][old] != named["patient"][new]
    )
    is_link &= index.find_units(named["patient"][old]) == index.find_units(named["patient"][new])
    link_order = np.argsort(new[is_link])
    old_ids, new_ids = (named["patient"][side[is_link][link_order]] for side in (old, new))
    successors = np.where(ids == units, ids, look_up(ids, old_ids, new_ids, units))
    replacements = successors[successors != ids]
    shared_ids = replacements[rank_within_groups(replacements) > 0]
    owners = np.where(np.isin(successors, shared_ids), ids, successors)
    for _ in range(len(replacements).bit_length()):
        owners = look_up(owners, ids, owners, owners)
    patients["owner"] = owners
