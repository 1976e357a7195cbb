"""Each role's console page shows the refund of a failed delivery."""

import re

from lattice_exchange.exchange.http import access_routes
from lattice_exchange.exchange.http.endpoints import ApiCall
from lattice_exchange.protocol.api import Identity
from lattice_exchange.protocol.api_access import ApiKeyRequest
from lattice_exchange.protocol.text.formatting import format_cents
from tests.exchange.market import purchase_harness
from tests.exchange.market.access_harness import connect_over_http, sign_in_over_http
from tests.exchange.market.harness import BUYER_ID, run_with_market
from tests.exchange.market.purchase_harness import FIRST_ID, add_sellers

configure_market = purchase_harness.configure_market


async def read_page_text(node, owner, path):
    call, data = ApiCall(node.build_api_services(), owner), ApiKeyRequest("reader", ["read"])
    created = await access_routes.create_api_key.handler(call, data)
    async with connect_over_http(node) as http:
        await sign_in_over_http(http, created.api_key)
        response = (await http.get(f"/console{path}")).raise_for_status()
    return " ".join(re.sub("<[^>]*>", " ", response.text).split())


@run_with_market()
async def test_refund_is_on_the_page_of_each_role(market):
    (node,), buyer = market.nodes, market.buyer
    await add_sellers(market, 1)
    quote = await buyer.request_quote(await buyer.create_task(), FIRST_ID)
    payment = await buyer.settle_quote(quote)
    await buyer.deliver_payment(payment, is_failing=True)
    amount, path = format_cents(quote.price_cents), f"/payments/{payment.payment_id}"

    buyer_text = await read_page_text(node, Identity("buyer", BUYER_ID), path)
    seller_text = await read_page_text(node, Identity("seller", FIRST_ID), "/statement")
    operator_text = await read_page_text(node, Identity("operator", "operator"), f"/ledger{path}")

    assert quote.price_cents > 0
    assert f"Refunded: {amount}." in buyer_text
    assert re.search(
        rf"refund \S+ {re.escape(format_cents(-quote.price_cents))} 0\.00", seller_text
    )
    assert f"{amount} {amount} 0.00" in operator_text  # Amount, refunded and credited.
