"""How a node measures silence, on a simulated clock, and what a repeated heartbeat may skip."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from lattice_exchange.exchange.gateway import interval_timer, liveness, presence
from lattice_exchange.exchange.gateway.liveness import NODE_TIMEOUT_FACTOR
from lattice_exchange.exchange.gateway.session import SellerSession
from lattice_exchange.exchange.gateway.token_bucket import TokenBucket
from lattice_exchange.protocol import seller_messages as messages
from lattice_exchange.protocol.errors import ErrorCode
from lattice_exchange.store.base import StoreError
from tests.exchange.market.harness import BUDGET, run_with_market, wait_until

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
    await market.nodes[1].presence.poll_rosters()

    for _ in range(5 * NODE_TIMEOUT_FACTOR):
        assert get_reason(market.nodes[1], seller) is None
        await clock.delay_checks(0.21 * TIMEOUT_SECONDS, timer_count=2)

    await market.wait_for_reason(seller, "offline", node_indices=[1])


@run_with_market(node_count=2, presence_timeout_seconds=TIMEOUT_SECONDS)
async def test_store_that_takes_no_writes_is_not_the_silence_of_a_node(market, clock):
    seller = await market.add_seller()
    await market.wait_for_reason(seller, None)
    for node in market.nodes:
        node.store.put_many = AsyncMock(side_effect=StoreError(ErrorCode.OUTCOME_UNKNOWN, ""))
    for _ in range(2 * liveness._MAX_UNCHANGED_POLL_COUNT):
        await market.nodes[1].presence.poll_rosters()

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


@run_with_market(node_count=2, presence_timeout_seconds=TIMEOUT_SECONDS)
async def test_restart_of_a_node_leaves_its_sellers_time_to_fail_over(market):
    seller, survivor = await add_silent_seller(market), market.nodes[1]
    await market.crash_node(0)
    restarted = presence.PresenceView(survivor.store, "node-0", "wss://restarted", TIMEOUT_SECONDS)

    await restarted.publish_roster()

    for view in (restarted, survivor.presence):
        await view.poll_rosters()
        assert view.get_unavailable_reason(seller.seller_id, seller.commitment_id) is None
