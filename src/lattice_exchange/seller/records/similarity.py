"""Refuses a new ID that resembles another record or ID, until the clinic states what it is.

Similarity has no other effect: it never merges, skips or erases a record.
"""

import csv
import io
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from lattice_exchange.datasets.table import ColumnNames
from lattice_exchange.protocol.arrays import BoolArray, IntArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.files import write_private_file
from lattice_exchange.seller.records.identifiers import (
    describe_rows,
    find_known_keys,
    format_reference,
    hash_ids,
)
from lattice_exchange.seller.records.keys import (
    Keys,
    combine_keys,
    find_first_indices,
    find_first_occurrences,
    find_members,
    look_up,
)
from lattice_exchange.seller.records.matching import FileMatch, are_rows_near, build_refusal
from lattice_exchange.seller.records.record_index import (
    ID_ROLES,
    NO_PATIENT,
    TOKEN_COUNT,
    Entries,
    IdRole,
)
from lattice_exchange.seller.state.documents import Export

CONFLICT_COLUMNS = (*ID_ROLES, "same_as", "data_row", "resembles")
# Such a cell would be a formula or a comment, so a reference replaces the ID.
_FORMULA_PREFIXES = ("=", "+", "-", "@", "#")

# Returns the text of each row's ID, of which `FileRecords` has only hashes.
IdReader = Callable[[IdRole], list[str]]


@dataclass(frozen=True)
class SimilarityOptions:
    """The clinic's files for IDs that resemble others.

    Attributes:
        distinct_ids_file: A sheet of new IDs that name no other ID's record or patient.
        conflicts_file: Receives the refused IDs, as a sheet for `link_ids` or `distinct_ids_file`.
        encoding: That of `distinct_ids_file`, if it is not Unicode.
    """

    distinct_ids_file: Path | None = None
    conflicts_file: Path | None = None
    encoding: str | None = None

    def read_distinct_ids(self, role: IdRole, hash_key: bytes) -> Keys:
        """Return the exact hashes of the IDs of `role` in `distinct_ids_file`."""
        if self.distinct_ids_file is None:
            return np.empty(0, np.uint64)
        from lattice_exchange.datasets.sheets import Sheet

        sheet = Sheet(self.distinct_ids_file, ID_ROLES, ColumnNames(encoding=self.encoding))
        ids = hash_ids(sheet.get_ids(role), hash_key)
        return np.extract(ids["exact"], ids["exact"])


@dataclass(frozen=True)
class Conflicts:
    """The key that each row's ID of `role` resembles, or 0.

    Attributes:
        cause: A plural predicate.
        is_ambiguous: The rows that resemble several records of one patient, and get no `same_as`.
    """

    role: IdRole
    other_keys: Keys
    cause: str
    is_ambiguous: BoolArray | None = None


def find_similar_spellings(match: FileMatch, role: IdRole, is_checked: BoolArray) -> Conflicts:
    """Find the checked rows whose ID differs only in spelling from one with another key."""
    indices = np.flatnonzero(is_checked & (match.records.ids[role]["normalized"] != 0))
    ids, known = match.records.ids[role][indices], match.index.get_ids(role)
    keys = ids["key"][find_first_occurrences(ids["normalized"])]
    keys = look_up(ids["normalized"], known["normalized"], known["key"], keys)
    other_keys = np.zeros(len(is_checked), np.uint64)
    other_keys[indices] = keys * (keys != ids["key"])
    cause = "differ from another ID only in letter case, spacing or number format, or in invisible "
    cause += "characters, a spreadsheet's quotes or the file's code page"
    return Conflicts(role, other_keys, cause)


def find_similar_patients(match: FileMatch, is_checked: BoolArray) -> list[Conflicts]:
    """Find the checked rows whose new patient ID may name a known patient."""
    index, keys = match.index, match.patient_keys
    is_new = is_checked & (keys != NO_PATIENT) & ~find_known_keys(index, "patient_id", keys)
    erased = index.erased_records
    other_keys = look_up(
        match.record_keys, erased["record"], erased["patient"], np.zeros_like(keys)
    )
    # An ID that stores nothing needs no link, unless a later file could readmit its patient.
    is_refused = is_new & find_members(other_keys, index.erased_patients)
    indices = np.flatnonzero((other_keys != NO_PATIENT) & (other_keys != keys))
    indices = indices[find_known_keys(index, "patient_id", other_keys[indices])]
    is_refused[indices] |= find_members(keys[indices], keys[is_new & ~match.is_erased])
    return [
        find_similar_spellings(match, "patient_id", is_new),
        Conflicts(
            "patient_id",
            other_keys * is_refused,
            "have a record of an erased patient, or an erased record of another patient",
        ),
    ]


def find_similar_features(match: FileMatch, is_checked: BoolArray) -> Conflicts:
    """Find the checked rows that may be a copy of another stored or erased record, or row."""
    other_keys = np.zeros(len(is_checked), np.uint64)
    for indices, keys in (
        *_pair_with_known_records(match, is_checked),
        *_pair_within_file(match, is_checked),
    ):
        is_open = (other_keys[indices] == 0) & ~_are_photographs_of_one_patient(
            match, indices, keys
        )
        is_open &= keys != match.record_keys[indices]
        other_keys[indices[is_open]] = keys[is_open]
    cause = "have the features of a stored or erased record or of another row, or nearly so"
    return Conflicts("record_id", other_keys, cause)


def find_patients_of_copies(
    match: FileMatch, features: Conflicts, patients: list[Conflicts], options: SimilarityOptions
) -> Conflicts:
    """Find the rows of `features` whose patient differs from that of the record that they resemble.

    A link of the records alone would give one record two patients. No pair of `patients` recurs.
    """
    index, own_keys = match.index, match.patient_keys
    distinct_ids = options.read_distinct_ids(
        "record_id", match.store.state.get_settings().fingerprint_key
    )
    keys = look_up(features.other_keys, match.record_keys, own_keys, np.zeros_like(own_keys))
    stored_keys = index.identities["record"] * index.is_stored
    keys = look_up(features.other_keys, stored_keys, index.metadata["patient"], keys)
    is_refused = (features.other_keys != 0) & (own_keys != NO_PATIENT) & (keys != own_keys)
    is_refused &= ~find_members(match.records.ids["record_id"]["exact"], distinct_ids)
    for conflicts in patients:
        is_refused &= keys != conflicts.other_keys
    return Conflicts("patient_id", keys * is_refused, "have such a record of another patient")


def require_no_conflicts(
    match: FileMatch, candidates: list[Conflicts], options: SimilarityOptions, read_ids: IdReader
) -> None:
    """Raise `invalid_request` if one of `candidates` has an ID that is not declared distinct."""
    hash_key = match.store.state.get_settings().fingerprint_key
    distinct_ids = {role: options.read_distinct_ids(role, hash_key) for role in ID_ROLES}
    refused = []
    for conflicts in candidates:
        indices = np.flatnonzero(conflicts.other_keys)
        hashes = match.records.ids[conflicts.role]["exact"][indices]
        pairs = combine_keys(hashes, conflicts.other_keys[indices])
        is_refused = find_first_occurrences(pairs) == np.arange(len(pairs))
        is_refused &= ~find_members(hashes, distinct_ids[conflicts.role])
        if is_refused.any():
            refused.append((conflicts, indices[is_refused]))
    if not refused:
        return
    listing = "--write-conflicts FILE lists them"
    if options.conflicts_file is not None:
        _write_conflicts(options.conflicts_file, match, refused, read_ids)
        listing = f"{options.conflicts_file} lists them"
    problems = "; ".join(
        f"{len(np.unique(match.records.ids[x.role]['exact'][indices]))} "
        f"{x.role.removesuffix('_id')} IDs {x.cause} (data row {indices[0] + 1} "
        f"resembles {_describe_keys(match, x.role, x.other_keys[indices[:1]])[0]})"
        for x, indices in refused
    )
    raise build_refusal(
        f"{problems}. {listing}. Pass those that name the same record or "
        "patient to `lattice seller link-ids FILE`, and the others to --distinct-ids FILE"
    )


def _list_hash_columns(identities: Entries) -> list[Keys]:
    return [identities["fingerprint"], *identities["tokens"].T]


def _pair_with_known_records(
    match: FileMatch, is_checked: BoolArray
) -> Iterator[tuple[IntArray, Keys]]:
    """Yield checked rows, and the keys of known records with a common fingerprint or token."""
    index, records, indices = match.index, match.records, np.flatnonzero(is_checked)
    queries = list(enumerate(_list_hash_columns(records.identities)))
    queries += [(i + 1, x[:, i]) for x in records.other_tokens for i in range(TOKEN_COUNT)]
    for known, has_row in (
        (index.identities, index.is_stored),
        (index.former_identities, np.zeros(len(index.former_identities), bool)),
    ):
        for column, hashes in queries if len(known) else ():
            positions = find_first_indices(hashes[indices], _list_hash_columns(known)[column])
            paired, positions = indices[positions >= 0], positions[positions >= 0]
            is_compared = has_row[positions]
            is_similar = ~is_compared
            is_similar[is_compared] = are_rows_near(
                records.rows, paired[is_compared], match.store.map_rows(), positions[is_compared]
            )
            yield paired[is_similar], known["record"][positions[is_similar]]


def _pair_within_file(match: FileMatch, is_checked: BoolArray) -> Iterator[tuple[IntArray, Keys]]:
    """Yield checked rows, and the keys of unchecked or earlier rows that resemble them."""
    rows = match.records.rows
    order = np.concatenate(
        [np.flatnonzero(~is_checked & match.is_first), np.flatnonzero(is_checked)]
    )
    for hashes in _list_hash_columns(match.records.identities):
        others = order[find_first_occurrences(hashes[order])]
        is_paired = (others != order) & is_checked[order]
        indices, others = order[is_paired], others[is_paired]
        is_near = are_rows_near(rows, indices, rows, others)
        yield indices[is_near], match.record_keys[others[is_near]]


def _are_photographs_of_one_patient(match: FileMatch, indices: IntArray, keys: Keys) -> BoolArray:
    """Return whether the file has both records of each pair under one patient, and they differ.

    Such records share a budget and are erased with their patient, whether or not they are copies.
    """
    if not len(indices):
        return np.zeros(0, bool)
    others = find_first_indices(keys, match.record_keys)
    patients, tokens = match.patient_keys, match.records.identities["tokens"]
    is_series: BoolArray = (others >= 0) & ~match.is_erased[others]
    is_series &= (patients[indices] == patients[others]) & (patients[indices] != NO_PATIENT)
    is_series &= (tokens[indices] != tokens[others]).any(axis=1)
    return is_series


def _describe_keys(match: FileMatch, role: IdRole, keys: Keys) -> list[str]:
    """Say where the clinic finds the record or patient of each of `keys`."""
    index = match.index
    descriptions = np.full(len(keys), "a linked ID", object)
    rows = find_first_indices(keys, index.get_row_keys(role))
    descriptions[rows >= 0] = describe_rows(
        index, match.store.state.get_all(Export), rows[rows >= 0]
    )
    rows = find_first_indices(keys, match.records.ids[role]["key"])
    descriptions[rows >= 0] = [f"data row {row + 1}" for row in rows[rows >= 0]]
    is_erased = find_members(keys, index.get_erased_keys(role))
    descriptions[is_erased] = f"an erased {role.removesuffix('_id')}"
    return list(descriptions)


def _write_conflicts(
    path: Path, match: FileMatch, refused: list[tuple[Conflicts, IntArray]], read_ids: IdReader
) -> None:
    if path.exists():  # It may hold the clinic's decisions, or be the export itself.
        raise LatticeError(ErrorCode.INVALID_REQUEST, f"--write-conflicts: {path} already exists")
    output = io.StringIO()
    writer = csv.DictWriter(output, CONFLICT_COLUMNS)
    writer.writeheader()
    for conflicts, indices in refused:
        role, keys = conflicts.role, conflicts.other_keys[indices]
        ids, texts = match.records.ids[role], read_ids(role)
        for index, key, other_index, description in zip(
            indices,
            keys,
            find_first_indices(keys, ids["key"]),
            _describe_keys(match, role, keys),
            strict=True,
        ):
            own_name = _format_id(ids, texts, index)
            other_name = (
                _format_id(ids, texts, other_index) if other_index >= 0 else format_reference(key)
            )
            is_ambiguous = conflicts.is_ambiguous is not None and conflicts.is_ambiguous[index]
            suffix = ", or another record of its patient" if is_ambiguous else ""
            writer.writerow(
                {
                    role: own_name,
                    "same_as": "" if is_ambiguous else other_name,
                    "data_row": index + 1,
                    "resembles": description + suffix,
                }
            )
    write_private_file(path, output.getvalue().encode("utf-8-sig"))


def _format_id(ids: Entries, texts: list[str], index: int) -> str:
    if ids["normalized"][index] and not texts[index].startswith(_FORMULA_PREFIXES):
        return texts[index]
    return format_reference(ids["exact"][index])
