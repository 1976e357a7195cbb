"""Recognizes the rows of a file among the records that the node has seen, and among each other."""

from dataclasses import dataclass

import numpy as np

from lattice_exchange.datasets.table import build_file_error
from lattice_exchange.protocol.arrays import BoolArray, IntArray
from lattice_exchange.seller.records.fingerprints import fingerprint_records
from lattice_exchange.seller.records.record_index import (
    DROPPED_ROW,
    NO_PATIENT,
    NO_RECORD_ID,
    TOKEN_COUNT,
    Entries,
    Keys,
    combine_keys,
    find_first_indices,
    look_up,
)
from lattice_exchange.seller.records.record_store import Rows
from lattice_exchange.seller.records.source_file import FileRecords

# A rounded export changes few entries of a table row, so some group of its columns stays equal.
_MAX_COLUMN_GROUP_COUNT = 8
_MIN_COLUMN_GROUP_SIZE = 4
# Between the table rows of two encodings of one image. Unrelated records are near 0.
_MIN_REENCODED_COSINE = 0.5
_COSINE_SAMPLE_SIZE = 10_000
_BLOCK_ROW_COUNT = 65_536


@dataclass(frozen=True)
class Matches:
    """What the node knows about each row of a file.

    Attributes:
        is_known: Whether the node has seen the record.
        row_indices: The record's stored row, `ERASED_ROW`, or else `DROPPED_ROW`.
        patients: The patient ID under which it was seen, if any.
        has_known_tokens: Whether the node would recognize this form by its features alone.
    """

    is_known: BoolArray
    row_indices: IntArray
    patients: Keys
    has_known_tokens: BoolArray


def match_records(records: FileRecords, known: Entries, stored_rows: Rows) -> Matches:
    """Match `records` to the `known` identities, and give each its first form's fingerprint.

    Raises:
        LatticeError: The file's record IDs also name other records.
    """
    identities = records.identities
    _unify_copies(identities)
    entry_indices = np.full(len(identities), -1)

    def match_remaining(queries: Keys, keys: Keys) -> None:
        if (is_open := (entry_indices < 0) & (queries != 0)).any() and len(keys):
            entry_indices[is_open] = find_first_indices(queries[is_open], keys)

    for column in range(TOKEN_COUNT):
        match_remaining(identities["tokens"][:, column], known["tokens"][:, column])
    has_known_tokens = entry_indices >= 0
    match_remaining(identities["fingerprint"], known["fingerprint"])
    _match_table_rows(entry_indices, records.rows, known, stored_rows)
    has_known_features = entry_indices >= 0
    match_remaining(identities["record_id"], known["record_id"])
    is_known = entry_indices >= 0

    row_indices = np.full(len(identities), DROPPED_ROW)
    patients = np.zeros(len(identities), np.uint64)
    if is_known.any():
        identities["fingerprint"][is_known] = known["fingerprint"][entry_indices[is_known]]
        # Several patients can have equal features, such as those of a blank image.
        own_indices = find_first_indices(_get_owner_keys(identities), _get_owner_keys(known))
        entry_indices = np.where(own_indices >= 0, own_indices, entry_indices)[is_known]
        row_indices[is_known] = known["row_index"][entry_indices]
        patients[is_known] = known["patient"][entry_indices]
        # The first form may lack the patient that a later one has.
        is_open, is_named = is_known & (patients == NO_PATIENT), known["patient"] != NO_PATIENT
        patients[is_open] = look_up(
            identities["fingerprint"][is_open],
            known["fingerprint"][is_named],
            known["patient"][is_named],
            patients[is_open],
        )
    if is_known.any() and identities["record_id"].any():
        _require_stable_record_ids(records, has_known_features, known, stored_rows)
    return Matches(is_known, row_indices, patients, has_known_tokens)


def require_distinct_record_ids(identities: Entries) -> None:
    """Raise `invalid_file` if one record ID names two of a matched file's records."""
    record_ids, fingerprints = identities["record_id"], identities["fingerprint"]
    if not record_ids.any():
        return
    first_indices = find_first_indices(record_ids, record_ids)
    is_reused = (record_ids != NO_RECORD_ID) & (fingerprints != fingerprints[first_indices])
    if is_reused.any():
        row_index = int(is_reused.argmax())
        raise build_file_error(
            f"data rows {first_indices[row_index] + 1} and {row_index + 1} have the same record ID "
            "and different features: give each image its own ID, or pass the column as "
            "--patient-column if it names the patient"
        )


def find_new_identities(identities: Entries, matches: Matches, known: Entries) -> BoolArray:
    """Return which `identities` of a matched file add tokens, a patient ID or a record ID."""
    keys, known_keys = (
        combine_keys(entries["fingerprint"], entries["patient"], entries["record_id"])
        for entries in (identities, known)
    )
    has_ids = (identities["patient"] | identities["record_id"]) != 0
    is_new: BoolArray = ~matches.has_known_tokens | (
        has_ids & (find_first_indices(keys, known_keys) < 0)
    )
    return is_new


def _get_owner_keys(identities: Entries) -> Keys:
    return combine_keys(identities["fingerprint"], identities["patient"])


def _unify_copies(identities: Entries) -> None:
    """Give rows that share a token the fingerprint of the first."""
    first_indices = np.arange(len(identities))
    for tokens in identities["tokens"].T:
        sorted_tokens = np.sort(tokens)
        repeated_tokens = sorted_tokens[1:][sorted_tokens[1:] == sorted_tokens[:-1]]
        indices = np.flatnonzero(np.isin(tokens, repeated_tokens))
        earlier_indices = indices[find_first_indices(tokens[indices], tokens[indices])]
        first_indices[indices] = np.minimum(first_indices[indices], earlier_indices)
    while (first_indices != first_indices[first_indices]).any():
        first_indices = first_indices[first_indices]
    identities["fingerprint"] = identities["fingerprint"][first_indices]


def _match_table_rows(
    entry_indices: IntArray, rows: Rows, known: Entries, stored_rows: Rows
) -> None:
    """Match the records of format 1, which have no tokens, within 1 in every table column."""
    has_tokens = known["tokens"][:, 0] != 0
    if has_tokens.all():
        return
    is_candidate = ~np.isin(known["row_index"], known["row_index"][has_tokens])
    candidates = np.flatnonzero(is_candidate & (known["row_index"] >= 0))
    candidate_rows = stored_rows[known["row_index"][candidates]]
    group_count = min(_MAX_COLUMN_GROUP_COUNT, max(1, rows.shape[1] // _MIN_COLUMN_GROUP_SIZE))
    for offset in range(group_count if len(candidates) else 0):
        open_indices = np.flatnonzero(entry_indices < 0)
        found = find_first_indices(
            fingerprint_records(rows[open_indices, offset::group_count].astype(np.float32), b""),
            fingerprint_records(candidate_rows[:, offset::group_count].astype(np.float32), b""),
        )
        open_indices, found = open_indices[found >= 0], found[found >= 0]
        for start in range(0, len(found), _BLOCK_ROW_COUNT):
            span = slice(start, start + _BLOCK_ROW_COUNT)
            differences = rows[open_indices[span]].astype(np.int16) - candidate_rows[found[span]]
            is_near = np.abs(differences).max(axis=1) <= 1
            entry_indices[open_indices[span][is_near]] = candidates[found[span][is_near]]


def _require_stable_record_ids(
    records: FileRecords, has_known_features: BoolArray, known: Entries, stored_rows: Rows
) -> None:
    """Refuse record IDs that are numbered anew in each export, which would hide new records."""
    entry_indices = find_first_indices(records.identities["record_id"], known["record_id"])
    is_same = records.identities["fingerprint"] == known["fingerprint"][entry_indices]
    row_indices = known["row_index"][entry_indices]
    is_named = (entry_indices >= 0) & (records.identities["record_id"] != NO_RECORD_ID)
    is_changed = is_named & (row_indices >= 0) & ~(is_same & has_known_features)
    indices = np.flatnonzero(is_changed)[:_COSINE_SAMPLE_SIZE]
    first, second = (
        records.rows[indices].astype(float),
        stored_rows[row_indices[indices]].astype(float),
    )
    norms = np.linalg.norm(first, axis=1) * np.linalg.norm(second, axis=1)
    is_unrelated = (first * second).sum(axis=1) < _MIN_REENCODED_COSINE * norms
    if 2 * is_unrelated.sum() > len(indices):
        raise build_file_error(
            f"data row {indices[is_unrelated][0] + 1} has the record ID of a stored record with "
            "unrelated features: use IDs that are unique across all files, or remove the column"
        )
