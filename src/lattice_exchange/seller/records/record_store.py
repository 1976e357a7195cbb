"""The only copy of a node's records: two append-only files, of which a batch is a range of rows.

A commitment stores an order of these rows instead of a second copy. Dropping or erasing a record
overwrites its row with zeros and keeps its fingerprints, so it cannot return with a new budget.
"""

import os
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, Literal

import numpy as np
from filelock import FileLock
from numpy.typing import NDArray

from lattice_exchange.datasets.schema import Schema
from lattice_exchange.protocol.arrays import IntArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.files import sync_path
from lattice_exchange.protocol.formats import decode_record
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import Batch

ROWS_FILE = "rows.bin"
FULL_WIDTH_FILE = "full_width_rows.bin"
METADATA_FILE = "metadata.bin"
METADATA_DTYPE = np.dtype([("label", "i1"), ("fingerprint", "<u8"), ("patient", "<u8")])
NO_LABEL = -1
NO_PATIENT = 0

Rows = NDArray[np.int8]
Metadata = NDArray[np.void]


def load_schema(state: SellerState) -> Schema:
    """Return the schema that the node received from the exchange.

    Raises:
        LatticeError: The node has no schema, or the schema does not have its announced hash.
    """
    schema_hash = state.get_settings().schema_hash
    if schema_hash is None:
        raise LatticeError(
            ErrorCode.UNAVAILABLE, "the node has no schema yet; start it with `lattice seller run`"
        )
    schema = decode_record(state.schema_file.read_bytes(), Schema)
    if schema.hash != schema_hash:
        raise LatticeError(ErrorCode.INVALID_FILE, f"{state.schema_file} is not {schema_hash}")
    return schema


class RecordStore:
    """Memory-mapped access to the rows of all batches."""

    def __init__(self, state: SellerState, schema: Schema) -> None:
        self._state = state
        self._dimension = schema.dimension
        self._full_width = schema.input_width if schema.transform.has_dropped_columns else 0
        self._directory = state.directory / "records"

    def get_lock(self) -> FileLock:
        """Return the lock that a writer holds."""
        self._directory.mkdir(exist_ok=True, mode=0o700)
        return FileLock(self._directory / "writer.lock")

    def count_rows(self) -> int:
        """Return the number of rows in stored batches, including dropped and erased ones."""
        return max((batch.stop_index for batch in self._state.get_all(Batch)), default=0)

    def map_rows(self) -> Rows:
        """Return the quantized rows, of shape (row_count, dimension), read-only."""
        return self._map_file(ROWS_FILE, np.int8, (self.count_rows(), self._dimension), "r")

    def map_full_width_rows(self) -> NDArray[np.float16]:
        """Return each row's `encode_full_width_rows` form, read-only.

        There are no columns if the transform drops none. A row is zero if its record was erased,
        or was stored in format 1 and has not been added again.
        """
        return self._map_file(FULL_WIDTH_FILE, "<f2", (self.count_rows(), self._full_width), "r")

    def map_metadata(self) -> Metadata:
        """Return one `METADATA_DTYPE` entry per row, read-only."""
        return self._map_file(METADATA_FILE, METADATA_DTYPE, (self.count_rows(),), "r")

    def select_labels(self, batch_ids: Iterable[int]) -> NDArray[np.int8]:
        """Return each row's class index, or `NO_LABEL` if it is not a record of `batch_ids`."""
        stored_labels = self.map_metadata()["label"]
        labels = np.full(len(stored_labels), NO_LABEL, np.int8)
        for batch in map(self._state.get_batch, batch_ids):
            span = slice(batch.start_index, batch.stop_index)
            labels[span] = stored_labels[span]
        return labels

    @contextmanager
    def open_tail(self) -> Iterator["TailWriter"]:
        """Yield a writer of rows after the stored batches. Unless a batch claims them, they go."""
        with self.get_lock():
            self.truncate_files()
            try:
                yield TailWriter(self._directory)
            finally:
                self.truncate_files()

    def erase_rows(self, indices: IntArray, row_count: int) -> None:
        """Durably overwrite `indices`, which are among the files' first `row_count` rows."""
        # Rows go first: a record that still has a label is found again by a repeated erasure.
        self._map_file(ROWS_FILE, np.int8, (row_count, self._dimension), "r+")[indices] = 0
        sync_path(self._directory / ROWS_FILE)
        self._map_file(FULL_WIDTH_FILE, "<f2", (row_count, self._full_width), "r+")[indices] = 0
        sync_path(self._directory / FULL_WIDTH_FILE)
        metadata = self._map_file(METADATA_FILE, METADATA_DTYPE, (row_count,), "r+")
        metadata["label"][indices] = NO_LABEL
        sync_path(self._directory / METADATA_FILE)
        sync_path(self._directory)

    def truncate_files(self) -> None:
        """Discard rows after the last batch. The caller holds the lock."""
        row_count = self.count_rows()
        for name, size in ((ROWS_FILE, self._dimension), (METADATA_FILE, METADATA_DTYPE.itemsize)):
            path = self._directory / name
            path.touch(mode=0o600)
            if path.stat().st_size < row_count * size:
                raise LatticeError(ErrorCode.INVALID_FILE, f"{path} has under {row_count} rows")
            with path.open("r+b") as file:
                file.truncate(row_count * size)
        (self._directory / FULL_WIDTH_FILE).touch(mode=0o600)
        os.truncate(self._directory / FULL_WIDTH_FILE, 2 * row_count * self._full_width)

    def _map_file(
        self, name: str, dtype: Any, shape: tuple[int, ...], mode: Literal["r", "r+"]
    ) -> NDArray[Any]:
        if 0 in shape:
            return np.empty(shape, dtype)
        return np.asarray(np.memmap(self._directory / name, dtype, mode, shape=shape))


class TailWriter:
    """Appends blocks to both files. They are durable after `RecordStore.erase_rows`."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory

    def append_block(
        self, rows: Rows, full_width_rows: NDArray[np.float16], metadata: Metadata
    ) -> None:
        """Append both forms of some records, and their `metadata`."""
        for name, block in (
            (ROWS_FILE, rows),
            (FULL_WIDTH_FILE, full_width_rows),
            (METADATA_FILE, metadata),
        ):
            with (self._directory / name).open("ab") as file:
                file.write(block.tobytes())


class OrderedRows:
    """The store's rows in a commitment's order, gathered one slice at a time."""

    def __init__(self, rows: Rows, row_indices: IntArray) -> None:
        self._rows = rows
        self._row_indices = row_indices

    @property
    def shape(self) -> tuple[int, int]:
        """(row_count, dimension) of the committed table."""
        return len(self._row_indices), self._rows.shape[1]

    def __getitem__(self, span: slice) -> Rows:
        """Return a range of the committed table. A negative index is a row of zeros."""
        indices = self._row_indices[span]
        block = self._rows.take(indices, axis=0)
        block[indices < 0] = 0
        return block
