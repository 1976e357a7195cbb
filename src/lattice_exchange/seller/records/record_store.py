"""The only copy of a node's records: two files, of which a batch is a range of rows.

A segment stores an order of these rows instead of a second copy. The `RecordIndex` is replaced as
a whole: a writer stores its next generation, and commits it together with its documents.
"""

import dataclasses
import os
import shutil
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import Any, Literal

import numpy as np
from numpy.typing import NDArray

from lattice_exchange.datasets.schema import Schema
from lattice_exchange.protocol.arrays import IntArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.files import sync_path
from lattice_exchange.protocol.formats import decode_record
from lattice_exchange.protocol.schema_versions import FIRST_SCHEMA_VERSION
from lattice_exchange.seller.records.record_index import NO_LABEL, Entries, RecordIndex
from lattice_exchange.seller.state.database import RESTORE_ADVICE, SellerState
from lattice_exchange.seller.state.documents import Batch
from lattice_exchange.seller.state.segment_files import destroy_tail

ROWS_FILE = "rows.bin"
FULL_WIDTH_FILE = "full_width_rows.bin"
_REPLACEMENTS_FILE = "replacements.bin"
_OVERWRITE_BLOCK_ROW_COUNT = 4_096

Rows = NDArray[np.int8]
FullWidthRows = NDArray[np.float16]
Mode = Literal["r", "r+"]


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
    path = state.get_schema_file(schema_hash)
    path = path if path.exists() else state.schema_file
    schema = decode_record(path.read_bytes(), Schema)
    if schema.hash != schema_hash:
        raise LatticeError(ErrorCode.INVALID_FILE, f"{path} is not {schema_hash}")
    return schema


class RecordStore:
    """Memory-mapped access to the rows of all batches. Writers hold the writer lock.

    Args:
        has_prefix: Whether a first schema's files are named like a later one's. See `Settings`.
    """

    def __init__(self, state: SellerState, schema: Schema, *, has_prefix: bool = False) -> None:
        self.state = state
        self.schema = schema
        self.directory = state.directory / "records"
        if prefixed_hash := state.get_settings().prefixed_schema_hash:
            has_prefix |= prefixed_hash == schema.hash
        has_prefix |= schema.version != FIRST_SCHEMA_VERSION
        self.file_prefix = f"schema-{schema.hash}-" if has_prefix else ""
        full_width = schema.input_width if schema.transform.has_dropped_columns else 0
        self._layouts: dict[str, tuple[np.dtype[Any], int]] = {
            ROWS_FILE: (np.dtype("i1"), schema.dimension),
            FULL_WIDTH_FILE: (np.dtype("<f2"), full_width),
        }
        forms = [(name, dtype, (width,)) for name, (dtype, width) in self._layouts.items()]
        self._replacement_dtype = np.dtype([("row_index", "<i8"), *forms])

    def count_rows(self) -> int:
        """Return the number of rows in stored batches, including erased ones."""
        return max((batch.stop_index for batch in self.state.get_all(Batch)), default=0)

    def map_rows(self) -> Rows:
        """Return the quantized rows, of shape (row_count, dimension), read-only."""
        return self._map_file(ROWS_FILE, self.count_rows(), "r")

    def map_full_width_rows(self) -> FullWidthRows:
        """Return each row's `encode_full_width_rows` form, read-only.

        There are no columns if the transform drops none. A row is zero if its record was erased,
        or was stored in format 1 and has not been added again.
        """
        return self._map_file(FULL_WIDTH_FILE, self.count_rows(), "r")

    def map_index(self) -> RecordIndex:
        """Return the current index. Changes to its arrays stay in memory."""
        with self.state.open_transaction():  # No writer can replace the generation meanwhile.
            generation = self.state.get_store_version().generation
            if generation == 0:
                return RecordIndex()
            paths = self._list_index_paths(generation).values()
            return RecordIndex(*map(_map_array, paths))

    def has_backup_files(self) -> bool:
        """Return whether the files of an older backup were copied beside a newer database.

        Otherwise an earlier index remains only until a pending step ends, or after an `add`.
        """
        with self.state.open_transaction():
            version = self.state.get_store_version()
            for directory in self.directory.glob("index-*") if not version.pending_step else ():
                suffix = directory.name.removeprefix("index-")
                if suffix.isdecimal() and int(suffix) < version.generation:
                    with suppress(FileNotFoundError):  # Its writer is deleting it.
                        earlier, current = (
                            _map_array(directory / "metadata.npy"),
                            self.map_metadata(),
                        )
                        is_extended = len(earlier) < max(len(current), 1)
                        if not (is_extended and np.array_equal(earlier, current[: len(earlier)])):
                            return True
        return False

    def map_metadata(self) -> Entries:
        """Return `RecordIndex.metadata`."""
        return self.map_index().metadata

    def select_labels(
        self,
        batch_ids: Iterable[int],
        budget_batch_ids: Iterable[int] | None = None,
        stop_index: int | None = None,
    ) -> NDArray[np.int16]:
        """Return each row's class index, or `NO_LABEL` if it is not selected.

        Args:
            batch_ids: The batches that store the selected records.
            budget_batch_ids: The batches that pay for them. Defaults to `batch_ids`.
            stop_index: No row from this index on is selected.
        """
        batch_ids = list(batch_ids)
        metadata = self.map_metadata()
        labels = np.full(len(metadata), NO_LABEL, np.int16)
        for batch in map(self.state.get_batch, batch_ids):
            labels[batch.row_range] = metadata["label"][batch.row_range]
        paying_ids = batch_ids if budget_batch_ids is None else list(budget_batch_ids)
        labels[~np.isin(metadata["budget_batch_id"], paying_ids)] = NO_LABEL
        if stop_index is not None:
            labels[stop_index:] = NO_LABEL
        return labels

    def write_index(self, index: RecordIndex) -> int:
        """Durably store `index`, and return the generation for a `StoreVersion` to commit."""
        generation = self.state.get_store_version().generation + 1
        for name, path in self._list_index_paths(generation).items():
            path.parent.mkdir(exist_ok=True, mode=0o700)
            path.touch(mode=0o600)
            _write_array(path, getattr(index, name))
            sync_path(path)
        for directory in (path.parent, self.directory, self.state.directory):
            sync_path(directory)
        return generation

    def create_row_files(self) -> None:
        """Durably create this schema's files, with a row of zeros for each stored row."""
        for name in self._layouts:
            self._get_path(name).touch(mode=0o600)
            self.write_rows(name, self.count_rows(), ())
        sync_path(self.directory)

    def write_rows(
        self, name: str, row_count: int, blocks: Iterable[tuple[IntArray, NDArray[Any]]]
    ) -> None:
        """Extend the file `name` to `row_count` rows, and durably store `(indices, rows)` pairs."""
        path, row_bytes = self._get_path(name), self._measure_file(name, 1)
        os.truncate(path, row_count * row_bytes)
        with path.open("r+b") as file:  # On a full disk, a write to a mapping would be SIGBUS.
            for indices, rows in blocks:
                run_starts = np.flatnonzero(np.diff(indices, prepend=-2) != 1)
                for start, run in zip(run_starts, np.split(rows, run_starts)[1:], strict=True):
                    file.seek(int(indices[start]) * row_bytes)
                    file.write(run.tobytes())
        sync_path(path)

    def stage_replacements(self, blocks: Iterable[tuple[IntArray, Rows, FullWidthRows]]) -> None:
        """Durably store new features for the indexed rows, which the next commit puts in force."""
        path = self.directory / _REPLACEMENTS_FILE
        path.touch(mode=0o600)
        with path.open("wb") as file:
            for indices, *forms in blocks:
                entries = np.zeros(len(indices), self._replacement_dtype)
                entries["row_index"] = indices
                entries[ROWS_FILE], entries[FULL_WIDTH_FILE] = forms
                file.write(entries.tobytes())
        sync_path(path)
        sync_path(self.directory)

    def map_replacements(self) -> Entries:
        """Return the entries of `stage_replacements`. They are valid while a step is pending."""
        path = self.directory / _REPLACEMENTS_FILE
        if not path.exists():
            return np.empty(0, self._replacement_dtype)
        return np.asarray(np.memmap(path, self._replacement_dtype, "r"))

    def overwrite_replaced_rows(self) -> None:
        """Durably copy the staged replacements into their rows."""
        if len(entries := self.map_replacements()):
            blocks = np.array_split(entries, len(entries) // _OVERWRITE_BLOCK_ROW_COUNT + 1)
            for name in self._layouts:
                self.write_rows(
                    name, self.count_rows(), ((x["row_index"], x[name]) for x in blocks)
                )

    def overwrite_erased_rows(self) -> None:
        """Durably replace both forms of each erased record with zeros."""
        erased_indices = np.flatnonzero(self.map_metadata()["label"] == NO_LABEL)
        for name in self._layouts:
            rows = self._map_file(name, self.count_rows(), "r+")
            for start in range(0, len(erased_indices), _OVERWRITE_BLOCK_ROW_COUNT):
                indices = erased_indices[start : start + _OVERWRITE_BLOCK_ROW_COUNT]
                rows[indices[rows[indices].any(axis=1)]] = 0
            sync_path(self._get_path(name))

    def discard_uncommitted_data(self) -> None:
        """Destroy rows after the last batch or of another schema, and the other unused files."""
        row_count = self.count_rows()
        for name in self._layouts:
            path, size_bytes = self._get_path(name), self._measure_file(name, row_count)
            path.touch(mode=0o600)
            if name == ROWS_FILE and path.stat().st_size < size_bytes:
                message = f"{path} has under {row_count} rows; {RESTORE_ADVICE}"
                raise LatticeError(ErrorCode.INVALID_FILE, message)
            if path.stat().st_size != size_bytes:
                destroy_tail(path, size_bytes)
        patterns = (*self._layouts, "schema-*.bin")
        row_files = {path for pattern in patterns for path in self.directory.glob(pattern)}
        for path in row_files - set(map(self._get_path, self._layouts)):
            destroy_tail(path, 0)
            path.unlink()
            sync_path(self.directory)
        current = self._get_index_directory(self.state.get_store_version().generation)
        for directory in set(self.directory.glob("index-*")) - {current}:
            shutil.rmtree(directory)
            sync_path(self.directory)
        path = self.directory / _REPLACEMENTS_FILE
        if path.exists() and self.state.get_store_version().pending_step is None:
            destroy_tail(path, 0)
            path.unlink()
            sync_path(self.directory)

    def _get_path(self, name: str) -> Path:
        return self.directory / f"{self.file_prefix}{name}"

    def _get_index_directory(self, generation: int) -> Path:
        return self.directory / f"index-{generation}"

    def _list_index_paths(self, generation: int) -> dict[str, Path]:
        names = (field.name for field in dataclasses.fields(RecordIndex))
        return {name: self._get_index_directory(generation) / f"{name}.npy" for name in names}

    def _measure_file(self, name: str, row_count: int) -> int:
        dtype, width = self._layouts[name]
        return row_count * width * dtype.itemsize

    def _map_file(self, name: str, row_count: int, mode: Mode) -> NDArray[Any]:
        dtype, width = self._layouts[name]
        if row_count * width == 0:
            return np.empty((row_count, width), dtype)
        return np.asarray(np.memmap(self._get_path(name), dtype, mode, shape=(row_count, width)))


def _map_array(path: Path) -> NDArray[Any]:
    try:
        return np.asarray(np.load(path, mmap_mode="c"))
    except (ValueError, EOFError):
        raise LatticeError(ErrorCode.INVALID_FILE, f"{path} is damaged; {RESTORE_ADVICE}") from None


def _write_array(path: Path, array: NDArray[Any]) -> None:
    """Write an NPY file. `np.save` reports no error if only its last, buffered write fails."""
    array = np.ascontiguousarray(array)
    with path.open("wb") as file:
        np.lib.format.write_array_header_1_0(file, np.lib.format.header_data_from_array_1_0(array))
        file.write(array.reshape(-1).view(np.uint8).data)
