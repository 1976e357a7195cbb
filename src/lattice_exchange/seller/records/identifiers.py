"""Hashes the clinic's IDs, and finds the record or patient that each one names.

The node stores no ID as text. It names a stored record or patient by a reference to its key, which
every command accepts instead of an ID.
"""

import functools
import itertools
import re
import secrets
import unicodedata
from collections.abc import Iterable
from contextlib import suppress
from typing import Any

import numpy as np
from numpy.typing import NDArray

from lattice_exchange.datasets.labels import normalize_label
from lattice_exchange.datasets.table import MISSING_CATEGORY
from lattice_exchange.protocol.arrays import BoolArray, IntArray
from lattice_exchange.seller.records.fingerprints import fingerprint_texts
from lattice_exchange.seller.records.keys import Keys, find_first_indices, find_members, look_up
from lattice_exchange.seller.records.record_index import (
    ID_DTYPE,
    ID_ROLES,
    UNKNOWN_SPELLING,
    Entries,
    IdRole,
    RecordIndex,
)
from lattice_exchange.seller.state.documents import Export

_REFERENCE_PREFIX = "lattice-key:"
_REFERENCE_PATTERN = re.compile(_REFERENCE_PREFIX + "([0-9a-f]{16})")
# Fillers and variation selectors, which are invisible like control and format characters.
_FILLER_PATTERN = re.compile("[\u034f\u115f\u1160\u2800\u3164\ufe00-\ufe0f\uffa0]")
# The forms that make a spreadsheet keep a cell as text: ="007", =007, "007" and '007.
_WRAPPER_PATTERN = re.compile(r"""\s*=?["']*(.+?)["']*\s*""")
_PASTED_CHARACTERS = "\u00ad\u200b\u200c\u200d\u200e\u200f\u202a\u202c\u202d\u2060\ufeff"
_FORMER_SPELLINGS = (
    *('="{}"', '"{}"', "'{}", "\u202a{}\u202c", "\u202d{}\u202c"),
    *(x for mark in _PASTED_CHARACTERS for x in (mark + "{}", "{}" + mark, mark + "{}" + mark)),
)
# The variants of an ID take time in the square of its length. This covers a SHA-256 digest.
_MAX_VARIED_LENGTH = 64
_MAX_MIXED_MARK_LENGTH = 16
# A stored ID may have been read as Windows-1252 from a file with one of these.
_OTHER_CODE_PAGES = (
    "cp874",
    "cp1250",
    "cp1251",
    *(f"cp{x}" for x in range(1253, 1259)),
    "macroman",
)


def hash_ids(identifiers: NDArray[Any], hash_key: bytes) -> Entries:
    """Return the `ID_DTYPE` entry of each ID's whole text. A missing one is zero."""
    distinct_ids, inverse = np.unique(identifiers, return_inverse=True)
    texts, ids = list(map(str, distinct_ids.tolist())), np.zeros(len(distinct_ids), ID_DTYPE)
    ids["exact"] = ids["normalized"] = ids["key"] = fingerprint_texts(texts, hash_key)
    if distinct_ids.dtype.kind != "i":  # An integer has one spelling.
        ids["normalized"] = fingerprint_texts(map(normalize_label, texts), hash_key)
        ids[np.isin(distinct_ids, ["", MISSING_CATEGORY])] = 0
        for index in np.flatnonzero(np.strings.startswith(distinct_ids, _REFERENCE_PREFIX)):
            if match := _REFERENCE_PATTERN.fullmatch(texts[index]):
                ids[index] = (int(match[1], 16), 0, int(match[1], 16))
    return ids[inverse]


def hash_visible_ids(identifiers: NDArray[Any], hash_key: bytes, index: RecordIndex) -> Entries:
    """Return the entry that each ID would have if it were new.

    Its normalized hash omits invisible characters and a spreadsheet's wrapper, unless `index` has
    the ID with that of `hash_ids`, as releases before 0.5.0 stored it.
    """
    ids = hash_ids(identifiers, hash_key)
    texts = identifiers.tolist() if identifiers.dtype.kind == "U" else []
    visible_texts = list(map(_extract_visible_text, texts))
    positions = np.flatnonzero([x != y for x, y in zip(texts, visible_texts, strict=True)])
    if len(positions):
        known = np.concatenate([index.get_ids(role)["normalized"] for role in ID_ROLES])
        hashes = ids["normalized"][positions]
        positions = positions[(hashes != 0) & ~find_members(hashes, known)]
        ids["normalized"][positions] = fingerprint_texts(
            (normalize_label(visible_texts[position]) for position in positions), hash_key
        )
    return ids


def restore_scaled_ids(ids: Entries, scaled_ids: Entries, known_ids: Entries) -> None:
    """Make each of `ids` a reference to its entry of `scaled_ids`, if that is in `known_ids`.

    Releases before 0.5.0 stored a decimal column's IDs with their trailing zeros.
    """
    is_restored = find_members(scaled_ids["exact"], known_ids["exact"])
    is_restored &= scaled_ids["exact"] != ids["exact"]
    ids[is_restored] = scaled_ids[is_restored]
    ids["normalized"][is_restored] = 0


def hash_role_ids(
    identifiers: NDArray[Any], hash_key: bytes, index: RecordIndex, role: IdRole
) -> Entries:
    """Return `hash_visible_ids`, in which a new patient resembles its former spelling in `index`.

    A record needs no such comparison, because its features resemble the stored ones.
    """
    ids, known = hash_visible_ids(identifiers, hash_key, index), index.patient_ids
    if role != "patient_id" or not len(known):
        return ids
    is_new = (ids["normalized"] != 0) & ~find_members(ids["normalized"], known["normalized"])
    if is_new.any():
        distinct_ids, inverse = np.unique(identifiers[is_new], return_inverse=True)
        texts = (_extract_visible_text(str(text)) for text in distinct_ids.tolist())
        known_hashes = known["normalized"][known["exact"] != UNKNOWN_SPELLING]
        former = find_former_spellings(texts, hash_key, known_hashes)[inverse]
        ids["normalized"][is_new] = np.where(former != 0, former, ids["normalized"][is_new])
    return ids


def hash_former_spellings(text: str, hash_key: bytes) -> Keys:
    """Return the normalized hashes that a known ID may have if it is a usual variant of `text`.

    That is its reading in another code page, or a form that releases before 0.5.0 took for new.
    """
    variants = list(map(normalize_label, _list_code_page_readings(text)))
    # Each variant has the normal form of its text between quotes, which is never a number.
    text = normalize_label(f'"{text}"')[1:-1]
    variants += [template.format(text) for template in _FORMER_SPELLINGS]
    for index in range(1, min(len(text), _MAX_VARIED_LENGTH)):
        variants += [text[:index] + mark + text[index:] for mark in _PASTED_CHARACTERS]
    return fingerprint_texts(variants, hash_key)


def hash_rare_spellings(text: str, hash_key: bytes) -> Keys:
    """Like `hash_former_spellings`, for any one invisible character or several usual ones.

    It has about 50 times as many variants, which is too slow for each patient of a file.
    """
    text = normalize_label(f'"{text}"')[1:-1]
    indices = range(min(len(text), _MAX_VARIED_LENGTH) + 1)
    variants = [text[:i] + mark + text[i:] for i in indices for mark in _list_invisible_marks()]
    variants += [mark.join(text) for mark in _PASTED_CHARACTERS]
    pairs = itertools.product(_PASTED_CHARACTERS, repeat=2)
    marks = [(x, y) for x, y in pairs if x == y or len(text) <= _MAX_MIXED_MARK_LENGTH]
    variants += [
        text[:start] + first + text[start:stop] + second + text[stop:]
        for start, stop in itertools.combinations_with_replacement(indices, 2)
        for first, second in marks
    ]
    return fingerprint_texts(variants, hash_key)


@functools.cache
def _list_invisible_marks() -> list[str]:
    codes = itertools.chain(range(0x2_0000), range(0xE_0000, 0xE_1000))  # No other plane has any.
    return list(filter(_is_invisible, map(chr, codes)))


def _list_code_page_readings(text: str) -> set[str]:
    """Return `text` as Windows-1252 garbles it, and each text that Windows-1252 garbles to it."""
    readings = set()
    for code_page in () if text.isascii() else _OTHER_CODE_PAGES:
        for source, target in ((code_page, "cp1252"), ("cp1252", code_page)):
            with suppress(UnicodeError):
                readings.add(unicodedata.normalize("NFC", text).encode(source).decode(target))
    return readings - {text}


def find_former_spellings(texts: Iterable[str], hash_key: bytes, known_hashes: Keys) -> Keys:
    """Return one of each text's `hash_former_spellings` that is in `known_hashes`, or 0."""
    spellings = [hash_former_spellings(text, hash_key) for text in texts]
    queries = np.concatenate([known_hashes[:0], *spellings])
    known = set(queries[find_members(queries, known_hashes)].tolist())
    matches = (known.intersection(hashes.tolist()) for hashes in spellings)
    return np.array([max(hashes, default=0) for hashes in matches], np.uint64)


def _extract_visible_text(text: str) -> str:
    if text.isascii() and text.isprintable() and text[:1] not in "=\"'":
        return text
    text = "".join(itertools.filterfalse(_is_invisible, text))
    match = _WRAPPER_PATTERN.fullmatch(text)
    return match[1] if match and text.lstrip().startswith(("=", '"', "'")) else text


def _is_invisible(character: str) -> bool:
    is_control = unicodedata.category(character) in ("Cc", "Cf") and not character.isspace()
    return is_control or _FILLER_PATTERN.match(character) is not None


def generate_keys(count: int) -> Keys:
    """Return random keys. They are even, so that none equals the hash of an ID."""
    return np.frombuffer(secrets.token_bytes(8 * count), np.uint64) & ~np.uint64(1)


def format_reference(key: int) -> str:
    """Return the text that names `key` instead of an ID."""
    return f"{_REFERENCE_PREFIX}{key:016x}"


def find_keys(index: RecordIndex, role: IdRole, ids: Entries, *, is_strict: bool = False) -> Keys:
    """Return the key that each of `ids` names. An unknown ID keeps its own.

    Args:
        is_strict: An entry with `UNKNOWN_SPELLING` matches only if it is erased.
    """
    known = index.get_ids(role)
    is_spelled = known["exact"] != UNKNOWN_SPELLING
    unspelled = known[~is_spelled]
    if is_strict:
        unspelled = unspelled[find_members(unspelled["key"], index.get_erased_keys(role))]
    defaults = look_up(ids["normalized"], unspelled["normalized"], unspelled["key"], ids["key"])
    return look_up(ids["exact"], known["exact"][is_spelled], known["key"][is_spelled], defaults)


def record_spellings(index: RecordIndex, role: IdRole, ids: Entries) -> None:
    """Give each entry with `UNKNOWN_SPELLING` its first spelling in `ids`."""
    known = index.get_ids(role)
    indices = np.flatnonzero(known["exact"] == UNKNOWN_SPELLING)
    ids = ids[~find_members(ids["exact"], known["exact"])]
    positions = find_first_indices(known["normalized"][indices], ids["normalized"])
    known["exact"][indices[positions >= 0]] = ids["exact"][positions[positions >= 0]]


def find_known_keys(index: RecordIndex, role: IdRole, keys: Keys) -> BoolArray:
    """Return which of `keys` have a row, or are erased."""
    is_erased = find_members(keys, index.get_erased_keys(role))
    return is_erased | find_members(keys, index.get_row_keys(role))


def describe_rows(index: RecordIndex, exports: list[Export], row_indices: IntArray) -> list[str]:
    """Return the file and the data row from which each of the stored rows was added."""
    positions = np.searchsorted([x.stop_index for x in exports], row_indices, side="right")
    return [
        f"{f'data row {number}' if number else 'a row'} of {exports[position].source} "
        f"(batch {exports[position].export_id})"
        for position, number in zip(
            positions, index.identities["data_row"][row_indices], strict=True
        )
    ]
