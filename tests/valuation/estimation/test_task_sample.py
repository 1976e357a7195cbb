"""A task with many validation rows is estimated on a sample of them."""

from dataclasses import replace

import numpy as np
import pytest

from lattice_exchange.exchange.settlement.model_selection import select_task_model
from lattice_exchange.models import stacking
from lattice_exchange.protocol.specs import ModelSpec, OperatingPoint
from lattice_exchange.valuation.estimation import task_sample
from lattice_exchange.valuation.estimation.task_sample import TaskSample
from lattice_exchange.valuation.types import TaskData
from lattice_exchange.valuation.valuator import ESTIMATOR_VERSION, Valuator
from testing.in_process_market import GaussianClasses, InProcessMarket, measure_task_gain

ROW_COUNT = 60_000
RARE_CLASSES = [0] * 199 + [1]

draw_records = GaussianClasses(class_count=2, width=32, separation=0.3).draw_records
SELLER = draw_records(20_000, 10, [0] * 19 + [1])
BALANCED = TaskData(*draw_records(60, 2), *draw_records(ROW_COUNT, 3), ModelSpec())
RARE = TaskData(
    *draw_records(2_000, 2, RARE_CLASSES),
    *draw_records(ROW_COUNT, 3, RARE_CLASSES),
    ModelSpec(),
    "partial_auroc",
    operating_point=OperatingPoint(1),
)


@pytest.fixture(scope="module")
def market():
    return InProcessMarket(draw_records(60, 1)).add_sellers(clinic=SELLER)


def count_sampled_rows(market, data):
    sample = TaskSample.from_task(market.create_valuator(data).session.task)
    return np.bincount(sample.task.scorer.labels).tolist()


@pytest.mark.parametrize("metric", ["partial_auroc", "auroc", "sensitivity"])
def test_sample_keeps_every_rare_positive_row(market, metric):
    data = replace(RARE, metric=metric, operating_point=OperatingPoint(1, 0.9))

    assert count_sampled_rows(market, data) == [8_192, 300]


def test_sample_keeps_the_rows_that_the_metric_needs(market):
    strict = replace(RARE, metric="sensitivity", operating_point=OperatingPoint(1, 0.995))

    assert count_sampled_rows(market, strict) == [20_000, 300]
    assert count_sampled_rows(market, replace(RARE, metric="average_precision")) == [59_700, 300]
    assert count_sampled_rows(market, BALANCED) == [8_192, 8_192]


@pytest.mark.parametrize("model", [ModelSpec(), ModelSpec("mlp", 16)], ids=["logistic", "mlp"])
def test_sample_gives_the_quote_of_all_rows(market, monkeypatch, model):
    data = replace(BALANCED, model=model, validation_groups=np.arange(ROW_COUNT) // 2 % 3)
    task = market.create_valuator(data).session.task

    sampled = market.request_quote(Valuator(task))
    monkeypatch.setattr(task_sample, "_SAMPLE_SIZE", ROW_COUNT)
    expected = market.request_quote(Valuator(task))

    assert sampled.deliverable_gain == expected.deliverable_gain
    assert sampled.predicted_gain == pytest.approx(expected.predicted_gain, abs=1)
    assert sampled.class_gains == pytest.approx(expected.class_gains, abs=2)
    assert sampled.group_gains == pytest.approx(expected.group_gains, abs=2)


def test_interval_of_a_rare_class_holds_the_true_gain(market):
    quote, true_gain = market.quote_task(RARE), measure_task_gain(RARE, [SELLER])

    assert true_gain > 5
    assert quote.gain_interval[0] < true_gain < quote.gain_interval[1]
    assert quote.predicted_gain == pytest.approx(true_gain, rel=0.3)


def test_stack_of_a_rare_class_is_that_of_all_rows(monkeypatch):
    random, labels = np.random.default_rng(0), np.repeat([0, 1], [120_000, 120])
    sources = np.zeros((2, 2, len(labels)), np.float32)
    sources[:, 1] = random.normal(size=(2, len(labels))) + np.outer([1.5, 0.5], labels)
    offsets = np.broadcast_to(np.float32([[0], [-7]]), sources.shape[1:])

    sampled = stacking.fit_stack(offsets, sources, labels)
    monkeypatch.setattr(stacking, "_MAX_ROW_COUNT", len(labels))
    expected = stacking.fit_stack(offsets, sources, labels)

    np.testing.assert_allclose(sampled.weights, expected.weights, atol=0.08)
    np.testing.assert_allclose(sampled.intercepts, expected.intercepts, atol=0.1)
    assert sampled.loss_reduction == pytest.approx(expected.loss_reduction, rel=0.1)


def test_quote_of_an_earlier_method_delivers_the_fusion_that_it_measured(market, monkeypatch):
    valuator, profiles = market.create_valuator(RARE), market.snapshot.profiles

    def deliver_gain(version):
        arguments = market.context, RARE, valuator, profiles, []
        return select_task_model(*arguments, estimator_version=version).gain

    gains = list(map(deliver_gain, (ESTIMATOR_VERSION, "13-0a1b2c3d")))

    expected_gain = valuator.session.fusion.fuse_sellers(profiles.values()).gain
    regular_sample = np.arange(0, ROW_COUNT, 8), np.float32(0)
    monkeypatch.setattr(stacking, "_sample_classes", lambda *_: regular_sample)
    earlier = Valuator(valuator.session.task).session.fusion.fuse_sellers(profiles.values())
    assert gains == pytest.approx([expected_gain, earlier.gain], abs=0.01)
    assert abs(expected_gain - earlier.gain) > 0.05
