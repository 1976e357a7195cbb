"""Gives stored records the labels and patients that the clinic states."""

from functools import partial

import msgspec
import numpy as np

from lattice_exchange.datasets.labels import encode_labels
from lattice_exchange.protocol.arrays import BoolArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.seller.records.changes.delisting import DelistingReporter
from lattice_exchange.seller.records.identifiers import generate_keys, hash_role_ids
from lattice_exchange.seller.records.keys import Keys, find_members, rank_within_groups
from lattice_exchange.seller.records.matching import FileMatch, describe_selection, refuse_rows
from lattice_exchange.seller.records.patient_budgets import PatientChange
from lattice_exchange.seller.records.record_index import (
    ID_ROLES,
    IDENTITY_DTYPE,
    NO_LABEL,
    NO_PATIENT,
    RecordIndex,
)
from lattice_exchange.seller.records.record_store import RecordStore
from lattice_exchange.seller.records.recovery import open_store_for_writing
from lattice_exchange.seller.records.rival_records import require_no_rivals
from lattice_exchange.seller.records.similarity import (
    IdReader,
    SimilarityOptions,
    find_similar_patients,
    require_no_conflicts,
)
from lattice_exchange.seller.records.source_file import FileRecords, SourceFile, read_records
from lattice_exchange.seller.state.database import SellerState


class CorrectionReport(msgspec.Struct, frozen=True):
    """The result of `correct_records`.

    Attributes:
        known_count: Rows whose record is stored.
        relabelled_count: Those that change its label.
        moved_count: Those that change its patient.
        unknown_count: Rows of records that were never added, which are left to `add`.
    """

    known_count: int
    relabelled_count: int
    moved_count: int
    unknown_count: int
    warnings: list[str]


def correct_records(
    state: SellerState,
    source: SourceFile,
    options: SimilarityOptions,
    *,
    uses_feature_hashes: bool = False,
    is_dry_run: bool = False,
) -> CorrectionReport:
    """Apply the labels and patients of `source`, which is an export or a sheet.

    Raises:
        LatticeError: The file is invalid, has other features, names an erased patient or names no
            stored record. Nothing changes.
    """
    with open_store_for_writing(state) as store:
        index, hash_key = store.map_index(), state.get_settings().fingerprint_key
        metadata, change = index.metadata, PatientChange(store, index)
        records, read_ids = _read_corrections(source, store, index)
        is_export = records.rows.size > 0
        distinct_ids = options.read_distinct_ids("patient_id", hash_key)
        is_in_file = find_members(distinct_ids, records.ids["patient_id"]["exact"])
        _unlink_patients(index, distinct_ids[is_in_file])
        match = FileMatch(
            store,
            index,
            records,
            uses_feature_hashes=uses_feature_hashes and is_export,
            has_stored_features=is_export,
        )
        match.require_consistent_repeats()
        if is_export:
            match.require_stored_features()
        if match.is_new.any() and not (is_export and match.is_stored.any()):
            raise LatticeError(
                ErrorCode.NOT_FOUND,
                f"nothing was changed: {describe_selection(match.is_new)} name no stored record",
            )
        is_relabelled = match.find_other_values("label") & (records.labels != NO_LABEL)
        is_moved = match.find_other_values("patient") & (match.patient_keys != NO_PATIENT)
        refuse_rows(
            is_moved & find_members(match.patient_keys, index.erased_patients),
            "give a stored record to an erased patient. If that is right, `erase` those records",
        )
        require_no_conflicts(match, find_similar_patients(match, is_moved), options, read_ids)
        if is_export:
            _require_certain_records(match, is_relabelled | is_moved)
        metadata["label"][match.row_indices[is_relabelled]] = records.labels[is_relabelled]
        metadata["patient"][match.row_indices[is_moved]] = match.patient_keys[is_moved]
        index.add_ids("patient_id", records.ids["patient_id"][is_moved])
        warnings = change.merge_budgets()
        reporter = DelistingReporter(store, metadata["label"])
        if not is_dry_run:
            change.commit_index("update")
    return CorrectionReport(
        known_count=int(match.is_stored.sum()),
        relabelled_count=int(is_relabelled.sum()),
        moved_count=int(is_moved.sum()),
        unknown_count=int(match.is_new.sum()),
        warnings=[*warnings, *reporter.build_report().warnings],
    )


def _require_certain_records(match: FileMatch, is_changed: BoolArray) -> None:
    values = np.stack([match.records.labels.astype(np.uint64), match.patient_keys], axis=1)
    _, value_indices = np.unique(values[is_changed], axis=0, return_inverse=True)
    effects = np.zeros(len(match.index.identities), np.int64)
    effects[match.row_indices[is_changed]] = 1 + value_indices
    require_no_rivals(match, is_changed, effects)


def _read_corrections(
    source: SourceFile, store: RecordStore, index: RecordIndex
) -> tuple[FileRecords, IdReader]:
    """Read an export, or a sheet as rows without features, in which an empty cell is no change."""
    if (sheet := source.read_sheet(store.schema)) is None:
        return read_records(source, store, index), partial(source.read_ids, store.schema)
    hash_key, class_names = store.state.get_settings().fingerprint_key, store.schema.class_names
    texts = sheet.get_texts("label")
    labels = encode_labels(np.where(texts == "", class_names[0], texts), class_names)
    records = FileRecords(
        np.empty((sheet.row_count, 0), np.int8),
        np.where(texts == "", NO_LABEL, labels).astype(np.int16),
        np.zeros(sheet.row_count, IDENTITY_DTYPE),
        {role: hash_role_ids(sheet.get_ids(role), hash_key, index, role) for role in ID_ROLES},
    )
    return records, lambda role: sheet.get_texts(role).tolist()


def _unlink_patients(index: RecordIndex, distinct_ids: Keys) -> None:
    """Give each of `distinct_ids` that is linked to another ID a new key, which has no record."""
    known = index.patient_ids
    keys = known["key"][known["normalized"] != 0]
    is_unlinked = find_members(known["exact"], distinct_ids)
    is_unlinked &= find_members(known["key"], keys[rank_within_groups(keys) > 0])
    # One ID keeps the key, because records that the file omits stay under it.
    is_kept = ~find_members(known["key"], known["key"][~is_unlinked & (known["normalized"] != 0)])
    indices = np.flatnonzero(is_unlinked)
    indices = indices[~is_kept[indices] | (rank_within_groups(known["key"][indices]) > 0)]
    indices = indices[~find_members(known["key"][indices], index.erased_patients)]
    known["key"][indices] = generate_keys(len(indices))
