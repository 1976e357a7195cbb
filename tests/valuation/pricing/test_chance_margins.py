"""A margin that a useless seller shows on the validation rows by chance is not sold."""

import pytest

from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.valuation.types import TaskData
from testing.cheating.fabrication import Records
from testing.in_process_market import GaussianClasses, InProcessMarket


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="chance margins are not deducted")
def test_seller_with_random_labels_is_not_sold_for_a_chance_margin():
    draw_records = GaussianClasses(class_count=2, width=8).draw_records
    features, labels = draw_records(2_000, 104)
    market = InProcessMarket(draw_records(200, 1), seed=4).add_sellers(
        opposite=Records(features, 1 - labels),
        random=Records(draw_records(2_000, 204).features, labels),
    )
    task = TaskData(*draw_records(60, 304), *draw_records(500, 404), ModelSpec())

    assert market.quote_task(task, ["random"]).price_cents == 0
