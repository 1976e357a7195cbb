"""Degenerate tasks and pilots give a sensible valuation or a `LatticeError`."""

import dataclasses

import numpy as np
import pytest

from lattice_exchange.datasets.transform import fit_transform, quantize_rows
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.simulation.evidence import simulate_evidence
from lattice_exchange.simulation.ground_truth import measure_true_gain
from lattice_exchange.valuation.market.market import build_market
from lattice_exchange.valuation.market.prior import fit_market_prior
from lattice_exchange.valuation.market.profile import build_seller_profile
from lattice_exchange.valuation.pilots.coordinator import PilotPlan
from lattice_exchange.valuation.pilots.shortfall import has_operator_shortfall
from lattice_exchange.valuation.statistics.context import build_context
from lattice_exchange.valuation.tasks.task import prepare_task
from lattice_exchange.valuation.types import Tariff, TaskData, ValuationRequest
from lattice_exchange.valuation.valuator import Valuator

CLASS_COUNT = 3
LOGISTIC = ModelSpec()


def draw_rows(row_count, seed, *, shift=0.05):
    """Return balanced classes. The last feature is constant, so the transform drops it."""
    rng = np.random.default_rng(seed)
    labels = np.arange(row_count) % CLASS_COUNT
    centers = 1.5 * np.eye(CLASS_COUNT, 8) + rng.normal(0, shift, (CLASS_COUNT, 8))
    features = (centers[labels] + rng.normal(size=(row_count, 8))).astype(np.float32)
    features[:, -1] = 0
    return features, labels


REFERENCE, TRAIN, VALIDATION = draw_rows(900, 1, shift=0.4), draw_rows(60, 2), draw_rows(1200, 3)
SELLER_ROWS = draw_rows(6000, 4)
CONTEXT = build_context(fit_transform(*REFERENCE), *REFERENCE, CLASS_COUNT)
PRIOR = fit_market_prior(CONTEXT, [])


def simulate_seller(handler=None):
    table = quantize_rows(CONTEXT.transform.project_rows(SELLER_ROWS[0])), SELLER_ROWS[1]
    return simulate_evidence(CONTEXT, "seller", table, np.random.default_rng(0), handler)


def build_profile(sketch, pilots, prior=PRIOR):
    return build_seller_profile(
        CONTEXT,
        prior,
        seller_id="seller",
        commitment_id="seller",
        listing_sequence=0,
        sketch=sketch,
        pilots=pilots,
    )


def value_task(evidence, train, model, seller_ids=("seller",)):
    market = build_market([build_profile(*evidence)])
    valuator = Valuator(prepare_task(CONTEXT, TaskData(*train, *VALIDATION, model)))
    return valuator.value_request(market, ValuationRequest(seller_ids), Tariff())


def scale_feature(rows, index, deviation):
    features = rows[0].copy()
    features[:, index] = deviation * np.random.default_rng(0).uniform(-1, 1, len(features))
    return features, rows[1]


@pytest.fixture(scope="module")
def evidence():
    return simulate_seller()


@pytest.mark.parametrize(
    ("train", "model"),
    [
        ((np.zeros_like(TRAIN[0]), TRAIN[1]), LOGISTIC),
        (TRAIN, ModelSpec(l2_penalty=1e-12)),
        (scale_feature(TRAIN, 0, 0), LOGISTIC),
    ],
    ids=["constant_rows", "least_penalty", "constant_feature"],
)
def test_a_degenerate_task_is_valued_like_real_training(evidence, train, model):
    truth = measure_true_gain(train, VALIDATION, [SELLER_ROWS], model)

    valuation = value_task(evidence, train, model)

    assert valuation.baseline_score == pytest.approx(truth.baseline.accuracy, abs=1)
    assert valuation.predicted_gain == pytest.approx(truth.get_gain("accuracy"), abs=2)


def test_a_pilot_of_zeros_gains_nothing_and_fails_an_outcome_audit(evidence, monkeypatch):
    # The table is smaller than any that is audited.
    monkeypatch.setattr("lattice_exchange.valuation.pilots.shortfall._MIN_EFFECTIVE_SIZE", 0)
    sketch, pilots = simulate_seller(lambda _, __, request, *___: bytes(len(request.parameters)))

    valuation = value_task((sketch, pilots), TRAIN, LOGISTIC)

    assert valuation.price_cents <= value_task((sketch, []), TRAIN, LOGISTIC).price_cents
    assert has_operator_shortfall(CONTEXT, pilots[-1], evidence[1][-1])


@pytest.mark.parametrize("round_count", [1, 4, 9])
def test_a_pilot_that_ended_early_changes_the_prediction_little(evidence, round_count, monkeypatch):
    monkeypatch.setattr(PilotPlan, "total_round_count", round_count)
    sketch, truncated = simulate_seller(None)

    valuation = value_task((sketch, truncated), TRAIN, LOGISTIC)

    expected_gain = value_task(evidence, TRAIN, LOGISTIC).predicted_gain
    assert valuation.predicted_gain == pytest.approx(expected_gain, abs=1)
    assert build_profile(sketch, truncated).evidence_id != build_profile(*evidence).evidence_id


def test_the_evidence_id_covers_the_covariances_of_the_prior(evidence):
    priors = [PRIOR, dataclasses.replace(PRIOR, covariances=1.5 * PRIOR.covariances)]

    assert len({build_profile(*evidence, prior).evidence_id for prior in priors}) == len(priors)


@pytest.mark.parametrize(
    ("train", "model", "expected_message"),
    [
        (TRAIN, ModelSpec(l2_penalty=1e300), "l2_penalty must be in"),
        (TRAIN, ModelSpec(l2_penalty=1e-300), "l2_penalty must be in"),
        (TRAIN, ModelSpec("mlp", l2_penalty=3000), r"1000\] for mlp, got 3000"),
        (scale_feature(TRAIN, 1, 1e-42), LOGISTIC, "feature 2 has a deviation"),
        (scale_feature(TRAIN, 1, 1e-8), ModelSpec("mlp"), "feature 2 has a deviation"),
        (scale_feature(TRAIN, 7, 3e38), LOGISTIC, "train has a magnitude .* in feature 8"),
    ],
)
def test_a_task_that_cannot_be_estimated_is_refused(train, model, expected_message):
    with pytest.raises(LatticeError, match=expected_message):
        prepare_task(CONTEXT, TaskData(*train, *VALIDATION, model))


def test_an_empty_mix_is_refused(evidence):
    with pytest.raises(LatticeError, match="at least 1 seller"):
        value_task(evidence, TRAIN, LOGISTIC, seller_ids=())


def test_training_weight_is_the_tested_rows_and_size_is_the_credited_rows(evidence):
    sketch, pilots = evidence
    untested = dataclasses.replace(sketch, counts=np.full(CLASS_COUNT, 32.0), credited_row_count=96)
    copied = dataclasses.replace(sketch, credited_row_count=sketch.credited_row_count // 8)

    profiles = [build_profile(x, pilots) for x in (sketch, untested, copied)]

    tested_count = sketch.counts.sum()
    assert [x.class_row_counts.sum() for x in profiles] == [tested_count, 96, tested_count]
    assert [x.row_count for x in profiles] == [tested_count, 96, tested_count // 8]
