"""Shortens the valuation of a large named mix by evaluating its sellers on idle workers first.

The jobs only fill the node's result cache, so they change no figure of the quote.
"""

import os
from functools import partial

from lattice_exchange.exchange.background import gather_or_cancel
from lattice_exchange.exchange.quotes import quote_jobs
from lattice_exchange.exchange.quotes.seller_selection import SellerSelection
from lattice_exchange.exchange.tasks.task_service import CachedTask
from lattice_exchange.exchange.workers.worker_pool import WorkerPool

# A new seller takes about 15 ms at 768 features, and 5 at 64 (journal/quote-cost.md).
_MIN_SELLER_COUNT, _MIN_FEATURE_COUNT = 12, 256
_MIN_SELLERS_PER_JOB, _MAX_JOB_COUNT = 4, 6


async def prepare_mix(
    workers: WorkerPool, cached: CachedTask, selection: SellerSelection, feature_count: int
) -> None:
    """Divide the available sellers among some idle workers, or do nothing if that saves little."""
    task, seller_ids, snapshot = cached.task, selection.available_ids, selection.snapshot
    # One worker stays idle for the next request.
    idle_count = workers.count_idle_workers(task.validation_row_count) - 1
    job_count = min(len(seller_ids) // _MIN_SELLERS_PER_JOB, idle_count, _MAX_JOB_COUNT)
    if len(seller_ids) < _MIN_SELLER_COUNT or feature_count < _MIN_FEATURE_COUNT or job_count < 2:
        return

    async def run_job(index: int) -> None:
        # The sellers that are named most often are cached, and may have adjacent IDs.
        job_ids = seller_ids[index::job_count]
        submit_job = partial(
            workers.run_for_buyer,
            task.buyer_id,
            os.fspath(cached.file),
            quote_jobs.prepare_sellers,
            snapshot.files,
            cached.file,
            job_ids,
        )
        await snapshot.run_with_profiles(job_ids, submit_job)

    await gather_or_cancel(map(run_job, range(job_count)))
