"""The test of an outcome audit's direction, on seeded pilots."""

import numpy as np
import pytest
from msgspec.structs import replace

from lattice_exchange.simulation import sites
from lattice_exchange.simulation.families import FAMILIES
from lattice_exchange.simulation.tables import build_table
from lattice_exchange.valuation.pilots.alignment import has_useless_updates
from testing.cheating.audit_histories import FAKES, simulate_trials
from testing.cheating.fabrication import Records
from testing.cheating.simulated_evidence import build_market_context


def simulate_seller(family_name, history, row_count):
    generator = np.random.default_rng(1)
    family = FAMILIES[family_name](generator)
    reference = sites.draw_reference_site(family, generator).sample_rows(2_000, generator)
    context = build_market_context(Records(*reference), len(family.class_prior))
    seller_sites = [sites.draw_seller_site(family, generator) for _ in range(2)]
    tables = [
        build_table(context.transform, *site.sample_rows(row_count, generator))
        for site in seller_sites
    ]
    return context, simulate_trials(context, *tables, history, generator)


def list_failures(context, trial, **changes):
    return {
        behavior
        for behavior, audit in trial.audits.items()
        if has_useless_updates(
            context, trial.sketch, replace(audit, **changes), trial.solo, trial.erased_shares
        )
    }


@pytest.mark.parametrize("history", ["unchanged", "erased", "appended", "earlier release"])
def test_only_faked_updates_fail(history):
    context, trials = simulate_seller("dermatology", history, 70_000)

    assert [list_failures(context, trial) for trial in trials] == [set(FAKES)] * 2


def test_audit_of_an_earlier_release_is_judged_without_its_stored_start():
    context, (trial,) = simulate_seller("dermatology", "unchanged", 30_000)

    assert list_failures(context, trial, start=None) == set(FAKES)


def test_direction_is_not_tested_after_most_of_a_class_is_erased():
    context, (trial,) = simulate_seller("dermatology", "unchanged", 30_000)

    assert list_failures(context, trial._replace(erased_shares={0: 0.5})) == {"start"}


def test_small_model_fails_only_if_it_returns_its_start():
    context, (trial,) = simulate_seller("teacher", "unchanged", 30_000)

    assert trial.solo.architecture.parameter_count < 100
    assert list_failures(context, trial) >= {"start"}
    assert "honest" not in list_failures(context, trial)


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="a small model's direction is untested"
)
def test_small_model_fails_if_it_returns_only_noise():
    context, (trial,) = simulate_seller("teacher", "unchanged", 30_000)

    assert "noise" in list_failures(context, trial)
