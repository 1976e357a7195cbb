"""A buyer's purchases in one lineage, in the forms in which quotes and workers read them."""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple, Protocol, cast

from lattice_exchange.exchange.market.market_snapshots import MarketSnapshot
from lattice_exchange.exchange.workers.cache_files import FilePath, load_object
from lattice_exchange.ledger.types import Listing
from lattice_exchange.protocol.api_quotes import PurchasedSeller, Task
from lattice_exchange.valuation.market.profile import SellerProfile
from lattice_exchange.valuation.pricing.entitlement import Ownership


class EarlierPurchase(NamedTuple):
    """A settled payment of a task's lineage that was not refunded in full.

    Attributes:
        sellers: The evidence that the buyer has kept.
        gain: That of its model on the task. Before delivery, the quoted one, or None if the quote
            was for another task.
        job_id: The training job in its model.
    """

    payment_id: str
    sellers: Sequence[PurchasedSeller]
    gain: float | None
    is_delivered: bool
    job_id: str | None = None


class PurchaseReader(Protocol):
    """What a quote needs from `OwnedModels`."""

    async def list_purchases(self, task: Task) -> Sequence[EarlierPurchase]: ...

    async def load_listed_ownership(
        self,
        task: Task,
        purchases: Sequence[EarlierPurchase],
        listings: Mapping[str, Listing],
        snapshot: MarketSnapshot,
    ) -> tuple[Ownership, list[PurchasedSeller]]: ...


@dataclass(frozen=True)
class ProfileFiles(Mapping[str, SellerProfile]):
    """Profiles by seller ID, which the worker that receives them loads from `files`."""

    files: Mapping[str, FilePath]

    def __getitem__(self, seller_id: str) -> SellerProfile:
        return cast(SellerProfile, load_object(self.files[seller_id]))

    def __iter__(self) -> Iterator[str]:
        return iter(self.files)

    def __len__(self) -> int:
        return len(self.files)
