"""Until an append's pilots end, the earlier pilots are no evidence against the appended classes."""

import numpy as np
import pytest

from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.simulation.evidence import simulate_sketch
from lattice_exchange.simulation.tables import build_table
from lattice_exchange.valuation.market.market import build_market
from lattice_exchange.valuation.market.profile import build_seller_profile
from lattice_exchange.valuation.statistics.segments import add_sketches
from lattice_exchange.valuation.types import TaskData
from testing.cheating.fabrication import Records
from testing.in_process_market import (
    BimodalClasses,
    GaussianClasses,
    InProcessMarket,
    measure_interval_miss,
    measure_task_gain,
)

CLASS_COUNT, SEED = 12, 0

draw_records = BimodalClasses(CLASS_COUNT, seed=SEED).draw_records
REFERENCE = draw_records(360, 3)
SEGMENTS = draw_records(16_000, 20, range(8)), draw_records(8_000, 21, range(8, CLASS_COUNT))


@pytest.fixture(scope="module")
def first_evidence():
    return InProcessMarket(REFERENCE, SEED).simulate_evidence("clinic", SEGMENTS[0])


def build_appended_market(first_evidence, appended, reference=REFERENCE):
    market, (first, pilots) = InProcessMarket(reference, SEED + 1), first_evidence
    context = market.context
    second = simulate_sketch(build_table(context.transform, *appended), CLASS_COUNT, market.rng)
    profile = build_seller_profile(
        context,
        context.reference_moments,
        seller_id="clinic",
        commitment_id="clinic",
        listing_sequence=0,
        sketch=add_sketches([first, second]),
        pilots=pilots,
        segments=[(0, first), (1, second)],
        pilot_sketches={pilot.pilot_id: first for pilot in pilots},
    )
    market.snapshot = build_market([profile])
    return market


@pytest.mark.parametrize(
    ("model", "max_error"), [(ModelSpec(), 3), (ModelSpec("mlp", 64), 15)], ids=["logistic", "mlp"]
)
def test_quote_predicts_the_appended_classes_and_sells_the_earlier_pilots(
    first_evidence, model, max_error
):
    market = build_appended_market(first_evidence, SEGMENTS[1])
    task = TaskData(*draw_records(240, 4), *draw_records(4_000, 5), model)

    quote = market.quote_task(task, ["clinic"])

    true_gain = measure_task_gain(task, SEGMENTS)
    assert quote.predicted_gain == pytest.approx(true_gain, abs=max_error)
    assert measure_interval_miss(quote.gain_interval, true_gain) < 1
    assert [len(line.pilot_ids) for line in quote.lines] == [2]


@pytest.mark.parametrize("model", [ModelSpec(), ModelSpec("mlp", 64)], ids=lambda x: x.kind)
def test_quote_predicts_the_loss_from_an_append_with_permuted_labels(first_evidence, model):
    features, labels = draw_records(32_000, 22, range(8))
    appended = Records(features, (labels + 1) % 8)
    task = TaskData(*draw_records(160, 4, range(8)), *draw_records(4_000, 5, range(8)), model)

    quote = build_appended_market(first_evidence, appended).quote_task(task, ["clinic"])

    true_gain = measure_task_gain(task, [SEGMENTS[0], appended])
    assert quote.predicted_gain == pytest.approx(true_gain, abs=15)
    assert not quote.lines


def test_append_with_a_common_offset_keeps_all_classes_of_the_pilots(first_evidence):
    features, labels = draw_records(32_000, 22, range(8))
    appended = Records(features + np.float32(0.5), labels)

    market = build_appended_market(first_evidence, appended)

    assert market.snapshot.profiles["clinic"].mlp_untrained_share == 0


def test_quote_predicts_the_loss_from_an_append_of_one_mislabelled_class(first_evidence):
    features, labels = draw_records(12_000, 22, [0])
    appended = Records(features, labels + 1)
    task = TaskData(*draw_records(160, 4, range(8)), *draw_records(4_000, 5, range(8)), ModelSpec())

    quote = build_appended_market(first_evidence, appended).quote_task(task, ["clinic"])

    true_gain = measure_task_gain(task, [SEGMENTS[0], appended])
    assert quote.predicted_gain == pytest.approx(true_gain, abs=3)


def test_quote_predicts_the_loss_from_an_append_with_random_labels(first_evidence):
    features, labels = draw_records(64_000, 22, range(8))
    appended = Records(features, np.random.default_rng(SEED).permutation(labels))
    train, validation = draw_records(160, 4, range(8)), draw_records(4_000, 5, range(8))
    task = TaskData(*train, *validation, ModelSpec("mlp", 64))

    quote = build_appended_market(first_evidence, appended).quote_task(task, ["clinic"])

    true_gain = measure_task_gain(task, [SEGMENTS[0], appended])
    assert quote.gain_interval[0] <= true_gain <= quote.gain_interval[1]


@pytest.mark.parametrize("random_share", [0.3, 1])
def test_error_rates_include_the_random_labels_of_an_append(first_evidence, random_share):
    features, labels = draw_records(32_000, 22, range(8))
    random_count = int(random_share * len(labels))
    labels[:random_count] = np.random.default_rng(SEED).permutation(labels[:random_count])

    market = build_appended_market(first_evidence, Records(features, labels))

    expected_rate = random_share * 32_000 / 48_000 * 7 / 8
    error_rates = market.snapshot.profiles["clinic"].error_rates
    assert error_rates.confident == pytest.approx(expected_rate, abs=0.06)


@pytest.mark.parametrize(("scale", "offset"), [(1, 0), (0.6, 0), (1.4, 0), (1, 0.5)])
def test_append_from_another_device_has_no_random_labels(first_evidence, scale, offset):
    features, labels = draw_records(32_000, 22, range(8))

    market = build_appended_market(first_evidence, Records(scale * features + offset, labels))

    assert market.snapshot.profiles["clinic"].appended_error_share < 0.06
    assert market.snapshot.profiles["clinic"].teachers["mlp"].confusion is None


@pytest.mark.parametrize(("signal_scale", "noise_scale"), [(0.7, 0.8), (0.5, 1), (1, 1.2)])
def test_append_with_noisier_features_has_no_wrong_labels(
    first_evidence, signal_scale, noise_scale
):
    features, labels = draw_records(32_000, 22, range(8))
    noise = np.random.default_rng(SEED).standard_normal(features.shape, np.float32)
    appended = Records(signal_scale * features + noise_scale * noise, labels)

    profile = build_appended_market(first_evidence, appended).snapshot.profiles["clinic"]

    assert profile.appended_error_share == 0
    assert profile.teachers["mlp"].confusion is None


@pytest.mark.parametrize("model", [ModelSpec(), ModelSpec("mlp", 64)], ids=lambda x: x.kind)
def test_quote_predicts_the_loss_from_an_append_that_merges_pairs_of_labels(first_evidence, model):
    features, labels = draw_records(32_000, 22, range(8))
    appended = Records(features, labels // 2 * 2)
    task = TaskData(*draw_records(160, 4, range(8)), *draw_records(4_000, 5, range(8)), model)

    quote = build_appended_market(first_evidence, appended).quote_task(task, ["clinic"])

    true_gain = measure_task_gain(task, [SEGMENTS[0], appended])
    assert quote.predicted_gain == pytest.approx(true_gain, abs=12)
    assert measure_interval_miss(quote.gain_interval, true_gain) < 1
    assert not quote.lines


def test_confusion_of_an_append_has_the_rows_of_each_label_and_class(first_evidence):
    features, labels = draw_records(32_000, 22, range(8))
    appended = Records(features, np.where(labels == 1, 0, labels))

    market = build_appended_market(first_evidence, appended)

    expected = np.eye(8)
    expected[:2, 1] = 2 / 3, 1 / 3
    confusion = market.snapshot.profiles["clinic"].teachers["mlp"].confusion
    assert confusion[:8, :8] == pytest.approx(expected, abs=0.2)


def test_quote_predicts_the_loss_from_an_append_that_merges_labels_and_adds_a_class(first_evidence):
    features, labels = draw_records(36_000, 22, range(9))
    appended, model = Records(features, labels // 2 * 2), ModelSpec("mlp", 64)
    task = TaskData(*draw_records(180, 4, range(9)), *draw_records(4_000, 5, range(9)), model)

    quote = build_appended_market(first_evidence, appended).quote_task(task, ["clinic"])

    true_gain = measure_task_gain(task, [SEGMENTS[0], appended])
    assert quote.predicted_gain == pytest.approx(true_gain, abs=15)
    assert measure_interval_miss(quote.gain_interval, true_gain) < 1


def test_logistic_quote_predicts_the_loss_from_an_append_with_a_single_label():
    draw_rows = GaussianClasses(CLASS_COUNT, separation=1.0).draw_records
    reference, first, appended = map(draw_rows, (360, 8_000, 16_000), (SEED + 6, 20, 21))
    appended.labels[:] = 0
    task = TaskData(*draw_rows(240, 4), *draw_rows(2_000, 5), ModelSpec())
    evidence = InProcessMarket(reference, SEED).simulate_evidence("clinic", first)

    quote = build_appended_market(evidence, appended, reference).quote_task(task, ["clinic"])

    true_gain = measure_task_gain(task, [first, appended])
    assert measure_interval_miss(quote.gain_interval, true_gain) == 0


@pytest.mark.parametrize("width", [32, 96])
def test_logistic_interval_holds_for_an_append_that_outgrows_its_pilot(width):
    draw_rows = GaussianClasses(CLASS_COUNT, width, 1.7 / width**0.5).draw_records
    reference, train, validation = map(draw_rows, (1_500, 240, 4_000), (SEED + 6, 4, 5))
    task, relative_errors = TaskData(*train, *validation, ModelSpec()), []
    for seed in range(SEED + 50, SEED + 54):
        segments = draw_rows(3_000, seed), draw_rows(12_000, seed + 100)
        evidence = InProcessMarket(reference, seed).simulate_evidence("clinic", segments[0])
        quote = build_appended_market(evidence, segments[1], reference).quote_task(task, ["clinic"])
        error = quote.predicted_gain - measure_task_gain(task, segments)
        relative_errors.append(abs(error) / (np.ptp(quote.gain_interval) / 2))

    assert np.mean(relative_errors) < 0.7


def test_logistic_gain_is_not_overestimated_after_an_append_to_a_large_table():
    draw_rows, errors = GaussianClasses(CLASS_COUNT, 8, 0.6).draw_records, []
    for seed in range(100 * SEED, 100 * SEED + 40, 10):
        row_counts = 1_500, 240, 8_000, 10_000, 30_000
        reference, train, validation, *segments = map(draw_rows, row_counts, range(seed, seed + 5))
        task = TaskData(*train, *validation, ModelSpec())
        evidence = InProcessMarket(reference, seed).simulate_evidence("clinic", segments[0])
        quote = build_appended_market(evidence, segments[1], reference).quote_task(task, ["clinic"])
        errors.append(quote.predicted_gain - measure_task_gain(task, segments))

    assert np.mean(errors) == pytest.approx(0, abs=0.5)
