"""The main job: a valuation request becomes a signed quote."""

import math
import os
from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from functools import partial
from typing import TypeVar

from msgspec.structs import replace

from lattice_exchange.exchange.market.schemas import SchemaRegistry
from lattice_exchange.exchange.metrics import NodeMetrics
from lattice_exchange.exchange.parties.directory import Directory
from lattice_exchange.exchange.quotes import quote_jobs, target_jobs
from lattice_exchange.exchange.quotes.market_reader import MarketReader, MarketView
from lattice_exchange.exchange.quotes.mix_preparation import prepare_mix
from lattice_exchange.exchange.quotes.quote_store import QuoteStore, generate_quote_id
from lattice_exchange.exchange.quotes.rankings import RankingBuilder
from lattice_exchange.exchange.quotes.seller_selection import SellerSelection, SellerSelector
from lattice_exchange.exchange.signing.node_signer import NodeSigner
from lattice_exchange.exchange.tasks.task_service import CachedTask, TaskService
from lattice_exchange.exchange.workers.worker_pool import WorkerPool
from lattice_exchange.protocol.api_quotes import (
    MAX_MIX_SIZE,
    PriceCurve,
    PriceCurveRequest,
    PricePoint,
    Quote,
    QuoteLine,
    QuoteRequest,
    Ranking,
    RankingRequest,
    Task,
    add_gain,
)
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.signatures import SignedDocument
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.store.base import MarketClock
from lattice_exchange.tracing.spans import start_span
from lattice_exchange.valuation.pricing.requirements import Requirements
from lattice_exchange.valuation.pricing.screening import MAX_EXHAUSTIVE_COUNT
from lattice_exchange.valuation.types import Tariff, Valuation, ValuationRequest
from lattice_exchange.valuation.valuator import ESTIMATOR_VERSION

ValueT = TypeVar("ValueT")

# A search of the whole market names this many unavailable sellers, and counts the rest.
_MAX_NAMED_UNAVAILABLE_COUNT = 16
_NEW_TASK_SECONDS = 10.0


@dataclass(frozen=True)
class QuoteDraft:
    """A valuation, and the state of the market that it is for.

    Attributes:
        purchased_score: That of the best model that the buyer has bought for the task.
    """

    cached: CachedTask
    request: QuoteRequest
    valuation: Valuation
    selection: SellerSelection
    tariff: Tariff
    purchased_score: float | None = None


@dataclass(frozen=True)
class QuoteService:
    """Values requests from stored evidence. It never waits for a seller."""

    directory: Directory
    schemas: SchemaRegistry
    tasks: TaskService
    selector: SellerSelector
    workers: WorkerPool
    signer: NodeSigner
    quote_store: QuoteStore
    metrics: NodeMetrics
    market: MarketReader
    clock: MarketClock

    async def create_quote(self, buyer_id: str, request: QuoteRequest) -> SignedDocument:
        """Value a request for the fast estimate, and return the signed quote once it is stored."""
        return await self.issue_quote(await self.draft_quote(buyer_id, request))

    async def draft_quote(
        self, buyer_id: str, request: QuoteRequest, *, is_exact_mix: bool = False
    ) -> QuoteDraft:
        """Select the sellers, and value and price the mix with the fast estimate.

        See `ValuationRequest` for `is_exact_mix`.
        """
        validate_quote_request(request)
        with start_span("quote.task"):
            cached = await self.tasks.load_task(buyer_id, request.task_id)
        validate_estimate(request, cached.task)

        async def value_market(view: MarketView) -> tuple[SellerSelection, Valuation]:
            selection: SellerSelection | None = view.selection
            while selection is not None:
                valuation = await self._value_selection(
                    cached, request, selection, view.credits, view.tariff, is_exact_mix
                )
                valued, decided_ids = selection, _collect_decided_ids(valuation)
                selection = self.selector.omit_stalled_sellers(selection, decided_ids)
            return valued, valuation

        view, (selection, valuation) = await self.market.run_valuation(
            cached.task,
            value_market,
            request.seller_ids,
            request.excluded_seller_ids,
            require_all=request.require_all,
        )
        # Without credit, the buyer has only free models.
        purchased_score = view.purchased_score if valuation.lines and view.credits else None
        return QuoteDraft(cached, request, valuation, selection, view.tariff, purchased_score)

    async def create_price_curve(self, buyer_id: str, request: PriceCurveRequest) -> PriceCurve:
        """Find the best delivered score at each budget."""
        cached = await self.tasks.load_task(buyer_id, request.task_id)
        view, (valuation, points) = await self.market.run_valuation(
            cached.task,
            lambda x: self._search_targets(cached, request, x.selection, x.credits, x.tariff),
            request.seller_ids,
            request.excluded_seller_ids,
        )
        return PriceCurve(
            request.task_id,
            _find_current_score(cached.task, valuation),
            add_gain(valuation.baseline_score, valuation.free_alternative.gain),
            points,
            view.selection.omitted,
            _find_substitute_model(cached.task),
        )

    async def issue_quote(self, draft: QuoteDraft) -> SignedDocument:
        """Sign and store a quote, whose lifetime starts now."""
        quote = self._build_quote(
            draft.cached.task, draft.request, draft.valuation, draft.selection, draft.tariff
        )
        if draft.purchased_score is not None and draft.purchased_score > quote.current_score:
            quote = replace(quote, improvement=quote.compare_score(draft.purchased_score))
        signed = self.signer.sign_document(quote)
        with start_span("quote.storage"):
            await self.quote_store.save_quote(quote, signed)
        self.metrics.quotes.labels(quote.status).inc()
        return signed

    async def rank_sellers(self, buyer_id: str, request: RankingRequest) -> Ranking:
        """Value each available seller alone."""
        cached = await self.tasks.load_task(buyer_id, request.task_id)
        view, (sellers, first) = await self.market.run_valuation(
            cached.task,
            lambda x: RankingBuilder(self.workers, cached, x.selection).build_entries(
                request.exact_count, x.tariff, x.credits, x.min_prices
            ),
            request.seller_ids,
        )
        baseline_score = first.baseline_score
        return Ranking(
            request.task_id,
            baseline_score,
            sellers,
            view.selection.omitted,
            current_score=_find_current_score(cached.task, first),
            free_score=add_gain(baseline_score, first.free_alternative.gain),
            ranked_model=_find_substitute_model(cached.task),
        )

    async def _value_selection(
        self,
        cached: CachedTask,
        request: QuoteRequest,
        selection: SellerSelection,
        credits: Mapping[str, int],
        tariff: Tariff,
        is_exact_mix: bool = False,
    ) -> Valuation:
        if not selection.available_ids or (request.require_all and selection.omitted):
            raise selection.build_refusal(require_all=request.require_all)
        with start_span("quote.valuation"):
            if request.has_requirements:
                valuation, _ = await self._search_targets(
                    cached, request, selection, credits, tariff, is_exact_mix=is_exact_mix
                )
                _validate_min_gains(request, cached.task, valuation)
                return valuation
            if not request.is_search:
                feature_count = self.schemas.get_schema(
                    cached.task.get_schema_version()
                ).input_width
                await prepare_mix(self.workers, cached, selection, feature_count)
            run_job = partial(
                self.workers.run_for_buyer,
                cached.task.buyer_id,
                os.fspath(cached.file),
                quote_jobs.value_request,
                selection.snapshot.files,
                cached.file,
                ValuationRequest(
                    selection.available_ids,
                    request.max_seller_count,
                    request.budget_cents,
                    is_whole_market=request.seller_ids is None,
                ),
                tariff,
                credits,
                self.selector.get_min_prices(),
                validation_row_count=cached.task.validation_row_count,
                is_bulk=request.is_search and self._is_first_screening(cached, selection),
            )
            return await selection.snapshot.run_with_profiles(selection.available_ids, run_job)

    def _is_first_screening(self, cached: CachedTask, selection: SellerSelection) -> bool:
        """A new task's first search scans the index and fuses about 30 sellers.

        An older task without results has moved to this node, so its buyer has already waited.
        """
        return (
            len(selection.available_ids) > MAX_EXHAUSTIVE_COUNT
            and self.clock() - cached.task.created_at < _NEW_TASK_SECONDS
            and not self.workers.has_valued_task(os.fspath(cached.file))
        )

    async def _search_targets(
        self,
        cached: CachedTask,
        request: QuoteRequest | PriceCurveRequest,
        selection: SellerSelection,
        credits: Mapping[str, int],
        tariff: Tariff,
        *,
        is_exact_mix: bool = False,
    ) -> tuple[Valuation, list[PricePoint]]:
        """Run a bulk job, because it prices as many mixes as a ranking does."""
        quote_request = request if isinstance(request, QuoteRequest) else None
        run_job = partial(
            self.workers.run_for_buyer,
            cached.task.buyer_id,
            os.fspath(cached.file),
            target_jobs.search_targets,
            selection.snapshot.files,
            cached.file,
            ValuationRequest(
                selection.available_ids,
                request.max_seller_count,
                quote_request.budget_cents if quote_request else None,
                is_whole_market=request.seller_ids is None,
                is_exact_mix=is_exact_mix,
            ),
            tariff,
            credits,
            self.selector.get_min_prices(),
            Requirements.from_message(quote_request) if quote_request else None,
            validation_row_count=cached.task.validation_row_count,
            is_bulk=True,
        )
        return await selection.snapshot.run_with_profiles(selection.available_ids, run_job)

    def _build_quote(
        self,
        task: Task,
        request: QuoteRequest,
        valuation: Valuation,
        selection: SellerSelection,
        tariff: Tariff,
    ) -> Quote:
        issued_at, unavailable = self.clock(), selection.omitted
        expires_at = issued_at + self.directory.settings.quote_lifetime_seconds
        schema = self.schemas.get_schema(task.get_schema_version())
        class_names = task.get_label_names(schema.class_names)
        quote_id = generate_quote_id(issued_at)
        named_count = _MAX_NAMED_UNAVAILABLE_COUNT if request.seller_ids is None else None
        return Quote(
            quote_id=quote_id,
            buyer_id=task.buyer_id,
            task_id=task.task_id,
            metric=task.metric,
            estimator_version=ESTIMATOR_VERSION,
            budget_cents=request.budget_cents,
            max_seller_count=request.max_seller_count,
            issued_at=issued_at,
            expires_at=min(expires_at, task.expires_at or math.inf),
            status="partial" if unavailable else "complete",
            baseline_score=valuation.baseline_score,
            predicted_gain=valuation.predicted_gain,
            gain_interval=valuation.gain_interval,
            deliverable_gain=valuation.deliverable_gain,
            priced_gain=valuation.priced_gain,
            surrogate_gain=valuation.surrogate_gain,
            reference_gain=valuation.reference_gain,
            price_cents=valuation.price_cents,
            list_price_cents=valuation.list_price_cents,
            subset_prices=valuation.subset_prices,
            lines=[
                replace(
                    QuoteLine(**vars(x)),
                    commitment_id=selection.get_commitment_id(x.seller_id),
                    pilot_ids=selection.get_pilot_ids(x.seller_id) if x.pilot_ids else (),
                )
                for x in valuation.lines
            ],
            omitted=[*unavailable[:named_count], *valuation.omitted],
            pilot_ids=list(valuation.pilot_ids),
            class_gains=_name_keys(valuation.class_gains, class_names),
            class_gain_intervals=_name_keys(valuation.class_gain_intervals, class_names),
            group_gains=_name_keys(valuation.group_gains, task.group_names),
            current_score=math.nan if valuation.current_score is None else valuation.current_score,
            has_current_scores=valuation.current_score is not None,
            delivered_score_interval=valuation.delivered_score_interval,
            delivered_class_gains=_name_keys(valuation.delivered_class_gains, class_names),
            delivered_group_gains=_name_keys(valuation.delivered_group_gains, task.group_names),
            overfitting_deduction=valuation.overfitting_deduction,
            cap_deduction=valuation.cap_deduction,
            learning_curve=list(valuation.learning_curve),
            validation_defect=valuation.validation_defect,
            offered_gain=valuation.offered_gain,
            offered_interval=valuation.offered_interval,
            deliverable_interval=valuation.deliverable_interval,
            free_alternative=valuation.free_alternative,
            no_sale_reason=valuation.no_sale_reason,
            cheapest_price_cents=valuation.cheapest_price_cents,
            omitted_counts={**Counter(x.reason for x in unavailable), **valuation.omitted_counts},
            cents_per_point=tariff.cents_per_point,
            reserve_share=tariff.reserve_share,
            estimate="fast" if valuation.fast_offered_gain is None else "simulated",
            fast_offered_gain=valuation.fast_offered_gain,
            delivered_model=_find_substitute_model(task),
            delivered_baseline_score=valuation.delivered_baseline_score,
            target_score=request.target_score,
            min_class_gain=request.min_class_gain,
            min_group_gain=request.min_group_gain,
            allow_unchecked=request.allow_unchecked,
            unchecked_classes=tuple(class_names[x] for x in valuation.unchecked_classes),
            unchecked_groups=tuple(task.group_names[x] for x in valuation.unchecked_groups),
            best_score=valuation.best_score,
            schema_version=task.schema_version,
        )


def _find_current_score(task: Task, valuation: Valuation) -> float | None:
    if valuation.current_score is None and task.model.has_fast_estimate:
        return add_gain(valuation.baseline_score, 0)
    return valuation.current_score


def _validate_min_gains(request: QuoteRequest, task: Task, valuation: Valuation) -> None:
    """Refuse a minimum for gains that no quote of `task` has."""
    if request.min_group_gain is not None and not task.group_names:
        raise LatticeError(
            ErrorCode.INVALID_REQUEST, "min_group_gain needs a validation set with subgroups"
        )
    has_min_gain = request.min_class_gain is not None or request.min_group_gain is not None
    if has_min_gain and _find_current_score(task, valuation) is None:
        raise LatticeError(
            ErrorCode.INVALID_REQUEST,
            "min_class_gain and min_group_gain need a task with current_scores if its model is "
            "boosted trees or an MLP with several hidden layers",
        )


def _find_substitute_model(task: Task) -> ModelSpec | None:
    return None if task.model.has_fast_estimate else task.model.get_nearest_fast_model()


def _name_keys(values: Mapping[int, ValueT], names: Sequence[str]) -> dict[str, ValueT]:
    return {names[index]: value for index, value in values.items()}


def _collect_decided_ids(valuation: Valuation) -> set[str]:
    """Return the sellers that are sold, or omitted for a reason that needs no pilot."""
    if valuation.no_sale_reason == "no_gain":
        return set()
    omitted = (x for x in valuation.omitted if x.reason not in ("no_gain", "not_selected"))
    return {line.seller_id for line in valuation.lines} | {seller.seller_id for seller in omitted}


def validate_estimate(request: QuoteRequest, task: Task) -> None:
    """Refuse a fast quote whose gains would be those of another model than the task's."""
    if request.estimate == "fast" and not task.model.has_fast_estimate:
        raise LatticeError(
            ErrorCode.INVALID_REQUEST,
            "estimate must be 'simulated' for boosted trees and for an MLP with several hidden "
            "layers, which have no fast estimate",
        )


def validate_quote_request(request: QuoteRequest) -> None:
    """Check the constraints between fields, which the wire type cannot express."""
    if request.is_search:
        return
    if request.seller_ids is None:
        raise LatticeError(
            ErrorCode.INVALID_REQUEST,
            "set seller_ids to value a mix, or max_seller_count, budget_cents or target_score to "
            "search",
        )
    if len(set(request.seller_ids)) > MAX_MIX_SIZE:
        raise LatticeError(
            ErrorCode.LIMIT_EXCEEDED,
            f"seller_ids names {len(set(request.seller_ids))} sellers, and a mix holds at most "
            f"{MAX_MIX_SIZE}; set max_seller_count to search among them",
        )
