"""Quotes whose gains come from simulated training. The fast estimate sets their mix and price."""

import os
from collections.abc import Awaitable, Callable, MutableMapping
from contextlib import AbstractAsyncContextManager
from dataclasses import dataclass, replace
from functools import partial
from typing import TypeVar, TypeVarTuple

from lattice_exchange.exchange.background import run_in_background, run_periodically
from lattice_exchange.exchange.market.evidence import EvidenceStore
from lattice_exchange.exchange.market.mixture_store import MixtureStore
from lattice_exchange.exchange.quotes import simulation_jobs
from lattice_exchange.exchange.quotes.quote_service import QuoteDraft, QuoteService
from lattice_exchange.exchange.quotes.simulation_inputs import SimulationInputs
from lattice_exchange.exchange.tasks.file_cache import FileCache
from lattice_exchange.exchange.tasks.task_service import CachedTask
from lattice_exchange.exchange.workers.cache_files import CacheDirectory, CacheFile
from lattice_exchange.exchange.workers.progress_file import read_progress
from lattice_exchange.protocol.api_quotes import QuoteRequest
from lattice_exchange.protocol.signatures import SignedDocument
from lattice_exchange.valuation.types import Valuation

ArgumentsT = TypeVarTuple("ArgumentsT")
ResultT = TypeVar("ResultT")

_PROGRESS_INTERVAL_SECONDS = 1.0
# A task of 768 features and 10,000 training rows takes 90 MB.
_MAX_TASK_ROWS_BYTES = 4 * 2**30


@dataclass
class SimulatedQuoteService:
    """Runs simulations at idle priority, outside the workers of fast quotes."""

    quotes: QuoteService
    evidence: EvidenceStore
    mixtures: MixtureStore
    cache_directory: CacheDirectory

    def __post_init__(self) -> None:
        self._inputs = SimulationInputs(self.evidence, self.mixtures, self.cache_directory)
        # The rows go with the prepared task, whose path is their key, and so with its deletion.
        self._rows_files: MutableMapping[str, CacheFile] = FileCache(
            _MAX_TASK_ROWS_BYTES, lambda file: file, 0, lambda path, _: not os.path.exists(path)
        )

    def acquire_slot(self, buyer_id: str) -> AbstractAsyncContextManager[None]:
        """Wait until this node can start a simulation for `buyer_id`."""
        return self.quotes.workers.idle_priority_slots.acquire_slot(buyer_id)

    async def create_quote(
        self,
        buyer_id: str,
        request: QuoteRequest,
        report_progress: Callable[[float], Awaitable[None]],
        *,
        is_exact_mix: bool = False,
    ) -> SignedDocument:
        """Return the signed quote once it is stored. Call it within `acquire_slot`.

        Commitments, credits and consent are read at the start, after the wait for a slot. The
        quote's lifetime starts at the end.
        """
        progress_file = self.cache_directory.allocate_file("progress")

        async def forward_progress() -> None:
            await report_progress(read_progress(progress_file))

        draft = await self.quotes.draft_quote(buyer_id, request, is_exact_mix=is_exact_mix)
        async with run_in_background(
            run_periodically(forward_progress, _PROGRESS_INTERVAL_SECONDS)
        ):
            valuation = await self._simulate_draft(draft, progress_file)
        cached = await self.quotes.tasks.load_task(
            buyer_id, request.task_id
        )  # It may have expired.
        return await self.quotes.issue_quote(replace(draft, cached=cached, valuation=valuation))

    async def close(self) -> None:
        """Cancel the unfinished reads."""
        await self._inputs.close()

    async def _simulate_draft(self, draft: QuoteDraft, progress_file: CacheFile) -> Valuation:
        task, snapshot = draft.cached.task, draft.selection.snapshot
        seller_ids = draft.selection.available_ids
        if draft.request.is_search:
            seller_ids = tuple(line.seller_id for line in draft.valuation.lines)
        release_files = await self._inputs.load_releases(seller_ids, snapshot)
        rows_file = await self._get_rows_file(draft.cached)
        run_job = partial(
            self._run_job,
            draft.cached,
            simulation_jobs.simulate_valuation,
            snapshot.files,
            draft.cached.file,
            rows_file,
            task.model,
            release_files,
            draft.valuation,
            progress_file,
        )
        return await snapshot.run_with_profiles(seller_ids, run_job)

    async def _get_rows_file(self, cached: CachedTask) -> CacheFile:
        """Concurrent first simulations each write one, so that none depends on another's job."""
        key = os.fspath(cached.file)
        if (file := self._rows_files.get(key)) is None or not file.exists():
            upload = await self.quotes.tasks.load_upload(cached.task)
            file = self.cache_directory.allocate_file("simulation")
            await self._run_job(cached, simulation_jobs.write_task_rows, upload, file)
            self._rows_files[key] = file
        return file

    async def _run_job(
        self,
        cached: CachedTask,
        function: Callable[[*ArgumentsT], ResultT],
        *arguments: *ArgumentsT,
    ) -> ResultT:
        return await self.quotes.workers.run_at_idle_priority(
            cached.task.buyer_id,
            os.fspath(cached.file),
            function,
            *arguments,
            validation_row_count=cached.task.validation_row_count,
        )
