"""The query for the profile that each listing should have, whatever the prior."""

from collections.abc import Mapping

from lattice_exchange.exchange.market.evidence import EvidenceStore
from lattice_exchange.exchange.market.pilot_offers import PilotOffers
from lattice_exchange.exchange.market.profile_builder import ProfileBuilder, ProfileQuery
from lattice_exchange.ledger.types import Catalogue, Listing


class ListingQueries:
    """Creates a query again only if the listing or its pilots have changed."""

    def __init__(
        self, evidence: EvidenceStore, builder: ProfileBuilder, pilot_offers: PilotOffers
    ) -> None:
        self._evidence = evidence
        self._builder = builder
        self._pilot_offers = pilot_offers
        self._queries: Mapping[str, ProfileQuery] = {}
        # What `_queries` were created from.
        self._listings: Mapping[str, Listing] = {}
        self._withheld_ids: set[str] = set()
        self._piloted_segment_count = 0

    def has_restored_pilots(self) -> bool:
        """Return whether a query lacks pilots that are on sale again."""
        withheld = (self._listings[key] for key in self._withheld_ids)
        return not all(map(self._pilot_offers.are_pilots_withheld, withheld))

    async def update_queries(self, catalogue: Catalogue) -> Mapping[str, ProfileQuery]:
        """Return the query of each listing, by seller ID. Calls must not overlap."""
        listings, get_segment_ids = catalogue.listings, self._evidence.get_segment_ids
        piloted_segment_count = len(self._evidence.piloted_segment_ids)
        piloted_ids = set(self._evidence.piloted_segment_ids[self._piloted_segment_count :])
        withheld = filter(self._pilot_offers.are_pilots_withheld, listings.values())
        withheld_ids = {listing.seller_id for listing in withheld}
        toggled_ids = withheld_ids ^ self._withheld_ids
        self._queries = {
            key: await self._builder.create_query(x, pilot_ids=() if key in withheld_ids else None)
            if self._listings.get(key) is not x
            or key in toggled_ids
            or (piloted_ids and not piloted_ids.isdisjoint(get_segment_ids(x.commitment_id)))
            else self._queries[key]
            for key, x in listings.items()
        }
        self._listings, self._withheld_ids = listings, withheld_ids
        self._piloted_segment_count = piloted_segment_count
        return self._queries
