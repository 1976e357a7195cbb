"""Quotes for which the validation rows show signal, or noise, that the sellers' evidence lacks."""

from types import SimpleNamespace

import numpy as np
import pytest

from lattice_exchange.protocol.specs import ModelSpec, OperatingPoint
from lattice_exchange.simulation import sites
from lattice_exchange.simulation.evidence import simulate_sketch
from lattice_exchange.simulation.families import FAMILIES
from lattice_exchange.simulation.ground_truth import fit_models, measure_scores
from lattice_exchange.simulation.tables import build_table
from lattice_exchange.valuation.estimation.effects.nonlinear_gain import estimate_nonlinear_gain
from lattice_exchange.valuation.result_cache import LocalResultCache
from lattice_exchange.valuation.tasks.task import prepare_task
from lattice_exchange.valuation.types import TaskData
from testing.in_process_market import (
    BimodalClasses,
    GaussianClasses,
    InProcessMarket,
    measure_interval_miss,
    measure_task_gain,
)

SEED = 0

draw_bimodal_records = BimodalClasses(seed=SEED).draw_records
draw_gaussian_records = GaussianClasses().draw_records


def build_task(draw_records, model):
    return TaskData(*draw_records(240, SEED + 2), *draw_records(4_000, SEED + 3), model)


def quote_without_pilots(draw_records, records, l2_penalty=1.0):
    market = InProcessMarket(draw_records(400, SEED + 1), SEED)
    table = build_table(market.context.transform, *records)
    market.add_evidence(clinic=(simulate_sketch(table, market.context.class_count, market.rng), []))
    task = build_task(draw_records, ModelSpec("mlp", 64, l2_penalty))
    return market.quote_task(task), task


def test_quote_without_pilots_predicts_the_nonlinear_gain():
    records = draw_bimodal_records(15_000, SEED + 10)

    quote, task = quote_without_pilots(draw_bimodal_records, records)

    true_gain = measure_task_gain(task, [records])
    assert measure_interval_miss(quote.gain_interval, true_gain) == 0
    assert quote.predicted_gain == pytest.approx(true_gain, abs=12)


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="its size depends on the noise")
def test_noisy_seller_without_pilots_is_not_quoted_the_whole_nonlinear_gain():
    rng = np.random.default_rng([9103, 9, 7701])
    family = FAMILIES["histogram"](rng)
    market = InProcessMarket(sites.draw_reference_site(family, rng).sample_rows(2_000, rng), SEED)
    buyer = sites.draw_buyer_site(family, rng)
    train = buyer.sample_rows(int(rng.choice([300, 500, 1_500])), rng)
    validation = buyer.sample_rows(2_500, rng)
    task = TaskData(*train, *validation, ModelSpec("mlp"), "balanced_accuracy")
    records = sites.draw_seller_site(family, rng).sample_rows(10_139, rng)  # 24% wrong labels.
    table = build_table(market.context.transform, *records)
    market.add_evidence(clinic=(simulate_sketch(table, market.context.class_count, market.rng), []))

    quote = market.quote_task(task)

    scores = measure_scores(train, validation, [records], task.model, seeds=(0,))
    assert quote.predicted_gain < scores.balanced_accuracy - quote.baseline_score + 4


def quote_small_noisy_table(class_count, width, row_count, l2_penalty=1.0):
    """Return the quote without pilots and the true gain, with half of the labels shuffled."""
    draw_records = BimodalClasses(class_count, width).draw_records
    records = draw_records(row_count, SEED + 10)
    np.random.default_rng(SEED).shuffle(records.labels[: row_count // 2])
    quote, task = quote_without_pilots(draw_records, records, l2_penalty)
    return quote, measure_task_gain(task, [records])


def test_small_noisy_table_is_not_quoted_the_nonlinear_gain_under_a_weak_penalty():
    quote, true_gain = quote_small_noisy_table(12, 64, 4_000, l2_penalty=1.0)

    assert quote.predicted_gain - true_gain < 11


def test_small_noisy_table_is_quoted_the_nonlinear_gain_under_a_strong_penalty():
    quote, true_gain = quote_small_noisy_table(12, 64, 4_000, l2_penalty=30.0)

    assert quote.predicted_gain - true_gain > -10


def test_mlp_interval_holds_for_a_small_binary_table_with_noisy_labels():
    quote, true_gain = quote_small_noisy_table(2, 32, 3_000)

    assert quote.gain_interval[0] <= true_gain


def test_mlp_interval_holds_for_a_correctly_labelled_seller_with_closer_class_means():
    classes = BimodalClasses(12, 64)
    records = classes.draw_records(5_000, SEED + 10)
    records.features[:] -= 0.4 * classes.means[records.labels]

    quote, task = quote_without_pilots(classes.draw_records, records)

    assert measure_interval_miss(quote.gain_interval, measure_task_gain(task, [records])) < 0.35


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the sketch hides the whole gain")
def test_mlp_interval_holds_for_a_seller_with_a_smaller_feature_scale():
    draw_records = BimodalClasses(12, 64).draw_records
    records = draw_records(5_000, SEED + 10)
    records.features[:] *= 0.6

    quote, task = quote_without_pilots(draw_records, records)

    assert measure_interval_miss(quote.gain_interval, measure_task_gain(task, [records])) == 0


def test_quote_without_pilots_is_not_widened_for_classes_of_one_shape():
    quote, _ = quote_without_pilots(draw_gaussian_records, draw_gaussian_records(15_000, SEED + 10))

    assert np.ptp(quote.gain_interval) < 17


def test_interval_holds_if_the_mlp_pilot_is_too_noisy_for_the_nonlinear_gain():
    records = draw_bimodal_records(2_000, SEED + 10)
    task = build_task(draw_bimodal_records, ModelSpec("mlp", 64))
    market = InProcessMarket(draw_bimodal_records(400, SEED + 1), SEED)

    quote = market.add_sellers(clinic=records).quote_task(task)

    assert measure_interval_miss(quote.gain_interval, measure_task_gain(task, [records])) == 0


@pytest.mark.parametrize("is_constant_for_seller", [False, True])
def test_interval_holds_with_features_that_are_constant_in_the_reference_set(
    is_constant_for_seller,
):
    reference, records = map(draw_gaussian_records, (1_000, 8_000), (SEED + 1, SEED + 10))
    reference.features[:, :12] = 0
    if is_constant_for_seller:
        records.features[:, :12] = 0
    task = build_task(draw_gaussian_records, ModelSpec())

    quote = InProcessMarket(reference, SEED).add_sellers(clinic=records).quote_task(task)

    assert measure_interval_miss(quote.gain_interval, measure_task_gain(task, [records])) == 0


def test_intervals_cover_sensitivity_at_a_specificity_that_allows_no_false_positive():
    train, records = map(draw_gaussian_records, (240, 6_000), (SEED + 2, SEED + 10))
    market = InProcessMarket(draw_gaussian_records(400, SEED + 1), SEED).add_sellers(clinic=records)
    fits, misses = [fit_models(train, sellers, ModelSpec()) for sellers in ([], [records])], []
    for index in range(48):
        validation = draw_gaussian_records(1_000, 100 * (SEED + 1) + index)
        point = OperatingPoint(index % 12, 0.999)
        task = TaskData(*train, *validation, ModelSpec(), "sensitivity", operating_point=point)
        baseline, pooled = (fit.score_rows(validation, point).sensitivity for fit in fits)
        interval = market.quote_task(task).gain_interval
        misses.append(measure_interval_miss(interval, pooled - baseline))

    assert misses.count(0) >= 0.8 * len(misses)


def test_narrow_mlp_is_not_quoted_the_gain_of_a_wide_pilot():
    records = draw_bimodal_records(30_000, SEED + 10)
    task = build_task(draw_bimodal_records, ModelSpec("mlp", 16))
    market = InProcessMarket(draw_bimodal_records(400, SEED + 1), SEED)

    quote = market.add_sellers(clinic=records).quote_task(task)

    assert quote.predicted_gain == pytest.approx(measure_task_gain(task, [records]), abs=4.5)


def test_narrow_mlp_with_few_classes_keeps_most_of_the_nonlinear_gain():
    draw_records = BimodalClasses(6, seed=SEED).draw_records
    records, task = draw_records(30_000, SEED + 10), build_task(draw_records, ModelSpec("mlp", 16))
    market = InProcessMarket(draw_records(600, SEED + 1), SEED)

    quote = market.add_sellers(clinic=records).quote_task(task)

    true_gain = measure_task_gain(task, [records])
    assert quote.predicted_gain == pytest.approx(true_gain, abs=5)
    assert measure_interval_miss(quote.gain_interval, true_gain) == 0


def test_harmful_seller_is_not_quoted_the_whole_nonlinear_gain_of_its_sketch():
    records = draw_bimodal_records(15_000, SEED + 10)
    market = InProcessMarket(draw_bimodal_records(400, SEED + 1), SEED)
    table = build_table(market.context.transform, *records)
    market.add_evidence(clinic=(simulate_sketch(table, market.context.class_count, market.rng), []))
    task = prepare_task(market.context, build_task(draw_bimodal_records, ModelSpec("mlp", 64)))
    mix = SimpleNamespace(profiles=list(market.snapshot.profiles.values()), loss_shares=np.ones(1))
    cache, baseline_score = LocalResultCache(), task.baseline_score / 100

    harmful, neutral = (
        estimate_nonlinear_gain(task, mix, cache, baseline_score + gain) for gain in (-0.1, 0)
    )

    assert 0 < harmful < neutral / 2


def test_random_labels_are_quoted_a_loss_despite_constant_reference_features():
    reference, records = map(draw_gaussian_records, (1_000, 8_000), (SEED + 1, SEED + 10))
    reference.features[:, :20] = 0
    np.random.default_rng(SEED).shuffle(records.labels)
    train, validation = map(draw_gaussian_records, (3_000, 4_000), (SEED + 2, SEED + 3))
    task = TaskData(*train, *validation, ModelSpec())

    quote = InProcessMarket(reference, SEED).add_sellers(clinic=records).quote_task(task)

    assert quote.predicted_gain < 0  # The true gain is about -5 points.
