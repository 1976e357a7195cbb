"""The buyers' traffic: quotes, valuation jobs, payments and downloads."""

import asyncio
import itertools
from collections.abc import Coroutine

from lattice_exchange.protocol.api_payments import Payment
from lattice_exchange.protocol.api_quotes import QuoteRequest
from lattice_exchange.protocol.signatures import SignedDocument
from testing.faults.checker.quotes import decode_quote
from testing.faults.history import Call
from testing.faults.recorder import retry_call
from testing.faults.workload.context import (
    LOGISTIC_MODEL,
    POOR_BUYER_SHARE,
    REUSED_KEY_SHARE,
    SAME_KEY_RACE_SHARE,
    TrafficContext,
)
from testing.faults.workload.sellers import SellerCommands, iterate_replacements
from testing.faults.workload.tasks import TaskSupply, is_payable

QUOTES_PER_REISSUE = 6
WAIT_SECONDS = 3
POLL_INTERVAL_SECONDS = 1.0
MIX_INTERVAL_SECONDS = 0.5
READ_BACK_SHARE = 0.2
# Shares of the purchases.
NEW_KEY_RACE_SHARE = 0.15
ABANDONED_SHARE = 0.1
DELAYED_SHARE = 0.1
NEW_QUOTE_SHARE = 0.5


class BuyerTraffic:
    """Each buyer draws from the requests of its current task."""

    def __init__(self, context: TrafficContext) -> None:
        self._context = context
        self._recorder, self._random, self._roles = context.recorder, context.random, context.roles
        self._tasks = TaskSupply(context)
        self._requests = self._tasks.requests
        self._quotes_of_revoked_parties: list[SignedDocument] = []

    async def prepare_requests(self) -> int:
        """Create the tasks, quote each request once, and return the median price in cents."""
        await asyncio.gather(*map(self._tasks.replace_task, self._roles.buyer_ids))
        task = await self._tasks.create_task(self._roles.mix_buyer_id, LOGISTIC_MODEL)
        mix = [*self._roles.reissuing_seller_ids, self._roles.steady_seller_ids[0]]
        self._requests[task.buyer_id] = [QuoteRequest(task.task_id, mix, require_all=True)]
        calls = list(itertools.chain(*self._tasks.unpaid_calls.values()))
        revoked_ids = {*self._roles.revoked_buyer_ids, *self._roles.revoked_seller_ids}
        self._quotes_of_revoked_parties = [
            call.quote
            for call in calls
            if revoked_ids & {call.party_id, *(line.seller_id for line in decode_quote(call).lines)}
        ]
        prices = sorted(decode_quote(call).price_cents for call in calls)
        return max(1, prices[len(prices) // 2])

    def list_loops(self) -> list[Coroutine]:
        """Return the coroutines that send traffic until they are cancelled."""
        context, options = self._context, self._context.options
        return [
            context.repeat_action(self._purchase_model, options.purchase_rate),
            context.repeat_action(self._request_and_read_quote, options.quote_rate),
            context.repeat_action(self._run_valuation_job, options.job_rate),
            self._repeat_mix_purchase(),
            self._reissue_commitments(),
            self._buy_from_cheating_sellers(),
            self._pay_old_quotes(),
        ]

    async def _request_quote(self, buyer_id: str, request: QuoteRequest) -> Call:
        return await retry_call(self._recorder.request_quote, buyer_id, request)

    async def _purchase_model(self) -> None:
        context, roles = self._context, self._roles
        rich_ids = roles.funded_buyer_ids + roles.revoked_buyer_ids
        is_poor = context.is_drawn(POOR_BUYER_SHARE)
        buyer_id = self._random.choice(roles.poor_buyer_ids if is_poor else rich_ids)
        call = self._tasks.pop_unpaid_call(buyer_id)
        if call is None or context.is_drawn(NEW_QUOTE_SHARE):
            request = call.quote_request if call else self._random.choice(self._requests[buyer_id])
            new_call = await self._request_quote(buyer_id, request)
            call = new_call if is_payable(new_call) else call
        if call is None:
            return
        if is_poor and (price_cents := decode_quote(call).price_cents):
            context.typical_price_cents = price_cents
        if context.is_drawn(DELAYED_SHARE):
            await asyncio.sleep(self._random.uniform(0, context.options.reissue_interval_seconds))
        if context.is_drawn(ABANDONED_SHARE):
            await self._recorder.pay_quote(call.quote, context.create_key())
            return
        if payment := await self._pay_with_races(call):
            await self._follow_payment(payment, call.quote)
        if context.is_drawn(NEW_KEY_RACE_SHARE):
            await self._recorder.pay_quote(call.quote, context.create_key())

    async def _repeat_mix_purchase(self) -> None:
        buyer_id = self._roles.mix_buyer_id

        async def purchase_mix() -> None:
            call = await self._recorder.request_quote(buyer_id, *self._requests[buyer_id])
            is_priced = is_payable(call) and decode_quote(call).price_cents > 0
            if is_priced and (payment := await self._pay_with_races(call, renewal_count=0)):
                self._context.start_task(self._follow_payment(payment, call.quote))

        while True:
            await self._context.start_task(purchase_mix())
            await asyncio.sleep(MIX_INTERVAL_SECONDS)

    async def _pay_with_races(self, call: Call, renewal_count: int = 2) -> Payment | None:
        context, keys = self._context, [self._context.create_key()]
        if context.is_drawn(REUSED_KEY_SHARE):
            other_call = await self._recorder.request_quote(call.party_id, call.quote_request)
            if is_payable(other_call):
                context.start_task(self._recorder.pay_quote(other_call.quote, keys[0]))
        keys += keys * context.is_drawn(SAME_KEY_RACE_SHARE)
        keys += [context.create_key()] * context.is_drawn(NEW_KEY_RACE_SHARE)
        attempts = await asyncio.gather(
            *[retry_call(self._recorder.pay_quote, call.quote, key, WAIT_SECONDS) for key in keys]
        )
        if renewal_count and all(attempt.code == "quote_outdated" for attempt in attempts):
            request = self._random.choice(self._requests[call.party_id])
            if is_payable(new_call := await self._request_quote(call.party_id, request)):
                return await self._pay_with_races(new_call, renewal_count - 1)
        return next((attempt.payment for attempt in attempts if attempt.payment), None)

    async def _follow_payment(self, payment: Payment, quote: SignedDocument) -> None:
        """Read a payment until it is final, and then once more. Ends early if it is lost."""
        arguments = (payment.buyer_id, payment.payment_id)
        while payment is not None and payment.status == "held":
            call = await retry_call(self._recorder.get_payment, *arguments, WAIT_SECONDS)
            payment = call.payment
        await self._recorder.get_payment(*arguments)
        is_followed = self._context.is_drawn(self._context.options.download_share)
        if is_followed and payment is not None and payment.status == "settled":
            await self._download_model(payment)
            other_id = self._random.choice(sorted({*self._roles.buyer_ids} - {payment.buyer_id}))
            await self._recorder.access_foreign_purchase(other_id, payment, quote)

    async def _download_model(self, payment: Payment) -> None:
        """Try the download at once, poll the delivery while the load lasts, and download twice."""
        arguments = (payment.buyer_id, payment.payment_id)
        await self._recorder.get_model(*arguments)
        while not self._context.history.load_end_time:
            delivery = (await retry_call(self._recorder.get_delivery, *arguments)).delivery
            if delivery is None or delivery.status in ("delivered", "failed"):
                await asyncio.gather(*[self._recorder.get_model(*arguments) for _ in range(2)])
                return
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def _request_and_read_quote(self) -> None:
        buyer_id = self._random.choice(self._roles.buyer_ids)
        request = self._random.choice(self._requests[buyer_id])
        call = await self._recorder.request_quote(buyer_id, request)
        if call.quote is not None and self._context.is_drawn(READ_BACK_SHARE):
            await self._recorder.get_quote(buyer_id, decode_quote(call).quote_id)

    async def _run_valuation_job(self) -> None:
        """Submit a job twice at once, and poll it while the load lasts."""
        buyer_id = self._random.choice(self._roles.poor_buyer_ids)
        request = self._random.choice(self._requests[buyer_id])
        arguments = (buyer_id, request, self._context.create_key())
        call, _ = await asyncio.gather(
            *[retry_call(self._recorder.submit_job, *arguments) for _ in range(2)]
        )
        while call.job and call.job.status == "pending" and not self._context.history.load_end_time:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            call = await retry_call(self._recorder.get_job, buyer_id, call.job.job_id)

    async def _reissue_commitments(self) -> None:
        for seller_id, commands in iterate_replacements(self._context.cluster, self._roles):
            await self._context.start_task(self._pay_around_reissue(seller_id, commands))
            await asyncio.sleep(self._context.options.reissue_interval_seconds)

    async def _pay_around_reissue(self, seller_id: str, commands: SellerCommands) -> None:
        """Pay quotes one by one during a seller's reissue, and an earlier one after it."""
        context, buyer_id = self._context, self._roles.funded_buyer_ids[0]
        request = QuoteRequest(self._requests[buyer_id][0].task_id, [seller_id])
        calls = [await self._request_quote(buyer_id, request)]

        async def pay_latest_quote() -> None:
            # Each settlement outdates the earlier quotes, and a changing seller may get no new one.
            calls.append(await self._recorder.request_quote(buyer_id, request))
            if call := next(filter(is_payable, reversed(calls)), None):
                await self._recorder.pay_quote(call.quote, context.create_key())

        reissue = asyncio.ensure_future(self._recorder.replace_commitment(seller_id, commands))
        for _ in range(QUOTES_PER_REISSUE - 1):
            if not (await asyncio.wait([reissue], timeout=0.3))[0]:
                context.start_task(pay_latest_quote())
        await reissue
        if is_payable(calls[0]):
            await retry_call(self._recorder.pay_quote, calls[0].quote, context.create_key())

    async def _buy_from_cheating_sellers(self) -> None:
        for seller_id in self._roles.cheating_seller_ids:
            await asyncio.sleep(1.5 * self._context.options.removal_interval_seconds)
            await self._context.start_task(self._buy_from_seller(seller_id))

    async def _buy_from_seller(self, seller_id: str) -> None:
        """Have every funded buyer pay at once, for the seller alone and beside an honest one."""
        mixes = [[seller_id], [seller_id, self._roles.steady_seller_ids[0]]]
        calls = await asyncio.gather(
            *[
                self._request_quote(
                    buyer_id, QuoteRequest(self._requests[buyer_id][0].task_id, mix)
                )
                for buyer_id in self._roles.funded_buyer_ids
                for mix in mixes
            ]
        )
        await asyncio.gather(
            *[
                retry_call(self._recorder.pay_quote, call.quote, self._context.create_key())
                for call in filter(is_payable, calls)
            ]
        )

    async def _pay_old_quotes(self) -> None:
        """Keep paying quotes that were issued before one of their parties was revoked."""
        context = self._context
        await asyncio.sleep(context.options.removal_interval_seconds)
        for quote in itertools.cycle(self._quotes_of_revoked_parties):
            context.start_task(self._recorder.pay_quote(quote, context.create_key()))
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
