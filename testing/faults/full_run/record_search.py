"""Searches bytes and text for the sellers' records.

It finds any 15 consecutive features as float16, float32 or float64, any 31 values of a stored row,
either as decimal text, an ID in several encodings, its SHA-256 digest, and a node's keyed hashes.
"""

import base64
import hashlib
import re
from collections import defaultdict
from collections.abc import Iterable, Iterator

import numpy as np

_FILTER_BITS = 28
_BLOCK_BYTES = 2**22
_MAX_WINDOW_WORDS = 4
_MULTIPLIERS = np.random.default_rng(0).integers(2**63, size=4, dtype=np.uint64) * np.uint64(2) + 1
_NUMBER_PATTERN = re.compile(rb"(?<![\w.])-?\d{1,3}(?:\.\d*)?(?:e-?\d{1,2})?(?![\w.])")


class RecordSearch:
    """Add the patterns of each owner, and then call `find_matches`."""

    def __init__(self) -> None:
        # By a window's length in 8-byte words, and then by (owner, form), the windows' hashes.
        self._hashes: dict[int, dict[tuple[str, str], list]] = defaultdict(
            lambda: defaultdict(list)
        )
        self._texts: dict[bytes, tuple[str, str]] = {}

    def add_features(self, owner: str, features: np.ndarray) -> None:
        """Add the rows of an input file, whose width is a multiple of 8."""
        for dtype, word_count in (("float16", 2), ("float32", 4), ("float64", 4)):
            self._add_windows(owner, "features", features.astype(dtype).tobytes(), word_count)

    def add_stored_rows(self, owner: str, content: bytes) -> None:
        """Add the int8 rows that a node has stored."""
        self._add_windows(owner, "stored row", content[: len(content) // 16 * 16], 2)

    def add_keyed_hashes(self, owner: str, hashes: np.ndarray) -> None:
        """Add the 64-bit values by which a node recognizes a record or a patient."""
        self._add_windows(owner, "keyed hash", hashes.astype("<u8").tobytes(), 1)

    def add_ids(self, owner: str, ids: Iterable[str], prefix: str) -> None:
        """Add `ids`, which all start with `prefix`."""
        digests = b"".join(hashlib.sha256(identifier.encode()).digest() for identifier in ids)
        self._add_windows(owner, "ID digest", digests, 2)
        for text in (prefix, prefix.lower()):
            forms = [text.encode(name) for name in ("utf-8", "utf-16-le", "utf-32-le")]
            forms += [base64.b64encode(text.encode()[start : start + 15]) for start in range(3)]
            self._texts |= dict.fromkeys([*forms, text.encode().hex().encode()], (owner, "ID"))

    def find_matches(self, content: bytes, *, is_text: bool = False) -> set[tuple[str, str]]:
        """Return the (owner, form) of each pattern in `content`, or in its numbers if `is_text`."""
        matches = {label for text, label in self._texts.items() if text in content}
        if is_text:
            numbers = np.array(_NUMBER_PATTERN.findall(content), float).clip(-1e4, 1e4)
            content += (
                numbers.astype("float16").tobytes() + numbers.astype(int).astype("i1").tobytes()
            )
        for word_count, arrays_by_label in self._hashes.items():
            patterns = {label: np.concatenate(x) for label, x in arrays_by_label.items()}
            is_candidate = np.zeros(2**_FILTER_BITS, bool)
            for hashes in patterns.values():
                is_candidate[_select_filter_bits(hashes)] = True
            found = np.concatenate(
                [
                    x[is_candidate[_select_filter_bits(x)]]
                    for x in _hash_offsets(content, word_count)
                ]
            )
            found.sort()
            matches |= {label for label, x in patterns.items() if _has_common_value(found, x)}
        return matches

    def _add_windows(self, owner: str, form: str, content: bytes, word_count: int) -> None:
        words = np.frombuffer(content, "<u8").reshape(-1, word_count)
        # An erased row and an unknown hash are zeros, and a float's low bytes can be.
        is_distinctive = np.count_nonzero(words.view("u1"), axis=1) >= 7
        self._hashes[word_count][owner, form].append(_hash_words(words[is_distinctive].T))


def _hash_words(columns: Iterable[np.ndarray]) -> np.ndarray:
    state = np.uint64(0)
    for column, multiplier in zip(columns, _MULTIPLIERS, strict=False):
        state = (state ^ column ^ (column >> np.uint64(32))) * multiplier
        state ^= state >> np.uint64(29)
    return state


def _hash_offsets(content: bytes, word_count: int) -> Iterator[np.ndarray]:
    """Yield the hash of the window at each byte offset of `content`, in blocks."""
    for start in range(0, len(content) + 1, _BLOCK_BYTES):
        block = content[start : start + _BLOCK_BYTES + 8 * _MAX_WINDOW_WORDS]
        count = max(len(block) - 8 * word_count + 1, 0)
        block = block.ljust(8 * word_count)
        yield _hash_words(
            np.ndarray(count, "<u8", block, 8 * index, strides=1) for index in range(word_count)
        )


def _select_filter_bits(hashes: np.ndarray) -> np.ndarray:
    return hashes >> np.uint64(64 - _FILTER_BITS)


def _has_common_value(sorted_values: np.ndarray, values: np.ndarray) -> bool:
    indices = np.searchsorted(sorted_values, values).clip(max=len(sorted_values) - 1)
    return bool(len(sorted_values) and (sorted_values[indices] == values).any())
