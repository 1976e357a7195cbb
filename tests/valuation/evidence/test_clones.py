"""The clone test on the hardest family, which has 2 classes and 32 features."""

import numpy as np
import pytest

from lattice_exchange.valuation.statistics.clones import group_clones, is_reference_copy
from testing.cheating.fabrication import Records, jitter_copies, shift_records
from testing.cheating.populations import Population, list_copy_pairs

ROW_COUNT = 20_000


@pytest.fixture
def population():
    return Population("teacher", seed=3)


@pytest.mark.parametrize("is_shifted", [False, True])
def test_jittered_identities_are_copies_but_a_second_sample_is_not(population, is_shifted):
    sample_site = population.draw_site()
    original = sample_site(ROW_COUNT)
    copies = [population.copy_table(original, 0.5, is_shifted=is_shifted) for _ in range(2)]
    tables = [original, *copies, sample_site(ROW_COUNT)]

    pairs = list_copy_pairs(list(map(population.build_fingerprint, tables)))

    assert {(0, 1), (0, 2)} <= set(pairs) <= {(0, 1), (0, 2), (1, 2)}


def test_a_rescaled_table_is_a_copy(population):
    original = population.draw_site()(ROW_COUNT)
    rescaled = Records(0.85 * original.features, original.labels)

    assert list_copy_pairs(list(map(population.build_fingerprint, [original, rescaled]))) == [
        (0, 1)
    ]


def test_samples_of_one_site_are_not_copies_of_each_other_or_of_the_reference(population):
    sample_site = population.draw_site()
    fingerprints = [population.build_fingerprint(sample_site(8_000)) for _ in range(40)]

    assert list_copy_pairs(fingerprints) == []
    reference = population.context.reference_table_moments
    assert not any(is_reference_copy(fingerprint, reference) for fingerprint in fingerprints)


def test_independent_sparse_tables_are_not_copies(population):
    # The product of two features is always zero, so only the diagonal has a sampling error.
    def draw_fingerprint():
        labels = population.random.integers(2, size=ROW_COUNT)
        rows = np.zeros((ROW_COUNT, 32), np.int8)
        rows[np.arange(ROW_COUNT), population.random.integers(31, size=ROW_COUNT) + labels] = 100
        return population.build_table_fingerprint((rows, labels))

    assert list_copy_pairs([draw_fingerprint() for _ in range(30)]) == []


def test_an_inflated_and_shifted_reference_set_is_a_reference_copy(population):
    inflated = jitter_copies(population.reference, ROW_COUNT, 0.5, population.random)
    fingerprint = population.build_fingerprint(shift_records(inflated, 0.15, population.random))

    assert is_reference_copy(fingerprint, population.context.reference_table_moments)


def test_a_chain_of_copies_maps_to_the_first_listed_seller_in_listing_order():
    sequences = {"a": 3, "b": 2, "c": 1, "d": 4}

    original_ids = group_clones([("a", "b"), ("b", "c")], sequences)

    assert list(original_ids.items()) == [("b", "c"), ("a", "c")]
