"""The workloads' markets are frozen, and have the properties that the benchmark is about.

Labels and patients come from the random generators alone, so they are pinned exactly. Features pass
through BLAS and float16, so their projection has a tolerance.
"""

import itertools
import zlib

import numpy as np
import pytest

from benchmarks.load.markets import reference_scores
from benchmarks.load.markets.generation import create_market, draw_table, write_market
from benchmarks.load.markets.tasks import iterate_tasks

SMALL_SIZES = {
    "seller_count": 3,
    "seller_rows": (500, 9_000),
    "buyer_count": 1,
    "train_rows": (400, 800),
    "validation_rows": (200, 300),
    "test_row_count": 300,
}
PINNED_MARKETS = {
    "wide": (4184134232, -1.9562),
    "diagnosis": (2387540521, 0.6654),
    "screening": (3043981759, 7.7719),
}
PINNED_REFERENCE_MIXES = {
    "wide": [14, 289, 375, 0, 110, 125],
    "diagnosis": [14, 340, 221, 289, 41, 156],
    "screening": [14, 340, 221, 289, 41, 227],
}


def compute_fingerprint(tables):
    """Return a checksum of the labels and patients, and a random projection of the features."""
    random, checksum, projections = np.random.default_rng(0), 0, []
    for rows in tables:
        for column in rows[1:]:
            checksum = zlib.crc32(b"" if column is None else column.tobytes(), checksum)
        weights = random.standard_normal(rows.features.shape)
        projections.append(np.sum(weights * rows.features) / np.sqrt(weights.size))
    return checksum, float(np.sum(projections))


@pytest.mark.parametrize("name", PINNED_MARKETS)
def test_rows_and_tasks_are_frozen(name):
    market = create_market(name, **SMALL_SIZES)
    tasks = list(itertools.islice(iterate_tasks(market, 0), 12))
    tables = [market.draw_reference_rows(), market.draw_test_rows(0)]
    tables += [block for index in range(3) for block in market.iterate_seller_blocks(index)]
    tables += [rows for task in tasks for rows in (task.train, task.validation)]
    settings = [(x.change, x.model.kind, round(x.model.l2_penalty, 6), x.objective) for x in tasks]

    checksum, projection = compute_fingerprint(tables)

    expected_checksum, expected_projection = PINNED_MARKETS[name]
    assert (zlib.crc32(repr(settings).encode(), checksum), projection) == (
        expected_checksum,
        pytest.approx(expected_projection, abs=1e-3),
    )


@pytest.mark.parametrize("name", PINNED_REFERENCE_MIXES)
def test_full_sizes_and_reference_mix_are_frozen(name):
    market = create_market(name)

    mix = reference_scores.select_reference_mix(market)

    assert (market.spec.buyer_count, len(market.seller_row_counts)) == (60, 400)
    assert (market.seller_row_counts.min(), market.seller_row_counts.max()) == (20_000, 2_000_000)
    assert mix == PINNED_REFERENCE_MIXES[name]


def test_diagnosis_sellers_lack_classes_and_keep_rare_labels_precise():
    market = create_market("diagnosis")
    assert len(np.unique(market.draw_reference_rows().labels)) == 60
    for site in map(market.draw_seller_site, range(40)):
        probabilities = site.class_probabilities
        is_present = probabilities > 0
        recorded_probabilities = probabilities @ site.label_transitions
        correct_probabilities = probabilities * np.diag(site.label_transitions)

        assert 36 <= is_present.sum() <= 54
        np.testing.assert_allclose(recorded_probabilities, probabilities)
        assert np.all(correct_probabilities >= 0.5 * recorded_probabilities)


def test_screening_has_rare_positives_and_hundreds_of_rows_a_patient():
    market = create_market("screening")

    rows = draw_table(market.draw_buyer_sites(0)[0], 30_000, np.random.default_rng(0))

    assert 0.0003 < rows.labels.mean() < 0.003
    assert 100 < len(rows.labels) / len(np.unique(rows.patients)) < 500


def test_successive_tasks_differ_as_their_change_says():
    tasks = itertools.islice(iterate_tasks(create_market("diagnosis", **SMALL_SIZES), 0), 40)
    changes = set()
    for previous, task in itertools.pairwise(tasks):
        old_rows, new_rows = ({*map(bytes, x.train.features)} for x in (previous, task))
        changed_share = max(len(old_rows - new_rows), len(new_rows - old_rows)) / len(old_rows)
        changes.add(task.change)

        assert not set(task.train.patients) & set(task.validation.patients)
        if task.change == "new_rows":
            assert not old_rows & new_rows
        elif task.change == "edited_rows":
            assert 0 < changed_share < 0.05
        else:
            assert (changed_share, task.model != previous.model) == (0, True)
    assert len(changes) == 3


def test_market_directory_holds_the_drawn_rows(tmp_path):
    market = create_market("diagnosis", **SMALL_SIZES)

    directory = write_market(market, tmp_path)

    largest_index = market.seller_row_counts.argmax()
    blocks = list(market.iterate_seller_blocks(largest_index))
    with np.load(directory.get_seller_path(f"s{largest_index:04d}")) as arrays:
        assert np.array_equal(arrays["patients"], np.concatenate([x.patients for x in blocks]))
        assert len(np.unique(arrays["record_id"])) == len(arrays["features"]) == 9_000
    with np.load(directory.get_buyer_path("b0000", "train")) as arrays:
        assert np.array_equal(arrays["labels"], next(iterate_tasks(market, 0)).train.labels)


def test_pooled_rows_keep_the_class_counts_of_the_reference_mix(monkeypatch):
    monkeypatch.setattr(reference_scores, "MAX_POOLED_ROW_COUNT", 60 * 50)
    market = create_market("diagnosis", **SMALL_SIZES)
    tables = map(market.iterate_seller_blocks, reference_scores.select_reference_mix(market))
    labels = np.concatenate([block.labels for table in tables for block in table])

    rows, weights = reference_scores.draw_pooled_rows(market)

    assert np.bincount(rows.labels).max() == 50
    np.testing.assert_allclose(np.bincount(rows.labels, weights), np.bincount(labels))
