"""Keeps each patient in one budget, which covers everything that their records have spent."""

from collections.abc import Collection

import numpy as np

from lattice_exchange.privacy.accounting import get_rho
from lattice_exchange.privacy.budget import PURPOSES, PrivacyBudget
from lattice_exchange.protocol.arrays import BoolArray, IntArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.seller.records.identifiers import generate_keys
from lattice_exchange.seller.records.keys import (
    Keys,
    combine_keys,
    find_first_indices,
    find_first_occurrences,
    find_members,
    look_up,
)
from lattice_exchange.seller.records.record_index import (
    METADATA_DTYPE,
    NO_BUDGET,
    NO_LABEL,
    NO_PATIENT,
    WITHHELD_ROW_DTYPE,
    Entries,
    RecordIndex,
)
from lattice_exchange.seller.records.record_store import RecordStore
from lattice_exchange.seller.records.recovery import ChangeKind, commit_index
from lattice_exchange.seller.records.unit_counts import recount_units
from lattice_exchange.seller.state.accountant import Accountant
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import Batch, Export, UnreleasedMoves
from lattice_exchange.seller.state.segments import abandon_enrollment, close_open_batch

DEFAULT_MAX_RECORDS_PER_PATIENT = 2
_RHO_TOLERANCE = 1e-12


def merge_budgets(
    state: SellerState, index: RecordIndex, old_patients: Keys, removed_ids: Collection[int] = ()
) -> list[str]:
    """Charge each changed patient to the earliest budget batch of their records.

    A patient for whom no batch covers all earlier releases is withheld from further ones, until
    a correction separates the released units again.

    Args:
        index: Has the new patients, and receives the new budget batches.
        old_patients: Each row's patient in earlier releases.
        removed_ids: Batches that can no longer pay, so that their patients count as changed.

    Returns:
        Warnings for the clinic.
    """
    metadata = index.metadata
    is_orphaned = np.isin(metadata["budget_batch_id"], list(removed_ids))
    is_changed = is_orphaned | (metadata["patient"] != old_patients)
    was_withheld = metadata["budget_batch_id"] == NO_BUDGET
    changed_keys = np.append(
        metadata["patient"][is_changed], old_patients[is_changed & was_withheld]
    )
    rows = np.flatnonzero(find_members(metadata["patient"], changed_keys))
    if not len(rows):
        return []
    patients, units = np.unique(metadata["patient"][rows], return_inverse=True)
    history = _list_release_history(index, rows, old_patients[rows])
    source_ids, was_released = _find_released_rows(state, rows, history["budget_batch_id"])
    was_released &= ~was_withheld[rows] | np.isin(rows, index.withheld_rows["row_index"])
    old_ids = np.where(was_released, history["budget_batch_id"], source_ids)
    budget_ids = np.full(len(patients), source_ids.max())
    np.minimum.at(budget_ids, units, np.where(is_orphaned[rows], source_ids, old_ids))

    unit_keys = _resolve_continued_units(history, units, was_released, len(metadata))
    pairs = combine_keys(patients[units], unit_keys)[was_released]
    released_units = units[was_released][np.unique(pairs, return_index=True)[1]]
    is_merged = np.bincount(released_units, minlength=len(patients)) > 1
    # The ceiling was promised for one of these patient IDs, and the spending is now a sum.
    is_withheld = np.zeros(len(patients), bool)
    is_withheld[units[was_released & (old_patients[rows] != NO_PATIENT)]] = True
    is_withheld &= is_merged
    is_withheld[units[find_members(history["unit"], _list_divided_units(index))]] = True
    budget, new_ids = Accountant(state).get_budget(), budget_ids[units]
    for old_id, new_id in np.unique(
        np.stack([old_ids, new_ids], 1)[old_ids != new_ids], axis=0
    ).tolist():
        if not _covers_spending(budget, new_id, old_id):
            is_withheld[units[(old_ids == old_id) & (new_ids == new_id)]] = True
    metadata["budget_batch_id"][rows] = np.where(is_withheld[units], NO_BUDGET, new_ids)
    others = index.withheld_rows[~np.isin(index.withheld_rows["row_index"], rows)]
    is_recorded = was_released & (metadata["budget_batch_id"][rows] == NO_BUDGET)
    _link_continued_units(state, index, old_patients, history, is_recorded & ~was_withheld[rows])
    index.withheld_rows = np.concatenate([others, history[is_recorded]])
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


class PatientChange:
    """A command's change of the patients in `index`. Create it before the change.

    Budgets are merged from the state at the latest release, so a change that is undone before the
    next one leaves no trace.
    """

    def __init__(self, store: RecordStore, index: RecordIndex) -> None:
        self._store, self._index = store, index
        self.old_patients: Keys = index.metadata["patient"].copy()
        self._versions = self._read_versions()
        self._released, self._withheld_rows = index.metadata.copy(), index.withheld_rows.copy()
        moves = store.state.get_document(UnreleasedMoves)
        self._has_earlier_moves = moves is not None and moves.versions == self._versions
        if moves is not None and self._has_earlier_moves:
            rows = np.frombuffer(moves.row_indices, "<i8")
            self._released[rows] = np.frombuffer(moves.metadata, METADATA_DTYPE)
            self._withheld_rows = np.frombuffer(moves.withheld_rows, WITHHELD_ROW_DTYPE)

    def merge_budgets(self) -> list[str]:
        """Give the changed patients their budgets, and return the warnings for the clinic."""
        index = self._index
        if not self._find_moved_rows().any():
            return []
        index.metadata["budget_batch_id"] = self._released["budget_batch_id"]
        index.withheld_rows = self._withheld_rows.copy()
        return merge_budgets(self._store.state, index, self._released["patient"])

    def commit_index(self, kind: ChangeKind) -> None:
        """Make the index current, after `merge_budgets`. An "update" may also change labels.

        Raises:
            LatticeError: The node may have released an earlier move that this one undoes.
        """
        state, metadata = self._store.state, self._index.metadata
        with commit_index(self._store, self._index, kind, is_correction=kind == "update"):
            if self._has_earlier_moves and self._read_versions() != self._versions:
                raise LatticeError(
                    ErrorCode.UNAVAILABLE, "the node sent a release meanwhile; retry"
                )
            if (is_moved := self._find_moved_rows()).any():
                _record_moved_rows(state, metadata, is_moved)
            self._store_moves()

    def _find_moved_rows(self) -> BoolArray:
        is_moved: BoolArray = self._index.metadata["patient"] != self.old_patients
        return is_moved

    def _read_versions(self) -> tuple[int, int]:
        """A connected node advances its checkpoint for each decision before it sends anything."""
        state = self._store.state
        return state.get_store_version().generation, Accountant(state).get_checkpoint().counter

    def _store_moves(self) -> None:
        columns, state = ["patient", "budget_batch_id"], self._store.state
        rows = np.flatnonzero(self._index.metadata[columns] != self._released[columns])
        if not len(rows):
            state.delete_document(UnreleasedMoves, "")
            return
        entries, (generation, counter) = self._released[rows], self._read_versions()
        entries["label"] = NO_LABEL
        arrays = rows.astype("<i8"), entries, self._withheld_rows
        state.put_document(
            UnreleasedMoves((generation + 1, counter), *(x.tobytes() for x in arrays))
        )


def _record_moved_rows(state: SellerState, metadata: Entries, is_moved: BoolArray) -> None:
    abandon_enrollment(state)  # Its table may have too many records of a linked patient.
    charged_ids = Accountant(state).list_charged_batch_ids()
    for batch in state.get_all(Batch):
        is_unused = not (batch.max_records_per_patient or batch.batch_id in charged_ids)
        if is_unused and is_moved[batch.row_range].any():
            batch.max_records_per_patient = DEFAULT_MAX_RECORDS_PER_PATIENT
            state.put_document(batch, batch.batch_id)
            close_open_batch(state)  # The noise of its size test may be for a lower limit.
    recount_units(state, metadata)


def _find_released_rows(
    state: SellerState, rows: IntArray, budget_ids: IntArray
) -> tuple[IntArray, BoolArray]:
    """Return the batch that stores each of `rows`, and whether a release may have read the row."""
    batches = state.get_all(Batch)
    positions = np.searchsorted([batch.stop_index for batch in batches], rows, side="right")
    source_ids = np.array([batch.batch_id for batch in batches])[positions]
    is_sketched = np.array([batch.buffered_delta > 0 for batch in batches])[positions]
    return source_ids, is_sketched | _find_trained_rows(state, rows, budget_ids)


def _find_trained_rows(state: SellerState, rows: IntArray, budget_ids: IntArray) -> BoolArray:
    """Return which rows training or the stored counts may have read, even without a sketch.

    It reads the checkpoint and not the sessions, because a restore can lose those.
    """
    accountant = Accountant(state)
    paying_ids = [x.batch_id for x in accountant.get_budget().spending if x.purpose != "sketch"]
    exports, successor_ids = state.get_all(Export), accountant.list_successor_ids()
    released_ids = {export.export_id for export in accountant.select_released_exports(exports)}
    # A lost history may have committed any export of a batch that has inherited its spending.
    is_committed = np.array(
        [x.export_id in released_ids or x.batch_id in successor_ids for x in exports]
    )
    positions = np.searchsorted([export.stop_index for export in exports], rows, side="right")
    is_trained: BoolArray = is_committed[positions] & np.isin(budget_ids, paying_ids)
    return is_trained


def _list_release_history(index: RecordIndex, rows: IntArray, old_patients: Keys) -> Entries:
    """Return the `WITHHELD_ROW_DTYPE` entry that each of `rows` has, or would have if withheld."""
    history = np.zeros(len(rows), WITHHELD_ROW_DTYPE)
    history["row_index"], history["budget_batch_id"] = rows, index.metadata["budget_batch_id"][rows]
    # The random offset tells a unit from later ones of its patient, which spend separately.
    history["unit"] = np.where(old_patients == NO_PATIENT, history["row_index"], old_patients)
    history["unit"] += generate_keys(1)
    positions = find_first_indices(history["row_index"], index.withheld_rows["row_index"])
    history[positions >= 0] = index.withheld_rows[positions[positions >= 0]]
    return history


def _link_continued_units(
    state: SellerState, index: RecordIndex, old_patients: Keys, history: Entries, is_new: BoolArray
) -> None:
    """Set the unit of each new entry of `history` whose former patient is still released.

    That unit is 1 plus the index of the patient's last released row. A later row keeps its own
    unit if a withheld row already has that one, since it may have taken that row's sketch slot.
    """
    metadata, entries = index.metadata, history[is_new]
    former_patients = old_patients[entries["row_index"]]
    is_continued = (metadata["patient"] == old_patients) & (old_patients != NO_PATIENT)
    is_continued &= find_members(old_patients, former_patients)
    rows = np.flatnonzero(is_continued & (metadata["budget_batch_id"] != NO_BUDGET))[::-1]
    rows = rows[_find_released_rows(state, rows, metadata["budget_batch_id"][rows])[1]]
    keys = look_up(former_patients, old_patients[rows], rows.astype(np.uint64) + 1, entries["unit"])
    is_successor = (entries["row_index"] >= keys) & find_members(keys, index.withheld_rows["unit"])
    history["unit"][is_new] = np.where(is_successor, entries["unit"], keys)


def _resolve_continued_units(
    history: Entries, units: IntArray, was_released: BoolArray, row_count: int
) -> Keys:
    """Return the unit keys of `history`, in which a returning row has that of its former patient.

    No release has read the row since it left, so that patient's spending covers it. That does not
    hold once the patient has a later released row, which may have taken its slot in the sketches.
    """
    positions = np.flatnonzero(was_released & (history["unit"] > row_count))
    last_positions = np.full(units.max() + 1, -1)
    np.maximum.at(last_positions, units[positions], positions)
    last = history[last_positions[units]]
    is_returning = (last_positions[units] >= 0) & (history["unit"] == last["row_index"] + 1)
    return np.where(is_returning, last["unit"], history["unit"])


def _list_divided_units(index: RecordIndex) -> Keys:
    """Return the withheld units whose rows, including erased ones, have several patients."""
    units = index.withheld_rows["unit"]
    patients = index.metadata["patient"][index.withheld_rows["row_index"]]
    divided_units: Keys = units[patients != patients[find_first_occurrences(units)]]
    return divided_units


def _covers_spending(budget: PrivacyBudget, batch_id: int, other_id: int) -> bool:
    """Return whether `batch_id` has spent as much as `other_id` for every purpose."""
    spent, other = (
        [get_rho(budget.get_spending(key, x).divergences, budget.order) for x in PURPOSES]
        for key in (batch_id, other_id)
    )
    return bool((np.subtract(spent, other) >= -_RHO_TOLERANCE).all())
