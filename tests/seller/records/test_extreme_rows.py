"""`add` refuses rows that would dominate pooled training, since a table shows them only clipped."""

import numpy as np
import pytest

from lattice_exchange.datasets.schema import build_schema
from lattice_exchange.datasets.transform import PublicTransform
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.seller.records.extreme_rows import (
    FeatureSummary,
    describe_extreme_rows,
    find_extreme_exports,
    record_export_scale,
)
from lattice_exchange.seller.state.documents import Batch, Export
from lattice_exchange.simulation.families import FAMILIES
from lattice_exchange.simulation.sites import draw_seller_site
from tests.seller.harness import (
    FEATURES,
    LABELS,
    PROJECTED_SCHEMA,
    SCHEMA,
    add_selection,
    erase_selection,
    list_export_ids,
    write_selection,
)

ALL_ROWS = np.arange(len(FEATURES))


def scale_rows(indices, factor):
    features = FEATURES.copy()
    features[indices] *= factor
    return features


def describe_table(features, labels, transform):
    blocks = list(zip(np.array_split(features, 7), np.array_split(labels, 7), strict=True))
    summary = FeatureSummary()
    for block in blocks:
        summary.add_block(*block)
    distances, _ = summary.measure_distances(blocks, transform, np.empty(0))
    return describe_extreme_rows(distances, np.ones(len(labels), bool))


@pytest.mark.parametrize(
    ("indices", "factor", "expected_text"),
    [
        (slice(10, 40), 30, "30 rows .* data row 11,"),
        ([7], 1e30, "1 rows .* data row 8, farthest 8"),
        (slice(1_200, None), 10, "rows are over 6 times"),
        (slice(450, None), 10, "rows are over 6 times.* data row 45.,"),
    ],
    ids=["one_percent", "one_row", "majority", "85_percent"],
)
def test_file_with_extreme_rows_is_refused(state, indices, factor, expected_text):
    with pytest.raises(LatticeError, match=expected_text) as caught:
        add_selection(state, ALL_ROWS, features=scale_rows(indices, factor))

    assert caught.value.code is ErrorCode.INVALID_FILE
    assert state.get_all(Export) == []


def test_stored_extreme_rows_are_reported_until_they_are_erased(state):
    features = scale_rows(slice(30), 30)
    add_selection(state, ALL_ROWS[:-2], {"clips_extreme_rows": True}, features=features[:-2])

    report = add_selection(state, ALL_ROWS[:-1], features=features[:-1])
    with pytest.raises(LatticeError, match=r"adds nothing.* 30 rows are over"):
        add_selection(state, ALL_ROWS[:-1], features=features[:-1])
    erase_selection(state, sources=[write_selection(state, ALL_ROWS[:30], features=features[:30])])
    later_report = add_selection(state, ALL_ROWS, features=features)

    assert report.record_count == later_report.record_count == 1
    assert any("30 rows are over" in warning for warning in report.warnings)
    assert not any("rows are over" in warning for warning in later_report.warnings)


def test_scale_of_a_whole_file_does_not_affect_add(state):
    """Otherwise the exchange could choose a transform that makes `add` reveal one record."""
    assert add_selection(state, ALL_ROWS, features=1e6 * FEATURES).record_count == len(FEATURES)


@pytest.mark.parametrize("family_name", FAMILIES)
def test_sites_of_every_family_are_accepted(family_name):
    rng = np.random.default_rng(0)
    family = FAMILIES[family_name](rng)
    transform = build_schema(*draw_seller_site(family, rng).sample_rows(2_000, rng)).transform

    for _ in range(10):
        table = draw_seller_site(family, rng).sample_rows(2_000, rng)
        assert describe_table(*table, transform) is None


@pytest.mark.parametrize(
    "kind",
    [
        "heavy_tails",
        "sparse",
        "missing_value_code",
        "distant_rare_class",
        "small_rows",
        "few_outliers",
    ],
)
def test_unusual_but_harmless_table_is_accepted(kind):
    rng = np.random.default_rng(0)
    features, labels = rng.normal(size=(20_000, 64)), np.sort(rng.integers(4, size=20_000))
    transform = build_schema(features[::10], labels[::10]).transform
    match kind:
        case "heavy_tails":
            features /= np.sqrt(rng.chisquare(4, (len(labels), 1)))
        case "sparse":
            features *= rng.random(features.shape) < np.geomspace(1e-4, 0.3, 64)
        case "missing_value_code":
            features[::100, 3] = -9_999
        case "distant_rare_class":
            features[-200:], labels[-200:] = features[-200:] + 50, 4
        case "small_rows":
            features[::20] /= 100
        case "few_outliers":
            features[:5] *= 30

    assert describe_table(features.astype(np.float32), labels, transform) is None


def draw_counts(row_count, rng):
    """Return counts whose row totals are log-normal, and their labels."""
    rates = 50 * np.exp(0.045 * np.random.default_rng(0).normal(size=(8, 64)))
    labels, totals = rng.integers(8, size=row_count), rng.lognormal(0, 0.5, (row_count, 1))
    return rng.poisson(totals * rates[labels]).astype(np.float32), labels


@pytest.mark.parametrize("max_dimension", [64, 16])
def test_heavy_tail_of_the_reference_set_is_accepted(max_dimension):
    rng = np.random.default_rng(1)
    transform = build_schema(*draw_counts(2_000, rng), max_dimension=max_dimension).transform
    features, labels = draw_counts(20_000, rng)

    assert describe_table(features, labels, transform) is None
    features[::50] *= 30
    assert describe_table(features, labels, transform) is not None


def test_leading_extreme_rows_do_not_determine_the_class_medians():
    rng = np.random.default_rng(0)
    features, labels = rng.normal(100, 1, (20_000, 16)), rng.integers(4, size=20_000)
    transform = build_schema(features[-2_000:], labels[-2_000:]).transform
    features[:600] += 50

    assert describe_table(features, labels, transform).startswith("600 rows")


@pytest.mark.parametrize("factor", [10, 255])
def test_file_on_a_larger_scale_than_earlier_files_is_refused(state, factor):
    add_selection(state, ALL_ROWS[300:])

    with pytest.raises(LatticeError, match="rows are over 6 times"):
        add_selection(state, ALL_ROWS[:300], features=factor * FEATURES[:300])


@pytest.mark.parametrize("factors", [(0.01, 1), (1, 0.01), (1, 2), (100, 100)], ids=str)
def test_file_on_the_scale_of_the_reference_set_or_of_earlier_files_is_accepted(state, factors):
    for indices, factor in zip(np.split(ALL_ROWS, 2), factors, strict=True):
        report = add_selection(state, indices, features=factor * FEATURES[indices])

        assert report.record_count == len(indices)


@pytest.mark.parametrize(("row_count", "factor"), [(300, 255), (2_500, 10)])
def test_first_batch_on_a_larger_scale_refuses_ordinary_files_until_it_is_erased(
    state, row_count, factor
):
    add_selection(state, ALL_ROWS[:row_count], features=factor * FEATURES[:row_count])

    with pytest.raises(LatticeError, match=r"batch .* has a far larger scale"):
        add_selection(state, ALL_ROWS[row_count:])
    erase_selection(state, batch_numbers=[1])

    for indices in np.split(ALL_ROWS[row_count:], 2):
        assert add_selection(state, indices).record_count == len(indices)


def test_refusal_names_every_batch_on_a_larger_scale(state):
    for indices in np.split(ALL_ROWS[:600], 2):
        add_selection(state, indices, features=255 * FEATURES[indices])

    with pytest.raises(LatticeError, match=f"batch {list_export_ids(state)[0]} "):
        add_selection(state, ALL_ROWS[600:])
    erase_selection(state, batch_numbers=[1])
    with pytest.raises(LatticeError, match=f"batch {list_export_ids(state)[0]} "):
        add_selection(state, ALL_ROWS[600:])


def test_committed_batch_on_a_larger_scale_refuses_ordinary_files(state):
    add_selection(state, ALL_ROWS[:300], features=255 * FEATURES[:300])
    (batch,) = state.get_all(Batch)
    batch.is_committed = True
    state.put_document(batch, batch.batch_id)

    with pytest.raises(LatticeError, match="`replace-features`"):
        add_selection(state, ALL_ROWS[300:])


def test_cumulative_export_is_measured_by_its_new_rows(state):
    features = scale_rows(slice(1_500), 255)
    add_selection(state, ALL_ROWS[:1_500], features=features[:1_500])

    with pytest.raises(LatticeError, match="`replace-features`"):
        add_selection(state, ALL_ROWS[:2_500], features=features[:2_500])


def test_short_files_share_one_allowance_of_extreme_rows(state):
    features = scale_rows(slice(None, None, 40), 25)

    def add_short_files():
        for indices in np.split(ALL_ROWS[:400], 10):
            add_selection(state, indices, features=features[indices])

    with pytest.raises(LatticeError, match="1 rows are over 6 times"):
        add_short_files()

    assert 0 < len(state.get_all(Export)) < 5
    assert add_selection(state, ALL_ROWS[400:440]).record_count == 40


def is_first_file_extreme(first, later, labels):
    """The reference set is like the `later` file."""
    transform, exports = build_schema(later, labels).transform, []
    for features in (first, later):
        summary = FeatureSummary()
        summary.add_block(features, labels)
        sizes = summary.measure_distances([(features, labels)], transform, np.empty(0))
        exports.append(Export(1, 1, 1, "file", 0, len(features), len(features)))
        record_export_scale(exports[-1], sizes, np.ones(len(features), bool))
    return bool(find_extreme_exports(exports[:1], exports[1].magnitude, transform, 2 * len(first)))


def test_standardized_first_batch_is_extreme_beside_small_features():
    assert is_first_file_extreme(FEATURES / FEATURES.std(), FEATURES / 100, LABELS)


def test_sparse_first_batch_of_small_values_is_not_extreme():
    rng = np.random.default_rng(0)
    labels = rng.integers(2, size=2_000)
    first, later = (rng.random((2_000, 64)) * (rng.random((2_000, 64)) < x) for x in (0.05, 0.2))

    assert not is_first_file_extreme(first / 1_000, later / 1_000, labels)
    assert not is_first_file_extreme(later / 1_000, first / 1_000, labels)


def test_first_batch_with_rare_flags_beside_large_measurements_is_not_extreme():
    rng = np.random.default_rng(0)
    labels = rng.choice(5, 5_000, p=[0.7, 0.1, 0.08, 0.07, 0.05])
    probabilities = np.where(labels[:, None] == 1 + np.arange(37) % 4, 0.6, 0.02)
    features, later = (
        np.hstack([rng.normal(120, 30, (5_000, 3)), rng.random((5_000, 37)) < probabilities])
        for _ in range(2)
    )

    assert not is_first_file_extreme(features, later, labels)
    assert is_first_file_extreme(256 * features, later, labels)


@pytest.mark.parametrize("factor", [0, 1e-30, 1e-3, 1e3, 1e30])
@pytest.mark.parametrize("schema", [SCHEMA, PROJECTED_SCHEMA], ids=["square", "projected"])
def test_no_transform_refuses_a_homogeneous_file(schema, factor):
    projection, scales = schema.transform.projection, schema.transform.column_scales
    transform = PublicTransform(
        np.zeros(len(projection)), factor * projection, None if scales is None else factor * scales
    )

    assert describe_table(FEATURES, LABELS, transform) is None
