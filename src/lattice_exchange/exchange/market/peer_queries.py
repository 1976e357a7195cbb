"""What a node asks of a seller's owner, the first node in that seller's rendezvous order."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from contextlib import suppress
from functools import partial
from typing import Protocol, TypeVar

import msgspec

from lattice_exchange.exchange.keyed_tasks import KeyedTasks
from lattice_exchange.exchange.market.profile_builder import ProfileQuery
from lattice_exchange.protocol.errors import LatticeError

ValueT = TypeVar("ValueT")

# A quote may be waiting for an urgent answer.
_URGENT_TIMEOUT_SECONDS = 1.0
_TIMEOUT_SECONDS = 10.0
# An owner that is still working replies `_PENDING` after this time, and is asked again.
_POLL_SECONDS, _PENDING = 0.5, b""
_MAX_URGENT_POLL_COUNT, _MAX_POLL_COUNT = 30, 120


class Peers(Protocol):
    """The other nodes' caches. See `PeerCache`."""

    def announce_cache(self) -> None: ...

    def get_ranks(self, keys: Iterable[str]) -> list[int]: ...

    async def fetch_content(
        self, key: str, query: bytes, timeout_seconds: float, *, skip_self: bool = False
    ) -> bytes | None: ...


class _Request(msgspec.Struct, frozen=True, tag=True, array_like=True):
    query: ProfileQuery
    is_urgent: bool


class ProfileRequest(_Request, frozen=True):
    """The answer is the profile's file. With `is_cached_only`, the peer builds none."""

    is_cached_only: bool = False


class EntryRequest(_Request, frozen=True):
    """The answer is the seller's `IndexEntry`."""


class CopyTestRequest(_Request, frozen=True):
    """The answer is a `CopyTest` of the seller's table, at `min_catalogue_version` or later."""

    min_catalogue_version: int


PeerRequest = ProfileRequest | EntryRequest | CopyTestRequest


async def ask_owner(peers: Peers, request: PeerRequest) -> bytes | None:
    """Return the owner's answer, or None if this node has to compute it.

    An owner asks the next node for a cached profile, because that was the owner before it.
    """
    fetch_content = partial(
        peers.fetch_content,
        request.query.inputs.seller_id,
        msgspec.msgpack.encode(request),
        _URGENT_TIMEOUT_SECONDS if request.is_urgent else _TIMEOUT_SECONDS,
        skip_self=isinstance(request, ProfileRequest) and request.is_cached_only,
    )
    for _ in range(_MAX_URGENT_POLL_COUNT if request.is_urgent else _MAX_POLL_COUNT):
        if (content := await fetch_content()) != _PENDING:
            return content
    return None


class PeerAnswers:
    """Runs `answer_request` once for concurrent equal queries, and reports if it is still running.

    A caller thus tells a busy owner from a lost one. If all callers repeated a busy owner's work,
    the cluster's load would grow just when it is high.
    """

    def __init__(self, answer_request: Callable[[PeerRequest], Awaitable[bytes | None]]) -> None:
        self._answer_request = answer_request
        self._tasks: KeyedTasks[bytes | None] = KeyedTasks("answer_peer")

    async def answer_query(self, query: bytes) -> bytes | None:
        """Return the reply to another node's `ask_owner`."""
        task = self._tasks.start_task(query, self._compute_answer, query)
        await asyncio.wait([task], timeout=_POLL_SECONDS)
        if not task.done():
            return _PENDING
        return None if task.cancelled() else task.result()

    async def close(self) -> None:
        """Cancel the running answers."""
        await self._tasks.close()

    async def _compute_answer(self, query: bytes) -> bytes | None:
        with suppress(LatticeError):
            return await self._answer_request(decode_request(query))
        return None


def decode_request(content: bytes) -> PeerRequest:
    """Decode a request from a node with the same code."""
    request: PeerRequest = msgspec.msgpack.decode(content, type=PeerRequest)
    return request


def decode_answer(content: bytes | None, value_type: type[ValueT]) -> ValueT | None:
    """Decode a value that the same code has encoded. Return None if it is absent or damaged."""
    try:
        return None if content is None else msgspec.msgpack.decode(content, type=value_type)
    except msgspec.DecodeError:
        return None
