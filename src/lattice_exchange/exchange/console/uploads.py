"""Parsing of uploaded feature files, which runs in a worker process."""

import tempfile
from pathlib import Path

from lattice_exchange.datasets.uploads import read_task_datasets
from lattice_exchange.protocol.api import Dataset, SchemaInfo


def parse_uploads(
    train_content: bytes,
    validation_content: bytes,
    schema: SchemaInfo,
    excluded_columns: list[str],
    max_feature_bytes: int,
) -> tuple[Dataset, Dataset, bool]:
    """Read a task's two files. Formats are recognized by content, so their names are not used."""
    with tempfile.TemporaryDirectory() as directory:
        train_path, validation_path = Path(directory, "train"), Path(directory, "validation")
        train_path.write_bytes(train_content)
        validation_path.write_bytes(validation_content)
        return read_task_datasets(
            train_path,
            validation_path,
            lambda: schema,
            excluded_columns=excluded_columns,
            max_value_count=max_feature_bytes // 4,
        )


def count_dataset_bytes(dataset: Dataset) -> int:
    """Return about the size that `dataset` has in an upload to the API."""
    return len(dataset.features) + sum(map(len, [*dataset.labels, *(dataset.groups or ())]))
