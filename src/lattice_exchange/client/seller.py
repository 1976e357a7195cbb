"""What the exchange records about a seller."""

from collections.abc import Iterator

from lattice_exchange.client.base import AccountHolderClient
from lattice_exchange.protocol import api_routes
from lattice_exchange.protocol.api_operator import AuditReport, SellerStatus


class SellerClient(AccountHolderClient):
    """A seller's read-only connection. Its node is controlled locally, by `lattice seller`."""

    def get_status(self) -> SellerStatus:
        """Return the seller's listing, connection and remaining privacy budget."""
        return self._transport.call_route(api_routes.GET_SELLER_STATUS)

    def iterate_audits(self) -> Iterator[AuditReport]:
        """Yield the results of the seller's audits."""
        return self._transport.iterate_items(api_routes.LIST_SELLER_AUDITS)
