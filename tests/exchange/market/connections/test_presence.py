"""How a node measures silence, on a simulated clock, and what a repeated heartbeat may skip."""

import math
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from lattice_exchange.exchange.gateway import gateway, interval_timer, liveness, outages
from lattice_exchange.exchange.gateway.liveness import NODE_OVERDUE_FACTOR, NODE_TIMEOUT_FACTOR
from lattice_exchange.exchange.gateway.presence_feed import MAX_LAG_SECONDS
from lattice_exchange.exchange.gateway.session import SellerSession
from lattice_exchange.exchange.gateway.token_bucket import TokenBucket
from lattice_exchange.protocol.errors import ErrorCode
from lattice_exchange.protocol.gateway import seller_messages as messages
from lattice_exchange.protocol.gateway.seller_handshake import FAILOVER_CLOSE_CODE
from lattice_exchange.store.base import StoreError
from tests.exchange.market.harness import BUDGET, reply_with, run_with_market, wait_until

# No test lasts this long, so only the simulated clock can cause a timeout.
TIMEOUT_SECONDS = 10_000.0


class SimulatedClock:
    """The clock of every `IntervalTimer`."""

    def __init__(self, monkeypatch):
        self._seconds, self._timers = 0.0, []
        initialize_timer = interval_timer.IntervalTimer.__init__

        def register_timer(timer, max_interval_seconds):
            initialize_timer(timer, max_interval_seconds)
            self._timers.append(timer)

        monkeypatch.setattr(interval_timer.IntervalTimer, "__init__", register_timer)
        monkeypatch.setattr(
            interval_timer, "time", SimpleNamespace(monotonic=lambda: self._seconds)
        )

    async def delay_checks(self, delay_seconds, timer_count):
        """Advance the clock, and wait until `timer_count` timers have measured the interval."""
        self._seconds += delay_seconds
        await wait_until(
            lambda: sum(timer._checked_at == self._seconds for timer in self._timers) == timer_count
        )


@pytest.fixture
def clock(monkeypatch):
    monkeypatch.setattr(outages, "_OUTAGE_THRESHOLD_SECONDS", TIMEOUT_SECONDS)
    monkeypatch.setattr(liveness, "HEARTBEAT_INTERVAL_SECONDS", 0.05)
    monkeypatch.setattr(gateway, "_MONITOR_INTERVAL_SECONDS", 0.05)
    monkeypatch.setattr(liveness, "_MAX_UNCHANGED_SECONDS", TIMEOUT_SECONDS)
    return SimulatedClock(monkeypatch)


async def add_silent_seller(market):
    """Return a seller that every node offers, and whose last heartbeat has been handled."""
    seller = await market.add_seller()
    await market.wait_for_reason(seller, None)
    seller.is_sending_heartbeats = False
    await seller.send_request(messages.Hello(), messages.Welcome)
    return seller


def get_reason(node, seller):
    return node.presence.get_unavailable_reason(seller.seller_id, seller.commitment_id)


@run_with_market(presence_timeout_seconds=TIMEOUT_SECONDS)
async def test_late_checks_do_not_extend_the_timeout_of_a_seller(market, clock):
    seller, reasons = await add_silent_seller(market), []

    for _ in range(3):
        await clock.delay_checks(0.4 * TIMEOUT_SECONDS, timer_count=2)
        reasons.append(get_reason(market.nodes[0], seller))

    assert reasons == [None, None, "unresponsive"]


@run_with_market(node_count=2, presence_timeout_seconds=TIMEOUT_SECONDS)
async def test_late_polls_do_not_extend_the_timeout_of_a_node(market, clock):
    seller = await add_silent_seller(market)
    await market.crash_node(0)
    await market.nodes[1].presence_feed.monitor_peers()

    for index in range(math.ceil(NODE_TIMEOUT_FACTOR / 0.21)):
        expected_reason = None if 0.21 * index < NODE_OVERDUE_FACTOR else "presence_unconfirmed"
        assert get_reason(market.nodes[1], seller) == expected_reason
        await clock.delay_checks(0.21 * TIMEOUT_SECONDS, timer_count=2)

    await market.wait_for_reason(seller, "offline", node_indices=[1])


@run_with_market(node_count=2, presence_timeout_seconds=TIMEOUT_SECONDS)
async def test_store_that_takes_no_writes_is_not_the_silence_of_a_node(market, clock, monkeypatch):
    seller = await market.add_seller()
    await market.wait_for_reason(seller, None)
    for node in market.nodes:
        node.store.put_many = AsyncMock(side_effect=StoreError(ErrorCode.OUTCOME_UNKNOWN, ""))
    monkeypatch.setattr(liveness, "_MAX_UNCHANGED_SECONDS", 0)

    for _ in range(5 * NODE_TIMEOUT_FACTOR):
        await clock.delay_checks(0.25 * TIMEOUT_SECONDS, timer_count=4)

    assert get_reason(market.nodes[1], seller) is None


@run_with_market(node_count=2, presence_timeout_seconds=TIMEOUT_SECONDS)
async def test_pause_of_a_node_is_not_the_silence_of_its_peers(market, clock):
    seller = await add_silent_seller(market)

    await clock.delay_checks(100 * TIMEOUT_SECONDS, timer_count=4)

    assert [get_reason(node, seller) for node in market.nodes] == [None, None]


@run_with_market(presence_timeout_seconds=TIMEOUT_SECONDS)
async def test_repeated_heartbeat_keeps_a_seller_offered_without_being_decoded(
    market, clock, monkeypatch
):
    seller, decoded_heartbeats = await add_silent_seller(market), []
    heartbeat = messages.Heartbeat(None, seller.policy, BUDGET)
    await seller.channel.send_notification(heartbeat)
    await (await seller.connection.ping())
    await market.nodes[0].ledger.get_catalogue()
    monkeypatch.setattr(SellerSession, "record_heartbeat", decoded_heartbeats.append)

    for _ in range(3):
        await seller.channel.send_notification(heartbeat)
        await (await seller.connection.ping())
        await clock.delay_checks(0.4 * TIMEOUT_SECONDS, timer_count=2)

    assert get_reason(market.nodes[0], seller) is None
    assert decoded_heartbeats == []


@run_with_market()
async def test_heartbeat_that_undoes_a_queued_one_is_applied(market):
    seller = await add_silent_seller(market)
    policies = [seller.policy, messages.Policy(paused=True), seller.policy, seller.policy]

    for policy in policies:
        await seller.channel.send_notification(messages.Heartbeat(None, policy, BUDGET))
    await seller.send_request(messages.Hello(), messages.Welcome)

    assert get_reason(market.nodes[0], seller) is None


@run_with_market()
async def test_repeated_heartbeats_beyond_the_rate_limit_are_throttled(market, monkeypatch):
    seller, token_counts = await add_silent_seller(market), []

    async def record_tokens(_, token_count):
        token_counts.append(token_count)

    monkeypatch.setattr(TokenBucket, "wait_for_tokens", record_tokens)
    monkeypatch.setattr(TokenBucket, "try_take_token", lambda _: False)

    for _ in range(5):
        await seller.channel.send_notification(messages.Heartbeat(None, seller.policy, BUDGET))

    await wait_until(lambda: len(token_counts) == 5)
    assert token_counts == pytest.approx([1] * 5, abs=0.01)


@pytest.mark.parametrize("expected_reason", ["unresponsive", "offline"])
@run_with_market(presence_timeout_seconds=4.0)
async def test_seller_lost_during_an_outage_of_its_gateway_gets_time_to_redial(
    market, clock, monkeypatch, expected_reason
):
    seller, node = await add_silent_seller(market), market.nodes[0]
    with monkeypatch.context() as patches:
        patches.setattr(node.outages, "is_ongoing", lambda: True)
        if expected_reason == "offline":
            await seller.close_connection()
        for _ in range(15):
            await clock.delay_checks(2, timer_count=2)

    for _ in range(7):
        await clock.delay_checks(2, timer_count=2)
    assert get_reason(node, seller) is None
    await clock.delay_checks(2, timer_count=2)
    assert get_reason(node, seller) == expected_reason


@run_with_market()
async def test_seller_that_redials_its_gateway_after_an_outage_stays_offered(market, monkeypatch):
    seller, node = await add_silent_seller(market), market.nodes[0]
    monkeypatch.setattr(node.outages, "is_ongoing", lambda: True)

    await seller.connect_to_gateway()

    assert not node.router.sessions[seller.seller_id].is_disconnected
    assert get_reason(node, seller) is None


@run_with_market(node_count=2, presence_timeout_seconds=TIMEOUT_SECONDS)
async def test_seller_stays_offered_during_a_slow_greeting_after_a_failover(market, clock):
    seller = await add_silent_seller(market)
    await seller.connection.close(FAILOVER_CLOSE_CODE)
    await seller.connect_to_gateway(node_index=1)

    session = market.nodes[0].router.sessions[seller.seller_id]
    await wait_until(lambda: session.grace_seconds == MAX_LAG_SECONDS)
    await clock.delay_checks(MAX_LAG_SECONDS, timer_count=4)
    assert not market.nodes[0].router.sessions
    await clock.delay_checks(10, timer_count=4)
    assert [get_reason(node, seller) for node in market.nodes] == [None, None]


@pytest.mark.parametrize(
    ("has_outage", "expected_reason"), [(True, None), (False, "audit_overdue")]
)
@run_with_market()
async def test_audit_deadline_restarts_after_an_outage(market, has_outage, expected_reason, clock):
    seller, node = await market.add_listed_seller(), market.nodes[0]
    seller.block_requests(messages.PossessionChallenge)
    audit = await node.challenger.store_seed(seller.seller_id, seller.commitment_id, "random")
    if has_outage:
        node.outages.written_at = -math.inf
    node.challenger.clock = lambda: audit.pending.due_at + 1

    await seller.send_request(messages.Hello(), messages.Welcome)

    assert get_reason(node, seller) == expected_reason


@run_with_market()
async def test_temporary_refusal_of_an_audit_withholds_the_seller_only_when_late(market, clock):
    seller, node = await market.add_listed_seller(), market.nodes[0]
    refusal = messages.Refusal(messages.RefusalCode.INTERNAL_ERROR)
    seller.overrides[messages.PossessionChallenge] = reply_with(refusal)

    await market.hold_payment([seller])
    await wait_until(lambda: len(seller.list_requests(messages.PossessionChallenge)) > 1)
    assert get_reason(node, seller) is None

    node.challenger.clock = lambda: node.clock() + 1e6
    await market.wait_for_reason(seller, "audit_overdue")
