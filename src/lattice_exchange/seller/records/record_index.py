"""What the node knows about its records, apart from their features."""

from dataclasses import dataclass
from typing import Literal

import numpy as np
from numpy.typing import NDArray

from lattice_exchange.protocol.arrays import BoolArray, IntArray

NO_LABEL = -1
NO_PATIENT = 0
NO_RECORD_ID = 0
NO_BUDGET = 0
ANY_SPELLING = 0
DROPPED_ROW = -1
ERASED_ROW = -2
TOKEN_COUNT = 6
_FILTER_MASK = 2**18 - 1

Keys = NDArray[np.uint64]
Entries = NDArray[np.void]
IdRole = Literal["patient", "record_id"]

METADATA_DTYPE = np.dtype(
    [("label", "i1"), ("budget_batch_id", "<u2"), ("patient", "<u8"), ("is_unconfirmed", "?")]
)
IDENTITY_DTYPE = np.dtype(
    [
        ("row_index", "<i4"),
        ("batch_id", "<u4"),
        ("fingerprint", "<u8"),
        ("patient", "<u8"),
        ("record_id", "<u8"),
        ("tokens", "<u8", TOKEN_COUNT),
    ]
)
PATIENT_DTYPE = np.dtype(
    [("patient", "<u8"), ("unit", "<u8"), ("owner", "<u8"), ("is_erased", "?")]
)
SPELLING_DTYPE = np.dtype(
    [
        ("exact", "<u8"),
        ("normalized", "<u8"),
        ("key", "<u8"),
        ("batch_id", "<u2"),
        ("is_record_id", "?"),
        ("is_distinct", "?"),
    ]
)
CHANGE_DTYPE = np.dtype([("batch_id", "<u2"), ("kind", "u1"), ("key", "<u8"), ("old_value", "<u8")])


@dataclass
class RecordIndex:
    """The arrays of one generation. Every ID in them is a keyed hash.

    Attributes:
        metadata: One entry for each stored row. An erased row has `NO_LABEL`, and still counts
            towards its patient's limit. A row with `NO_BUDGET` is withheld from further releases.
            A row `is_unconfirmed` if only format 1 or 2, which kept no spelling, saw its patient.
        identities: One entry for each form in which a file has shown a record. All forms of a
            record have the fingerprint of the first. `row_index` may be `DROPPED_ROW` or
            `ERASED_ROW`.
        patients: One entry for each patient ID. A corrected ID has the `unit` of its successor,
            which is the `patient` in `metadata`. IDs with one `owner` are erased together. A unit
            has several owners only if an earlier format merged its IDs without evidence.
        token_scalings: See `update_token_scalings`. A token of `identities` may have any of them.
        spellings: The key of each spelling of an ID. `ANY_SPELLING` stands for all spellings of a
            patient whom an earlier format erased.
        changes: What `undo` needs to revert the uncommitted batches.
    """

    metadata: Entries
    identities: Entries
    patients: Entries
    token_scalings: NDArray[np.float64]
    spellings: Entries
    changes: Entries

    def get_spellings(self, role: IdRole) -> Entries:
        """Return a copy of the spellings of patient IDs, or of record IDs."""
        entries: Entries = self.spellings[self.spellings["is_record_id"] == (role == "record_id")]
        return entries

    def list_id_keys(self, role: IdRole) -> Keys:
        """Return the key of every patient ID, or of every record ID, with repetitions."""
        return (self.patients if role == "patient" else self.identities)[role]

    def find_units(self, patients: Keys) -> Keys:
        """Return the unit of each patient ID. An unknown ID is its own unit."""
        return look_up(patients, self.patients["patient"], self.patients["unit"], patients)

    def add_patients(self, patients: Keys) -> None:
        """Give each unknown ID in `patients` an entry."""
        sorted_ids = np.sort(patients[find_first_indices(patients, self.patients["patient"]) < 0])
        new_ids = sorted_ids[np.diff(sorted_ids, prepend=np.uint64(NO_PATIENT)) != 0]
        entries = np.zeros(len(new_ids), PATIENT_DTYPE)
        entries["patient"] = entries["unit"] = entries["owner"] = new_ids
        self.patients = np.concatenate([self.patients, entries])

    def list_erased_patients(self) -> Keys:
        """Return every patient ID that has the owner of an erased one."""
        owners = self.patients["owner"]
        erased_ids: Keys = self.patients["patient"][
            np.isin(owners, owners[self.patients["is_erased"]])
        ]
        return erased_ids

    def erase_records(self, is_selected: BoolArray) -> int:
        """Erase the selected identities and those with an erased ID, with all of their copies.

        Returns:
            The number of stored records that this erases.
        """
        patients, identities, labels = self.patients, self.identities, self.metadata["label"]
        erased_ids = self.list_erased_patients()
        patients["is_erased"] = np.isin(patients["patient"], erased_ids)
        is_selected = is_selected | np.isin(identities["patient"], erased_ids)
        record_ids = identities["record_id"]
        is_named = (is_selected | (identities["row_index"] == ERASED_ROW)) & (
            record_ids != NO_RECORD_ID
        )
        is_selected |= np.isin(record_ids, record_ids[is_named])
        is_erased = np.isin(identities["fingerprint"], identities["fingerprint"][is_selected])
        row_indices = np.unique(identities["row_index"][is_erased & (identities["row_index"] >= 0)])
        labels[row_indices] = NO_LABEL
        identities["row_index"][is_erased] = ERASED_ROW
        return len(row_indices)


def build_empty_index() -> RecordIndex:
    """Return the index of a node that has read no file."""
    entries = (np.empty(0, dtype) for dtype in (METADATA_DTYPE, IDENTITY_DTYPE, PATIENT_DTYPE))
    metadata, identities, patients = entries
    return RecordIndex(
        metadata,
        identities,
        patients,
        np.empty((0, 3, 0)),
        np.empty(0, SPELLING_DTYPE),
        np.empty(0, CHANGE_DTYPE),
    )


def find_first_indices(queries: Keys, keys: Keys) -> IntArray:
    """Return the first index in `keys` of each of `queries`, or -1."""
    candidates = _filter_keys(queries, keys)
    distinct_keys, first_indices = np.unique(keys[candidates], return_index=True)
    indices = np.full(len(queries), -1)
    if len(distinct_keys):
        order = np.argsort(queries)  # Searching in order avoids a cache miss for each step.
        positions = np.searchsorted(distinct_keys, queries[order]) % len(distinct_keys)
        is_found = distinct_keys[positions] == queries[order]
        indices[order[is_found]] = candidates[first_indices[positions[is_found]]]
    return indices


def _filter_keys(queries: Keys, keys: Keys) -> IntArray:
    """Return the indices of the keys with a query's low bits, so that a small file sorts few."""
    is_queried = np.zeros(_FILTER_MASK + 1, bool)
    is_queried[queries & _FILTER_MASK] = True
    return np.flatnonzero(is_queried[keys & _FILTER_MASK])


def look_up(queries: Keys, keys: Keys, values: Keys, defaults: Keys) -> Keys:
    """Return the entry of `values` at the first equal key of each query, or that of `defaults`."""
    indices, results = find_first_indices(queries, keys), defaults.copy()
    results[indices >= 0] = values[indices[indices >= 0]]
    return results


def combine_keys(*columns: Keys) -> Keys:
    """Return one key for each tuple of hashes."""
    combined = np.zeros(len(columns[0]), np.uint64)
    for index, column in enumerate(columns):
        combined += column * np.uint64(2 * index + 1)
    return combined


def rank_within_groups(keys: Keys) -> IntArray:
    """Return, for each entry, the number of earlier entries with the same key."""
    order = np.argsort(keys, kind="stable")
    sorted_keys = keys[order]
    ranks = np.empty_like(order)
    ranks[order] = np.arange(len(keys)) - np.searchsorted(sorted_keys, sorted_keys)
    return ranks
