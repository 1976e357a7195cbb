"""Stores each seller's newest `Consent`, and keeps a node's `PresenceView` current with the store.

A gateway replaces the stored record by compare-and-swap, only with a newer one, and then announces
it in a feed. A node that was stopped or cut off therefore learns of it even if the connection that
reported it has closed.
"""

import asyncio
from collections import defaultdict
from collections.abc import Iterable

from lattice_exchange.exchange.gateway.consent import Consent
from lattice_exchange.exchange.gateway.presence import PresenceView
from lattice_exchange.store.base import Document, Store

STORE_INTERVAL_SECONDS = 0.25

_FEED_NAME = "consents"
_KEY_PREFIX = "consent/"
# Thousands of new sellers must leave connections to the store for the node's roster.
_MAX_CONCURRENT_WRITE_COUNT = 8


class ConsentFeed:
    """Writes the consents of this node's sellers, and reads those of all sellers."""

    def __init__(self, store: Store, view: PresenceView) -> None:
        self._store = store
        self._view = view
        self._feed_version = 0
        self._announced: dict[str, Consent] = {}
        self._write_locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)

    async def store_changes(self) -> None:
        """Store what local connections have reported. Call it every `STORE_INTERVAL_SECONDS`."""
        unstored_ids = self._view.unstored_consent_ids
        queued_ids = list(unstored_ids)

        async def store_queued() -> None:
            while queued_ids:
                consent = self._view.consents[seller_id := queued_ids.pop()]
                announced = self._announced.get(seller_id)
                if announced is None or not consent.is_repetition_of(announced):
                    await self.store_consent(seller_id)
                if self._view.consents[seller_id] is consent:
                    unstored_ids.discard(seller_id)

        writers = [store_queued() for _ in queued_ids[:_MAX_CONCURRENT_WRITE_COUNT]]
        for error in filter(None, await asyncio.gather(*writers, return_exceptions=True)):
            raise error

    async def store_consent(self, seller_id: str) -> None:
        """Return once the store has the newest consent that this node knows, or a newer one."""

        def choose_newest(stored: Consent | None) -> Consent:
            if stored is not None:
                self._view.apply_consent(seller_id, stored)
            return self._view.consents[seller_id]

        async with self._write_locks[seller_id]:
            if self._view.consents.get(seller_id) == self._announced.get(seller_id):
                return
            stored = await self._store.update_object(
                _KEY_PREFIX + seller_id, Consent, choose_newest
            )
            await self._store.set_feed_entry(_FEED_NAME, seller_id, _get_feed_value(stored))
            self._announced[seller_id] = stored

    async def read_changes(self) -> None:
        """Apply the announced consents to the view. It needs no primary."""
        changes = await self._store.read_feed(_FEED_NAME, self._feed_version)
        if changes.version <= self._feed_version:
            return
        if changes.is_complete:  # No entry is ever removed, unless the store has reset the feed.
            self._apply_documents([x async for x in self._store.iterate_documents(_KEY_PREFIX)])
        copies = await self._store.get_replica_copies([_KEY_PREFIX + x for x in changes.values])
        for seller_id, consent in self._apply_documents(copies):
            if _get_feed_value(consent) == changes.values[seller_id]:
                self._announced[seller_id] = consent
        self._feed_version = changes.version

    async def refresh_consents(self, seller_ids: Iterable[str]) -> None:
        """Apply every consent of `seller_ids` that was stored before this call."""
        documents = await self._store.get_many(_KEY_PREFIX + x for x in seller_ids)
        self._apply_documents(documents.values())

    async def get_sequence_number(self, seller_id: str, key_hash: str) -> int:
        """Return the number of the newest heartbeat if `key_hash` sent it, and otherwise 0."""
        self._apply_documents(await self._store.get_replica_copies([_KEY_PREFIX + seller_id]))
        consent = self._view.consents.get(seller_id)
        return consent.heartbeat.sequence_number if consent and consent.key_hash == key_hash else 0

    def _apply_documents(self, documents: Iterable[Document]) -> list[tuple[str, Consent]]:
        consents = [(x.key.removeprefix(_KEY_PREFIX), x.decode(Consent)) for x in documents]
        for seller_id, consent in consents:
            self._view.apply_consent(seller_id, consent)
        return consents


def _get_feed_value(consent: Consent) -> int:
    return round(consent.received_at * 1e6)
