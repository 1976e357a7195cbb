"""A seller about which the exchange is in doubt is omitted as that, and its refusal is retried."""

import math

import pytest

from lattice_exchange.exchange.gateway import gateway
from lattice_exchange.exchange.http.responses import build_error_headers
from lattice_exchange.exchange.quotes.seller_selection import SellerSelection
from lattice_exchange.ledger.policy_rules import find_sale_objection
from lattice_exchange.protocol.api_quotes import OmittedSeller
from lattice_exchange.protocol.gateway.seller_messages import Policy
from tests.exchange.market.connections import test_presence
from tests.exchange.market.harness import run_with_market, wait_until

clock = test_presence.clock
EXCLUDING = Policy(approved_buyer_ids=("other",))


@run_with_market(node_count=2, presence_timeout_seconds=test_presence.TIMEOUT_SECONDS)
async def test_seller_that_a_store_outage_kept_out_has_time_to_connect(market, clock, monkeypatch):
    def list_reasons():
        return [node.presence.get_unavailable_reason("restarted", None) for node in market.nodes]

    with monkeypatch.context() as patches:
        patches.setattr(market.nodes[0].outages, "record_write", lambda: None)
        patches.setattr(market.nodes[0].outages, "is_ongoing", lambda: True)
        for _ in range(3):
            await clock.delay_checks(10, timer_count=4)
        assert list_reasons()[0] == "presence_unconfirmed"

    await clock.delay_checks(14, timer_count=4)
    await wait_until(lambda: list_reasons() == ["presence_unconfirmed"] * 2)
    await clock.delay_checks(2, timer_count=4)
    await wait_until(lambda: list_reasons() == ["offline"] * 2)


@run_with_market(presence_timeout_seconds=4.0)
async def test_silent_seller_that_closes_its_connection_is_not_offline(market, clock, monkeypatch):
    monkeypatch.setattr(gateway, "_REFUSAL_ISOLATION_SECONDS", math.inf)
    seller, node = await test_presence.add_silent_seller(market), market.nodes[0]
    for _ in range(4):
        await clock.delay_checks(2, timer_count=2)

    await seller.close_connection()
    await wait_until(lambda: not node.router.sessions)

    assert test_presence.get_reason(node, seller) == "presence_unconfirmed"
    seller.is_sending_heartbeats = True
    await seller.connect_to_gateway()
    await market.wait_for_reason(seller, None)
    await seller.close_connection()
    await wait_until(lambda: not node.router.sessions)
    assert test_presence.get_reason(node, seller) == "offline"


@pytest.mark.parametrize(
    ("policies", "expected_reason"),
    [
        ([], "policy_unconfirmed"),
        ([Policy(), Policy(approved_buyer_ids=("buyer",))], None),
        ([Policy(), EXCLUDING], "policy_unconfirmed"),
        ([Policy(), Policy(paused=True)], "policy_unconfirmed"),
        ([EXCLUDING, Policy(paused=True)], "policy_unconfirmed"),
        ([EXCLUDING, Policy(paused=True, approved_buyer_ids=())], "buyer_not_approved"),
        ([Policy(paused=True), Policy(paused=True, approved_buyer_ids=())], "paused"),
    ],
)
def test_reason_is_definite_only_if_every_report_gives_it(policies, expected_reason):
    assert find_sale_objection(policies, "buyer", is_new_quote=True) == expected_reason


@pytest.mark.parametrize(
    ("reasons", "require_all", "is_retried"),
    [
        ([], False, False),
        (["offline", "buyer_not_approved"], False, False),
        (["offline", "presence_unconfirmed"], False, True),
        (["offline", "presence_unconfirmed"], True, False),
        (["policy_unconfirmed", "presence_unconfirmed"], True, True),
    ],
)
def test_refusal_asks_for_a_retry_only_if_one_can_succeed(reasons, require_all, is_retried):
    omitted = [OmittedSeller(f"s{index}", reason) for index, reason in enumerate(reasons)]

    refusal = SellerSelection(None, (), omitted).build_refusal(require_all=require_all)

    assert refusal.code == "seller_unavailable"
    assert ("Retry-After" in build_error_headers(refusal)) == is_retried
