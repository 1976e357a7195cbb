"""The evidence and the price at which a settled quote is delivered.

They are the quote's own, unless it is outdated: issued before an earlier payment of its lineage was
delivered. Its lines are then priced again, with the same evidence and tariff, against what the
buyer owns now.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

from msgspec.structs import replace

from lattice_exchange.exchange.market import worker_state
from lattice_exchange.exchange.market.evidence import EvidenceStore
from lattice_exchange.exchange.market.market_cache import MarketCache
from lattice_exchange.exchange.market.market_snapshots import MarketSnapshot
from lattice_exchange.exchange.market.owned_profiles import EarlierPurchase, ProfileFiles
from lattice_exchange.exchange.parties.directory import Directory
from lattice_exchange.exchange.settlement.owned_models import OwnedModels
from lattice_exchange.exchange.settlement.purchased_evidence import (
    intersect_evidence,
    list_line_evidence,
)
from lattice_exchange.exchange.tasks.task_service import TaskService
from lattice_exchange.exchange.workers.cache_files import FilePath
from lattice_exchange.exchange.workers.worker_pool import WorkerPool
from lattice_exchange.protocol.api_quotes import FreeAlternative, PurchasedSeller, Quote
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.valuation.market.market import build_market
from lattice_exchange.valuation.pricing.entitlement import Ownership
from lattice_exchange.valuation.pricing.offers import OfferBuilder
from lattice_exchange.valuation.pricing.repricing import RevisedPrice, reprice_quote
from lattice_exchange.valuation.types import Tariff


class DeliveryTerms(NamedTuple):
    """What a delivery may use, and what it costs.

    Attributes:
        quote: It has the lines that are sold, and their final prices before any shortfall.
        mixes: The candidates for the delivered model. The first has all included evidence.
        segment_ids: The segments of the first of `mixes`.
        commitment_ids: Those of the signed quote's lines that are sold or already owned.
        included_commitment_ids: Those of all sellers in the first of `mixes`.
    """

    quote: Quote
    mixes: list[ProfileFiles]
    segment_ids: list[str]
    commitment_ids: list[str]
    included_commitment_ids: list[str]


@dataclass(kw_only=True)
class TermsResolver:
    """Reprices outdated quotes in a worker."""

    directory: Directory
    evidence: EvidenceStore
    market_cache: MarketCache
    owned_models: OwnedModels
    tasks: TaskService
    workers: WorkerPool

    async def resolve_terms(
        self, quote: Quote, earlier: Sequence[EarlierPurchase]
    ) -> DeliveryTerms:
        """Return the terms of `quote`, given the delivered purchases that settled before it."""
        snapshot = await self.market_cache.refresh_snapshot()
        lines = await list_line_evidence(self.evidence, quote)
        if _is_outdated(quote, earlier):
            return await self._revise_terms(quote, lines, earlier, snapshot)
        sellers = _merge_sellers(quote.purchased_sellers, lines)
        return _build_terms(quote, [await self._load_mix(sellers, snapshot)], sellers, lines)

    async def _revise_terms(
        self,
        quote: Quote,
        lines: Sequence[PurchasedSeller],
        earlier: Sequence[EarlierPurchase],
        snapshot: MarketSnapshot,
    ) -> DeliveryTerms:
        # The settlement has checked the commitments that the quote names, and no others.
        commitment_ids = {key: listing.commitment_id for key, listing in snapshot.listings.items()}
        commitment_ids |= {x.seller_id: x.commitment_id for x in quote.list_included_sellers()}
        task = await self.tasks.get_task(quote.buyer_id, quote.task_id)
        ownership, owned = await self.owned_models.load_ownership(
            task, earlier, commitment_ids, lines, snapshot
        )
        quoted_sellers = _merge_sellers(_select_quoted_evidence(quote, owned), lines)
        quoted_mix, settings = (
            await self._load_mix(quoted_sellers, snapshot),
            self.directory.settings,
        )
        tariff = Tariff(
            quote.find_cents_per_point() or settings.cents_per_point,
            settings.reserve_share if quote.reserve_share is None else quote.reserve_share,
        )
        task_file = await self.tasks.get_task_file(quote.buyer_id, quote.task_id)
        price, free_alternative = await self.workers.run_job(
            revise_price, task_file, quote, quoted_mix, ownership, tariff
        )
        revised = replace(
            quote,
            priced_gain=price.priced_gain,
            free_alternative=free_alternative,
            lines=[
                replace(line, **price.amounts[line.seller_id]._asdict())
                for line in quote.lines
                if line.seller_id in price.amounts
            ],
        )
        sellers = _merge_sellers(owned, [x for x in lines if x.seller_id in price.amounts])
        mixes = [await self._load_mix(sellers, snapshot)]
        if price.has_quoted_model and quoted_mix.files != mixes[0].files:
            mixes.append(quoted_mix)
        return _build_terms(revised, mixes, sellers, lines)

    async def _load_mix(
        self, sellers: Sequence[PurchasedSeller], snapshot: MarketSnapshot
    ) -> ProfileFiles:
        files = await self.market_cache.load_profile_files(sellers, snapshot)
        if seller_ids := [x.seller_id for x in sellers if x.seller_id not in files]:
            message = f"the evidence of {seller_ids=} gives no finite model"
            raise LatticeError(ErrorCode.NUMERICAL_FAILURE, message)
        return ProfileFiles(files)


def revise_price(
    task_file: FilePath,
    quote: Quote,
    quoted_mix: ProfileFiles,
    ownership: Ownership,
    tariff: Tariff,
) -> tuple[RevisedPrice, FreeAlternative]:
    """Run `reprice_quote` in a worker. `quoted_mix` has the evidence of every line."""
    quoted_profiles = dict(quoted_mix)
    market = build_market({**ownership.profiles, **quoted_profiles}.values())
    builder = OfferBuilder(worker_state.load_valuator(task_file).session, market, tariff, ownership)
    price = reprice_quote(builder, quote, list(quoted_profiles.values()))
    return price, builder.entitlement.free_alternative


def _is_outdated(quote: Quote, earlier: Sequence[EarlierPurchase]) -> bool:
    """A quote of release 0.2.0 has no `delivered_payment_ids`, so any purchase outdates it."""
    earlier_ids = {purchase.payment_id for purchase in earlier}
    return not earlier_ids == set(quote.known_payment_ids) == set(quote.delivered_payment_ids)


def _select_quoted_evidence(
    quote: Quote, owned: Sequence[PurchasedSeller]
) -> list[PurchasedSeller]:
    """Return the part of `owned` that `quote` builds on. Release 0.2.0 named only the sellers."""
    quoted_by_id = {seller.seller_id: seller for seller in quote.purchased_sellers}
    sellers = (
        intersect_evidence(seller, [quoted]) if quoted.segment_ids else seller
        for seller in owned
        if (quoted := quoted_by_id.get(seller.seller_id))
    )
    return [seller for seller in sellers if seller.segment_ids]


def _merge_sellers(
    owned: Sequence[PurchasedSeller], lines: Sequence[PurchasedSeller]
) -> list[PurchasedSeller]:
    """A line has all listed evidence of its seller, so it replaces that seller in `owned`."""
    return list({seller.seller_id: seller for seller in (*owned, *lines)}.values())


def _build_terms(
    quote: Quote,
    mixes: list[ProfileFiles],
    sellers: Sequence[PurchasedSeller],
    lines: Sequence[PurchasedSeller],
) -> DeliveryTerms:
    segment_ids = [key for seller in sellers for key in seller.segment_ids]
    commitment_ids = [x.commitment_id for x in lines if set(x.segment_ids).issubset(segment_ids)]
    included_ids = [seller.commitment_id for seller in sellers]
    return DeliveryTerms(quote, mixes, segment_ids, commitment_ids, included_ids)
