"""The MLP surrogate on a market whose classes are not linearly separable."""

import dataclasses

import numpy as np
import pytest

from lattice_exchange.datasets.transform import fit_transform
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.simulation import sites
from lattice_exchange.simulation.evidence import build_simulated_market, simulate_evidence
from lattice_exchange.simulation.families.dermatology import DermatologyFamily
from lattice_exchange.simulation.ground_truth import fit_models
from lattice_exchange.simulation.tables import build_table
from lattice_exchange.valuation.estimation.surrogates.mlp_surrogate import (
    predict_with_mlp_surrogate,
)
from lattice_exchange.valuation.estimation.surrogates.mlp_training_set import draw_seller_rows
from lattice_exchange.valuation.market.mix import Mix
from lattice_exchange.valuation.statistics.context import build_context
from lattice_exchange.valuation.tasks.task import prepare_task
from lattice_exchange.valuation.types import TaskData

RNG = np.random.default_rng(0)
FAMILY = DermatologyFamily(RNG)
REFERENCE = sites.draw_reference_site(FAMILY, RNG).sample_rows(1_000, RNG)
SELLER = sites.draw_buyer_site(FAMILY, RNG).sample_rows(20_000, RNG)
BUYER_SITE = sites.draw_buyer_site(FAMILY, RNG)
TRAIN, VALIDATION = BUYER_SITE.sample_rows(500, RNG), BUYER_SITE.sample_rows(3_000, RNG)
MODEL = ModelSpec("mlp", 64, 5.0)


@pytest.fixture(scope="module")
def context():
    return build_context(fit_transform(*REFERENCE), *REFERENCE, 8)


@pytest.fixture(scope="module")
def task(context):
    return prepare_task(context, TaskData(*TRAIN, *VALIDATION, MODEL))


@pytest.fixture(scope="module")
def profile(context):
    table = build_table(context.transform, *SELLER)
    evidence = simulate_evidence(context, "a", table, np.random.default_rng(0))
    return build_simulated_market(context, {"a": evidence}).profiles["a"]


def repeat_seller(profile, seller_count):
    profiles = [dataclasses.replace(profile, seller_id=str(i)) for i in range(seller_count)]
    return Mix.from_profiles(profiles, len(TRAIN[1]))


def test_many_sellers_get_as_many_distinct_rows_as_one(task, profile):
    def count_distinct_rows(seller_count):
        rows = draw_seller_rows(task, repeat_seller(profile, seller_count), 6_144)
        return len(np.unique(np.vstack(rows.inputs), axis=0))

    assert count_distinct_rows(24) == pytest.approx(count_distinct_rows(1), rel=0.03)
    assert count_distinct_rows(24) > 3_500


def test_each_sellers_rows_have_its_weight_in_the_mix(task, profile):
    mix = repeat_seller(profile, 2).reweight_sources(np.array([1, 9_999]), buyer_share=0.3)

    rows = draw_seller_rows(task, mix, 10_000)

    block_masses = rows.masses.sum(axis=0).reshape(len(rows.inputs), -1).sum(axis=1)
    assert [block_masses[0], block_masses[1:].sum()] == pytest.approx(mix.seller_masses, rel=1e-3)


def test_surrogate_is_nearer_to_real_training_than_the_baseline_is(task, profile):
    true_score = fit_models(TRAIN, [SELLER], MODEL).score_rows(VALIDATION, None).accuracy

    logits = predict_with_mlp_surrogate(task, repeat_seller(profile, 1), np.ones(8, np.float32))

    score = 100 * task.scorer.find_correct_rows(logits).mean()
    assert abs(score - true_score) < abs(task.baseline_score - true_score) / 2
