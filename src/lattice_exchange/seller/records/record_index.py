"""What the node knows about its records, apart from their features."""

from dataclasses import dataclass, field
from typing import Literal

import numpy as np
from numpy.typing import NDArray

from lattice_exchange.protocol.arrays import BoolArray, IntArray
from lattice_exchange.seller.records.keys import Keys, find_first_indices, find_members

NO_LABEL = -1
NO_PATIENT = 0
NO_BUDGET = 0
UNKNOWN_SPELLING = 0
TOKEN_COUNT = 6

Entries = NDArray[np.void]
IdRole = Literal["record_id", "patient_id"]
ID_ROLES: tuple[IdRole, ...] = ("record_id", "patient_id")

METADATA_DTYPE = np.dtype([("label", "<i2"), ("budget_batch_id", "<i8"), ("patient", "<u8")])
IDENTITY_DTYPE = np.dtype(
    [("record", "<u8"), ("fingerprint", "<u8"), ("tokens", "<u8", TOKEN_COUNT), ("data_row", "<u4")]
)
ID_DTYPE = np.dtype([("exact", "<u8"), ("normalized", "<u8"), ("key", "<u8")])
ERASED_RECORD_DTYPE = np.dtype([("record", "<u8"), ("patient", "<u8")])
WITHHELD_ROW_DTYPE = np.dtype([("row_index", "<u8"), ("budget_batch_id", "<i8"), ("unit", "<u8")])


@dataclass
class RecordIndex:
    """The arrays of one generation. A key stands for one record or patient under all of its IDs.

    Attributes:
        metadata: One entry for each stored row. An erased row has `NO_LABEL`, and keeps its
            patient's budget batch. A row with `NO_BUDGET` is withheld from further releases.
        identities: For each stored row, its record's key, the hashes of its features and its
            number in its batch's file. Tokens or a `data_row` of 0 are unknown.
        former_identities: The same for features that no row has: replaced or erased ones.
        record_ids: The hashes of each ID, and its key. Linked IDs have one key. An entry with
            `UNKNOWN_SPELLING` is known only in its normalized form.
        patient_ids: Likewise.
        erased_records: The keys of each record that may not be added, and of its patient.
        erased_patients: The keys of the patients whose records may not be added.
        token_scalings: See `update_token_scalings`. A stored token may have any of them.
        withheld_rows: For each released row with `NO_BUDGET`, the batch that paid for it and a key
            of the privacy unit in which it was released, so that a wrong link can be undone.
            If that unit is still released, the key is 1 plus the index of its last released row.
    """

    metadata: Entries = field(default_factory=lambda: np.empty(0, METADATA_DTYPE))
    identities: Entries = field(default_factory=lambda: np.empty(0, IDENTITY_DTYPE))
    former_identities: Entries = field(default_factory=lambda: np.empty(0, IDENTITY_DTYPE))
    record_ids: Entries = field(default_factory=lambda: np.empty(0, ID_DTYPE))
    patient_ids: Entries = field(default_factory=lambda: np.empty(0, ID_DTYPE))
    erased_records: Entries = field(default_factory=lambda: np.empty(0, ERASED_RECORD_DTYPE))
    erased_patients: Keys = field(default_factory=lambda: np.empty(0, np.uint64))
    token_scalings: NDArray[np.float64] = field(default_factory=lambda: np.empty((0, 3, 0)))
    withheld_rows: Entries = field(default_factory=lambda: np.empty(0, WITHHELD_ROW_DTYPE))

    @property
    def is_stored(self) -> BoolArray:
        """Whether each row holds a record."""
        is_stored: BoolArray = self.metadata["label"] != NO_LABEL
        return is_stored

    def get_ids(self, role: IdRole) -> Entries:
        """Return `record_ids` or `patient_ids`."""
        return self.record_ids if role == "record_id" else self.patient_ids

    def get_row_keys(self, role: IdRole) -> Keys:
        """Return the key of each row's record or patient."""
        return self.identities["record"] if role == "record_id" else self.metadata["patient"]

    def get_erased_keys(self, role: IdRole) -> Keys:
        """Return the keys of the erased records or patients."""
        return self.erased_records["record"] if role == "record_id" else self.erased_patients

    def set_ids(self, role: IdRole, ids: Entries) -> None:
        """Replace `record_ids` or `patient_ids`."""
        if role == "record_id":
            self.record_ids = ids
        else:
            self.patient_ids = ids

    def add_ids(self, role: IdRole, ids: Entries) -> None:
        """Append one entry for each unknown spelling in `ids`."""
        ids = ids[(ids["exact"] != 0) & ~find_members(ids["exact"], self.get_ids(role)["exact"])]
        first_indices = np.unique(ids["exact"], return_index=True)[1]
        self.set_ids(role, np.concatenate([self.get_ids(role), ids[first_indices]]))

    def find_rows(self, record_keys: Keys) -> IntArray:
        """Return the row of each record, or -1 if it is unknown or erased."""
        return find_first_indices(record_keys, self.identities["record"] * self.is_stored)

    def find_unnamed_records(self, record_keys: Keys) -> BoolArray:
        """Return which of `record_keys` no record ID names."""
        return ~find_members(
            record_keys, self.record_ids["key"][self.record_ids["normalized"] != 0]
        )

    def list_identities(self) -> Entries:
        """Return the identities of the stored records, and then those of all other features."""
        erased = self.identities[~self.is_stored & (self.identities["record"] != 0)]
        return np.concatenate([self.identities[self.is_stored], erased, self.former_identities])


def number_units(patients: Keys) -> IntArray:
    """Return a number for each row's patient, or for the row itself if it has none."""
    keys, units = np.unique(patients, return_inverse=True)
    return np.where(patients == NO_PATIENT, len(keys) + np.arange(len(patients)), units)
