"""Parsing of uploaded feature files, which runs in a worker process."""

import tempfile
from pathlib import Path

from lattice_exchange.datasets.current_scores import CurrentScoreEncoder
from lattice_exchange.datasets.uploads import read_task_datasets
from lattice_exchange.protocol.api import Dataset, SchemaInfo
from lattice_exchange.protocol.api_quotes import CurrentScores, TaskSpelling

COLUMN_FIELD_NAMES = ("label_column", "group_column", "excluded_columns")


def parse_uploads(
    train_content: bytes,
    validation_content: bytes,
    schema: SchemaInfo,
    column_fields: dict[str, str],
    max_feature_bytes: int,
) -> tuple[Dataset, Dataset, TaskSpelling]:
    """Read a task's two files. Formats are recognized by content, so their names are not used."""
    with tempfile.TemporaryDirectory() as directory:
        train_path, validation_path = Path(directory, "train"), Path(directory, "validation")
        train_path.write_bytes(train_content)
        validation_path.write_bytes(validation_content)
        return read_task_datasets(
            train_path,
            validation_path,
            lambda: schema,
            label_column=column_fields["label_column"].strip() or None,
            group_column=column_fields["group_column"].strip() or None,
            excluded_columns=filter(
                None, map(str.strip, column_fields["excluded_columns"].split(","))
            ),
            max_value_count=max_feature_bytes // 4,
        )


def parse_current_scores(content: bytes, encoder: CurrentScoreEncoder) -> CurrentScores:
    """Read a file of the predictions of the buyer's own model."""
    with tempfile.TemporaryDirectory() as directory:
        (path := Path(directory, "current_scores")).write_bytes(content)
        return encoder.encode_scores(path)


def count_dataset_bytes(dataset: Dataset) -> int:
    """Return about the size that `dataset` has in an upload to the API."""
    return len(dataset.features) + sum(map(len, [*dataset.labels, *(dataset.groups or ())]))
