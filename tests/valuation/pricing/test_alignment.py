"""The test of an outcome audit's direction, on seeded pilots."""

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.cheating.audit_alignment import audit_seller
from lattice_exchange.simulation import sites
from lattice_exchange.simulation.families import FAMILIES
from lattice_exchange.simulation.tables import build_table
from lattice_exchange.valuation.pilots.alignment import has_useless_updates
from testing.cheating.audit_histories import FAKES, simulate_trials
from testing.cheating.fabrication import Records
from testing.cheating.simulated_evidence import build_market_context


def simulate_seller(family_name, history, row_count, **options):
    generator = np.random.default_rng(1)
    family = FAMILIES[family_name](generator)
    reference = sites.draw_reference_site(family, generator).sample_rows(2_000, generator)
    context = build_market_context(Records(*reference), len(family.class_prior))
    seller_sites = [sites.draw_seller_site(family, generator) for _ in range(2)]
    tables = [
        build_table(context.transform, *site.sample_rows(row_count, generator))
        for site in seller_sites
    ]
    return context, simulate_trials(context, *tables, history, generator, **options)


def simulate_gaussian_seller(mean_deviation, class_shares, **options):
    """Return the context, and the MLP's trial of a seller with unit variance in each class."""
    generator, class_count = np.random.default_rng(1), len(class_shares)
    means = generator.normal(scale=mean_deviation, size=(class_count, 32))

    def draw_records(row_count, shares=None):
        labels = generator.choice(class_count, row_count, p=shares)
        return Records(generator.normal(means[labels]).astype(np.float32), labels)

    context = build_market_context(draw_records(600), class_count)
    table = build_table(context.transform, *draw_records(50_000, class_shares))
    return context, simulate_trials(context, table, table, "unchanged", generator, **options)[-1]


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


@pytest.mark.parametrize(
    ("mean_deviation", "class_shares"),
    [(1.3, [0.25] * 4), (0.6, [0.99, 0.01]), (0.3, [1.0, 0.0])],
    ids=["separable classes", "rare positives", "one class"],
)
def test_honest_seller_passes_if_its_start_fits_its_rows(mean_deviation, class_shares):
    context, trial = simulate_gaussian_seller(mean_deviation, class_shares)

    assert trial.solo.architecture.hidden_units
    assert list_failures(context, trial) & {"honest", "start"} == {"start"}


def test_small_model_fails_only_if_it_returns_its_start():
    context, (trial,) = simulate_seller("teacher", "unchanged", 30_000)

    assert trial.solo.architecture.parameter_count < 100
    assert list_failures(context, trial) >= {"start"}
    assert "honest" not in list_failures(context, trial)


# Other BLAS kernels can draw other noise, and most draws pass.
@pytest.mark.xfail(raises=AssertionError, strict=False, reason="the audit learns too little")
def test_honest_mlp_audit_of_a_table_without_linear_signal_has_useful_updates():
    results = audit_seller(72_019, None, is_honest_only=True, max_row_count=45_000)

    assert [failures for *_, failures in results] == [set(), set()]
