"""Attaches IDs to the records that an earlier release or a local market stored without them."""

from functools import partial

import msgspec

from lattice_exchange.protocol.arrays import BoolArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.seller.records import similarity
from lattice_exchange.seller.records.changes.erasure import find_unnamed_keys
from lattice_exchange.seller.records.identifiers import find_known_keys
from lattice_exchange.seller.records.keys import (
    find_members,
    rank_within_groups,
)
from lattice_exchange.seller.records.matching import FileMatch, describe_selection, refuse_rows
from lattice_exchange.seller.records.patient_budgets import PatientChange
from lattice_exchange.seller.records.record_index import NO_PATIENT
from lattice_exchange.seller.records.record_store import FULL_WIDTH_FILE
from lattice_exchange.seller.records.recovery import open_store_for_writing
from lattice_exchange.seller.records.source_file import (
    SourceFile,
    read_full_width_rows,
    read_records,
)
from lattice_exchange.seller.state.database import SellerState


class AssignmentReport(msgspec.Struct, frozen=True):
    """The result of `assign_ids`.

    Attributes:
        record_id_count: Stored and erased records that get a record ID.
        patient_id_count: Stored records that get a patient.
        unmatched_count: Rows that name no known record.
        remaining_count: Stored records that still have no ID.
    """

    record_id_count: int
    patient_id_count: int
    unmatched_count: int
    remaining_count: int
    warnings: list[str]


def assign_ids(
    state: SellerState,
    source: SourceFile,
    options: similarity.SimilarityOptions,
    *,
    is_dry_run: bool = False,
) -> AssignmentReport:
    """Give each record that lacks an ID the IDs of the row with exactly its features.

    Raises:
        LatticeError: The file is invalid, or has no known record. Nothing changes.
    """
    with open_store_for_writing(state) as store:
        index = store.map_index()
        records, change = read_records(source, store, index), PatientChange(store, index)
        old_patients = change.old_patients
        match = FileMatch(store, index, records)
        match.require_consistent_repeats()
        match.require_stored_features()
        is_assigned = _assign_record_keys(match)
        conflicts = [similarity.find_similar_spellings(match, "record_id", is_assigned)]
        index.add_ids("record_id", records.ids["record_id"][is_assigned])
        match = FileMatch(store, index, records)
        if match.is_new.sum() == match.is_first.sum():
            raise LatticeError(
                ErrorCode.NOT_FOUND,
                "no row has exactly the features of a known record: add the ID columns to the "
                "file that was added, without rounding or embedding it again",
            )
        lacks_patient = match.find_other_values("patient")
        lacks_patient[lacks_patient] = old_patients[match.row_indices[lacks_patient]] == NO_PATIENT
        is_blocked = lacks_patient & find_members(match.patient_keys, index.erased_patients)
        is_moved = lacks_patient & ~is_blocked
        conflicts += similarity.find_similar_patients(match, is_moved)
        similarity.require_no_conflicts(
            match, conflicts, options, partial(source.read_ids, store.schema)
        )
        index.metadata["patient"][match.row_indices[is_moved]] = match.patient_keys[is_moved]
        index.add_ids("patient_id", records.ids["patient_id"][is_moved])
        warnings = change.merge_budgets()
        if is_blocked.any():
            warnings.append(
                f"{describe_selection(is_blocked)} are stored records of erased patients: "
                "`erase` them by their record IDs. Until then, `add` refuses a file with them"
            )
        if not is_dry_run:
            _complete_features(match, source)
            change.commit_index("decision")
    is_unnamed = index.find_unnamed_records(index.identities["record"][index.is_stored])
    return AssignmentReport(
        record_id_count=int(is_assigned.sum()),
        patient_id_count=int(is_moved.sum()),
        unmatched_count=int(match.is_new.sum()),
        remaining_count=int(is_unnamed.sum()),
        warnings=warnings,
    )


def _assign_record_keys(match: FileMatch) -> BoolArray:
    """Give the rows with unknown IDs the keys of their records, and return which have one."""
    keys = find_unnamed_keys(match, match.is_first & ~match.is_stored)
    is_erased = find_known_keys(match.index, "record_id", match.record_keys) & ~match.is_stored
    refuse_rows(
        is_erased & (keys != 0) & (match.index.find_rows(keys) >= 0),
        "give a stored record an erased record ID. If that is right, `erase --records` those rows",
    )
    keys[is_erased] = 0
    is_assigned: BoolArray = (keys != 0) & (rank_within_groups(keys) == 0)
    match.record_keys[is_assigned] = keys[is_assigned]
    return is_assigned


def _complete_features(match: FileMatch, source: SourceFile) -> None:
    """Store the tokens and the full-width rows of the file's records that have none."""
    store, records, tokens = match.store, match.records, match.index.identities["tokens"]
    is_incomplete = match.is_stored.copy()
    is_incomplete[match.is_stored] = tokens[match.row_indices[match.is_stored], 0] == 0
    tokens[match.row_indices[is_incomplete]] = records.identities["tokens"][is_incomplete]
    blocks = read_full_width_rows(source, store.schema, records, is_incomplete)
    store.write_rows(
        FULL_WIDTH_FILE, store.count_rows(), ((match.row_indices[i], x) for i, x in blocks)
    )
