"""A client adds little work while all nodes are late, and still leaves a failed node."""

import asyncio
import contextlib
import math

import pytest

from lattice_exchange.client.network.quote_stream import QuoteStream
from testing.virtual_time import VirtualTimeLoop
from tests.client.test_dispatcher import CALLS_PER_SECOND, RATE_LIMITED, SimulatedMarket


@pytest.fixture
def market():
    with asyncio.Runner(loop_factory=VirtualTimeLoop) as runner:
        yield SimulatedMarket(runner, node_count=6)


def run_sparse_load(market, seconds):
    """Start one call each second, and return the latencies."""

    async def gather_calls():
        indices = range(0, seconds * CALLS_PER_SECOND, CALLS_PER_SECOND)
        return await asyncio.gather(*map(market.measure_call, indices))

    for node in market.nodes:
        node.attempt_times, node.probe_count = [], 0
    return market.run(gather_calls())


def start_overload(market):
    market.run_load(1)
    market.update_nodes(delay_seconds=1.5, work_seconds=15.0)


def test_overloaded_nodes_get_fewer_probes_than_calls(market):
    start_overload(market)

    call_count = len(run_sparse_load(market, 120))

    assert sum(node.probe_count for node in market.nodes) < call_count


@pytest.mark.parametrize("work_seconds", [0.4, 3.0])
@pytest.mark.parametrize("delay_seconds", [0.003, 0.15, 0.3])
def test_busy_nodes_get_fewer_probes_than_calls(market, delay_seconds, work_seconds):
    market.run_load(1)
    market.update_nodes(delay_seconds=delay_seconds, work_seconds=work_seconds)

    call_count = len(run_sparse_load(market, 120))

    assert sum(node.probe_count for node in market.nodes) < call_count


def test_overloaded_nodes_get_no_hedges(market):
    start_overload(market)
    run_sparse_load(market, 1)
    market.update_nodes(work_seconds=100.0)

    assert len(run_sparse_load(market, 30)) == market.count_attempts()


def test_calls_leave_a_paused_node_during_overload(market):
    start_overload(market)
    run_sparse_load(market, 10)
    market.nodes[0].delay_seconds = math.inf

    assert max(run_sparse_load(market, 60)) < market.dispatcher.timeout_seconds
    assert market.nodes[0].attempt_times


def test_failover_is_prompt_again_after_overload(market):
    start_overload(market)
    run_sparse_load(market, 10)
    market.update_nodes(delay_seconds=0.003, work_seconds=0.05)
    market.run_load(1)
    market.nodes[0].delay_seconds = math.inf

    assert max(market.run_load(2)) < 1.0


def test_slow_link_is_not_taken_for_overload(market):
    market.update_nodes(delay_seconds=0.6)
    market.run_load(5)
    market.nodes[0].work_seconds = math.inf

    assert max(run_sparse_load(market, 60)) < 10.0
    assert market.nodes[0].attempt_times


def test_long_call_at_an_idle_node_does_not_delay_the_detection_of_a_pause(market):
    async def measure_across_pause():
        call = asyncio.create_task(market.measure_call(wait_seconds=100))
        await asyncio.sleep(31)
        market.update_nodes(work_seconds=0.05)
        next(node for node in market.nodes if node.attempt_times).delay_seconds = math.inf
        return await call

    market.update_nodes(work_seconds=100.0)

    assert market.run(measure_across_pause()) < 33.0


def test_refused_quote_does_not_visit_every_node_during_overload(market):
    start_overload(market)
    run_sparse_load(market, 1)
    market.update_nodes(work_seconds=0.0, failure=RATE_LIMITED)
    initial_count = market.count_attempts()

    with pytest.raises(TimeoutError):
        market.run(asyncio.wait_for(market.measure_call(), 6))

    assert market.count_attempts() == initial_count + 1


class SilentWebSocket:
    async def send_frame(self, _message, _message_type):
        pass

    async def ping(self):
        pass

    async def __aiter__(self):
        yield await asyncio.Future()


@pytest.mark.parametrize(
    ("is_overloaded", "seconds", "expected_count"), [(False, 2, 2), (True, 25, 1), (True, 35, 2)]
)
def test_silent_stream_reconnects_later_during_overload(
    market, is_overloaded, seconds, expected_count
):
    websockets = []

    def open_websocket():
        websockets.append(SilentWebSocket())
        return contextlib.nullcontext(websockets[-1])

    stream = QuoteStream(open_websocket, 25.0, lambda: is_overloaded)

    with pytest.raises(TimeoutError):
        market.run(asyncio.wait_for(stream.request_quote(b"{}"), seconds))

    assert len(websockets) == expected_count
