"""Which sellers a buyer can be offered now, and why each of the others cannot."""

import asyncio
from collections.abc import Sequence, Set
from contextlib import suppress
from dataclasses import dataclass

from lattice_exchange.exchange.directory import Directory
from lattice_exchange.exchange.market_cache import MarketCache, MarketSnapshot
from lattice_exchange.exchange.sellers.presence import PresenceView
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.ledger.types import Catalogue, Listing
from lattice_exchange.protocol.api_quotes import OmittedSeller
from lattice_exchange.protocol.errors import ErrorCode, LatticeError

_EVIDENCE_PENDING = "evidence_pending"
_EVIDENCE_TIMEOUT_SECONDS = 5.0
_MAX_REPORTED_SELLER_COUNT = 10


@dataclass(frozen=True)
class SellerSelection:
    """The sellers to value, whose commitments in `snapshot` were current during the selection."""

    snapshot: MarketSnapshot
    available_ids: tuple[str, ...]
    omitted: list[OmittedSeller]

    def build_refusal(self) -> LatticeError:
        """Return the `seller_unavailable` error that names the omitted sellers."""
        reported = self.omitted[:_MAX_REPORTED_SELLER_COUNT]
        causes = ", ".join(f"{seller.seller_id} ({seller.reason})" for seller in reported)
        message = f"{len(self.omitted)} sellers are unavailable: {causes}"
        return LatticeError(
            ErrorCode.SELLER_UNAVAILABLE,
            message if reported else "no listed seller matches the request",
        )


class SellerSelector:
    """Combines the ledger's catalogue, the operator's actions, presence and the market cache."""

    def __init__(
        self,
        ledger: Ledger,
        directory: Directory,
        presence: PresenceView,
        market_cache: MarketCache,
    ) -> None:
        self._ledger = ledger
        self._directory = directory
        self._presence = presence
        self._market_cache = market_cache

    async def select_sellers(
        self, buyer_id: str, seller_ids: Sequence[str] | None, excluded_ids: Set[str] = frozenset()
    ) -> SellerSelection:
        """Split `seller_ids`, or all listed sellers if None, into available and omitted ones.

        The catalogue read is linearizable, so a node on a minority side raises `unavailable`.
        No seller is contacted. The only wait is for this node to cache a new commitment.

        Raises:
            LatticeError: `unknown_seller`, or `seller_unavailable` if none is available.
        """
        snapshot = self._market_cache.snapshot or await self._market_cache.refresh()
        catalogue = await self._ledger.get_catalogue()
        selection = self._split_sellers(buyer_id, seller_ids, excluded_ids, catalogue, snapshot)
        is_pending = any(seller.reason == _EVIDENCE_PENDING for seller in selection.omitted)
        if is_pending and (seller_ids is not None or not selection.available_ids):
            with suppress(TimeoutError):
                async with asyncio.timeout(_EVIDENCE_TIMEOUT_SECONDS):
                    snapshot = await self._market_cache.refresh()
            catalogue = await self._ledger.get_catalogue()
            selection = self._split_sellers(buyer_id, seller_ids, excluded_ids, catalogue, snapshot)
        if not selection.available_ids:
            raise selection.build_refusal()
        return selection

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
        profile = snapshot.profiles.get(listing.seller_id) if snapshot else None
        if profile is None or profile.inputs.commitment_id != listing.commitment_id:
            return _EVIDENCE_PENDING
        return None if profile.file else "evidence_invalid"

    def _split_sellers(
        self,
        buyer_id: str,
        seller_ids: Sequence[str] | None,
        excluded_ids: Set[str],
        catalogue: Catalogue,
        snapshot: MarketSnapshot,
    ) -> SellerSelection:
        available_ids, omitted = [], []
        candidate_ids = catalogue.listings.keys() if seller_ids is None else set(seller_ids)
        for seller_id in sorted(candidate_ids - excluded_ids):
            if listing := catalogue.listings.get(seller_id):
                reason = self.get_unavailable_reason(listing, snapshot, buyer_id)
            elif (party := self._directory.get_party(seller_id)) and party.role == "seller":
                reason = "not_listed"
            else:
                raise LatticeError(ErrorCode.UNKNOWN_SELLER, f"there is no seller {seller_id!r}")
            if reason is None:
                available_ids.append(seller_id)
            else:
                omitted.append(OmittedSeller(seller_id, reason))
        return SellerSelection(snapshot, tuple(available_ids), omitted)
