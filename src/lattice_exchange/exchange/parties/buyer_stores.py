"""The stores that keep buyers' tasks and quotes away from the ledger's replicas.

A buyer is assigned to one at its first admission, and the directory records that. Adding a store
therefore moves no data. A buyer without an assignment uses the ledger's store.
"""

from collections.abc import Awaitable, Callable, Mapping
from dataclasses import dataclass, field

from lattice_exchange.exchange.parties.directory import Directory
from lattice_exchange.exchange.parties.surviving_stores import find_surviving_store
from lattice_exchange.ledger.recovery.restore_marker import require_complete_restore
from lattice_exchange.protocol.errors import ErrorCode
from lattice_exchange.store.base import Store, StoreError

StoreLookup = Callable[[str], Awaitable[Store]]
"""Returns the store of a buyer ID."""


@dataclass(frozen=True)
class BuyerStores:
    """`stores` holds this node's `buyer_stores` by name."""

    main_store: Store
    stores: Mapping[str, Store]
    directory: Directory
    _checked_names: set[str] = field(default_factory=set, init=False)

    async def get_store(self, buyer_id: str) -> Store:
        """Return the buyer's store, or raise `unavailable` if this node does not have it."""
        if self.directory.get_party(buyer_id) is None:
            await self.directory.refresh_state()
        name = self.directory.get_store_name(buyer_id)
        if self.directory.get_party(buyer_id) is None:  # A recovery has lost its admission.
            name = await find_surviving_store(buyer_id, {"": self.main_store, **self.stores})
        if not name:
            return self.main_store
        if name not in self.stores:
            message = f"this node's buyer_stores lacks {name!r}, which {buyer_id=} is assigned to"
            raise StoreError(ErrorCode.UNAVAILABLE, message)
        if name not in self._checked_names:
            await require_complete_restore(name, self.stores[name])
            self._checked_names.add(name)
        return self.stores[name]
