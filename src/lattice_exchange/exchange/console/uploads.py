"""Parsing of uploaded feature files in a worker process. Their content passes through files."""

from collections.abc import Sequence
from functools import partial
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from lattice_exchange.datasets.class_lists import ClassList
from lattice_exchange.datasets.current_scores import CurrentScoreEncoder
from lattice_exchange.datasets.uploads import read_task_datasets, read_validation_ids
from lattice_exchange.exchange.workers.cache_files import FilePath
from lattice_exchange.protocol.api import Dataset, SchemaInfo
from lattice_exchange.protocol.api_quotes import CurrentScores, TaskSpelling
from lattice_exchange.protocol.chunks import MAX_INLINE_BYTES

COLUMN_FIELD_NAMES = ("label_column", "group_column", "excluded_columns", "encoding")


class ParsedUploads(NamedTuple):
    """The training and the validation set, and how their files spell labels and features."""

    datasets: list[Dataset]
    spelling: TaskSpelling
    class_lists: dict[str, ClassList]


def parse_uploads(
    upload_files: Sequence[FilePath],
    feature_files: Sequence[FilePath],
    schema: SchemaInfo,
    column_fields: dict[str, str],
    max_feature_bytes: int,
) -> ParsedUploads:
    """Read the training and the validation set, whose formats are recognized by content.

    Large features are written to `feature_files`, and their datasets are returned without them.
    """
    train_file, validation_file = upload_files
    class_lists: dict[str, ClassList] = {}
    label_column, group_column, excluded_columns, encoding = _parse_column_fields(column_fields)
    *datasets, spelling = read_task_datasets(
        train_file,
        validation_file,
        lambda: schema,
        label_column=label_column,
        group_column=group_column,
        excluded_columns=excluded_columns,
        encoding=encoding,
        max_value_count=max_feature_bytes // 4,
        record_class_list=class_lists.__setitem__,
    )
    for index, (dataset, file) in enumerate(zip(datasets, feature_files, strict=True)):
        if len(dataset.features) > MAX_INLINE_BYTES:
            Path(file).write_bytes(dataset.features)
            datasets[index] = replace(dataset, features=b"")
    return ParsedUploads(datasets, spelling, class_lists)


def parse_current_scores(
    file: FilePath,
    encoder: CurrentScoreEncoder,
    validation_file: FilePath,
    column_fields: dict[str, str],
) -> CurrentScores:
    """Read a file of the predictions of the buyer's own model."""
    read_ids = partial(read_validation_ids, validation_file, *_parse_column_fields(column_fields))
    return encoder.encode_scores(Path(file), read_ids)


def _parse_column_fields(
    column_fields: dict[str, str],
) -> tuple[str | None, str | None, list[str], str | None]:
    """Return the label, group and excluded columns and the encoding, as the form names them."""
    names = map(str.strip, column_fields["excluded_columns"].split(","))
    label, group = (column_fields[x].strip() or None for x in ("label_column", "group_column"))
    return label, group, list(filter(None, names)), column_fields["encoding"].strip() or None


def count_dataset_bytes(dataset: Dataset) -> int:
    """Return about the size of `dataset` with float32 features."""
    return 4 * dataset.count_values() + sum(map(len, [*dataset.labels, *(dataset.groups or ())]))
