"""A seller's unproven counts of its stored records correct the prediction, and no price or rank."""

from dataclasses import replace
from functools import partial
from unittest import mock

import numpy as np
import pytest

from lattice_exchange import ModelSpec
from lattice_exchange.privacy.class_counts import draw_class_counts
from lattice_exchange.protocol.gateway.seller_messages import MAX_STORED_COUNT, StoredCounts
from lattice_exchange.valuation.market.market import build_market
from lattice_exchange.valuation.market.profile import build_seller_profile
from lattice_exchange.valuation.market.stored_counts import build_profile_with_counts
from lattice_exchange.valuation.pricing import offers
from lattice_exchange.valuation.pricing.screening import get_ranked_gain
from lattice_exchange.valuation.types import Tariff, TaskData
from testing.in_process_market import GaussianClasses, InProcessMarket, measure_task_gain

CLASSES = GaussianClasses(class_count=4, width=16, separation=0.25)
UNEQUAL_CLASSES = [0] * 17 + [1, 2, 3]
STORED_RECORDS = CLASSES.draw_records(30_000, 1, UNEQUAL_CLASSES)
TASK = TaskData(
    *CLASSES.draw_records(120, 2),
    *CLASSES.draw_records(3_000, 3, UNEQUAL_CLASSES),
    ModelSpec("logistic_regression"),
)


@pytest.fixture(scope="module")
def market():
    """The sketch has as many rows of each class as the table has of a rare one."""
    market = InProcessMarket(CLASSES.draw_records(200, 0))
    return market.add_sellers(clinic=CLASSES.draw_records(6_000, 4))


def quote_with_counts(market, task, stored):
    sketch, pilots = market.evidence["clinic"]
    build_profile = partial(
        build_seller_profile,
        market.context,
        market.context.reference_moments,
        seller_id="clinic",
        commitment_id="clinic",
        listing_sequence=0,
        sketch=sketch,
        pilots=pilots,
    )
    market.snapshot = build_market([build_profile_with_counts(build_profile, stored)])
    valuator = market.create_valuator(task)
    with mock.patch.object(offers, "compute_priced_gain", wraps=offers.compute_priced_gain) as spy:
        (entry,) = valuator.rank_sellers(market.snapshot, ["clinic"], Tariff())
        quote = market.request_quote(valuator)
    # The price shows a cap only if that is below the measured margin.
    cap_gains = [
        (call.args[1].cap_gain, call.args[1].predicted_gain) for call in spy.call_args_list
    ]
    return quote, (entry.predicted_gain, entry.lines, cap_gains)


def test_prediction_is_for_all_stored_records(market):
    stored = StoredCounts(tuple(np.bincount(STORED_RECORDS[1]).tolist()), (100,) * 4)
    true_gain = measure_task_gain(TASK, [STORED_RECORDS])

    quote, sketch_quote = (quote_with_counts(market, TASK, x)[0] for x in (stored, None))

    assert quote.predicted_gain == pytest.approx(true_gain, abs=1.5)
    assert quote.gain_interval[0] <= true_gain <= quote.gain_interval[1]
    assert sketch_quote.gain_interval[1] < true_gain - 10


def test_ranking_interval_is_for_all_stored_records(market):
    stored = StoredCounts(tuple(np.bincount(STORED_RECORDS[1]).tolist()), (100,) * 4)
    quote = quote_with_counts(market, TASK, stored)[0]

    (entry,) = market.create_valuator(TASK).rank_sellers(market.snapshot, ["clinic"], Tariff())

    lower, upper = entry.gain_interval
    assert lower <= measure_task_gain(TASK, [STORED_RECORDS]) <= upper
    assert lower <= min(entry.predicted_gain, quote.gain_interval[0])
    assert upper >= max(entry.predicted_gain, quote.gain_interval[1])


def test_approximate_ranking_interval_is_for_all_stored_records(market):
    stored = StoredCounts(tuple(np.bincount(STORED_RECORDS[1]).tolist()), (100,) * 4)
    expected_gain = quote_with_counts(market, TASK, None)[1][0]
    quote_with_counts(market, TASK, stored)

    solo = get_ranked_gain(market.create_valuator(TASK).session, market.snapshot.profiles["clinic"])

    assert solo.gain == pytest.approx(expected_gain, abs=0.051)
    assert solo.lower <= measure_task_gain(TASK, [STORED_RECORDS]) <= solo.upper


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the count clips large patients")
def test_interval_holds_if_a_few_patients_have_most_stored_records(market):
    """Ten patients have 2,400 records each. A bound that covers them has odds under 1e-12."""
    labels = np.sort(STORED_RECORDS[1])
    patients = np.r_[np.arange(24_000) % 10, 10 + np.arange(6_000) // 2]
    noisy = draw_class_counts(patients, labels, 20 / 3_010, [0] * 4)
    stored = StoredCounts(*map(tuple, np.rint(noisy[:2]).clip(0).astype(int).tolist()))

    lower, upper = quote_with_counts(market, TASK, stored)[0].gain_interval

    assert lower <= measure_task_gain(TASK, [STORED_RECORDS]) <= upper


@pytest.mark.parametrize("weighting", ["pooled", "optimized"])
@pytest.mark.parametrize("counts", [(MAX_STORED_COUNT,) * 4, (MAX_STORED_COUNT, 0, 0, 0), (9_999,)])
def test_reported_counts_change_no_price_or_rank(market, weighting, counts):
    features, labels = CLASSES.draw_records(3_000, 3)
    task = replace(TASK, validation_features=features, validation_labels=labels)
    task = replace(task, metric="balanced_accuracy", weighting=weighting)
    expected_quote, expected_ranking = quote_with_counts(market, task, None)

    quote, ranking = quote_with_counts(market, task, StoredCounts(counts, (0,) * len(counts)))

    assert quote.price_cents > 0
    assert (quote.lines, ranking) == (expected_quote.lines, expected_ranking)
