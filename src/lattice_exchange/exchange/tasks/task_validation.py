"""Turns an uploaded task into arrays, or into an error that names the parameter and the cause."""

from collections.abc import Sequence

import numpy as np

from lattice_exchange.datasets.labels import encode_labels, format_label
from lattice_exchange.protocol.api import Dataset, decode_features
from lattice_exchange.protocol.api_quotes import TaskRequest
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError, prefix_errors
from lattice_exchange.valuation.types import TaskData

MAX_GROUP_COUNT = 64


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


def decode_task(
    request: TaskRequest, input_width: int, class_names: Sequence[str]
) -> tuple[TaskData, list[str]]:
    """Return the data of the untrusted `request`, and its subgroup names by group index."""
    train = decode_dataset(request.train, "train", input_width, class_names)
    validation = decode_dataset(request.validation, "validation", input_width, class_names)
    group_indices, group_names = _encode_groups(request.validation)
    data = TaskData(
        *train, *validation, request.model, request.metric, request.weighting, group_indices
    )
    return data, group_names


def _encode_groups(validation: Dataset) -> tuple[IntArray | None, list[str]]:
    if validation.groups is None:
        return None, []
    if len(validation.groups) != len(validation.labels):
        raise LatticeError(
            ErrorCode.INVALID_REQUEST,
            f"validation has {len(validation.labels)} labels and {len(validation.groups)} groups",
        )
    names, indices = np.unique(list(map(format_label, validation.groups)), return_inverse=True)
    if len(names) > MAX_GROUP_COUNT:
        raise LatticeError(
            ErrorCode.LIMIT_EXCEEDED,
            f"validation has {len(names)} groups, at most {MAX_GROUP_COUNT} are allowed",
        )
    return indices, names.tolist()
