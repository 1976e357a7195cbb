"""Overload and bursts must not make the client add work, or refuse work that would be served."""

import asyncio

from lattice_exchange.client.network.event_loop import get_loop_time
from lattice_exchange.client.network.health import HealthMonitor
from lattice_exchange.client.network.quote_limiter import QuoteLimiter
from lattice_exchange.client.network.retry_policy import MAX_TOKEN_COUNT, TOKENS_PER_SECOND
from lattice_exchange.client.network.routing import Node
from testing.virtual_time import VirtualTimeLoop

OVERLOAD_SECONDS = 300


def run_on_virtual_time(coroutine):
    with asyncio.Runner(loop_factory=VirtualTimeLoop) as runner:
        return runner.run(coroutine)


def test_probes_of_overloaded_nodes_open_connections_only_within_the_retry_budget():
    reuse_flags = []

    async def probe_node(_api_url, reuse_connection):
        reuse_flags.append(reuse_connection)
        return await asyncio.sleep(1, True)

    async def check_slow_nodes():
        nodes = [Node(str(index)) for index in range(4)]
        monitor = HealthMonitor(nodes, probe_node, lambda _api_url: None)
        while get_loop_time() < OVERLOAD_SECONDS:
            for node in nodes:
                monitor.request_check(node)
            await asyncio.sleep(0.5)
        await monitor.close()

    run_on_virtual_time(check_slow_nodes())

    assert reuse_flags.count(False) <= MAX_TOKEN_COUNT + TOKENS_PER_SECOND * OVERLOAD_SECONDS


def test_first_slow_responses_of_a_burst_do_not_refuse_the_rest():
    async def submit_burst():
        limiter = QuoteLimiter()
        for _ in range(65):
            limiter.request_slot(0)
        limiter.record_refusal(1.0)
        # The market serves 250 quotes a second, so the whole burst takes 20 s.
        for _ in range(8):
            await asyncio.sleep(0.004)
            limiter.record_success()
        for _ in range(5_000):
            limiter.request_slot(0)
        return limiter.can_start(max_wait_seconds=60)

    assert run_on_virtual_time(submit_burst())
