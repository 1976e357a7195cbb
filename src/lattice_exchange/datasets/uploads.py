"""The wire form of the tables that the SDK and the console upload. No patient ID is included."""

import io
from collections.abc import Callable, Iterable
from dataclasses import replace
from functools import cache
from typing import Any, TypeAlias

import msgspec
import numpy as np

from lattice_exchange.datasets.class_lists import ClassList
from lattice_exchange.datasets.column_checks import (
    require_enough_features,
    require_excluded_columns,
)
from lattice_exchange.datasets.columns import normalize_name
from lattice_exchange.datasets.encoder_ids import require_encoder
from lattice_exchange.datasets.feature_order import (
    INTEGER_COLUMN_PATTERN,
    align_features,
    find_feature_order,
    find_name_pattern,
)
from lattice_exchange.datasets.labels import normalize_label
from lattice_exchange.datasets.limits import require_at_most, require_validation_size
from lattice_exchange.datasets.name_lists import encode_name_list, has_integer_names
from lattice_exchange.datasets.reader import has_separate_labels, read_table, stream_table
from lattice_exchange.datasets.score_order import list_index_columns, normalize_ids
from lattice_exchange.datasets.table import ROLES, ColumnNames, ColumnUsage, Table
from lattice_exchange.protocol.api import (
    MAX_ROW_COUNT,
    MAX_TASK_BYTES,
    Dataset,
    SchemaInfo,
    encode_dataset,
)
from lattice_exchange.protocol.api_quotes import TaskSpelling
from lattice_exchange.protocol.errors import ErrorCode, LatticeError, prefix_errors

DataSource: TypeAlias = Any
"""Anything that `read_table` accepts."""


def read_task_datasets(
    train: DataSource,
    validation: DataSource,
    get_schema: Callable[[], SchemaInfo],
    label_column: str | None = None,
    group_column: str | None = None,
    excluded_columns: Iterable[str] = (),
    max_value_count: int = MAX_TASK_BYTES // 4,
    *,
    encoding: str | None = None,
    forbids_reordering: bool = False,
    record_class_list: Callable[[str, ClassList], None] | None = None,
) -> tuple[Dataset, Dataset, TaskSpelling]:
    """Read a task's two tables. Only `validation` needs `group_column`, and keeps its groups.

    `label_column` and each of `excluded_columns` must apply to at least one of the tables.
    `get_schema` is called at most once, and only if a table names its features or has other
    columns. Both tables together may have `max_value_count` feature values. Four bytes of text
    count as one. With `forbids_reordering`, the columns must already be in the schema's order.
    `record_class_list` is called with "train" or "validation", and that table's class list.

    Returns:
        The two datasets, and how their sources spell labels and features.
    """
    get_cached_schema = cache(get_schema)
    value_count, has_text_labels, name_pattern = 0, True, ""
    column_names: set[str] = set()
    has_label_column = not (has_separate_labels(train) and has_separate_labels(validation))

    def read_dataset(source: DataSource, columns: ColumnNames, name: str) -> Dataset:
        """Check the limits after each block, because a small file can decode to a huge table."""
        nonlocal value_count, has_text_labels, name_pattern
        features, labels, dtype = io.BytesIO(), [], None
        groups: list[str] = []
        has_groups = name == "validation"
        if has_label_column and has_separate_labels(source):
            columns = replace(columns, label=None)
        for block in stream_table(source, columns=columns, keeps_float16=True):
            if block.first_row_index == 0:
                column_names.update(block.usage.names)
                name_pattern = name_pattern or _describe_columns(block, source, get_cached_schema)
                if record_class_list is not None and block.class_list is not None:
                    record_class_list(name, block.class_list)
            new_labels = block.labels.astype(str).tolist()
            new_groups = (
                [] if block.groups is None or not has_groups else block.groups.astype(str).tolist()
            )
            has_text_labels &= block.has_text_labels
            labels += new_labels
            groups += new_groups
            text_bytes = len("".join(new_labels + new_groups).encode(errors="replace"))
            value_count += block.features.size + text_bytes // 4
            if name == "validation":
                require_validation_size(len(labels), block.features.shape[1])
            require_at_most("the row count", len(labels), MAX_ROW_COUNT)
            require_at_most("the task's feature value count so far", value_count, max_value_count)
            if block.encoder_hashes and (encoder_file := get_cached_schema().encoder_file):
                require_encoder(block.encoder_hashes, encoder_file.sha256)
            if block.feature_names or block.usage.ignored_names:
                schema = get_cached_schema()
                require_enough_features(block.usage, block.features.shape[1], schema.input_width)
                block = align_features(block, schema.input_width, schema.feature_names)
            if forbids_reordering and block.first_row_index == 0:
                _require_schema_order(block.usage, get_cached_schema())
            dtype = dtype or block.features.dtype.newbyteorder("<").str
            features.write(block.features.astype(dtype, "C", "safe", copy=False).data)
        dataset = encode_dataset(block.features[:0], labels, _unify_spellings(groups) or None)
        # `getvalue` does not copy, so the features are in memory once.
        return msgspec.structs.replace(
            dataset,
            features=features.getvalue(),
            dtype="float16" if dtype == "<f2" else msgspec.UNSET,
        )

    columns = _build_column_names(label_column, group_column, excluded_columns)
    # A task has no patients or sites.
    columns = replace(
        columns, has_optional_exclusions=True, ignored_roles=("patient", "site"), encoding=encoding
    )
    with prefix_errors("train"):
        train_columns = replace(
            columns, optional_roles=("group",), ignored_roles=(*columns.ignored_roles, "group")
        )
        train_dataset = read_dataset(train, train_columns, "train")
    with prefix_errors("validation"):
        validation_dataset = read_dataset(validation, columns, "validation")
    require_excluded_columns(columns.excluded, column_names)
    has_train_groups = isinstance(train, tuple | list) and len(train) == 3 and train[2] is not None
    if has_train_groups and validation_dataset.groups is None:
        raise LatticeError(
            ErrorCode.INVALID_REQUEST,
            "train has a third array of groups, but gains by group need it in validation",
        )
    return train_dataset, validation_dataset, TaskSpelling(has_text_labels, name_pattern)


def read_validation_ids(
    validation: DataSource,
    label_column: str | None,
    group_column: str | None,
    excluded_columns: Iterable[str],
    encoding: str | None,
    name: str,
) -> list[str]:
    """Return the normalized IDs in the column `name`, or none if `validation` has no valid ones."""
    columns = replace(
        _build_column_names(label_column, group_column, excluded_columns),
        record=name,
        has_optional_exclusions=True,
        ignored_roles=ROLES,
        encoding=encoding,
    )
    if has_separate_labels(validation):
        columns = replace(columns, label=None)
    if normalize_name(columns.group or "") == normalize_name(name):
        columns = replace(columns, group=None)
    try:
        blocks = stream_table(validation, columns=columns, keeps_float16=True)
        ids = [block.record_ids for block in blocks]
    except LatticeError:
        ids = []
    levels = [
        x for y, x in list_index_columns(validation) if normalize_name(y) == normalize_name(name)
    ]
    arrays = [values for values in ids if values is not None] or levels[:1]
    return [key for values in arrays for key in normalize_ids(values)]


def _describe_columns(
    block: Table, source: DataSource, get_schema: Callable[[], SchemaInfo]
) -> str:
    """Return the `feature_name_pattern` by which a delivered model selects the same columns."""
    names = block.usage.feature_sources
    if len(set(names)) < max(len(names), 2):
        return ""  # An array, or a column of vectors.
    if block.feature_names:
        schema = get_schema()
        require_enough_features(block.usage, len(names), schema.input_width)
        order = find_feature_order(names, schema.input_width, schema.feature_names)
        if (names := tuple(names[index] for index in order)) == tuple(schema.feature_names):
            return ""
    pattern = find_name_pattern(names)
    if _has_column_labels(source, (float, np.floating)):
        # The estimator selects the listed integers, which equal these labels.
        integer_names = [name.removesuffix(".0") for name in names]
        if all(name.endswith(".0") for name in names) and has_integer_names(integer_names):
            return encode_name_list(integer_names, has_integers=True)
    if _has_column_labels(source, (int, np.integer)) and has_integer_names(names):
        is_default = pattern == "{0}"
        return INTEGER_COLUMN_PATTERN if is_default else encode_name_list(names, has_integers=True)
    return pattern or encode_name_list(names, has_integers=False)


def _has_column_labels(source: DataSource, types: tuple[type, ...]) -> bool:
    frame = source[0] if isinstance(source, tuple | list) else source
    return any(isinstance(label, types) for label in getattr(frame, "columns", ()))


def read_reference_dataset(
    reference: DataSource,
    excluded_columns: Iterable[str] = (),
    label_column: str | None = None,
    encoder_sha256: str | None = None,
    encoding: str | None = None,
) -> tuple[Dataset, tuple[str, ...]]:
    """Return a market's reference set, and the names of its features if it has any."""
    with prefix_errors("reference"):
        columns = _build_column_names(label_column, None, excluded_columns)
        table = read_table(reference, columns=replace(columns, encoding=encoding))
        require_encoder(table.encoder_hashes, encoder_sha256)
        return encode_dataset(table.features, table.labels), table.feature_names


def _require_schema_order(usage: ColumnUsage, schema: SchemaInfo) -> None:
    sources = set(usage.feature_sources)
    names = [name for name in usage.names if name in sources]
    if len(names) != schema.input_width or len(names) == 1:
        return  # An array, or a column of vectors.
    if find_feature_order(names, len(names), schema.feature_names) != list(range(len(names))):
        raise LatticeError(
            ErrorCode.INVALID_REQUEST,
            "the columns are not in the schema's order, and the fitted estimator has no feature "
            "names that show which order it expects: pass its predictions as `current_scores`",
        )


def _unify_spellings(groups: list[str]) -> list[str]:
    """Return `groups` with "North" and "north" as one group, spelled like its first row."""
    spellings: dict[str, str] = {}
    names = {x: spellings.setdefault(normalize_label(x), x) for x in dict.fromkeys(groups)}
    return [names[group] for group in groups]


def _build_column_names(label: object, group: object, excluded: object) -> ColumnNames:
    """Convert the names to text, since a data frame's may be integers."""
    if isinstance(excluded, str) or not isinstance(excluded, Iterable):
        excluded = () if excluded is None else (excluded,)
    return ColumnNames(
        label=None if label is None else str(label),
        group=None if group is None else str(group),
        excluded=tuple(map(str, excluded)),
    )
