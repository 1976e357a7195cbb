"""Recognizes the rows of a file among the records that the node has seen, and among each other."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from itertools import product

import numpy as np

from lattice_exchange.datasets.table import build_file_error
from lattice_exchange.protocol.arrays import BoolArray, IntArray
from lattice_exchange.seller.records.fingerprints import fingerprint_records
from lattice_exchange.seller.records.record_index import (
    DROPPED_ROW,
    ERASED_ROW,
    NO_PATIENT,
    NO_RECORD_ID,
    TOKEN_COUNT,
    Entries,
    IdRole,
    Keys,
    RecordIndex,
    combine_keys,
    find_first_indices,
    look_up,
    rank_within_groups,
)
from lattice_exchange.seller.records.record_store import Rows
from lattice_exchange.seller.records.source_file import FileRecords
from lattice_exchange.seller.records.spellings import assign_keys
from lattice_exchange.seller.records.token_probes import select_agreeing_tokens

# A rounded export changes few entries of a table row, so some group of its columns stays equal.
_MAX_COLUMN_GROUP_COUNT = 8
_MIN_COLUMN_GROUP_SIZE = 4
# Between the table rows of two encodings of one image. Unrelated records are near 0.
_MIN_REENCODED_COSINE = 0.5
_COSINE_SAMPLE_SIZE = 10_000
# A new encoding is nearer to its own stored row than to any of this many others.
_COMPARED_ROW_COUNT = 256
_BLOCK_ROW_COUNT = 65_536
# Between the table rows of a record and of its rounded copy, as a share of their norm.
_MAX_COPY_DISTANCE = 0.25
_MAX_CANDIDATE_COUNT = 16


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


def match_records(
    records: FileRecords,
    index: RecordIndex,
    stored_rows: Rows,
    *,
    has_exact_ids: bool | None,
    is_erasure: bool = False,
) -> Matches:
    """Match `records` to the index, and give each its IDs' keys and its first form's fingerprint.

    Args:
        has_exact_ids: See `assign_keys`.
        is_erasure: Whether the file names records to erase, so that it adds no patient's spelling.

    Raises:
        LatticeError: The file's record IDs also name other records, or an ID is ambiguous.
    """
    identities, known = records.identities, index.identities
    _unify_copies(records)
    entry_indices = np.full(len(identities), -1)

    def match_remaining(queries: Keys, keys: Keys) -> None:
        if (is_open := (entry_indices < 0) & (queries != 0)).any() and len(keys):
            entry_indices[is_open] = find_first_indices(queries[is_open], keys)

    has_common_token = _match_tokens(
        entry_indices, identities["tokens"], records, known, stored_rows
    )
    has_known_tokens = entry_indices >= 0
    match_remaining(identities["fingerprint"], known["fingerprint"])
    is_certain = entry_indices >= 0
    for tokens in records.other_tokens:
        has_common_token |= _match_tokens(entry_indices, tokens, records, known, stored_rows)
    is_rounded_copy = _match_rounded_copies(entry_indices, is_certain, records, known, stored_rows)
    _match_table_rows(entry_indices, records.rows, known, stored_rows, has_common_token)
    _separate_false_copies(entry_indices, is_certain, is_rounded_copy, identities, known)
    has_known_features = entry_indices >= 0
    if ids := records.ids.get("record_id"):
        stored_keys = None if is_erasure else _find_latest_ids(known, entry_indices, "record_id")
        identities["record_id"] = assign_keys(
            index, "record_id", ids, is_exact=has_exact_ids, stored_keys=stored_keys
        )
    match_remaining(identities["record_id"], known["record_id"])
    if (ids := records.ids.get("patient")) and not is_erasure:
        stored_keys = _find_latest_ids(known, entry_indices, "patient")
        is_unconfirmed = np.isin(
            known["row_index"], np.flatnonzero(index.metadata["is_unconfirmed"])
        )
        stored_keys[np.isin(entry_indices, np.flatnonzero(is_unconfirmed))] = NO_PATIENT
        identities["patient"] = assign_keys(
            index, "patient", ids, is_exact=has_exact_ids, stored_keys=stored_keys
        )
    is_known = entry_indices >= 0

    row_indices = np.full(len(identities), DROPPED_ROW)
    patients = np.zeros(len(identities), np.uint64)
    if is_known.any():
        identities["fingerprint"][is_known] = known["fingerprint"][entry_indices[is_known]]
        # Several patients can have equal features, such as those of a blank image.
        own_indices = find_first_indices(_get_owner_keys(identities), _get_owner_keys(known))
        is_own = (own_indices >= 0) & (identities["patient"] != NO_PATIENT)
        entry_indices = np.where(own_indices >= 0, own_indices, entry_indices)
        row_indices[is_known] = known["row_index"][entry_indices[is_known]]
        patients = _find_latest_ids(known, entry_indices, "patient")
        patients[is_own] = identities["patient"][is_own]
        rows, former_indices = _find_former_copies(identities, is_known & ~is_own, patients, known)
        row_indices[rows], patients[rows] = (
            known["row_index"][former_indices],
            known["patient"][former_indices],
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


def require_unerased_record_ids(identities: Entries, matches: Matches, known: Entries) -> None:
    """Raise `invalid_file` if the file gives a stored record the ID of an erased record."""
    if not identities["record_id"].any():
        return
    has_id = known["record_id"] != NO_RECORD_ID
    # An erased ID that matched nothing is its own fingerprint.
    is_erased = (known["row_index"] == ERASED_ROW) & (known["fingerprint"] != known["record_id"])
    is_refused = np.isin(identities["record_id"], known["record_id"][has_id & is_erased])
    is_refused &= matches.row_indices >= 0
    if is_refused.any():
        raise build_file_error(
            f"data row {is_refused.argmax() + 1} is a stored record, and now has the ID of an "
            "erased record: use IDs that are unique across all files, or remove the column. If "
            "both are one image, `erase` the stored one first"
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


def are_rows_near(
    first_rows: Rows, first_indices: IntArray, second_rows: Rows, second_indices: IntArray
) -> BoolArray:
    """Return whether each pair of the indexed table rows could be one record, rounded."""
    is_near = np.empty(len(first_indices), bool)
    for start in range(0, len(is_near), _BLOCK_ROW_COUNT):
        span = slice(start, start + _BLOCK_ROW_COUNT)
        first = first_rows[first_indices[span]].astype(np.float32)
        distances = np.linalg.norm(first - second_rows[second_indices[span]], axis=1)
        limits = _MAX_COPY_DISTANCE * np.linalg.norm(first, axis=1)
        is_near[span] = distances <= np.maximum(limits, np.sqrt(first.shape[1]))
    return is_near


def _find_latest_ids(known: Entries, entry_indices: IntArray, role: IdRole) -> Keys:
    """Return the ID that the latest file gave each entry's record. An index of -1 gives 0."""
    ids, is_known = np.zeros(len(entry_indices), np.uint64), entry_indices >= 0
    keys = combine_keys(known["fingerprint"], known["row_index"].astype(np.uint64))
    named = np.flatnonzero(known[role])[::-1]
    ids[is_known] = look_up(
        keys[entry_indices[is_known]], keys[named], known[role][named], ids[is_known]
    )
    return ids


def _find_former_copies(
    identities: Entries, is_renamed: BoolArray, stored_patients: Keys, known: Entries
) -> tuple[IntArray, IntArray]:
    """Return the renamed rows of a shared image, and the entry of each one's own copy.

    The patient's other records show which former ID that copy has.
    """
    rows = np.flatnonzero(is_renamed & (identities["patient"] != NO_PATIENT))
    fingerprints, patients = identities["fingerprint"][rows], identities["patient"][rows]
    is_shared = np.isin(fingerprints, fingerprints[rank_within_groups(fingerprints) > 0])
    former_ids = look_up(
        patients[is_shared],
        patients[~is_shared],
        stored_patients[rows[~is_shared]],
        patients[is_shared],
    )
    indices = find_first_indices(
        combine_keys(fingerprints[is_shared], former_ids), _get_owner_keys(known)
    )
    return rows[is_shared][indices >= 0], indices[indices >= 0]


def _find_verified_indices(
    queries: Keys,
    keys: Keys,
    query_indices: IntArray,
    verify_pairs: Callable[[IntArray, IntArray], BoolArray],
) -> IntArray:
    """Return the first equal key of each indexed query that `verify_pairs` accepts, or -1."""
    found = np.full(len(query_indices), -1)
    pending, candidates = np.arange(len(query_indices)), np.arange(len(keys))
    for _ in range(_MAX_CANDIDATE_COUNT):
        positions = find_first_indices(queries[query_indices[pending]], keys[candidates])
        pending, positions = pending[positions >= 0], positions[positions >= 0]
        is_verified = verify_pairs(query_indices[pending], candidates[positions])
        found[pending[is_verified]] = candidates[positions[is_verified]]
        if is_verified.all():
            break
        pending, candidates = pending[~is_verified], np.delete(candidates, positions)
    return found


def _match_tokens(
    entry_indices: IntArray,
    tokens: Keys,
    records: FileRecords,
    known: Entries,
    stored_rows: Rows,
    *,
    are_probes: bool = False,
) -> BoolArray:
    """Match the remaining rows by `tokens`, among their patient's records and then among all.

    Returns:
        Which entries have a queried token that too many share to verify them all.
    """
    has_common_token = np.zeros(len(known), bool)
    patients = records.identities["patient"]
    scopes = (True, False) if patients.any() else (False,)
    for is_by_patient, column in product(scopes, range(TOKEN_COUNT if len(known) else 0)):
        queries, keys = tokens[:, column], known["tokens"][:, column]
        verify_pairs = partial(
            _verify_token_matches, queries, are_probes, records, known, stored_rows
        )
        if is_by_patient:
            queries, keys = combine_keys(queries, patients), combine_keys(keys, known["patient"])
        indices = np.flatnonzero((entry_indices < 0) & (tokens[:, column] != 0))
        entry_indices[indices] = _find_verified_indices(queries, keys, indices, verify_pairs)
        open_queries = queries[entry_indices < 0]
        candidates = np.flatnonzero(
            np.isin(keys, open_queries[find_first_indices(open_queries, keys) >= 0])
        )
        has_common_token[
            candidates[rank_within_groups(keys[candidates]) >= _MAX_CANDIDATE_COUNT]
        ] = True
    return has_common_token


def _match_rounded_copies(
    entry_indices: IntArray,
    is_certain: BoolArray,
    records: FileRecords,
    known: Entries,
    stored_rows: Rows,
) -> BoolArray:
    """Match the rows that are not `is_certain` by their probes and rounded fingerprints.

    Returns:
        Whether the match holds even if the file has other copies of that record. It does unless
        the row has another patient or `has_coarse_probes`.
    """
    if is_certain.all() or not len(known):
        return np.zeros_like(is_certain)
    found_indices = np.full(len(is_certain), -1)
    if records.nearby_tokens.any():
        tokens = select_agreeing_tokens(records.nearby_tokens, known, records.decimal_error)
        tokens = tokens * ~is_certain[:, None]
        _match_tokens(found_indices, tokens, records, known, stored_rows, are_probes=True)
    for fingerprints in records.rounded_fingerprints.T:
        is_open = (found_indices < 0) & ~is_certain & (fingerprints != 0)
        found_indices[is_open] = find_first_indices(fingerprints[is_open], known["fingerprint"])

    is_renamed = _has_other_patient(records.identities, found_indices, known)
    # Most rows of a re-export match by their own tokens or under their own patient. Few similar
    # records of other patients do, and the file may have the stored record beside them.
    is_own = (found_indices >= 0) & ~is_renamed
    renamed_count = _has_other_patient(records.identities, entry_indices, known).sum()
    if renamed_count <= (is_renamed & (entry_indices < 0)).sum():
        shown_indices = np.append(found_indices[is_own], entry_indices[entry_indices >= 0])
        is_doubtful = np.isin(
            known["fingerprint"][found_indices], known["fingerprint"][shown_indices]
        )
        is_doubtful |= is_own.sum() <= is_renamed.sum()
        found_indices[is_renamed & is_doubtful] = -1
    is_rounded_copy: BoolArray = (found_indices >= 0) & ~is_renamed & ~records.has_coarse_probes
    entry_indices[:] = np.where(is_rounded_copy | (entry_indices < 0), found_indices, entry_indices)
    return is_rounded_copy


def _has_other_patient(identities: Entries, entry_indices: IntArray, known: Entries) -> BoolArray:
    """Return whether each row and its entry have different patient IDs. -1 is no entry."""
    patients, known_patients = identities["patient"], known["patient"][entry_indices]
    is_named = (entry_indices >= 0) & (patients != NO_PATIENT) & (known_patients != NO_PATIENT)
    is_different: BoolArray = is_named & (patients != known_patients)
    return is_different


def _verify_token_matches(
    tokens: Keys,
    are_probes: bool,
    records: FileRecords,
    known: Entries,
    stored_rows: Rows,
    indices: IntArray,
    entry_indices: IntArray,
) -> BoolArray:
    """Return whether each row at `indices` is the record of the entry that has its token."""
    row_indices = known["row_index"][entry_indices]
    is_stored = row_indices >= 0
    is_same: BoolArray = is_stored.copy()
    is_same[is_stored] = are_rows_near(
        records.rows, indices[is_stored], stored_rows, row_indices[is_stored]
    )
    if is_same.all():
        return is_same
    # No row shows an erased record or another encoding. The token must then single out a record.
    is_first_form = entry_indices == find_first_indices(
        row_indices.astype(np.uint64), known["row_index"].astype(np.uint64)
    )
    has_no_row = ~is_stored | (~is_first_form & (known["record_id"][entry_indices] != NO_RECORD_ID))
    fingerprints, patients = (
        records.identities["fingerprint"],
        records.identities["patient"][indices],
    )
    positions = find_first_indices(tokens, tokens[indices])
    is_shared = (positions >= 0) & (fingerprints != fingerprints[indices[positions]])
    is_identified = ~np.isin(tokens[indices], tokens[is_shared])
    is_identified |= (patients != NO_PATIENT) & (patients == known["patient"][entry_indices])
    # If nothing shows which of them is the erased record, all stay blocked.
    is_ambiguous = ~np.isin(known["fingerprint"][entry_indices], fingerprints)
    if are_probes:  # A file may have the erased record and several rounded copies of it.
        is_ambiguous |= ~records.has_coarse_probes[indices]
    is_identified |= (
        (row_indices == ERASED_ROW)
        & ((patients == NO_PATIENT) | (known["patient"][entry_indices] == NO_PATIENT))
        & is_ambiguous
    )
    is_same |= has_no_row & is_identified
    return is_same


def _separate_false_copies(
    entry_indices: IntArray,
    is_certain: BoolArray,
    is_rounded_copy: BoolArray,
    identities: Entries,
    known: Entries,
) -> None:
    """Split each known record that, under a coarser scaling, matches several of the file's.

    Args:
        is_certain: Whether a row matched exactly, or under the file's own scaling.
        is_rounded_copy: The rows that keep their match. See `_match_rounded_copies`.
    """
    rows = np.flatnonzero((entry_indices >= 0) & ~is_rounded_copy)
    if is_certain[rows].all():
        return
    groups, fingerprints = (
        known["fingerprint"][entry_indices[rows]],
        identities["fingerprint"][rows],
    )
    rows = rows[
        np.isin(groups, groups[fingerprints != fingerprints[find_first_indices(groups, groups)]])
    ]
    rows = rows[np.argsort(~is_certain[rows], kind="stable")]
    shown, entries, is_certain = identities[rows], known[entry_indices[rows]], is_certain[rows]
    groups = entries["fingerprint"]
    keys = combine_keys(groups, shown["patient"])
    own_indices = find_first_indices(keys, _get_owner_keys(known))
    is_own = ~is_certain & (own_indices >= 0) & (shown["patient"] != NO_PATIENT)
    is_own &= shown["fingerprint"] == shown["fingerprint"][find_first_indices(keys, keys)]
    is_new = np.isin(groups, groups[is_certain | is_own])
    is_new |= (shown["patient"] != NO_PATIENT) & (entries["patient"] != NO_PATIENT)
    entry_indices[rows[is_new & ~is_certain]] = -1
    entry_indices[rows[is_own]] = own_indices[is_own]

    # The forms of one stored row move together, and those without a row by patient.
    form_keys = combine_keys(
        known["fingerprint"],
        np.where(known["row_index"] >= 0, known["row_index"].astype(np.uint64), known["patient"]),
    )
    positions = find_first_indices(form_keys, form_keys[own_indices[is_own]])
    for name in ("fingerprint", "tokens"):
        known[name][positions >= 0] = shown[name][is_own][positions[positions >= 0]]
    known["tokens"][entry_indices[rows[is_certain]]] = shown["tokens"][is_certain]


def _unify_copies(records: FileRecords) -> None:
    """Give rows that share a token, and are near each other, the fingerprint of the first."""
    identities, rows = records.identities, records.rows

    def verify_pairs(first: IntArray, second: IntArray) -> BoolArray:
        return are_rows_near(rows, first, rows, second)

    first_indices = np.arange(len(identities))
    for tokens in identities["tokens"].T:
        sorted_tokens = np.sort(tokens)
        repeated_tokens = sorted_tokens[1:][sorted_tokens[1:] == sorted_tokens[:-1]]
        indices = np.flatnonzero(np.isin(tokens, repeated_tokens))
        earlier_indices = _find_verified_indices(tokens, tokens, indices, verify_pairs)
        indices, earlier_indices = (
            indices[earlier_indices >= 0],
            earlier_indices[earlier_indices >= 0],
        )
        first_indices[indices] = np.minimum(first_indices[indices], earlier_indices)
    while (first_indices != first_indices[first_indices]).any():
        first_indices = first_indices[first_indices]
    identities["fingerprint"] = identities["fingerprint"][first_indices]


def _match_table_rows(
    entry_indices: IntArray,
    rows: Rows,
    known: Entries,
    stored_rows: Rows,
    has_common_token: BoolArray,
) -> None:
    """Match records with common tokens, or none as in format 1, within 1 in every table column."""
    has_tokens = known["tokens"][:, 0] != 0
    if has_tokens.all() and not has_common_token.any():
        return
    is_candidate = has_common_token | ~np.isin(known["row_index"], known["row_index"][has_tokens])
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
    if len(indices):  # The rows of one site or class can all have a high cosine.
        stored_indices = known["row_index"][known["row_index"] >= 0]
        others = stored_rows[
            stored_indices[:: len(stored_indices) // _COMPARED_ROW_COUNT + 1]
        ].astype(float)
        nearest = ((others**2).sum(axis=1) - 2 * first @ others.T).min(axis=1)
        is_unrelated |= nearest < (second * (second - 2 * first)).sum(axis=1)
    if 2 * is_unrelated.sum() > len(indices):
        raise build_file_error(
            f"data row {indices[is_unrelated][0] + 1} has the record ID of a stored record with "
            "unrelated features: use IDs that are unique across all files, or remove the column"
        )
