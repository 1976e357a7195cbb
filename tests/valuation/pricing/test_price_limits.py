"""Whether a price follows the gain that the delivered model has on new rows."""

import numpy as np
import pytest

from lattice_exchange.datasets.transform import fit_transform, quantize_rows
from lattice_exchange.models.network import apply_layers
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.simulation.evidence import build_simulated_market, simulate_evidence
from lattice_exchange.valuation.estimation.fusion.delivery import (
    build_delivered_model,
    sort_validation_rows,
)
from lattice_exchange.valuation.estimation.fusion.fused_layers import build_fused_layers
from lattice_exchange.valuation.statistics.context import build_context
from lattice_exchange.valuation.tasks.task import prepare_task
from lattice_exchange.valuation.types import Tariff, TaskData, ValuationRequest
from lattice_exchange.valuation.valuator import Valuator

WIDTH, CLASS_COUNT = 32, 12


def draw_rows(row_count, seed, classes=range(CLASS_COUNT)):
    means = 0.35 * np.random.default_rng(0).normal(size=(CLASS_COUNT, WIDTH))
    labels = np.resize(list(classes), row_count)
    return np.random.default_rng(seed).normal(means[labels]).astype(np.float32), labels


def draw_bimodal_rows(row_count, seed, classes=range(CLASS_COUNT)):
    features, labels = draw_rows(row_count, seed, classes)
    offsets = 0.6 * np.random.default_rng(1).normal(size=(CLASS_COUNT, WIDTH))
    signs = np.random.default_rng(seed + 999).choice([-1, 1], (row_count, 1))
    return (features + signs * offsets[labels]).astype(np.float32), labels


REFERENCE, TRAIN, TEST = draw_rows(120, 1), draw_rows(120, 2), draw_rows(30_000, 3)
CONTEXT = build_context(fit_transform(*REFERENCE), *REFERENCE, CLASS_COUNT)


def build_market(tables):
    rng, evidence = np.random.default_rng(0), {}
    for index, (features, labels) in enumerate(tables):
        rows = quantize_rows(CONTEXT.transform.project_rows(features))
        evidence[f"s{index:02}"] = simulate_evidence(CONTEXT, f"s{index:02}", (rows, labels), rng)
    return build_simulated_market(CONTEXT, evidence)


def compute_accuracy(layers, table):
    return 100 * np.mean(apply_layers(layers, table[0]).argmax(axis=0) == table[1])


def purchase_sellers(market, data, seller_count=1):
    """Return the valuation, and the delivered model's margin on `TEST` over the free one."""
    valuator = Valuator(prepare_task(CONTEXT, data))
    request = ValuationRequest(tuple(sorted(market.profiles)[:seller_count]))
    valuation, fusion = valuator.value_request(market, request, Tariff()), valuator.session.fusion

    def measure_accuracy(lines):
        fused = fusion.fuse_sellers(market.profiles[line.seller_id] for line in lines)
        gain, layers = build_delivered_model(CONTEXT, data, fusion, fused)
        if gain <= fusion.task.free_gain:
            layers = fusion.task.free_model.layers
        return compute_accuracy(layers, TEST)

    return valuation, measure_accuracy(valuation.lines) - measure_accuracy(())


def test_naming_more_sellers_for_a_better_model_does_not_lower_the_price():
    market = build_market([draw_rows(1_800, 100 + index) for index in range(24)])
    tasks = [TaskData(*TRAIN, *draw_rows(500, seed), ModelSpec()) for seed in range(10, 16)]

    def measure_means(seller_count):
        purchases = [purchase_sellers(market, data, seller_count) for data in tasks]
        return np.mean([(valuation.priced_gain, margin) for valuation, margin in purchases], axis=0)

    added_priced_gain, added_margin = measure_means(24) - measure_means(4)

    assert added_priced_gain > 0.3 * added_margin > 0


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="crafted labels lower the price")
def test_labels_from_the_free_model_do_not_lower_the_price_of_a_point():
    market, (features, labels) = build_market([draw_rows(12_000, 100)]), draw_rows(2_500, 10)
    honest = TaskData(*TRAIN, features, labels, ModelSpec())
    free_logits = apply_layers(prepare_task(CONTEXT, honest).free_model.layers, features)
    is_crafted = np.random.default_rng(0).random(len(labels)) < 0.2
    crafted_labels = np.where(is_crafted, free_logits.argmax(axis=0), labels)

    valuation, margin = purchase_sellers(
        market, TaskData(*TRAIN, features, crafted_labels, ModelSpec())
    )

    assert valuation.price_cents >= 0.8 * margin * Tariff().cents_per_point


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the cap underpays the seller")
def test_seller_without_some_classes_is_paid_for_most_of_the_delivered_gain():
    market = build_market([draw_rows(12_000, 100, classes=range(6))])
    data = TaskData(*draw_rows(60, 2), *draw_rows(2_000, 10), ModelSpec())

    valuation, margin = purchase_sellers(market, data)

    assert valuation.price_cents >= 0.8 * margin * Tariff().cents_per_point


@pytest.fixture(scope="module")
def bimodal_market():
    return build_market([draw_bimodal_rows(60_000, 100)])


def fuse_for_rare_classes(market, seed):
    """Return the arguments of `build_delivered_model` for a task with 10 classes of 0.2%."""
    classes = [*range(CLASS_COUNT), *[0, 1] * 250]
    train = draw_bimodal_rows(512, seed + 10, classes)
    model = ModelSpec("mlp", hidden_units=16)
    data = TaskData(*train, *draw_bimodal_rows(1_024, seed, classes), model, "balanced_accuracy")
    fusion = Valuator(prepare_task(CONTEXT, data)).session.fusion
    return CONTEXT, data, fusion, fusion.fuse_sellers(market.profiles.values())


def measure_distillation_loss(market, seed):
    """Return the loss on new rows of the first student, which has the task's width."""
    arguments, test = fuse_for_rare_classes(market, seed), draw_bimodal_rows(30_000, 3)
    teacher = build_fused_layers(CONTEXT.transform, *arguments[2:])
    student = build_delivered_model(*arguments, quoted_gain=-100).layers
    return compute_accuracy(teacher, test) - compute_accuracy(student, test)


def test_narrow_student_learns_very_rare_classes(bimodal_market):
    losses = [measure_distillation_loss(bimodal_market, seed) for seed in range(10, 18)]

    # The mean is 13 points, and 19 if the classes are sampled at their frequencies.
    assert np.mean(losses) < 16


def test_student_reaches_the_deliverable_gain_with_very_rare_classes(bimodal_market):
    *arguments, fused = fuse_for_rare_classes(bimodal_market, seed=50)

    assert build_delivered_model(*arguments, fused).gain >= fused.gain - 0.1


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="16 units miss the quoted gains")
def test_delivered_mlp_has_the_quoted_gains_at_the_tasks_width(bimodal_market):
    model = ModelSpec("mlp", hidden_units=16)
    for seed in range(10, 14):
        data = TaskData(*draw_bimodal_rows(480, 2), *draw_bimodal_rows(1_000, seed), model)
        valuator = Valuator(prepare_task(CONTEXT, data))
        fusion = valuator.session.fusion
        fused = fusion.fuse_sellers(bimodal_market.profiles.values())
        keeps_gains = valuator.breakdown.build_gain_check(fused)

        gain, layers = build_delivered_model(CONTEXT, data, fusion, fused, keeps_gains=keeps_gains)

        assert len(layers[0][1]) == model.hidden_units
        assert gain >= fused.gain - 0.1
        assert keeps_gains(apply_layers(layers, sort_validation_rows(data)).astype(np.float32))


def test_distillation_allowance_covers_the_loss_with_very_rare_classes(bimodal_market):
    test = draw_bimodal_rows(30_000, 3)
    for seed in (11, 12, 13, 50):
        *arguments, fusion, fused = fuse_for_rare_classes(bimodal_market, seed)
        teacher = build_fused_layers(CONTEXT.transform, fusion, fused)
        student = build_delivered_model(*arguments, fusion, fused).layers

        loss = compute_accuracy(teacher, test) - compute_accuracy(student, test)

        assert loss <= fused.distillation_loss + 0.2


def test_seller_with_a_negative_offered_gain_is_not_sold():
    (features, labels), rng = draw_rows(8_000, 100), np.random.default_rng(100)
    noisy_labels = np.where(rng.random(len(labels)) < 0.6, rng.permutation(labels), labels)
    data = TaskData(*draw_rows(480, 2), *draw_rows(2_000, 10), ModelSpec("mlp", hidden_units=256))

    valuation, margin = purchase_sellers(build_market([(features, noisy_labels)]), data)

    assert valuation.offered_gain >= 0, f"{valuation.priced_gain=}, {margin=}"


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="a coarser estimate decides a sale")
def test_large_buyer_is_not_sold_a_negative_offered_gain():
    model = ModelSpec("mlp", hidden_units=32)
    data = TaskData(*draw_rows(10_000, 22), *draw_rows(1_000, 12), model)

    valuation, _ = purchase_sellers(build_market([draw_rows(40_000, 100)]), data)

    assert valuation.offered_gain >= 0
