"""A margin that a useless seller shows on the validation rows by chance is not sold."""

from functools import partial

import numpy as np
import pytest

from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.valuation.estimation.session import TaskSession
from lattice_exchange.valuation.statistics.fingerprints import Fingerprint
from lattice_exchange.valuation.types import TaskData
from testing.cheating.fabrication import Records
from testing.in_process_market import GaussianClasses, InProcessMarket


def test_seller_with_random_labels_is_not_sold_for_a_chance_margin():
    draw_records = GaussianClasses(class_count=2, width=8).draw_records
    features, labels = draw_records(2_000, 104)
    market = InProcessMarket(draw_records(200, 1), seed=4).add_sellers(
        opposite=Records(features, 1 - labels),
        random=Records(draw_records(2_000, 204).features, labels),
    )
    task = TaskData(*draw_records(60, 304), *draw_records(500, 404), ModelSpec())

    assert market.quote_task(task, ["random"]).price_cents == 0


def test_chance_margins_are_not_sold_although_the_estimate_predicts_a_gain(monkeypatch):
    draw_records = GaussianClasses(class_count=2, width=32).draw_records
    features, labels = draw_records(4_000, 100)
    market = InProcessMarket(draw_records(600, 1)).add_sellers(
        random=Records(features, np.random.default_rng(0).permutation(labels))
    )
    monkeypatch.setattr(TaskSession, "get_mix_gain", lambda *_: 5.0)
    tasks = (
        TaskData(*draw_records(300, 300 + seed), *draw_records(500, 500 + seed), ModelSpec())
        for seed in range(100)
    )

    sold_count = sum(market.quote_task(task).price_cents > 0 for task in tasks)

    # Over eight draws of the privacy noise, 0 to 2 were sold, and 8 to 19 on their margin alone.
    assert sold_count <= 6


@pytest.mark.parametrize(
    ("classes", "validation_row_count"), [([0, 1], 100), ([0] * 29 + [1], 300)], ids=["few", "rare"]
)
def test_useful_seller_is_sold_if_the_validation_set_has_few_minority_rows(
    classes, validation_row_count
):
    draw_records = partial(GaussianClasses(2, 32, separation=0.25).draw_records, classes=classes)
    market = InProcessMarket(draw_records(600, 1)).add_sellers(useful=draw_records(20_000, 2))
    profile, underpowered_sale_count = market.snapshot.profiles["useful"], 0

    for seed in range(30):
        rows = *draw_records(100, 100 + seed), *draw_records(validation_row_count, 200 + seed)
        valuator = market.create_valuator(TaskData(*rows, ModelSpec(), "auroc"))
        is_underpowered = valuator.session.fusion.get_own_loss_reduction(profile) < 4
        underpowered_sale_count += is_underpowered and bool(market.request_quote(valuator).lines)

    # It is 12 and 10, and 0 if every sale needs the likelihood ratio.
    assert underpowered_sale_count >= 3


def test_weak_seller_with_many_features_is_sold_although_noise_hides_its_class_means(monkeypatch):
    draw_records = GaussianClasses(class_count=2, width=64, separation=0.07).draw_records
    market = InProcessMarket(draw_records(200, 1)).add_sellers(weak=draw_records(1_000, 2))
    monkeypatch.setattr(Fingerprint, "has_equal_class_means", lambda _: True)
    profile, sale_count = market.snapshot.profiles["weak"], 0

    for seed in range(40):
        rows = *draw_records(60, 100 + seed), *draw_records(600, 200 + seed)
        valuator = market.create_valuator(TaskData(*rows, ModelSpec()))
        is_weak = valuator.session.fusion.get_own_loss_reduction(profile) < 12
        sale_count += is_weak and bool(market.request_quote(valuator).lines)

    assert sale_count >= 3


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="about 1 in 70 tasks is sold")
def test_wide_seller_with_random_labels_is_not_sold_for_a_chance_margin():
    draw_records = GaussianClasses(class_count=2, width=64, separation=0.1).draw_records
    features, labels = draw_records(2_000, 100)
    market = InProcessMarket(draw_records(200, 1)).add_sellers(
        random=Records(features, np.random.default_rng(0).permutation(labels))
    )

    for seed in range(600):
        rows = *draw_records(60, 300 + seed), *draw_records(500, 500 + seed)
        assert market.quote_task(TaskData(*rows, ModelSpec())).price_cents == 0
