"""A margin that a useless seller shows on the validation rows by chance is not sold."""

from functools import partial

import numpy as np
import pytest

from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.simulation.evidence import simulate_sketch
from lattice_exchange.simulation.tables import build_table
from lattice_exchange.valuation.estimation.estimator import PriceLimit
from lattice_exchange.valuation.estimation.session import TaskSession
from lattice_exchange.valuation.pricing.class_agreement import measure_class_agreement
from lattice_exchange.valuation.pricing.offers import OfferBuilder
from lattice_exchange.valuation.statistics.fingerprints import Fingerprint, build_fingerprint
from lattice_exchange.valuation.statistics.sketch import decode_sketch, denoise_moments
from lattice_exchange.valuation.types import Tariff, TaskData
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
    monkeypatch.setattr(TaskSession, "get_price_limit", lambda *_: PriceLimit(5.0, 5.0))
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


@pytest.fixture(scope="module")
def weak_seller_quotes():
    """Honest sellers' quotes with a clear margin, 4 to 12 nats and `has_equal_class_means`."""
    draw_records, quotes = GaussianClasses(2, width=8, separation=0.08).draw_records, []
    market = InProcessMarket(draw_records(200, 1)).add_sellers(
        **{f"weak-{seed}": draw_records(750, 10 + seed) for seed in range(24)}
    )
    for seed in range(12):
        rows = *draw_records(60, 100 + seed), *draw_records(1_000, 200 + seed)
        valuator = market.create_valuator(TaskData(*rows, ModelSpec()))
        session, builder = (
            valuator.session,
            OfferBuilder(valuator.session, market.snapshot, Tariff()),
        )
        quotes += [
            market.request_quote(valuator, [seller_id])
            for seller_id, profile in market.snapshot.profiles.items()
            if profile.fingerprint.has_equal_class_means()
            and 4 < session.fusion.get_own_loss_reduction(profile) < 12
            and builder.fuse_sellers([profile]).gain > builder.unpriced_gain + 1.5
            and session.get_solo_price_limit(profile).predicted_gain > 0.5
        ]
    return quotes


def test_weak_seller_with_few_features_is_sold_if_its_classes_differ_like_the_tasks(
    weak_seller_quotes,
):
    # It is 8 of 11, and 0 without `measure_class_agreement`.
    assert sum(bool(quote.lines) for quote in weak_seller_quotes) >= 5


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="random labels give such class means")
def test_no_weak_seller_with_a_clear_margin_is_refused_like_random_labels(weak_seller_quotes):
    assert all(quote.lines for quote in weak_seller_quotes)


@pytest.mark.parametrize("class_count", [2, 5])
def test_class_agreement_of_random_labels_is_standard_normal(class_count):
    draw_records = GaussianClasses(class_count, width=8, separation=0.6).draw_records
    market, scores = InProcessMarket(draw_records(200, 1)), []
    task = TaskData(*draw_records(60, 2), *draw_records(500, 3), ModelSpec())
    validation = market.create_valuator(task).session.task.validation_moments

    for seed in range(300):
        features, labels = draw_records(1_000 * class_count, 10 + seed)
        table = build_table(market.context.transform, features, market.rng.permutation(labels))
        released = decode_sketch(simulate_sketch(table[:2], class_count, market.rng))
        denoised = denoise_moments(released, market.context.reference_moments)
        scores += [measure_class_agreement(build_fingerprint(released, denoised).means, validation)]

    assert np.mean(scores) == pytest.approx(0, abs=0.25)
    assert np.std(scores) == pytest.approx(1, abs=0.2)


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
