"""A stored row depends on its own record alone, whatever transform the exchange publishes."""

import numpy as np
import pytest

from lattice_exchange.datasets.transform import (
    MAX_ROW_NORM,
    PublicTransform,
    fit_transform,
    quantize_rows,
)
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.seller.records.projection import ExactProjection

FLOAT32_MAX = np.finfo(np.float32).max


def build_cancelling_transform(width, mean_scale, rng):
    """Return a transform whose huge mean is orthogonal to every column, so that it cancels."""
    direction, projection = rng.normal(size=width), rng.normal(size=(width, 64))
    projection -= np.outer(direction, direction @ projection) / (direction @ direction)
    return PublicTransform((mean_scale * direction).astype("f4"), (0.2 * projection).astype("f4"))


@pytest.mark.parametrize("width", [64, 384])
@pytest.mark.parametrize("mean_scale", [1e6, 1e8])
def test_removing_one_record_changes_no_other_row(width, mean_scale):
    rng = np.random.default_rng(0)
    features = rng.normal(size=(1_000, width)).astype("f4")
    projection = ExactProjection(build_cancelling_transform(width, mean_scale, rng))

    rows = projection.quantize_features(features)

    for start, stop in [(1, 1_000), (1, 997), (3, 910), (500, 501)]:
        subset_rows = projection.quantize_features(features[start:stop])
        np.testing.assert_array_equal(subset_rows, rows[start:stop])


@pytest.mark.parametrize("width", [16, 1_500])
def test_rows_match_the_floating_point_transform(width):
    rng = np.random.default_rng(0)
    labels = rng.integers(4, size=600)
    column_scales = 10.0 ** rng.uniform(-2, 4, width)
    features = ((rng.normal(size=(600, width)) + labels[:, None]) * column_scales).astype("f4")
    features[:20] *= 50
    transform = fit_transform(features[20:], labels[20:])

    rows = ExactProjection(transform).quantize_features(features)

    differences = rows.astype(int) - quantize_rows(transform.project_rows(features.astype(float)))
    assert np.abs(differences).max() <= 1
    assert np.count_nonzero(differences) < 1e-3 * differences.size


@pytest.mark.parametrize("weight", [0.0, 1e-44, 1.0, 1e7, FLOAT32_MAX])
def test_no_finite_record_fails_or_exceeds_the_norm_bound(weight):
    values = np.array([0.0, 1e-44, 1.0, 1e20, FLOAT32_MAX, -FLOAT32_MAX], "f4")
    transform = PublicTransform(np.zeros(8, "f4"), np.full((8, 4), weight, "f4"))

    rows = ExactProjection(transform).quantize_features(np.tile(values[:, None], 8))

    assert np.linalg.norm(rows.astype(float), axis=1).max() <= MAX_ROW_NORM


def test_non_finite_transform_is_refused():
    with pytest.raises(LatticeError, match="not finite"):
        ExactProjection(PublicTransform(np.zeros(2, "f4"), np.full((2, 2), np.inf, "f4")))
