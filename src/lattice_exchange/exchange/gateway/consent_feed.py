"""Stores each seller's newest `Consent`, and keeps a node's `PresenceView` current with the store.

A gateway replaces the stored record by compare-and-swap, only with a newer one, and then announces
it in a feed. A node that was stopped or cut off therefore learns of it even if the connection that
reported it has closed. The gateway also records the policy in the ledger, which decides payouts.
"""

import asyncio
import math
from collections import defaultdict
from collections.abc import Iterable

from lattice_exchange.exchange.gateway.consent import Consent
from lattice_exchange.exchange.gateway.presence import PresenceView
from lattice_exchange.ledger.policy_rules import PolicyVersion, SellerPolicy
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.protocol.gateway.seller_messages import Policy
from lattice_exchange.store.base import Document, Store

STORE_INTERVAL_SECONDS = 0.25

_FEED_NAME = "consents"
_KEY_PREFIX = "consent/"
# Thousands of new sellers must leave connections to the store for the node's roster.
_MAX_CONCURRENT_WRITE_COUNT = 8


class ConsentFeed:
    """Writes the consents of this node's sellers, and reads those of all sellers."""

    def __init__(self, store: Store, ledger: Ledger, view: PresenceView) -> None:
        self._ledger = ledger
        self._store = store
        self._view = view
        self._feed_version = 0
        self._announced: dict[str, Consent] = {}
        self._recorded_policies: dict[str, tuple[Policy, ...]] = {}
        self._write_locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)

    async def store_changes(self) -> None:
        """Store what local connections have reported. Call it every `STORE_INTERVAL_SECONDS`."""
        view, unstored_ids = self._view, self._view.unstored_consent_ids
        queued_ids = list(unstored_ids)

        async def store_queued() -> None:
            while queued_ids:
                consent = view.consents[seller_id := queued_ids.pop()]
                announced, policies = self._announced.get(seller_id), view.list_policies(seller_id)
                is_new = announced is None or not consent.is_repetition_of(announced)
                if is_new or policies != self._recorded_policies.get(seller_id):
                    # Each training round makes a version, and must not take the ledger's lock.
                    await self._record_policy(seller_id, is_version_required=False)
                if is_new:
                    await self._store_heartbeat(seller_id)
                if (
                    view.consents[seller_id] is consent
                    and view.list_policies(seller_id) == policies
                ):
                    unstored_ids.discard(seller_id)

        writers = [store_queued() for _ in queued_ids[:_MAX_CONCURRENT_WRITE_COUNT]]
        for error in filter(None, await asyncio.gather(*writers, return_exceptions=True)):
            raise error

    async def store_consent(self, seller_id: str) -> None:
        """Return once the store and the ledger have what this node knows, or something newer."""
        await self._store_heartbeat(seller_id)
        await self._record_policy(seller_id, is_version_required=True)

    async def flush_changes(self, seller_ids: Iterable[str]) -> None:
        """Store what those of `seller_ids` have told this node since the last `store_changes`."""
        unstored_ids = self._view.unstored_consent_ids.intersection(seller_ids)
        await asyncio.gather(*map(self.store_consent, unstored_ids))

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

    async def get_sequence_number(self, seller_id: str, key_hash: str) -> int:
        """Return the number of the newest heartbeat if `key_hash` sent it, and otherwise 0."""
        self._apply_documents(await self._store.get_replica_copies([_KEY_PREFIX + seller_id]))
        consent = self._view.consents.get(seller_id)
        # A restore of the store keeps the ledger's policies, but not the consents.
        versions = [x.version for x in (consent, await self._ledger.get_policy(seller_id)) if x]
        return max((x.sequence_number for x in versions if x.key_hash == key_hash), default=0)

    async def _store_heartbeat(self, seller_id: str) -> None:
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

    async def _record_policy(self, seller_id: str, *, is_version_required: bool) -> None:
        """Record the policies in the view, unless the ledger has them.

        Args:
            is_version_required: Whether to record a new version of the same policies too. A delayed
                write of an intermediate policy then has no effect.
        """
        async with self._write_locks[seller_id]:
            stored = await self._ledger.get_policy(seller_id)
            policies, consent = (
                self._view.list_policies(seller_id),
                self._view.consents.get(seller_id),
            )
            version = consent.version if consent else PolicyVersion("", 0, 0.0)
            if (
                stored is None
                or set(stored.policies) != set(policies)
                or (is_version_required and version.is_newer_than(stored.version))
            ):
                min_time = math.nextafter(stored.observed_at, math.inf) if stored else 0.0
                policy = SellerPolicy(version, policies, max(self._store.read_time(), min_time))
                await self._ledger.record_policy(seller_id, policy)
            self._recorded_policies[seller_id] = policies

    def _apply_documents(self, documents: Iterable[Document]) -> list[tuple[str, Consent]]:
        consents = [(x.key.removeprefix(_KEY_PREFIX), x.decode(Consent)) for x in documents]
        for seller_id, consent in consents:
            self._view.apply_consent(seller_id, consent)
        return consents


def _get_feed_value(consent: Consent) -> int:
    return round(consent.received_at * 1e6)
