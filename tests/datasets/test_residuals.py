"""What the projection drops of a record."""

import dataclasses

import msgspec
import numpy as np
import pytest

from lattice_exchange.datasets.schema import build_schema


def draw_records(row_count, seed):
    rng = np.random.default_rng(seed)
    labels = rng.integers(3, size=row_count)
    features = rng.normal(size=(row_count, 300)) + rng.normal(size=(row_count, 1)) + labels[:, None]
    return (features * np.logspace(2, 7, 300)).astype(np.float32), labels


SCHEMA = build_schema(*draw_records(600, 0), max_dimension=16)
SCHEMA_WITHOUT_SCALES = msgspec.structs.replace(SCHEMA, column_scale_bytes=b"")
TRANSFORMS = [SCHEMA.transform, SCHEMA_WITHOUT_SCALES.transform]


@pytest.mark.parametrize("transform", TRANSFORMS)
def test_table_columns_and_stored_residuals_determine_features_of_any_unit(transform):
    features, _ = draw_records(1_500, 1)
    standardized = (features - transform.mean) / features.std(axis=0)

    stored = [transform.project_rows(features), transform.encode_full_width_rows(features)]

    inputs = np.hstack(stored, dtype=float)
    assert np.std(standardized - inputs @ np.linalg.lstsq(inputs, standardized)[0]) < 2e-3


@pytest.mark.parametrize("transform", TRANSFORMS)
def test_folded_weights_give_the_logits_of_the_residuals(transform):
    features, _ = draw_records(50, 1)
    weights = np.random.default_rng(0).normal(0, 0.1, (300, 3))

    logits = (features - transform.mean) @ transform.fold_residual_weights(weights)

    np.testing.assert_allclose(logits, transform.compute_residuals(features) @ weights, atol=1e-3)


@pytest.mark.parametrize("column_scale", [1e-30, 1.0, 1e30, np.nan])
def test_a_residual_is_finite_and_depends_on_its_own_record_alone(column_scale):
    scales = np.full(300, column_scale, np.float32)
    transform = dataclasses.replace(SCHEMA.transform, column_scales=scales)
    features, _ = draw_records(300, 1)

    residuals = transform.compute_residuals(features)

    assert np.isfinite(transform.encode_full_width_rows(features)).all()
    for rows in (slice(1, None), slice(7, 8)):
        np.testing.assert_array_equal(transform.compute_residuals(features[rows]), residuals[rows])


def test_the_hash_covers_the_column_scales():
    assert SCHEMA.hash != SCHEMA_WITHOUT_SCALES.hash
