"""A buyer gets exactly the evidence that it paid for, and pays for it once, whatever the timing."""

from unittest.mock import Mock

from msgspec.structs import replace

from lattice_exchange.exchange.market.sold_evidence import list_line_evidence
from lattice_exchange.exchange.settlement import training_jobs
from lattice_exchange.protocol.errors import ErrorCode
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.store.base import StoreError
from lattice_exchange.valuation.pilots import planning
from tests.exchange.market import purchase_harness
from tests.exchange.market.harness import BUYER_ID, NO_PILOTS, run_with_market
from tests.exchange.market.purchase_harness import (
    FIRST_ID,
    THIRD_ID,
    IncludedEvidence,
    add_sellers,
    run_pilots,
    set_policy,
)

configure_market = purchase_harness.configure_market
FIRST_SEGMENT = IncludedEvidence(segment_count=1)
MLP = ModelSpec("mlp", hidden_units=16)


@run_with_market(outcome_audit_share=0.0)
async def test_quote_from_before_the_pilots_delivers_none_of_them(market):
    (seller,), buyer = await add_sellers(market, 1), market.buyer
    task = await buyer.create_task(validation_row_count=1_000)  # No score needs rounding.
    quote = await buyer.request_quote(task, FIRST_ID)
    await run_pilots(market, seller)

    delivery, _ = await buyer.purchase_quote(quote)

    assert buyer.included_evidence[delivery.payment_id] == {FIRST_ID: FIRST_SEGMENT}
    assert delivery.realized_gain == quote.deliverable_gain
    later_quote = await buyer.request_quote(task, FIRST_ID)
    delivery, _ = await buyer.purchase_quote(later_quote)
    assert buyer.included_evidence[delivery.payment_id][FIRST_ID].has_pilots
    assert delivery.realized_gain == later_quote.deliverable_gain


@run_with_market(outcome_audit_share=0.0)
async def test_quote_from_before_the_pilots_gets_no_training_job(market, monkeypatch):
    monkeypatch.setattr(planning, "_MIN_JOB_SIZE_RATIO", 0.0)
    monkeypatch.setattr(training_jobs, "_MIN_JOB_HEADROOM", -100.0)
    (seller,), buyer = await add_sellers(market, 1), market.buyer
    task = await buyer.create_task()
    early_quote = await buyer.request_quote(task, FIRST_ID)
    await run_pilots(market, seller, approved_purposes=("pilot", "training"))
    await purchase_harness.set_tariff(market, 20_000)

    deliveries = [(await buyer.purchase_quote(early_quote))[0]]
    quote = await buyer.request_quote(task, FIRST_ID)
    deliveries.append((await buyer.purchase_quote(quote))[0])

    assert [delivery.round_count > 0 for delivery in deliveries] == [False, True]
    (job,) = market.nodes[0].evidence.list_training_jobs([seller.commitment_id])
    is_job_priced = market.nodes[0].training_jobs.is_job_priced
    sold = [await list_line_evidence(market.nodes[0].evidence, x) for x in (early_quote, quote)]
    assert [is_job_priced(job, sellers) for sellers in sold] == [False, True]


@run_with_market()
async def test_store_faults_apply_a_refund_to_the_credit_once(market, monkeypatch):
    await add_sellers(market, 3)
    buyer, node, failed_steps = market.buyer, market.nodes[0], []
    quote = await buyer.request_quote(await buyer.create_task(), FIRST_ID, THIRD_ID)
    quote = replace(quote, priced_gain=1.5 * quote.priced_gain)

    def inject_faults(owner, name):
        """Fail the first call of the method `name` before its effect, and the second after it."""
        method = getattr(owner, name)

        async def call_method(*arguments):
            if failed_steps.count(name) == 2:
                return await method(*arguments)
            if name in failed_steps:
                await method(*arguments)
            failed_steps.append(name)
            raise StoreError(ErrorCode.UNAVAILABLE, f"injected failure of {name}")

        monkeypatch.setattr(owner, name, call_method)

    inject_faults(node.deliveries._purchases, "record_delivery")
    inject_faults(node.ledger, "release_credits")
    delivery, credits = await buyer.purchase_quote(quote)

    assert failed_steps[:3] == ["record_delivery", "record_delivery", "release_credits"]
    assert credits == (await market.ledger.get_credit(BUYER_ID)).cents_by_seller
    assert delivery.refunded_cents == quote.price_cents - sum(credits.values()) > 0


@run_with_market(outcome_audit_share=0.0)
async def test_quote_without_the_withheld_pilots_gets_no_training_job(market, monkeypatch):
    monkeypatch.setattr(planning, "_MIN_JOB_SIZE_RATIO", 0.0)
    monkeypatch.setattr(training_jobs, "_MIN_JOB_HEADROOM", -100.0)
    (seller,), buyer = await add_sellers(market, 1), market.buyer
    quote = await buyer.request_quote(await buyer.create_task(), FIRST_ID)
    await run_pilots(market, seller)
    await set_policy(market, seller, replace(NO_PILOTS, approved_purposes=("training",)))

    delivery, _ = await buyer.purchase_quote(quote)

    assert delivery.round_count == 0


def test_replaced_pilot_does_not_keep_a_job_from_delivery():
    evidence = Mock(is_pilot_outdated=lambda pilot_id, _commitment_id: pilot_id == "replaced")
    evidence.get_solo_pilot_ids.return_value = ("replaced", "current")
    unused = dict.fromkeys(("store", "leases", "schemas", "tasks", "runner"))
    presence = Mock(find_heartbeat=lambda _seller_id: None)
    service = training_jobs.TrainingJobService(evidence=evidence, presence=presence, **unused)
    quotes = [[Mock(pilot_ids=pilot_ids)] for pilot_ids in [("current",), ()]]

    job = Mock(commitment_ids=["table"])
    assert [service.is_job_priced(job, quote) for quote in quotes] == [True, False]
