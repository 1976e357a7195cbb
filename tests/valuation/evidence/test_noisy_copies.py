"""A table that is noisier than an earlier one is sold only if it shows that it differs."""

import pytest

from lattice_exchange.valuation.market.market import Copy, summarize_market
from testing.cheating.fabrication import Records
from testing.cheating.populations import Population, judge_later_table

ROW_COUNT, TRIAL_COUNT = 20_000, 8
LOW_RHO_VALUES = [0.015, 0.008, 0.002]


@pytest.fixture
def population():
    return Population("dermatology", 3)


def count_exclusions(population, derive_records, original_rho=None, later_rho=None):
    count = 0
    for _ in range(TRIAL_COUNT):
        records = (sample_site := population.draw_site())(ROW_COUNT)
        original = population.build_fingerprint(records, original_rho)
        later = population.build_fingerprint(derive_records(records, sample_site), later_rho)
        copy = judge_later_table(original, later)
        assert copy is None or copy.seller_ids == ("later", "original")
        count += copy is not None
    return count


@pytest.mark.parametrize("rho", LOW_RHO_VALUES)
@pytest.mark.parametrize("kind", ["exact", "shifted", "partial"])
def test_copy_with_a_low_rho_is_not_sold(population, kind, rho):
    def copy_records(records, _):
        if kind == "partial":
            return Records(*(array[: 3 * ROW_COUNT // 4] for array in records))
        return population.copy_table(records, 0, is_shifted=kind == "shifted")

    assert count_exclusions(population, copy_records, later_rho=rho) >= TRIAL_COUNT - 1


@pytest.mark.parametrize("rho", LOW_RHO_VALUES)
def test_table_of_another_site_with_a_low_rho_is_sold(population, rho):
    def draw_records(*_):
        return population.draw_site()(ROW_COUNT)

    assert count_exclusions(population, draw_records, later_rho=rho) <= (rho < 0.008)


@pytest.mark.parametrize("later_rho", [None, 0.002])
def test_noisy_table_excludes_no_later_table_of_its_site(population, later_rho):
    def draw_records(_, sample_site):
        return sample_site(ROW_COUNT)

    assert count_exclusions(population, draw_records, 0.002, later_rho) == 0


def test_small_table_of_the_same_site_with_a_low_rho_is_sold(population):
    def draw_records(_, sample_site):
        return sample_site(ROW_COUNT // 4)

    assert count_exclusions(population, draw_records, later_rho=0.008) == 0


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the original is as noisy")
def test_copy_of_a_noisy_table_is_not_sold(population):
    assert count_exclusions(population, lambda records, _: records, 0.008) >= TRIAL_COUNT - 1


def test_confirmed_copy_is_no_possible_copy():
    copies = [Copy("c", "a", False, False), Copy("c", "b", False), Copy("d", "a", False, False)]

    summary = summarize_market(copies, dict(zip("abcd", range(4), strict=True)), frozenset())

    assert (summary.original_ids.keys(), summary.possible_copy_ids) == ({"c", "d"}, {"d"})
