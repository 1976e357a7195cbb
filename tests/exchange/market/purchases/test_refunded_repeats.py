"""The quota of free deliveries, for a repeated purchase whose price is refunded."""

import pytest
from msgspec.structs import replace

from lattice_exchange.protocol.api_operator import PartyUpdate, Quota
from lattice_exchange.protocol.api_quotes import Quote
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.signatures import decode_document
from tests.exchange.market.harness import BUYER_ID, LINE_CENTS, run_with_market
from tests.exchange.market.purchases import test_delivery
from tests.exchange.market.purchases.test_delivery import create_task, wait_for_delivery

withhold_reference_set = test_delivery.withhold_reference_set_from_free_models
OVERSTATED_GAINS = dict.fromkeys(
    ["predicted_gain", "deliverable_gain", "priced_gain", "surrogate_gain"], 100.0
)


async def buy_with_credit(market, seller, task_id, list_cents, gains):
    """Pay `list_cents` less the buyer's credit, and return the delivery."""
    credit = await market.ledger.get_credit(BUYER_ID)
    credit_cents = credit.cents_by_seller.get(seller.seller_id, 0)
    (line,) = decode_document(market.build_payment_request([seller]).quote, Quote).lines
    price_cents = list_cents - credit_cents
    line = replace(line, amount_cents=price_cents, list_cents=list_cents, credit_cents=credit_cents)
    prices = {"price_cents": price_cents, "list_price_cents": list_cents}
    request = market.build_payment_request(
        [seller], task_id=task_id, lines=[line], **prices, **gains
    )
    payment = await market.nodes[0].payments.create_payment(BUYER_ID, request)
    return price_cents, (await wait_for_delivery(market, payment))[0]


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the quota counts only zero prices")
@run_with_market()
async def test_fully_refunded_repeats_count_as_free_deliveries(market):
    update = PartyUpdate(quota=Quota(free_deliveries_per_day=1))
    await market.nodes[0].directory.update_party(BUYER_ID, update)
    seller, task_id = await market.add_listed_seller(), await create_task(market)
    await buy_with_credit(market, seller, task_id, LINE_CENTS, test_delivery.NOTHING_AT_RISK)
    free_model_count = 0

    for _ in range(2):
        try:
            price_cents, delivery = await buy_with_credit(
                market, seller, task_id, LINE_CENTS + 1, OVERSTATED_GAINS
            )
        except LatticeError as error:
            if error.code != "rate_limited":
                raise
            break
        has_sellers = delivery.model_source != "free_alternative"
        free_model_count += has_sellers and delivery.refunded_cents == price_cents

    assert free_model_count == 1


@run_with_market()
async def test_quota_of_free_deliveries_refuses_no_purchase_that_its_seller_keeps(market):
    update = PartyUpdate(quota=Quota(free_deliveries_per_day=1))
    await market.nodes[0].directory.update_party(BUYER_ID, update)
    seller, task_id = await market.add_listed_seller(), await create_task(market)

    for list_cents in (LINE_CENTS, LINE_CENTS, LINE_CENTS + 1):
        price_cents, delivery = await buy_with_credit(
            market, seller, task_id, list_cents, test_delivery.NOTHING_AT_RISK
        )

    assert (price_cents, delivery.refunded_cents) == (1, 0)
