"""Sampled tasks on the idle market: the CPU time of each kind of request, and the captured gain.

All tasks make one kind of request at the same time, and the market is idle between the kinds. So
the hosts' samples attribute CPU time to a kind without the product's help.
"""

import asyncio
import multiprocessing
from collections.abc import Awaitable, Callable, Sequence
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import replace
from functools import partial

import numpy as np

from benchmarks.load.harness.records import CapturedGain, append_record
from benchmarks.load.harness.session import Session
from benchmarks.load.harness.setup import Host, get_core_count
from benchmarks.load.harness.traffic import QuoteRequest, RequestGenerator, get_sample_series_index
from benchmarks.load.harness.workloads import FIRST_SEARCH_SELLER_COUNT
from benchmarks.load.markets import reference_scores
from benchmarks.load.markets.tasks import iterate_tasks

IDLE_SECONDS = 3.0
# The report takes the idle servers' CPU rate from this time, before the first pause.
BASELINE_SECONDS = 8.0
# Large enough for any offer, so that the captured gain is not limited by the tariff.
_FIRST_SEARCH = QuoteRequest("budget", None, FIRST_SEARCH_SELLER_COUNT, budget_cents=1_000_000)
# Cheap kinds are repeated, because the idle servers' CPU time varies.
_REPETITION_COUNTS = {"mix": 10, "search": 3}
_MAX_TRAINING_PROCESS_COUNT = 8


async def run_sample(
    host: Host, run_index: int, task_count: int, *, has_only_first_answers: bool
) -> list[Session]:
    """Make each kind of request for one new task of each of the host's first buyers."""
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(task_count))

    def create_session(buyer_index: int) -> Session:
        version = next(iterate_tasks(host.market, buyer_index, get_sample_series_index(run_index)))
        client = host.create_buyer_client(buyer_index)
        return Session(
            host, client, version, run_index=run_index, phase="sample", index=buyer_index
        )

    buyer_indices = host.list_buyer_indices()[:task_count]
    sessions = await asyncio.gather(*(asyncio.to_thread(create_session, x) for x in buyer_indices))

    async def run_step(step: Callable[[Session], Awaitable[object]]) -> None:
        await asyncio.sleep(IDLE_SECONDS)
        await asyncio.gather(*map(step, sessions))

    async def buy_offer(session: Session) -> None:
        await session.pay_offer()
        if session.offer and not session.payment:  # A seller's change is not a lack of value.
            await session.request_quote(_FIRST_SEARCH, "renewal")
            await session.pay_offer()
        await session.wait_for_delivery()

    async def request_quotes(kind: str, session: Session) -> None:
        workload = replace(host.workload, quote_shares={kind: 1.0})
        random = np.random.default_rng([run_index, sessions.index(session), *kind.encode()])
        generator = RequestGenerator(workload, host.seller_ids, random)
        for request in generator.draw_requests(_REPETITION_COUNTS.get(kind, 1)):
            await session.request_quote(request)

    await asyncio.sleep(BASELINE_SECONDS)
    await run_step(Session.upload_task)
    await run_step(Session.rank_sellers)
    await run_step(lambda session: session.request_quote(_FIRST_SEARCH, "first_search"))
    if not has_only_first_answers:
        await run_step(buy_offer)
        for kind in host.workload.quote_shares:
            await run_step(partial(request_quotes, kind))
    await asyncio.sleep(IDLE_SECONDS)
    return sessions


def record_captured_gains(host: Host, run_index: int, sessions: Sequence[Session]) -> None:
    """Score each delivered model on its buyer's test rows, beside the free and pooled models."""
    estimators = [x.client.fetch_estimator(x.payment) if x.is_delivered else None for x in sessions]
    score_task = partial(
        _score_task, host, run_index, reference_scores.draw_pooled_rows(host.market)
    )
    process_count = min(get_core_count(), _MAX_TRAINING_PROCESS_COUNT)
    with ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn")) as executor:
        for record in executor.map(score_task, host.list_buyer_indices(), estimators):
            append_record(host.results_directory, host.name, record)


def _score_task(
    host: Host, run_index: int, pooled_rows: tuple, buyer_index: int, estimator
) -> CapturedGain:
    market = host.market
    task = next(iterate_tasks(host.market, buyer_index, get_sample_series_index(run_index)))
    free, pooled = reference_scores.measure_reference_scores(market, buyer_index, task, pooled_rows)
    delivered = estimator and reference_scores.score_estimator(
        estimator.predict_proba,
        estimator.classes_.astype(int),
        market.draw_test_rows(buyer_index),
        task,
    )
    return CapturedGain(run_index, task.model.kind, free, delivered, pooled)
