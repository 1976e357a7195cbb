"""Only a seller's own message renews its presence, and each stated cause of its absence is true."""

import math
from contextlib import suppress

import pytest
from msgspec.structs import replace

from lattice_exchange.exchange.gateway import gateway, presence_feed
from lattice_exchange.exchange.gateway.presence import GRACE_SECONDS
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.gateway import seller_messages as messages
from lattice_exchange.protocol.gateway.seller_channel import RefusedError
from lattice_exchange.protocol.gateway.seller_handshake import FAILOVER_CLOSE_CODE
from tests.exchange.market.connections import test_presence, test_presence_feed
from tests.exchange.market.connections.test_presence import add_silent_seller, get_reason
from tests.exchange.market.connections.test_presence_feed import (
    NODE_TIMEOUT_SECONDS,
    connect_seller,
)
from tests.exchange.market.harness import run_with_market, wait_until

anyio_backend, clock = test_presence_feed.anyio_backend, test_presence.clock
nodes, views = test_presence_feed.nodes, test_presence_feed.views


@pytest.mark.anyio
async def test_all_stopped_nodes_expire_together(nodes, views):
    await nodes.run_views(views[:1], NODE_TIMEOUT_SECONDS + 2)

    assert views[0].sellers.keys() == {"s0"}


@pytest.mark.anyio
async def test_previous_run_of_a_node_reports_no_connection_of_the_next_run(nodes, views):
    restarted = nodes.create_view(0)
    await nodes.run_views([restarted], seconds=1)
    started = nodes.create_view(len(views))
    await nodes.run_views([restarted, started], seconds=1)

    connect_seller(restarted, "s0", is_paused=True)
    await nodes.run_views([restarted, started], seconds=1)

    assert started.get_unavailable_reason("s0", None) == "paused"


@run_with_market(presence_timeout_seconds=4.0)
async def test_repeated_stalls_of_a_gateway_give_one_grace_period(market, clock, monkeypatch):
    seller, node = await add_silent_seller(market), market.nodes[0]

    for is_stalled in [True, False, False] * 4:
        monkeypatch.setattr(node.outages, "is_ongoing", lambda value=is_stalled: value)
        await clock.delay_checks(2, timer_count=2)

    assert get_reason(node, seller) == "unresponsive"


@run_with_market(presence_timeout_seconds=4.0)
async def test_connecting_without_a_heartbeat_renews_nothing(market, clock, monkeypatch):
    monkeypatch.setattr(gateway, "_REFUSAL_ISOLATION_SECONDS", math.inf)
    seller = await add_silent_seller(market)

    for _ in range(round(GRACE_SECONDS)):
        await seller.connection.close(FAILOVER_CLOSE_CODE)
        await seller.connect_to_gateway()
        await clock.delay_checks(2, timer_count=2)

    assert get_reason(market.nodes[0], seller) in ("offline", "unresponsive")


@run_with_market(presence_timeout_seconds=4.0)
async def test_report_of_a_stopped_gateway_is_no_second_node(market, clock):
    seller, node = await market.add_seller(), market.nodes[0]
    await market.wait_for_reason(seller, None)
    before_restart = replace(
        node.presence.sellers[seller.seller_id], instance_id="earlier", connected_at=0.0
    )
    node.presence.set_report("stopped", seller.seller_id, before_restart)

    for _ in range(20):
        await clock.delay_checks(2, timer_count=2)

    assert not node.router.sessions[seller.seller_id].presence.has_second_node


@run_with_market()
async def test_stopped_gateway_with_a_fast_clock_does_not_outrank_a_new_connection(market):
    seller, node = await market.add_seller(), market.nodes[0]
    await market.wait_for_reason(seller, None)
    report = node.presence.sellers[seller.seller_id]
    skewed = replace(
        report, node_id="stopped", instance_id="earlier", connected_at=report.connected_at + 3_600
    )
    node.presence.set_report("stopped", seller.seller_id, skewed)

    await seller.connect_to_gateway()
    await wait_until(lambda: node.router.sessions[seller.seller_id].presence)

    assert node.router.find_remote_presence(seller.seller_id) is None


@run_with_market()
async def test_new_node_lists_no_seller_as_offline_before_it_could_redial(market, monkeypatch):
    seller, node = await market.add_listed_seller(), market.nodes[0]
    await seller.close_connection()
    await market.wait_for_reason(seller, "offline")
    monkeypatch.setattr(presence_feed.PresenceFeed, "_have_arrivals_ended", lambda _: False)
    node.presence.is_initialized = False

    with pytest.raises(LatticeError, match="waiting for sellers"):
        await node.selector.prepare_reasons([seller.seller_id])

    assert seller.seller_id in node.market_caches.get_cache().snapshot.profiles


@run_with_market()
async def test_reconnecting_does_not_reset_the_request_limit(market, monkeypatch):
    monkeypatch.setattr(gateway, "_REQUESTS_PER_SECOND", 1e-9)
    seller = await market.add_seller()
    with suppress(RefusedError):
        while True:
            await seller.send_request(messages.Hello(), messages.Welcome)

    with pytest.raises(RefusedError, match="rate_limited"):
        await seller.connect_to_gateway()
