"""Turns uploaded rows into arrays, or into an error that names the parameter and the cause."""

from collections.abc import Sequence

import numpy as np

from lattice_exchange.datasets.labels import encode_labels
from lattice_exchange.protocol.api import Dataset, decode_features
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError, prefix_errors


def decode_dataset(
    dataset: Dataset, parameter: str, input_width: int, class_names: Sequence[str]
) -> tuple[FloatArray, IntArray]:
    """Return the features and class indices of the untrusted `dataset`."""
    if not dataset.labels:
        raise LatticeError(ErrorCode.EMPTY_DATASET, f"{parameter} has no rows")
    if dataset.width != input_width:
        raise LatticeError(
            ErrorCode.WRONG_WIDTH,
            f"{parameter} has {dataset.width} features a row, expected {input_width}",
        )
    features = decode_features(dataset, parameter)
    is_finite = np.isfinite(features)
    if not is_finite.all():
        row_index, column_index = np.unravel_index(np.argmin(is_finite), features.shape)
        raise LatticeError(
            ErrorCode.NON_FINITE_VALUE,
            f"{parameter} has a NaN or infinite value in data row {row_index + 1}, "
            f"feature {column_index + 1}",
        )
    with prefix_errors(parameter):
        return features, encode_labels(np.array(dataset.labels), class_names)
