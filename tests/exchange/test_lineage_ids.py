"""A training set keeps its lineage in each form in which a buyer may save it."""

import numpy as np
import pytest

from lattice_exchange.exchange.tasks.lineage import derive_lineage_id, summarize_training_set
from lattice_exchange.protocol.api import encode_dataset
from lattice_exchange.protocol.api_quotes import TaskRequest


def derive_table_lineage_id(features):
    dataset = encode_dataset(features, ["0"] * len(features))
    return derive_lineage_id(TaskRequest(dataset, dataset), None)


def draw_tables(width):
    rows = np.random.default_rng(0).standard_normal((10, 500, width), np.float32)
    return rows / np.linalg.norm(rows, axis=2, keepdims=True)


@pytest.mark.parametrize("width", [64, 768])
def test_lineage_id_ignores_row_order_and_rounding(width):
    for features in draw_tables(width):
        variants = (features, features[::-1], features.round(6), features.astype(np.float16))

        assert len(set(map(derive_table_lineage_id, variants))) == 1


def test_different_tables_of_equal_shape_have_different_lineage_ids():
    tables = draw_tables(64)

    assert len(set(map(derive_table_lineage_id, tables))) == len(tables)


def summarize_table(features):
    dataset = encode_dataset(features, ["0"] * len(features))
    return summarize_training_set(TaskRequest(dataset, dataset), None)


@pytest.mark.parametrize("width", [64, 768])
def test_summary_ignores_row_order_rounding_and_one_corrected_row(width):
    for features in draw_tables(width):
        summary, corrected = summarize_table(features), np.vstack([-features[:1], features[1:]])
        variants = (features[::-1], features.round(3), features.astype(np.float16), corrected)

        for variant in map(summarize_table, variants):
            assert variant.shape_id == summary.shape_id
            assert variant.has_same_rows(summary.encoded_means)


def test_summaries_of_independent_tables_from_one_site_differ():
    rng = np.random.default_rng(0)
    tables = rng.standard_normal((100, 300, 64), np.float32) / np.arange(1, 65)
    summaries = list(map(summarize_table, tables))

    for summary in summaries:
        assert sum(summary.has_same_rows(other.encoded_means) for other in summaries) == 1


def test_summaries_of_independent_standardized_tables_differ():
    summaries = [summarize_table((x - x.mean(axis=0)) / x.std(axis=0)) for x in draw_tables(64)]

    for summary in summaries:
        assert sum(summary.has_same_rows(other.encoded_means) for other in summaries) == 1


@pytest.mark.parametrize(("row_count", "change"), [(24, 1), (500, 1), (500, 10), (5_000, 100)])
def test_summary_ignores_a_few_added_or_removed_rows(row_count, change):
    features, other_features = np.random.default_rng(0).standard_normal((2, row_count + change, 64))
    summary = summarize_table(features[:row_count])

    for rows in (slice(None), slice(change, row_count)):
        variant, other = summarize_table(features[rows]), summarize_table(other_features[rows])
        assert summary.shape_id in variant.nearby_shape_ids
        assert variant.has_same_rows(summary.encoded_means)
        assert not other.has_same_rows(summary.encoded_means)


@pytest.mark.parametrize(("row_count", "change"), [(10, 1), (127, 3), (2_400, 48), (5_000, 100)])
def test_summary_ignores_a_few_added_or_removed_rows_of_one_class(row_count, change):
    rng = np.random.default_rng(0)
    features = rng.standard_normal((row_count, 64))
    extended = rng.permutation(np.vstack([features, rng.normal(2.0, size=(change, 64))]))
    summary, extended_summary = summarize_table(features), summarize_table(extended)

    assert extended_summary.has_nested_rows(summary.row_hashes)
    assert summary.has_nested_rows(extended_summary.row_hashes)


@pytest.mark.parametrize("row_count", [10, 100, 2_000])
def test_cross_validation_folds_are_not_nested(row_count):
    features = np.random.default_rng(0).standard_normal((row_count, 64))
    summaries = [summarize_table(features[np.arange(row_count) % 10 != fold]) for fold in range(10)]

    for summary in summaries:
        assert sum(summary.has_nested_rows(other.row_hashes) for other in summaries) == 1


def test_tables_with_many_repeated_rows_are_not_nested():
    rng = np.random.default_rng(0)
    features = rng.standard_normal((1_000, 64))

    for tables in (rng.integers(2, size=(2, 1_000, 4)), (features, rng.choice(features, 1_000))):
        first, second = map(summarize_table, tables)
        assert not first.has_nested_rows(second.row_hashes)


def are_nested_after_rounding(summary, other):
    return summary.has_rounded_nested_rows(other.row_sample, other.row_count)


@pytest.mark.parametrize(("row_count", "change"), [(10, 1), (127, 3), (2_400, 48), (5_000, 100)])
def test_rounded_table_with_a_few_rows_of_one_class_more_or_fewer_is_nested(row_count, change):
    rng = np.random.default_rng(0)
    features = rng.standard_normal((row_count, 64))
    extended = rng.permutation(np.vstack([features, rng.normal(2.0, size=(change, 64))]))
    summary = summarize_table(features)

    for variant in map(summarize_table, (extended.round(2), extended.astype(np.float16))):
        assert are_nested_after_rounding(variant, summary)
        assert are_nested_after_rounding(summary, variant)


@pytest.mark.parametrize("width", [2, 64])
@pytest.mark.parametrize("row_count", [30, 300, 2_000])
def test_independent_shifted_and_overlapping_tables_are_not_nested_after_rounding(row_count, width):
    features = np.random.default_rng(0).standard_normal((2 * row_count + 1, width))
    summary = summarize_table(features[:row_count])
    tables = (features[row_count:], features + 2 / row_count**0.5, features[row_count // 10 :])

    for other in (summarize_table(table[: row_count + 1]) for table in tables):
        assert not are_nested_after_rounding(other, summary)
        assert not are_nested_after_rounding(summary, other)


@pytest.mark.parametrize("row_count", [30, 300])
def test_shared_outlier_row_joins_only_variants_of_one_table(row_count):
    tables = np.random.default_rng(0).standard_normal((10, row_count, 64))
    tables[:, 0] = -999
    summaries = list(map(summarize_table, tables))

    for index, features in enumerate(tables):
        variant = summarize_table(features[::-1].round(2))
        matches = [variant.has_same_rows(summary.encoded_means) for summary in summaries]
        assert np.flatnonzero(matches).tolist() == [index]


def test_rounding_many_outlier_rows_keeps_the_summary():
    features, other_features = np.random.default_rng(0).standard_normal((2, 300, 64))
    features[:15] = 999
    summary = summarize_table(features)

    features[:15] = other_features[:15] = 1000  # The nearest bfloat16.

    assert summarize_table(features.round(2)).has_same_rows(summary.encoded_means)
    assert not summarize_table(other_features).has_same_rows(summary.encoded_means)


def test_rounding_a_row_keeps_the_summary_at_any_distance():
    features = np.random.default_rng(0).standard_normal((100, 64))
    summary = summarize_table(features)

    for _ in range(800):  # To 24 times its initial norm.
        features[0] *= 1.004
        previous, summary = summary, summarize_table(features)
        assert summary.has_same_rows(previous.encoded_means)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="so many rows are no outliers")
def test_summaries_of_independent_tables_with_many_sentinel_rows_differ():
    tables = np.random.default_rng(0).standard_normal((2, 300, 64))
    tables[:, :40] = -999
    summary, other = map(summarize_table, tables)

    assert not summary.has_same_rows(other.encoded_means)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the row moves the means too far")
def test_correcting_a_distant_row_of_a_small_table_keeps_the_summary():
    features = np.random.default_rng(0).standard_normal((30, 64))
    corrected = summarize_table(features)
    features[0] *= 5

    assert corrected.has_same_rows(summarize_table(features).encoded_means)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="four means can match by chance")
def test_summaries_of_independent_tables_with_two_features_differ():
    summaries = list(map(summarize_table, np.random.default_rng(0).standard_normal((60, 30, 2))))

    for summary in summaries:
        assert sum(summary.has_same_rows(other.encoded_means) for other in summaries) == 1


def test_rounding_keeps_the_summary_with_constant_columns_and_a_weighted_row():
    for features in np.random.default_rng(0).standard_normal((40, 300, 32)):
        features[0] *= 9
        features[:, :12] = 0.1
        summary, rounded = map(summarize_table, (features, features.round(4)))

        assert rounded.has_same_rows(summary.encoded_means)
