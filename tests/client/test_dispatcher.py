"""Routing around slow and failed nodes, and restraint under overload, on a simulated clock."""

import asyncio
import math
from dataclasses import dataclass, field

import pytest

from lattice_exchange.client import OutcomeUnknownError, RateLimitError, UnavailableError
from lattice_exchange.client.network import dispatcher, retry_policy
from lattice_exchange.client.network.dispatcher import Dispatcher
from lattice_exchange.client.network.event_loop import get_loop_time
from lattice_exchange.client.network.health import CHECK_INTERVAL_SECONDS
from lattice_exchange.client.network.messages import Failure, Request, Response
from lattice_exchange.client.network.quote_limiter import QuoteLimiter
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
    task_node_url: str = ""
    max_pending_count: float = math.inf
    pending_count: int = 0
    dead_connection_count: int = 0
    has_dead_pool: bool = False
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
        latency_seconds = (
            math.inf if node.has_dead_pool and reuse_connection else node.delay_seconds
        )
        node.probe_count += is_probe
        if not is_probe:
            node.attempt_times.append(get_loop_time())
            if node.pending_count >= node.max_pending_count:
                return RATE_LIMITED
            # Dead and live connections alternate in the pool.
            is_lost = node.dead_connection_count > 0 and len(node.attempt_times) % 2 == 1
            is_lost &= reuse_connection
            node.dead_connection_count -= is_lost
            latency_seconds += math.inf if is_lost else node.work_seconds
        node.pending_count += not is_probe
        try:
            await asyncio.sleep(min(latency_seconds, timeout_seconds))
        finally:
            node.pending_count -= not is_probe
        if latency_seconds > timeout_seconds:
            return Failure(ErrorCode.UNAVAILABLE, "timeout", is_ambiguous=True, is_silent=True)
        is_served = node.failure is None or (is_probe and node.failure is RATE_LIMITED)
        return Response(b"", node.task_node_url) if is_served else node.failure

    def discard_connections(self, api_url):
        self.nodes[int(api_url)].dead_connection_count = 0
        self.nodes[int(api_url)].has_dead_pool = False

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


def test_calls_during_retry_after_are_refused_without_a_request(runner):
    market = SimulatedMarket(runner, retry_seconds=0)
    market.update_nodes(failure=RATE_LIMITED)

    errors = market.run_load(10)

    assert {error.code for error in errors} == {"rate_limited"}
    assert market.count_attempts() < len(errors) / 10


def test_refusals_of_one_node_neither_move_its_tasks_nor_hold_back_the_others(runner):
    market = SimulatedMarket(runner, retry_seconds=0)
    market.run_load(10)
    expected_counts = [len(node.attempt_times) for node in market.nodes]
    market.nodes[0].failure = RATE_LIMITED

    outcomes = market.run_load(10)

    assert sum(isinstance(x, RateLimitError) for x in outcomes) == expected_counts[0]
    assert len(market.nodes[0].attempt_times) < 10
    assert [len(node.attempt_times) for node in market.nodes[1:]] == expected_counts[1:]


def test_refused_upload_tries_one_other_node(runner):
    market = SimulatedMarket(runner, node_count=6, retry_seconds=0)
    market.update_nodes(failure=RATE_LIMITED)

    with pytest.raises(RateLimitError):
        market.run(market.measure_call(0, api_routes.UPLOAD_TASK_CHUNK))

    assert sorted(len(node.attempt_times) for node in market.nodes) == [0, 0, 0, 0, 1, 1]


def test_calls_go_to_the_node_that_a_response_names_while_it_is_healthy(market):
    market.update_nodes(task_node_url="2")
    market.run_load(2)

    call_count = len(market.run_load(2))
    assert [len(node.attempt_times) for node in market.nodes] == [0, 0, call_count]

    market.nodes[2].delay_seconds = math.inf
    assert max(market.run_load(2)) < 1.0


def test_named_node_is_ignored_unless_the_caller_has_given_its_url(market):
    market.update_nodes(task_node_url="https://unlisted")
    market.run_load(2)

    assert len(market.run_load(2)) == market.count_attempts()
    assert all(node.attempt_times for node in market.nodes)


def test_excess_quotes_wait_in_order_and_send_almost_no_further_request(runner):
    market = SimulatedMarket(runner, node_count=1)
    market.update_nodes(work_seconds=0.2, max_pending_count=3)

    latencies = market.run_load(20)

    end_times = [index / CALLS_PER_SECOND + x for index, x in enumerate(latencies)]
    assert end_times == sorted(end_times)
    assert end_times[-1] < 1.05 * len(latencies) * 0.2 / 3
    assert market.count_attempts() < 1.05 * len(latencies)


def test_first_quote_of_a_new_task_overtakes_the_backlog(runner):
    async def measure_quotes():
        await market.measure_call(0, api_routes.CREATE_TASK)
        backlog = asyncio.gather(*map(market.measure_call, range(1, 300)))
        await asyncio.sleep(8)
        latencies = [await market.measure_call(0) for _ in range(2)]
        await backlog
        return latencies

    market = SimulatedMarket(runner, node_count=1)
    market.update_nodes(work_seconds=0.2, max_pending_count=3)

    first_seconds, second_seconds = market.run(measure_quotes())

    assert first_seconds < 1 < 5 < second_seconds


@pytest.mark.parametrize("retry_seconds", [0, 30])
def test_ten_times_capacity_is_refused_at_once_and_keeps_the_nodes_busy(runner, retry_seconds):
    async def measure_outcome(index):
        try:
            await market.measure_call(index)
        except RateLimitError:
            refusal_latencies.append(get_loop_time() - index / CALLS_PER_SECOND)
        else:
            success_times.append(get_loop_time())

    async def run_calls():
        await asyncio.gather(*map(measure_outcome, range(120 * CALLS_PER_SECOND)))

    market, refusal_latencies, success_times = SimulatedMarket(runner, 1, retry_seconds), [], []
    market.update_nodes(work_seconds=0.67, max_pending_count=2)

    market.run(run_calls())

    assert max(refusal_latencies) < 0.1
    assert sum(seconds < 120 for seconds in success_times) > 0.9 * 120 * CALLS_PER_SECOND / 10


def run_arrivals(market, calls_per_second, seconds):
    """Return the tasks of an open-loop load, of which some may be unfinished."""

    async def start_calls():
        calls = []
        for _ in range(round(calls_per_second * seconds)):
            calls.append(asyncio.create_task(market.measure_call()))
            await asyncio.sleep(1 / calls_per_second)
        return calls

    return market.run(start_calls())


def collect_outcomes(market, calls):
    async def gather_calls():
        return await asyncio.gather(*calls, return_exceptions=True)

    return market.run(gather_calls())


def test_sustained_overload_leaves_no_backlog_and_a_later_burst_is_served(runner):
    market = SimulatedMarket(runner, node_count=1)
    market.update_nodes(work_seconds=0.6, max_pending_count=3)  # Five quotes a second.

    overload = run_arrivals(market, 10, 300)
    served_count = sum(call.done() and call.exception() is None for call in overload)
    recovery = run_arrivals(market, 3, 30)
    later_latencies = collect_outcomes(market, run_arrivals(market, 3, 30))
    collect_outcomes(market, overload + recovery)

    assert served_count > 0.95 * 5 * 300
    assert max(later_latencies) < 0.7
    burst = collect_outcomes(market, run_arrivals(market, 200, 1))
    assert 30 < max(burst) < 45


def test_standing_queue_of_many_concurrent_callers_refuses_none(runner):
    async def repeat_calls():
        while get_loop_time() < 300:
            latencies.append(await market.measure_call())

    market, latencies = SimulatedMarket(runner, node_count=1), []
    market.update_nodes(work_seconds=0.6, max_pending_count=3)

    async def run_callers():
        await asyncio.gather(*(repeat_calls() for _ in range(200)))

    market.run(run_callers())

    assert 30 < latencies[-1] < 45


def test_quote_that_is_always_refused_ends_after_retry_seconds(runner, market):
    market.update_nodes(failure=RATE_LIMITED)

    with pytest.raises(RateLimitError, match="overloaded"):
        market.run(market.measure_call())

    assert runner.get_loop().time() == pytest.approx(30, abs=0.5)


def test_outage_does_not_lower_the_estimated_throughput(runner):
    async def decide_after_outage():
        limiter = QuoteLimiter()
        limiter.request_slot(0.0)
        limiter.record_refusal(retry_after_seconds=3_600)
        for delay_seconds in [0.02] * 50 + [25.0] + [0.02] * 50:
            await asyncio.sleep(delay_seconds)
            limiter.record_success()
        for _ in range(1_000):
            limiter.request_slot(0.0)
        return limiter.can_start(15.0), limiter.can_start(45.0)

    assert runner.run(decide_after_outage()) == (False, True)


def test_slow_node_is_not_taken_for_a_series_of_outages(runner):
    async def decide_at_slow_node():
        limiter = QuoteLimiter()
        limiter.request_slot(0.0)
        limiter.record_refusal(retry_after_seconds=3_600)
        for _ in range(10):
            await asyncio.sleep(3)
            limiter.record_success()
        for _ in range(30):
            limiter.request_slot(0.0)
        return limiter.can_start(60.0), limiter.can_start(120.0)

    assert runner.run(decide_at_slow_node()) == (False, True)


def test_wait_in_a_backlog_leaves_a_quote_its_retries(runner):
    async def measure_across_faults():
        call = asyncio.create_task(market.measure_call())
        for failure in (RATE_LIMITED, UNAVAILABLE):
            market.update_nodes(failure=failure)
            await asyncio.sleep(20)
        market.update_nodes(failure=None)
        return await call

    market = SimulatedMarket(runner)

    assert market.run(measure_across_faults()) > 40


def test_hedge_stays_at_a_node_that_serves_other_calls(market):
    async def measure_outlier():
        request = Request(api_routes.CREATE_QUOTE, "/", None, "task-0")
        market.update_nodes(work_seconds=10.0)
        outlier = asyncio.create_task(market.measure_call())
        await asyncio.sleep(0.01)
        market.update_nodes(work_seconds=0.05)
        while not outlier.done():
            await market.dispatcher.send_request(request)
        return outlier.result()

    assert market.run(measure_outlier()) < 3.0
    assert sum(bool(node.attempt_times) for node in market.nodes) == 1


@pytest.mark.parametrize("node_count", [1, 3])
def test_calls_on_dead_connections_are_hedged_although_probes_succeed(runner, node_count):
    market = SimulatedMarket(runner, node_count)
    market.run_load(5)
    market.update_nodes(dead_connection_count=64)

    assert max(market.run_load(3)) < 2.0
    assert max(market.run_load(3)) < 0.1


@pytest.mark.parametrize("node_count", [1, 6])
def test_dropped_connections_delay_no_call_by_a_hedge_and_degrade_no_node(runner, node_count):
    market = SimulatedMarket(runner, node_count)
    market.update_nodes(work_seconds=2.0)
    market.run_load(10)
    market.update_nodes(has_dead_pool=True)

    assert max(market.run_load(1)) < 3.5
    assert {node.health.name for node in market.dispatcher.nodes} == {"HEALTHY"}


def test_failed_probes_discard_no_connections(market, monkeypatch):
    discarded_urls = []
    monkeypatch.setattr(market.dispatcher.monitor, "_discard_connections", discarded_urls.append)
    market.update_nodes(delay_seconds=dispatcher.PROBE_TIMEOUT_SECONDS + 1)

    market.run_load(1)

    assert {node.health.name for node in market.dispatcher.nodes} == {"FAILED"}
    assert discarded_urls == []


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


@pytest.mark.parametrize("doubt_seconds", [20, 1_000])
def test_unconfirmed_seller_is_retried_at_the_same_node_until_the_deadline(market, doubt_seconds):
    market.update_nodes(failure=Failure(ErrorCode.SELLER_UNAVAILABLE, "", retry_after_seconds=1))

    async def request_quote():
        loop = asyncio.get_running_loop()
        loop.call_later(doubt_seconds, lambda: market.update_nodes(failure=None))
        (outcome,) = await asyncio.gather(market.measure_call(), return_exceptions=True)
        return getattr(outcome, "code", None)

    assert market.run(request_quote()) == (None if doubt_seconds == 20 else "seller_unavailable")
    assert sum(bool(node.attempt_times) for node in market.nodes) == 1
