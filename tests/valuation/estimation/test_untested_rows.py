"""Small sellers in a market of many classes, most of which their sketches cannot list."""

import dataclasses

import numpy as np
import pytest

from lattice_exchange.audit.parameters import MIN_TESTED_COUNT, compute_count_margin
from lattice_exchange.datasets.transform import fit_transform
from lattice_exchange.privacy.sketch_budget import get_published_rho
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.simulation.evidence import build_simulated_market, simulate_evidence
from lattice_exchange.simulation.ground_truth import measure_true_gain
from lattice_exchange.simulation.tables import build_table
from lattice_exchange.valuation.estimation.class_counts import count_classes
from lattice_exchange.valuation.estimation.effects.untested_rows import (
    COUNT_MARGIN,
    MIN_LISTED_COUNT,
    estimate_untested_rows,
)
from lattice_exchange.valuation.estimation.session import TaskSession
from lattice_exchange.valuation.market.mix import Mix
from lattice_exchange.valuation.statistics.context import build_context
from lattice_exchange.valuation.tasks.task import prepare_task
from lattice_exchange.valuation.types import TaskData

WIDTH, CLASS_COUNT = 32, 24
CLASS_WEIGHTS = np.r_[[3.0] * 3, [1.0] * (CLASS_COUNT - 3)]
BUYER_CLASS_COUNT = 18
LOGISTIC = ModelSpec(l2_penalty=3.0)


def draw_rows(row_count, seed, class_count=CLASS_COUNT):
    centers = np.random.default_rng(0).normal(0, 0.5, (CLASS_COUNT, WIDTH))
    rng, weights = np.random.default_rng(seed), CLASS_WEIGHTS[:class_count]
    labels = rng.choice(class_count, row_count, p=weights / weights.sum())
    features = centers[labels] + rng.normal(0, 0.1, WIDTH) + rng.normal(size=(row_count, WIDTH))
    return features.astype(np.float32), labels


REFERENCE, VALIDATION = draw_rows(2_000, 1), draw_rows(2_000, 2)
TRAIN = draw_rows(400, 3, BUYER_CLASS_COUNT)
SMALL_IDS = [f"small{index}" for index in range(12)]
TABLES = {seller_id: draw_rows(1_000, 10 + index) for index, seller_id in enumerate(SMALL_IDS)}
TABLES["incomplete"] = draw_rows(20_000, 4, BUYER_CLASS_COUNT)
CONTEXT = build_context(fit_transform(*REFERENCE), *REFERENCE, CLASS_COUNT)


@pytest.fixture(scope="module")
def evidence():
    rng = np.random.default_rng(0)
    return {
        seller_id: simulate_evidence(CONTEXT, seller_id, build_table(CONTEXT.transform, *rows), rng)
        for seller_id, rows in TABLES.items()
    }


@pytest.fixture(scope="module")
def profiles(evidence):
    return build_simulated_market(CONTEXT, evidence).profiles


@pytest.fixture(scope="module")
def task():
    return prepare_task(CONTEXT, TaskData(*TRAIN, *VALIDATION, LOGISTIC))


def test_the_margin_is_that_of_the_published_rho():
    assert compute_count_margin(get_published_rho(1_000)) == COUNT_MARGIN
    assert MIN_LISTED_COUNT == COUNT_MARGIN + MIN_TESTED_COUNT


def test_the_expected_rows_of_honest_sellers_are_unbiased(profiles, task):
    mix = Mix.from_profiles(map(profiles.get, SMALL_IDS), len(TRAIN[1]))

    untested = estimate_untested_rows(task, mix)

    tested_count = count_classes(task, mix).sellers.sum()
    expected_count = tested_count + untested.margin_counts.sum() + untested.unlisted_counts.sum()
    assert tested_count < 3_000
    assert expected_count == pytest.approx(12_000, rel=0.3)


def test_no_count_above_the_tested_one_has_weight(evidence, task):
    sketch, pilots = evidence["incomplete"]
    tested_counts = np.where(np.arange(CLASS_COUNT) < 8, 32.0, 0)
    results = []
    for margin in (COUNT_MARGIN, compute_count_margin(0.002)):
        sample_counts = tested_counts + margin * (tested_counts > 0)
        forged = dataclasses.replace(
            sketch, counts=tested_counts, sample_counts=sample_counts, credited_row_count=256
        )
        market = build_simulated_market(CONTEXT, {"incomplete": (forged, pilots)})
        mix = Mix.from_profiles(market.profiles.values(), len(TRAIN[1]))
        np.testing.assert_array_equal(count_classes(task, mix).sellers, [tested_counts])
        assert mix.seller_masses.tolist() == [256]
        results.append(estimate_untested_rows(task, mix))

    np.testing.assert_array_equal(*results)


@pytest.mark.parametrize("metric", ["accuracy", "auroc"])
@pytest.mark.parametrize("seller_ids", [SMALL_IDS[:1], SMALL_IDS, ["incomplete"]], ids=len)
def test_the_interval_holds_for_a_buyer_that_lacks_classes(profiles, seller_ids, metric, request):
    session = TaskSession(prepare_task(CONTEXT, TaskData(*TRAIN, *VALIDATION, LOGISTIC, metric)))

    estimate = session.estimate_mix(map(profiles.get, seller_ids), is_final=True).estimate

    truth = measure_true_gain(TRAIN, VALIDATION, [TABLES[key] for key in seller_ids], LOGISTIC)
    assert estimate.gain_interval[0] <= truth.get_gain(metric) <= estimate.gain_interval[1]
    # Ranking the six absent classes, or not, makes a difference of 11 points.
    assert metric != "auroc" or abs(estimate.predicted_gain - truth.get_gain(metric)) < 3.5
    if (seller_ids, metric) == (SMALL_IDS[:1], "auroc"):
        request.applymarker(
            pytest.mark.xfail(
                raises=AssertionError, strict=False, reason="noise hides a rare class"
            )
        )
    assert metric != "auroc" or abs(estimate.predicted_gain - truth.get_gain(metric)) < 3
