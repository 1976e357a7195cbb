"""The one read of the store that a valuation needs, made while the valuation runs.

Invariants:
- A result is used only if all of its inputs equal those of a read that began during the request,
  and that a majority has answered. So it is the result that waiting for the read would have given.
- A valuation of predicted inputs has no effect. Its error counts only if they are confirmed.
- All parts of the read start in one iteration of the event loop, so that the store batches them
  into one query.
"""

import asyncio
from collections.abc import Awaitable, Callable, Coroutine, Mapping, Sequence, Set
from contextlib import AsyncExitStack
from dataclasses import dataclass, field
from typing import Any, TypeVar

from lattice_exchange.exchange.background import start_subtask
from lattice_exchange.exchange.metrics import NodeMetrics
from lattice_exchange.exchange.parties.directory import Directory
from lattice_exchange.exchange.parties.requesting_key import confirm_requesting_key
from lattice_exchange.exchange.quotes.seller_selection import SellerSelection, SellerSelector
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.protocol.api_quotes import Task
from lattice_exchange.tracing.spans import start_span
from lattice_exchange.valuation.types import Tariff

ResultT = TypeVar("ResultT")


@dataclass(frozen=True)
class MarketView:
    """The state of the market on which one buyer's valuation depends.

    Attributes:
        purchased_score: That of the best model that the buyer has bought for the task. Only the
            confirmed view has it.
    """

    selection: SellerSelection
    credits: Mapping[str, int]
    tariff: Tariff
    min_prices: Mapping[str, int]
    purchased_score: float | None = field(default=None, compare=False)


@dataclass(frozen=True)
class MarketReader:
    """Runs valuations on the current state of the market."""

    directory: Directory
    ledger: Ledger
    selector: SellerSelector
    metrics: NodeMetrics
    find_purchased_score: Callable[[str, str], Awaitable[float | None]]
    confirm_task: Callable[[str, str], Awaitable[None]]
    _latest_credits: dict[str, Mapping[str, int]] = field(default_factory=dict)

    async def run_valuation(
        self,
        task: Task,
        value_market: Callable[[MarketView], Coroutine[Any, Any, ResultT]],
        seller_ids: Sequence[str] | None,
        excluded_ids: Set[str] = frozenset(),
        *,
        require_all: bool = False,
    ) -> tuple[MarketView, ResultT]:
        """Return the confirmed view and `value_market` of it, or raise as `select_sellers` does."""
        buyer_id, schema_version = task.buyer_id, task.get_schema_version()
        async with AsyncExitStack() as stack:
            predicted_view = None
            if (credits := self._latest_credits.get(buyer_id)) is not None and (
                selection := self.selector.predict_selection(
                    buyer_id, seller_ids, excluded_ids, schema_version
                )
            ):
                predicted_view = self._build_view(selection, credits)
                early = await stack.enter_async_context(start_subtask(value_market(predicted_view)))
            with start_span("quote.read"):
                _, catalogue, credit, purchased_score, _, _ = await asyncio.gather(
                    confirm_requesting_key(self.directory),
                    self.ledger.get_partial_catalogue(),
                    self.ledger.get_credit(buyer_id),
                    self.find_purchased_score(buyer_id, task.task_id),
                    self.confirm_task(buyer_id, task.task_id),
                    self.selector.refresh_presence(),
                )
                self._latest_credits[buyer_id] = credit.cents_by_seller
                selection = await self.selector.select_sellers(
                    buyer_id,
                    seller_ids,
                    excluded_ids,
                    require_all=require_all,
                    schema_version=schema_version,
                    catalogue=catalogue,
                )
            view = self._build_view(selection, credit.cents_by_seller, purchased_score)
            self.metrics.predictions.labels("right" if view == predicted_view else "wrong").inc()
            if view == predicted_view:
                return view, await early
        return view, await value_market(view)

    def _build_view(
        self,
        selection: SellerSelection,
        credits: Mapping[str, int],
        purchased_score: float | None = None,
    ) -> MarketView:
        settings = self.directory.settings
        tariff = Tariff(settings.cents_per_point, settings.reserve_share)
        min_prices = self.selector.get_min_prices()
        return MarketView(selection, credits, tariff, min_prices, purchased_score)
