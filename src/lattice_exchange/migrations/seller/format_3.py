"""Converts the index of format 3, which inferred identities, into one of declared identities.

Its links become the clinic's. Each record and patient gets a new key, and each erased ID,
fingerprint and token stays blocked.
"""

from dataclasses import dataclass, field, fields
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from lattice_exchange.seller.records import record_index
from lattice_exchange.seller.records.identifiers import generate_keys
from lattice_exchange.seller.records.keys import (
    Keys,
    find_first_indices,
    find_first_occurrences,
    find_members,
    look_up,
)
from lattice_exchange.seller.records.record_index import (
    ID_DTYPE,
    UNKNOWN_SPELLING,
    Entries,
    RecordIndex,
)
from lattice_exchange.seller.state.documents import Batch

DROPPED_ROW = -1
ERASED_ROW = -2
IDENTITY_DTYPE = np.dtype(
    [
        ("row_index", "<i4"),
        ("batch_id", "<u4"),
        ("fingerprint", "<u8"),
        ("patient", "<u8"),
        ("record_id", "<u8"),
        ("tokens", "<u8", 6),
    ]
)
PATIENT_DTYPE = np.dtype(
    [("patient", "<u8"), ("unit", "<u8"), ("owner", "<u8"), ("is_erased", "?")]
)
_SPELLING_DTYPE = np.dtype([*ID_DTYPE.descr, ("is_record_id", "?")])


@dataclass
class InferredIndex:
    """The index of format 3.

    Attributes:
        metadata: The label, budget batch and patient `unit` of each stored row.
        identities: One entry for each form in which a file has shown a record. All forms have the
            fingerprint of the first. `DROPPED_ROW` is a record beyond its patient's limit.
        patients: One entry for each patient ID. Those with one `owner` are erased together. A unit
            has several owners if format 1 or 2 merged its IDs without evidence.
        spellings: The key of each spelling. Without one, an ID's key is its normalized hash.
    """

    metadata: Entries = field(default_factory=lambda: np.empty(0, record_index.METADATA_DTYPE))
    identities: Entries = field(default_factory=lambda: np.empty(0, IDENTITY_DTYPE))
    patients: Entries = field(default_factory=lambda: np.empty(0, PATIENT_DTYPE))
    spellings: Entries = field(default_factory=lambda: np.empty(0, _SPELLING_DTYPE))
    token_scalings: NDArray[np.float64] = field(default_factory=lambda: np.empty((0, 3, 0)))

    def find_units(self, patients: Keys) -> Keys:
        """Return the unit of each patient ID."""
        return look_up(patients, self.patients["patient"], self.patients["unit"], patients)

    def find_patient_keys(self, patients: Keys) -> Keys:
        """Return the new key of each patient ID. It is even, unlike the hash of any new ID."""
        owners = look_up(patients, self.patients["patient"], self.patients["owner"], patients)
        return owners & ~np.uint64(1)


def read_index(directory: Path) -> InferredIndex:
    """Return the index in `directory`."""
    return InferredIndex(*(np.load(directory / f"{x.name}.npy") for x in fields(InferredIndex)))


def convert_index(old: InferredIndex, batches: list[Batch]) -> RecordIndex:
    """Return the current form of `old`. A dropped record becomes unknown, so it can be added."""
    forms, erased_ids = old.identities, [batch.batch_id for batch in batches if batch.is_erased]
    forms = forms[(forms["row_index"] != DROPPED_ROW) | np.isin(forms["batch_id"], erased_ids)]
    forms = forms[np.lexsort((forms["tokens"][:, 0] == 0, forms["row_index"] < 0))]
    rows, is_stored = forms["row_index"], forms["row_index"] >= 0
    identities = np.zeros(len(forms), record_index.IDENTITY_DTYPE)
    identities["fingerprint"], identities["tokens"] = forms["fingerprint"], forms["tokens"]
    first_forms = find_first_occurrences(
        np.where(is_stored, rows.astype(np.uint64), ~forms["fingerprint"])
    )
    keys = identities["record"] = generate_keys(len(forms))[first_forms]
    is_first = first_forms == np.arange(len(forms))

    index = RecordIndex(_convert_metadata(old), token_scalings=old.token_scalings)
    index.identities = np.zeros(len(old.metadata), record_index.IDENTITY_DTYPE)
    index.identities[rows[is_stored & is_first]] = identities[is_stored & is_first]
    # The budgets of a withheld patient were not recorded, so no correction can restore them.
    is_withheld = index.metadata["budget_batch_id"] == record_index.NO_BUDGET
    index.withheld_rows = np.zeros(is_withheld.sum(), record_index.WITHHELD_ROW_DTYPE)
    index.withheld_rows["row_index"] = np.flatnonzero(is_withheld)
    # An erased ID that matched nothing is its own fingerprint.
    has_features = forms["fingerprint"] != forms["record_id"]
    index.former_identities = identities[
        ~(is_stored & is_first) & (has_features | (forms["record_id"] == 0))
    ]

    patient_ids, is_erased = old.patients["patient"], old.patients["is_erased"]
    index.erased_patients = np.unique(old.find_patient_keys(patient_ids[is_erased]))
    erased = np.zeros(len(forms), record_index.ERASED_RECORD_DTYPE)
    erased["record"], erased["patient"] = keys, old.find_patient_keys(forms["patient"])
    index.erased_records = np.unique(erased[~is_stored])

    is_record_id = old.spellings["is_record_id"]
    index.record_ids = _convert_ids(old.spellings[is_record_id], forms["record_id"], keys)
    index.patient_ids = _convert_ids(
        old.spellings[~is_record_id], patient_ids, old.find_patient_keys(patient_ids)
    )
    return index


def _convert_metadata(old: InferredIndex) -> Entries:
    """Give each row of a unit with several owners to the one under whose ID it was first seen."""
    metadata = np.zeros(len(old.metadata), record_index.METADATA_DTYPE)
    for name in ("label", "budget_batch_id", "patient"):
        metadata[name] = old.metadata[name]
    forms = old.identities[old.identities["row_index"] >= 0]
    forms = forms[old.find_units(forms["patient"]) == metadata["patient"][forms["row_index"]]]
    rows, first_indices = np.unique(forms["row_index"], return_index=True)
    metadata["patient"][rows] = forms["patient"][first_indices]
    metadata["patient"] = old.find_patient_keys(metadata["patient"])
    return metadata


def _convert_ids(spellings: Entries, old_keys: Keys, new_keys: Keys) -> Entries:
    """Return an entry for each spelling of `old_keys`. One of several records names the first."""
    unspelled = np.unique(old_keys[(old_keys != 0) & ~find_members(old_keys, spellings["key"])])
    spellings = spellings[find_members(spellings["key"], old_keys)]
    ids = np.zeros(len(spellings) + len(unspelled), ID_DTYPE)
    ids["exact"] = np.append(spellings["exact"], np.full_like(unspelled, UNKNOWN_SPELLING))
    ids["normalized"] = np.append(spellings["normalized"], unspelled)
    ids["key"] = new_keys[find_first_indices(np.append(spellings["key"], unspelled), old_keys)]
    return ids
