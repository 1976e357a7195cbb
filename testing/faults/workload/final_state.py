"""Reads everything back after the faults have been healed."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable

from lattice_exchange.protocol.api_payments import Payment
from testing.faults.history import read_clock
from testing.faults.recorder import retry_call
from testing.faults.workload.context import TrafficContext

# Between distant sites, a write takes seconds whatever the size of its batch.
CONCURRENT_CALL_COUNT = 128
DOWNLOAD_INTERVAL = 10
POLL_INTERVAL_SECONDS = 0.5


async def read_final_state(context: TrafficContext, transient_buyer_ids: list[str]) -> None:
    """Wait until no work is left or the recovery timeout has passed, and complete the history."""
    recorder, history, roles = context.recorder, context.history, context.roles
    deadline = read_clock() + context.options.recovery_timeout_seconds
    buyer_ids = [*roles.buyer_ids, roles.mix_buyer_id, *roles.extra_buyer_ids]
    seller_ids = roles.honest_seller_ids + roles.cheating_seller_ids + roles.extra_seller_ids

    async def poll_all(is_final: Callable[..., Awaitable[bool]], items: Iterable) -> None:
        async def poll_item(item) -> None:
            while not await is_final(context, item) and read_clock() < deadline:  # noqa: ASYNC110
                await asyncio.sleep(POLL_INTERVAL_SECONDS)

        await _call_for_each(poll_item, items)

    # Sellers come last, because a settlement moves funds from a buyer's escrow to them.
    await poll_all(_is_account_idle, buyer_ids)
    await poll_all(_is_account_idle, seller_ids)
    # No balance shows that a payment of 0 cents is unfinished.
    await asyncio.to_thread(_read_lists, context)
    await poll_all(_is_purchase_final, [x for x in history.payments if not x.amount_cents])
    history.idle_time = read_clock()
    submissions = history.list_calls("submit_job", outcome="success")
    await poll_all(_is_job_final, {(call.party_id, call.job.job_id) for call in submissions})
    if not context.options.abandons_transfers:
        await poll_all(_does_ledger_follow_status, transient_buyer_ids)
    await asyncio.to_thread(_read_lists, context)
    context.writer.write_state(history)
    await _call_for_each(lambda key: retry_call(recorder.get_account, key), buyer_ids + seller_ids)
    settled = [payment for payment in history.payments if payment.status == "settled"]
    await _call_for_each(lambda item: _read_purchase(context, *item), enumerate(settled))
    await retry_call(recorder.get_cluster_status)


async def _call_for_each(function: Callable[..., Awaitable], items: Iterable) -> None:
    slots = asyncio.Semaphore(CONCURRENT_CALL_COUNT)

    async def call_function(item) -> None:
        async with slots:
            await function(item)

    await asyncio.gather(*map(call_function, items))


async def _is_account_idle(context: TrafficContext, party_id: str) -> bool:
    account = (await retry_call(context.recorder.get_account, party_id)).account
    return not (account.held_cents or account.pending_cents)


async def _is_purchase_final(context: TrafficContext, payment: Payment) -> bool:
    recorder, arguments = context.recorder, (payment.buyer_id, payment.payment_id)
    payment = (await retry_call(recorder.get_payment, *arguments)).payment
    if payment is None or payment.status != "settled":
        return payment is None or payment.status == "voided"
    delivery = (await retry_call(recorder.get_delivery, *arguments)).delivery
    return delivery is None or delivery.status in ("delivered", "failed")


async def _is_job_final(context: TrafficContext, owner_and_id: tuple[str, str]) -> bool:
    job = (await retry_call(context.recorder.get_job, *owner_and_id)).job
    return job is None or job.status != "pending"


async def _does_ledger_follow_status(context: TrafficContext, buyer_id: str) -> bool:
    """Return whether a withdrawal is refused if and only if the buyer's key is suspended."""
    recorder = context.recorder
    key_call = await retry_call(recorder.use_key, buyer_id, recorder.api_keys[buyer_id])
    call = await retry_call(
        recorder.transfer_funds, "withdrawal", buyer_id, 1, context.create_key()
    )
    return (key_call.code == "forbidden") == (call.code == "account_suspended")


async def _read_purchase(context: TrafficContext, index: int, payment: Payment) -> None:
    recorder, buyer_id = context.recorder, payment.buyer_id
    await retry_call(recorder.get_delivery, buyer_id, payment.payment_id)
    await retry_call(recorder.get_quote, buyer_id, payment.quote_id)
    if index % DOWNLOAD_INTERVAL == 0:
        await retry_call(recorder.get_model, buyer_id, payment.payment_id)


def _read_lists(context: TrafficContext) -> None:
    history, roles = context.history, context.roles
    with context.cluster.create_operator_client() as operator:
        history.parties = operator.list_parties()
        history.statements = {
            party.party_id: list(operator.iterate_statement(party.party_id))
            for party in history.parties
        }
        history.failed_audits = list(operator.iterate_failed_audits())
        history.actions = list(operator.iterate_actions())
        history.payments = [
            operator.get_payment(line.reference)
            for buyer_id in roles.revoked_buyer_ids
            for line in history.statements[buyer_id]
            if line.kind == "hold"
        ]
    buyer_ids = [*roles.poor_buyer_ids, *roles.funded_buyer_ids, *roles.extra_buyer_ids]
    for buyer_id in [*buyer_ids, roles.mix_buyer_id]:
        with context.cluster.create_client(buyer_id) as client:
            history.payments += client.iterate_payments()
