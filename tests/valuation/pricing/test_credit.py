"""The price after credit, on given list prices."""

import itertools
import random
from collections import Counter

import pytest

from lattice_exchange.valuation.pricing.credit import apply_credits
from lattice_exchange.valuation.pricing.prices import split_cents
from lattice_exchange.valuation.types import ValuationLine


def price_lines(list_cents, credits, list_prices, reserve_share=0.0):
    lines = [
        ValuationLine(key, "", 0.0, 0.0, cents, int(reserve_share * cents), list_cents=cents)
        for key, cents in list_cents.items()
    ]
    return apply_credits(lines, credits, lambda seller_ids: list_prices["".join(seller_ids)])


@pytest.mark.parametrize(
    ("list_cents", "credits", "list_prices", "expected_amounts"),
    [
        pytest.param({"a": 60, "b": 60}, {"a": 100}, {"a": 100}, [0, 20], id="added seller"),
        pytest.param({"a": 60, "b": 60}, {"a": 100, "b": 20}, {"a": 100}, [0, 0], id="repeat"),
        pytest.param({"a": 60, "b": 60}, {"a": 10}, {"a": 100}, [50, 60], id="cheap task"),
        pytest.param({"a": 60, "b": 60}, {"c": 900}, {}, [60, 60], id="credit outside the mix"),
        pytest.param(
            {"a": 5, "b": 500}, {"a": 900}, {"a": 10}, [0, 495], id="seller for a discount"
        ),
        pytest.param(
            {"a": 5, "b": 500},
            {"a": 900, "b": 20},
            {"a": 10},
            [0, 475],
            id="cheap task and seller for a discount",
        ),
        pytest.param(
            {"a": 5, "b": 60, "c": 60},
            {"a": 900, "b": 61},
            {"a": 10, "b": 100, "ab": 105},
            [0, 0, 54],
            id="credit does not pass through a second seller",
        ),
        pytest.param(
            {"a": 40, "b": 40, "c": 320},
            {"a": 100, "b": 100, "c": 1},
            {"a": 100, "b": 100, "ab": 110},
            [0, 0, 289],
            id="redundant sellers count once",
        ),
        pytest.param(
            {"a": 50, "b": 50}, {"a": 51, "b": 49}, {"a": 0}, [0, 1], id="complementary sellers"
        ),
        pytest.param(
            {"a": 50, "b": 50}, {"a": 40}, {}, [10, 50], id="seller that is not sold alone"
        ),
        pytest.param(
            {"a": 44, "b": 43, "c": 43},
            {"a": 100, "b": 30},
            {"a": 100, "ab": 120},
            [0, 2, 8],
            id="third seller costs its marginal gain",
        ),
    ],
)
def test_amounts_after_credit(list_cents, credits, list_prices, expected_amounts):
    lines = price_lines(list_cents, credits, list_prices)

    assert [line.amount_cents for line in lines] == expected_amounts


@pytest.mark.parametrize("seed", range(20))
def test_no_sequence_buys_a_model_below_its_list_price_or_pays_for_one_twice(seed):
    """Each purchase has new, arbitrary list prices, as if the buyer could craft any task."""
    generator, credits = random.Random(seed), Counter()
    mixes = ["".join(x) for size in range(1, 6) for x in itertools.combinations("abcde", size)]
    for _ in range(50):
        scale = generator.choice((1, 10, 100))
        list_prices = {mix: scale * generator.randrange(100, 1_000) for mix in mixes}
        mix = generator.choice(mixes)
        shares = split_cents(list_prices[mix] - len(mix), [generator.random() ** 3 for _ in mix])
        list_cents = {key: 1 + cents for key, cents in zip(mix, shares, strict=True)}
        paid_cents = sum(credits[key] for key in mix)

        lines = price_lines(list_cents, credits, list_prices, reserve_share=0.5)

        credits.update({line.seller_id: line.amount_cents for line in lines})
        price_cents = sum(line.amount_cents for line in lines)
        assert price_cents <= list_prices[mix] <= paid_cents + price_cents
        assert all(0 <= line.reserve_cents <= line.amount_cents for line in lines)
        reserve_cents = sum(cents // 2 for cents in list_cents.values())
        assert paid_cents + sum(line.reserve_cents for line in lines) >= reserve_cents
        assert not any(x.amount_cents for x in price_lines(list_cents, credits, list_prices))
