"""Cheats that no proof or audit detects."""

import numpy as np
import pytest

from lattice_exchange import ModelSpec
from lattice_exchange.protocol.gateway.seller_messages import StoredCounts
from lattice_exchange.valuation.types import TaskData
from testing.cheating.summaries import MAX_EARNINGS_RATIO
from testing.in_process_market import GaussianClasses, InProcessMarket, measure_task_gain
from tests.valuation.evidence.test_stored_counts import CLASSES, TASK, quote_with_counts


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="stored counts are unproven")
def test_interval_holds_for_a_seller_that_forges_its_stored_counts():
    records = CLASSES.draw_records(6_000, 4)
    market = InProcessMarket(CLASSES.draw_records(200, 0)).add_sellers(clinic=records)

    quote, _ = quote_with_counts(market, TASK, StoredCounts((25_500, *[1_500] * 3), (100,) * 4))

    assert quote.gain_interval[0] <= measure_task_gain(TASK, [records]) <= quote.gain_interval[1]


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="each identity has its own share")
def test_table_that_is_split_takes_no_larger_share_of_a_mix():
    draw_records = GaussianClasses().draw_records
    records, other = draw_records(60_000, 1), draw_records(60_000, 2)
    task = TaskData(
        *draw_records(200, 3), *draw_records(3_000, 4), ModelSpec("logistic_regression")
    )

    def compute_share(part_count):
        indices = np.array_split(np.arange(len(records.labels)), part_count)
        parts = {f"part-{i}": records.select_rows(x) for i, x in enumerate(indices)}
        quote = (
            InProcessMarket(draw_records(200, 0)).add_sellers(other=other, **parts).quote_task(task)
        )
        return sum(x.amount_cents for x in quote.lines if x.seller_id in parts) / quote.price_cents

    assert compute_share(3) <= MAX_EARNINGS_RATIO * compute_share(1)
