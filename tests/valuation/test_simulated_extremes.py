"""Simulated trainings on unusual shapes and on forged mixtures."""

from dataclasses import replace

import numpy as np
import pytest

from lattice_exchange.datasets.transform import fit_transform
from lattice_exchange.mixtures.geometry import MixtureSpace
from lattice_exchange.mixtures.payload import decode_mixture, encode_mixture
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.simulation.evidence import (
    build_simulated_market,
    simulate_evidence,
    simulate_mixture,
)
from lattice_exchange.simulation.ground_truth import measure_scores
from lattice_exchange.simulation.tables import build_table
from lattice_exchange.valuation.market.mix import Mix
from lattice_exchange.valuation.simulation import coordinates, training
from lattice_exchange.valuation.simulation.evidence import SellerReleases
from lattice_exchange.valuation.simulation.generator import TableGenerator
from lattice_exchange.valuation.simulation.runs import TaskRows, run_trainings
from lattice_exchange.valuation.statistics.context import build_context
from lattice_exchange.valuation.types import TaskData
from testing.in_process_market import GaussianClasses

FAMILY = GaussianClasses(class_count=3, width=48, separation=0.2)
REFERENCE, TRAIN, VALIDATION, SELLER = map(FAMILY.draw_records, (900, 60, 2_000, 9_000), range(4))


def assert_simulation_is_accurate(
    sellers=(SELLER,), reference=REFERENCE, change_mixture=lambda x: x, tolerance=3.0
):
    context, rng = (
        build_context(fit_transform(*reference, max_dimension=16), *reference, 3),
        np.random.default_rng(0),
    )
    space, evidence, releases = MixtureSpace.from_transform(context.transform), {}, {}
    for index, rows in enumerate(sellers):
        key, table = f"s{index}", build_table(context.transform, *rows)
        evidence[key] = simulate_evidence(context, key, table, rng)
        payloads = filter(None, [simulate_mixture(context, table, 0.16, rng)])
        mixtures = (change_mixture(decode_mixture(x, space, 3)) for x in payloads)
        releases[key] = SellerReleases(evidence[key][0], tuple(map(encode_mixture, mixtures)))
    mix = Mix.from_profiles(build_simulated_market(context, evidence).profiles.values(), 60)
    data = TaskData(*TRAIN, *VALIDATION, ModelSpec())
    task_rows = TaskRows.from_task(context, data)
    generator = TableGenerator(task_rows.public, lambda profile: releases[profile.seller_id])

    runs = run_trainings(task_rows, data.model, mix, generator)

    accuracy = 100 * np.mean(runs.whole.argmax(axis=0) == np.sort(VALIDATION[1]))
    expected = measure_scores(TRAIN, VALIDATION, sellers, data.model).accuracy
    assert accuracy == pytest.approx(expected, abs=tolerance)
    return runs


def test_a_sample_represents_a_large_mix_with_a_tiny_seller(monkeypatch):
    monkeypatch.setattr(training, "_MAX_VALUE_COUNT", 500_000)

    runs = assert_simulation_is_accurate([SELLER, FAMILY.draw_records(100, 5, classes=[1])])

    assert runs.sample_share < 0.4


def test_sellers_of_one_class_each():
    assert_simulation_is_accurate([FAMILY.draw_records(4_000, 5 + x, [x]) for x in range(3)])


def test_features_beyond_the_width_of_the_coordinates(monkeypatch):
    monkeypatch.setattr(coordinates, "MAX_WIDTH", 28)

    assert_simulation_is_accurate()


def test_features_that_are_constant_in_the_reference_set():
    features = REFERENCE[0] * (np.arange(48) >= 20)

    assert_simulation_is_accurate(reference=(features, REFERENCE[1]))


def test_a_reference_set_with_fewer_rows_than_features_and_without_a_class():
    assert_simulation_is_accurate(reference=FAMILY.draw_records(40, 0, classes=[0, 1]))


@pytest.mark.parametrize("factor", [0, 1e9, -1])
@pytest.mark.parametrize(
    "name",
    ["label_counts", "metric", "center_deviations", "label_deviations", "variances", "covariance"],
)
def test_a_mixture_with_an_extreme_field_gives_no_failure(name, factor):
    def change_mixture(mixture):
        return replace(mixture, **{name: factor * getattr(mixture, name)})

    assert_simulation_is_accurate(change_mixture=change_mixture, tolerance=6)
