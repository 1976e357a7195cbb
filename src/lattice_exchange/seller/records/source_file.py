"""Reads a clinic's labelled feature file into table rows and identities."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from lattice_exchange.audit.parameters import MAX_ROW_COUNT
from lattice_exchange.datasets.columns import normalize_name
from lattice_exchange.datasets.feature_order import align_features
from lattice_exchange.datasets.labels import encode_labels
from lattice_exchange.datasets.reader import stream_table
from lattice_exchange.datasets.schema import Schema
from lattice_exchange.datasets.table import MISSING_CATEGORY, ColumnNames, Table
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.seller.records.fingerprints import fingerprint_ids, fingerprint_records
from lattice_exchange.seller.records.projection import ExactProjection
from lattice_exchange.seller.records.record_index import IDENTITY_DTYPE, Entries, RecordIndex
from lattice_exchange.seller.records.record_store import RecordStore, Rows
from lattice_exchange.seller.records.tokens import TokenHasher, fit_token_scaling

RECORD_ID_COLUMN = "record_id"
# Duplicates and surplus records of a patient are dropped, so a file may exceed a table's limit.
MAX_FILE_ROW_COUNT = 4 * MAX_ROW_COUNT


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
        columns = self.columns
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


@dataclass(frozen=True)
class FileRecords:
    """The table row, class index and `IDENTITY_DTYPE` entry of each row of a file."""

    rows: Rows
    labels: NDArray[np.int8]
    identities: Entries


def read_records(
    source: SourceFile, store: RecordStore, index: RecordIndex, *, reads_labels: bool = True
) -> FileRecords:
    """Read all of `source`. The first file of a node also sets `index.token_scaling`."""
    schema, key = store.schema, store.state.get_settings().fingerprint_key
    projection, hasher = ExactProjection(schema.transform), None
    row_bytes, label_bytes, identity_bytes = bytearray(), bytearray(), bytearray()
    for block in source.read_blocks(schema):
        if index.token_scaling.size == 0:
            index.token_scaling = fit_token_scaling(block.features)
        hasher = hasher or TokenHasher(key, index.token_scaling)
        if reads_labels:
            offset = block.first_row_index
            labels = encode_labels(block.labels, schema.class_names, first_row_index=offset)
            label_bytes += labels.astype(np.int8).tobytes()
        row_bytes += projection.quantize_features(block.features).tobytes()
        identity_bytes += _identify_records(block, hasher, key).tobytes()
    return FileRecords(
        np.frombuffer(row_bytes, np.int8).reshape(-1, schema.dimension),
        np.frombuffer(label_bytes, np.int8),
        np.frombuffer(identity_bytes, IDENTITY_DTYPE),
    )


def _identify_records(block: Table, hasher: TokenHasher, key: bytes) -> Entries:
    identities = np.zeros(len(block.features), IDENTITY_DTYPE)
    identities["fingerprint"] = fingerprint_records(block.features, key)
    identities["tokens"] = hasher.compute_tokens(block.features)
    if block.patients is not None:
        identities["patient"] = fingerprint_ids(block.patients, key)
    if block.record_ids is not None:
        identities["record_id"] = fingerprint_ids(block.record_ids, key)
        if block.record_ids.dtype.kind == "U":
            identities["record_id"] *= block.record_ids != MISSING_CATEGORY
    return identities
