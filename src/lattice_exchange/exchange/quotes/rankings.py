"""A ranking's entries, from worker jobs that run side by side."""

import asyncio
import math
import os
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from typing import TypeVar

import numpy as np

from lattice_exchange.exchange.background import gather_or_cancel
from lattice_exchange.exchange.market.mapped_market import MissingProfiles
from lattice_exchange.exchange.quotes import quote_jobs
from lattice_exchange.exchange.quotes.seller_selection import SellerSelection
from lattice_exchange.exchange.tasks.task_service import CachedTask
from lattice_exchange.exchange.workers.scheduler import RequestWait
from lattice_exchange.exchange.workers.worker_pool import WorkerPool
from lattice_exchange.protocol.api_quotes import RankedSeller, add_gain
from lattice_exchange.valuation.estimation.seller_features import DISTANCE, SellerFeatures
from lattice_exchange.valuation.pricing.prices import round_figures
from lattice_exchange.valuation.pricing.screening import MAX_EXHAUSTIVE_COUNT, Screening
from lattice_exchange.valuation.types import Tariff, Valuation
from lattice_exchange.valuation.valuator import round_interval

ResultT = TypeVar("ResultT")

# A job with this many sellers takes about as long as a quote.
_MAX_SELLERS_PER_JOB = 12
_MAX_BLOCKS_PER_JOB = 4
# Of a node's workers, the share that one ranking may occupy.
_WORKER_SHARE = 0.25


class RankingBuilder:
    """Ranks the available sellers of one request. If a job fails, the others are cancelled."""

    def __init__(self, workers: WorkerPool, cached: CachedTask, selection: SellerSelection) -> None:
        self._workers, self._cached, self._selection = workers, cached, selection
        self._slot_count = math.ceil(_WORKER_SHARE * workers.worker_count)
        self._slots = asyncio.Semaphore(self._slot_count)
        self._wait = RequestWait()

    async def build_entries(
        self,
        exact_count: int | None,
        tariff: Tariff,
        credits: Mapping[str, int],
        min_prices: Mapping[str, int],
    ) -> tuple[list[RankedSeller], Valuation]:
        """Return the entries, best first, and one valuation, which has the task's own scores."""
        exact_ids: Sequence[str] = self._selection.available_ids
        screening = None
        if exact_count is not None and len(exact_ids) > max(exact_count, MAX_EXHAUSTIVE_COUNT):
            screening = await self._screen_sellers(exact_count)
            exact_ids = screening.select_leaders(exact_count)
        results = await self._run_jobs(
            quote_jobs.rank_sellers, exact_ids, tariff, credits, min_prices
        )
        entries = [
            self._describe_valuation(seller_id, *result)
            for seller_id, result in zip(exact_ids, results, strict=True)
        ]
        valuation = results[0][0]
        if screening is not None:
            for entry in entries:
                screening.add_exact_entry(entry.seller_id, entry.gain_interval)
            entries += self._list_approximations(screening, entries, valuation.baseline_score)
        return sorted(entries, key=lambda entry: -entry.predicted_gain), valuation

    async def _screen_sellers(self, leader_count: int) -> Screening:
        block_indices = range(len(self._selection.snapshot.blocks))
        parts = await self._run_jobs(
            quote_jobs.compute_features, block_indices, max_job_size=_MAX_BLOCKS_PER_JOB
        )
        screening = Screening(SellerFeatures.select_sellers(parts, self._selection.available_ids))
        for seller_ids in screening.iterate_rounds(leader_count):
            gains = await self._run_jobs(quote_jobs.screen_sellers, seller_ids)
            screening.gains.update(zip(seller_ids, gains, strict=True))
        stored_ids = screening.select_stored_sellers(leader_count)
        gains = await self._run_jobs(quote_jobs.screen_stored_tables, stored_ids)
        screening.ranked_gains.update(zip(stored_ids, gains, strict=True))
        return screening

    async def _run_jobs(
        self,
        function: Callable[..., list[ResultT] | MissingProfiles],
        items: Sequence[str] | range,
        *arguments: object,
        max_job_size: int = _MAX_SELLERS_PER_JOB,
    ) -> list[ResultT]:
        """Divide seller IDs or block indices among the slots. Only many yield to quotes."""
        task, task_file, snapshot = self._cached.task, self._cached.file, self._selection.snapshot
        job_size = min(max(math.ceil(len(items) / self._slot_count), 1), max_job_size)

        async def run_job(start: int) -> list[ResultT]:
            job_items = items[start : start + job_size]
            submit_job = partial(
                self._workers.run_for_buyer,
                task.buyer_id,
                os.fspath(task_file),
                function,
                snapshot.files,
                task_file,
                job_items,
                *arguments,
                validation_row_count=task.validation_row_count,
                is_bulk=len(items) > MAX_EXHAUSTIVE_COUNT,
                wait=self._wait,
            )
            seller_ids = [item for item in job_items if isinstance(item, str)]
            async with self._slots:
                return await snapshot.run_with_profiles(seller_ids, submit_job)

        batches = await gather_or_cancel(map(run_job, range(0, len(items), job_size)))
        return [result for results in batches for result in results]

    def _describe_valuation(
        self, seller_id: str, valuation: Valuation, distance: float
    ) -> RankedSeller:
        delivered_score = add_gain(valuation.baseline_score, valuation.deliverable_gain)
        return RankedSeller(
            seller_id=seller_id,
            commitment_id=self._selection.get_commitment_id(seller_id),
            distance=distance,
            predicted_gain=valuation.predicted_gain,
            gain_interval=valuation.gain_interval,
            priced_gain=valuation.priced_gain,
            price_cents=valuation.price_cents,
            list_price_cents=valuation.list_price_cents,
            offered_gain=valuation.offered_gain,
            offered_interval=valuation.offered_interval,
            delivered_score=delivered_score if valuation.lines else None,
        )

    def _list_approximations(
        self, screening: Screening, exact_entries: Sequence[RankedSeller], baseline_score: float
    ) -> list[RankedSeller]:
        """Describe the other sellers. No approximation may rank above an exact entry."""
        exact_ids = {entry.seller_id for entry in exact_entries}
        max_gain = min(entry.predicted_gain for entry in exact_entries)
        seller_ids, values, *_ = screening.features
        gains = screening.approximate_gains()
        order = np.argsort(-gains[:, 0], kind="stable")
        gains[:, :2] = np.minimum(gains[:, :2], max_gain)
        gains = gains.clip(*round_interval(baseline_score, -math.inf, math.inf))
        columns = round_figures(np.column_stack([values[:, DISTANCE], gains])[order]).T.tolist()
        return [
            RankedSeller(
                seller_id=seller_id,
                commitment_id=self._selection.get_commitment_id(seller_id),
                distance=distance,
                predicted_gain=gain,
                gain_interval=(lower, upper),
                priced_gain=None,
                price_cents=None,
                list_price_cents=None,
                is_approximate=True,
            )
            for index, distance, gain, lower, upper in zip(order.tolist(), *columns, strict=True)
            if (seller_id := seller_ids[index]) not in exact_ids
        ]
