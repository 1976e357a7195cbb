"""Turns an uploaded task into arrays, or into an error that names the parameter and the cause."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Self

import numpy as np

from lattice_exchange.datasets.label_groups import resolve_label_groups
from lattice_exchange.datasets.labels import format_label, normalize_label
from lattice_exchange.exchange.market.dataset_decoding import decode_dataset
from lattice_exchange.exchange.market.placeholder_rows import HashedRows, require_no_placeholders
from lattice_exchange.exchange.tasks.current_scores import decode_current_scores
from lattice_exchange.exchange.tasks.row_overlap import require_distinct_rows
from lattice_exchange.protocol.api import Dataset
from lattice_exchange.protocol.api_quotes import TaskRequest
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.protocol.chunks import ChunkReader
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.specs import (
    DETECTION_METRICS,
    BoostingSpec,
    ModelSpec,
    OperatingPoint,
)
from lattice_exchange.valuation.types import TaskData

MAX_GROUP_COUNT = 64
# With fewer positive or negative rows, a gain would reveal a model's individual predictions.
MIN_OUTCOME_ROW_COUNT = 20
# Each leaf of each tree searches all features. This many searches take about a minute.
MAX_SPLIT_SEARCH_COUNT = 25_000_000
# A smaller tree still reads all rows.
_MIN_COUNTED_LEAF_COUNT = 16


@dataclass(frozen=True)
class _TaskLabels:
    """The `names` of a task's classes, and the task class of each label that a row may have."""

    names: Sequence[str]
    accepted_names: Sequence[str]
    task_classes: IntArray
    class_groups: IntArray | None

    @classmethod
    def from_request(cls, request: TaskRequest, class_names: Sequence[str]) -> Self:
        if request.label_groups is None:
            return cls(class_names, class_names, np.arange(len(class_names)), None)
        groups = resolve_label_groups(request.label_groups, class_names)
        indices = {name: index for index, names in enumerate(groups.values()) for name in names}
        class_groups = np.array([indices[name] for name in class_names])
        task_classes = np.concatenate([np.arange(len(groups)), class_groups])
        return cls(list(groups), [*groups, *class_names], task_classes, class_groups)


def decode_task(
    request: TaskRequest,
    input_width: int,
    class_names: Sequence[str],
    read_chunk: ChunkReader | None = None,
) -> tuple[TaskData, list[str]]:
    """Return the data of the untrusted `request`, and its subgroup names by group index.

    Its `model` is the nearest one with a fast estimate. Its features keep their uploaded type.
    """
    labels = _TaskLabels.from_request(request, class_names)

    def decode_rows(dataset: Dataset, parameter: str) -> tuple[FloatArray, IntArray]:
        features, indices = decode_dataset(
            dataset, parameter, input_width, labels.accepted_names, read_chunk, keeps_float16=True
        )
        return features, labels.task_classes[indices]

    train = decode_rows(request.train, "train")
    validation = decode_rows(request.validation, "validation")
    group_indices, group_names = _encode_groups(request.validation)
    data = TaskData(
        *train,
        *validation,
        model=request.model.get_nearest_fast_model(),
        metric=request.metric,
        weighting=request.weighting,
        validation_groups=group_indices,
        class_groups=labels.class_groups,
        operating_point=_decode_operating_point(request, labels.names, validation[1]),
        current_model=decode_current_scores(request, labels.accepted_names, labels.task_classes),
    )
    return data, group_names


def validate_new_task(data: TaskData, model: ModelSpec, schema_class_count: int) -> None:
    """Refuse a task that could be valued, but not as its buyer intends."""
    if model.kind != "mlp" and model.hidden_units != ModelSpec().hidden_units:
        raise LatticeError(
            ErrorCode.INVALID_REQUEST,
            f"hidden_units is {model.hidden_units}, but only the model kind 'mlp' has any",
        )
    if model.boosting:
        groups = data.class_groups
        class_count = schema_class_count if groups is None else int(groups.max()) + 1
        _validate_boosting_size(data, model.boosting, class_count)
    train, validation = map(
        HashedRows.from_features, (data.train_features, data.validation_features)
    )
    require_no_placeholders("train", train, data.train_labels)
    require_no_placeholders("validation", validation, data.validation_labels)
    require_distinct_rows(train, validation)


def _validate_boosting_size(data: TaskData, boosting: BoostingSpec, class_count: int) -> None:
    tree_count = boosting.count_trees(class_count)
    feature_count = data.train_features.shape[1]
    leaf_count = max(boosting.max_leaf_nodes, _MIN_COUNTED_LEAF_COUNT)
    if tree_count * leaf_count * feature_count > MAX_SPLIT_SEARCH_COUNT:
        raise LatticeError(
            ErrorCode.LIMIT_EXCEEDED,
            f"max_iter={boosting.max_iter} gives {tree_count} trees, whose product with "
            f"{leaf_count} leaves (max_leaf_nodes, at least {_MIN_COUNTED_LEAF_COUNT}) and "
            f"{feature_count} features exceeds {MAX_SPLIT_SEARCH_COUNT:,}",
        )


def _decode_operating_point(
    request: TaskRequest, label_names: Sequence[str], validation_labels: IntArray
) -> OperatingPoint | None:
    for name, metrics in {
        "positive_label": DETECTION_METRICS,
        "specificity": ("sensitivity",),
    }.items():
        if (getattr(request, name) is None) == (request.metric in metrics):
            expected = " or ".join(map(repr, metrics))
            raise LatticeError(
                ErrorCode.INVALID_REQUEST,
                f"{name} must be set if and only if metric is {expected}, got "
                f"{name}={getattr(request, name)!r} and metric={request.metric!r}",
            )
    if request.positive_label is None:
        return None
    keys = list(map(normalize_label, label_names))
    if (key := normalize_label(request.positive_label)) not in keys:
        raise LatticeError(
            ErrorCode.UNKNOWN_LABEL,
            f"positive_label must be one of {', '.join(label_names)}, "
            f"got {request.positive_label!r}",
        )
    counts = np.bincount(validation_labels == keys.index(key), minlength=2)
    if counts.min() < MIN_OUTCOME_ROW_COUNT:
        raise LatticeError(
            ErrorCode.INVALID_REQUEST,
            f"validation has {counts[1]} rows with positive_label and {counts[0]} others; "
            f"{request.metric} needs at least {MIN_OUTCOME_ROW_COUNT} of each",
        )
    if request.specificity is None:
        return OperatingPoint(keys.index(key))
    return OperatingPoint(keys.index(key), request.specificity)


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
