"""Finds the known tokens in the cells next to a row's own, into which rounding may have moved it.

journal/bugs/rounded-export-readmits-records.md has the rates.
"""

import numpy as np

from lattice_exchange.datasets.table import build_file_error
from lattice_exchange.protocol.arrays import BoolArray, FloatArray, IntArray
from lattice_exchange.seller.records.record_index import (
    TOKEN_COUNT,
    Entries,
    Keys,
    find_first_indices,
)
from lattice_exchange.seller.records.tokens import TokenHasher

# A row at a distance of 1% from a record nearly always has two of its tokens, and one at 5% rarely.
_MIN_AGREEING_TOKEN_COUNT = 2
# Among similar but distinct records, single tokens are common, and in a rounded re-export rare.
_MIN_CONFIRMED_SHARE = 0.9
_FILTER_SLOTS_PER_TOKEN = 8
_BLOCK_ROW_COUNT = 256
# Up to this relative rounding error, about 1 in 10,000 copies is missed at most.
_MAX_ROUNDING_ERROR = 0.01
_MIN_UNCERTAIN_ROW_COUNT = 3
_MIN_UNCERTAIN_SHARE = 0.01


class TokenProber:
    """Looks up rows among the tokens of `known` that one of `hashers` has computed."""

    def __init__(self, known: Entries, hashers: list[TokenHasher]) -> None:
        self._hashers = hashers
        self._tokens = [np.sort(column) for column in known["tokens"].T]
        self._mask = np.uint64(2 ** (_FILTER_SLOTS_PER_TOKEN * len(known)).bit_length() - 1)
        self._filters = np.zeros((TOKEN_COUNT, int(self._mask) // 8 + 1), np.uint8)
        for bits, tokens in zip(self._filters, self._tokens, strict=True):
            slots = tokens >> 1 & self._mask
            np.bitwise_or.at(bits, slots >> 3, (1 << (slots & 7)).astype(np.uint8))

    def find_nearby_tokens(self, features: FloatArray, own_tokens: Keys) -> Keys:
        """Return a known token or 0 for each of `own_tokens`. A row with a known one is skipped."""
        is_skipped = np.zeros(len(features), bool)
        for column, tokens in enumerate(own_tokens.T):
            is_skipped[self._find_known_positions(tokens, column)] = True
        found = np.zeros((len(features), TOKEN_COUNT), np.uint64)
        open_indices = np.flatnonzero(~is_skipped)
        for start in range(0, len(open_indices), _BLOCK_ROW_COUNT):
            indices = open_indices[start : start + _BLOCK_ROW_COUNT]
            for hasher in self._hashers:
                for column, probes in enumerate(hasher.compute_probes(features[indices])):
                    positions = self._find_known_positions(probes.ravel(), column)
                    # The first probe is the row's own cell.
                    rows, first = np.unique(positions // probes.shape[1], return_index=True)
                    found[indices[rows], column] = probes.ravel()[positions[first]]
        return found

    def find_coarse_rows(self, features: FloatArray) -> BoolArray:
        """Return the rows whose probes may find a distinct record that has the same outlier."""
        is_coarse = np.zeros(len(features), bool)
        for hasher in self._hashers:
            is_coarse |= hasher.find_uncompressed_outliers(features)
        return is_coarse

    def _find_known_positions(self, probes: Keys, column: int) -> IntArray:
        slots, tokens = (probes >> 1 & self._mask).view(np.int64), self._tokens[column]
        positions = np.flatnonzero(
            self._filters[column][slots >> 3] >> (slots & 7).astype("u1") & 1
        )
        candidates = probes[positions]
        known: IntArray = positions[
            tokens[tokens.searchsorted(candidates) % len(tokens)] == candidates
        ]
        return known


def select_agreeing_tokens(nearby_tokens: Keys, known: Entries, rounding_error: float) -> Keys:
    """Return `nearby_tokens`, with 0 for each that neither its row nor the whole file confirms."""
    rows = np.flatnonzero(nearby_tokens.any(axis=1))
    tokens = nearby_tokens[rows]
    fingerprints = np.zeros_like(tokens)
    for column in range(TOKEN_COUNT):
        indices = find_first_indices(tokens[:, column], known["tokens"][:, column])
        fingerprints[:, column] = known["fingerprint"][indices] * (tokens[:, column] != 0)
    counts = (fingerprints[:, :, None] == fingerprints[:, None, :]).sum(axis=2)
    is_confirmed = (counts >= _MIN_AGREEING_TOKEN_COUNT) & (tokens != 0)
    is_reexport = is_confirmed.any(axis=1).mean() >= _MIN_CONFIRMED_SHARE
    if is_reexport and rounding_error <= _MAX_ROUNDING_ERROR:
        return nearby_tokens
    selected = np.zeros_like(nearby_tokens)
    selected[rows] = tokens * is_confirmed
    return selected


def require_sufficient_precision(
    nearby_tokens: Keys, is_known: BoolArray, rounding_error: float
) -> None:
    """Refuse a file that is rounded so coarsely that some of its known records look new."""
    if rounding_error <= _MAX_ROUNDING_ERROR:
        return
    is_uncertain = nearby_tokens.any(axis=1) & ~is_known
    count = int(is_uncertain.sum())
    if count >= max(_MIN_UNCERTAIN_ROW_COUNT, _MIN_UNCERTAIN_SHARE * (~is_known).sum()):
        raise build_file_error(
            "the features have so few digits or bits that rounding changes a row by "
            f"{rounding_error:.1%}, and {count} rows, first data row {is_uncertain.argmax() + 1}, "
            "may be stored or erased records: export more decimals, or only the new records"
        )
