"""Turns a settled payment into a model, and releases the sellers' credits.

The model from stored evidence can always be built, so delivery does not depend on any seller. Where
the purchase has a training job, the buyer gets whichever model scores higher on its task. If the
build fails repeatedly, outages excepted, the whole payment is refunded.
"""

import asyncio

import structlog

from lattice_exchange.exchange.evidence import PilotEntry
from lattice_exchange.exchange.keyed_tasks import KeyedTasks
from lattice_exchange.exchange.node_context import NodeContext
from lattice_exchange.exchange.settlement.model_selection import select_model
from lattice_exchange.exchange.settlement.purchases import (
    DeliveryResult,
    Purchase,
    PurchasedModel,
    PurchaseStore,
)
from lattice_exchange.exchange.training.runner import PilotJob, PilotRunner, build_candidate
from lattice_exchange.ledger.types import Payment, PaymentStatus
from lattice_exchange.models import export
from lattice_exchange.models.network import split_layers
from lattice_exchange.models.private_training import get_input_scale
from lattice_exchange.protocol.api_payments import Delivery, DeliveryStatus
from lattice_exchange.protocol.api_quotes import Quote
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.base import StoreError
from lattice_exchange.valuation.pilot_planning import get_pilot_width, plan_training_job
from lattice_exchange.valuation.pilots import decode_parameters
from lattice_exchange.valuation.types import Tariff

# A job spends privacy that the sellers never get back, so it must have this many points to gain.
_MIN_JOB_HEADROOM = 0.5
_MAX_SCORED_JOB_COUNT = 8
_LEASE_SECONDS = 4.0
_FAILURE_BACKOFF_SECONDS = 15.0
_OUTAGE_CODES = (ErrorCode.UNAVAILABLE, ErrorCode.OUTCOME_UNKNOWN, ErrorCode.RATE_LIMITED)

_logger = structlog.get_logger()


class DeliveryService:
    """Plans training jobs, delivers models and reports on both."""

    def __init__(self, node: NodeContext, runner: PilotRunner) -> None:
        self._node = node
        self._runner = runner
        self._purchases = PurchaseStore(node.store)
        self._deliveries: KeyedTasks[None] = KeyedTasks("delivery")
        self._job_slots = asyncio.Semaphore(node.config.market.max_concurrent_pilots)
        self._build_slots = asyncio.Semaphore(4 * node.config.worker_count)

    async def plan_job(self, payment_id: str, quote: Quote) -> PilotJob | None:
        """Return a training job for `quote`, or None if it is unaffordable or would add nothing."""
        if quote.predicted_gain - quote.deliverable_gain < _MIN_JOB_HEADROOM:
            return None
        node, schema = self._node, self._node.schemas.get_schema()
        hidden_units, finished_jobs = await self._list_finished_jobs(quote)
        if any(len(job.commitment_ids) == len(quote.lines) for job in finished_jobs):
            return None  # Budgets only shrink, so a second job on this mix would be no better.
        plan = await asyncio.to_thread(
            plan_training_job,
            payment_id,
            [build_candidate(node, x.seller_id, x.commitment_id, "training") for x in quote.lines],
            dimension=schema.dimension,
            class_count=schema.class_count,
            hidden_units=hidden_units,
            weights=[line.weight for line in quote.lines],
        )
        return None if plan is None else PilotJob("training_job", plan, quote.buyer_id)

    async def reserve_budgets(self, purchase: Purchase) -> None:
        """Have the sellers set aside the privacy cost of the purchase's job, if it has one."""
        if purchase.job is not None:
            await self._runner.reserve_budgets(purchase.job)

    async def cancel_job(self, purchase: Purchase) -> None:
        """Release the sellers from the job of a purchase whose payment was voided."""
        if purchase.job is not None:
            await self._runner.cancel_job(purchase.job)

    def start_delivery(self, payment: Payment) -> None:
        """Deliver the settled `payment` in the background, unless this node already does."""
        self._deliveries.start_task(payment.payment_id, self._deliver_model, payment)

    async def get_delivery(self, payment: Payment) -> Delivery:
        """Return the progress of delivery. It is final once the ledger has released the funds."""
        purchase = await self._purchases.get_purchase(_require_not_voided(payment).payment_id)
        quote, job = purchase.decode_quote(), purchase.job
        result = purchase.result if payment.is_released else None
        round_count = completed_round_count = 0 if job is None else job.plan.round_count
        if job is not None and self._node.evidence.get_pilot_entry(job.plan.pilot_id) is None:
            completed_round_count = await self._runner.count_completed_rounds(job)
        return Delivery(
            payment_id=payment.payment_id,
            status=_get_delivery_status(payment, purchase),
            predicted_gain=quote.predicted_gain,
            deliverable_gain=quote.deliverable_gain,
            priced_gain=quote.priced_gain,
            realized_gain=None if result is None else result.realized_gain,
            model_source=None if result is None else result.model_source,
            refunded_cents=payment.refunded_cents,
            completed_round_count=round_count if result else completed_round_count,
            round_count=round_count,
        )

    async def export_model(self, payment: Payment) -> bytes:
        """Return the delivered model in the format of `models.export`."""
        model = await self._purchases.get_model(_require_not_voided(payment).payment_id)
        if model is None:
            is_failed = (await self._purchases.get_purchase(payment.payment_id)).is_failed
            cause = "could not be built and is refunded" if is_failed else "is not delivered yet"
            raise LatticeError(ErrorCode.NOT_FOUND, f"the model of {payment.payment_id} {cause}")
        schema = await self._node.schemas.wait_for_schema()

        def encode_model() -> bytes:
            layers = export.fold_transform(
                split_layers(decode_parameters(model.parameters), model.architecture),
                schema.transform.mean,
                get_input_scale(schema.dimension) * schema.transform.projection,
            )
            return export.encode_model(export.ExportedModel(schema.class_names, tuple(layers)))

        return await asyncio.to_thread(encode_model)

    async def close(self) -> None:
        """Stop delivering, which another node resumes."""
        await self._deliveries.close()

    async def _deliver_model(self, payment: Payment) -> None:
        purchase = await self._purchases.get_purchase(payment.payment_id)
        if purchase.job is not None:
            async with self._job_slots:
                await self._runner.run_job(purchase.job)
        # The lease is taken only when a worker is about to be free, so that another node can take
        # over part of a backlog without repeating any of it.
        try:
            async with self._build_slots:
                await self._node.leases.run_exclusively(
                    f"delivery/{payment.payment_id}",
                    lambda _: self._complete_purchase(payment),
                    _LEASE_SECONDS,
                )
        except LatticeError as error:
            if not isinstance(error, StoreError):
                # The sweep restarts a delivery once it ends, and a worker may keep failing on it.
                await asyncio.sleep(_FAILURE_BACKOFF_SECONDS)
            raise

    async def _complete_purchase(self, payment: Payment) -> None:
        purchase = await self._purchases.get_purchase(payment.payment_id)
        if not purchase.is_final:
            purchase = await self._attempt_build(payment.payment_id, purchase)
        full_refunds = {line.seller_id: line.amount_cents for line in payment.lines}
        refunds = full_refunds if purchase.result is None else purchase.result.refunds
        await self._node.ledger.release_credits(payment.payment_id, refunds)

    async def _attempt_build(self, payment_id: str, purchase: Purchase) -> Purchase:
        """Return the final purchase, or raise the error of a build that is to be retried."""
        try:
            result, model = await self._build_model(purchase)
        except LatticeError as error:
            if error.code in _OUTAGE_CODES:
                raise
            purchase = await self._purchases.record_build_failure(payment_id)
            if not purchase.is_final:
                raise
            _logger.error("final_model_build_failed", payment_id=payment_id, error=str(error))
            return purchase
        return await self._purchases.record_delivery(payment_id, result, model)

    async def _build_model(self, purchase: Purchase) -> tuple[DeliveryResult, PurchasedModel]:
        node, quote = self._node, purchase.decode_quote()
        _, finished_jobs = await self._list_finished_jobs(quote)
        job_ids = [job.pilot_id for job in finished_jobs[-_MAX_SCORED_JOB_COUNT:]]
        job_results = await node.evidence.get_pilot_results(job_ids) if job_ids else []
        commitment_ids = {line.seller_id: line.commitment_id for line in quote.lines}
        snapshot = await node.market_cache.get_purchase_snapshot(commitment_ids)
        task_file = await node.tasks.get_task_file(quote.buyer_id, quote.task_id)
        settings = node.directory.settings
        tariff = Tariff(settings.cents_per_point, settings.reserve_share)
        return await node.workers.run(
            select_model, snapshot.files, task_file, quote, tariff, job_results
        )

    async def _list_finished_jobs(self, quote: Quote) -> tuple[int, list[PilotEntry]]:
        """Return the task's job width, and the jobs of that width on the quote's sellers.

        A job uses no buyer's data, so it serves every later purchase of its sellers for free.
        """
        task = await self._node.tasks.get_task(quote.buyer_id, quote.task_id)
        hidden_units = get_pilot_width(task.model)
        await self._node.evidence.refresh()
        jobs = self._node.evidence.list_training_jobs(line.commitment_id for line in quote.lines)
        return hidden_units, [job for job in jobs if job.hidden_units == hidden_units]


def _get_delivery_status(payment: Payment, purchase: Purchase) -> DeliveryStatus:
    if payment.is_released:
        return "failed" if purchase.is_failed else "delivered"
    is_training = purchase.job is not None and payment.status is PaymentStatus.SETTLED
    return "training" if is_training else "pending"


def _require_not_voided(payment: Payment) -> Payment:
    if payment.status is PaymentStatus.VOIDED:
        raise LatticeError(
            ErrorCode.NOT_FOUND, f"payment {payment.payment_id} was voided and has no delivery"
        )
    return payment
