"""Logs what the file of an uncommitted batch changes in earlier records, and reverts that."""

from collections.abc import Collection, Sequence
from enum import IntEnum

import numpy as np
from numpy.typing import ArrayLike

from lattice_exchange.protocol.arrays import BoolArray
from lattice_exchange.seller.records.record_index import (
    CHANGE_DTYPE,
    DROPPED_ROW,
    ERASED_ROW,
    NO_BUDGET,
    NO_LABEL,
    NO_PATIENT,
    Entries,
    Keys,
    RecordIndex,
    combine_keys,
    find_first_indices,
    look_up,
)
from lattice_exchange.seller.state.documents import Batch


class ChangeKind(IntEnum):
    """What the `key` and the `old_value` of a `CHANGE_DTYPE` entry are. The values are stored."""

    # A row index, and a column of its metadata.
    ROW_PATIENT = 0
    ROW_BUDGET = 1
    ROW_LABEL = 2
    ROW_CONFIRMATION = 3
    # A patient ID, and a column of its entry.
    PATIENT_UNIT = 4
    PATIENT_OWNER = 5
    PATIENT_ERASURE = 6
    # The key of an identity, and its patient.
    IDENTITY_PATIENT = 7
    # An earlier batch that had no `max_records_per_patient`.
    BATCH_LIMIT = 8
    # An earlier batch whose changes this file relies on.
    DEPENDENCY = 9
    # The checkpoint's `answered_round_count`.
    ROUND_COUNT = 10


_ROW_COLUMNS = {
    ChangeKind.ROW_PATIENT: "patient",
    ChangeKind.ROW_BUDGET: "budget_batch_id",
    ChangeKind.ROW_LABEL: "label",
    ChangeKind.ROW_CONFIRMATION: "is_unconfirmed",
}
_PATIENT_COLUMNS = {
    ChangeKind.PATIENT_UNIT: "unit",
    ChangeKind.PATIENT_OWNER: "owner",
    ChangeKind.PATIENT_ERASURE: "is_erased",
}


class ChangeRecorder:
    """Create it before a file changes `index`. `open_ids` are the batches that can be undone."""

    def __init__(self, index: RecordIndex, open_ids: Collection[int]) -> None:
        self._index, self._open_ids = index, list(open_ids)
        self._metadata, self._patients = index.metadata.copy(), index.patients.copy()
        self._identity_patients = index.identities["patient"].copy()
        self._spelling_count = len(index.spellings)

    def record_changes(
        self, batch_id: int, file_identities: Entries, limited_ids: Sequence[int], round_count: int
    ) -> None:
        """Append the differences to `index.changes`, and drop those that can no longer be undone.

        Args:
            batch_id: The file's batch, or `NO_BUDGET` if it has no new record.
            limited_ids: The earlier batches that got a `max_records_per_patient`.
        """
        index, changes = self._index, self._index.changes
        index.spellings["batch_id"][self._spelling_count :] = batch_id
        is_open = np.isin(_get_affected_batch_ids(changes), self._open_ids)
        new = [_build_changes(ChangeKind.DEPENDENCY, self._list_dependencies(file_identities))]
        if batch_id != NO_BUDGET:
            new += self._list_differences()
            new.append(_build_changes(ChangeKind.BATCH_LIMIT, limited_ids))
            new.append(_build_changes(ChangeKind.ROUND_COUNT, [round_count]))
        for entries in new:
            entries["batch_id"] = batch_id
        index.changes = np.concatenate([changes[is_open], *new])

    def _list_differences(self) -> list[Entries]:
        index, differences = self._index, []
        for columns, old, new, keys in (
            (_ROW_COLUMNS, self._metadata, index.metadata, np.arange(len(self._metadata))),
            (_PATIENT_COLUMNS, self._patients, index.patients, self._patients["patient"]),
        ):
            for kind, name in columns.items():
                is_changed = old[name] != new[name][: len(old)]
                differences.append(_build_changes(kind, keys[is_changed], old[name][is_changed]))
        added = index.patients[len(self._patients) :]
        differences.append(
            _build_changes(ChangeKind.PATIENT_ERASURE, added["patient"][added["is_erased"]])
        )
        identities = index.identities[: len(self._identity_patients)]
        is_changed = identities["patient"] != self._identity_patients
        identity_keys = _get_identity_keys(identities[is_changed])
        patients = self._identity_patients[is_changed]
        return [*differences, _build_changes(ChangeKind.IDENTITY_PATIENT, identity_keys, patients)]

    def _list_dependencies(self, file_identities: Entries) -> list[int]:
        """Return the open batches that added or changed one of the file's records or patients."""
        index, changes = self._index, self._index.changes
        units = index.find_units(file_identities["patient"])
        units = units[units != NO_PATIENT]
        known = index.identities[: len(self._identity_patients)]
        is_used = find_first_indices(known["fingerprint"], file_identities["fingerprint"]) >= 0
        is_used |= find_first_indices(index.find_units(known["patient"]), units) >= 0
        changes = changes[np.isin(changes["kind"], list(_ROW_COLUMNS))]
        is_changed = np.isin(changes["key"].astype(int), file_identities["row_index"])
        is_changed |= np.isin(index.find_units(changes["old_value"]), units)
        is_changed |= np.isin(index.metadata["patient"][changes["key"]], units)
        batch_ids = np.union1d(known["batch_id"][is_used], changes["batch_id"][is_changed])
        return sorted(set(batch_ids.tolist()).intersection(self._open_ids))


def select_batch_identities(index: RecordIndex, batch: Batch) -> BoolArray:
    """Return which identities name a row of `batch`."""
    row_indices = index.identities["row_index"]
    return (batch.start_index <= row_indices) & (row_indices < batch.stop_index)


def forget_batches(index: RecordIndex, batches: Sequence[Batch]) -> Entries:
    """Undo the `add` of `batches`, which are in ID order, and return the reverted changes.

    The clinic's erasures remain, and so do the changes that a remaining later file relies on.
    """
    reverted = [index.changes[:0]]
    for batch in reversed(batches):
        changes = index.changes[_get_affected_batch_ids(index.changes) == batch.batch_id]
        # A batch has no log if an earlier format added it, or a restore cancelled its `commit`.
        is_needed = (
            ChangeKind.DEPENDENCY in changes["kind"]
            or ChangeKind.ROUND_COUNT not in changes["kind"]
        )
        is_removed = index.identities["batch_id"] == batch.batch_id
        if is_needed:
            is_removed &= index.identities["row_index"] == DROPPED_ROW
        index.identities = index.identities[~(is_removed | select_batch_identities(index, batch))]
        index.metadata["label"][batch.row_range] = NO_LABEL
        if not is_needed:
            reverted.append(_revert_changes(index, batch.batch_id))
    for batch in batches:
        index.metadata["patient"][batch.row_range] = NO_PATIENT
    if batches:
        index.erase_records(np.zeros(len(index.identities), bool))
        _remove_unused_ids(index)
    return np.concatenate(reverted)


def count_changed_rows(index: RecordIndex, batch_ids: Collection[int]) -> int:
    """Return how many stored records still have a patient or a label from `batch_ids`."""
    changes = index.changes[np.isin(index.changes["batch_id"], list(batch_ids))]
    rows = changes["key"][np.isin(changes["kind"], [ChangeKind.ROW_PATIENT, ChangeKind.ROW_LABEL])]
    return int((index.metadata["label"][np.unique(rows)] != NO_LABEL).sum())


def remove_last_batch(index: RecordIndex, batch: Batch) -> None:
    """Free the rows and the ID of a forgotten batch. What remains of its changes is permanent."""
    index.metadata = index.metadata[: batch.start_index]
    index.changes = index.changes[_get_affected_batch_ids(index.changes) != batch.batch_id]
    for entries in (index.changes, index.identities, index.spellings):
        entries["batch_id"][entries["batch_id"] == batch.batch_id] = NO_BUDGET


def retain_patient_erasures(index: RecordIndex, patients: Keys) -> None:
    """Exempt the erasure of the IDs `patients` from any undo."""
    changes = index.changes
    is_logged = (changes["kind"] == ChangeKind.PATIENT_ERASURE) & np.isin(changes["key"], patients)
    index.changes = changes[~is_logged]


def retain_record_erasures(index: RecordIndex, is_selected: BoolArray) -> None:
    """Exempt the selected identities, and the other forms of their records, from any undo."""
    fingerprints = index.identities["fingerprint"]
    index.identities["batch_id"][np.isin(fingerprints, fingerprints[is_selected])] = NO_BUDGET


def _revert_changes(index: RecordIndex, batch_id: int) -> Entries:
    is_reverted = index.changes["batch_id"] == batch_id
    changes: Entries = index.changes[is_reverted]
    index.changes = index.changes[~is_reverted]
    metadata, patients, identities = index.metadata, index.patients, index.identities
    is_erased = metadata["label"] == NO_LABEL
    for kind, name in _ROW_COLUMNS.items():
        entries = changes[changes["kind"] == kind]
        metadata[name][entries["key"]] = entries["old_value"]
    metadata["label"][is_erased] = NO_LABEL
    for kind, name in _PATIENT_COLUMNS.items():
        entries = changes[changes["kind"] == kind]
        patients[name] = look_up(
            patients["patient"], entries["key"], entries["old_value"], patients[name]
        )
    entries = changes[changes["kind"] == ChangeKind.IDENTITY_PATIENT]
    identities["patient"] = look_up(
        _get_identity_keys(identities), entries["key"], entries["old_value"], identities["patient"]
    )
    erased_keys = np.concatenate(
        [
            patients["patient"][patients["is_erased"]],
            identities["record_id"][identities["row_index"] == ERASED_ROW],
        ]
    )
    spellings = index.spellings
    index.spellings = spellings[
        (spellings["batch_id"] != batch_id) | np.isin(spellings["key"], erased_keys)
    ]
    return changes


def _remove_unused_ids(index: RecordIndex) -> None:
    patients = index.patients
    linked = patients[patients["unit"] != patients["patient"]]
    used_keys = np.concatenate(
        [
            index.identities["patient"],
            index.metadata["patient"],
            index.changes["old_value"],
            linked["patient"],
            linked["unit"],
        ]
    )
    index.patients = patients[patients["is_erased"] | np.isin(patients["patient"], used_keys)]
    keys, is_record_id = index.spellings["key"], index.spellings["is_record_id"]
    index.spellings = index.spellings[
        np.where(
            is_record_id,
            np.isin(keys, index.list_id_keys("record_id")),
            np.isin(keys, index.list_id_keys("patient")),
        )
    ]


def _get_affected_batch_ids(changes: Entries) -> Keys:
    """Return the batch whose undo reads each of `changes`."""
    return np.where(changes["kind"] == ChangeKind.DEPENDENCY, changes["key"], changes["batch_id"])


def _get_identity_keys(identities: Entries) -> Keys:
    columns = (identities[name] for name in ("fingerprint", "patient", "record_id"))
    return combine_keys(*columns, identities["tokens"][:, 0])


def _build_changes(kind: ChangeKind, keys: ArrayLike, old_values: ArrayLike = 0) -> Entries:
    changes = np.zeros(np.size(keys), CHANGE_DTYPE)
    changes["kind"], changes["key"], changes["old_value"] = kind, keys, old_values
    return changes
