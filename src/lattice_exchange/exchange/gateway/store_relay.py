"""Requests between two nodes that both reach the store, but not each other.

The sender stores its request and names the recipient in its roster, which every node already reads.
Only a node that is named scans for requests, so an intact network pays nothing for this path.
"""

import asyncio
import secrets
from collections.abc import Callable

import msgspec

from lattice_exchange.exchange.gateway.presence import PresenceView
from lattice_exchange.exchange.gateway.relay_messages import decode_relay_message
from lattice_exchange.exchange.keyed_tasks import KeyedTasks
from lattice_exchange.protocol.gateway.message_types import Message
from lattice_exchange.protocol.gateway.seller_channel import (
    Handler,
    RefusedError,
    ReplyT,
    require_reply,
)
from lattice_exchange.protocol.gateway.seller_messages import Refusal
from lattice_exchange.store.base import Document, Put, Store, StoreError

POLL_INTERVAL_SECONDS = 0.25

_REPLY_POLL_SECONDS = POLL_INTERVAL_SECONDS / 2
_RETENTION_SECONDS = 120.0


class _StoredMessage(msgspec.Struct, frozen=True):
    body: bytes
    format_version: int = 1


class StoreChannel:
    """Sends requests to the node `node_id`, for as long as `is_current` returns True."""

    def __init__(
        self, store: Store, presence: PresenceView, node_id: str, is_current: Callable[[], bool]
    ) -> None:
        self._store = store
        self._presence = presence
        self._node_id = node_id
        self._is_current = is_current

    async def send_request(
        self, message: Message, reply_type: type[ReplyT], *, timeout_seconds: float
    ) -> ReplyT:
        """Return the reply to `message`, or raise as `Channel.send_request` does."""
        request_key = _build_request_prefix(self._node_id) + secrets.token_hex(12)
        try:
            async with asyncio.timeout(timeout_seconds):
                await self._store.put_many([_build_put(self._store, request_key, message)])
                return require_reply(await self._wait_for_reply(request_key), reply_type)
        except StoreError as error:
            raise ConnectionError(error.message) from None

    async def _wait_for_reply(self, request_key: str) -> Message:
        reply_key = _build_reply_key(request_key)
        while self._is_current():
            self._presence.announce_relay(self._node_id)
            await asyncio.sleep(_REPLY_POLL_SECONDS)
            if reply := await self._store.get_object(reply_key, _StoredMessage, allow_stale=True):
                return decode_relay_message(reply.body)
        raise ConnectionError(f"node {self._node_id} no longer holds the seller's connection")


class StoreRelayServer:
    """Answers the stored requests to this node. Every request is idempotent."""

    def __init__(self, store: Store, presence: PresenceView, handler: Handler) -> None:
        self._store = store
        self._presence = presence
        self._handler = handler
        self._answers: KeyedTasks[None] = KeyedTasks("stored relay request")

    async def poll_requests(self) -> None:
        """Start to answer new requests. Call it every `POLL_INTERVAL_SECONDS`."""
        if self._presence.has_relayed_requests():
            prefix = _build_request_prefix(self._presence.node_id)
            for document in await self._store.scan_documents(prefix, allow_stale=True):
                self._answers.start_task(document.key, self._answer_request, document)

    async def close(self) -> None:
        """Stop answering. The senders time out and repeat their requests."""
        await self._answers.close()

    async def _answer_request(self, document: Document) -> None:
        try:
            reply = await self._handler(decode_relay_message(document.decode(_StoredMessage).body))
        except RefusedError as error:
            reply = Refusal(error.code, error.retry_after_seconds)
        reply_key = _build_reply_key(document.key)
        puts = [] if reply is None else [_build_put(self._store, reply_key, reply)]
        await self._store.write_documents(puts, [document.key])


def _build_put(store: Store, key: str, message: Message) -> Put:
    stored = _StoredMessage(msgspec.msgpack.encode(message))
    return Put(key, msgspec.msgpack.encode(stored), store.read_time() + _RETENTION_SECONDS)


def _build_request_prefix(node_id: str) -> str:
    return f"relay/request/{node_id}/"


def _build_reply_key(request_key: str) -> str:
    return "relay/reply/" + request_key.rpartition("/")[2]
