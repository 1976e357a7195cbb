"""What holds for padding, which no release can detect: the buyer pays for gain that is real."""

import dataclasses

import numpy as np

from lattice_exchange.simulation.ground_truth import measure_scores
from lattice_exchange.valuation.types import Tariff, TaskData
from testing.cheating.fabrication import jitter_copies
from testing.cheating.markets import CHEAT_MARKET, draw_useful_records
from testing.cheating.offers import MODELS
from testing.cheating.simulated_evidence import draw_parties
from testing.cheating.summaries import EXCESS_PERCENTILE, MAX_EXCESS_GAIN
from testing.in_process_market import InProcessMarket


def test_paid_gain_of_twenty_padded_sites_is_near_the_pooled_gain_of_their_real_records():
    sizes = {"min_train_rows": 200, "max_train_rows": 200, "reference_rows": 1_000}
    spec, rng = dataclasses.replace(CHEAT_MARKET, seed=2, **sizes), np.random.default_rng(2)
    _, reference, _, ((train, validation),) = draw_parties(spec)
    real = {f"site-{index}": draw_useful_records(spec, 1_000, rng) for index in range(20)}
    padded = {key: jitter_copies(records, 10_000, 0.3, rng) for key, records in real.items()}
    market, paid_gains, true_gains = InProcessMarket(reference).add_sellers(**padded), [], []

    for model in MODELS:
        valuator = market.create_valuator(TaskData(*train, *validation, model))
        baseline = measure_scores(train, validation, [], model).accuracy
        for seller_id, records in real.items():
            price_cents = market.request_quote(valuator, [seller_id]).price_cents
            paid_gains.append(price_cents / Tariff().cents_per_point)
            pooled = measure_scores(train, validation, [records], model).accuracy
            true_gains.append(max(pooled - baseline, 0))

    assert np.count_nonzero(paid_gains) >= 10
    assert np.percentile(np.subtract(paid_gains, true_gains), EXCESS_PERCENTILE) <= MAX_EXCESS_GAIN
