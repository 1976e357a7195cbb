"""The attempts of one call: failover, hedging, backoff and the deadline.

Tasks are identified by content, payments and transfers carry an idempotency key, an operator's
changes carry a precondition, and a duplicate quote commits nobody to anything. So every call is
safe to repeat at another node, even while an earlier attempt is outstanding.

Overload must not multiply the attempts. So a hedge against a healthy node needs a token of the
retry budget, and after HTTP 429 a valuation waits for the same node.
"""

import asyncio
import math
import uuid
from collections import OrderedDict, deque
from collections.abc import Sequence
from dataclasses import dataclass, replace

from lattice_exchange.client.network.connections import (
    IDLE_TIMEOUT_SECONDS,
    PROBE_REQUEST,
    ConnectionPool,
)
from lattice_exchange.client.network.event_loop import get_loop_time
from lattice_exchange.client.network.health import PROMPT_RESPONSE_SECONDS, HealthMonitor
from lattice_exchange.client.network.messages import (
    RETRYABLE_CODES,
    Failure,
    Request,
    Response,
    build_final_error,
    classify_failure,
)
from lattice_exchange.client.network.quote_limiter import WaitLimit
from lattice_exchange.client.network.retry_policy import (
    INITIAL_BACKOFF_SECONDS,
    MAX_BACKOFF_SECONDS,
    LatencyEstimator,
    RetryBudget,
)
from lattice_exchange.client.network.routing import Node, NodeHealth, select_node
from lattice_exchange.protocol.api import MIN_UPLOAD_BYTES_PER_SECOND, UPLOAD_CHUNK_BYTES
from lattice_exchange.protocol.api_routes import (
    CREATE_PRICE_CURVE,
    CREATE_QUOTE,
    CREATE_TASK,
    RANK_SELLERS,
)
from lattice_exchange.protocol.backoff import iterate_backoff_delays
from lattice_exchange.protocol.errors import ErrorCode, LatticeError

PROBE_TIMEOUT_SECONDS = 5.0
INITIAL_HEDGE_DELAY_SECONDS = 2.0
INITIAL_RANKING_HEDGE_DELAY_SECONDS = 15.0
# A chunk fits the socket's buffers, so only its response shows how long it is in transit.
_INITIAL_CHUNK_HEDGE_DELAY_SECONDS = UPLOAD_CHUNK_BYTES / MIN_UPLOAD_BYTES_PER_SECOND
# How often a waiting call reads the health of its nodes. This causes no I/O, but without a limit
# for all calls together, a backlog would take the processor time that is needed to drain it.
_MIN_POLL_INTERVAL_SECONDS = 0.15
_OVERLOAD_POLL_SECONDS = 1.0
MAX_POLLS_PER_SECOND = 300
# A longer `Retry-After` comes from a quota, which says nothing about the node.
_MAX_RATE_LIMIT_MEMORY_SECONDS = 5.0
# A quote may wait in the client for this many times `retry_seconds`. So the backlog of an outage
# that the retries have outlasted causes no refusal.
_MAX_WAIT_FACTOR = 2
_LOCAL_REFUSAL = Failure(
    ErrorCode.RATE_LIMITED,
    "the exchange is overloaded, and retry_seconds is too short for the wait",
)
# Under overload, probes time out at working nodes too. A call leaves one only after this silence.
_OVERLOAD_HEDGE_DELAY_SECONDS = 15.0
_MAX_REMEMBERED_TASK_COUNT = 1_024
_MAX_NEW_TASK_COUNT = 64
_LINK_COMPARISON_INTERVAL_SECONDS = 1.0
# After an upload has beaten its copy, its node's latency causes no copy for this long.
_LINK_MEMORY_SECONDS = 600.0
# After this many long transfers have failed, an upload's time counts towards its deadlines.
MAX_EXTENDED_TRANSFER_COUNT = 3
_MIN_LONG_TRANSFER_SECONDS = 1.0


class Dispatcher:
    """The state that the calls of one client share. All of them run on one event loop."""

    def __init__(
        self,
        api_urls: Sequence[str],
        connections: ConnectionPool,
        timeout_seconds: float,
        retry_seconds: float,
    ) -> None:
        self.nodes = [Node(api_url) for api_url in api_urls]
        self.connections = connections
        self.timeout_seconds = timeout_seconds
        self.retry_seconds = retry_seconds
        self.monitor = HealthMonitor(self.nodes, self._probe_node, connections.discard_connections)
        connections.is_overload_suspected = self.monitor.overload.is_suspected
        self.budget = RetryBudget()
        self.wait_limit = WaitLimit(_MAX_WAIT_FACTOR * retry_seconds)
        # The latest tasks that this client has created and not quoted.
        self.unquoted_task_ids: deque[str | None] = deque(maxlen=_MAX_NEW_TASK_COUNT)
        self.next_link_hedge_times = dict.fromkeys(self.nodes, -math.inf)
        self._nodes_by_url = {node.api_url: node for node in self.nodes}
        self._task_nodes: OrderedDict[str, Node] = OrderedDict()
        self._latencies: dict[tuple[str, str], LatencyEstimator] = {}
        self._default_affinity_key = uuid.uuid4().hex

    async def send_request(self, request: Request, max_seconds: float = math.inf) -> bytes:
        """Return the body of the first successful response, or raise within `max_seconds`."""
        self.monitor.check_degraded_nodes()
        max_seconds = min(max_seconds, self.timeout_seconds + self.retry_seconds)
        latency = self._get_latency_estimator(request)
        try:
            return await _Call(self, request, latency, max_seconds).run()
        except LatticeError as error:
            error.request_id = request.request_id or None
            raise

    def select_node(self, nodes: Sequence[Node], request: Request) -> Node | None:
        """Return the best of `nodes` for `request`, or None without nodes."""
        affinity_key, min_time = request.task_id or self._default_affinity_key, -math.inf
        if self.monitor.overload.is_suspected():
            min_time = get_loop_time() - IDLE_TIMEOUT_SECONDS  # Their connections are still open.
        elif times := [x.degraded_at for x in self.nodes if x.health is not NodeHealth.HEALTHY]:
            min_time = max(times) - PROMPT_RESPONSE_SECONDS  # Nodes often fail together.
        if request.route.is_upload:  # The chunks of a task must agree on their node.
            min_time = -math.inf
        return select_node(nodes, affinity_key, self._task_nodes.get(affinity_key), min_time)

    def list_placement_urls(self) -> frozenset[str]:
        """Return the healthy nodes' URLs, or none unless the exchange has a choice among them."""
        urls = frozenset(x.api_url for x in self.nodes if x.health is NodeHealth.HEALTHY)
        return urls if len(urls) > 1 else frozenset()

    def record_task_node(self, task_id: str | None, api_url: str) -> None:
        """Prefer `api_url` for `task_id`, if it is one of the URLs that the caller has given."""
        if task_id and api_url in self._nodes_by_url:
            self._task_nodes[task_id] = self._nodes_by_url[api_url]
            self._task_nodes.move_to_end(task_id)
            if len(self._task_nodes) > _MAX_REMEMBERED_TASK_COUNT:
                self._task_nodes.popitem(last=False)

    def compute_poll_interval(self) -> float:
        """Return the seconds after which a waiting call next considers a hedge."""
        request_count = sum(node.request_count for node in self.nodes)
        is_overloaded = self.monitor.overload.is_confirmed()
        min_seconds = _OVERLOAD_POLL_SECONDS if is_overloaded else _MIN_POLL_INTERVAL_SECONDS
        return max(min_seconds, request_count / MAX_POLLS_PER_SECOND)

    async def close(self) -> None:
        """End the health checks, and close the connections."""
        await self.monitor.close()
        await self.connections.close()

    def _get_latency_estimator(self, request: Request) -> LatencyEstimator:
        key = request.route.method, request.route.path
        if key not in self._latencies:
            delay_seconds = INITIAL_HEDGE_DELAY_SECONDS
            if request.route in (RANK_SELLERS, CREATE_PRICE_CURVE):
                delay_seconds = INITIAL_RANKING_HEDGE_DELAY_SECONDS
            elif request.route.is_upload and not request.route.is_large_upload:
                delay_seconds = _INITIAL_CHUNK_HEDGE_DELAY_SECONDS
            self._latencies[key] = LatencyEstimator(delay_seconds)
        return self._latencies[key]

    async def _probe_node(self, api_url: str, reuse_connection: bool) -> bool:
        result = await self.connections.send_request(
            api_url, PROBE_REQUEST, PROBE_TIMEOUT_SECONDS, reuse_connection=reuse_connection
        )
        return isinstance(result, Response)


@dataclass(frozen=True)
class _Attempt:
    node: Node
    started_at: float

    @property
    def is_suspect(self) -> bool:
        return self.node.degraded_at >= self.started_at


class _Call:
    """Tries each node once in a round, and backs off between rounds."""

    def __init__(
        self,
        dispatcher: Dispatcher,
        request: Request,
        latency: LatencyEstimator,
        max_seconds: float,
    ) -> None:
        self._dispatcher = dispatcher
        self._request = request
        first_node = dispatcher.select_node(dispatcher.nodes, request)
        self._limiter = (first_node or dispatcher.nodes[0]).quote_limiter
        self._latency = latency
        self._queued_at = get_loop_time()
        self._deadline = self._retry_deadline = self._queued_at + max_seconds
        # Waiting in a backlog does not use up the time for retries after a failure.
        self._backlog_deadline = math.inf
        self._quote_slot: asyncio.Future[None] | None = None
        self._attempts: dict[asyncio.Task[Response | Failure], _Attempt] = {}
        self._last_attempt_at = -math.inf
        self._attempt_count = 0
        self._extended_at = -math.inf
        self._failed_transfer_count = 0
        self._is_link_saturated = False
        self._copied_attempt: _Attempt | None = None
        self._round_failures: dict[Node, Failure] = {}
        self._last_failure = Failure(ErrorCode.UNAVAILABLE, "timeout_seconds elapsed")
        self._is_ambiguous = False
        self._backoff_delays = iterate_backoff_delays(INITIAL_BACKOFF_SECONDS, MAX_BACKOFF_SECONDS)

    async def run(self) -> bytes:
        is_upload = self._request.route.is_upload
        link_watcher = asyncio.create_task(self._hedge_slow_link()) if is_upload else None
        try:
            if self._request.route is CREATE_QUOTE:
                await self._admit_quote()
            # No attempt's timeout exceeds the deadline.
            while self._attempts or get_loop_time() < self._deadline:
                if not self._attempts:
                    self._start_attempt(await self._wait_for_next_node())
                done, _ = await asyncio.wait(
                    self._attempts,
                    timeout=self._dispatcher.compute_poll_interval(),
                    return_when=asyncio.FIRST_COMPLETED,
                )
                self._extend_upload_deadline()
                for task in done:
                    attempt, result = self._attempts.pop(task), task.result()
                    self._dispatcher.record_task_node(self._request.task_id, result.task_node_url)
                    if isinstance(result, Response):
                        self._record_success(attempt)
                        return result.content
                    advanced_at = self._request.upload_progress.advanced_at
                    if advanced_at - attempt.started_at >= _MIN_LONG_TRANSFER_SECONDS:
                        self._failed_transfer_count += 1
                    if is_upload and self._attempts and result.code is ErrorCode.LIMIT_EXCEEDED:
                        # Copies that share the link can each be below the minimum rate.
                        self._is_link_saturated = True
                        continue
                    result = classify_failure(self._request.route, result)
                    self._record_failure(attempt.node, result)
                if self._attempts and get_loop_time() < self._deadline:
                    self._hedge_attempts()
            raise self._build_error()
        finally:
            if link_watcher is not None:
                link_watcher.cancel()
            for task in self._attempts:
                task.cancel()
            if self._quote_slot is not None:
                self._limiter.release_slot(self._quote_slot)

    def _extend_upload_deadline(self) -> None:
        """Postpone both deadlines by the time in which the upload has advanced."""
        advanced_at = self._request.upload_progress.advanced_at
        transfer_seconds = advanced_at - max(self._last_attempt_at, self._extended_at)
        if transfer_seconds > 0 and self._failed_transfer_count < MAX_EXTENDED_TRANSFER_COUNT:
            self._deadline += transfer_seconds
            self._retry_deadline += transfer_seconds
            self._extended_at = advanced_at

    async def _hedge_slow_link(self) -> None:
        """Copy an advancing upload once, if its node's link limits it and the client's does not."""
        monitor, progress = self._dispatcher.monitor, self._request.upload_progress

        def can_hedge() -> bool:
            is_advancing = len(self._attempts) == 1 and progress.is_advancing(get_loop_time())
            return is_advancing and not (self._is_link_saturated or monitor.overload.is_suspected())

        while True:
            await asyncio.sleep(_LINK_COMPARISON_INTERVAL_SECONDS)
            if can_hedge() and (peer := self._select_unused_node()):
                (attempt,), attempt_count = self._attempts.values(), self._attempt_count
                if get_loop_time() < self._dispatcher.next_link_hedge_times[attempt.node]:
                    continue
                is_slower = await monitor.has_slower_link(attempt.node, peer)
                if is_slower and can_hedge() and self._attempt_count == attempt_count:
                    self._copied_attempt = attempt
                    self._start_attempt(peer)
                    return

    async def _admit_quote(self) -> None:
        """Wait for a slot. A new task's first quote precedes the backlog of the earlier tasks."""
        if self._request.task_id in self._dispatcher.unquoted_task_ids:
            self._dispatcher.unquoted_task_ids.remove(self._request.task_id)
            self._queued_at = -math.inf
        elif not self._limiter.can_start(self._dispatcher.wait_limit.get_seconds()):
            self._dispatcher.wait_limit.record_refusal()
            raise build_final_error(CREATE_QUOTE, _LOCAL_REFUSAL, is_ambiguous=False)
        await self._acquire_quote_slot()

    async def _acquire_quote_slot(self) -> None:
        """Exchange any held slot for a new one. Wait for it while other quotes are being served."""
        limiter, held_slot = self._limiter, self._quote_slot
        slot = self._quote_slot = limiter.request_slot(self._queued_at)
        if held_slot is not None:
            limiter.release_slot(held_slot)
        while not slot.done():
            retry_seconds = self._dispatcher.retry_seconds
            self._backlog_deadline = min(self._backlog_deadline, get_loop_time() + retry_seconds)
            progress_deadline = limiter.succeeded_at + retry_seconds
            deadline = min(self._deadline, max(self._backlog_deadline, progress_deadline))
            if get_loop_time() >= deadline:
                self._last_failure = self._last_failure if held_slot else _LOCAL_REFUSAL
                raise self._build_error()
            await asyncio.wait([slot], timeout=deadline - get_loop_time())

    async def _wait_for_next_node(self) -> Node:
        """Return the next node of this round, or the first of a new round after a backoff."""
        failure, node = self._last_failure, self._select_unused_node()
        is_refused = failure.code is ErrorCode.RATE_LIMITED
        is_overloaded = self._dispatcher.monitor.overload.is_confirmed()
        # Another node would forward a valuation to this one, but it may have room for an upload.
        may_move = self._request.route.is_upload and len(self._round_failures) == 1
        if (is_refused and not may_move) or failure.is_seller_unconfirmed:
            node = None
        while node is None:
            delay_seconds = failure.retry_after_seconds + next(self._backoff_delays)
            if is_refused and self._quote_slot is not None:
                # `Retry-After` describes the workers' queue, and omits the event loop's backlog.
                self._limiter.record_refusal(
                    _MAX_RATE_LIMIT_MEMORY_SECONDS if is_overloaded else _limit_retry_after(failure)
                )
                await self._acquire_quote_slot()
            else:
                failures = self._round_failures.values()
                self._last_failure = next(filter(self._is_final, failures), failure)
                has_worked = any(x.succeeded_at > -math.inf for x in self._dispatcher.nodes)
                if all(x.is_proxy_refusal for x in failures) and not (
                    has_worked or self._is_ambiguous
                ):
                    # No URL leads to the exchange, so the caller has to correct them.
                    self._last_failure = replace(failure, code=ErrorCode.INVALID_REQUEST)
                    raise self._build_error()
                is_untrusted = all(x.is_certificate_error for x in failures)
                is_late = get_loop_time() + delay_seconds > self._retry_deadline
                if is_untrusted or is_late or self._is_final(self._last_failure):
                    raise self._build_error()
                await asyncio.sleep(delay_seconds)
            self._round_failures.clear()
            node = self._select_unused_node()
        return node

    def _is_final(self, failure: Failure) -> bool:
        """Return whether another round would end with `failure` again."""
        if failure.code is ErrorCode.RATE_LIMITED:
            return get_loop_time() + failure.retry_after_seconds > self._retry_deadline
        return failure.code is ErrorCode.INTERNAL_ERROR

    def _hedge_attempts(self) -> None:
        """Add an attempt if a healthier node exists, or if the latest attempt is an outlier."""
        now, attempts = get_loop_time(), list(self._attempts.values())
        if self._is_link_saturated or self._request.upload_progress.is_advancing(now):
            return  # The upload itself delays the probes, and a copy would halve its bandwidth.
        for attempt in attempts:
            if now - attempt.started_at >= PROMPT_RESPONSE_SECONDS:
                self._dispatcher.monitor.request_check(attempt.node)
        self._dispatcher.monitor.check_degraded_nodes()
        # A node that has recovered need not wait for the next round, which a silent attempt delays.
        self._round_failures = {
            node: failure
            for node, failure in self._round_failures.items()
            if node.health is not NodeHealth.HEALTHY or failure.code is ErrorCode.RATE_LIMITED
        }
        current_node = min((attempt.node for attempt in attempts), key=lambda node: node.health)
        if self._last_attempt_at < self._dispatcher.monitor.connections_lost_at:
            self._start_attempt(current_node)
            return
        if self._dispatcher.monitor.overload.is_suspected():
            self._hedge_under_overload(current_node)
            return
        if current_node.health is not NodeHealth.HEALTHY:
            node = self._select_unused_node()
            if node and node.health < current_node.health:
                self._start_attempt(node)
                return
        delay_seconds = self._request.wait_seconds + self._latency.compute_hedge_delay()
        max_attempt_count = 1 if self._request.route.is_large_upload else 2
        if (
            now - self._last_attempt_at >= delay_seconds
            and sum(not attempt.is_suspect for attempt in attempts) < max_attempt_count
            and self._dispatcher.budget.acquire_token(now)
        ):
            node = self._select_unused_node()
            # A node that completes other calls is not stuck. It has the task cached, and drops the
            # hedge from its queue if the first attempt ends.
            is_serving = now - current_node.succeeded_at < delay_seconds / 2
            if node is None or node.health > current_node.health or is_serving:
                node = current_node
            # Whatever dropped one idle connection may have dropped all of them.
            self._start_attempt(node, reuse_connection=False)

    def _hedge_under_overload(self, current_node: Node) -> None:
        """Leave only a failed node. A slow one will answer, and a hedge would double the work."""
        silent_since = max(self._last_attempt_at, current_node.get_last_response_time())
        if get_loop_time() - silent_since < _OVERLOAD_HEDGE_DELAY_SECONDS:
            return
        if current_node.health is NodeHealth.FAILED and (node := self._select_unused_node()):
            budget = self._dispatcher.monitor.overload.check_budget
            if node.health < current_node.health and budget.acquire_token(get_loop_time()):
                self._start_attempt(node)

    def _select_unused_node(self) -> Node | None:
        used_nodes = {*self._round_failures, *(x.node for x in self._attempts.values())}
        unused_nodes = [node for node in self._dispatcher.nodes if node not in used_nodes]
        return self._dispatcher.select_node(unused_nodes, self._request)

    def _start_attempt(self, node: Node, *, reuse_connection: bool = True) -> None:
        def release_node(_finished_task: object) -> None:
            node.request_count -= 1

        now = self._last_attempt_at = get_loop_time()
        task = asyncio.create_task(
            self._dispatcher.connections.send_request(
                node.api_url,
                self._request,
                max(0.0, min(self._dispatcher.timeout_seconds, self._deadline - now)),
                # An upload is too large to hedge on suspicion, so it cannot risk a dead connection.
                reuse_connection=reuse_connection and not self._request.route.is_large_upload,
            )
        )
        self._attempt_count += 1
        node.request_count += 1
        task.add_done_callback(release_node)
        self._attempts[task] = _Attempt(node, now)

    def _record_success(self, attempt: _Attempt) -> None:
        monitor, elapsed_seconds = self._dispatcher.monitor, get_loop_time() - attempt.started_at
        monitor.record_success(attempt.node, elapsed_seconds)
        latency_seconds = max(0, elapsed_seconds - self._request.wait_seconds)
        self._latency.record_latency(latency_seconds)
        if self._request.route is CREATE_QUOTE:
            self._limiter.record_success()
        elif self._request.route is CREATE_TASK:
            self._dispatcher.unquoted_task_ids.append(self._request.task_id)
        if attempt is self._copied_attempt:
            next_time = get_loop_time() + _LINK_MEMORY_SECONDS
            self._dispatcher.next_link_hedge_times[attempt.node] = next_time
        overtaken = [x for x in self._attempts.values() if x.started_at < attempt.started_at]
        self._dispatcher.budget.record_success(is_hedge=bool(overtaken))
        for other in overtaken:
            monitor.record_overtaken_attempt(other.node, other.started_at)

    def _record_failure(self, node: Node, failure: Failure) -> None:
        monitor = self._dispatcher.monitor
        self._last_failure = self._round_failures[node] = failure
        self._is_link_saturated = False
        self._is_ambiguous |= failure.is_ambiguous
        is_node_failure = failure.code in (*RETRYABLE_CODES, ErrorCode.INTERNAL_ERROR)
        if not (is_node_failure or failure.is_seller_unconfirmed):
            raise self._build_error()
        if failure.code is ErrorCode.RATE_LIMITED:
            node.refused_at = get_loop_time()
            if monitor.overload.is_confirmed():  # Only a probe shows whether that has ended.
                monitor.request_check(node)
        elif not failure.is_seller_unconfirmed:
            monitor.degrade_node(node, NodeHealth.FAILED, is_silent=failure.is_silent)
        if failure.code is not ErrorCode.RATE_LIMITED or self._quote_slot is None:
            retry_deadline = get_loop_time() + self._dispatcher.retry_seconds
            self._retry_deadline = min(self._retry_deadline, retry_deadline)

    def _build_error(self) -> LatticeError:
        is_ambiguous = self._is_ambiguous or bool(self._attempts)
        return build_final_error(self._request.route, self._last_failure, is_ambiguous)


def _limit_retry_after(refusal: Failure) -> float:
    seconds = max(refusal.retry_after_seconds, INITIAL_BACKOFF_SECONDS)
    return min(seconds, _MAX_RATE_LIMIT_MEMORY_SECONDS)
