"""Reads a labelled table from arrays, a data frame or a file. See docs/reference/files.md."""

import os
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import replace
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from lattice_exchange.datasets import column_checks, limits
from lattice_exchange.datasets.class_lists import ClassList
from lattice_exchange.datasets.feature_order import require_feature_count
from lattice_exchange.datasets.sources.memory_arrays import read_array_blocks, read_mapping_blocks
from lattice_exchange.datasets.sources.numpy_files import read_npy_blocks, read_npz_blocks
from lattice_exchange.datasets.table import (
    ColumnNames,
    RawBlock,
    Role,
    Table,
    build_file_error,
    validate_block,
)
from lattice_exchange.protocol.errors import ErrorCode, LatticeError

_USUAL_COLUMNS = ColumnNames()
_REFUSED_SIGNATURES = {
    b"\x80": "a pickle, which is never loaded because it can run code",
    b"\xd0\xcf\x11\xe0": "an Excel workbook",
    b"\x89HDF": "in HDF5 format",
}


def read_table(
    source: object, *, columns: ColumnNames = _USUAL_COLUMNS, expected_width: int | None = None
) -> Table:
    """Read all of `source` into memory. See `stream_table` for the arguments and errors.

    Without `expected_width`, nothing would reveal a lost feature. So an ignored column that looks
    numeric is refused, and the other ignored columns are logged.
    """
    blocks = []
    value_count = 0
    for block in stream_table(source, columns=columns, expected_width=expected_width):
        value_count += block.features.size
        limits.require_at_most(
            "the feature value count", value_count, limits.MAX_LOADED_VALUE_COUNT
        )
        blocks.append(block)
    if expected_width is None:
        column_checks.require_unambiguous_features(blocks[-1].usage)
        column_checks.log_ignored_columns(blocks[-1].usage)
    return Table(
        features=np.concatenate([block.features for block in blocks]),
        labels=np.concatenate([block.labels for block in blocks]),
        groups=_concatenate_optional([block.groups for block in blocks]),
        patients=_concatenate_optional([block.patients for block in blocks]),
        sites=_concatenate_optional([block.sites for block in blocks]),
        record_ids=_concatenate_optional([block.record_ids for block in blocks]),
        feature_names=blocks[0].feature_names,
        has_text_labels=all(block.has_text_labels for block in blocks),
        encoder_hashes=frozenset().union(*(block.encoder_hashes for block in blocks)),
    )


def stream_table(
    source: object,
    *,
    columns: ColumnNames = _USUAL_COLUMNS,
    expected_width: int | None = None,
    report_progress: Callable[[int, int], None] | None = None,
    keeps_float16: bool = False,
) -> Iterator[Table]:
    """Yield `source` as validated, non-empty blocks of about 8 MiB.

    Args:
        source: The path of an NPZ, NPY, CSV or Parquet file (recognized by content), a data
            frame, `(features, labels)`, `(features, labels, groups)`, a mapping of arrays by name
            or a `Table`.
        columns: Names of the label column and of the optional columns.
        expected_width: The required number of features.
        report_progress: Called after each block with the completed and the total amount.
        keeps_float16: Do not convert float16 features to float32.

    Raises:
        LatticeError: The table is empty, invalid or past a limit, possibly after some blocks
            were yielded. The message contains no record values.
    """
    row_count = 0
    class_lists: Mapping[Role, ClassList] = {}
    try:
        for raw_block in _read_raw_blocks(source, columns):
            if row_count == 0:
                _validate_columns(raw_block, columns, expected_width)
                class_lists = _resolve_class_lists(raw_block.class_lists, source, columns)
            raw_block = replace(raw_block, class_lists=class_lists)
            block = validate_block(
                raw_block, row_count, expected_width, keeps_float16=keeps_float16
            )
            row_count, expected_width = row_count + len(block.labels), block.features.shape[1]
            yield block
            if report_progress is not None:
                report_progress(*raw_block.progress)
    except OSError as error:
        # Arrow reports a corrupt gzip stream with no file name.
        cause = f"{error.filename}: {error.strerror}" if error.filename else f"the file: {error}"
        raise build_file_error(f"cannot read {cause}") from None
    except ModuleNotFoundError as error:
        raise LatticeError(
            ErrorCode.INVALID_REQUEST,
            f"reading this format needs {error.name}: install lattice-exchange[files]",
        ) from None
    if row_count == 0:
        raise LatticeError(ErrorCode.EMPTY_DATASET, "the table has no data rows")


def has_separate_labels(source: object) -> bool:
    """Return whether the labels of `source` are an array without a name."""
    return isinstance(source, tuple | list | Table)


def _validate_columns(block: RawBlock, columns: ColumnNames, expected_width: int | None) -> None:
    if not columns.has_optional_exclusions:
        column_checks.require_excluded_columns(columns.excluded, block.usage.names)
    if expected_width is not None:
        column_checks.require_enough_features(block.usage, block.features.shape[1], expected_width)
        if block.feature_names:
            require_feature_count(block.feature_names, expected_width)


def _resolve_class_lists(
    class_lists: Mapping[Role, ClassList], source: object, columns: ColumnNames
) -> Mapping[Role, ClassList]:
    """Read `source` once more if only all of its labels show whether they are indices."""
    if "label" not in class_lists or not class_lists["label"].is_ambiguous:
        return class_lists
    labels: set[object] = set()
    row_count = 0
    for block in _read_raw_blocks(source, columns):
        labels.update(
            validate_block(replace(block, class_lists={}), row_count, None).labels.tolist()
        )
        row_count += len(block.features)
    return {**class_lists, "label": class_lists["label"].resolve_ambiguity(labels)}


def _read_raw_blocks(source: object, columns: ColumnNames) -> Iterator[RawBlock]:
    if isinstance(source, str | os.PathLike):
        return _read_file_blocks(Path(source).expanduser(), columns)
    if isinstance(source, Table):
        optional = (source.groups, source.patients, source.sites, source.record_ids)
        blocks = read_array_blocks(source.features, source.labels, *optional, columns=columns)
        names, is_untyped = source.feature_names, not source.has_text_labels
        return (
            replace(
                x,
                feature_names=names,
                has_untyped_labels=is_untyped,
                encoder_hashes=source.encoder_hashes,
            )
            for x in blocks
        )
    if isinstance(source, tuple | list) and len(source) in (2, 3):
        return read_array_blocks(*source, columns=columns)
    if isinstance(source, Mapping):
        return read_mapping_blocks(source, columns)
    if hasattr(source, "columns") and hasattr(source, "__arrow_c_stream__"):
        from lattice_exchange.datasets.sources.arrow_sources import read_frame_blocks

        return read_frame_blocks(source, columns)
    raise LatticeError(
        ErrorCode.INVALID_REQUEST,
        f"expected a path, a data frame or (features, labels), got {type(source).__name__}",
    )


def _read_file_blocks(path: Path, columns: ColumnNames) -> Iterator[RawBlock]:
    with path.open("rb") as file:
        signature = file.read(8)
    for prefix, description in _REFUSED_SIGNATURES.items():
        if signature.startswith(prefix):
            raise build_file_error(f"the file is {description}: use NPZ, NPY, CSV or Parquet")
    if not signature:
        return iter(())
    if signature.startswith((b"PK\x03\x04", b"PK\x05\x06")):
        return read_npz_blocks(path, columns)
    if signature.startswith(b"\x93NUMPY"):
        return read_npy_blocks(path, columns)
    # Arrow takes 40 MiB, which an idle seller and a buyer with arrays should not pay.
    from lattice_exchange.datasets.sources.arrow_sources import read_parquet_blocks
    from lattice_exchange.datasets.sources.csv_files import read_csv_blocks

    if signature.startswith(b"PAR1"):
        return read_parquet_blocks(path, columns)
    return (replace(block, has_untyped_labels=True) for block in read_csv_blocks(path, columns))


def _concatenate_optional(arrays: Sequence[NDArray[Any] | None]) -> NDArray[Any] | None:
    present = [array for array in arrays if array is not None]
    return np.concatenate(present) if present else None
