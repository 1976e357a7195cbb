"""Keeps each patient in one privacy unit, with one budget and one lifetime limit on records."""

from collections.abc import Sequence

import numpy as np

from lattice_exchange.protocol.arrays import BoolArray, IntArray
from lattice_exchange.seller.records.matching import Matches
from lattice_exchange.seller.records.record_index import (
    NO_BUDGET,
    NO_PATIENT,
    Entries,
    Keys,
    RecordIndex,
    combine_keys,
    find_first_indices,
    look_up,
    rank_within_groups,
)
from lattice_exchange.seller.state.documents import Batch


def link_patients(index: RecordIndex, patients: Keys, matches: Matches) -> Keys:
    """Assign stored records to the `patients` that a file names, and return each row's unit.

    An ID counts as corrected if the file lacks it and shows its records under one other ID. All
    of its records then move, and otherwise only those in the file.
    """
    index.add_patients(patients)
    units, stored_units = index.find_units(patients), index.find_units(matches.patients)
    if not patients.any():
        return stored_units
    is_moved = (stored_units != NO_PATIENT) & (stored_units != units)
    old_units, new_units = np.unique(np.stack([stored_units, units])[:, is_moved], axis=1)
    ambiguous_units = old_units[rank_within_groups(old_units) > 0]
    is_corrected = ~np.isin(old_units, ambiguous_units) & ~np.isin(old_units, units)
    if is_corrected.any():
        for column in (index.patients["unit"], index.metadata["patient"]):
            column[:] = look_up(column, old_units[is_corrected], new_units[is_corrected], column)
    is_stored = matches.row_indices >= 0
    index.metadata["patient"][matches.row_indices[is_stored]] = units[is_stored]
    return units


def merge_budgets(
    metadata: Entries, old_units: Keys, is_enrolled: BoolArray, batches: Sequence[Batch]
) -> int:
    """Charge each unit that has gained stored records to its first batch, within that one's limit.

    Args:
        metadata: Has the new units, and receives the new budget batches.
        old_units: Each row's unit before `link_patients`.
        is_enrolled: Whether a live segment has each row.
        batches: All batches.

    Returns:
        The number of patients whom earlier releases have treated as several units.
    """
    changed_units = metadata["patient"][metadata["patient"] != old_units]
    rows = np.flatnonzero(np.isin(metadata["patient"], changed_units))
    units, old_units = metadata["patient"][rows], old_units[rows]
    batch_ids = _find_source_batch_ids(rows, batches)
    budget_ids = batch_ids[find_first_indices(units, units)]

    was_released = np.isin(batch_ids, [batch.batch_id for batch in batches if batch.buffered_delta])
    old_keys = np.where(old_units == NO_PATIENT, rows.astype(np.uint64), old_units)
    distinct = np.unique(combine_keys(units, old_keys)[was_released], return_index=True)[1]
    released_units = units[was_released][distinct]
    merged_units = np.unique(released_units[rank_within_groups(released_units) > 0])
    # A patient's ceiling was promised under one of these IDs, and its spending is now a sum.
    overspent_units = np.intersect1d(merged_units, units[was_released & (old_units != NO_PATIENT)])

    order = np.argsort(~is_enrolled[rows], kind="stable")
    ranks = np.empty_like(order)
    ranks[order] = rank_within_groups(units[order])
    is_withheld = (ranks >= _list_record_limits(batches)[budget_ids]) & ~is_enrolled[rows]
    is_withheld |= np.isin(units, overspent_units) | (
        metadata["budget_batch_id"][rows] == NO_BUDGET
    )
    metadata["budget_batch_id"][rows] = np.where(is_withheld, NO_BUDGET, budget_ids)
    return len(merged_units)


def assign_budgets(metadata: Entries, units: Keys, batches: Sequence[Batch]) -> IntArray:
    """Return the budget batch of each record of `batches[-1]`, or `NO_BUDGET` past its limit.

    The result for one unit depends on no other unit.
    """
    batch_id, limits = batches[-1].batch_id, _list_record_limits(batches)
    budget_ids = np.full(len(units), batch_id)
    if not units.any():
        return budget_ids
    has_patient = units != NO_PATIENT
    stored = metadata[np.isin(metadata["patient"], units[has_patient])]
    first_indices = find_first_indices(units, stored["patient"])
    budget_ids[first_indices >= 0] = stored["budget_batch_id"][first_indices[first_indices >= 0]]
    ranks = rank_within_groups(np.concatenate([stored["patient"], units]))[len(stored) :]
    budget_ids[has_patient & (ranks >= np.minimum(limits[budget_ids], limits[batch_id]))] = (
        NO_BUDGET
    )
    return budget_ids


def reassign_budgets(metadata: Entries, batches: Sequence[Batch], forgotten_ids: set[int]) -> None:
    """Move the later records of the patients of forgotten batches to their next batch's budget."""
    is_orphaned = np.isin(metadata["budget_batch_id"], list(forgotten_ids))
    rows = np.flatnonzero(is_orphaned & (metadata["patient"] != NO_PATIENT))
    units, batch_ids = metadata["patient"][rows], _find_source_batch_ids(rows, batches)
    budget_ids = batch_ids[find_first_indices(units, units)]
    is_within_limit = rank_within_groups(units) < _list_record_limits(batches)[budget_ids]
    metadata["budget_batch_id"][rows] = np.where(is_within_limit, budget_ids, NO_BUDGET)


def _find_source_batch_ids(row_indices: IntArray, batches: Sequence[Batch]) -> IntArray:
    positions = np.searchsorted([batch.stop_index for batch in batches], row_indices, side="right")
    return np.array([batch.batch_id for batch in batches], int)[positions]


def _list_record_limits(batches: Sequence[Batch]) -> IntArray:
    """Return, by budget batch ID, how many records one of its units may ever have."""
    limits = np.zeros(max((batch.batch_id for batch in batches), default=0) + 1, int)
    for batch in batches:
        limits[batch.batch_id] = 0 if batch.is_withdrawn else batch.max_records_per_patient or 1
    return limits
