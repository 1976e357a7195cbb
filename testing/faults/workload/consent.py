"""Clinics that keep changing their policy, and a buyer that pays directly after each change."""

import asyncio
from collections.abc import Coroutine

from lattice_exchange.protocol.api_quotes import QuoteRequest
from lattice_exchange.protocol.gateway.seller_messages import Policy
from testing.faults.recorder import RETRY_DELAY_SECONDS, retry_call
from testing.faults.workload.buyers import WAIT_SECONDS
from testing.faults.workload.context import LOGISTIC_MODEL, TrafficContext
from testing.faults.workload.operator import AMPLE_DEPOSIT_CENTS, raise_tariff
from testing.faults.workload.tasks import TaskSupply, is_payable

# A payment must obey a policy even if it starts before the exchange has confirmed that policy.
APPROVE = ["approve", "--timeout-seconds", "0"]
# A policy, and the arguments of the `lattice seller` commands that set it and that undo it.
RESTRICTIONS = (
    (
        Policy(approved_buyer_ids=("another-buyer",)),
        [*APPROVE, "--buyer", "another-buyer"],
        [*APPROVE, "--all-buyers"],
    ),
    (
        Policy(approved_purposes=()),
        [*APPROVE, "--purpose", "none"],
        [*APPROVE, "--purpose", "pilot", "--purpose", "training"],
    ),
    (Policy(paused=True), ["pause"], ["resume"]),
)


class ConsentTraffic:
    """One buyer's requests for each seller that has something to sell to it."""

    def __init__(self, context: TrafficContext, buyer_id: str) -> None:
        self._context, self._recorder, self._buyer_id = context, context.recorder, buyer_id
        self._requests: list[QuoteRequest] = []

    async def prepare_requests(self) -> None:
        """Fund the buyer, create its task, and find the sellers with a price."""
        context, buyer_id = self._context, self._buyer_id
        deposit = ("deposit", buyer_id, AMPLE_DEPOSIT_CENTS, context.create_key())
        await retry_call(self._recorder.transfer_funds, *deposit)
        task = await TaskSupply(context).create_task(buyer_id, LOGISTIC_MODEL)
        for seller_id in context.cluster.market.list_seller_ids():
            request = QuoteRequest(task.task_id, [seller_id])
            if is_payable(await retry_call(self._recorder.request_quote, buyer_id, request)):
                self._requests.append(request)

    def list_loops(self) -> list[Coroutine]:
        """Return the coroutines that send traffic until they are cancelled."""
        context = self._context
        return [
            context.repeat_action(self._request_any_quote, context.options.quote_rate),
            raise_tariff(context),
            *map(self._cycle_policies, self._requests),
        ]

    async def _request_any_quote(self) -> None:
        request = self._context.random.choice(self._requests)
        await self._recorder.request_quote(self._buyer_id, request)

    async def _cycle_policies(self, request: QuoteRequest) -> None:
        async def apply_each_restriction() -> None:
            for restriction in RESTRICTIONS:
                await self._pay_under_restriction(request, *restriction)

        while True:
            await self._context.start_task(apply_each_restriction())

    async def _pay_under_restriction(
        self, request: QuoteRequest, policy: Policy, command: list[str], undo_command: list[str]
    ) -> None:
        recorder, (seller_id,) = self._recorder, request.seller_ids
        call = await recorder.request_quote(self._buyer_id, request)
        while not is_payable(call):
            await asyncio.sleep(RETRY_DELAY_SECONDS)
            call = await recorder.request_quote(self._buyer_id, request)
        await recorder.set_policy(seller_id, command, policy)
        call = await retry_call(recorder.pay_quote, call.quote, self._context.create_key())
        while call.payment is not None and call.payment.status == "held":
            arguments = (self._buyer_id, call.payment.payment_id, WAIT_SECONDS)
            call = await retry_call(recorder.get_payment, *arguments)
        await recorder.set_policy(seller_id, undo_command, Policy())
