"""Decides whether two spellings of an ID, such as `007` and `7`, name one patient or record.

The first spelling has its normalized hash as its key. Another one shares that key only on evidence
or by the clinic's choice.
"""

import re
from collections import defaultdict
from contextlib import suppress
from dataclasses import dataclass
from functools import cached_property
from typing import Any

import numpy as np
from numpy.typing import NDArray

from lattice_exchange.protocol.arrays import BoolArray, IntArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.seller.records.fingerprints import fingerprint_ids, fingerprint_texts
from lattice_exchange.seller.records.record_index import (
    ANY_SPELLING,
    SPELLING_DTYPE,
    Entries,
    IdRole,
    Keys,
    RecordIndex,
    find_first_indices,
    look_up,
    rank_within_groups,
)

# How pandas and numpy.savetxt write an integer that was held as a float.
_FLOAT_PATTERN = re.compile(r"-?((0|[1-9]\d{0,14})\.0|\d\.\d{18}e\+(0\d|1[0-4]))")
# A carelessly typed prefix varies in few letters, and an alphabet such as base 62 in all of them.
_MIN_CASED_LETTER_COUNT = 13
_DISTINCT_KEY_MASK = np.uint64(2)


@dataclass(frozen=True)
class SpelledIds:
    """The hashes of a column of IDs, which are 0 for a missing ID.

    Attributes:
        uses_letter_case: Whether the column shows that its alphabet has both letter cases.
    """

    exact: Keys
    normalized: Keys
    uses_letter_case: bool


class IdHasher:
    """Collects the `SpelledIds` of one column, block by block."""

    def __init__(self, index: RecordIndex, role: IdRole, key: bytes) -> None:
        self._index, self._role, self._key = index, role, key
        self._exact, self._normalized = bytearray(), bytearray()
        self._mixed_case_ids: dict[str, str] = {}
        self._cased_letters: dict[int, set[str]] = defaultdict(set)

    def add_ids(self, identifiers: NDArray[Any], missing_text: str | None = None) -> None:
        """Append the hashes of `identifiers`, of which those equal to `missing_text` are 0."""
        distinct_ids, inverse = np.unique(identifiers, return_inverse=True)
        texts = [_format_id(identifier) for identifier in distinct_ids.tolist()]
        is_present = np.array([text != missing_text for text in texts], bool)
        exact = fingerprint_texts(texts, self._key)
        is_integer = distinct_ids.dtype.kind == "i"  # An integer has one spelling.
        normalized = exact.copy() if is_integer else fingerprint_ids(distinct_ids, self._key)
        if (misread_keys := self.find_misread_keys(texts)).any():
            is_misread = (misread_keys != 0) & ~self._is_migrated(normalized)
            normalized[is_misread] = misread_keys[is_misread]
        self._exact += (exact * is_present)[inverse].tobytes()
        self._normalized += (normalized * is_present)[inverse].tobytes()
        for text in filter(has_mixed_case, texts):
            if (first := self._mixed_case_ids.setdefault(text.lower(), text)) != text:
                for position, (old, new) in enumerate(zip(first, text, strict=False)):
                    if old != new:
                        self._cased_letters[position].add(old.lower())

    def build_ids(self) -> SpelledIds:
        """Return the hashes of all added IDs."""
        letter_count = max(map(len, self._cased_letters.values()), default=0)
        return SpelledIds(
            np.frombuffer(self._exact, np.uint64),
            np.frombuffer(self._normalized, np.uint64),
            uses_letter_case=letter_count >= _MIN_CASED_LETTER_COUNT,
        )

    def find_misread_keys(self, texts: list[str]) -> Keys:
        """Return the key under which format 1 or 2 stored a wrong reading of each ID, or 0."""
        keys = np.zeros(len(texts), np.uint64)
        if len(self._migrated_keys):
            pairs = [(i, item) for i, text in enumerate(texts) for item in _list_misreadings(text)]
            indices, readings = map(np.array, zip(*pairs, strict=True))
            hashes = fingerprint_ids(readings, self._key)
            is_stored = self._is_migrated(hashes)
            keys[indices[is_stored]] = hashes[is_stored]
        return keys

    @cached_property
    def _migrated_keys(self) -> Keys:
        entries = self._index.get_spellings(self._role)
        spelled_keys = entries["key"][entries["exact"] != ANY_SPELLING]
        keys = self._index.list_id_keys(self._role)
        return np.sort(keys[(keys != 0) & (find_first_indices(keys, spelled_keys) < 0)])

    def _is_migrated(self, keys: Keys) -> BoolArray:
        migrated = self._migrated_keys
        return migrated.searchsorted(keys, "right") > migrated.searchsorted(keys)


def has_mixed_case(text: str) -> bool:
    """Return whether no usual conversion of letter case produces `text`."""
    return text != text.upper() and text not in (text.lower(), text.title(), text.capitalize())


def has_exact_ids(index: RecordIndex, role: IdRole) -> bool:
    """Return whether an added file has shown different IDs with one normalized form."""
    return bool(index.get_spellings(role)["is_distinct"].any())


def find_keys(index: RecordIndex, role: IdRole, ids: SpelledIds) -> Keys:
    """Return the key of each of `ids`, or 0 if the node knows only another spelling of it."""
    entries = index.spellings
    is_spelled = (entries["is_record_id"] == (role == "record_id")) & (
        entries["exact"] != ANY_SPELLING
    )
    defaults = ids.normalized * (
        find_first_indices(ids.normalized, entries["normalized"][is_spelled]) < 0
    )
    return look_up(ids.exact, entries["exact"][is_spelled], entries["key"][is_spelled], defaults)


def assign_keys(
    index: RecordIndex,
    role: IdRole,
    ids: SpelledIds,
    *,
    is_exact: bool | None,
    stored_keys: Keys | None = None,
) -> Keys:
    """Return the key of each of `ids`, and add their new spellings to `index`.

    Args:
        is_exact: Whether a spelling without evidence is another ID. None refuses it, unless `ids`
            show that it is.
        stored_keys: The key under which the node knows each row's record, or 0. None for an
            erasure, which does not affect `has_exact_ids`.

    Raises:
        LatticeError: A spelling is ambiguous.
    """
    index.spellings = np.concatenate(
        [index.spellings, _build_spellings(index, role, ids, is_exact, stored_keys)]
    )
    return find_keys(index, role, ids)


def _build_spellings(
    index: RecordIndex,
    role: IdRole,
    ids: SpelledIds,
    is_exact: bool | None,
    stored_keys: Keys | None,
) -> Entries:
    known = index.get_spellings(role)
    is_new = (ids.exact != 0) & (find_first_indices(ids.exact, known["exact"]) < 0)
    is_new &= ~np.isin(ids.normalized, known["normalized"][known["exact"] == ANY_SPELLING])
    rows = np.flatnonzero(is_new)
    rows = rows[rank_within_groups(ids.exact[rows]) == 0]
    new = np.zeros(len(rows), SPELLING_DTYPE)
    new["is_record_id"] = role == "record_id"
    new["exact"], new["normalized"] = ids.exact[rows], ids.normalized[rows]
    new["key"] = look_up(new["normalized"], known["normalized"], known["key"], new["normalized"])
    is_ambiguous = find_first_indices(new["normalized"], known["normalized"]) >= 0
    is_ambiguous |= rank_within_groups(new["normalized"]) > 0
    if is_ambiguous.any() and stored_keys is not None:
        respelled_keys = _find_respelled_keys(known, ids, stored_keys)[rows]
        new["key"] = np.where(respelled_keys != 0, respelled_keys, new["key"])
        is_ambiguous &= respelled_keys == 0
    if is_exact is None and ids.uses_letter_case:
        is_exact = True
    if is_exact is None and is_ambiguous.any():
        raise _build_ambiguity_error(role, rows[is_ambiguous])
    if is_exact:
        new["key"][is_ambiguous] = new["exact"][is_ambiguous] ^ _DISTINCT_KEY_MASK
        new["is_distinct"] = is_ambiguous & (stored_keys is not None)
    return new


def normalize_patient_keys(index: RecordIndex, keys: Keys) -> Keys:
    """Return the hash that each of `keys` shares with the other spellings of its ID."""
    entries = index.get_spellings("patient")
    entries = entries[entries["key"] != entries["normalized"]]
    return look_up(keys, entries["key"], entries["normalized"], keys)


def _find_respelled_keys(known: Entries, ids: SpelledIds, stored_keys: Keys) -> Keys:
    """Return the stored key whose spelling each row's has replaced, one for one, or 0."""
    no_keys = np.zeros_like(stored_keys)
    is_related = look_up(stored_keys, known["key"], known["normalized"], no_keys) == ids.normalized
    keys = look_up(ids.exact, known["exact"], known["key"], stored_keys * is_related)
    pairs = np.unique(np.stack([ids.exact, keys])[:, (keys != 0) & (ids.exact != 0)], axis=1)
    is_shared = [np.isin(column, column[rank_within_groups(column) > 0]) for column in pairs]
    spellings, keys = pairs[:, ~np.any(is_shared, axis=0)]
    return look_up(ids.exact, spellings, keys, no_keys)


def _build_ambiguity_error(role: IdRole, row_indices: IntArray) -> LatticeError:
    noun = role.removesuffix("_id")
    return LatticeError(
        ErrorCode.INVALID_REQUEST,
        f"{len(row_indices)} {noun} IDs, first in data row {row_indices[0] + 1}, differ from "
        "another ID of this or an earlier file only in letter case, spacing or number format: pass "
        f"--exact-ids if they name different {noun}s, or --normalized-ids if they name the same",
    )


def _format_id(identifier: object) -> str:
    text = str(identifier).strip()
    if _FLOAT_PATTERN.fullmatch(text) and float(text).is_integer():
        return str(int(float(text)))
    return text


def _list_misreadings(text: str) -> list[str]:
    """Return `text` with its CSV quotes, as uint64 read as int64, and as UTF-8 read as cp1252."""
    readings = [f'"{text}"']
    if not text.isascii():
        with suppress(UnicodeError):
            readings.append(text.encode().decode("cp1252"))
    elif len(text) in (19, 20) and text.isdecimal() and 2**63 <= int(text) < 2**64:
        readings.append(str(int(text) - 2**64))
    return readings
