"""Rows that stand in for missing images are refused, and frequent discrete rows are not."""

import numpy as np
import pytest

from lattice_exchange.exchange.market.placeholder_rows import HashedRows, require_no_placeholders
from lattice_exchange.exchange.market.schemas import fit_schema
from lattice_exchange.exchange.tasks.task_validation import validate_new_task
from lattice_exchange.protocol.api import encode_dataset
from lattice_exchange.protocol.api_operator import SchemaRequest
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.valuation.types import TaskData

ROWS = np.random.default_rng(0).normal(size=(3_000, 64)).astype(np.float32)
LABELS = np.arange(len(ROWS)) % 3
ORDINARY_SAMPLERS = {
    "one feature": lambda rng, n: rng.normal(size=(n, 1)).round(1),
    "binary": lambda rng, n: rng.random((n, 10)) < 0.3,
    "sparse counts": lambda rng, n: rng.poisson(0.02, (n, 96)),
    "few rectified features": lambda rng, n: rng.normal(size=(n, 8)).clip(0),
    "correlated bits": lambda rng, n: (
        (rng.random((4, 64)) < 0.5)[rng.integers(4, size=n)] ^ (rng.random((n, 64)) < 0.02)
    ),
    "embedded categories": lambda rng, n: rng.normal(size=(200, 32))[rng.zipf(1.1, n) % 200],
    "duplicates": lambda rng, n: rng.normal(size=(n, 64))[rng.integers(n, size=n)],
    "equal columns": lambda rng, n: rng.normal(size=(n, 1)) * np.ones(16),
    "constant": lambda rng, n: np.ones((n, 16)),
}


def check_rows(features, labels=LABELS):
    rows = HashedRows.from_features(features.astype(np.float32))
    return require_no_placeholders("train", rows, labels)


@pytest.mark.parametrize("name", ORDINARY_SAMPLERS)
def test_frequent_rows_of_ordinary_tables_are_accepted(name):
    assert check_rows(ORDINARY_SAMPLERS[name](np.random.default_rng(0), len(ROWS))) is None


@pytest.mark.parametrize("distinct_count", [1, 3, 40])
def test_oversampled_class_is_accepted(distinct_count):
    indices = np.arange(len(ROWS))
    indices[LABELS == 0] = 3 * np.random.default_rng(0).integers(distinct_count, size=1_000)

    assert check_rows(ROWS[indices]) is None


@pytest.mark.parametrize("row_count", [1, 900, 2_900])
@pytest.mark.parametrize("value", [0, -1])
@pytest.mark.parametrize("rows", [ROWS, ROWS.clip(0), ROWS > 0], ids=["dense", "sparse", "bits"])
def test_constant_rows_are_refused(rows, value, row_count):
    features = rows.astype(np.float32)
    features[-row_count:] = value
    expected = rf"{row_count} of the 3000 train rows have one value .* rows {3_001 - row_count}\b"

    with pytest.raises(LatticeError, match=expected):
        check_rows(features)


@pytest.mark.parametrize("has_one_label", [False, True])
@pytest.mark.parametrize("placeholder_count", [1, 3])
def test_repeated_embedding_of_a_blank_image_is_refused(placeholder_count, has_one_label):
    features, labels = ROWS.copy(), LABELS.copy()
    features[:60] = np.repeat(ROWS[:placeholder_count], 60 // placeholder_count, axis=0)
    labels[: 60 * has_one_label] = 0

    with pytest.raises(LatticeError, match=f"{60 // placeholder_count} of .* have equal features"):
        check_rows(features, labels)


@pytest.mark.parametrize("parameter", ["train", "validation"])
def test_both_tables_of_a_task_are_checked(parameter):
    tables = {"train": ROWS[:1_500].copy(), "validation": ROWS[1_500:].copy()}
    tables[parameter][-450:] = 0
    data = TaskData(
        tables["train"], LABELS[:1_500], tables["validation"], LABELS[1_500:], ModelSpec()
    )

    with pytest.raises(LatticeError, match=f"450 of the 1500 {parameter} rows"):
        validate_new_task(data, data.model, schema_class_count=3)


def test_reference_set_is_checked():
    reference = encode_dataset(ROWS * (np.arange(len(ROWS)) < 2_000)[:, None], LABELS)
    request = SchemaRequest(reference, class_names=["0", "1", "2"])

    with pytest.raises(LatticeError, match="1000 of the 3000 reference rows"):
        fit_schema(request)
