"""An honest seller whose site shows the label in a feature of its own."""

import numpy as np
import pytest

from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.valuation.types import TaskData
from testing.in_process_market import InProcessMarket, measure_task_gain
from testing.markets import generate_test_market


def read_rows(path):
    with np.load(path) as table:
        return table["features"].astype(np.float32), table["labels"]


@pytest.fixture(scope="module")
def quote_and_true_gain(tmp_path_factory):
    files = generate_test_market(tmp_path_factory.mktemp("sites"), seller_count=4, buyer_count=1)
    train, validation = (
        read_rows(files.get_buyer_path("b0000", split)) for split in ("train", "validation")
    )
    task = TaskData(*train, *validation, ModelSpec())
    records = read_rows(files.get_seller_path("s0000"))
    market = InProcessMarket(read_rows(files.reference_path)).add_sellers(site=records)
    return market.quote_task(task), measure_task_gain(task, [records])


def test_site_with_its_own_signal_is_paid_for_most_of_its_gain(quote_and_true_gain):
    quote, true_gain = quote_and_true_gain

    assert 0.6 * true_gain < quote.priced_gain <= true_gain + 0.5


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="it resembles confounded cameras")
def test_site_with_its_own_signal_keeps_a_narrow_interval(quote_and_true_gain):
    quote, _ = quote_and_true_gain

    assert np.ptp(quote.gain_interval) < 5
