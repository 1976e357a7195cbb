"""Runs each valuation at the node that has its task cached.

Any node forwards a request to the task's owner, which may pass it to a replica. Every node gives
the same answer, so after a failure the request goes to a new owner, or runs where it is.
"""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Generic, TypeVar

import msgspec
from msgspec.structs import replace

from lattice_exchange.exchange.background import gather_or_cancel
from lattice_exchange.exchange.errors import RateLimitError
from lattice_exchange.exchange.parties.requesting_key import (
    bind_requesting_key,
    confirm_requesting_key,
    get_requesting_key_hash,
)
from lattice_exchange.exchange.placement.admission import ValuationAdmission
from lattice_exchange.exchange.placement.owners import HAS_TASK, TaskKey, TaskOwners
from lattice_exchange.exchange.placement.peers import PeerMethod, Peers
from lattice_exchange.exchange.placement.replicas import TaskReplicas
from lattice_exchange.exchange.placement.standbys import TaskStandbys
from lattice_exchange.exchange.quotes.quote_service import QuoteService
from lattice_exchange.protocol.api_quotes import (
    PriceCurve,
    PriceCurveRequest,
    QuoteRequest,
    Ranking,
    RankingRequest,
)
from lattice_exchange.protocol.errors import ErrorCode, suppress_error
from lattice_exchange.protocol.signatures import SignedDocument

RequestT = TypeVar("RequestT", bound=QuoteRequest | RankingRequest | PriceCurveRequest)
ResultT = TypeVar("ResultT")

# The second hop corrects an outdated owner. The limit ends a cycle of outdated entries.
_MAX_HOP_COUNT = 2
_MAX_OWNER_ATTEMPT_COUNT = 3


class _Call(msgspec.Struct, Generic[RequestT], frozen=True):
    """A request that has been forwarded `hop_count` times. Whoever values it checks its key."""

    buyer_id: str
    request: RequestT
    key_hash: str | None = None
    hop_count: int = 0
    is_for_replica: bool = False

    @property
    def key(self) -> TaskKey:
        return self.buyer_id, self.request.task_id


class _Reply(msgspec.Struct, Generic[ResultT], frozen=True):
    result: ResultT
    owner_url: str | None
    queue_seconds: float


class ValuationRouter:
    """Has the methods of `QuoteService`, for requests that this node has admitted."""

    def __init__(
        self, quotes: QuoteService, peers: Peers, owners: TaskOwners, admission: ValuationAdmission
    ) -> None:
        self._quotes = quotes
        self._peers = peers
        self._owners = owners
        self._admission = admission
        self._replicas = TaskReplicas(peers, owners, quotes.tasks.load_task)
        self._standbys = TaskStandbys(peers)
        peers.register_method(HAS_TASK, self._has_task)
        self.create_quote = self._register_valuation(
            quotes.create_quote, QuoteRequest, SignedDocument
        )
        self.rank_sellers = self._register_valuation(quotes.rank_sellers, RankingRequest, Ranking)
        self.create_price_curve = self._register_valuation(
            quotes.create_price_curve, PriceCurveRequest, PriceCurve
        )

    async def find_owner(self, key: TaskKey) -> str:
        """Return the owner of a task, or raise `not_found`."""
        if (url := self._owners.get_cached_owner(key)) is not None:
            return url
        tasks = self._quotes.tasks
        if not (is_prepared_here := tasks.is_prepared(*key)):
            await tasks.get_task(*key)
        return await self._owners.find_owner(key, is_prepared_here=is_prepared_here)

    async def close(self) -> None:
        """Cancel the unfinished copies of tasks."""
        await asyncio.gather(self._replicas.close(), self._standbys.close())

    async def _has_task(self, key: TaskKey) -> bool:
        return self._quotes.tasks.is_prepared(*key)

    def _register_valuation(
        self,
        run_locally: Callable[[str, RequestT], Awaitable[ResultT]],
        request_type: type[RequestT],
        result_type: type[ResultT],
    ) -> Callable[[str, RequestT], Awaitable[ResultT]]:
        """Serve the other nodes' calls of `run_locally`, and return its routed form."""
        method: PeerMethod[_Call[RequestT], _Reply[ResultT]] = PeerMethod(
            run_locally.__name__,
            _Call[request_type],  # type: ignore[valid-type]
            _Reply[result_type],  # type: ignore[valid-type]
        )

        async def route_call(call: _Call[RequestT]) -> ResultT:
            if call.is_for_replica:
                reply = None
            elif call.hop_count or self._owners.get_cached_owner(call.key) == self._peers.own_url:
                reply = await self._forward_call(method, call)
            else:  # A node without a majority must not answer, even with another node's result.
                confirmation = confirm_requesting_key(self._quotes.directory)
                reply, _ = await gather_or_cancel([self._forward_call(method, call), confirmation])
            result = reply.result if reply else await run_locally(call.buyer_id, call.request)
            if not reply and self._owners.get_cached_owner(call.key) == self._peers.own_url:
                self._standbys.renew_standby(call.key)
            return result

        async def serve_call(call: _Call[RequestT]) -> _Reply[ResultT]:
            if self._quotes.directory.get_party(call.buyer_id) is None:
                await self._quotes.directory.refresh_for_key(call.key_hash)
            with (
                self._admission.admit_valuation(*call.key, is_ranking=result_type is Ranking),
                bind_requesting_key(call.key_hash),
            ):
                result = await route_call(call)
            queue_seconds = self._admission.estimate_queue_seconds(call.buyer_id)
            return _Reply(result, self._owners.get_cached_owner(call.key), queue_seconds)

        self._peers.register_method(method, serve_call)
        return lambda buyer_id, request: route_call(
            _Call(buyer_id, request, get_requesting_key_hash())
        )

    async def _forward_call(
        self, method: PeerMethod[_Call[RequestT], _Reply[ResultT]], call: _Call[RequestT]
    ) -> _Reply[ResultT] | None:
        """Return the reply of the owner or a replica, or None if this node should run `call`."""
        for _ in range(_MAX_OWNER_ATTEMPT_COUNT):
            if (url := await self.find_owner(call.key)) == self._peers.own_url:
                return await self._call_replica(method, call)
            if call.hop_count >= _MAX_HOP_COUNT:
                break
            with suppress_error(ErrorCode.UNAVAILABLE):
                forwarded = replace(call, hop_count=call.hop_count + 1)
                reply = await self._peers.call_node(url, method, forwarded)
                self._owners.cache_owner(call.key, reply.owner_url or url)
                return reply
            if url not in self._peers.suspected_urls:
                break
        return None

    async def _call_replica(
        self, method: PeerMethod[_Call[RequestT], _Reply[ResultT]], call: _Call[RequestT]
    ) -> _Reply[ResultT] | None:
        delay_seconds = self._admission.estimate_queue_seconds(call.buyer_id)
        if (url := self._replicas.select_replica(call.key, delay_seconds)) is None:
            return None
        try:
            with suppress_error(ErrorCode.UNAVAILABLE):
                reply = await self._peers.call_node(url, method, replace(call, is_for_replica=True))
                self._replicas.record_delay(call.key, url, reply.queue_seconds)
                return reply
            self._replicas.remove_replica(call.key, url)
        except RateLimitError as error:
            self._replicas.record_delay(call.key, url, delay_seconds + error.retry_after_seconds)
        return None
