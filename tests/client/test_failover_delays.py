"""Faults that the SDK must not mistake for overload or for a slow uplink, on a simulated clock."""

import asyncio
import math

import pytest

from lattice_exchange.client import UnavailableError
from lattice_exchange.client.network import health
from lattice_exchange.client.network.event_loop import get_loop_time
from lattice_exchange.client.network.messages import Failure, Response
from lattice_exchange.protocol.api_routes import CREATE_TASK, UPLOAD_TASK_CHUNK
from lattice_exchange.protocol.errors import ErrorCode
from testing.virtual_time import VirtualTimeLoop
from tests.client.test_dispatcher import SimulatedMarket


@pytest.fixture
def runner():
    with asyncio.Runner(loop_factory=VirtualTimeLoop) as runner:
        yield runner


def simulate_uploads(market, get_seconds, results):
    """Make each upload advance for `get_seconds(api_url)`, and end with the next of `results`."""
    send_probe = market.send_request

    async def send_request(api_url, request, *arguments, **options):
        if not request.route.is_upload:
            return await send_probe(api_url, request, *arguments, **options)
        market.nodes[int(api_url)].attempt_times.append(get_loop_time())
        for _ in range(10 * get_seconds(api_url)):
            request.upload_progress.record_chunk(get_loop_time())
            await asyncio.sleep(0.1)
        return results.pop(0) if results else Response(b"")

    market.send_request = send_request


def test_call_leaves_a_silent_site_of_three_nodes(runner, monkeypatch):
    monkeypatch.setattr(health.random, "sample", lambda peers, count: peers[:count])
    latencies = []
    for index in range(8):
        market = SimulatedMarket(runner, node_count=6)
        for node in market.nodes[:3]:
            node.delay_seconds = math.inf
        latencies.append(market.run(market.measure_call(index)))

    assert max(latencies) < 10


def test_call_leaves_a_silent_node_for_one_that_has_just_answered(runner):
    for index in range(16):
        market = SimulatedMarket(runner, node_count=6)
        for node in market.nodes[:2]:
            node.delay_seconds = math.inf

        market.run(market.measure_call(index))

        assert sum(len(node.attempt_times) for node in market.nodes[:2]) <= 1


def test_call_resumes_after_a_short_outage_that_drops_its_connection(runner):
    market = SimulatedMarket(runner)
    market.run_load(1)
    market.update_nodes(delay_seconds=math.inf)
    runner.get_loop().call_later(3, lambda: market.update_nodes(delay_seconds=0.003))

    assert market.run(market.measure_call()) < 10


def test_upload_leaves_a_node_with_a_slow_link(runner):
    latencies = []
    for index in range(8):
        market = SimulatedMarket(runner, node_count=2)
        market.nodes[0].delay_seconds = 1.0
        simulate_uploads(market, {"0": 30, "1": 1}.get, [])
        latencies.append(market.run(market.measure_call(index, CREATE_TASK)))

    assert max(latencies) < 10


def test_long_upload_is_retried_after_a_reset(runner):
    market = SimulatedMarket(runner)
    simulate_uploads(market, lambda _: 200, [Failure(ErrorCode.UNAVAILABLE, "reset")])

    assert market.run(market.measure_call(0, CREATE_TASK)) > 200


@pytest.mark.parametrize("durations", [(0, 200, 1), (200, 195, 190, 1)])
def test_later_attempt_of_a_long_upload_is_also_retried(runner, durations):
    market, remaining_durations = SimulatedMarket(runner), list(durations)
    failures = (len(durations) - 1) * [Failure(ErrorCode.UNAVAILABLE, "reset")]
    simulate_uploads(market, lambda _: remaining_durations.pop(0), failures)

    market.run(market.measure_call(0, CREATE_TASK))

    assert remaining_durations == []


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="probes measure only latency")
@pytest.mark.parametrize(
    ("delay_seconds", "transfer_seconds", "expected_attempt_count"),
    [
        pytest.param(0.6, {"0": 40, "1": 40}, 1, id="distant_node"),
        pytest.param(0.003, {"0": 55, "1": 5}, 2, id="limited_bandwidth"),
    ],
)
def test_upload_is_copied_only_if_another_link_has_more_bandwidth(
    runner, delay_seconds, transfer_seconds, expected_attempt_count
):
    attempt_counts = []
    for index in range(32):
        market = SimulatedMarket(runner, node_count=2)
        market.nodes[0].delay_seconds = delay_seconds
        simulate_uploads(market, transfer_seconds.get, [])
        market.run(market.measure_call(index, CREATE_TASK))
        attempt_counts.append(market.count_attempts())

    assert max(attempt_counts) == expected_attempt_count


def test_only_the_first_chunk_for_a_distant_node_is_copied(runner):
    attempt_counts = []
    for index in range(16):
        market = SimulatedMarket(runner, node_count=2)
        market.nodes[0].delay_seconds = 0.6
        simulate_uploads(market, lambda _: 40, [])
        for _ in range(5):
            market.run(market.measure_call(index, UPLOAD_TASK_CHUNK))
        attempt_counts.append(market.count_attempts())

    assert max(attempt_counts) == 5 + 1


def test_upload_on_a_full_uplink_is_not_copied(runner):
    market = SimulatedMarket(runner)
    market.update_nodes(delay_seconds=1.0)
    simulate_uploads(market, lambda _: 60, [])

    market.run(market.measure_call(0, CREATE_TASK))

    assert market.count_attempts() == 1


def test_upload_that_is_always_reset_fails(runner):
    market = SimulatedMarket(runner)
    failures = 20 * [Failure(ErrorCode.UNAVAILABLE, "reset")]
    simulate_uploads(market, lambda _: 200, failures)

    with pytest.raises(UnavailableError, match="reset"):
        market.run(market.measure_call(0, CREATE_TASK))
