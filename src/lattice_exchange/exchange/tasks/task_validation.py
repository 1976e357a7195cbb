"""Turns an uploaded task into arrays, or into an error that names the parameter and the cause."""

from collections.abc import Sequence

import numpy as np

from lattice_exchange.datasets.labels import format_label
from lattice_exchange.exchange.market.dataset_decoding import decode_dataset
from lattice_exchange.protocol.api import Dataset
from lattice_exchange.protocol.api_quotes import TaskRequest
from lattice_exchange.protocol.arrays import IntArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.valuation.types import TaskData

MAX_GROUP_COUNT = 64


def decode_task(
    request: TaskRequest, input_width: int, class_names: Sequence[str]
) -> tuple[TaskData, list[str]]:
    """Return the data of the untrusted `request`, and its subgroup names by group index."""
    if request.model.class_weight is not None:
        raise LatticeError(ErrorCode.INVALID_REQUEST, "class_weight is not supported")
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
