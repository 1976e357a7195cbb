"""Records the clinic's statement that two IDs name one record, or one patient."""

from pathlib import Path

import msgspec
import numpy as np

from lattice_exchange.datasets.table import ColumnNames
from lattice_exchange.protocol.arrays import BoolArray
from lattice_exchange.seller.records.identifiers import find_keys, find_known_keys, hash_visible_ids
from lattice_exchange.seller.records.keys import (
    Keys,
    combine_keys,
    find_members,
    look_up,
    rank_within_groups,
)
from lattice_exchange.seller.records.matching import describe_selection, refuse_rows
from lattice_exchange.seller.records.patient_budgets import PatientChange
from lattice_exchange.seller.records.record_index import ID_ROLES, Entries, IdRole, RecordIndex
from lattice_exchange.seller.records.recovery import open_store_for_writing
from lattice_exchange.seller.records.similarity import SimilarityOptions
from lattice_exchange.seller.state.database import SellerState


class LinkReport(msgspec.Struct, frozen=True):
    """The result of `link_ids`.

    Attributes:
        moved_count: Stored records whose patient is united with another stored patient.
    """

    record_link_count: int
    patient_link_count: int
    moved_count: int
    warnings: list[str]


def link_ids(
    state: SellerState,
    path: Path,
    *,
    distinct_ids_file: Path | None = None,
    encoding: str | None = None,
    is_dry_run: bool = False,
) -> LinkReport:
    """Make the `record_id` or `patient_id` of each row of a sheet a synonym of its `same_as`.

    Args:
        distinct_ids_file: See `SimilarityOptions`.
        encoding: That of the files, if they are not Unicode.

    Raises:
        LatticeError: The sheet is invalid, may misspell a known ID, or has a link that would
            destroy a record. Nothing changes.
    """
    from lattice_exchange.datasets.sheets import Sheet

    sheet = Sheet(path, (*ID_ROLES, "same_as"), ColumnNames(encoding=encoding))
    hash_key = state.get_settings().fingerprint_key
    options = SimilarityOptions(distinct_ids_file, encoding=encoding)
    with open_store_for_writing(state) as store:
        index = store.map_index()
        ids = {role: hash_visible_ids(sheet.get_ids(role), hash_key, index) for role in ID_ROLES}
        targets = hash_visible_ids(sheet.get_ids("same_as"), hash_key, index)
        is_record, is_patient = (ids[role]["key"] != 0 for role in ID_ROLES)
        refuse_rows(
            (is_record == is_patient) | (targets["key"] == 0),
            "must have same_as, and exactly one of record_id and patient_id",
        )
        change = PatientChange(store, index)
        is_unknown = np.zeros(sheet.row_count, bool)
        for role in ID_ROLES:
            distinct_ids = options.read_distinct_ids(role, hash_key)
            is_unknown |= _link_role(index, role, ids[role], targets, distinct_ids)
        warnings = change.merge_budgets()
        if is_unknown.any():
            warnings.append(f"{describe_selection(is_unknown)} link IDs that have no record yet")
        if not is_dry_run:
            change.commit_index("decision")
    is_moved = index.is_stored & (index.metadata["patient"] != change.old_patients)
    return LinkReport(int(is_record.sum()), int(is_patient.sum()), int(is_moved.sum()), warnings)


def _link_role(
    index: RecordIndex, role: IdRole, ids: Entries, targets: Entries, distinct_ids: Keys
) -> BoolArray:
    """Apply the links of the rows that have one of `ids`. Return those that name nothing known."""
    is_link: BoolArray = ids["key"] != 0
    if not is_link.any():
        return is_link
    named = np.concatenate([ids[is_link], targets[is_link]])
    named["key"] = find_keys(index, role, named)
    old_keys, new_keys = _unite_keys(*np.split(named["key"], 2))

    def replace_keys(keys: Keys) -> Keys:
        return look_up(keys, old_keys, new_keys, keys)

    known = index.get_ids(role)
    is_misspelled = find_members(
        named["normalized"], np.extract(known["normalized"], known["normalized"])
    )
    is_misspelled &= ~find_members(named["exact"], np.append(known["exact"], distinct_ids))
    is_misspelled &= ~find_members(
        *(combine_keys(x["normalized"], replace_keys(x["key"])) for x in (named, known))
    )
    is_refused = is_link.copy()
    is_refused[is_link] = is_misspelled.reshape(2, -1).any(axis=0)
    refuse_rows(
        is_refused,
        "have an unknown ID that differs from a known one only in letter case, spacing or number "
        "format, as when a spreadsheet drops leading zeros. Correct it, or list it in "
        "--distinct-ids FILE",
    )
    link_keys = replace_keys(find_keys(index, role, ids))
    stored_keys = replace_keys(index.get_row_keys(role)[index.is_stored])
    is_erased = find_members(link_keys, replace_keys(index.get_erased_keys(role)))
    refuse_rows(
        is_link & is_erased & find_members(link_keys, stored_keys),
        "link an erased ID to one with stored records. If they are the same, `erase` that one too",
    )
    columns = [index.metadata["patient"], index.erased_records["patient"], index.erased_patients]
    if role == "record_id":
        refuse_rows(
            find_members(link_keys, stored_keys[rank_within_groups(stored_keys) > 0]),
            "link two stored records. If they are one image, link their patients, and `erase` "
            "one of the records",
        )
        columns = [
            x["record"] for x in (index.identities, index.former_identities, index.erased_records)
        ]
    index.add_ids(role, named)
    for column in (*columns, index.get_ids(role)["key"]):
        column[:] = replace_keys(column)
    return is_link & ~find_known_keys(index, role, link_keys)


def _unite_keys(first_keys: Keys, second_keys: Keys) -> tuple[Keys, Keys]:
    """Return the keys to replace, and their replacements, so that each pair becomes one key."""
    parents: dict[int, int] = {}

    def find_root(key: int) -> int:
        path = []
        while key in parents:
            path.append(key)
            key = parents[key]
        parents.update(dict.fromkeys(path, key))
        return key

    for pair in zip(first_keys.tolist(), second_keys.tolist(), strict=True):
        first, second = map(find_root, pair)
        if first != second:
            parents[first] = second
    old_keys = list(parents)
    return np.array(old_keys, np.uint64), np.array(list(map(find_root, old_keys)), np.uint64)
