"""Keeps each patient in one budget, which covers everything that their records have spent."""

from collections.abc import Collection

import numpy as np

from lattice_exchange.privacy.accounting import get_rho
from lattice_exchange.privacy.budget import PURPOSES, PrivacyBudget
from lattice_exchange.seller.records.keys import Keys, combine_keys, find_members
from lattice_exchange.seller.records.record_index import NO_BUDGET, NO_PATIENT, Entries, RecordIndex
from lattice_exchange.seller.records.record_store import RecordStore
from lattice_exchange.seller.records.recovery import ChangeKind, commit_index
from lattice_exchange.seller.records.unit_counts import recount_units
from lattice_exchange.seller.state.accountant import Accountant
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import Batch
from lattice_exchange.seller.state.segments import abandon_enrollment

DEFAULT_MAX_RECORDS_PER_PATIENT = 2
_RHO_TOLERANCE = 1e-12


def merge_budgets(
    state: SellerState, metadata: Entries, old_patients: Keys, removed_ids: Collection[int] = ()
) -> list[str]:
    """Charge each changed patient to the earliest budget batch of their records.

    A patient for whom no batch covers all earlier releases is withheld from further ones.

    Args:
        metadata: Has the new patients, and receives the new budget batches.
        old_patients: Each row's patient in earlier releases.
        removed_ids: Batches that can no longer pay, so that their patients count as changed.

    Returns:
        Warnings for the clinic.
    """
    is_orphaned = np.isin(metadata["budget_batch_id"], list(removed_ids))
    is_changed = is_orphaned | (metadata["patient"] != old_patients)
    rows = np.flatnonzero(find_members(metadata["patient"], metadata["patient"][is_changed]))
    if not len(rows):
        return []
    batches, old_patients = state.get_all(Batch), old_patients[rows]
    patients, units = np.unique(metadata["patient"][rows], return_inverse=True)
    positions = np.searchsorted([batch.stop_index for batch in batches], rows, side="right")
    was_released = np.array([batch.buffered_delta > 0 for batch in batches])[positions]
    source_ids = np.array([batch.batch_id for batch in batches])[positions]
    old_ids = np.where(was_released, metadata["budget_batch_id"][rows], source_ids)
    budget_ids = np.full(len(patients), source_ids.max())
    np.minimum.at(budget_ids, units, np.where(is_orphaned[rows], source_ids, old_ids))

    old_keys = np.where(old_patients == NO_PATIENT, rows.astype(np.uint64), old_patients)
    pairs = combine_keys(patients[units], old_keys)[was_released]
    released_units = units[was_released][np.unique(pairs, return_index=True)[1]]
    is_merged = np.bincount(released_units, minlength=len(patients)) > 1
    # The ceiling was promised for one of these patient IDs, and the spending is now a sum.
    is_withheld = np.zeros(len(patients), bool)
    is_withheld[units[was_released & (old_patients != NO_PATIENT)]] = True
    is_withheld &= is_merged
    budget, new_ids = Accountant(state).get_budget(), budget_ids[units]
    for old_id, new_id in np.unique(
        np.stack([old_ids, new_ids], 1)[old_ids != new_ids], axis=0
    ).tolist():
        if not _covers_spending(budget, new_id, old_id):
            is_withheld[units[(old_ids == old_id) & (new_ids == new_id)]] = True
    metadata["budget_batch_id"][rows] = np.where(is_withheld[units], NO_BUDGET, new_ids)
    warnings = []
    if count := is_merged.sum():
        warnings.append(
            f"earlier releases treated each of {count} patients as several privacy units, so "
            "their ceiling holds for each of those units and not for the patient"
        )
    if count := is_withheld.sum():
        warnings.append(
            f"{count} patients have spent from several budgets, so no further sketch or training "
            "uses their records"
        )
    return warnings


def commit_patients(
    store: RecordStore, index: RecordIndex, old_patients: Keys, kind: ChangeKind
) -> None:
    """Commit `index`, in which rows may have other patients than `old_patients`."""
    state, is_moved = store.state, index.metadata["patient"] != old_patients
    with commit_index(store, index, kind):
        if not is_moved.any():
            return
        abandon_enrollment(state)  # Its table may have too many records of a linked patient.
        charged_ids = Accountant(state).list_charged_batch_ids()
        for batch in state.get_all(Batch):
            is_unused = not (batch.max_records_per_patient or batch.batch_id in charged_ids)
            if is_unused and is_moved[batch.row_range].any():
                batch.max_records_per_patient = DEFAULT_MAX_RECORDS_PER_PATIENT
                state.put_document(batch, batch.batch_id)
        recount_units(state, index.metadata)


def _covers_spending(budget: PrivacyBudget, batch_id: int, other_id: int) -> bool:
    """Return whether `batch_id` has spent as much as `other_id` for every purpose."""
    spent, other = (
        [get_rho(budget.get_spending(key, x).divergences, budget.order) for x in PURPOSES]
        for key in (batch_id, other_id)
    )
    return bool((np.subtract(spent, other) >= -_RHO_TOLERANCE).all())
