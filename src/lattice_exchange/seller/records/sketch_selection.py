"""Selects the few records of each patient that sketches may ever read. Training reads all.

A sketch's cost grows with the square of a patient's records in it, and is paid once for all
segments. So a batch's selection is final once it is committed, and an erased record keeps its slot.
The selection of one patient depends on no other patient, and not on the order of the rows.
"""

from collections.abc import Sequence

import numpy as np

from lattice_exchange.protocol.arrays import BoolArray, IntArray
from lattice_exchange.seller.records.keys import Keys, combine_keys, rank_within_groups
from lattice_exchange.seller.records.record_index import NO_LABEL, NO_PATIENT, Entries
from lattice_exchange.seller.records.record_store import RecordStore, Rows
from lattice_exchange.seller.records.segment_store import find_segment_rows
from lattice_exchange.seller.state.accountant import Accountant
from lattice_exchange.seller.state.documents import LIVE_STATES, Batch, SketchSelection

_HASH_BLOCK_ROW_COUNT = 4_096
_HASH_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)


def update_selections(store: RecordStore) -> None:
    """Select again where that is still possible, and discard each outdated `noisy_size`.

    Call this in a transaction.
    """
    state, metadata = store.state, store.map_metadata()
    batches = state.get_all(Batch)
    open_batches = [x for x in batches if not (x.is_committed or x.is_selection_final)]
    if not open_batches:
        return
    was_selected = read_selections(store, batches)
    is_selected, stages = was_selected.copy(), np.zeros(len(metadata), np.int32)
    charged_ids = Accountant(state).list_charged_batch_ids()
    for index, batch in enumerate(open_batches, start=1):
        # A history that a restore has lost may have sketched a charged batch. It keeps its slots.
        is_charged, rows = batch.batch_id in charged_ids, batch.row_range
        stages[rows] = index if is_charged else len(open_batches) + 1
        is_selected[rows] = is_charged or metadata["label"][rows] != NO_LABEL
    limits = _list_limits(metadata, batches)
    if len(contested := _find_contested_rows(metadata, is_selected, limits)):
        ordered = _sort_by_rarity(store, contested, stages)
        is_selected[ordered] = rank_within_groups(metadata["patient"][ordered]) < limits[ordered]
    for batch in open_batches:
        if not np.array_equal(mask := is_selected[batch.row_range], was_selected[batch.row_range]):
            state.put_document(SketchSelection(np.packbits(mask).tobytes()), batch.batch_id)
            batch.noisy_size = None
            state.put_document(batch, batch.batch_id)


def find_sketch_rows(store: RecordStore) -> BoolArray:
    """Return, for each stored row, whether a sketch may read it."""
    with store.state.open_transaction():
        metadata, batches = store.map_metadata(), store.state.get_all(Batch)
        is_selected, limits = read_selections(store, batches), _list_limits(metadata, batches)
        # Patients that were linked after their selection can exceed the limit together.
        if len(contested := _find_contested_rows(metadata, is_selected, limits)):
            is_enrolled = find_segment_rows(store, *LIVE_STATES)
            ordered = contested[np.argsort(~is_enrolled[contested], kind="stable")]
            ranks = rank_within_groups(metadata["patient"][ordered])
            is_selected[ordered] = (ranks < limits[ordered]) | is_enrolled[ordered]
    return is_selected


def read_selections(store: RecordStore, batches: Sequence[Batch]) -> BoolArray:
    """Return the stored `SketchSelection` of all `batches`, as one mask of the store's rows."""
    is_selected = np.ones(store.count_rows(), bool)
    for batch in batches:
        if selection := store.state.get_document(SketchSelection, batch.batch_id):
            is_selected[batch.row_range] = np.unpackbits(
                np.frombuffer(selection.packed_mask, np.uint8),
                count=batch.stop_index - batch.start_index,
            )
    return is_selected


def _list_limits(metadata: Entries, batches: Sequence[Batch]) -> IntArray:
    """Return, for each row, the lower limit of the batches that store it and that pay for it."""
    batch_limits = {batch.batch_id: batch.max_records_per_patient or 1 for batch in batches}
    limits = np.zeros(len(metadata), np.int8)
    for batch in batches:
        limits[batch.row_range] = batch_limits[batch.batch_id]
    for limit in sorted(set(batch_limits.values()))[:-1]:
        batch_ids = [key for key, value in batch_limits.items() if value == limit]
        limits[np.isin(metadata["budget_batch_id"], batch_ids) & (limits > limit)] = limit
    return limits


def _find_contested_rows(metadata: Entries, is_candidate: BoolArray, limits: IntArray) -> IntArray:
    """Return the candidates of the patients who have more than one of their rows' limits."""
    rows = np.flatnonzero(is_candidate & (metadata["patient"] != NO_PATIENT))
    _, units, counts = np.unique(metadata["patient"][rows], return_inverse=True, return_counts=True)
    is_contested = np.zeros(len(counts), bool)
    is_contested[units[counts[units] > limits[rows]]] = True
    contested_rows: IntArray = rows[is_contested[units]]
    return contested_rows


def _sort_by_rarity(store: RecordStore, row_indices: IntArray, stages: IntArray) -> IntArray:
    """Sort by stage, and then by j times the reference share for a patient's j-th row of a class.

    A class that is n times rarer thus gets n slots before the other class gets one. Classes that
    the reference set has balanced alternate, so that its sampling error excludes none of them.
    """
    hashes = hash_rows(store.map_rows(), row_indices)
    row_indices = row_indices[np.lexsort((hashes, stages[row_indices]))]
    entries = store.map_metadata()[row_indices]
    labels = entries["label"]
    counts = np.resize(store.state.get_settings().reference_class_counts, store.schema.class_count)
    class_ranks = rank_within_groups(combine_keys(entries["patient"], labels.astype(np.uint64)))
    priorities = (counts[labels] + 1.0) * (class_ranks + 1)
    priorities[labels == NO_LABEL] = np.inf
    return row_indices[np.lexsort((labels, priorities, stages[row_indices]))]


def hash_rows(rows: Rows, row_indices: IntArray) -> Keys:
    """Return a polynomial hash of each row's features, which breaks ties."""
    powers = np.cumprod(np.full(rows.shape[1], _HASH_MULTIPLIER))
    blocks = np.array_split(row_indices, len(row_indices) // _HASH_BLOCK_ROW_COUNT + 1)
    return np.concatenate([rows[block].astype(np.uint64) @ powers for block in blocks])
