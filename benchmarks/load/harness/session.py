"""One task's requests through the SDK, each timed, checked and recorded."""

import asyncio
import time
from collections.abc import Iterator
from contextlib import contextmanager

from benchmarks.load.harness import checks
from benchmarks.load.harness.records import (
    CORRECT_REFUSAL,
    Purchase,
    Record,
    Request,
    TaskShape,
    append_record,
)
from benchmarks.load.harness.setup import Host
from benchmarks.load.harness.traffic import QuoteRequest
from benchmarks.load.markets.tasks import TaskVersion
from lattice_exchange import Client, LatticeError
from lattice_exchange.client import Quote
from lattice_exchange.protocol.api_payments import Payment
from lattice_exchange.protocol.api_quotes import Task

_MAX_MESSAGE_LENGTH = 200


class Session:
    """A failed request is recorded as a miss, and raises nothing.

    Attributes:
        task: Set by a successful upload.
        offer: The latest quote that sells something, with its request.
        payment: Set once a purchase is settled.
        is_delivered: Whether that payment's model is ready.
    """

    def __init__(
        self,
        host: Host,
        client: Client,
        version: TaskVersion,
        *,
        run_index: int,
        phase: str,
        index: int,
    ) -> None:
        self._host, self.client, self._version = host, client, version
        self._run_index, self._phase, self._index = run_index, phase, index
        row_counts = len(version.train.labels), len(version.validation.labels)
        self._shape = TaskShape(version.model.kind, version.change, *row_counts)
        self._free_score: float | None = None
        self.task: Task | None = None
        self.offer: tuple[Quote, QuoteRequest] | None = None
        self.payment: Payment | None = None
        self.is_delivered = False

    async def request_first_answer(self, search: QuoteRequest, scheduled_at: float) -> None:
        """Upload the task, rank the market and search it, each after the previous answer."""
        with self._record_request("first_answer", scheduled_at) as record:
            steps = [await self.upload_task()]
            if self.task:
                steps += [
                    await self.rank_sellers(),
                    await self.request_quote(search, "first_search"),
                ]
            record.outcome = next((x.outcome for x in steps if x.is_miss), record.outcome)

    async def upload_task(self) -> Request:
        """Create the task, and release its rows."""
        arguments, self._version = self._version.get_arguments(), None
        with self._record_request("upload") as record:
            self.task = await asyncio.to_thread(
                self.client.create_task, **arguments, schema_version=self._host.schema_version
            )
            record.violations = checks.check_task(self.task, arguments)
        return record

    async def rank_sellers(self) -> Request:
        """Rank the whole market."""
        with self._record_request("ranking") as record:
            ranking = await asyncio.to_thread(self.client.rank_sellers, self._require_task())
            record.violations = checks.check_ranking(ranking, self.task, self._host.seller_ids)
            self._free_score = ranking.free_score
        return record

    async def request_quote(
        self, request: QuoteRequest, kind: str | None = None, scheduled_at: float | None = None
    ) -> Request:
        """Request one quote, and record it as `kind`, by default the request's."""
        host = self._host
        with self._record_request(kind or request.kind, scheduled_at) as record:
            record.seller_count = request.max_seller_count or len(request.seller_ids)
            if request.target_margin and self._free_score is None:
                raise _NotSentError
            arguments = request.get_arguments(self._free_score)
            try:
                quote = await self.client.request_quote_async(self._require_task(), **arguments)
            except LatticeError as error:
                are_all_faulty = set(request.seller_ids or [None]) <= set(host.faulty_seller_ids)
                if error.code != "seller_unavailable" or not are_all_faulty:
                    raise
                record.outcome = CORRECT_REFUSAL
                return record
            record.violations = checks.check_quote(
                quote, self.task, arguments, host.offline_seller_ids
            )
            record.commitments = [(line.seller_id, line.commitment_id) for line in quote.lines]
            self._free_score = self._free_score or quote.free_score
            self.offer = (quote, request) if quote.lines else self.offer
        return record

    async def pay_offer(self) -> None:
        """Pay for `offer`, if there is one, and wait for the payment's final state."""
        if self.offer is None:
            return
        quote = self.offer[0]
        purchase = Purchase(self._run_index, quote.buyer_id, quote.quote_id, quote.price_cents)
        is_healthy = {x.seller_id for x in quote.lines}.isdisjoint(self._host.faulty_seller_ids)
        with self._record_request("payment" if is_healthy else "slow_seller_payment") as record:
            try:
                payment = await asyncio.to_thread(self.client.settle_quote, quote)
                purchase.payment_id, purchase.status = payment.payment_id, payment.status
            finally:
                self._append_record(purchase)
            record.violations = checks.check_payment(payment, quote)
            if payment.status == "settled":
                self.payment = payment
            else:
                record.outcome = f"voided_{payment.void_reason}"

    async def wait_for_delivery(self) -> None:
        """Wait for the model of `payment`, if there is one."""
        if self.payment is None:
            return
        with self._record_request("delivery") as record:
            delivery = await asyncio.to_thread(self.client.wait_for_delivery, self.payment)
            record.violations = checks.check_delivery(delivery, self.payment)
            self.is_delivered = delivery.status == "delivered"
            record.outcome = record.outcome if self.is_delivered else "delivery_failed"

    async def delete_task(self) -> None:
        """Delete the task, if the release can."""
        if self.task and hasattr(self.client, "delete_task"):
            with self._record_request("deletion"):
                await asyncio.to_thread(self.client.delete_task, self.task)

    def _require_task(self) -> Task:
        if self.task is None:
            raise _NotSentError
        return self.task

    @contextmanager
    def _record_request(self, kind: str, scheduled_at: float | None = None) -> Iterator[Request]:
        now = time.time()
        scheduled_at = scheduled_at or now
        identity = self._run_index, self._phase, kind, self._index, self._shape
        record = Request(*identity, scheduled_at, round(now - scheduled_at, 4))
        try:
            yield record
        except LatticeError as error:
            record.outcome, record.message = str(error.code), str(error)[:_MAX_MESSAGE_LENGTH]
        except _NotSentError:
            record.outcome = "not_sent"
        except BaseException:
            record.outcome = "unfinished"
            raise
        finally:
            record.finished_at = time.time()
            self._append_record(record)

    def _append_record(self, record: Record) -> None:
        append_record(self._host.results_directory, self._host.name, record)


class _NotSentError(Exception):
    """The request needs the answer to an earlier one, which was a miss."""
