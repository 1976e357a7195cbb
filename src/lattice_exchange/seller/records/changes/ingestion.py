"""Appends the new records of a file as an export of the open batch. It changes no stored record."""

from dataclasses import dataclass, field
from functools import partial

import msgspec
import numpy as np

from lattice_exchange.audit.parameters import MAX_ROW_COUNT
from lattice_exchange.datasets.table import build_file_error
from lattice_exchange.privacy.size_test import draw_size_test_noise
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.gateway.seller_messages import MAX_BATCH_COUNT
from lattice_exchange.seller.records import extreme_rows, similarity
from lattice_exchange.seller.records.identifiers import find_known_keys
from lattice_exchange.seller.records.keys import find_first_indices
from lattice_exchange.seller.records.matching import FileMatch, build_refusal
from lattice_exchange.seller.records.patient_budgets import DEFAULT_MAX_RECORDS_PER_PATIENT
from lattice_exchange.seller.records.record_index import METADATA_DTYPE, NO_PATIENT
from lattice_exchange.seller.records.recovery import commit_index, open_store_for_writing
from lattice_exchange.seller.records.rounded_copies import find_rounded_copies
from lattice_exchange.seller.records.similarity import SimilarityOptions
from lattice_exchange.seller.records.source_file import (
    SourceFile,
    measure_row_sizes,
    read_records,
    write_file_rows,
)
from lattice_exchange.seller.state.accountant import Accountant
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import (
    Batch,
    Export,
    LostSpending,
    SizeTestNoise,
    SketchSelection,
    generate_batch_id,
)
from lattice_exchange.seller.state.segments import close_open_batch
from lattice_exchange.seller.state.sketch_costs import compute_unit_limits

MAX_RECORDS_PER_PATIENT = 8


@dataclass(frozen=True)
class IngestionOptions:
    """The clinic's statements about one file.

    Attributes:
        max_records_per_patient: Sketches read this many of a patient's records, and their
            noise grows in proportion. Defaults to the latest batch's, or else to 2.
        has_no_patients: Each record of the file is its own patient.
        is_never_released: No batch that a restore has lost had these records. Otherwise the new
            batch inherits the lost batches' spending, since the node cannot recognize them.
        has_only_new_records: No new ID of the file names a stored record that has no ID.
        clips_extreme_rows: Store new rows that `require_ordinary_rows` would refuse.
        uses_feature_hashes: See `SellerConfig`.
    """

    max_records_per_patient: int | None = None
    has_no_patients: bool = False
    is_never_released: bool = False
    has_only_new_records: bool = False
    clips_extreme_rows: bool = False
    uses_feature_hashes: bool = False
    similarity: SimilarityOptions = field(default_factory=SimilarityOptions)

    def __post_init__(self) -> None:
        limit = self.max_records_per_patient
        if limit is not None and not 1 <= limit <= MAX_RECORDS_PER_PATIENT:
            raise build_refusal(
                f"max_records_per_patient must be in [1, {MAX_RECORDS_PER_PATIENT}], got {limit}"
            )


class FileReport(msgspec.Struct):
    """What adding a file does. It holds exact counts and stays on the node.

    Attributes:
        row_count: The sum of the next four counts.
        record_count: New records, which are stored.
        known_count: Rows whose record is already stored.
        duplicate_count: Repetitions of an earlier row of the file.
        erased_count: Rows of erased records or patients.
        class_counts: New records by class name.
        batch_id: The `export_id`. None in a dry run.
        inherits_spending: Whether the export starts with the spending of batches that were lost.
    """

    row_count: int
    record_count: int
    known_count: int
    duplicate_count: int
    erased_count: int
    privacy_unit: str
    class_counts: dict[str, int]
    batch_id: int | None = None
    inherits_spending: bool = False
    warnings: list[str] = []


def ingest_file(
    state: SellerState, source: SourceFile, options: IngestionOptions, *, is_dry_run: bool = False
) -> FileReport:
    """Store the records of `source` whose IDs are neither known nor erased.

    Raises:
        LatticeError: The file is invalid, contradicts or resembles a known record, has nothing
            new, or exceeds a limit. Nothing changes.
    """
    with open_store_for_writing(state) as store:
        index = store.map_index()
        earlier_scalings = index.token_scalings[: None if index.is_stored.any() else 0]
        records = read_records(source, store, index)
        match = FileMatch(store, index, records, uses_feature_hashes=options.uses_feature_hashes)
        export = _create_export(match, source)
        batch = _select_batch(state, export, _select_patient_limit(match, options), options)
        _require_declared_identities(match, source, options)
        copies = find_rounded_copies(match, match.is_new & match.has_record_id)
        read_ids = partial(source.read_ids, store.schema)
        similarity.require_no_conflicts(match, [copies], options.similarity, read_ids)
        report = _build_report(match, options)
        if not options.clips_extreme_rows:
            report.warnings += _check_row_sizes(match, source, export, earlier_scalings)
        _validate_size(match, report, batch)
        report.warnings += _append_entries(match, export)
        if not is_dry_run:
            row_indices = export.start_index + np.cumsum(match.is_new) - 1
            write_file_rows(store, source, records, match.is_new, row_indices)
            with commit_index(store, index, "append"):
                _store_export(state, export, batch, options)
            report.batch_id = export.export_id
    return report


def _create_export(match: FileMatch, source: SourceFile) -> Export:
    last = match.store.state.find_last(Export)
    export_id = generate_batch_id(last.export_id if last else 0)
    start_index, record_count = len(match.index.metadata), int(match.is_new.sum())
    return Export(
        export_id=export_id,
        batch_id=export_id,
        checkpoint_id=export_id,
        source=source.path.name,
        start_index=start_index,
        stop_index=start_index + record_count,
        record_count=record_count,
    )


def _select_batch(
    state: SellerState, export: Export, patient_limit: int | None, options: IngestionOptions
) -> Batch:
    """Return the open batch if `export` can join it, or else a new one. Set `export.batch_id`."""
    if (batch := state.find_last(Batch)) and batch.is_open:
        inherits = not options.is_never_released and state.get_document(LostSpending) is not None
        has_inherited = batch.batch_id in Accountant(state).list_successor_ids()
        if inherits == has_inherited and patient_limit in (None, batch.max_records_per_patient):
            export.batch_id = batch.batch_id
            return batch
    batch = Batch(export.batch_id, export.start_index, export.start_index, 0, patient_limit)
    unit_limit = compute_unit_limits([*state.get_all(Batch), batch])[batch.batch_id]
    batch.size_test_noise = SizeTestNoise(draw_size_test_noise(unit_limit))
    return batch


def _store_export(
    state: SellerState, export: Export, batch: Batch, options: IngestionOptions
) -> None:
    is_new_batch = batch.batch_id == export.export_id
    if is_new_batch:
        close_open_batch(state)
        batch.allocation = state.get_settings().allocation
    elif not (batch := state.get_batch(batch.batch_id)).is_open:
        raise LatticeError(ErrorCode.UNAVAILABLE, "the open batch was closed meanwhile; retry")
    batch.stop_index = export.stop_index
    state.put_document(batch, batch.batch_id)
    state.put_document(export, export.export_id)
    state.delete_document(SketchSelection, batch.batch_id)
    if is_new_batch and not options.is_never_released:
        Accountant(state).inherit_lost_spending(batch.batch_id)


def _select_patient_limit(match: FileMatch, options: IngestionOptions) -> int | None:
    """Return the file's `max_records_per_patient`, or None if it has no patients."""
    batches, has_patients = match.store.state.get_all(Batch), match.patient_keys.any()
    limits = [batch.max_records_per_patient for batch in batches if not batch.is_withdrawn]
    latest_limit = next(filter(None, reversed(limits)), None)
    if has_patients and options.has_no_patients:
        raise build_refusal("--without-patients was given, but the file has patients")
    if not has_patients and options.max_records_per_patient:
        raise build_refusal(
            "--max-records-per-patient needs a patient column: name it with --patient-column"
        )
    needs_patients = not options.uses_feature_hashes or match.index.metadata["patient"].any()
    if needs_patients and match.is_new.any() and not (has_patients or options.has_no_patients):
        raise build_refusal(
            "the file has no patient column: name it with --patient-column, or pass "
            "--without-patients if each record is the only one of its patient"
        )
    limit = options.max_records_per_patient or latest_limit or DEFAULT_MAX_RECORDS_PER_PATIENT
    return limit if has_patients else None


def _require_declared_identities(
    match: FileMatch, source: SourceFile, options: IngestionOptions
) -> None:
    """Refuse a file that contradicts a stored record, or may have one under another ID."""
    index = match.index
    match.require_consistent_repeats()
    match.require_stored_features(accepts_duplicates=True)
    match.require_stored_labels()
    features = similarity.find_similar_features(match, match.is_new)
    if options.uses_feature_hashes:  # Its first file and its plain files may have similar rows.
        is_unknown = ~find_known_keys(index, "record_id", features.other_keys)
        features.other_keys[is_unknown & (~match.has_record_id | (len(index.metadata) == 0))] = 0
    patients = similarity.find_similar_patients(match, match.is_first)
    conflicts = [
        similarity.find_similar_spellings(match, "record_id", match.is_new),
        features,
        *patients,
        similarity.find_patients_of_copies(match, features, patients, options.similarity),
    ]
    read_ids = partial(source.read_ids, match.store.schema)
    similarity.require_no_conflicts(match, conflicts, options.similarity, read_ids)
    match.require_stored_patients((match.patient_keys != NO_PATIENT) | options.has_no_patients)
    if options.uses_feature_hashes or options.has_only_new_records or not match.is_new.any():
        return
    # An erased record's file may be gone, so it counts only until a later file has been added.
    known = index.identities[index.is_stored] if index.is_stored.any() else index.list_identities()
    if count := index.find_unnamed_records(known["record"]).sum():
        raise build_refusal(
            f"{count} stored records have no ID, so the file may repeat "
            "them. Run `lattice seller assign-ids` on their files with a record_id column, or "
            "pass --only-new-records if this file has none of those images"
        )


def _build_report(match: FileMatch, options: IngestionOptions) -> FileReport:
    schema, has_patients = match.store.schema, match.patient_keys.any()
    has_lost_batches = match.store.state.get_document(LostSpending) is not None
    if options.is_never_released and not has_lost_batches:
        raise build_refusal("--never-released applies only after a restore lost a batch")
    class_counts = np.bincount(match.records.labels[match.is_new], minlength=schema.class_count)
    report = FileReport(
        row_count=len(match.is_new),
        record_count=int(match.is_new.sum()),
        known_count=int(match.is_stored.sum()),
        duplicate_count=int((~match.is_first).sum()),
        erased_count=int(match.is_erased.sum()),
        privacy_unit="patient" if has_patients else "record",
        class_counts=dict(zip(schema.class_names, class_counts.tolist(), strict=True)),
        inherits_spending=has_lost_batches and not options.is_never_released,
    )
    if report.record_count and not (has_patients or options.has_no_patients):
        report.warnings.append(
            "found no patient column, so the ceiling holds for each record and not for each patient"
        )
    return report


def _check_row_sizes(
    match: FileMatch, source: SourceFile, export: Export, earlier_scalings: FloatArray
) -> list[str]:
    """Refuse new extreme rows, measure `export`, and return a warning about stored ones."""
    schema, exports = match.store.schema, match.store.state.get_all(Export)
    sizes = measure_row_sizes(source, schema, match.records, earlier_scalings)
    extreme_rows.require_ordinary_rows(sizes.distances, match.is_new, exports)
    if export.record_count:
        extreme_rows.record_export_scale(export, sizes, match.is_new)
    row_count = int(match.index.is_stored.sum()) + export.record_count
    for extreme in extreme_rows.find_extreme_exports(
        exports, export.magnitude, schema.transform, row_count
    ):
        raise build_file_error(
            f"batch {extreme.export_id} ({extreme.source}) has a far larger scale than this file "
            "and the reference set, as from another preprocessing. Quotes cannot predict training "
            "on both: first run `replace-features` or `discard-batch` for that batch, or pass "
            "--clip-extreme-rows to list all rows scaled down"
        )
    if description := extreme_rows.describe_extreme_rows(sizes.distances, match.is_stored):
        return [f"{description}. They are stored scaled down; `erase --records` removes them"]
    return []


def _validate_size(match: FileMatch, report: FileReport, batch: Batch) -> None:
    if not report.record_count:
        raise LatticeError(
            ErrorCode.EMPTY_DATASET,
            f"the file adds nothing: {report.known_count} rows are in earlier batches, and "
            f"{report.erased_count} were erased" + "".join(f". {x}" for x in report.warnings),
        )
    batch_ids = Accountant(match.store.state).list_used_batch_ids() | {batch.batch_id}
    for name, count, limit in (
        ("records", int(match.index.is_stored.sum()) + report.record_count, MAX_ROW_COUNT),
        ("batches", len(batch_ids), MAX_BATCH_COUNT),
    ):
        if count > limit:
            raise LatticeError(
                ErrorCode.LIMIT_EXCEEDED,
                f"a node may hold {limit} {name}, and would have {count} with this file",
            )


def _append_entries(match: FileMatch, export: Export) -> list[str]:
    """Add the new records to the index, each on its patient's budget, and return any warning."""
    index, records, is_new = match.index, match.records, match.is_new
    metadata = np.zeros(export.record_count, METADATA_DTYPE)
    metadata["label"], metadata["patient"] = records.labels[is_new], match.patient_keys[is_new]
    metadata["budget_batch_id"] = export.batch_id
    first_rows = find_first_indices(metadata["patient"], index.metadata["patient"])
    is_returning = (first_rows >= 0) & (metadata["patient"] != NO_PATIENT)
    budget_ids = index.metadata["budget_batch_id"][first_rows[is_returning]]
    metadata["budget_batch_id"][is_returning] = budget_ids
    index.metadata = np.concatenate([index.metadata, metadata])
    index.identities = np.concatenate([index.identities, records.identities[is_new]])
    for role, ids in records.ids.items():
        index.add_ids(role, ids[is_new & (ids["normalized"] != 0)])
    paying_ids = [x.batch_id for x in match.store.state.get_all(Batch) if not x.is_withdrawn]
    if count := np.isin(budget_ids, paying_ids, invert=True).sum():
        return [f"{count} records are left out, because their patients' budgets were withdrawn"]
    return []
