"""Which sellers a buyer can be offered now, and why each of the others cannot."""

import asyncio
from collections import defaultdict
from collections.abc import Sequence, Set
from contextlib import suppress
from dataclasses import dataclass, field, replace
from itertools import filterfalse

from lattice_exchange.exchange.errors import UnconfirmedSellerError
from lattice_exchange.exchange.gateway.presence_feed import PresenceFeed
from lattice_exchange.exchange.market.evidence import EvidenceStore
from lattice_exchange.exchange.market.market_cache import MarketCache
from lattice_exchange.exchange.market.market_caches import MarketCaches
from lattice_exchange.exchange.market.market_snapshots import MarketSnapshot
from lattice_exchange.exchange.parties.directory import Directory
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.ledger.types import Catalogue, Listing
from lattice_exchange.protocol.api_quotes import OmittedSeller
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.omission_reasons import UNCONFIRMED_REASONS
from lattice_exchange.protocol.schema_versions import FIRST_SCHEMA_VERSION

PartialCatalogue = tuple[Catalogue, frozenset[str]]
"""The result of `Ledger.get_partial_catalogue`."""

_EVIDENCE_PENDING = "evidence_pending"
_OTHER_SCHEMA = "other_schema"
# A search does not report these. A revoked seller cannot retire, and is never available again.
_UNSEARCHED_REASONS = ("revoked", _OTHER_SCHEMA)
_EVIDENCE_TIMEOUT_SECONDS = 5.0
_MAX_REPORTED_SELLER_COUNT = 10


@dataclass(frozen=True)
class SellerSelection:
    """The sellers to value, whose commitments in `snapshot` were current during the selection."""

    snapshot: MarketSnapshot
    available_ids: tuple[str, ...]
    omitted: list[OmittedSeller]

    def get_commitment_id(self, seller_id: str) -> str:
        """Return the commitment that a valuation of `seller_id` on `snapshot` applies to."""
        return self.snapshot.listings[seller_id].commitment_id

    def get_pilot_ids(self, seller_id: str) -> tuple[str, ...]:
        """Return the pilots that a valuation of `seller_id` on `snapshot` uses."""
        return self.snapshot.profiles[seller_id].inputs.solo_pilot_ids

    def build_refusal(self, *, require_all: bool) -> LatticeError:
        """Return the `seller_unavailable` error that names the omitted sellers.

        It is retried if the unconfirmed sellers alone could make the request succeed.
        """
        reported = self.omitted[:_MAX_REPORTED_SELLER_COUNT]
        causes = ", ".join(f"{seller.seller_id} ({seller.reason})" for seller in reported)
        message = f"{len(self.omitted)} sellers are unavailable: {causes}"
        are_unconfirmed = list(map(self._is_unconfirmed, self.omitted))
        if any(are_unconfirmed) and (all(are_unconfirmed) or not require_all):
            return UnconfirmedSellerError(message)
        return LatticeError(
            ErrorCode.SELLER_UNAVAILABLE,
            message if reported else "no listed seller matches the request",
        )

    def _is_unconfirmed(self, seller: OmittedSeller) -> bool:
        if seller.reason != _EVIDENCE_PENDING:
            return seller.reason in UNCONFIRMED_REASONS
        profile = self.snapshot.profiles.get(seller.seller_id)
        return profile is not None and profile.has_crashed


@dataclass
class _SearchIndex:
    """The listed sellers of one schema, and those that are unavailable to some buyer.

    Attributes:
        changed_ids: The sellers whose presence has changed since the last update.
    """

    versions: tuple[int, int, int] | None = None
    listed_ids: list[str] = field(default_factory=list)
    conditional_ids: set[str] = field(default_factory=set)
    changed_ids: set[str] = field(default_factory=set)


class SellerSelector:
    """Combines the ledger's catalogue, the operator's actions, presence and the market cache."""

    def __init__(
        self,
        ledger: Ledger,
        directory: Directory,
        presence_feed: PresenceFeed,
        evidence: EvidenceStore,
        market_caches: MarketCaches,
    ) -> None:
        self._ledger = ledger
        self._directory = directory
        self._presence_feed = presence_feed
        self._presence = presence_feed.view
        self._evidence = evidence
        self._caches = market_caches
        self._indexes = defaultdict[int, _SearchIndex](_SearchIndex)

    async def select_sellers(
        self,
        buyer_id: str,
        seller_ids: Sequence[str] | None,
        excluded_ids: Set[str] = frozenset(),
        *,
        require_all: bool = False,
        schema_version: int = FIRST_SCHEMA_VERSION,
        catalogue: PartialCatalogue | None = None,
    ) -> SellerSelection:
        """Split `seller_ids`, or all sellers of the schema if None, into available and omitted.

        The catalogue read is linearizable, so a node on a minority side raises `unavailable`.
        A caller that has made that read during its request passes the `catalogue`.
        It waits for no seller and no election, only for this node to cache a new commitment.

        Raises:
            LatticeError: `unknown_seller`; `seller_unavailable` if none is available; `unavailable`
                if the node cannot know yet whether a seller is connected.
        """
        cache = self._caches.get_cache(schema_version)

        async def split_sellers(known: PartialCatalogue | None) -> SellerSelection:
            current = known or await self._ledger.get_partial_catalogue()
            await self.refresh_presence()  # The read may have waited for a partition to heal.
            return self._split_sellers(
                buyer_id, seller_ids, excluded_ids, schema_version, snapshot, current
            )

        if (cached_snapshot := cache.snapshot) is None:
            catalogue = None  # It would be older than the snapshot.
        snapshot = cached_snapshot or await cache.update_snapshot()
        selection = await split_sellers(catalogue)
        pending_ids = [x.seller_id for x in selection.omitted if x.reason == _EVIDENCE_PENDING]
        if pending_ids and (seller_ids is not None or not selection.available_ids):
            with suppress(TimeoutError):
                async with asyncio.timeout(_EVIDENCE_TIMEOUT_SECONDS):
                    snapshot = await cache.refresh_snapshot(pending_ids)
            selection = await split_sellers(None)
        if not selection.available_ids:
            raise selection.build_refusal(require_all=require_all)
        return selection

    def predict_selection(
        self,
        buyer_id: str,
        seller_ids: Sequence[str] | None,
        excluded_ids: Set[str],
        schema_version: int,
    ) -> SellerSelection | None:
        """Return what `select_sellers` will if nothing has changed, or None if it may refuse."""
        if (snapshot := self._caches.get_cache(schema_version).snapshot) is not None:
            catalogue = self._ledger.get_cached_catalogue(), frozenset[str]()
            with suppress(LatticeError):
                selection = self._split_sellers(
                    buyer_id, seller_ids, excluded_ids, schema_version, snapshot, catalogue
                )
                return selection if selection.available_ids else None
        return None

    def omit_stalled_sellers(
        self, selection: SellerSelection, exempt_ids: Set[str]
    ) -> SellerSelection | None:
        """Omit the sellers outside `exempt_ids` that stall an audit. Return None if there is none.

        Only their sketches were valued, so `no_gain` and `not_selected` may be false for them.
        """
        listings, profiles = selection.snapshot.listings, selection.snapshot.profiles
        if not (stalled_ids := self._evidence.stalled_seller_ids - exempt_ids):
            return None
        reasons = {
            key: reason
            for key in filter(stalled_ids.__contains__, selection.available_ids)
            if (
                reason := self._get_cache(listings[key]).find_stall_reason(
                    listings[key], profiles[key]
                )
            )
        }
        if not reasons:
            return None
        return replace(
            selection,
            available_ids=tuple(filterfalse(reasons.__contains__, selection.available_ids)),
            omitted=[*selection.omitted, *(OmittedSeller(*item) for item in reasons.items())],
        )

    def get_min_prices(self) -> dict[str, int]:
        """Return the positive minimum prices in cents, by seller ID."""
        return dict(self._presence.min_prices)

    def require_readiness(self) -> None:
        """Raise `unavailable` unless this node can select among all listed sellers."""
        if (snapshot := self._caches.get_cache().snapshot) is None:
            raise LatticeError(ErrorCode.UNAVAILABLE, "the node is building its market cache")
        self._presence_feed.require_known(snapshot.profiles)

    async def prepare_reasons(self, seller_ids: Sequence[str]) -> None:
        """Make `get_unavailable_reason` true for these listed sellers, or raise `unavailable`."""
        versions = (FIRST_SCHEMA_VERSION, *self._evidence.later_schema_versions)
        for cache in map(self._caches.get_cache, versions):
            if seller_ids and cache.snapshot is None:
                await cache.update_snapshot()
        await self.refresh_presence()
        self._presence_feed.require_known(seller_ids)

    async def refresh_presence(self) -> None:
        """Bring `get_unavailable_reason` up to date with the sellers' connections."""
        await self._presence_feed.catch_up()

    def is_quotable(self, listing: Listing) -> bool:
        """Return whether this node can offer `listing` with all of its stored evidence."""
        cache = self._get_cache(listing)
        return (
            listing.is_listed
            and cache.is_up_to_date(listing)
            and not self.get_unavailable_reason(listing, cache.snapshot, None)
        )

    def get_unavailable_reason(
        self, listing: Listing, snapshot: MarketSnapshot | None, buyer_id: str | None
    ) -> str | None:
        """Return why `listing` cannot be offered to `buyer_id`, or None if it can."""
        party = self._directory.get_party(listing.seller_id)
        if party is not None and party.status != "active":
            return party.status
        if party is not None and party.paused:
            return "paused_by_operator"
        if reason := self._presence.get_unavailable_reason(
            listing.seller_id, listing.commitment_id, buyer_id
        ):
            return reason
        profile = snapshot.find_profile(listing) if snapshot else None
        if profile is None or self._get_cache(listing).has_withheld_pilots(listing, profile):
            return _EVIDENCE_PENDING
        if profile.has_crashed:
            return _EVIDENCE_PENDING
        return None if profile.is_valid else "evidence_invalid"

    def _get_cache(self, listing: Listing) -> MarketCache:
        return self._caches.get_commitment_cache(listing.commitment_id)

    def _has_other_schema(self, listing: Listing, schema_version: int) -> bool:
        """A commitment that this node does not know yet may belong to any schema."""
        return (
            self._evidence.get_schema_version(listing.commitment_id) != schema_version
            and self._evidence.find_commitment(listing.commitment_id) is not None
        )

    def _split_sellers(
        self,
        buyer_id: str,
        seller_ids: Sequence[str] | None,
        excluded_ids: Set[str],
        schema_version: int,
        snapshot: MarketSnapshot,
        partial_catalogue: PartialCatalogue,
    ) -> SellerSelection:
        catalogue, changing_ids = partial_catalogue

        def find_reason(seller_id: str) -> str | None:
            listing = catalogue.listings.get(seller_id)
            if listing and self._has_other_schema(listing, schema_version):
                return _OTHER_SCHEMA
            if seller_id in changing_ids:
                return "commitment_changing"
            return self._find_reason(seller_id, buyer_id, catalogue, snapshot)

        for seller_id in sorted(excluded_ids):
            if seller_id not in catalogue.listings:
                find_reason(seller_id)  # Refuses a misspelled ID, which would exclude nobody.
        if seller_ids is None:
            index = self._update_index(catalogue, schema_version, snapshot)
            candidate_ids = index.listed_ids
            checked_ids = sorted(index.conditional_ids | changing_ids)
        else:
            candidate_ids = checked_ids = sorted(set(seller_ids))
        omitted = [
            OmittedSeller(seller_id, reason)
            for seller_id in checked_ids
            if seller_id not in excluded_ids and (reason := find_reason(seller_id))
        ]
        self._presence_feed.require_known(
            seller.seller_id
            for seller in omitted
            if seller.seller_id in catalogue.listings and seller.reason not in _UNSEARCHED_REASONS
        )
        skipped_ids = {*excluded_ids, *(seller.seller_id for seller in omitted)}
        if seller_ids is None:
            omitted = [seller for seller in omitted if seller.reason not in _UNSEARCHED_REASONS]
        available_ids = tuple(filterfalse(skipped_ids.__contains__, candidate_ids))
        return SellerSelection(snapshot, available_ids, omitted)

    def _find_reason(
        self, seller_id: str, buyer_id: str, catalogue: Catalogue, snapshot: MarketSnapshot
    ) -> str | None:
        if listing := catalogue.listings.get(seller_id):
            return self.get_unavailable_reason(listing, snapshot, buyer_id)
        if (party := self._directory.get_party(seller_id)) and party.role == "seller":
            return "not_listed"
        raise LatticeError(ErrorCode.UNKNOWN_SELLER, f"there is no seller {seller_id!r}")

    def _update_index(
        self, catalogue: Catalogue, schema_version: int, snapshot: MarketSnapshot
    ) -> _SearchIndex:
        """Track the listed sellers that are unavailable to some buyer. A search checks only those.

        Presence changes many times a second in a large market, so it is followed seller by seller.
        """
        index, popped_ids = self._indexes[schema_version], self._presence.pop_changed_ids()
        for other_index in self._indexes.values():
            other_index.changed_ids.update(popped_ids)
        changed_ids, index.changed_ids = index.changed_ids, set()
        versions = (catalogue.version, self._directory.version, snapshot.version)
        if versions != index.versions:
            index.versions, index.listed_ids = (
                versions,
                sorted(
                    seller_id
                    for seller_id, listing in catalogue.listings.items()
                    if not self._has_other_schema(listing, schema_version)
                ),
            )
            index.conditional_ids, changed_ids = set(), set(index.listed_ids)
        index.conditional_ids -= changed_ids
        index.conditional_ids.update(
            seller_id
            for seller_id in changed_ids
            if (listing := catalogue.listings.get(seller_id))
            and (
                self.get_unavailable_reason(listing, snapshot, None)
                or self._presence.has_buyer_restrictions(seller_id)
            )
        )
        return index
