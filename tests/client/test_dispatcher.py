"""Routing around slow and failed nodes, and restraint under overload, on a simulated clock."""

import asyncio
import math
from dataclasses import dataclass, field

import pytest

from lattice_exchange.client import OutcomeUnknownError, UnavailableError, dispatcher, retry_policy
from lattice_exchange.client.dispatcher import Dispatcher
from lattice_exchange.client.event_loop import get_loop_time
from lattice_exchange.client.health import CHECK_INTERVAL_SECONDS
from lattice_exchange.client.messages import Failure, Request
from lattice_exchange.client.routing import Node, select_node
from lattice_exchange.protocol import api_routes
from lattice_exchange.protocol.errors import ErrorCode
from testing.virtual_time import VirtualTimeLoop

CALLS_PER_SECOND = 30
RATE_LIMITED = Failure(ErrorCode.RATE_LIMITED, "overloaded", retry_after_seconds=5)
UNAVAILABLE = Failure(ErrorCode.UNAVAILABLE, "no majority", retry_after_seconds=1)


@dataclass
class SimulatedNode:
    """`delay_seconds` applies to every response, and `work_seconds` to all but the probes'."""

    delay_seconds: float = 0.003
    work_seconds: float = 0.05
    failure: Failure | None = None
    dead_connection_count: int = 0
    probe_count: int = 0
    attempt_times: list[float] = field(default_factory=list)


class SimulatedMarket:
    """Replaces the connection pool of a dispatcher."""

    def __init__(self, runner, node_count=3, retry_seconds=30.0):
        self.run = runner.run
        self.nodes = [SimulatedNode() for _ in range(node_count)]
        self.dispatcher = Dispatcher(list(map(str, range(node_count))), self, 150.0, retry_seconds)

    async def send_request(self, api_url, request, timeout_seconds, *, reuse_connection):
        node, is_probe = self.nodes[int(api_url)], request.route is api_routes.GET_READINESS
        latency_seconds = node.delay_seconds
        node.probe_count += is_probe
        if not is_probe:
            node.attempt_times.append(get_loop_time())
            # Dead and live connections alternate in the pool.
            is_lost = node.dead_connection_count > 0 and len(node.attempt_times) % 2 == 1
            is_lost &= reuse_connection
            node.dead_connection_count -= is_lost
            latency_seconds += math.inf if is_lost else node.work_seconds
        await asyncio.sleep(min(latency_seconds, timeout_seconds))
        if latency_seconds > timeout_seconds:
            return Failure(ErrorCode.UNAVAILABLE, "timeout", is_ambiguous=True, is_silent=True)
        is_served = node.failure is None or (is_probe and node.failure is RATE_LIMITED)
        return b"" if is_served else node.failure

    def discard_connections(self, api_url):
        self.nodes[int(api_url)].dead_connection_count = 0

    def update_nodes(self, **fields):
        for node in self.nodes:
            vars(node).update(fields)

    def count_attempts(self):
        return sum(len(node.attempt_times) for node in self.nodes)

    async def measure_call(self, index=0, route=api_routes.CREATE_QUOTE, wait_seconds=0):
        await asyncio.sleep(index / CALLS_PER_SECOND)
        started_at = get_loop_time()
        await self.dispatcher.send_request(Request(route, "/", None, f"task-{index}", wait_seconds))
        return get_loop_time() - started_at

    def run_load(self, seconds):
        """Return the latency, or the error, of each call of an open-loop load."""

        async def gather_calls():
            calls = map(self.measure_call, range(seconds * CALLS_PER_SECOND))
            return await asyncio.gather(*calls, return_exceptions=True)

        for node in self.nodes:
            node.attempt_times, node.probe_count = [], 0
        return self.run(gather_calls())


@pytest.fixture
def runner():
    with asyncio.Runner(loop_factory=VirtualTimeLoop) as runner:
        yield runner


@pytest.fixture
def market(runner):
    return SimulatedMarket(runner)


@pytest.mark.parametrize("delay_seconds", [0.4, 0.8, math.inf])
@pytest.mark.parametrize("slow_node_count", [1, 2])
def test_slow_node_gets_no_calls_until_it_recovers(market, delay_seconds, slow_node_count):
    market.run_load(5)
    for node in market.nodes[:slow_node_count]:
        node.delay_seconds, node.work_seconds = delay_seconds, 10 * delay_seconds

    assert max(market.run_load(2)) < 1.0
    market.run_load(10)
    assert market.nodes[0].attempt_times == []

    market.update_nodes(delay_seconds=0.003, work_seconds=0.05)
    market.run_load(6)
    call_count = len(market.run_load(10))
    assert len(market.nodes[0].attempt_times) > call_count / 4


def test_node_that_passes_probes_but_completes_no_call_is_avoided(market):
    market.run_load(5)
    market.nodes[0].work_seconds = math.inf

    latencies = market.run_load(60)

    assert max(latencies) < 3.0
    assert len(market.nodes[0].attempt_times) < len(latencies) / 10


@pytest.mark.parametrize("fields", [{"work_seconds": 4.0}, {"delay_seconds": 0.6}])
def test_uniform_slowness_causes_few_extra_attempts_and_no_probe_per_call(market, fields):
    market.run_load(5)
    market.update_nodes(**fields)

    call_count = len(market.run_load(60))

    assert market.count_attempts() <= 1.02 * call_count
    assert all(node.probe_count <= 65 / CHECK_INTERVAL_SECONDS for node in market.nodes)


def test_backlog_does_not_raise_the_rate_of_polls(market, monkeypatch):
    async def gather_calls():
        await asyncio.gather(*(market.measure_call() for _ in range(call_count)))

    call_count, polls = 2_000, []
    monkeypatch.setattr(dispatcher._Call, "_hedge_attempts", lambda call: polls.append(call))
    market.update_nodes(work_seconds=20.0)

    market.run(gather_calls())

    assert call_count < len(polls) <= 20 * dispatcher.MAX_POLLS_PER_SECOND + call_count


def test_successes_refill_the_retry_budget():
    budget = retry_policy.RetryBudget()
    while budget.acquire_token(now=0.0):
        pass

    for _ in range(250):
        budget.record_success(is_hedge=False)

    assert [budget.acquire_token(now=0.0) for _ in range(3)] == [True, True, False]


def test_prompt_nodes_get_no_probes_and_no_hedges(market):
    assert len(market.run_load(10)) == market.count_attempts()
    assert [node.probe_count for node in market.nodes] == [0, 0, 0]


def test_rate_limited_calls_fail_over_only_within_the_retry_budget(runner):
    market = SimulatedMarket(runner, retry_seconds=0)
    market.update_nodes(failure=RATE_LIMITED)

    errors = market.run_load(10)

    assert {error.code for error in errors} == {"rate_limited"}
    # Each `Retry-After` period has one call that tries the other two nodes.
    assert market.count_attempts() - len(errors) <= 2 * 10 / RATE_LIMITED.retry_after_seconds


def test_calls_leave_the_only_node_that_limits_their_rate(runner):
    market = SimulatedMarket(runner, retry_seconds=0)
    market.nodes[0].failure = RATE_LIMITED

    assert max(market.run_load(10)) < 0.2
    assert len(market.nodes[0].attempt_times) < 10


def test_backlog_at_every_node_keeps_a_task_at_its_node():
    nodes = [Node(str(index)) for index in range(3)]
    preferred_node = select_node(nodes, "task", now=0.0)
    for node in nodes:
        node.request_count = 40 if node is preferred_node else 30

    assert select_node(nodes, "task", now=0.0) is preferred_node


def test_finished_quote_ends_the_backoff_of_the_oldest_refused_one(runner):
    async def measure_refused_calls():
        calls = asyncio.gather(*map(market.measure_call, range(3)))
        await asyncio.sleep(1)
        market.update_nodes(failure=None)
        await market.measure_call()
        return await calls

    market = SimulatedMarket(runner, node_count=1)
    market.update_nodes(failure=RATE_LIMITED)

    latencies = market.run(measure_refused_calls())

    assert latencies == sorted(latencies)
    assert latencies[-1] < RATE_LIMITED.retry_after_seconds


def test_calls_spill_from_a_node_whose_queue_other_clients_have_filled(market):
    node = market.dispatcher.nodes[0]
    node.request_count, node.quote_start_times = 1, {"attempt": -1.0}

    market.run_load(1)

    assert market.nodes[0].attempt_times == []


@pytest.mark.parametrize("node_count", [1, 3])
def test_calls_on_dead_connections_are_hedged_although_probes_succeed(runner, node_count):
    market = SimulatedMarket(runner, node_count)
    market.run_load(5)
    market.update_nodes(dead_connection_count=64)

    assert max(market.run_load(3)) < 2.0
    assert max(market.run_load(3)) < 0.1


def test_more_dead_connections_than_tokens_are_hedged_at_a_busy_node(runner):
    async def measure_calls():
        call_count = 4 * int(retry_policy.MAX_TOKEN_COUNT)
        return await asyncio.gather(*(market.measure_call() for _ in range(call_count)))

    market = SimulatedMarket(runner, node_count=1)
    market.update_nodes(dead_connection_count=1_000, work_seconds=1.2)

    assert max(market.run(measure_calls())) < 6.0


def test_call_at_the_last_node_returns_to_one_that_has_recovered(market):
    async def measure_calls_across_outage():
        calls = asyncio.gather(*(market.measure_call(index) for index in range(30)))
        await asyncio.sleep(3)
        market.update_nodes(failure=None)
        return await calls

    market.update_nodes(failure=UNAVAILABLE)
    market.nodes[2].delay_seconds = math.inf

    assert max(market.run(measure_calls_across_outage())) < 5.0


@pytest.mark.parametrize(
    ("route", "wait_seconds"), [(api_routes.CREATE_TASK, 0), (api_routes.GET_PAYMENT, 10)]
)
def test_upload_or_long_poll_at_a_healthy_node_is_not_hedged(market, route, wait_seconds):
    market.update_nodes(work_seconds=10.0)

    market.run(market.measure_call(0, route, wait_seconds))

    assert market.count_attempts() == 1


def test_upload_leaves_a_paused_node(market):
    market.nodes[0].delay_seconds = market.nodes[1].delay_seconds = math.inf

    for index in range(10):
        assert market.run(market.measure_call(index, api_routes.CREATE_TASK)) < 2.0


@pytest.mark.parametrize(
    ("route", "expected_type"),
    [(api_routes.CREATE_QUOTE, UnavailableError), (api_routes.CREATE_PAYMENT, OutcomeUnknownError)],
)
@pytest.mark.parametrize(("max_seconds", "expected_seconds"), [(7.0, 7.0), (math.inf, 180.0)])
def test_call_to_silent_nodes_ends_at_its_deadline(
    runner, market, route, expected_type, max_seconds, expected_seconds
):
    market.update_nodes(delay_seconds=math.inf)

    with pytest.raises(expected_type):
        market.run(market.dispatcher.send_request(Request(route, "/"), max_seconds))

    assert runner.get_loop().time() == pytest.approx(expected_seconds)
