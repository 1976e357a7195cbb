"""Uploads of tasks that share their chunks, whose deletions race with their payments."""

import asyncio
import random

import numpy as np

from lattice_exchange import LatticeError
from lattice_exchange.datasets.reader import read_table
from lattice_exchange.protocol.api_quotes import QuoteRequest, Task
from lattice_exchange.protocol.chunks import MAX_INLINE_BYTES
from testing.faults.checker.access import SUSPENSION_CODES, TRANSIENT_CODES
from testing.faults.recorder import retry_call
from testing.faults.workload.context import LOGISTIC_MODEL, TrafficContext
from testing.faults.workload.tasks import is_payable

# Two consecutive tasks have the same training rows, and so share a chunk.
TASKS_PER_TRAINING_SET = 2
MAX_RACE_DELAY_SECONDS = 0.1
POLL_INTERVAL_SECONDS = 0.25


class DeletionTraffic:
    """Creates a task while the previous one is being deleted."""

    def __init__(self, context: TrafficContext) -> None:
        self._context = context
        self._buyer_id = context.roles.funded_buyer_ids[0]
        self._random = random.Random(context.options.seed)
        self._task_count = 0

    async def replace_tasks(self) -> None:
        """Run until cancelled."""
        while True:
            if task := await self._context.start_task(self._create_task()):
                self._context.start_task(self._pay_and_delete(task))
            await asyncio.sleep(self._context.options.deletion_interval_seconds)

    async def _create_task(self) -> Task | None:
        self._task_count += 1
        try:
            task = await asyncio.to_thread(self._upload_task, self._task_count)
        except LatticeError as error:
            if error.code not in (*SUSPENSION_CODES, *TRANSIENT_CODES):
                raise
            return None
        self._context.history.tasks.append(task)
        return task

    def _upload_task(self, task_number: int) -> Task:
        cluster, buyer_id = self._context.cluster, self._buyer_id
        # `np.load` is not thread-safe in every Python 3.11.
        table = read_table(cluster.market.get_buyer_path(buyer_id, "train"))
        features, labels = table.features, table.labels
        indices = np.arange(MAX_INLINE_BYTES // (4 * features.shape[1]) + 1) % len(labels)
        generator = np.random.default_rng(task_number // TASKS_PER_TRAINING_SET)
        with cluster.create_client(buyer_id) as client:
            return client.create_task(
                train=(generator.normal(features[indices], 0.1), labels[indices]),
                validation=cluster.market.get_buyer_path(buyer_id, "validation"),
                model=LOGISTIC_MODEL,
                name=f"deleted-{task_number}",
            )

    async def _pay_and_delete(self, task: Task) -> None:
        context, recorder, buyer_id = self._context, self._context.recorder, self._buyer_id
        request = QuoteRequest(task.task_id, [self._random.choice(context.roles.steady_seller_ids)])
        quote_call = await retry_call(recorder.request_quote, buyer_id, request)

        async def pay_quote() -> None:
            await asyncio.sleep(self._random.uniform(0, MAX_RACE_DELAY_SECONDS))
            if is_payable(quote_call):
                await retry_call(recorder.pay_quote, quote_call.quote, context.create_key())

        payment = context.start_task(pay_quote())
        await asyncio.sleep(self._random.uniform(0, 2 * MAX_RACE_DELAY_SECONDS))
        while (await recorder.delete_task(buyer_id, task.task_id)).outcome != "success":
            if context.history.load_end_time:
                break
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
        await payment
        await asyncio.gather(
            recorder.request_quote(buyer_id, request),
            recorder.delete_task(buyer_id, task.task_id),
            pay_quote(),
        )
