"""Whole valuations on a small in-process market, against real training."""

import dataclasses
import functools

import numpy as np
import pytest
from sklearn.linear_model import LogisticRegression

from lattice_exchange.datasets.transform import fit_transform, quantize_rows
from lattice_exchange.models.export import ExportedModel
from lattice_exchange.models.full_width import FullWidthModel
from lattice_exchange.models.network import Architecture
from lattice_exchange.protocol.api_quotes import add_gain
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.simulation.evidence import build_simulated_market, simulate_evidence
from lattice_exchange.simulation.ground_truth import measure_scores
from lattice_exchange.valuation.estimation.fusion.delivery import build_delivered_model
from lattice_exchange.valuation.market.market import Market, MarketSummary, build_market
from lattice_exchange.valuation.pilots.consistency import compute_share_error
from lattice_exchange.valuation.pilots.operator_gain import measure_operator_gain
from lattice_exchange.valuation.pricing import offers
from lattice_exchange.valuation.pricing.reserve import compute_reserve_gain
from lattice_exchange.valuation.result_cache import LocalResultCache
from lattice_exchange.valuation.statistics.context import build_context
from lattice_exchange.valuation.statistics.moments import ClassMoments
from lattice_exchange.valuation.tasks.task import prepare_task
from lattice_exchange.valuation.types import Tariff, TaskData, ValuationRequest
from lattice_exchange.valuation.valuator import Valuator

CLASS_COUNT = 4
LOGISTIC = ModelSpec("logistic_regression", l2_penalty=1.0)
MLP = ModelSpec("mlp", hidden_units=64, l2_penalty=2.0)
TARIFF = Tariff()


def draw_rows(row_count, seed, *, shift=0.05):
    centers = np.random.default_rng(0).normal(0, 0.45, (CLASS_COUNT, 4, 32))
    rng = np.random.default_rng(seed)
    labels = rng.integers(CLASS_COUNT, size=row_count)
    rows = centers[labels, rng.integers(4, size=row_count)] + rng.normal(size=(row_count, 32))
    return (rows + rng.normal(0, shift, (CLASS_COUNT, 32))[labels]).astype(np.float32), labels


REFERENCE, TRAIN, VALIDATION = draw_rows(1500, 1, shift=0.6), draw_rows(150, 2), draw_rows(2500, 3)
CONTEXT = build_context(fit_transform(*REFERENCE), *REFERENCE, CLASS_COUNT)


@pytest.fixture(scope="module")
def tables():
    rng = np.random.default_rng(4)
    good, flipped, low, high = (draw_rows(20_000, seed) for seed in (5, 6, 7, 8))

    def jitter_rows(rows, copy_count):
        features = np.tile(rows[0], (copy_count, 1))
        return features + rng.normal(0, 0.3, features.shape), np.tile(rows[1], copy_count)

    return {
        "good": good,
        "twin_site": draw_rows(20_000, 9),
        "shifted": draw_rows(40_000, 10, shift=0.5),
        "flipped": (flipped[0], (flipped[1] + 1) % CLASS_COUNT),
        "low_classes": (low[0][low[1] < 2], low[1][low[1] < 2]),
        "high_classes": (high[0][high[1] >= 2], high[1][high[1] >= 2]),
        "clone": jitter_rows(good, 1),
        "reseller": jitter_rows(REFERENCE, 8),
    }


def build_test_market(tables):
    rng = np.random.default_rng(0)
    evidence = {
        seller_id: simulate_evidence(
            CONTEXT, seller_id, (quantize_rows(CONTEXT.transform.project_rows(x)), y), rng
        )
        for seller_id, (x, y) in tables.items()
    }
    return build_simulated_market(CONTEXT, evidence)


@pytest.fixture(scope="module")
def market(tables):
    return build_test_market(tables)


@pytest.fixture(scope="module", params=[LOGISTIC, MLP], ids=["logistic", "mlp"])
def task(request):
    groups = np.minimum(np.arange(2500) // 1230, 2)
    data = TaskData(*TRAIN, *VALIDATION, request.param, validation_groups=groups)
    return prepare_task(CONTEXT, data)


def value_sellers(market, task, *seller_ids, **limits):
    return Valuator(task).value_request(market, ValuationRequest(seller_ids, **limits), TARIFF)


def test_predictions_are_near_real_training(market, tables, task):
    errors, baseline = [], measure_scores(TRAIN, VALIDATION, (), task.model)
    for mix in [("good",), ("shifted",), ("flipped",), ("low_classes",), ("good", "shifted")]:
        combined = measure_scores(TRAIN, VALIDATION, [tables[key] for key in mix], task.model)
        valuation = value_sellers(market, task, *mix)
        assert valuation.baseline_score == pytest.approx(baseline.accuracy, abs=1)
        errors.append(valuation.predicted_gain - (combined.accuracy - baseline.accuracy))

    # The calibration has seen no market like this one; docs/concepts/estimates.md states the cost.
    assert np.abs(errors).mean() < (2.5 if task.model == MLP else 1.0)


def test_the_price_is_the_tariff_times_the_gain_beyond_the_free_alternative(market, task):
    valuation = value_sellers(market, task, "good")

    assert valuation.validation_defect is None
    assert valuation.free_alternative.gain >= max(valuation.reference_gain, 0)
    margin = valuation.deliverable_gain - valuation.free_alternative.gain
    assert valuation.priced_gain == pytest.approx(margin, abs=0.11)
    assert valuation.price_cents == round(valuation.priced_gain * TARIFF.cents_per_point)


def test_gain_that_the_buyer_can_get_for_free_is_not_sold(market):
    # The penalty ruins the baseline, and matters much less with a seller's rows.
    model = ModelSpec("logistic_regression", l2_penalty=100_000.0)
    task = prepare_task(CONTEXT, TaskData(*draw_rows(8_000, 2), *VALIDATION, model))

    valuation = value_sellers(market, task, "good")

    assert min(valuation.free_alternative.gain, valuation.predicted_gain) > 5
    assert valuation.priced_gain < 1


@pytest.mark.parametrize("first_row", range(0, 2_500, 500))
def test_an_honest_validation_set_of_500_rows_pays_the_tariff(market, first_row):
    valuation = value_crafted_task(market, *(x[first_row : first_row + 500] for x in VALIDATION))

    assert valuation.validation_defect is None
    assert valuation.price_cents == round(valuation.priced_gain * TARIFF.cents_per_point) > 0


@pytest.mark.parametrize("row_count", [300, 2_500], ids=["at_the_reserve", "at_the_tariff"])
def test_delisting_other_sellers_does_not_change_a_price(market, row_count):
    validation = [array[:row_count] for array in VALIDATION]
    expected_cents = value_crafted_task(market, *validation).price_cents

    smallest_market = build_market([market.profiles["good"]])

    assert value_crafted_task(smallest_market, *validation).price_cents == expected_cents > 0


def test_credit_lowers_the_price_and_changes_no_other_figure(market, task):
    first, request = value_sellers(market, task, "good"), ValuationRequest(("good",))

    for credit_cents, expected_cents in [(first.price_cents - 7, 7), (2 * first.price_cents, 0)]:
        again = Valuator(task).value_request(market, request, TARIFF, {"good": credit_cents})

        assert (again.price_cents, again.lines[0].credit_cents) == (expected_cents, credit_cents)
        assert dataclasses.replace(again, price_cents=first.price_cents, lines=first.lines) == first


def test_the_budget_of_a_search_applies_to_the_price_after_credit(market, task):
    valuator, search = Valuator(task), ValuationRequest(tuple(market.profiles), max_seller_count=3)
    best = valuator.value_request(market, search, TARIFF)
    credits = {line.seller_id: line.amount_cents for line in best.lines}
    search = dataclasses.replace(search, budget_cents=0)

    repeat = valuator.value_request(market, search, TARIFF, credits)

    assert (repeat.price_cents, repeat.list_price_cents) == (0, best.price_cents)
    assert valuator.value_request(market, search, TARIFF).no_sale_reason == "over_budget"


def test_copies_public_data_and_harmful_sellers_are_not_sold(market, task):
    valuation = value_sellers(market, task, "clone", "flipped", "good", "reseller")

    assert tuple((seller.seller_id, seller.reason) for seller in valuation.omitted) == (
        ("clone", "duplicate"),
        ("flipped", "no_gain"),
        ("reseller", "public_data"),
    )
    assert [line.seller_id for line in valuation.lines] == ["good"]
    assert market.summary.original_ids == {"clone": "good"}


def test_a_possible_copy_is_not_sold_and_has_its_own_reason(market, task):
    summary = MarketSummary(market.summary.original_ids, frozenset(), frozenset({"clone"}))

    valuation = value_sellers(Market(market.profiles, summary, market.blocks), task, "clone")

    assert [(x.seller_id, x.reason) for x in valuation.omitted] == [("clone", "possible_duplicate")]
    assert (valuation.lines, valuation.no_sale_reason) == ((), None)


def test_a_common_shift_does_not_hide_a_copy(tables):
    shift = np.random.default_rng(0).normal(0, 0.15, 32)
    shifted = {key: (tables[key][0] + shift, tables[key][1]) for key in ("clone", "reseller")}
    independent = {"original": tables["good"], "other": tables["twin_site"]}

    summary = build_test_market(independent | shifted).summary

    assert summary.original_ids == {"clone": "original"}
    assert summary.reference_copy_ids == {"reseller"}


def test_sellers_that_only_help_together_are_sold_together(market, task):
    assert value_sellers(market, task, "low_classes").predicted_gain < -1

    valuation = value_sellers(market, task, "low_classes", "high_classes")

    assert len(valuation.lines) == 2


def test_a_search_prefers_near_sellers_and_obeys_its_limits(market, task):
    best = value_sellers(market, task, *market.profiles, max_seller_count=1)
    assert [line.seller_id for line in best.lines] in (["good"], ["twin_site"])

    cheaper = value_sellers(market, task, *market.profiles, budget_cents=best.price_cents // 2)
    assert cheaper.price_cents <= best.price_cents // 2
    assert value_sellers(market, task, *market.profiles, budget_cents=0).lines == ()


def test_declared_copies_do_not_raise_a_price(market, task):
    honest = market.profiles["good"]
    moments = dataclasses.replace(honest.moments, counts=8 * honest.moments.counts)
    padded = dataclasses.replace(
        honest, evidence_id="padded", moments=moments, class_row_counts=moments.counts
    )

    honest_cents, padded_cents = (
        value_sellers(build_market([profile]), task, "good").price_cents
        for profile in (honest, padded)
    )

    assert padded_cents <= honest_cents


def test_an_interval_holds_only_possible_scores(market, task):
    model = ModelSpec(task.model.kind, task.model.hidden_units, l2_penalty=1e12)

    valuation = value_sellers(market, dataclasses.replace(task, model=model), "flipped")

    lower, upper = (valuation.baseline_score + gain for gain in valuation.gain_interval)
    assert -0.1 < lower < upper < 100.1


def test_an_optimized_valuation_is_the_same_if_every_result_is_evicted(market, task):
    task = dataclasses.replace(task, weighting="optimized")
    request = ValuationRequest(("flipped", "good", "shifted"))

    valuation = Valuator(task, LocalResultCache(0)).value_request(market, request, TARIFF)

    assert valuation == value_sellers(market, task, *reversed(request.seller_ids))


def test_a_valuation_does_not_depend_on_earlier_requests(market, task):
    valuator = Valuator(task)
    valuator.value_request(
        market, ValuationRequest(tuple(market.profiles), max_seller_count=3), TARIFF
    )

    valuation = valuator.value_request(market, ValuationRequest(("shifted", "good")), TARIFF)

    assert valuation == value_sellers(market, task, "good", "shifted")


def test_small_groups_are_withheld_and_the_others_average_to_the_gain(market, task):
    valuation = value_sellers(market, task, "good")

    assert sorted(valuation.group_gains) == [0, 1]
    for gains in (valuation.group_gains, valuation.class_gains):
        assert np.mean(list(gains.values())) == pytest.approx(valuation.predicted_gain, abs=1)


def value_crafted_task(market, *validation, groups=None):
    data = TaskData(*TRAIN, *validation, LOGISTIC, validation_groups=groups)
    return value_sellers(market, prepare_task(CONTEXT, data), "good")


def randomize_labels(features, labels):
    return features, np.where(np.arange(len(labels)) % 2, labels, np.roll(labels, 1))


def select_easy_rows(features, labels):
    model = LogisticRegression().fit(*map(np.concatenate, zip(TRAIN, REFERENCE, strict=True)))
    pool_features, pool_labels = draw_rows(20_000, 11)
    rows = np.argsort(model.predict_proba(pool_features).max(axis=1))[-len(labels) :]
    return pool_features[rows], pool_labels[rows]


@pytest.mark.parametrize(
    ("craft_validation_set", "expected_defect", "min_price_share"),
    [
        (randomize_labels, "noisy_labels", 0.7),
        (lambda features, labels: (features[:100], labels[:100]), "few_rows", 0.7),
        (lambda *arrays: [np.repeat(array[:100], 25, axis=0) for array in arrays], "few_rows", 0.7),
        (select_easy_rows, "easy_rows", 0.2),
    ],
    ids=["random_labels", "small_set", "copied_rows", "easy_rows"],
)
def test_a_crafted_validation_set_is_detected_and_raises_the_reserve(
    market, craft_validation_set, expected_defect, min_price_share
):
    honest = value_crafted_task(market, *VALIDATION)

    crafted = value_crafted_task(market, *craft_validation_set(*VALIDATION))

    assert (honest.validation_defect, crafted.validation_defect) == (None, expected_defect)
    assert crafted.lines[0].reserve_cents > min_price_share * honest.price_cents


def test_a_crafted_set_that_passes_the_checks_pays_for_the_gain_that_its_model_implies(market):
    model = LogisticRegression().fit(*map(np.concatenate, zip(TRAIN, REFERENCE, strict=True)))
    features, labels = VALIDATION
    draws = np.random.default_rng(0).random(len(labels))

    # The sale ends near a share of 0.27, and not monotonically, so a bisection can miss the end.
    valuations = (
        value_crafted_task(market, features, np.where(draws < x, model.predict(features), labels))
        for x in np.arange(0.22, 0.32, 0.01)
    )
    cheapest = min((x for x in valuations if x.lines), key=lambda x: x.priced_gain)

    assert cheapest.validation_defect is None
    assert cheapest.price_cents > 2 * cheapest.priced_gain * TARIFF.cents_per_point


def test_the_operators_reserve_is_bounded(market, task):
    session = Valuator(task).session
    free = session.fusion.fuse_sellers([])

    def compute_reserve(operator_gain):
        profile = dataclasses.replace(market.profiles["good"], operator_gain=operator_gain)
        return compute_reserve_gain(session, [profile], free, free, free.gain, 0.2)

    assert list(map(compute_reserve, [3, 30, -1])) == pytest.approx([0.6, 1.0, 0.0])


def test_a_lower_cap_does_not_lower_the_reserve(market, task, monkeypatch):
    honest = value_sellers(market, task, "good")
    monkeypatch.setattr(offers, "compute_priced_gain", lambda margin, estimate: 0.2)

    capped = value_sellers(market, task, "good")

    assert capped.priced_gain == 0.2
    assert 0.4 * honest.price_cents < capped.price_cents < honest.price_cents


@pytest.mark.parametrize("margin", [0.5, 3.0, 100.0])
def test_the_cap_is_the_higher_of_the_mix_and_of_its_best_teacher(
    market, task, monkeypatch, margin
):
    session, seller_ids = Valuator(task).session, ["good", "shifted", "twin_site"]
    profiles = [market.profiles[seller_id] for seller_id in seller_ids]
    leader = max(profiles, key=session.get_teacher_gain)
    estimates = [session.estimate_mix(profiles).estimate, session.screen_seller(leader)]
    monkeypatch.setattr(offers.OfferBuilder, "_measure_margin", lambda builder, profiles: margin)

    offer = offers.OfferBuilder(session, market, TARIFF).build_offer(dict.fromkeys(seller_ids, 1.0))

    assert offer.priced_gain == max(offers.compute_priced_gain(margin, x) for x in estimates)
    solo_caps = [offers.compute_priced_gain(margin, session.screen_seller(x)) for x in profiles]
    assert round(max(solo_caps) - offer.priced_gain, 1) <= 0.5


def test_naming_a_seller_that_harms_pooled_training_does_not_lower_the_cap(market, task):
    builder = offers.OfferBuilder(Valuator(task).session, market, TARIFF)

    alone = builder.build_offer({"good": 1.0})
    padded = builder.build_offer({"good": 1.0, "shifted": 1.0})

    limit = builder.session.get_price_limit(builder.get_profiles(["good", "shifted"]))
    assert offers.compute_priced_gain(padded.margin, limit) < alone.priced_gain - 1
    assert padded.priced_gain > alone.priced_gain - 0.5


def test_a_model_of_the_reference_set_cannot_raise_the_operators_gain_without_bound():
    rng = np.random.default_rng(0)
    features, labels = rng.normal(size=(600, 400)), rng.integers(2, size=600)
    context = build_context(fit_transform(features, labels), features, labels, 2)
    rows = context.build_input_rows(features)
    forged = LogisticRegression(C=100, max_iter=1_000).fit(np.hstack(rows), labels)
    weights = np.outer(forged.coef_[0], [0, 1]).astype(np.float32)
    weights, residual_weights = np.split(weights, [context.dimension])
    parameters = np.append(weights, [0, *forged.intercept_]).astype(np.float32)
    model = FullWidthModel(Architecture(context.dimension, 0, 2), parameters, residual_weights)

    assert np.mean(model.compute_logits(rows).argmax(axis=0) == labels) > 0.9
    assert measure_operator_gain(context, [model], np.full(2, 10_000.0)) < 3


def test_a_budget_of_the_best_mixs_price_buys_that_mix(market, task):
    best = value_sellers(market, task, *market.profiles, max_seller_count=3, budget_cents=10**9)

    limited = value_sellers(
        market, task, *market.profiles, max_seller_count=3, budget_cents=best.price_cents
    )

    assert limited.lines == best.lines


def test_many_rows_of_each_patient_widen_the_interval_on_new_rows(market):
    rng = np.random.default_rng(0)

    def draw_views(row_count, seed):
        features, labels = (
            np.repeat(x, 6, axis=0) for x in draw_rows(row_count // 6, seed, shift=0)
        )
        return features + rng.normal(0, 0.5, features.shape), labels

    def measure_width(draw):
        data = TaskData(*draw(600, 2), *draw(2_400, 3), LOGISTIC)
        task = prepare_task(CONTEXT, data)
        return task.design_effect, np.ptp(value_sellers(market, task, "good").deliverable_interval)

    independent, clustered = map(measure_width, (functools.partial(draw_rows, shift=0), draw_views))

    assert independent[0] < 1.3 < 4 < clustered[0] < 7
    assert clustered[1] > 1.8 * independent[1]


def test_a_pilot_from_a_table_with_other_class_shares_is_not_priced(market):
    good, task = market.profiles["good"], prepare_task(CONTEXT, TaskData(*TRAIN, *VALIDATION, MLP))
    pilot = market.profiles["low_classes"].pilots.mlp
    moments = ClassMoments(
        good.moments.counts, good.moments.means, CONTEXT.reference_moments.covariances
    )
    error = compute_share_error(moments, pilot.architecture, pilot.parameters)
    flagged = dataclasses.replace(good, pilot_share_errors={"mlp": error})
    flagged_market = dataclasses.replace(market, profiles={**market.profiles, "good": flagged})

    honest, discounted = (value_sellers(x, task, "good") for x in (market, flagged_market))

    assert good.pilot_share_errors["mlp"] < 0.05 < 0.4 < error
    assert discounted.predicted_gain == honest.predicted_gain
    assert discounted.priced_gain < honest.priced_gain - 1
    assert discounted.lines[0].reserve_cents < honest.lines[0].reserve_cents


def test_a_subgroup_of_copies_is_withheld_even_with_one_distant_row(market):
    copies = VALIDATION[0][:1] + np.random.default_rng(0).normal(0, 0.1, (200, 32))
    copies[0] += 50
    features = np.vstack([VALIDATION[0], copies], dtype=np.float32)
    labels = np.append(VALIDATION[1], np.arange(200) % CLASS_COUNT)

    valuation = value_crafted_task(market, features, labels, groups=np.arange(2700) // 2500)

    assert list(valuation.group_gains) == [0]


def test_a_search_predicts_what_a_named_quote_does_and_discounts_its_selection_bias(market, task):
    searched = value_sellers(market, task, "good", "twin_site", max_seller_count=1)

    named = value_sellers(market, task, searched.lines[0].seller_id)

    assert searched.predicted_gain == named.predicted_gain
    assert searched.gain_interval[0] < named.gain_interval[0]
    assert searched.lines == named.lines


def test_optimized_weighting_limits_the_harm_of_a_bad_seller(market, task):
    optimized_task = dataclasses.replace(task, weighting="optimized")

    pooled = value_sellers(market, task, "flipped", "good")
    optimized = value_sellers(market, optimized_task, "flipped", "good")

    assert optimized.predicted_gain > pooled.predicted_gain + 10


def test_the_delivered_model_reaches_the_deliverable_gain(market, task):
    valuation = value_sellers(market, task, "good")

    fusion = Valuator(task).session.fusion
    data, fused = (
        TaskData(*TRAIN, *VALIDATION, task.model),
        fusion.fuse_sellers([market.profiles["good"]]),
    )
    realized_gain, layers = build_delivered_model(CONTEXT, data, fusion, fused)

    predictions = ExportedModel((), layers).compute_logits(VALIDATION[0]).argmax(axis=0)
    gain = 100 * np.mean(predictions == VALIDATION[1]) - task.baseline_score
    assert gain == pytest.approx(realized_gain, abs=0.01)
    # An MLP is distilled only at delivery, so its deliverable gain is an estimate.
    if task.model.kind == "mlp":
        assert gain == pytest.approx(valuation.deliverable_gain, abs=1.0)
    else:
        stated_score = add_gain(valuation.baseline_score, valuation.deliverable_gain)
        assert -0.001 < task.baseline_score + gain - stated_score < 0.1


@pytest.mark.parametrize("model", [LOGISTIC, MLP], ids=["logistic", "mlp"])
@pytest.mark.parametrize("metric", ["accuracy", "balanced_accuracy", "auroc"])
def test_absent_classes_and_a_tiny_training_set_give_a_finite_answer(market, model, metric):
    train_rows = [np.flatnonzero(TRAIN[1] == label)[0] for label in (0, 1)]
    validation_rows = np.flatnonzero(VALIDATION[1] > 0)[:100]
    data = TaskData(
        *(array[train_rows] for array in TRAIN),
        *(array[validation_rows] for array in VALIDATION),
        model,
        metric,
    )

    valuation = value_sellers(market, prepare_task(CONTEXT, data), "good", "high_classes")

    assert 10 < valuation.predicted_gain <= 100 - valuation.baseline_score + 0.1
    assert all(line.distance > 1 for line in valuation.lines)


def test_features_on_another_scale_are_refused():
    data = TaskData(TRAIN[0] * 1e8, TRAIN[1], *VALIDATION, LOGISTIC)

    with pytest.raises(LatticeError, match="numerical_failure: train has features"):
        prepare_task(CONTEXT, data)


def test_row_order_and_float_width_do_not_change_a_logistic_valuation(market):
    def sort_rows(rows):
        order = np.argsort(rows[1])
        return rows[0][order].astype(np.float64), rows[1][order]

    original, reordered = (
        value_sellers(
            market, prepare_task(CONTEXT, TaskData(*train, *validation, LOGISTIC)), "good"
        )
        for train, validation in [(TRAIN, VALIDATION), (sort_rows(TRAIN), sort_rows(VALIDATION))]
    )

    assert reordered.predicted_gain == pytest.approx(original.predicted_gain, abs=0.11)
    assert reordered.lines[0].distance == original.lines[0].distance
