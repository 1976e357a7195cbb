"""A sample of a large training set gives about the surrogate that all of its rows give."""

import numpy as np
import pytest

from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.valuation.estimation.classifiers import ClassifierBuilder
from lattice_exchange.valuation.estimation.surrogates import buyer_table
from lattice_exchange.valuation.market.mix import Mix
from lattice_exchange.valuation.result_cache import LocalResultCache
from lattice_exchange.valuation.tasks.task import prepare_task
from lattice_exchange.valuation.types import TaskData
from testing.cheating.fabrication import Records
from testing.in_process_market import GaussianClasses, InProcessMarket

TRAIN_ROW_COUNT = 9_000

draw_records = GaussianClasses().draw_records


@pytest.fixture(scope="module")
def market():
    features, labels = draw_records(6_000, 10)
    return InProcessMarket(draw_records(600, 1)).add_sellers(clinic=Records(features + 0.3, labels))


def compute_surrogate_probabilities(market, task):
    mix = Mix.from_profiles(market.snapshot.profiles.values(), TRAIN_ROW_COUNT)
    classifiers = ClassifierBuilder(task, LocalResultCache()).build_classifiers(mix, "logistic")
    return np.exp(classifiers.log_probabilities["surrogate"])


@pytest.mark.parametrize("l2_penalty", [1e-6, 3_000.0])
def test_the_sample_replaces_all_rows(market, monkeypatch, l2_penalty):
    model = ModelSpec(l2_penalty=l2_penalty)
    data = TaskData(*draw_records(TRAIN_ROW_COUNT, 2), *draw_records(1_000, 3), model)
    task = prepare_task(market.context, data)
    initial_weights = np.zeros((task.class_count, market.context.dimension + 1), np.float32)

    table = buyer_table.build_buyer_table(task, initial_weights)
    sampled = compute_surrogate_probabilities(market, task)
    monkeypatch.setattr(buyer_table, "_MIN_SAMPLE_SIZE", TRAIN_ROW_COUNT)
    expected = compute_surrogate_probabilities(market, task)

    assert table.rows.row_count < TRAIN_ROW_COUNT / 4
    assert np.abs(sampled - expected).sum(axis=0).mean() < 0.035


def test_sample_with_class_weights_keeps_a_rare_class_and_every_class_mass(market):
    classes = [*range(11)] * 100 + [11]
    model = ModelSpec(class_weight="balanced")
    data = TaskData(*draw_records(22_020, 2, classes), *draw_records(1_000, 3), model)
    task = prepare_task(market.context, data)
    initial_weights = np.zeros((task.class_count, market.context.dimension + 1), np.float32)

    rows = buyer_table.build_buyer_table(task, initial_weights).rows

    masses = rows.masses.sum(axis=(0, 2))
    assert (len(rows.labels), np.count_nonzero(rows.labels == 11)) == (6_144, 20)
    np.testing.assert_allclose(masses / masses.sum(), np.bincount(classes) / 1_101, rtol=0.01)
