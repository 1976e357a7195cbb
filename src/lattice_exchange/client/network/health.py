"""Tells a slow or failed node from a busy one, and notices its recovery.

A readiness probe does not wait for a worker, so a busy node answers it quickly. A node is slow only
in comparison with another that is probed at the same time: a slow link, a saturated client or an
outage of the store delays both. All calls of a client share one check for each node.

A probe that stays unanswered while one on a new connection is prompt shows that the connections
were dropped, as by a NAT gateway. The node is healthy, but the outstanding attempts are lost.
"""

import asyncio
import math
import random
from collections.abc import Callable, Coroutine, Sequence
from typing import Any

from lattice_exchange.client.network.event_loop import get_loop_time
from lattice_exchange.client.network.overload import OverloadDetector
from lattice_exchange.client.network.retry_policy import RetryBudget
from lattice_exchange.client.network.routing import Node, NodeHealth

# A response within this time shows that its node is healthy.
PROMPT_RESPONSE_SECONDS = 0.25
CHECK_INTERVAL_SECONDS = 0.5
# The delay before a degraded node's first check doubles while it passes checks but fails calls.
MAX_RECOVERY_DELAY_SECONDS = 8.0
MIN_DISCARD_INTERVAL_SECONDS = 10.0
_MIN_CONNECTION_TEST_INTERVAL_SECONDS = 5.0
# After a longer stall of the node or the client, the order of two responses proves nothing.
_CONNECTION_TEST_TIMEOUT_SECONDS = 0.75
# Silent peers may have failed with the checked node. After this time, further peers are probed.
_PEER_SILENCE_SECONDS = 1.0

# Its result is the latency in seconds, or None if the node is not ready.
_Probe = asyncio.Task[float | None]


class HealthMonitor:
    """Maintains `Node.health`.

    Args:
        nodes: All nodes of the market.
        probe_node: Returns whether the node at an API URL reports that it is ready. Its second
            argument tells whether it may reuse a connection.
        discard_connections: Stops the reuse of the present connections to an API URL.

    Attributes:
        connections_lost_at: When the client's connections were last found to be dropped.
        overload: Decides whether a check may start.
    """

    def __init__(
        self,
        nodes: Sequence[Node],
        probe_node: Callable[[str, bool], Coroutine[Any, Any, bool]],
        discard_connections: Callable[[str], None],
    ) -> None:
        self.connections_lost_at = -math.inf
        self.overload = OverloadDetector(PROMPT_RESPONSE_SECONDS)
        self._connection_test_times = dict.fromkeys(nodes, -math.inf)
        self._connection_test_budget = RetryBudget()
        self._unanswered_test_at = -math.inf
        self._nodes = nodes
        self._probe_node = probe_node
        self._discard_connections = discard_connections
        self._checks: dict[Node, asyncio.Task[None]] = {}
        self._probes: dict[Node, _Probe] = {}

    def request_check(self, node: Node) -> None:
        """Check `node` in the background, unless a check is running, not due or over budget."""
        is_due = node not in self._checks and get_loop_time() >= node.next_check_at
        if is_due and self.overload.admit_check(is_healthy=node.health is NodeHealth.HEALTHY):
            self._checks[node] = asyncio.create_task(self._check_node(node))
            self._checks[node].add_done_callback(lambda _: self._checks.pop(node))

    def check_degraded_nodes(self) -> None:
        """Call `request_check` for each node that is not healthy."""
        for node in self._nodes:
            if node.health is not NodeHealth.HEALTHY:
                self.request_check(node)

    def record_success(self, node: Node, elapsed_seconds: float) -> None:
        """Record a successful attempt. A prompt one replaces the next check."""
        node.succeeded_at, node.degradation_count = get_loop_time(), 0
        self.overload.record_call(elapsed_seconds)
        if elapsed_seconds < PROMPT_RESPONSE_SECONDS:
            node.health = NodeHealth.HEALTHY
            node.next_check_at = get_loop_time() + PROMPT_RESPONSE_SECONDS

    def record_overtaken_attempt(self, node: Node, started_at: float) -> None:
        """Record that a hedge finished first. The node is stuck, or its connections may be dead."""
        if node.succeeded_at <= started_at:
            self.degrade_node(node, max(node.health, NodeHealth.SLOW), is_silent=True)
        else:
            self._renew_connections(node)

    def degrade_node(self, node: Node, health: NodeHealth, *, is_silent: bool) -> None:
        """Avoid `node` until it passes a check. If it `is_silent`, its connections may be dead."""
        if node.health is NodeHealth.HEALTHY:
            node.degraded_at = get_loop_time()
            delay_seconds = CHECK_INTERVAL_SECONDS * 2 ** min(node.degradation_count, 16)
            node.next_check_at = node.degraded_at + min(delay_seconds, MAX_RECOVERY_DELAY_SECONDS)
            node.degradation_count += 1
            if is_silent:
                self._discard_connections(node.api_url)
        node.health = health

    async def has_slower_link(self, node: Node, peer: Node) -> bool:
        """Return whether `node` answers two consecutive probes late, while `peer` is prompt.

        This changes no state, because an upload that fills the client's uplink delays both.
        """

        async def measure_probe(api_url: str) -> float:
            started_at = get_loop_time()
            is_ready = await self._probe_node(api_url, True)
            return get_loop_time() - started_at if is_ready else math.inf

        for _ in range(2):
            seconds, peer_seconds = await asyncio.gather(
                measure_probe(node.api_url), measure_probe(peer.api_url)
            )
            is_late = PROMPT_RESPONSE_SECONDS + 2 * peer_seconds < seconds < math.inf
            if not (is_late and peer_seconds < PROMPT_RESPONSE_SECONDS):
                return False
        return True

    async def close(self) -> None:
        """Cancel the running checks."""
        tasks = [*self._checks.values(), *self._probes.values()]
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    async def _check_node(self, node: Node) -> None:
        """Keep the node's connections: after a stall, their handshakes would delay the recovery."""
        probe, is_slow, started_at = self._start_probe(node), False, get_loop_time()
        await asyncio.wait([probe], timeout=PROMPT_RESPONSE_SECONDS)
        while not (probe.done() or (is_slow := await self._is_slower_than_peer(node, probe))):
            await asyncio.wait([probe], timeout=CHECK_INTERVAL_SECONDS)
        if is_slow:
            self.degrade_node(node, max(node.health, NodeHealth.SLOW), is_silent=False)
        if await probe is None:
            has_responded = node.get_last_response_time() > started_at
            if not (has_responded and self.overload.is_confirmed()):
                self.degrade_node(node, NodeHealth.FAILED, is_silent=False)
        else:
            is_slow &= self.connections_lost_at < started_at
            node.health = NodeHealth.SLOW if is_slow else NodeHealth.HEALTHY
        node.next_check_at = max(node.next_check_at, get_loop_time() + CHECK_INTERVAL_SECONDS)

    async def _is_slower_than_peer(self, node: Node, probe: _Probe) -> bool:
        """Return whether `probe` is still unanswered after twice the latency of a peer's probe."""
        # Under overload latencies vary widely, and moving the calls would cost new connections.
        if self.overload.is_confirmed():
            return False
        peers = [x for x in self._nodes if x is not node and x.health is NodeHealth.HEALTHY]
        # Two peers, because one may have failed together with `node`.
        peers = random.sample(peers, len(peers))
        peer_probes, probed_count = set(map(self._start_peer_probe, peers[:2])), 2
        while peer_probes and not probe.done():
            done, _ = await asyncio.wait(
                [probe, *peer_probes],
                timeout=_PEER_SILENCE_SECONDS,
                return_when=asyncio.FIRST_COMPLETED,
            )
            if not (done or self.overload.is_confirmed()):
                further_peers = peers[probed_count : 3 * probed_count]
                peer_probes.update(map(self._start_peer_probe, further_peers))
                probed_count *= 3
            peer_probes -= done
            for task in done:
                if (latency_seconds := task.result()) is not None:
                    await asyncio.wait([probe], timeout=latency_seconds)
                    return not (probe.done() or self.overload.is_confirmed())
        return False

    def _renew_connections(self, node: Node) -> None:
        if get_loop_time() - node.connections_discarded_at >= MIN_DISCARD_INTERVAL_SECONDS:
            node.connections_discarded_at = get_loop_time()
            self._discard_connections(node.api_url)

    def _start_peer_probe(self, peer: Node) -> _Probe:
        """A comparison needs its probes at once, so later checks pay for them."""
        running_probe = self._probes.get(peer)
        if (probe := self._start_probe(peer)) is not running_probe:
            self.overload.check_budget.borrow_token()
        return probe

    def _start_probe(self, node: Node) -> _Probe:
        if node not in self._probes or self._probes[node].done():
            self._probes[node] = asyncio.create_task(self._measure_latency(node))
        return self._probes[node]

    async def _send_probe(self, node: Node, *, reuse_connection: bool) -> bool:
        return await self.overload.observe_probe(self._probe_node(node.api_url, reuse_connection))

    async def _measure_latency(self, node: Node) -> float | None:
        started_at, was_healthy = get_loop_time(), node.health is NodeHealth.HEALTHY
        request = asyncio.create_task(self._send_probe(node, reuse_connection=True))
        try:
            await asyncio.wait([request], timeout=PROMPT_RESPONSE_SECONDS)
            if was_healthy and await self._is_connection_dropped(node, request):
                self._discard_all_connections()
            elif not await request:
                return None
            node.probed_at = get_loop_time()
            return node.probed_at - started_at
        finally:
            request.cancel()

    async def _is_connection_dropped(self, node: Node, request: asyncio.Task[bool]) -> bool:
        """Return whether a probe on a new connection succeeds well before the earlier `request`."""
        elapsed_seconds = get_loop_time() - self._connection_test_times[node]
        if request.done() or elapsed_seconds < _MIN_CONNECTION_TEST_INTERVAL_SECONDS:
            return False
        if not await self._admit_connection_test(request):
            return False
        self._connection_test_times[node] = self._unanswered_test_at = get_loop_time()
        new_request = asyncio.create_task(self._send_probe(node, reuse_connection=False))
        try:
            await asyncio.wait(
                [request, new_request],
                timeout=_CONNECTION_TEST_TIMEOUT_SECONDS,
                return_when=asyncio.FIRST_COMPLETED,
            )
            if not new_request.done():
                return False
            self._unanswered_test_at = -math.inf
            await asyncio.wait([request], timeout=PROMPT_RESPONSE_SECONDS)
            return not request.done() and new_request.result()
        finally:
            new_request.cancel()

    async def _admit_connection_test(self, request: asyncio.Task[bool]) -> bool:
        """Return False if overload explains the late `request`, or if the budget is empty."""
        if get_loop_time() - self._unanswered_test_at < _MIN_CONNECTION_TEST_INTERVAL_SECONDS:
            await asyncio.wait([request], timeout=PROMPT_RESPONSE_SECONDS)
            if self._unanswered_test_at > -math.inf and self.overload.is_suspected():
                return False
        if request.done() or self.overload.is_confirmed():
            return False
        return self._connection_test_budget.acquire_token(get_loop_time())

    def _discard_all_connections(self) -> None:
        if get_loop_time() - self.connections_lost_at >= MIN_DISCARD_INTERVAL_SECONDS:
            self.connections_lost_at = get_loop_time()
            for node in self._nodes:
                node.connections_discarded_at = self.connections_lost_at
                self._discard_connections(node.api_url)
