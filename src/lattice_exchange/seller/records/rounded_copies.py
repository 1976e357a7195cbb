"""Finds a coarsely rounded export of stored records under new IDs, which shares no token with them.

It compares a sample of the file with every stored row. An erased record has no row to compare.
"""

from functools import partial

import numpy as np

from lattice_exchange.protocol.arrays import BoolArray, FloatArray, IntArray
from lattice_exchange.seller.records.keys import Keys
from lattice_exchange.seller.records.matching import FileMatch
from lattice_exchange.seller.records.record_index import NO_PATIENT
from lattice_exchange.seller.records.record_store import Rows
from lattice_exchange.seller.records.similarity import Conflicts

_SAMPLE_ROW_COUNT = 256
_BLOCK_ROW_COUNT = 16_384
# Of a copy's distances to the nearest stored row and to the second nearest.
_MAX_DISTANCE_RATIO = 0.5
# Among rows that vary in k directions, a share of 0.5^k has that ratio by chance.
_MIN_COPIED_SHARE = 0.1
_MIN_COPIED_COUNT = 8
_MIN_CHANCE_MULTIPLE = 4


def find_rounded_copies(match: FileMatch, is_checked: BoolArray) -> Conflicts:
    """Find the sampled rows that are far nearer to another patient's record than to any other.

    They count only if that is much more frequent than among the stored patients themselves.
    """
    index, stored = match.index, np.flatnonzero(match.index.is_stored)
    other_keys, indices = np.zeros(len(is_checked), np.uint64), _sample_indices(is_checked)
    is_ambiguous = np.zeros(len(is_checked), bool)
    if min(len(indices), len(stored)) >= _MIN_COPIED_COUNT:
        rows, controls = match.store.map_rows(), _sample_indices(index.is_stored)
        records, patients = index.identities["record"], index.metadata["patient"]
        owners = np.where(patients == NO_PATIENT, records, patients)
        has_shared_owners = bool((np.diff(np.sort(owners[stored])) == 0).any())
        find_isolated = partial(_find_isolated_rows, rows, stored, owners, has_shared_owners)
        nearest, isolations = find_isolated(match.records.rows[indices], 0 * other_keys[indices])
        is_ambiguous[indices], own_patients = ~isolations[0], match.patient_keys[indices]
        has_other_patient = (own_patients == NO_PATIENT) | (own_patients != patients[nearest])
        control_isolations: list[BoolArray] = []
        for position, keys in enumerate((records, owners)[: len(isolations)]):
            is_copy = isolations[position] & has_other_patient
            if not _exceeds_chance(is_copy, keys[nearest], 0.0):
                continue  # The controls are most of the work for a small file.
            # A control stands for a new patient's row, so it ignores the rows of its patient.
            control_isolations = (
                control_isolations or find_isolated(rows[controls], owners[controls])[1]
            )
            # The 2 allows for the error of a small count of independent controls.
            chance_share = control_isolations[position].mean() + 2 / len(np.unique(keys[controls]))
            if _exceeds_chance(is_copy, keys[nearest], float(chance_share)):
                other_keys[indices[is_copy]] = records[nearest[is_copy]]
    cause = (
        f"among {len(indices)} sampled ones have nearly the features of a stored record, so the "
        "file may be a rounded export with new IDs"
    )
    return Conflicts("record_id", other_keys, cause, is_ambiguous)


def _find_isolated_rows(
    rows: Rows,
    stored: IntArray,
    owners: Keys,
    has_shared_owners: bool,
    queries: Rows,
    excluded: Keys,
) -> tuple[IntArray, list[BoolArray]]:
    """Return each query's nearest row, and whether that is far nearer than the next one.

    If `has_shared_owners`, a second mask compares it with the next row of another owner.
    """
    nearest, distances = _find_nearest_rows(queries, rows, stored, owners, [excluded])
    second_distances = [distances[:, 1]]
    if has_shared_owners:
        # A copy of one of a patient's nearly identical frames is as near to the other frames.
        exclusions = [excluded, owners[nearest]]
        second_distances.append(
            _find_nearest_rows(queries, rows, stored, owners, exclusions)[1][:, 0]
        )
    return nearest, [distances[:, 0] < _MAX_DISTANCE_RATIO**2 * x for x in second_distances]


def _sample_indices(is_selected: BoolArray) -> IntArray:
    """The sample is the same in each run, so that `--distinct-ids` can name all of it."""
    indices = np.flatnonzero(is_selected)
    count = min(len(indices), _SAMPLE_ROW_COUNT)
    return indices[np.arange(count) * len(indices) // max(count, 1)]


def _exceeds_chance(is_copy: BoolArray, nearest_keys: Keys, chance_share: float) -> bool:
    # Second photographs without a patient ID count as chance, so the multiple can exceed 1.
    min_share = min(_MIN_CHANCE_MULTIPLE * chance_share, (1 + chance_share) / 2)
    min_share = max(_MIN_COPIED_SHARE, min_share)
    # All rows of a new site can be nearest to the only stored record, or patient, of that site.
    original_count = len(np.unique(nearest_keys[is_copy]))
    return original_count >= _MIN_COPIED_COUNT and bool(is_copy.mean() >= min_share)


def _find_nearest_rows(
    queries: Rows, rows: Rows, indices: IntArray, owners: Keys, exclusions: list[Keys]
) -> tuple[IntArray, FloatArray]:
    """Return each query's nearest of `rows[indices]`, and its two least squared distances.

    Args:
        owners: The key of the patient of each of `rows`, or of its record if it has no patient.
        exclusions: Each has, for every query, an owner whose rows it ignores, or 0.
    """
    points, query_indices = queries.astype(np.float32), np.arange(len(queries))
    nearest, least = (
        np.zeros(len(queries), np.int64),
        np.full((len(queries), 2), np.inf, np.float32),
    )
    for block in np.array_split(indices, len(indices) // _BLOCK_ROW_COUNT + 1):
        others = rows[block].astype(np.float32)
        distances = -2 * points @ others.T
        distances += np.square(others).sum(axis=1)
        for excluded in exclusions:
            distances[excluded[:, None] == owners[block]] = np.inf
        for _ in range(2):
            positions = distances.argmin(axis=1)
            values = distances[query_indices, positions]
            nearest = np.where(values < least[:, 0], block[positions], nearest)
            least = np.sort(np.column_stack([least, values]))[:, :2]
            distances[query_indices, positions] = np.inf
    return nearest, np.maximum(least + np.square(points).sum(axis=1, keepdims=True), 0)
