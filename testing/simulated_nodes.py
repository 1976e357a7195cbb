"""Exchange nodes on a virtual clock, with the real placement and worker pool, and scripted costs.

A node's jobs share its cores by their nice values. Its event loop is one further, serial resource.
"""

import asyncio
import math
import random
from collections import Counter
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager, nullcontext, suppress
from dataclasses import dataclass
from functools import partial
from types import SimpleNamespace
from unittest import mock

from lattice_exchange.client.network import health
from lattice_exchange.exchange.background import (
    gather_or_cancel,
    get_loop_time,
    run_in_background,
    run_periodically,
)
from lattice_exchange.exchange.gateway.presence import PresenceView
from lattice_exchange.exchange.keyed_tasks import KeyedTasks
from lattice_exchange.exchange.metrics import NodeMetrics
from lattice_exchange.exchange.placement import owners, peers, replicas
from lattice_exchange.exchange.placement.admission import ValuationAdmission
from lattice_exchange.exchange.placement.owners import TaskOwners
from lattice_exchange.exchange.placement.preparations import PreparationQueue, select_priority
from lattice_exchange.exchange.quotes.valuation_router import ValuationRouter
from lattice_exchange.exchange.workers import worker_pool
from lattice_exchange.exchange.workers.fair_slots import FairSlots
from lattice_exchange.exchange.workers.scheduler import RequestWait
from lattice_exchange.protocol.api_operator import Quota
from lattice_exchange.protocol.api_quotes import Ranking
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.signatures import SignedDocument

CODE_VERSION = "simulated"
MAX_QUEUE_SECONDS = 2.5
NETWORK_SECONDS = 0.001
STORE_SECONDS = 0.02
# The kernel's weights of the nice values 5, 10 and 15.
VALUATION_WEIGHT = 335
PREPARATION_WEIGHTS = {"restoration": VALUATION_WEIGHT, "new": 110, "deferred": 36}
FIT_JOB_COUNT = RANKING_JOB_COUNT = 4


@dataclass(frozen=True)
class Costs:
    """Mean core-seconds, which resemble the wide workload's. Each job's are log-normal.

    Attributes:
        cold_seconds: The further cost of a task's first quote on a node, which halves with each.
        loading_seconds: Decoding and standardizing the rows, and building the prepared task.
        rows_loop_seconds: The event loop's time to receive a task's rows.
    """

    quote_seconds: float = 0.05
    cold_seconds: float = 0.3
    ranking_seconds: float = 0.6
    loading_seconds: float = 0.8
    training_seconds: float = 2.4
    rows_loop_seconds: float = 0.15
    copy_loop_seconds: float = 0.05
    request_loop_seconds: float = 0.001
    sigma: float = 0.5


class SharedCores:
    """Weighted processor sharing, in which no job gets more than one core."""

    def __init__(self, core_count):
        self._core_count = core_count
        self._jobs = {}
        self._rates = {}
        self._updated_at = 0.0
        self._timer = None

    async def run_job(self, seconds, weight):
        """Return once the job has had `seconds` of a core."""
        self._advance_jobs()
        done = asyncio.get_running_loop().create_future()
        self._jobs[done] = [seconds, weight]
        self._schedule_completion()
        await done

    def _advance_jobs(self):
        elapsed_seconds, self._updated_at = get_loop_time() - self._updated_at, get_loop_time()
        for done, job in list(self._jobs.items()):
            job[0] -= elapsed_seconds * self._rates[job[1]]
            if job[0] < 1e-6 or done.done():
                del self._jobs[done]
                if not done.done():
                    done.set_result(None)

    def _schedule_completion(self):
        counts, core_count = Counter(weight for _, weight in self._jobs.values()), self._core_count
        total_weight = sum(weight * count for weight, count in counts.items())
        for weight in sorted(counts, reverse=True):
            self._rates[weight] = min(1.0, core_count * weight / total_weight)
            core_count -= self._rates[weight] * counts[weight]
            total_weight -= weight * counts[weight]
        if self._timer is not None:
            self._timer.cancel()
        if self._jobs:
            delay_seconds = min(left / self._rates[weight] for left, weight in self._jobs.values())
            self._timer = asyncio.get_running_loop().call_later(delay_seconds, self._finish_jobs)

    def _finish_jobs(self):
        self._advance_jobs()
        self._schedule_completion()


class SimulatedNode:
    """Stands in for `QuoteService`, `TaskService`, `Directory` and `PeerTransfers`.

    A signed quote's payload is the URL of the node that has valued it.

    Attributes:
        state: `up`; `down`, which refuses connections; `paused`; or `isolated` from the store.
        quote_error: If set, each valuation raises it.
        blocked_urls: The nodes to which this one's messages are lost.
    """

    def __init__(self, cluster, url, worker_count):
        self.cluster, self.url, self.state, self.quote_error = cluster, url, "up", None
        self.tasks = self.directory = self
        self.store_seconds = STORE_SECONDS
        self.blocked_urls, self.handlers, self.quote_counts = set(), {}, {}
        self.cores = SharedCores(worker_count)
        metrics = NodeMetrics()
        self.pool = worker_pool.WorkerPool(worker_count, MAX_QUEUE_SECONDS, metrics)
        self.admission = ValuationAdmission(self, self.pool)
        self._upload_slots = FairSlots(worker_count), FairSlots(worker_count)
        self._restorations = KeyedTasks("restore_task")
        self._loop_free_at = 0.0
        self.presence = PresenceView(url, url, url)
        self.presence.cache_version = CODE_VERSION
        self.preparations = PreparationQueue(worker_count, MAX_QUEUE_SECONDS, get_loop_time)
        self.peers = peers.Peers(
            self.presence,
            self,
            CODE_VERSION,
            self.require_majority,
            self._report_load,
            metrics.registry,
        )
        self.owners = TaskOwners(self.peers, self.preparations, self.admission)
        self.router = ValuationRouter(self, self.peers, self.owners, self.admission)

    async def receive_message(self):
        """Wait until the event loop has handled a message, or raise `ConnectionError`."""
        await asyncio.sleep(NETWORK_SECONDS)
        await self._use_loop(self.cluster.costs.request_loop_seconds)
        await self.wait_until_running()

    async def wait_until_running(self):
        """Wait while the node is paused, and raise `ConnectionError` if it is down."""
        while self.state == "paused":  # noqa: ASYNC110
            await asyncio.sleep(0.5)
        if self.state == "down":
            raise ConnectionError

    async def create_task(self, buyer_id, task_id, *, may_forward=True):
        """Receive, train and store a task, and own it."""
        await self._use_loop(self.cluster.costs.rows_loop_seconds, piece_count=16)
        if may_forward and (url := await self.owners.find_better_node(buyer_id, task_id)):
            self.cluster.counts["forwarded_task"] += 1
            return await self.cluster.nodes[url].create_task(buyer_id, task_id, may_forward=False)
        async with self.preparations.admit_task(buyer_id):
            await self._prepare_task(buyer_id, task_id, is_restoration=False)
        self.cluster.task_keys.add((buyer_id, task_id))
        self.owners.claim_task((buyer_id, task_id))

    async def request_valuation(self, method_name, buyer_id, request):
        """Admit and route a client's request."""
        with self.admission.admit_valuation(
            buyer_id, request.task_id, is_ranking=method_name == "rank_sellers"
        ):
            return await getattr(self.router, method_name)(buyer_id, request)

    async def create_quote(self, buyer_id, request):
        costs, key = self.cluster.costs, (buyer_id, request.task_id)
        await self.load_task(*key)
        if self.quote_error is not None:
            raise self.quote_error
        cold_seconds = costs.cold_seconds * 0.5 ** self.quote_counts[key]
        self.quote_counts[key] += 1
        valuation = self.pool.run_for_buyer(*key, id, costs.quote_seconds + cold_seconds)
        await gather_or_cancel([valuation, self.require_majority()])
        return SignedDocument(self.url, b"", "")

    async def rank_sellers(self, buyer_id, request):
        await self.load_task(buyer_id, request.task_id)
        await self.require_majority()
        seconds = self.cluster.costs.ranking_seconds / RANKING_JOB_COUNT
        run_job = partial(self.pool.run_for_buyer, is_bulk=True, wait=RequestWait())
        for _ in range(RANKING_JOB_COUNT):
            await run_job(buyer_id, request.task_id, abs, seconds)
        return Ranking(request.task_id, 0.0, [], [])

    async def create_price_curve(self, _buyer_id, _request):
        raise NotImplementedError

    def is_prepared(self, *key):
        return key in self.quote_counts

    async def get_task(self, *key):
        await self.require_majority()
        if key not in self.cluster.task_keys:
            raise LatticeError(ErrorCode.NOT_FOUND, "no such task")

    async def load_task(self, *key):
        if not self.is_prepared(*key):
            await asyncio.shield(self._restorations.start_task(key, self._restore_task, *key))

    def get_quota(self, _buyer_id):
        return Quota()

    def get_party(self, party_id):
        return party_id

    async def refresh_for_key(self, _):
        await self.require_majority()

    authenticate_key_hash = refresh_for_key

    async def require_majority(self):
        await asyncio.sleep(self.store_seconds)
        if self.state == "isolated":
            await asyncio.sleep(5)
            raise LatticeError(ErrorCode.UNAVAILABLE, "no majority")

    def register_handler(self, service, handler):
        self.handlers[service] = handler

    async def call_peer(self, url, service, query, content, *, timeout_seconds, is_bulk):
        peer = self.cluster.nodes[url]
        self.cluster.counts[service.rpartition("/")[2]] += 1
        with suppress(ConnectionError, TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                await self.wait_until_running()
                await asyncio.sleep(math.inf if url in self.blocked_urls else 0)
                await peer.receive_message()
                call = self.cluster.calls.start_task(query, peer.handlers[service], query, content)
                await asyncio.wait([call])
                await peer.wait_until_running()
                return call.result()
        raise LatticeError(ErrorCode.UNAVAILABLE, f"{url} did not answer")

    async def start_worker(self):
        """Return an object with the methods of `WorkerProcess`."""

        async def call_function(_function, arguments):
            await self._run_job(*arguments, VALUATION_WEIGHT)

        return SimpleNamespace(
            call_function=call_function, stop_on_error=nullcontext, stop=lambda: None
        )

    async def _report_load(self):
        await self.require_majority()
        return self.pool.report_load(self.preparations.estimate_backlog_seconds())

    async def _restore_task(self, *key):
        await self.get_task(*key)
        owner = self.cluster.nodes.get(await self.owners.find_other_owner(key))
        if owner is not None and owner.state == "up" and owner.is_prepared(*key):
            self.cluster.counts["copy"] += 1
            for node in (owner, self):
                await node._use_loop(self.cluster.costs.copy_loop_seconds, piece_count=8)
            self.quote_counts[key] = 0
            return
        self.cluster.counts["restoration"] += 1
        async with self.preparations.acquire_restoration_slot(key[0]):
            await self._use_loop(self.cluster.costs.rows_loop_seconds, piece_count=16)
            await self._prepare_task(*key, is_restoration=True)

    async def _prepare_task(self, buyer_id, task_id, *, is_restoration):
        async def run_job(seconds):
            async with self._upload_slots[is_restoration].acquire_slot(buyer_id):
                priority = select_priority(self.peers, is_restoration=is_restoration)
                await self._run_job(seconds, PREPARATION_WEIGHTS[priority])

        costs, fit_count = self.cluster.costs, 0 if is_restoration else FIT_JOB_COUNT
        await run_job(costs.loading_seconds / 2)
        await asyncio.gather(
            *(run_job(costs.training_seconds / fit_count) for _ in range(fit_count))
        )
        await run_job(costs.loading_seconds / 2)
        self.quote_counts[buyer_id, task_id] = 0

    async def _run_job(self, mean_seconds, weight):
        sigma = self.cluster.costs.sigma
        seconds = mean_seconds * self.cluster.random.lognormvariate(-(sigma**2) / 2, sigma)
        await self.cores.run_job(seconds, weight)
        self.cluster.counts["core_seconds"] += seconds

    async def _use_loop(self, seconds, piece_count=1):
        for _ in range(piece_count):
            self._loop_free_at = max(self._loop_free_at, get_loop_time()) + seconds / piece_count
            await asyncio.sleep(self._loop_free_at - get_loop_time())


class SimulatedCluster:
    """`counts` has the calls between nodes by method, the copies, restorations and core-seconds."""

    def __init__(self, node_count, worker_count, costs, seed):
        self.costs, self.random = costs, random.Random(seed)
        self.task_keys, self.counts, self.calls = set(), Counter(), KeyedTasks("peer_call")
        urls = [f"node-{index}" for index in range(node_count)]
        self.nodes = {url: SimulatedNode(self, url, worker_count) for url in urls}
        for index, node in enumerate(self.nodes.values()):
            node.presence.failure_domain = f"site-{3 * index // node_count}"
        for node in self.nodes.values():
            for url, peer in self.nodes.items():
                if peer is not node:
                    node.presence.set_announcements(url, peer.presence.build_announcements())


@asynccontextmanager
async def run_cluster(node_count, worker_count, costs=Costs(), seed=0) -> AsyncIterator:
    """Yield a running `SimulatedCluster`. It needs a `VirtualTimeLoop`."""
    async with AsyncExitStack() as stack:
        clock = SimpleNamespace(monotonic=get_loop_time)
        stack.enter_context(mock.patch.object(worker_pool, "time", clock))
        for module in (owners, replicas, health):
            stack.enter_context(mock.patch.object(module, "random", random.Random(seed)))
        cluster = SimulatedCluster(node_count, worker_count, costs, seed)
        for node in cluster.nodes.values():
            stack.push_async_callback(node.peers.close)
        stack.push_async_callback(cluster.calls.close)
        for node in cluster.nodes.values():
            for close in (node.owners.close, node.router.close):
                stack.push_async_callback(close)
            await stack.enter_async_context(node.pool.supervise_workers(node.start_worker))
            probe_nodes = node.peers.probe_suspected_nodes
            await stack.enter_async_context(
                run_in_background(run_periodically(probe_nodes, peers.RECOVERY_INTERVAL_SECONDS))
            )
        await asyncio.sleep(0)
        yield cluster
