"""Streams a labelled feature file into the record store as one batch."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np

from lattice_exchange.audit.parameters import MAX_ROW_COUNT
from lattice_exchange.datasets.feature_order import align_features
from lattice_exchange.datasets.labels import encode_labels
from lattice_exchange.datasets.reader import stream_table
from lattice_exchange.datasets.schema import Schema
from lattice_exchange.datasets.table import ColumnNames
from lattice_exchange.protocol.arrays import BoolArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.seller_messages import MAX_BATCH_COUNT
from lattice_exchange.seller.records.fingerprints import fingerprint_patients, fingerprint_records
from lattice_exchange.seller.records.projection import ExactProjection
from lattice_exchange.seller.records.record_store import (
    METADATA_DTYPE,
    NO_LABEL,
    NO_PATIENT,
    Metadata,
    RecordStore,
    Rows,
    load_schema,
)
from lattice_exchange.seller.state.accountant import Accountant
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import Batch, LostSpending

DEFAULT_MAX_RECORDS_PER_PATIENT = 2
MAX_RECORDS_PER_PATIENT = 8
# Duplicates and surplus records of a patient are dropped, so a file may exceed a table's limit.
MAX_FILE_ROW_COUNT = 4 * MAX_ROW_COUNT


@dataclass(frozen=True)
class SourceFile:
    """A labelled feature file and how to read it.

    Attributes:
        max_records_per_patient: If the file has a patient column, each patient's first records,
            up to this many, are kept. The noise of a sketch grows in proportion.
        report_progress: Receives the completed and the total amount of the file.
    """

    path: Path
    columns: ColumnNames = ColumnNames()  # noqa: RUF009 (immutable)
    max_records_per_patient: int = DEFAULT_MAX_RECORDS_PER_PATIENT
    report_progress: Callable[[int, int], None] | None = None

    def __post_init__(self) -> None:
        if not 1 <= self.max_records_per_patient <= MAX_RECORDS_PER_PATIENT:
            raise LatticeError(
                ErrorCode.INVALID_REQUEST,
                f"max_records_per_patient must be in [1, {MAX_RECORDS_PER_PATIENT}], "
                f"got {self.max_records_per_patient}",
            )


class FileReport(msgspec.Struct, frozen=True):
    """What ingesting a file keeps and drops. It holds exact counts and stays on the node.

    Attributes:
        record_count: Rows that are kept.
        known_count: Rows whose record or patient is, or was, in an earlier batch.
        duplicate_count: Repetitions of an earlier row of the file.
        surplus_count: Rows beyond `max_records_per_patient`.
        class_counts: Kept rows by class name.
        batch_id: None if the file was only checked.
        inherits_spending: Whether the batch starts with the spending of batches that were lost.
    """

    row_count: int
    record_count: int
    known_count: int
    duplicate_count: int
    surplus_count: int
    privacy_unit: str
    class_counts: dict[str, int]
    batch_id: int | None = None
    inherits_spending: bool = False


def read_blocks(
    source: SourceFile, schema: Schema, key: bytes
) -> Iterator[tuple[Rows, np.typing.NDArray[np.float16], Metadata]]:
    """Yield the table rows, the full-width rows and the metadata of each block of `source`."""
    transform = schema.transform
    projection = ExactProjection(transform)
    for block in stream_table(
        source.path,
        columns=source.columns,
        expected_width=schema.input_width,
        report_progress=source.report_progress,
    ):
        if block.first_row_index + len(block.features) > MAX_FILE_ROW_COUNT:
            raise LatticeError(
                ErrorCode.LIMIT_EXCEEDED, f"a file may have at most {MAX_FILE_ROW_COUNT} rows"
            )
        features = align_features(block, schema.input_width, schema.feature_names).features
        metadata = np.zeros(len(features), METADATA_DTYPE)
        metadata["label"] = encode_labels(
            block.labels, schema.class_names, first_row_index=block.first_row_index
        )
        metadata["fingerprint"] = fingerprint_records(features, key)
        if block.patients is not None:
            metadata["patient"] = fingerprint_patients(block.patients, key)
        full_width_rows = np.empty((len(features), 0), np.float16)
        if transform.has_dropped_columns:
            full_width_rows = transform.encode_full_width_rows(features)
        yield projection.quantize_features(features), full_width_rows, metadata


def check_file(state: SellerState, source: SourceFile) -> FileReport:
    """Return what `ingest_file` would do, or raise what it would raise. Nothing is stored."""
    schema = load_schema(state)
    blocks = read_blocks(source, schema, state.get_settings().fingerprint_key)
    metadata = np.concatenate([block_metadata for *_, block_metadata in blocks])
    stored = RecordStore(state, schema).map_metadata()
    return _select_records(metadata, stored, schema, source.max_records_per_patient)[1]


def ingest_file(
    state: SellerState, source: SourceFile, *, is_never_released: bool = False
) -> FileReport:
    """Store the new records of `source` as a batch. Nothing is released.

    After a restore has lost batches, the node cannot recognize their records. So the new batch
    inherits their spending, unless the clinic states with `is_never_released` that it has none.

    Raises:
        LatticeError: The file is invalid, has no new record, or exceeds a limit. Nothing changes.
    """
    schema = load_schema(state)
    store = RecordStore(state, schema)
    with store.open_tail() as tail:
        batch_id = len(state.get_all(Batch)) + 1
        if batch_id > MAX_BATCH_COUNT:
            raise LatticeError(
                ErrorCode.LIMIT_EXCEEDED, f"a node may have at most {MAX_BATCH_COUNT} batches"
            )
        blocks = []
        for rows, full_width_rows, block in read_blocks(
            source, schema, state.get_settings().fingerprint_key
        ):
            tail.append_block(rows, full_width_rows, block)
            blocks.append(block)
        metadata, stored = np.concatenate(blocks), store.map_metadata()
        is_kept, report = _select_records(metadata, stored, schema, source.max_records_per_patient)
        start_index, stop_index = len(stored), len(stored) + len(metadata)
        store.erase_rows(start_index + np.flatnonzero(~is_kept), stop_index)
        limit = source.max_records_per_patient if report.privacy_unit == "patient" else None
        batch = Batch(
            batch_id, source.path.name, start_index, stop_index, report.record_count, limit
        )
        with state.open_transaction():
            state.put_document(batch, batch_id)
            inherits_spending = (
                not is_never_released and state.get_document(LostSpending) is not None
            )
            if inherits_spending:
                Accountant(state).inherit_lost_spending(batch_id)
    return msgspec.structs.replace(report, batch_id=batch_id, inherits_spending=inherits_spending)


def _select_records(
    metadata: Metadata, stored: Metadata, schema: Schema, max_records_per_patient: int
) -> tuple[BoolArray, FileReport]:
    """Choose the rows to keep. The choice for one privacy unit depends on no other unit."""
    fingerprints, patients = metadata["fingerprint"], metadata["patient"]
    has_patients = bool((patients != NO_PATIENT).any())
    is_new = ~np.isin(fingerprints, stored["fingerprint"])
    if has_patients:
        is_new &= ~np.isin(patients, stored["patient"])
    is_distinct = is_new & (_rank_within_groups(fingerprints ^ patients) == 0)
    is_kept = is_distinct.copy()
    if has_patients:
        is_kept[is_distinct] = _rank_within_groups(patients[is_distinct]) < max_records_per_patient
    class_counts = np.bincount(metadata["label"][is_kept], minlength=schema.class_count)
    report = FileReport(
        row_count=len(metadata),
        record_count=int(is_kept.sum()),
        known_count=int((~is_new).sum()),
        duplicate_count=int((is_new & ~is_distinct).sum()),
        surplus_count=int((is_distinct & ~is_kept).sum()),
        privacy_unit="patient" if has_patients else "record",
        class_counts=dict(zip(schema.class_names, class_counts.tolist(), strict=True)),
    )
    _validate_size(report, int((stored["label"] != NO_LABEL).sum()))
    return is_kept, report


def _rank_within_groups(keys: np.typing.NDArray[np.uint64]) -> np.typing.NDArray[np.intp]:
    """Return, for each entry, the number of earlier entries with the same key."""
    order = np.argsort(keys, kind="stable")
    sorted_keys = keys[order]
    ranks = np.empty_like(order)
    ranks[order] = np.arange(len(keys)) - np.searchsorted(sorted_keys, sorted_keys)
    return ranks


def _validate_size(report: FileReport, stored_record_count: int) -> None:
    if report.record_count == 0:
        raise LatticeError(
            ErrorCode.EMPTY_DATASET,
            f"all {report.row_count} rows belong to records or patients of earlier batches",
        )
    if stored_record_count + report.record_count > MAX_ROW_COUNT:
        raise LatticeError(
            ErrorCode.LIMIT_EXCEEDED,
            f"a node may hold {MAX_ROW_COUNT} records; it has {stored_record_count}, "
            f"and the file adds {report.record_count}",
        )
