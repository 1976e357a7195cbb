"""Turns uploaded rows into arrays, or into an error that names the parameter and the cause."""

from collections.abc import Iterable, Sequence

import numpy as np
from numpy.typing import DTypeLike

from lattice_exchange.datasets.labels import encode_labels
from lattice_exchange.models.half_precision import iterate_blocks
from lattice_exchange.protocol.api import Dataset, decode_features
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.protocol.chunks import ChunkReader, iterate_chunk_values
from lattice_exchange.protocol.errors import ErrorCode, LatticeError, prefix_errors


def decode_dataset(
    dataset: Dataset,
    parameter: str,
    input_width: int,
    class_names: Sequence[str],
    read_chunk: ChunkReader | None = None,
    *,
    keeps_float16: bool = False,
) -> tuple[FloatArray, IntArray]:
    """Return the features and class indices of the untrusted `dataset`."""
    if not dataset.labels:
        raise LatticeError(ErrorCode.EMPTY_DATASET, f"{parameter} has no rows")
    if dataset.width != input_width:
        raise LatticeError(
            ErrorCode.WRONG_WIDTH,
            f"{parameter} has {dataset.width} features a row, expected {input_width}",
        )
    dtype = dataset.get_dtype() if keeps_float16 else np.dtype(np.float32)
    if dataset.chunk_hashes and read_chunk:
        blocks = iterate_chunk_values(dataset, parameter, read_chunk)
        features = _concatenate_values(blocks, dataset.count_values(), dtype).reshape(
            -1, input_width
        )
    else:
        features = decode_features(dataset, parameter, dtype)
    for rows, block in iterate_blocks(features):
        if not (is_finite := np.isfinite(block)).all():
            row_index, column_index = np.unravel_index(is_finite.argmin(), block.shape)
            raise LatticeError(
                ErrorCode.NON_FINITE_VALUE,
                f"{parameter} has a NaN or infinite value in data row "
                f"{rows.start + row_index + 1}, feature {column_index + 1}",
            )
    with prefix_errors(parameter):
        return features, encode_labels(np.array(dataset.labels), class_names)


def _concatenate_values(
    blocks: Iterable[FloatArray], value_count: int, dtype: DTypeLike
) -> FloatArray:
    """Unlike `np.concatenate`, hold one block at a time, because each keeps a file open."""
    values, offset = np.empty(value_count, dtype), 0
    for block in blocks:
        values[offset : offset + len(block)] = block
        offset += len(block)
    return values
