import msgspec
import numpy as np
import pytest
from sklearn.linear_model import LogisticRegression

from lattice_exchange.datasets.labels import encode_labels, infer_class_names
from lattice_exchange.datasets.schema import Schema, build_schema
from lattice_exchange.datasets.transform import MAX_ROW_NORM, fit_transform, quantize_rows
from lattice_exchange.protocol.errors import LatticeError


def draw_classes(row_count, width, *, separation=0.3, seed=0):
    random = np.random.default_rng(seed)
    labels = np.arange(row_count) % 4
    centers = separation * random.normal(size=(4, width))
    return (centers[labels] + random.normal(size=(row_count, width))).astype(np.float32), labels


def compute_within_class_covariance(rows, labels):
    residuals = rows - np.stack([rows[labels == label].mean(axis=0) for label in range(4)])[labels]
    return residuals.T @ residuals / len(rows)


def test_transform_whitens_correlated_features_to_the_nominal_norm():
    features, labels = draw_classes(4_000, 12)
    mixing = np.eye(12) + 0.1 * np.random.default_rng(1).normal(size=(12, 12))
    features = features @ mixing * np.logspace(-1, 1, 12) + 50

    rows = fit_transform(features, labels).project_rows(features)

    covariance = compute_within_class_covariance(rows, labels)
    assert np.sqrt(np.trace(covariance)) == pytest.approx(96, abs=0.01)
    np.testing.assert_allclose(covariance / (96**2 / 12), np.eye(12), atol=0.03)


def test_projection_keeps_a_class_direction_that_principal_components_would_drop():
    random = np.random.default_rng(0)
    labels = np.arange(2_000) % 2
    correlated = random.normal(size=(2_000, 8)) @ random.normal(size=(8, 60))
    features = np.column_stack([correlated, labels + 0.1 * random.normal(size=2_000)])

    rows = fit_transform(features, labels, max_dimension=4).project_rows(features)

    assert rows.shape == (2_000, 4)
    assert LogisticRegression().fit(rows[:, :1], labels).score(rows[:, :1], labels) > 0.99


def test_wide_input_with_few_rows_separates_held_out_rows():
    features, labels = draw_classes(900, 6_144, separation=0.15)

    transform = fit_transform(features[:600], labels[:600])

    rows = quantize_rows(transform.project_rows(features)) / MAX_ROW_NORM
    assert transform.dimension == 128
    assert LogisticRegression().fit(rows[:600], labels[:600]).score(rows[600:], labels[600:]) > 0.95


def test_constant_and_collinear_columns_are_dropped():
    features, labels = draw_classes(500, 5)
    features = np.column_stack([features, features[:, :3] * 2, np.full(500, 0.1), np.zeros(500)])

    transform = fit_transform(features, labels)

    covariance = compute_within_class_covariance(transform.project_rows(features), labels)
    assert transform.dimension == 5
    assert np.linalg.cond(covariance) < 1.1


@pytest.mark.parametrize(("row_count", "width"), [(129, 128), (8, 128), (40, 1)])
def test_small_reference_set_gives_a_finite_transform(row_count, width):
    features, labels = draw_classes(row_count, width)

    transform = fit_transform(features, labels)

    assert np.isfinite(transform.projection).all()
    assert transform.dimension == min(width, row_count - 1)


def test_one_row_for_each_class_is_refused():
    with pytest.raises(LatticeError, match="no variance within any class"):
        fit_transform(*draw_classes(4, 8))


@pytest.mark.parametrize("dimension", [1, 2, 64, 256])
def test_quantized_rows_respect_the_norm_bound_and_keep_their_direction(dimension):
    random = np.random.default_rng(0)
    directions = random.normal(size=(20_000, dimension))
    directions /= np.linalg.norm(directions, axis=1, keepdims=True)
    norms = random.choice([50, 126.9, 127, 500, 1e30], size=(20_000, 1))
    rows = (directions * norms).astype(np.float32)

    quantized = quantize_rows(rows).astype(np.int64)

    assert (quantized**2).sum(axis=1).max() <= MAX_ROW_NORM**2
    assert ((quantized * directions).sum(axis=1) / np.linalg.norm(quantized, axis=1)).min() > 0.99
    np.testing.assert_array_equal(quantized[norms[:, 0] == 50], np.rint(rows[norms[:, 0] == 50]))


def test_quantization_refuses_overflow():
    with pytest.raises(LatticeError, match="non_finite_value"):
        quantize_rows(np.array([[np.inf, 0.0]]))


@pytest.mark.parametrize("codec", [msgspec.json, msgspec.msgpack])
def test_schema_survives_encoding(codec):
    schema = build_schema(*draw_classes(200, 6), encoder="derm")

    decoded = codec.decode(codec.encode(schema), type=Schema)

    assert decoded.hash == schema.hash
    np.testing.assert_array_equal(decoded.transform.projection, schema.transform.projection)


def test_schema_hash_covers_classes_encoder_and_transform():
    features, labels = draw_classes(200, 6)
    schemas = [
        build_schema(features, labels),
        build_schema(features, labels + 1),
        build_schema(features, labels, encoder_version="2"),
        build_schema(features * 2, labels),
    ]

    assert len({schema.hash for schema in schemas}) == 4


@pytest.mark.parametrize(
    ("changes", "code"),
    [
        ({"format_version": 2}, "unsupported_version"),
        ({"dimension": 5}, "invalid_request"),
        ({"class_names": ("a", "A")}, "invalid_request"),
        ({"class_names": tuple(map(str, range(513)))}, "limit_exceeded"),
    ],
)
def test_invalid_schema_is_refused(changes, code):
    fields = msgspec.structs.asdict(build_schema(*draw_classes(200, 6)))

    with pytest.raises(LatticeError, match=code):
        Schema(**fields | changes)


def test_label_spellings_map_to_one_class():
    class_names = infer_class_names(np.array(["Nevus", "10", "nevus ", "2", "MELANOMA"]))

    assert class_names == ("2", "10", "MELANOMA", "Nevus")
    assert encode_labels(np.array([" melanoma", "2.0", "NEVUS"]), class_names).tolist() == [2, 0, 3]
    assert encode_labels(np.array([10.0, 2.0]), class_names).tolist() == [1, 0]


def test_unknown_label_names_the_row_and_not_the_value():
    with pytest.raises(LatticeError, match=r"unknown_label.*data row 102") as caught:
        encode_labels(np.array(["a", "secret"]), ("a", "b"), first_row_index=100)

    assert "secret" not in str(caught.value)
