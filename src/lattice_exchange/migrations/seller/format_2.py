"""Reads the files of format 2 as an index of format 3, and separates its unsupported merges."""

import hashlib
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np

from lattice_exchange.migrations.seller.format_3 import DROPPED_ROW, PATIENT_DTYPE, InferredIndex
from lattice_exchange.seller.records.fingerprints import fingerprint_records
from lattice_exchange.seller.records.keys import (
    combine_keys,
    find_first_indices,
    look_up,
    rank_within_groups,
)
from lattice_exchange.seller.records.matching import are_rows_near
from lattice_exchange.seller.records.record_index import Entries
from lattice_exchange.seller.records.record_store import RecordStore, Rows
from lattice_exchange.seller.records.segment_store import SegmentStore
from lattice_exchange.seller.records.tokens import add_outlier_limits
from lattice_exchange.seller.state.documents import LIVE_STATES, Segment

# Between the table rows of a record and of its rounded copy, as a share of their norm.
_MAX_COPY_DISTANCE = 0.25


def read_index(store: RecordStore, directory: Path) -> InferredIndex:
    """Return the index in `directory`."""
    metadata, identities, patients = (
        np.load(directory / f"{name}.npy") for name in ("metadata", "identities", "patients")
    )
    index = InferredIndex(metadata, identities, _extend_entries(patients, PATIENT_DTYPE))
    try:
        scaling = np.load(directory / "token_scaling.npy")
    except (ValueError, EOFError):  # A full disk truncated it. `assign-ids` restores the tokens.
        index.identities["tokens"] = 0
    else:
        if scaling.size:
            index.token_scalings = add_outlier_limits(scaling, np.inf)[None]
    repair_index(index, store.map_rows())
    return index


def repair_index(index: InferredIndex, rows: Rows) -> None:
    """Keep erasures from following the merges that format 1 or 2 made without evidence."""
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


def _extend_entries(entries: Entries, dtype: np.dtype[Any]) -> Entries:
    extended = np.zeros(len(entries), dtype)
    for name in entries.dtype.names or ():
        extended[name] = entries[name]
    return extended


def _separate_records(index: InferredIndex, rows: Rows) -> None:
    """Give stored records that shared a token, but are no copies, their own fingerprints."""
    identities = index.identities
    fingerprints, row_indices = identities["fingerprint"], identities["row_index"]
    indices = np.flatnonzero(row_indices >= 0)
    first_indices = indices[find_first_indices(fingerprints[indices], fingerprints[indices])]
    indices = indices[
        ~are_rows_near(
            rows, row_indices[indices], rows, row_indices[first_indices], _MAX_COPY_DISTANCE
        )
    ]
    if len(merged := fingerprints[indices]):
        fingerprints[indices] += fingerprint_records(
            rows[row_indices[indices]].astype(np.float32), b""
        )
        is_dropped = row_indices == DROPPED_ROW
        identities["tokens"][is_dropped] = 0  # They are coarse, and no row can verify a match.
        index.identities = identities[~(is_dropped & np.isin(fingerprints, merged))]


def _separate_owners(index: InferredIndex) -> None:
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
