"""Adds a file: its new records as one batch, and its corrections to stored ones."""

from collections.abc import Iterator
from dataclasses import dataclass, replace

import msgspec
import numpy as np

from lattice_exchange.audit.parameters import MAX_ROW_COUNT
from lattice_exchange.datasets.table import build_file_error
from lattice_exchange.protocol.arrays import BoolArray, FloatArray, IntArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.seller_messages import MAX_BATCH_COUNT
from lattice_exchange.seller.records import patient_links
from lattice_exchange.seller.records.delisting import DelistingReporter
from lattice_exchange.seller.records.extreme_rows import (
    compute_mean_excess,
    compute_typical_magnitude,
    describe_extreme_rows,
    find_extreme_batches,
)
from lattice_exchange.seller.records.matching import (
    find_new_identities,
    match_records,
    require_distinct_record_ids,
    require_unerased_record_ids,
)
from lattice_exchange.seller.records.projection import ExactProjection
from lattice_exchange.seller.records.record_index import (
    DROPPED_ROW,
    ERASED_ROW,
    METADATA_DTYPE,
    NO_BUDGET,
    NO_LABEL,
    NO_PATIENT,
    Keys,
    combine_keys,
    find_first_indices,
)
from lattice_exchange.seller.records.record_store import (
    FULL_WIDTH_FILE,
    ROWS_FILE,
    FullWidthRows,
    RecordStore,
)
from lattice_exchange.seller.records.recovery import commit_index, open_store_for_writing
from lattice_exchange.seller.records.source_file import SourceFile, read_records
from lattice_exchange.seller.records.token_probes import require_sufficient_precision
from lattice_exchange.seller.records.undo import ChangeRecorder
from lattice_exchange.seller.records.unit_counts import recount_units
from lattice_exchange.seller.state.accountant import Accountant
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import Batch, LostSpending
from lattice_exchange.seller.state.undone_batches import require_no_ambiguous_undo

DEFAULT_MAX_RECORDS_PER_PATIENT = 2
MAX_RECORDS_PER_PATIENT = 8
_WRITE_BLOCK_ROW_COUNT = 65_536


@dataclass(frozen=True)
class IngestionOptions:
    """The clinic's choices for one file. One that would have no effect is refused.

    Attributes:
        max_records_per_patient: Sketches read this many of a patient's records, and their
            noise grows in proportion. Defaults to the latest batch's, or else to 2.
        corrects_labels: Whether the file's labels replace stored ones. None refuses a difference.
        has_no_patients: The file has no patient column, and none of the node's patients.
        is_never_released: No batch that a restore has lost had these records. Otherwise the new
            batch inherits the lost batches' spending, since the node cannot recognize them.
        has_exact_ids: Whether IDs that differ only in spelling are different IDs. None refuses
            them, unless the files show which is true.
        merges_patients: True lets the file unite any stored patients, and False leaves each stored
            record with its patient. None refuses an implausible union.
        clips_extreme_rows: Store new rows that `describe_extreme_rows` would refuse.
    """

    max_records_per_patient: int | None = None
    corrects_labels: bool | None = None
    has_no_patients: bool = False
    is_never_released: bool = False
    has_exact_ids: bool | None = None
    merges_patients: bool | None = None
    clips_extreme_rows: bool = False

    def __post_init__(self) -> None:
        limit = self.max_records_per_patient
        if limit is not None and not 1 <= limit <= MAX_RECORDS_PER_PATIENT:
            raise _build_option_error(
                f"max_records_per_patient must be in [1, {MAX_RECORDS_PER_PATIENT}], got {limit}"
            )


class FileReport(msgspec.Struct):
    """What adding a file does. It holds exact counts and stays on the node.

    Attributes:
        row_count: The sum of the next four counts.
        record_count: New records, which are kept.
        known_count: Rows whose record is already stored.
        duplicate_count: Repetitions of an earlier row of the file.
        erased_count: Rows of erased records or patients.
        linked_count: Stored records that get a patient, or another one.
        corrected_count: Stored records that get another label.
        class_counts: New records by class name.
        batch_id: None if the file was only checked, or has no new record.
        inherits_spending: Whether the batch starts with the spending of batches that were lost.
    """

    row_count: int
    record_count: int = 0
    known_count: int = 0
    duplicate_count: int = 0
    erased_count: int = 0
    linked_count: int = 0
    corrected_count: int = 0
    privacy_unit: str = "record"
    class_counts: dict[str, int] = {}
    batch_id: int | None = None
    inherits_spending: bool = False
    warnings: list[str] = []


_DEFAULT_OPTIONS = IngestionOptions()


def check_file(
    state: SellerState, source: SourceFile, options: IngestionOptions = _DEFAULT_OPTIONS
) -> FileReport:
    """Return what `ingest_file` would do, or raise what it would raise. Nothing is stored."""
    with open_store_for_writing(state) as store:
        return _Ingestion(store, source, options).complete_report()


def ingest_file(
    state: SellerState, source: SourceFile, options: IngestionOptions = _DEFAULT_OPTIONS
) -> FileReport:
    """Store what `source` adds or corrects. Only `recount_units` costs privacy budget.

    Raises:
        LatticeError: The file is invalid, has nothing new, or exceeds a limit. Nothing changes.
    """
    with open_store_for_writing(state) as store:
        ingestion = _Ingestion(store, source, options)
        ingestion.store_changes()
    return ingestion.complete_report()


class _Ingestion:
    """Applies a file to a copy of the index in memory, on construction."""

    def __init__(self, store: RecordStore, source: SourceFile, options: IngestionOptions) -> None:
        require_no_ambiguous_undo(store.state)
        self._store, self._source, self._options = store, source, options
        self._index, self._batches = store.map_index(), store.state.get_all(Batch)
        accountant = Accountant(store.state)
        self._charged_ids = accountant.list_charged_batch_ids()
        open_ids = {
            batch.batch_id for batch in self._batches
        } - accountant.list_released_batch_ids()
        self._recorder = ChangeRecorder(self._index, open_ids)
        self._limited_ids: list[int] = []
        spelling_count = len(self._index.spellings)
        has_records = (self._index.metadata["label"] != NO_LABEL).any()
        self._earlier_scalings = self._index.token_scalings[: None if has_records else 0]
        self._records = read_records(source, store, self._index)
        self._matches = match_records(
            self._records, self._index, store.map_rows(), has_exact_ids=options.has_exact_ids
        )
        identities = self._records.identities
        require_sufficient_precision(
            self._records.nearby_tokens, self._matches.is_known, self._records.rounding_error
        )
        require_distinct_record_ids(identities)
        self.report = FileReport(len(self._records.labels))
        self._batch = self._create_batch()
        require_unerased_record_ids(identities, self._matches, self._index.identities)
        old_units, erased_ids = self._index.metadata["patient"].copy(), self._list_erased_ids()
        units, corrected_ids = self._link_patients(old_units)
        has_new_forms = patient_links.confirm_patients(
            self._index, identities["patient"], self._matches
        )
        if options.merges_patients:
            has_new_forms |= patient_links.unite_owners(self._index, identities["patient"])
        new_keys = self._index.spellings["key"][spelling_count:]
        has_new_forms |= bool(
            np.isin(self._matches.patients[self._matches.is_known], new_keys).any()
        )
        self._is_kept = self._select_records(units)
        self._distance_warnings = self._check_row_distances()
        has_new_forms |= self._add_identities()
        if self._matches.is_known.any() and identities["patient"].any():
            patient_links.reassign_identities(self._index, identities, corrected_ids)
        if options.merges_patients is None and identities["patient"].any():
            patient_links.require_no_linked_erasure(self._index, old_units, identities, erased_ids)
        changed_count, report = self._erase_linked_records() + self._correct_labels(), self.report
        has_links = report.linked_count > 0 or has_new_forms
        # An update must not show whether a label differed, or whether a new ID was an erased one.
        self._is_erasure = bool(
            changed_count
            or options.corrects_labels
            or (has_links and store.state.get_settings().erasure_count)
        )
        if not (report.record_count or report.linked_count or self._is_erasure or has_new_forms):
            raise LatticeError(
                ErrorCode.EMPTY_DATASET,
                f"the file adds nothing: {report.known_count} rows are in earlier batches, and "
                f"{report.erased_count} were erased"
                + "".join(f". {warning}" for warning in self._distance_warnings),
            )
        self._validate_size()
        report.warnings += self._distance_warnings
        if report.record_count and report.privacy_unit == "record" and not options.has_no_patients:
            report.warnings.append(
                "found no patient column, so the ceiling holds for each record and not for each "
                "patient. If the file has one, add it again with --patient-column before `commit`"
            )
        labels = self._index.metadata["label"]
        self._delisting_reporter = DelistingReporter(store, labels) if self._is_erasure else None

    def complete_report(self) -> FileReport:
        """Return the report, with a warning for each segment that the file's erasures end."""
        if self._delisting_reporter is not None:
            self.report.warnings += self._delisting_reporter.build_report().warnings
        return self.report

    def store_changes(self) -> None:
        """Write the rows, and then commit the index and the batches."""
        store, state, batch = self._store, self._store.state, self._batch
        kept_indices = np.flatnonzero(self._is_kept)
        blocks = np.array_split(kept_indices, len(kept_indices) // _WRITE_BLOCK_ROW_COUNT + 1)
        row_indices, rows = self._records.identities["row_index"], self._records.rows
        store.write_rows(ROWS_FILE, batch.stop_index, ((row_indices[i], rows[i]) for i in blocks))
        if store.schema.transform.has_dropped_columns:
            store.write_rows(FULL_WIDTH_FILE, batch.stop_index, self._read_full_width_rows())
        self._recorder.record_changes(
            batch.batch_id if batch.record_count else NO_BUDGET,
            self._records.identities,
            self._limited_ids,
            Accountant(state).get_checkpoint().answered_round_count,
        )
        with commit_index(store, self._index, is_erasure=self._is_erasure):
            if self.report.linked_count and not self._is_erasure:
                with state.edit_settings() as settings:  # A restore must not lose the links unseen.
                    settings.decision_count += 1
            for changed in self._batches:
                stored = state.get_batch(changed.batch_id)
                if stored.max_records_per_patient != changed.max_records_per_patient:
                    if stored.is_committed:
                        raise LatticeError(ErrorCode.UNAVAILABLE, "a `commit` ran meanwhile; retry")
                    stored.max_records_per_patient = changed.max_records_per_patient
                    state.put_document(stored, stored.batch_id)
            if self.report.linked_count:
                recount_units(state, self._index.metadata)
            if batch.record_count:
                state.put_document(batch, batch.batch_id)
                self.report.batch_id = batch.batch_id
                if not self._options.is_never_released:
                    Accountant(state).inherit_lost_spending(batch.batch_id)

    def _create_batch(self) -> Batch:
        options, has_patients = self._options, self._records.identities["patient"].any()
        limits = [
            batch.max_records_per_patient for batch in self._batches if not batch.is_withdrawn
        ]
        latest_limit = next(filter(None, reversed(limits)), None)
        has_lost_batches = self._store.state.get_document(LostSpending) is not None
        if has_patients and options.has_no_patients:
            raise _build_option_error("--without-patients was given, but the file has patients")
        if not has_patients and options.max_records_per_patient:
            raise _build_option_error(
                "--max-records-per-patient needs a patient column: name it with --patient-column"
            )
        if (
            not has_patients
            and (latest_limit or self._index.metadata["patient"].any())
            and not (options.has_no_patients or self._matches.is_known.all())
        ):
            raise _build_option_error(
                "earlier batches have patients, but the file has no patient column: name it with "
                "--patient-column, or pass --without-patients if it has none of those patients"
            )
        if options.is_never_released and not has_lost_batches:
            raise _build_option_error("--never-released applies only after a restore lost a batch")
        used_ids = {batch.batch_id for batch in self._batches} | self._charged_ids
        limit = options.max_records_per_patient or latest_limit or DEFAULT_MAX_RECORDS_PER_PATIENT
        self.report.privacy_unit = "patient" if has_patients else "record"
        self.report.inherits_spending = has_lost_batches and not options.is_never_released
        row_count = len(self._index.metadata)
        return Batch(
            batch_id=max(used_ids, default=0) + 1,
            source=self._source.path.name,
            start_index=row_count,
            stop_index=row_count,
            record_count=0,
            max_records_per_patient=limit if has_patients else None,
        )

    def _list_erased_ids(self) -> Keys:
        """Return the erased patient IDs under which the node has seen a record."""
        erased_ids = self._index.list_erased_patients()
        return erased_ids[find_first_indices(erased_ids, self._index.identities["patient"]) >= 0]

    def _link_patients(self, old_units: Keys) -> tuple[Keys, Keys]:
        """Return the unit of each row, and the stored patient IDs that the file corrects."""
        index, matches, patients = self._index, self._matches, self._records.identities["patient"]
        if self._options.merges_patients is False and patients.any():
            patients[:] = np.where(matches.patients != NO_PATIENT, matches.patients, patients)
        if self._options.merges_patients is None and (
            count := patient_links.unlink_patients(index, self._records.identities, matches)
        ):
            self.report.warnings.append(
                f"{count} patient IDs that an earlier file had replaced are separate patients "
                "again, because this file has both IDs. If it is outdated, add the newer one again"
            )
        if self._options.merges_patients is None:
            patient_links.require_close_copies(index, self._records.identities, matches)
        patient_links.separate_owners(index, patients, self._batches)
        separate_units, old_patients = index.metadata["patient"].copy(), index.patients.copy()
        units = patient_links.link_patients(index, patients, matches)
        is_corrected = old_patients["unit"] != index.patients["unit"][: len(old_patients)]
        corrected_ids = old_patients["patient"][is_corrected]
        if self._options.merges_patients is None:
            patient_links.require_few_unions(index, separate_units, matches.row_indices)
            patient_links.require_reexport(index, self._records.identities, matches, corrected_ids)
        self._merge_budgets(old_units)
        return units, corrected_ids

    def _merge_budgets(self, old_units: Keys) -> None:
        metadata = self._index.metadata
        is_linked = metadata["patient"] != old_units
        self.report.linked_count = int((is_linked & (metadata["label"] != NO_LABEL)).sum())
        if not is_linked.any():
            return
        for batch in self._batches:
            is_unused = not (batch.max_records_per_patient or batch.batch_id in self._charged_ids)
            if is_unused and is_linked[batch.row_range].any():
                batch.max_records_per_patient = self._batch.max_records_per_patient
                self._limited_ids.append(batch.batch_id)
        if count := patient_links.merge_budgets(metadata, old_units, self._batches):
            self.report.warnings.append(patient_links.describe_merged_budgets(count))

    def _select_records(self, units: Keys) -> BoolArray:
        """Append the metadata of the rows to keep, set each row's `row_index`, and count."""
        index, report, identities = self._index, self.report, self._records.identities
        keys = combine_keys(identities["fingerprint"], units)
        first_indices = find_first_indices(keys, keys)
        is_first = first_indices == np.arange(len(keys))
        row_indices = self._matches.row_indices.copy()
        patients = identities["patient"] if identities["patient"].any() else self._matches.patients
        erased_ids = index.list_erased_patients()
        is_erased = np.isin(patients, np.append(erased_ids, index.find_units(erased_ids)))
        is_erased |= row_indices == ERASED_ROW
        is_new = is_first & ~is_erased & (row_indices == DROPPED_ROW)
        batches = [*self._batches, self._batch]
        budget_ids = patient_links.assign_budgets(index.metadata, units[is_new], batches)
        is_kept: BoolArray = is_new.copy()

        metadata = np.zeros(is_kept.sum(), METADATA_DTYPE)
        metadata["label"], metadata["patient"] = self._records.labels[is_kept], units[is_kept]
        metadata["budget_batch_id"] = budget_ids
        index.metadata = np.concatenate([index.metadata, metadata])
        self._batch.record_count, self._batch.stop_index = len(metadata), len(index.metadata)
        row_indices[is_kept] = np.arange(self._batch.start_index, self._batch.stop_index)
        identities["row_index"] = row_indices[first_indices]

        class_counts = np.bincount(metadata["label"], minlength=self._store.schema.class_count)
        report.class_counts = dict(
            zip(self._store.schema.class_names, class_counts.tolist(), strict=True)
        )
        report.record_count, report.duplicate_count = len(metadata), int((~is_first).sum())
        report.known_count = int((is_first & ~is_erased & ~is_new).sum())
        report.erased_count = int((is_first & is_erased).sum())
        return is_kept

    def _check_row_distances(self) -> list[str]:
        """Refuse new extreme rows, and return a warning if stored rows are extreme."""
        if self._options.clips_extreme_rows:
            return []
        distances, magnitudes = self._records.summary.measure_distances(
            self._read_labelled_blocks(), self._store.schema.transform, self._earlier_scalings
        )
        if description := describe_extreme_rows(distances, self._is_kept, self._batches):
            raise build_file_error(
                f"{description}, as from corrupt images or another preprocessing. Quotes cannot "
                "predict training on them: correct or remove them, or pass --clip-extreme-rows "
                "to list them scaled down"
            )
        if self._is_kept.any():
            self._batch.magnitude = compute_typical_magnitude(magnitudes[self._is_kept])
            self._batch.mean_excess = compute_mean_excess(distances[self._is_kept])
            self._require_ordinary_batches()
        row_indices = self._matches.row_indices
        is_stored = row_indices >= 0
        is_stored[is_stored] = self._index.metadata["label"][row_indices[is_stored]] != NO_LABEL
        if description := describe_extreme_rows(distances, is_stored):
            return [f"{description}. They are stored scaled down; `erase --records` removes them"]
        return []

    def _require_ordinary_batches(self) -> None:
        """Refuse new rows that would share a table with batches of a far larger scale."""
        row_count = int((self._index.metadata["label"] != NO_LABEL).sum())
        if batches := find_extreme_batches(
            self._batches, self._batch.magnitude, self._store.schema.transform, row_count
        ):
            options = " ".join(f"--batch {batch.batch_id}" for batch in batches)
            raise build_file_error(
                f"batch {batches[0].batch_id} ({batches[0].source}) has a far larger scale than "
                "this file and the reference set, as from another preprocessing. Quotes cannot "
                f"predict training on both: run `erase {options}` first, or pass "
                "--clip-extreme-rows to list all rows scaled down. Erasing a committed batch "
                "bars its records and patients for good"
            )

    def _read_labelled_blocks(self) -> Iterator[tuple[FloatArray, IntArray]]:
        """Read the features again, with the class indices of the first pass."""
        labels, stop_index = self._records.labels, 0
        for block in replace(self._source, report_progress=None).read_blocks(self._store.schema):
            if (stop_index := stop_index + len(block.features)) > len(labels):
                break
            yield block.features, labels[block.first_row_index : stop_index]
        if stop_index != len(labels):
            raise build_file_error(f"{self._source.path} changed while it was read")

    def _add_identities(self) -> bool:
        """Remember each new form of a record. Return whether any adds to a known record."""
        identities, known = self._records.identities, self._index.identities
        identities["batch_id"] = self._batch.batch_id if self._batch.record_count else NO_BUDGET
        # These records were dropped from an earlier file, so their entries name no row yet.
        revived = identities[self._is_kept & self._matches.is_known]
        positions = find_first_indices(known["fingerprint"], revived["fingerprint"])
        is_stale = (positions >= 0) & (known["row_index"] == DROPPED_ROW)
        known["row_index"][is_stale] = revived["row_index"][positions[is_stale]]
        is_new = find_new_identities(identities, self._matches, known)
        new = identities if is_new.all() else identities[is_new]
        self._index.identities = np.concatenate([known, new]) if len(known) else new
        return bool(
            (is_new & self._matches.is_known & (identities["row_index"] != DROPPED_ROW)).any()
        )

    def _erase_linked_records(self) -> int:
        count = self._index.erase_records(np.zeros(len(self._index.identities), bool))
        if count:
            self.report.warnings.append(
                f"{count} stored records have an erased patient or record ID, and are erased too"
            )
        return count

    def _correct_labels(self) -> int:
        labels, row_indices = self._index.metadata["label"], self._matches.row_indices
        # Of a file's copies of one record, the first has the label, as when it was added.
        stored_rows, file_indices = np.unique(row_indices, return_index=True)
        stored_rows, file_indices = stored_rows[stored_rows >= 0], file_indices[stored_rows >= 0]
        old_labels, new_labels = labels[stored_rows], self._records.labels[file_indices]
        is_changed = (old_labels != new_labels) & (old_labels != NO_LABEL)
        if not is_changed.any() or self._options.corrects_labels is False:
            return 0
        if self._options.corrects_labels is None:
            raise _build_option_error(
                f"{is_changed.sum()} rows, first data row {file_indices[is_changed].min() + 1}, "
                "have another label than their record: pass --correct-labels or --keep-labels"
            )
        labels[stored_rows[is_changed]] = new_labels[is_changed]
        self.report.corrected_count = int(is_changed.sum())
        return self.report.corrected_count

    def _validate_size(self) -> None:
        record_count = int((self._index.metadata["label"] != NO_LABEL).sum())
        batch_count = self._batch.batch_id if self._batch.record_count else 0
        for name, count, limit in (
            ("records", record_count, MAX_ROW_COUNT),
            ("batches", batch_count, MAX_BATCH_COUNT),
        ):
            if count > limit:
                raise LatticeError(
                    ErrorCode.LIMIT_EXCEEDED,
                    f"a node may hold {limit} {name}, and would have {count} with this file",
                )

    def _read_full_width_rows(self) -> Iterator[tuple[IntArray, FullWidthRows]]:
        """Read the file again, so that no dropped or erased record is ever written to disk."""
        transform, records = self._store.schema.transform, self._records
        projection, stored_rows = ExactProjection(transform), self._store.map_full_width_rows()
        row_indices = records.identities["row_index"]
        is_supplied = (self._matches.row_indices >= 0) & (row_indices >= 0)
        is_needed = self._is_kept | (is_supplied & ~self._matches.has_known_tokens)
        pending_count = int(is_needed.sum())
        for block in self._source.read_blocks(self._store.schema) if pending_count else ():
            offset = block.first_row_index
            positions = np.flatnonzero(is_needed[offset : offset + len(block.features)])
            features, indices = block.features[positions], row_indices[offset + positions]
            if len(positions) and not np.array_equal(
                projection.quantize_features(features[[0, -1]]),
                records.rows[offset + positions[[0, -1]]],
            ):
                break
            pending_count -= len(positions)
            is_absent = indices >= len(stored_rows)
            is_absent[~is_absent] = ~stored_rows[indices[~is_absent]].any(axis=1)
            yield indices[is_absent], transform.encode_full_width_rows(features[is_absent])
        if pending_count:
            raise build_file_error(f"{self._source.path} changed while it was read")


def _build_option_error(message: str) -> LatticeError:
    return LatticeError(ErrorCode.INVALID_REQUEST, message)
