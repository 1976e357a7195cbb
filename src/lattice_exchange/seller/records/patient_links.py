"""Keeps each patient in one privacy unit, with one budget and one lifetime limit on records."""

from collections.abc import Sequence

import numpy as np

from lattice_exchange.protocol.arrays import BoolArray, IntArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.seller.records.matching import Matches
from lattice_exchange.seller.records.record_index import (
    ERASED_ROW,
    NO_BUDGET,
    NO_LABEL,
    NO_PATIENT,
    NO_RECORD_ID,
    Entries,
    Keys,
    RecordIndex,
    combine_keys,
    find_first_indices,
    look_up,
    rank_within_groups,
)
from lattice_exchange.seller.records.spellings import normalize_patient_keys
from lattice_exchange.seller.state.documents import Batch

# Misfiled records and duplicate charts unite few pairs. IDs that lost a digit unite many.
_MAX_UNION_COUNT = 3
_MAX_UNION_SHARE = 0.01
# With a smaller share of known records, none of them under its own patient, a file is no re-export.
_MIN_REEXPORTED_SHARE = 0.1
# A file with more of the stored records is cumulative.
_CUMULATIVE_SHARE = 0.5
# If this share of the rows with new IDs is known, the file is a re-export, however it was rounded.
_MIN_RECOGNIZED_SHARE = 0.9
# At a distance of 1%, a third of the matches share several tokens, and 40% a single one.
_MIN_CLOSE_SHARE, _MAX_SINGLE_SHARE = 0.2, 2 / 3
_MIN_DISTANT_ROW_COUNT = 10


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
    is_corrected &= ~_are_spelled_alike(index, old_units, new_units)
    entries, row_units = index.patients, index.metadata["patient"]
    is_corrected &= ~np.isin(old_units, entries["unit"][entries["owner"] != entries["unit"]])
    if is_corrected.any():
        old_units, new_units = old_units[is_corrected], new_units[is_corrected]
        new_ids = look_up(old_units, stored_units, patients, new_units)
        new_owners = look_up(new_ids, entries["patient"], entries["owner"], new_units)
        entries["owner"] = look_up(entries["unit"], old_units, new_owners, entries["owner"])
        for column in (entries["unit"], row_units):
            column[:] = look_up(column, old_units, new_units, column)
    is_stored = matches.row_indices >= 0
    rows, named_units = matches.row_indices[is_stored], units[is_stored]
    # An image that the file shows under several patients stays with the one who has it.
    is_moved = ~np.isin(rows, rows[row_units[rows] == named_units])
    row_units[rows[is_moved]] = named_units[is_moved]
    return units


def unlink_patients(index: RecordIndex, file_identities: Entries, matches: Matches) -> int:
    """Give linked IDs their own owners if a file shows each with stored records of its own.

    Returns:
        The number of IDs that get a new owner.
    """
    entries = index.patients
    linked = entries[
        np.isin(entries["owner"], entries["owner"][entries["owner"] != entries["patient"]])
    ]
    patients = file_identities["patient"]
    shown = file_identities[(matches.patients == patients) & np.isin(patients, linked["patient"])]
    owners = look_up(shown["patient"], linked["patient"], linked["owner"], shown["patient"])

    def list_owners_with_several_ids(keys: Keys) -> Keys:
        selected: Keys = owners[
            shown["patient"] != shown["patient"][find_first_indices(keys, keys)]
        ]
        return selected

    is_split = np.isin(owners, list_owners_with_several_ids(owners))
    # One record under both IDs, as in concatenated exports, supports the link.
    is_split &= ~np.isin(
        owners, list_owners_with_several_ids(combine_keys(owners, shown["fingerprint"]))
    )
    is_unlinked = np.isin(entries["patient"], shown["patient"][is_split]) & (
        entries["owner"] != entries["patient"]
    )
    entries["owner"][is_unlinked] = entries["patient"][is_unlinked]
    return int(is_unlinked.sum())


def separate_owners(index: RecordIndex, patients: Keys, batches: Sequence[Batch]) -> None:
    """Split each unit of which `patients` name several owners."""
    entries, identities, metadata = index.patients, index.identities, index.metadata
    if (entries["owner"] == entries["unit"]).all():
        return
    named = entries[np.isin(entries["patient"], patients)]
    named = named[rank_within_groups(named["owner"]) == 0]
    is_split = np.isin(named["unit"], named["unit"][rank_within_groups(named["unit"]) > 0])
    is_moved = np.isin(
        entries["owner"], named["owner"][is_split & (named["owner"] != named["unit"])]
    )
    moved = entries[is_moved]
    stored = identities[
        (identities["row_index"] >= 0) & np.isin(identities["patient"], moved["patient"])
    ]
    stored = stored[metadata["patient"][stored["row_index"]] == index.find_units(stored["patient"])]
    rows = stored["row_index"]
    owners = look_up(stored["patient"], moved["patient"], moved["owner"], stored["patient"])
    entries["unit"][is_moved], metadata["patient"][rows] = moved["owner"], owners
    # Only the merge withheld a patient who now has one ID.
    units = np.setdiff1d(
        named["owner"][is_split], entries["unit"][entries["unit"] != entries["patient"]]
    )
    _reset_budgets(metadata, np.flatnonzero(np.isin(metadata["patient"], units)), batches)


def require_few_unions(index: RecordIndex, old_units: Keys, row_indices: IntArray) -> None:
    """Refuse links that unite more patients than corrections plausibly do.

    Args:
        old_units: Each stored row's unit before `link_patients`.
        row_indices: See `Matches`.
    """
    units = index.metadata["patient"]
    rows = np.flatnonzero((old_units != units) & (old_units != NO_PATIENT))
    is_alike = _are_spelled_alike(index, old_units[rows], units[rows])
    is_union = ~(is_alike & index.metadata["is_unconfirmed"][rows])
    rows, is_alike = rows[is_union], is_alike[is_union]
    if not len(rows):
        return
    targets = np.unique(np.stack([units[rows], old_units[rows]]), axis=1)[0]
    united = np.intersect1d(targets, units[old_units == units])
    shown_units = np.where(row_indices >= 0, units[row_indices.clip(min=0)], NO_PATIENT)
    if len(united) <= max(_MAX_UNION_COUNT, _MAX_UNION_SHARE * len(np.unique(shown_units))):
        united = np.intersect1d(united, units[rows[is_alike]])
    if len(refused := np.union1d(united, targets[rank_within_groups(targets) > 0])):
        raise LatticeError(
            ErrorCode.INVALID_REQUEST,
            f"{len(refused)} patient IDs, first in data row "
            f"{np.isin(shown_units, refused).argmax() + 1}, each have stored records of several "
            "patients, as after IDs lose digits or with a wrong --patient-column. Correct the "
            "file, or `erase --batch` a wrong earlier one. Otherwise pass --merge-patients if they "
            "are one patient, or --keep-patients to leave stored records with their patients",
        )


def require_reexport(
    index: RecordIndex, file_identities: Entries, matches: Matches, corrected_ids: Keys
) -> None:
    """Refuse a correction whose only evidence may be an image that two patients share.

    That is so in an otherwise new file, and in one that lacks the ID's other records, if it is
    cumulative or leaves other IDs unchanged.
    """
    if not len(corrected_ids):
        return
    known, doubtful_ids = index.identities, corrected_ids[:0]
    shown_count = len(np.unique(matches.row_indices[matches.row_indices >= 0]))
    has_unchanged_ids = (matches.patients == file_identities["patient"]).any()
    if matches.is_known.mean() < _MIN_REEXPORTED_SHARE and not has_unchanged_ids:
        doubtful_ids = corrected_ids
    elif (
        has_unchanged_ids
        or shown_count > _CUMULATIVE_SHARE * (index.metadata["label"] != NO_LABEL).sum()
    ):
        is_absent = find_first_indices(known["fingerprint"], file_identities["fingerprint"]) < 0
        # An export is expected to omit the erased records of a patient who remains.
        is_absent &= (known["row_index"] != ERASED_ROW) | np.isin(
            known["patient"], index.list_erased_patients()
        )
        doubtful_ids = np.intersect1d(corrected_ids, known["patient"][is_absent])
    if (is_refused := np.isin(matches.patients, doubtful_ids)).any():
        raise LatticeError(
            ErrorCode.INVALID_REQUEST,
            f"{is_refused.sum()} rows, first data row {is_refused.argmax() + 1}, are stored under "
            "another patient ID, of which the file has nothing else: pass --merge-patients if that "
            "ID was corrected, or --keep-patients if two patients share the image",
        )


def require_close_copies(index: RecordIndex, file_identities: Entries, matches: Matches) -> None:
    """Refuse a file whose rows with another patient ID only resemble their stored records."""
    patients = file_identities["patient"]
    is_renamed = (matches.patients != NO_PATIENT) & (patients != NO_PATIENT)
    is_renamed &= index.find_units(matches.patients) != index.find_units(patients)
    recognized_count = _MIN_RECOGNIZED_SHARE * (is_renamed | ~matches.is_known).sum()
    if not _MIN_DISTANT_ROW_COUNT <= is_renamed.sum() < recognized_count:
        return
    rows = np.flatnonzero(is_renamed)
    renamed, known = file_identities[rows], index.identities
    entries = known[find_first_indices(renamed["fingerprint"], known["fingerprint"])]
    token_counts = (renamed["tokens"] == entries["tokens"]).sum(axis=1)
    is_named = (renamed["record_id"] != NO_RECORD_ID) & np.isin(
        renamed["record_id"], known["record_id"]
    )
    is_close = is_named | (token_counts > 1)
    # Without any shared token, a row may also have matched under an earlier scaling or format.
    is_single = ~is_close & (token_counts == 1)
    is_distant = is_close.mean() < _MIN_CLOSE_SHARE or is_single.mean() > _MAX_SINGLE_SHARE
    if is_distant and is_single.sum() >= _MIN_DISTANT_ROW_COUNT:
        distant_rows = rows[~is_close]
        raise LatticeError(
            ErrorCode.INVALID_REQUEST,
            f"{len(distant_rows)} rows, first data row {distant_rows[0] + 1}, only resemble known "
            "records of other patients. If the file is a re-export with new IDs, export it as "
            "precisely as the earlier one, or pass --merge-patients. Otherwise pass "
            "--keep-patients, which skips those rows",
        )


def require_no_linked_erasure(
    index: RecordIndex, old_units: Keys, file_identities: Entries, old_erased_ids: Keys
) -> None:
    """Refuse a file whose links would erase the stored records of a patient who was not erased.

    One link is accepted: an ID that the file lacks becomes an erased ID that had no record. That
    completes an erasure which had missed a mistyped ID.

    Args:
        index: Has the file's links and identities.
        old_units: Each earlier row's unit before the file.
        old_erased_ids: The erased patient IDs that had a record before the file.
    """
    known, erased_ids = index.identities, index.list_erased_patients()
    if not len(erased_ids):
        return
    owners = look_up(erased_ids, index.patients["patient"], index.patients["owner"], erased_ids)
    established_ids = erased_ids[np.isin(owners, owners[np.isin(erased_ids, old_erased_ids)])]
    stored = known[["row_index", "fingerprint"]][
        (known["row_index"] >= 0) & (known["row_index"] < len(old_units))
    ]

    def select_records_of(patients: Keys) -> BoolArray:
        fingerprints = known["fingerprint"][np.isin(known["patient"], patients)]
        return find_first_indices(stored["fingerprint"], fingerprints) >= 0

    units = old_units[stored["row_index"]]
    is_still_named = np.isin(units, index.find_units(file_identities["patient"]))
    is_refused = select_records_of(erased_ids) & is_still_named & ~np.isin(units, erased_ids)
    is_refused |= select_records_of(established_ids)
    is_refused &= (units != NO_PATIENT) & ~np.isin(units, old_erased_ids)
    if is_refused.any():
        is_shown = np.isin(file_identities["fingerprint"], stored["fingerprint"][is_refused])
        is_shown |= ~is_shown.any() & np.isin(file_identities["patient"], erased_ids)
        raise LatticeError(
            ErrorCode.INVALID_REQUEST,
            f"the file would erase {len(np.unique(stored['row_index'][is_refused]))} stored "
            "records of other patients, because it links them to an erased patient, first in "
            f"data row {is_shown.argmax() + 1}. If its patients were renumbered or an ID is "
            "mistyped, correct the file. Otherwise pass --merge-patients to erase those records, "
            "or --keep-patients to leave stored records with their patients",
        )


def unite_owners(index: RecordIndex, patients: Keys) -> bool:
    """Accept an earlier format's merges into `patients`, and return whether there was one."""
    entries = index.patients
    owners = entries["owner"][np.isin(entries["patient"], patients)]
    is_united = np.isin(entries["unit"], owners) & (entries["owner"] != entries["unit"])
    entries["owner"][is_united] = entries["unit"][is_united]
    return bool(is_united.any())


def confirm_patients(index: RecordIndex, patients: Keys, matches: Matches) -> bool:
    """Record that a file has spelled its stored records' patients. Return whether that is new.

    Raises:
        LatticeError: A new patient may already have a budget under another spelling's key.
    """
    metadata, rows = index.metadata, matches.row_indices[matches.row_indices >= 0]
    if not (patients.any() and metadata["is_unconfirmed"].any()):
        return False
    is_new = bool(metadata["is_unconfirmed"][rows].any())
    metadata["is_unconfirmed"][rows] = False
    open_units = metadata["patient"][metadata["is_unconfirmed"] & (metadata["label"] != NO_LABEL)]
    is_refused = np.isin(index.find_units(normalize_patient_keys(index, patients)), open_units)
    is_refused &= ~np.isin(index.find_units(patients), metadata["patient"])
    if is_refused.any():
        raise LatticeError(
            ErrorCode.INVALID_REQUEST,
            f"an earlier release may have stored the patient of data row {is_refused.argmax() + 1} "
            "under an ID that differs only in spelling: first add the earlier files in order",
        )
    return is_new


def reassign_identities(index: RecordIndex, file_identities: Entries, corrected_ids: Keys) -> None:
    """Remove a moved record's former patient ID, whose erasure would otherwise destroy it.

    That needs evidence: the file has the record, and has the former patient without it.
    """
    known, row_units = index.identities, index.metadata["patient"]
    indices = np.flatnonzero((known["row_index"] >= 0) & (known["patient"] != NO_PATIENT))
    units = index.find_units(known["patient"][indices])
    is_moved = units != row_units[known["row_index"][indices]]
    indices, units = indices[is_moved], units[is_moved]
    if not len(indices):
        return
    moved, file_units = known[indices], index.find_units(file_identities["patient"])
    new_units = row_units[moved["row_index"]]
    is_stale = np.isin(units, file_units) | _are_spelled_alike(index, units, new_units)
    is_stale &= np.isin(moved["fingerprint"], file_identities["fingerprint"])
    is_stale |= np.isin(moved["patient"], corrected_ids)
    is_stale &= (new_units != NO_PATIENT) & ~np.isin(
        combine_keys(moved["fingerprint"], units),
        combine_keys(file_identities["fingerprint"], file_units),
    )
    known["patient"][indices[is_stale]] = new_units[is_stale]


def merge_budgets(metadata: Entries, old_units: Keys, batches: Sequence[Batch]) -> int:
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

    is_withheld = np.isin(units, overspent_units) | (metadata["budget_batch_id"][rows] == NO_BUDGET)
    metadata["budget_batch_id"][rows] = np.where(is_withheld, NO_BUDGET, budget_ids)
    return len(merged_units)


def describe_merged_budgets(patient_count: int) -> str:
    """Return the warning for a result of `merge_budgets`."""
    return (
        f"earlier releases treated each of {patient_count} patients as several privacy units, so "
        "their ceiling holds for each of those units and not for the patient"
    )


def assign_budgets(metadata: Entries, units: Keys, batches: Sequence[Batch]) -> IntArray:
    """Return the budget batch of each record of `batches[-1]`: its patient's first batch."""
    budget_ids = np.full(len(units), batches[-1].batch_id)
    if not units.any():
        return budget_ids
    stored = metadata[np.isin(metadata["patient"], units[units != NO_PATIENT])]
    first_indices = find_first_indices(units, stored["patient"])
    budget_ids[first_indices >= 0] = stored["budget_batch_id"][first_indices[first_indices >= 0]]
    withdrawn_ids = [batch.batch_id for batch in batches if batch.is_withdrawn]
    budget_ids[np.isin(budget_ids, withdrawn_ids)] = NO_BUDGET
    return budget_ids


def reassign_budgets(metadata: Entries, batches: Sequence[Batch], forgotten_ids: set[int]) -> None:
    """Move the later records of the patients of forgotten batches to their next batch's budget."""
    is_orphaned = np.isin(metadata["budget_batch_id"], list(forgotten_ids))
    _reset_budgets(
        metadata, np.flatnonzero(is_orphaned & (metadata["patient"] != NO_PATIENT)), batches
    )


def _reset_budgets(metadata: Entries, rows: IntArray, batches: Sequence[Batch]) -> None:
    units, batch_ids = metadata["patient"][rows], _find_source_batch_ids(rows, batches)
    metadata["budget_batch_id"][rows] = batch_ids[find_first_indices(units, units)]


def _are_spelled_alike(index: RecordIndex, first: Keys, second: Keys) -> BoolArray:
    is_alike: BoolArray = normalize_patient_keys(index, first) == normalize_patient_keys(
        index, second
    )
    return is_alike


def _find_source_batch_ids(row_indices: IntArray, batches: Sequence[Batch]) -> IntArray:
    positions = np.searchsorted([batch.stop_index for batch in batches], row_indices, side="right")
    return np.array([batch.batch_id for batch in batches], int)[positions]
