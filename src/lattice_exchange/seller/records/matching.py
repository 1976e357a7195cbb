"""Finds the record and the patient that each row of a file names, by its IDs alone."""

import numpy as np

from lattice_exchange.datasets.table import build_file_error
from lattice_exchange.protocol.arrays import BoolArray, FloatArray, IntArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.seller.records.identifiers import find_keys, record_spellings
from lattice_exchange.seller.records.keys import Keys, find_first_occurrences, find_members, look_up
from lattice_exchange.seller.records.record_index import (
    ID_ROLES,
    NO_PATIENT,
    UNKNOWN_SPELLING,
    Entries,
    RecordIndex,
)
from lattice_exchange.seller.records.record_store import RecordStore, Rows
from lattice_exchange.seller.records.source_file import FileRecords

_BLOCK_ROW_COUNT = 65_536
# Between the table rows of a record and of its rounded export, as a share of their norm.
MAX_ROUNDING_DISTANCE = 0.1
# Adjacent rows mostly come from one file, so their distances show that file's own scale.
_NEIGHBOR_OFFSETS = np.r_[-16:0, 1:17]
_SPREAD_RANK = len(_NEIGHBOR_OFFSETS) // 4


class FileMatch:
    """What the node knows about each row of `records`, whose entries receive their keys.

    Args:
        uses_feature_hashes: A row without a record ID names the record with exactly its features.
        has_stored_features: Whether a known record's row is expected to have its stored features.

    Attributes:
        row_indices: The stored row of each row's record, or -1.
        is_first: Whether no earlier row of the file names the same record.
        is_stored: The first rows of stored records.
        is_erased: The other first rows whose record or patient is erased.
        is_new: The remaining first rows.

    Raises:
        LatticeError: A row needs a record ID and has none.
    """

    def __init__(
        self,
        store: RecordStore,
        index: RecordIndex,
        records: FileRecords,
        *,
        uses_feature_hashes: bool = False,
        has_stored_features: bool = True,
    ) -> None:
        self.store, self.index, self.records = store, index, records
        self.record_keys, self.patient_keys = (records.ids[role]["key"] for role in ID_ROLES)
        self.has_record_id: BoolArray = self.record_keys != 0
        if not self.has_record_id.all():
            if not uses_feature_hashes:
                raise _build_missing_id_error(self.has_record_id)
            self._name_records_by_features()
        self._record_spellings(has_stored_features)
        for role, ids in records.ids.items():
            ids["key"] = find_keys(index, role, ids, is_strict=True)
        keys = self.record_keys
        self.records.identities["record"] = keys
        self.row_indices = index.find_rows(keys)
        self._first_indices = find_first_occurrences(keys)
        self.is_first: BoolArray = self._first_indices == np.arange(len(keys))
        self.is_stored: BoolArray = self.is_first & (self.row_indices >= 0)
        is_blocked = find_members(keys, index.erased_records["record"])
        is_blocked |= find_members(self.patient_keys, index.erased_patients)
        self.is_erased: BoolArray = self.is_first & ~self.is_stored & is_blocked
        self.is_new: BoolArray = self.is_first & ~self.is_stored & ~is_blocked

    def find_other_features(
        self, max_distance: float = MAX_ROUNDING_DISTANCE, *, accepts_duplicates: bool = False
    ) -> BoolArray:
        """Return the rows whose stored record has other features. See `are_rows_near`.

        Args:
            accepts_duplicates: Whether a row may have the exact features of another patient's
                record. It may then be renumbered, so its own record must not be changed.
        """
        indices = np.flatnonzero(self.row_indices >= 0)
        stored_fingerprints = self.index.identities["fingerprint"][self.row_indices[indices]]
        indices = indices[self.records.identities["fingerprint"][indices] != stored_fingerprints]
        is_different = np.zeros(len(self.row_indices), bool)
        is_different[indices] = ~are_rows_near(
            self.records.rows,
            indices,
            self.store.map_rows(),
            self.row_indices[indices],
            max_distance,
        )
        # A renumbered export of nearly identical frames has exactly another record's features.
        # So has a rounded row of a duplicated image, but only quantization moves it from its own.
        fingerprints = self.records.identities["fingerprint"][indices]
        repeats = indices[find_members(fingerprints, self.index.identities["fingerprint"])]
        is_different[repeats] |= not accepts_duplicates
        own_rows = self.store.map_rows()[self.row_indices[repeats]].astype(np.float32)
        is_different[repeats] |= np.linalg.norm(own_rows - self.records.rows[repeats], axis=1) > 1
        # One patient's frames can be as near as that.
        patients = self.index.metadata["patient"]
        is_different[repeats] |= find_members(
            self.records.identities["fingerprint"][repeats] ^ patients[self.row_indices[repeats]],
            self.index.identities["fingerprint"] ^ patients,
        )
        indices = indices[~is_different[indices]]
        is_different[indices] = self._find_unrelated_rows(
            indices,
            self.store.map_rows(),
            self.index.identities,
            self.index.metadata["patient"],
            self.row_indices[indices],
        )
        return is_different

    def find_other_values(self, name: str) -> BoolArray:
        """Return the first rows whose stored record has another "label", or another "patient"."""
        values = self.records.labels if name == "label" else self.patient_keys
        stored_values = self.index.metadata[name][self.row_indices[self.is_stored]]
        is_different = self.is_stored.copy()
        is_different[self.is_stored] = values[self.is_stored] != stored_values
        return is_different

    def require_consistent_repeats(self) -> None:
        """Raise `invalid_file` if two rows with one record ID differ."""
        records, indices = self.records, np.flatnonzero(~self.is_first & self.has_record_id)
        erased_keys = self.index.erased_records["record"]
        indices = indices[~find_members(self.record_keys[indices], erased_keys)]
        first_indices = self._first_indices[indices]
        is_near = are_rows_near(records.rows, indices, records.rows, first_indices)
        is_near &= ~self._find_unrelated_rows(
            indices, records.rows, records.identities, self.patient_keys, first_indices
        )
        for noun, is_equal in (
            ("features", is_near),
            ("patients", self.patient_keys[indices] == self.patient_keys[first_indices]),
            ("labels", records.labels[indices] == records.labels[first_indices]),
        ):
            if not is_equal.all():
                position = is_equal.argmin()
                advice = "give each image its own ID, or remove one row"
                if noun == "patients":
                    advice += ". If both IDs name one patient, run `lattice seller link-ids`"
                raise build_file_error(
                    f"data rows {first_indices[position] + 1} and {indices[position] + 1} have the "
                    f"same record ID, or linked ones, and different {noun}: {advice}"
                )

    def require_stored_features(self, *, accepts_duplicates: bool = False) -> None:
        """Refuse a known record ID with other features."""
        refuse_rows(
            self.find_other_features(accepts_duplicates=accepts_duplicates),
            "have the ID of a stored record with other features. If the images were embedded "
            "again, run `lattice seller replace-features` on the file. If the export was "
            "renumbered, use IDs that never change",
        )

    def require_stored_labels(self) -> None:
        """Refuse a known record ID with another label."""
        refuse_rows(
            self.find_other_values("label"),
            "have the ID of a stored record with another label. If the file is right, run `lattice "
            "seller correct-records` on it, or on a sheet with the columns record_id and label",
        )

    def require_stored_patients(self, is_checked: BoolArray) -> None:
        """Refuse a known record ID with another patient, among the rows of `is_checked`."""
        refuse_rows(
            self.find_other_values("patient") & is_checked,
            "have the ID of a stored record with another patient. If both IDs name one patient, "
            "run `lattice seller link-ids`. If the stored patient is wrong or missing, run "
            "`lattice seller correct-records` on the file, or on a sheet with the columns "
            "record_id and patient_id",
        )

    def _find_unrelated_rows(
        self,
        indices: IntArray,
        other_rows: Rows,
        identities: Entries,
        patient_keys: Keys,
        other_indices: IntArray,
    ) -> BoolArray:
        """Return the pairs that share no token, and are no nearer than neighbors in `other_rows`.

        Far from the reference set's mean, `are_rows_near` holds for all rows. The rows of a pair's
        own patient count as neighbors unless the pair is at least as near as each of them.
        """
        records, other_tokens = self.records, identities["tokens"][other_indices]
        is_unrelated: BoolArray = (other_tokens != 0).any(axis=1)
        for tokens in (records.identities["tokens"], *records.other_tokens):
            is_unrelated &= (tokens[indices] != other_tokens).all(axis=1)
        positions = np.flatnonzero(is_unrelated)
        run_bounds, record_keys = _find_patient_runs(patient_keys), identities["record"]
        owners = np.where(patient_keys == NO_PATIENT, record_keys, patient_keys)
        owner_order = np.argsort(owners if len(positions) else owners[:0])
        sorted_owners = owners[owner_order]
        block_count = len(positions) * len(_NEIGHBOR_OFFSETS) // _BLOCK_ROW_COUNT + 1
        for block in np.array_split(positions, block_count):
            rows = records.rows[indices[block]].astype(np.float32)
            centers = other_indices[block, None]
            own_distances = np.linalg.norm(other_rows[other_indices[block]] - rows, axis=1)
            adjacent = _sort_neighbor_distances(rows, other_rows, record_keys, centers, centers)
            # One patient's rows can be frames that differ by little more than a rounding error.
            runs = np.searchsorted(run_bounds, centers, "right")
            origins = np.where(_NEIGHBOR_OFFSETS < 0, run_bounds[runs - 1], run_bounds[runs] - 1)
            foreign = _sort_neighbor_distances(rows, other_rows, owners, centers, origins)
            is_nearest = own_distances <= adjacent[:, 0] + 1
            spreads, foreign_spreads = adjacent[:, _SPREAD_RANK], foreign[:, _SPREAD_RANK]
            is_frame = is_nearest & np.isfinite(foreign_spreads)
            # The exported frame can be stored anywhere among its patient's rows.
            is_frame &= 2 * (own_distances + 1) > spreads
            for owner in np.unique(owners[centers[is_frame, 0]]):
                is_owned = is_frame & (owners[centers[:, 0]] == owner)
                start, end = (
                    sorted_owners.searchsorted(owner),
                    sorted_owners.searchsorted(owner, "right"),
                )
                frames = owner_order[start:end]
                distances = _compute_distances(rows[is_owned], other_rows[frames])
                distances[record_keys[centers[is_owned]] == record_keys[frames]] = np.inf
                is_frame[is_owned] = own_distances[is_owned] <= distances.min(axis=1) + 1
            spreads = np.where(is_frame, np.maximum(spreads, foreign_spreads), spreads)
            # Quantization adds about 1 to a distance.
            is_unrelated[block] = 2 * (own_distances + 1) > spreads
        return is_unrelated

    def _name_records_by_features(self) -> None:
        ids, known = self.records.ids["record_id"], self.index.list_identities()
        fingerprints = self.records.identities["fingerprint"][~self.has_record_id]
        own_keys: Keys = (fingerprints | np.uint64(3)) ^ np.uint64(1)  # The hashes of IDs are odd.
        ids["exact"][~self.has_record_id] = own_keys
        ids["key"][~self.has_record_id] = look_up(
            fingerprints, known["fingerprint"], known["record"], own_keys
        )

    def _record_spellings(self, has_stored_features: bool) -> None:
        """Adopt the spelling of each ID that the file shows with a record that is stored for it."""
        index, (record_ids, patient_ids) = self.index, (self.records.ids[x] for x in ID_ROLES)
        if not any(UNKNOWN_SPELLING in index.get_ids(role)["exact"] for role in ID_ROLES):
            return
        self.row_indices = index.find_rows(find_keys(index, "record_id", record_ids))
        is_shown = self.row_indices >= 0
        if has_stored_features:
            is_shown &= ~self.find_other_features()
        patient_ids = patient_ids[is_shown]
        stored_keys = index.metadata["patient"][self.row_indices[is_shown]]
        is_own = find_keys(index, "patient_id", patient_ids) == stored_keys
        record_spellings(index, "record_id", record_ids[is_shown])
        record_spellings(index, "patient_id", patient_ids[is_own])


def _sort_neighbor_distances(
    rows: FloatArray, other_rows: Rows, keys: Keys, centers: IntArray, origins: IntArray
) -> FloatArray:
    """Return each row's distances to the rows around `origins`, infinite for its center's key."""
    neighbors = (origins + _NEIGHBOR_OFFSETS) % len(other_rows)
    distances = np.linalg.norm(other_rows[neighbors] - rows[:, None], axis=2)
    return np.sort(np.where(keys[neighbors] == keys[centers], np.inf, distances))


def _find_patient_runs(patient_keys: Keys) -> IntArray:
    """Return the start index of each run of one patient's rows, followed by the row count."""
    is_start = np.ones(len(patient_keys) + 1, bool)
    is_start[1:-1] = (patient_keys[1:] != patient_keys[:-1]) | (patient_keys[1:] == NO_PATIENT)
    return np.flatnonzero(is_start)


def _compute_distances(first_rows: FloatArray, second_rows: Rows) -> FloatArray:
    """Return the distance of each pair. Quantized rows are integers, so the squares are exact."""
    first, second = first_rows.astype(np.float64), second_rows.astype(np.float64)
    squares = np.vecdot(first, first)[:, None] + np.vecdot(second, second) - 2 * first @ second.T
    return np.asarray(np.sqrt(squares))


def are_rows_near(
    first_rows: Rows,
    first_indices: IntArray,
    second_rows: Rows,
    second_indices: IntArray,
    max_distance: float = MAX_ROUNDING_DISTANCE,
) -> BoolArray:
    """Return whether each pair is within `max_distance` of its norm, or within 1 in each column."""
    is_near = np.empty(len(first_indices), bool)
    for start in range(0, len(is_near), _BLOCK_ROW_COUNT):
        span = slice(start, start + _BLOCK_ROW_COUNT)
        first = first_rows[first_indices[span]].astype(np.float32)
        differences = np.abs(first - second_rows[second_indices[span]])
        limits = max_distance * np.linalg.norm(first, axis=1)
        is_near[span] = (np.linalg.norm(differences, axis=1) <= limits) | (differences <= 1).all(1)
    return is_near


def refuse_rows(is_refused: BoolArray, problem: str) -> None:
    """Raise `invalid_request` if any row `is_refused`. `problem` is a plural predicate."""
    if is_refused.any():
        raise build_refusal(f"{describe_selection(is_refused)} {problem}")


def build_refusal(problem: str) -> LatticeError:
    """Return the `invalid_request` of a command that has not changed any record."""
    return LatticeError(ErrorCode.INVALID_REQUEST, f"nothing was changed: {problem}")


def describe_selection(is_selected: BoolArray) -> str:
    """Return the subject of a message about the selected rows of a file."""
    return f"{is_selected.sum()} rows, first data row {is_selected.argmax() + 1},"


def _build_missing_id_error(has_record_id: BoolArray) -> LatticeError:
    subject = f"data row {has_record_id.argmin() + 1}" if has_record_id.any() else "the file"
    return build_file_error(
        f"{subject} has no record ID. Export an ID that never changes for each image, such as its "
        "DICOM SOP Instance UID, its file name or the SHA-256 of its file, in a column named "
        "record_id, or name the column with --record-column. Do not use row numbers"
    )
