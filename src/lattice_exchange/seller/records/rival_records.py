"""Finds the rows of a rounded export whose features do not single out the record of their ID.

After a renumbering, such a row can have the ID of a nearly identical frame. A command must not
change that frame, unless it does the same to every record that the row may show.
"""

import numpy as np

from lattice_exchange.protocol.arrays import BoolArray, IntArray
from lattice_exchange.seller.records.matching import FileMatch, refuse_rows

# A record is a rival within this multiple of the distance to the ID's record, plus the quantization
# of both rows, each of which adds about 1.
_DISTANCE_RATIO, _QUANTIZATION_DISTANCE = 2.0, 2.0
_BLOCK_ROW_COUNT = 2_048


def require_no_rivals(match: FileMatch, is_checked: BoolArray, effects: IntArray) -> None:
    """Raise `invalid_request` if a checked row may show a record with another of the `effects`.

    Args:
        is_checked: Rows of the file that name a stored record, and change it.
        effects: For each stored row, a number for what the command does to it. 0 is nothing.
    """
    fingerprints = match.index.identities["fingerprint"][match.row_indices[is_checked]]
    is_rounded = match.records.identities["fingerprint"][is_checked] != fingerprints
    indices = np.flatnonzero(is_checked)[is_rounded]
    has_rival = np.zeros(len(is_checked), bool)
    for start in range(0, len(indices), _BLOCK_ROW_COUNT):
        block = indices[start : start + _BLOCK_ROW_COUNT]
        has_rival[block] = _find_rivals(match, block, effects)
    refuse_rows(
        has_rival,
        "have rounded features that may be those of another stored record, as after renumbering. "
        "Export all digits or, if the IDs are right, pass a sheet without features",
    )


def _find_rivals(match: FileMatch, indices: IntArray, effects: IntArray) -> BoolArray:
    stored_rows, own_indices = match.store.map_rows(), match.row_indices[indices]
    rows = match.records.rows[indices].astype(np.float64)
    radii = _DISTANCE_RATIO * np.linalg.norm(rows - stored_rows[own_indices], axis=1)
    # Quantized rows are integers, so the products are exact on every processor.
    limits = (radii + _QUANTIZATION_DISTANCE) ** 2 - np.vecdot(rows, rows)
    own_effects, has_rival = effects[own_indices], np.zeros(len(indices), bool)
    is_candidate = match.index.is_stored
    if (own_effects == own_effects[0]).all():
        is_candidate = is_candidate & (effects != own_effects[0])
    candidates = np.flatnonzero(is_candidate)
    for start in range(0, len(candidates), _BLOCK_ROW_COUNT):
        block = candidates[start : start + _BLOCK_ROW_COUNT]
        others = stored_rows[block].astype(np.float64)
        squares = rows @ (-2 * others.T)
        squares += np.vecdot(others, others)
        is_near = (squares <= limits[:, None]) & (own_effects[:, None] != effects[block])
        has_rival |= is_near.any(axis=1)
    return has_rival
