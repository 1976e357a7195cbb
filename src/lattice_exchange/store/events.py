"""Events that the store pushes to every node, so that none has to poll for changes.

Delivery is best effort. An event only tells a node to act sooner: what must be current is still
confirmed on a majority, and every follower also checks its source at a long interval.
"""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Collection

import msgspec

from lattice_exchange.protocol.formats import decode_record
from lattice_exchange.store.base import Store

SEND_INTERVAL_SECONDS = 0.05
RECONNECT_INTERVAL_SECONDS = 0.5

Subscriber = Callable[[bytes], None]
"""Receives an event's payload, or an empty one if events may have been missed."""


class _EventBatch(msgspec.Struct, frozen=True):
    """`events` holds each event's topic and payload."""

    events: list[tuple[str, bytes]]
    format_version: int = 1


class EventBus:
    """One node's publications and subscriptions."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._subscribers: defaultdict[str, list[Subscriber]] = defaultdict(list)
        self._watched_prefixes: set[str] = set()
        self._unsent_events: dict[tuple[str, bytes], None] = {}
        self._has_unsent_events = asyncio.Event()
        store.key_listener = self._announce_keys

    def subscribe_to_topic(self, topic: str, subscriber: Subscriber) -> None:
        """Call `subscriber` with the events of `topic` from all nodes, including this one."""
        self._subscribers[topic].append(subscriber)

    def watch_prefixes(self, *prefixes: str) -> asyncio.Event:
        """Return a flag that is set when a node that watches `prefixes` writes under one."""
        has_changed = asyncio.Event()
        self._watched_prefixes.update(prefixes)
        for prefix in prefixes:
            self.subscribe_to_topic(prefix, lambda _: has_changed.set())
        return has_changed

    def publish_event(self, topic: str, payload: bytes = b"") -> None:
        """Queue an event about a change that is already committed."""
        self._unsent_events[topic, payload] = None
        self._has_unsent_events.set()

    async def send_events(self) -> None:
        """Wait for queued events, and send them. Repeat it after `SEND_INTERVAL_SECONDS`."""
        await self._has_unsent_events.wait()
        self._has_unsent_events.clear()
        batch, self._unsent_events = _EventBatch(list(self._unsent_events)), {}
        await self._store.append_events(msgspec.msgpack.encode(batch))

    async def receive_events(self) -> None:
        """Dispatch events until the stream ends. Repeat it after `RECONNECT_INTERVAL_SECONDS`.

        Each attempt notifies all subscribers, so they poll for as long as there is no stream.
        """
        self._dispatch_batch(None)
        await self._store.watch_events(self._dispatch_batch)

    def _announce_keys(self, keys: Collection[str]) -> None:
        for prefix in self._watched_prefixes:
            if any(key.startswith(prefix) for key in keys):
                self.publish_event(prefix)

    def _dispatch_batch(self, encoded_batch: bytes | None) -> None:
        if encoded_batch is None:
            events = [(topic, b"") for topic in self._subscribers]
        else:
            events = decode_record(encoded_batch, _EventBatch).events
        for topic, payload in events:
            for subscriber in self._subscribers.get(topic, ()):
                subscriber(payload)
