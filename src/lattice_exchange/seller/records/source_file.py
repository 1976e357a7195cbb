"""Reads a clinic's labelled feature file into table rows and identities."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import TYPE_CHECKING

import numpy as np
from numpy.typing import NDArray

from lattice_exchange.audit.parameters import MAX_ROW_COUNT
from lattice_exchange.datasets.columns import format_names, normalize_name
from lattice_exchange.datasets.encoder_ids import require_encoder
from lattice_exchange.datasets.feature_order import align_features
from lattice_exchange.datasets.labels import encode_labels
from lattice_exchange.datasets.reader import stream_table
from lattice_exchange.datasets.schema import Schema
from lattice_exchange.datasets.table import ColumnNames, Role, Table, build_file_error
from lattice_exchange.protocol.arrays import BoolArray, FloatArray, IntArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.seller.records.extreme_rows import FeatureSummary, RowSizes
from lattice_exchange.seller.records.fingerprints import fingerprint_records
from lattice_exchange.seller.records.identifiers import (
    hash_ids,
    hash_role_ids,
    restore_scaled_ids,
)
from lattice_exchange.seller.records.keys import Keys
from lattice_exchange.seller.records.projection import ExactProjection
from lattice_exchange.seller.records.record_index import (
    ID_DTYPE,
    ID_ROLES,
    IDENTITY_DTYPE,
    TOKEN_COUNT,
    Entries,
    IdRole,
    RecordIndex,
)
from lattice_exchange.seller.records.record_store import (
    FULL_WIDTH_FILE,
    ROWS_FILE,
    FullWidthRows,
    RecordStore,
    Rows,
)
from lattice_exchange.seller.records.tokens import TokenHasher, update_token_scalings

if TYPE_CHECKING:
    from lattice_exchange.datasets.sheets import Sheet

RECORD_ID_COLUMN = "record_id"
# Repeated and erased records are skipped, so a file may exceed a table's limit.
MAX_FILE_ROW_COUNT = 4 * MAX_ROW_COUNT
_WRITE_BLOCK_ROW_COUNT = 65_536
# A clinic stores no group or site.
_IGNORED_ROLES: tuple[Role, ...] = ("group", "site")


@dataclass(frozen=True)
class SourceFile:
    """A labelled feature file and how to read it.

    Attributes:
        report_progress: Receives the completed and the total amount of the file.
    """

    path: Path
    columns: ColumnNames = ColumnNames()  # noqa: RUF009 (immutable)
    report_progress: Callable[[int, int], None] | None = None

    def read_blocks(self, schema: Schema) -> Iterator[Table]:
        """Yield the file's blocks, with their features in the order of `schema`."""
        columns = replace(self.columns, ignored_roles=_IGNORED_ROLES)
        if columns.record is None and normalize_name(columns.patient or "") != RECORD_ID_COLUMN:
            columns = replace(columns, record=RECORD_ID_COLUMN, optional_roles=("record",))
        for block in stream_table(
            self.path,
            columns=columns,
            expected_width=schema.input_width,
            report_progress=self.report_progress,
        ):
            if block.first_row_index + len(block.features) > MAX_FILE_ROW_COUNT:
                raise LatticeError(
                    ErrorCode.LIMIT_EXCEEDED, f"a file may have at most {MAX_FILE_ROW_COUNT} rows"
                )
            yield align_features(block, schema.input_width, schema.feature_names)

    def read_sheet(self, schema: Schema) -> "Sheet | None":
        """Return the file's IDs and labels if it has no features, or else None."""
        from lattice_exchange.datasets.sheets import Sheet, is_sheet

        names = (*ID_ROLES, "label")
        if not is_sheet(self.path, names, self.columns, schema.input_width):
            return None
        sheet = Sheet(self.path, names, replace(self.columns, ignored_roles=_IGNORED_ROLES))
        if sheet.other_names:  # A column such as "new_label" or "withdrawn" may change the meaning.
            raise build_file_error(
                f"{self.path} has no features, and its columns {format_names(sheet.other_names)} "
                "have no role: name each with --record-column, --patient-column, --label-column "
                "or --exclude-column"
            )
        return sheet

    def read_ids(self, schema: Schema, role: IdRole) -> list[str]:
        """Return each row's ID of `role`, or nothing if the file has no such column."""
        columns = (
            x.record_ids if role == "record_id" else x.patients for x in self.read_blocks(schema)
        )
        return [str(value) for column in columns if column is not None for value in column.tolist()]


@dataclass(frozen=True)
class FileRecords:
    """The table row, class index and `IDENTITY_DTYPE` entry of each row of a file.

    Attributes:
        ids: Each row's `ID_DTYPE` entry for each role, which is zero if the row has no such ID.
        other_tokens: The tokens under each of the node's scalings but the file's own.
        summary: Empty if the labels were not read.
    """

    rows: Rows
    labels: NDArray[np.int16]
    identities: Entries
    ids: dict[IdRole, Entries]
    other_tokens: list[Keys] = field(default_factory=list)
    summary: FeatureSummary = field(default_factory=FeatureSummary)


def read_records(
    source: SourceFile, store: RecordStore, index: RecordIndex, *, reads_labels: bool = True
) -> FileRecords:
    """Read all of `source`, and make its scaling the first of `index.token_scalings`."""
    schema, key = store.schema, store.state.get_settings().fingerprint_key
    projection, summary = ExactProjection(schema.transform), FeatureSummary()
    row_bytes, label_bytes, identity_bytes, token_bytes = (bytearray() for _ in range(4))
    id_bytes = {role: bytearray() for role in ID_ROLES}
    hashers: list[TokenHasher] = []
    for block in source.read_blocks(schema):
        features, offset = block.features, block.first_row_index
        if not hashers:
            has_tokens = len(index.identities) or len(index.former_identities)
            scalings = index.token_scalings if has_tokens else index.token_scalings[:0]
            index.token_scalings = update_token_scalings(scalings, features)
            hashers = [TokenHasher(key, scaling) for scaling in index.token_scalings]
        if reads_labels:
            require_encoder(block.encoder_hashes, schema.encoder_sha256)
            labels = encode_labels(block.labels, schema.class_names, first_row_index=offset)
            label_bytes += labels.astype(np.int16).tobytes()
            summary.add_block(features, labels)
        row_bytes += projection.quantize_features(features).tobytes()
        identities = np.zeros(len(features), IDENTITY_DTYPE)
        identities["fingerprint"] = fingerprint_records(features, key)
        identities["tokens"], *other_tokens = (x.compute_tokens(features) for x in hashers)
        identities["data_row"] = offset + 1 + np.arange(len(features))
        identity_bytes += identities.tobytes()
        if other_tokens:
            token_bytes += np.stack(other_tokens, axis=1).tobytes()
        for role, column in zip(ID_ROLES, (block.record_ids, block.patients), strict=True):
            ids = (
                np.zeros(len(features), ID_DTYPE)
                if column is None
                else hash_role_ids(column, key, index, role)
            )
            scaled_ids = block.scaled_ids.get("record" if role == "record_id" else "patient")
            if scaled_ids is not None:
                restore_scaled_ids(ids, hash_ids(scaled_ids, key), index.get_ids(role))
            id_bytes[role] += ids.tobytes()
    identities = np.frombuffer(identity_bytes, IDENTITY_DTYPE)
    token_shape = (len(identities), len(hashers[1:]), TOKEN_COUNT)
    return FileRecords(
        np.frombuffer(row_bytes, np.int8).reshape(-1, schema.dimension),
        np.frombuffer(label_bytes, np.int16),
        identities,
        {role: np.frombuffer(data, ID_DTYPE) for role, data in id_bytes.items()},
        list(np.frombuffer(token_bytes, np.uint64).reshape(token_shape).swapaxes(0, 1)),
        summary,
    )


def read_full_width_rows(
    source: SourceFile, schema: Schema, records: FileRecords, is_selected: BoolArray
) -> Iterator[tuple[IntArray, FullWidthRows]]:
    """Yield the indices of the selected rows with their full-width form, block by block.

    The file is read again, so that no skipped or erased record is ever written to disk.
    """
    if not (schema.transform.has_dropped_columns and is_selected.any()):
        indices = np.flatnonzero(is_selected)
        yield indices, np.empty((len(indices), 0), np.float16)
        return
    for span, features in _read_features_again(source, schema, records):
        indices = span.start + np.flatnonzero(is_selected[span])
        yield indices, schema.transform.encode_full_width_rows(features[is_selected[span]])


def write_file_rows(
    store: RecordStore,
    source: SourceFile,
    records: FileRecords,
    is_selected: BoolArray,
    row_indices: IntArray,
) -> None:
    """Durably store both forms of each selected row of the file, at its entry of `row_indices`."""
    indices = np.flatnonzero(is_selected)
    row_count = max(store.count_rows(), int(row_indices[indices].max(initial=-1)) + 1)
    blocks = np.array_split(indices, len(indices) // _WRITE_BLOCK_ROW_COUNT + 1)
    for name, rows in (
        (ROWS_FILE, ((block, records.rows[block]) for block in blocks)),
        (FULL_WIDTH_FILE, read_full_width_rows(source, store.schema, records, is_selected)),
    ):
        store.write_rows(name, row_count, ((row_indices[i], x) for i, x in rows))


def measure_row_sizes(
    source: SourceFile, schema: Schema, records: FileRecords, earlier_scalings: FloatArray
) -> RowSizes:
    """Return `FeatureSummary.measure_distances` of the file that gave `records`."""
    blocks = _read_features_again(replace(source, report_progress=None), schema, records)
    labelled_blocks = ((features, records.labels[span]) for span, features in blocks)
    return records.summary.measure_distances(labelled_blocks, schema.transform, earlier_scalings)


def _read_features_again(
    source: SourceFile, schema: Schema, records: FileRecords
) -> Iterator[tuple[slice, FloatArray]]:
    projection, read_count = ExactProjection(schema.transform), 0
    for block in source.read_blocks(schema):
        span = slice(read_count, read_count + len(block.features))
        if span.stop > len(records.rows) or not np.array_equal(
            projection.quantize_features(block.features[[0, -1]]), records.rows[span][[0, -1]]
        ):
            break
        yield span, block.features
        read_count = span.stop
    else:
        if read_count == len(records.rows):
            return
    raise build_file_error(f"{source.path} changed while it was read")
