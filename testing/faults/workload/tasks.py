"""The buyers' tasks, which they keep replacing, and the requests for each."""

import asyncio
import itertools
from collections import Counter, defaultdict

from lattice_exchange import LatticeError, ModelSpec
from lattice_exchange.datasets.reader import read_table
from lattice_exchange.protocol.api_quotes import QuoteRequest, Task
from testing.clusters import shift_training_set
from testing.faults.checker.access import SUSPENSION_CODES, TRANSIENT_CODES
from testing.faults.checker.quotes import decode_quote
from testing.faults.history import Call
from testing.faults.recorder import retry_call
from testing.faults.workload.context import TrafficContext

SELLERS_PER_MIX_REQUEST = 4


class TaskSupply:
    """Each buyer has one current task, with requests that were all quoted before any purchase.

    Attributes:
        requests: Those requests, by buyer ID.
        unpaid_calls: Their payable quotes that have not been handed out, by buyer ID.
    """

    def __init__(self, context: TrafficContext) -> None:
        self.requests: dict[str, list[QuoteRequest]] = {}
        self.unpaid_calls: dict[str, list[Call]] = defaultdict(list)
        self._context = context
        self._models = itertools.cycle(context.options.models)
        self._task_counts: Counter[str] = Counter()
        self._renewing_ids: set[str] = set()

    def pop_unpaid_call(self, buyer_id: str) -> Call | None:
        """Return one of `unpaid_calls`. After the last, replace the buyer's task."""
        calls = self.unpaid_calls[buyer_id]
        if len(calls) <= 1 and buyer_id not in self._renewing_ids:
            self._renewing_ids.add(buyer_id)
            self._context.start_task(self._try_to_replace_task(buyer_id))
        return calls.pop() if calls else None

    async def replace_task(self, buyer_id: str) -> None:
        """Create the buyer's next task, and quote each of its requests."""
        task = await self.create_task(buyer_id, next(self._models))
        self.requests[buyer_id] = self._draw_requests(task)
        for request in self.requests[buyer_id]:
            call = await retry_call(self._context.recorder.request_quote, buyer_id, request)
            if is_payable(call):
                self.unpaid_calls[buyer_id].append(call)

    async def create_task(self, buyer_id: str, model: ModelSpec) -> Task:
        """Create and record a task whose training set no other task has."""
        self._task_counts[buyer_id] += 1
        task_number = self._task_counts[buyer_id]
        task = await asyncio.to_thread(self._upload_task, buyer_id, model, task_number)
        self._context.history.tasks.append(task)
        return task

    async def _try_to_replace_task(self, buyer_id: str) -> None:
        try:
            await self.replace_task(buyer_id)
        except LatticeError as error:
            if error.code not in (*SUSPENSION_CODES, *TRANSIENT_CODES):
                raise
        self._renewing_ids.remove(buyer_id)

    def _upload_task(self, buyer_id: str, model: ModelSpec, task_number: int) -> Task:
        cluster = self._context.cluster
        # `np.load` is not thread-safe in every Python 3.11.
        table = read_table(cluster.market.get_buyer_path(buyer_id, "train"))
        features, labels = shift_training_set(table.features, task_number), table.labels
        validation_file = cluster.market.get_buyer_path(buyer_id, "validation")
        with cluster.create_client(buyer_id) as client:
            return client.create_task(
                train=(features, labels),
                validation=validation_file,
                model=model,
            )

    def _draw_requests(self, task: Task) -> list[QuoteRequest]:
        """Return a request for each honest seller, some named mixes and a search, in any order."""
        generator, seller_ids = self._context.random, self._context.roles.honest_seller_ids
        requests = [QuoteRequest(task.task_id, [seller_id]) for seller_id in seller_ids]
        requests += [
            QuoteRequest(
                task.task_id,
                generator.sample(seller_ids, generator.choice((2, 3))),
                require_all=index == 0,
            )
            for index in range(1 + len(seller_ids) // SELLERS_PER_MIX_REQUEST)
        ]
        requests.append(QuoteRequest(task.task_id, seller_ids, max_seller_count=2))
        return generator.sample(requests, len(requests))


def is_payable(call: Call) -> bool:
    """Return whether `call` received a quote that sells something."""
    return call.quote is not None and bool(decode_quote(call).lines)
