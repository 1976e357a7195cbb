"""A buyer gets exactly the evidence that it paid for, and pays for it once, whatever the timing."""

import dataclasses
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from lattice_exchange.exchange.settlement import training_jobs
from lattice_exchange.exchange.settlement.purchased_evidence import (
    list_line_evidence,
    list_owned_evidence,
)
from lattice_exchange.protocol import seller_messages as messages
from lattice_exchange.protocol.api_operator import SettingsUpdate
from lattice_exchange.protocol.api_quotes import Quote, QuoteRequest
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.signatures import decode_document
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.store.base import StoreError
from lattice_exchange.valuation.pilots import fusion, planning
from lattice_exchange.valuation.pricing import offers
from tests.exchange.market import purchase_harness
from tests.exchange.market.harness import BUYER_ID, NO_PILOTS, run_with_market
from tests.exchange.market.purchase_harness import (
    FIRST_ID,
    SECOND_ID,
    THIRD_ID,
    IncludedEvidence,
    add_sellers,
    append_segment,
    publish_segments,
    run_pilots,
    set_policy,
)

configure_market = purchase_harness.configure_market
FIRST_SEGMENT = IncludedEvidence(segment_count=1)
MLP = ModelSpec("mlp", hidden_units=16)


@run_with_market(outcome_audit_share=0.0)
async def test_quote_from_before_the_pilots_delivers_none_of_them(market):
    (seller,), buyer = await add_sellers(market, 1), market.buyer
    task = await buyer.create_task()
    quote = await buyer.request_quote(task, FIRST_ID)
    await run_pilots(market, seller)

    delivery, _ = await buyer.purchase_quote(quote)

    assert buyer.included_evidence[delivery.payment_id] == {FIRST_ID: FIRST_SEGMENT}
    assert delivery.realized_gain == quote.deliverable_gain
    later_quote = await buyer.request_quote(task, FIRST_ID, ignore_purchases=True)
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
    quote = await buyer.request_quote(task, FIRST_ID, ignore_purchases=True)

    deliveries = [(await buyer.purchase_quote(item))[0] for item in (early_quote, quote)]

    assert [delivery.round_count > 0 for delivery in deliveries] == [False, True]
    (job,) = market.nodes[0].evidence.list_training_jobs([seller.commitment_id])
    is_job_priced = market.nodes[0].training_jobs.is_job_priced
    assert [is_job_priced(job, item) for item in (early_quote, quote)] == [False, True]


@run_with_market()
async def test_records_appended_after_an_exclusion_enter_no_later_model(market):
    (seller, _), buyer = await add_sellers(market, 2), market.buyer
    task = await buyer.create_task()
    await buyer.purchase_sellers(task, FIRST_ID)
    expected_quote = await buyer.request_quote(task, SECOND_ID)
    await set_policy(market, seller, replace(NO_PILOTS, approved_buyer_ids=()))
    await append_segment(market, seller)

    delivery, credits = await buyer.purchase_sellers(task, SECOND_ID)

    expected_evidence = dict.fromkeys((FIRST_ID, SECOND_ID), FIRST_SEGMENT)
    assert buyer.included_evidence[delivery.payment_id] == expected_evidence
    assert delivery.realized_gain == expected_quote.deliverable_gain
    assert credits == {SECOND_ID: expected_quote.price_cents}


@run_with_market()
async def test_retired_evidence_enters_no_quote_and_no_payment_that_settles_later(market):
    (retired, seller, _), buyer = await add_sellers(market, 3), market.buyer
    task = await buyer.create_task()
    await buyer.purchase_sellers(task, FIRST_ID)
    open_quote = await buyer.request_quote(task, THIRD_ID)
    audit_allowed = seller.block_requests(messages.PossessionChallenge)
    held = await buyer.hold_payment(await buyer.request_quote(task, SECOND_ID))

    await publish_segments(market, retired, [])
    audit_allowed.set()

    payment = await market.wait_for_payment(held)
    assert (payment.void_reason, payment.void_seller_id) == ("commitment_replaced", FIRST_ID)
    with pytest.raises(LatticeError, match="commitment_replaced"):
        await buyer.hold_payment(open_quote)
    node = market.nodes[0]
    assert FIRST_ID in node.market_cache.snapshot.listings
    signed = await node.quote_service.create_quote(BUYER_ID, QuoteRequest(task.task_id, [THIRD_ID]))
    assert decode_document(signed, Quote).purchased_sellers == []


@run_with_market()
async def test_append_is_sold_by_its_seller_alone(market, monkeypatch):
    # Only the append has the classes 9 and 10.
    monkeypatch.setitem(purchase_harness.SEGMENT_CLASSES, THIRD_ID, ([*range(1, 9), 11], [0]))
    (seller, *_), buyer = await add_sellers(market, 3), market.buyer
    task = await buyer.create_task()
    await buyer.purchase_sellers(task, FIRST_ID, THIRD_ID)
    await append_segment(market, seller)

    delivery, credits = await buyer.purchase_sellers(task, FIRST_ID, THIRD_ID)

    assert credits.keys() == {FIRST_ID}
    expected_evidence = {FIRST_ID: IncludedEvidence(segment_count=2), THIRD_ID: FIRST_SEGMENT}
    assert buyer.included_evidence[delivery.payment_id] == expected_evidence
    repeat = await buyer.request_quote(task, FIRST_ID, THIRD_ID)
    assert repeat.no_sale_reason == "already_purchased"


@run_with_market()
async def test_seller_that_replaced_its_purchased_segment_must_add_the_resale_gain(
    market, monkeypatch
):
    first_classes = purchase_harness.SEGMENT_CLASSES[FIRST_ID][0]
    monkeypatch.setitem(purchase_harness.SEGMENT_CLASSES, FIRST_ID, (first_classes, range(12)))
    (seller,), buyer = await add_sellers(market, 1), market.buyer
    task = await buyer.create_task()
    delivery, _ = await buyer.purchase_sellers(task, FIRST_ID)
    await append_segment(market, seller)
    await publish_segments(market, seller, seller.segments[1:])
    offer = await buyer.request_quote(task, FIRST_ID)
    assert offer.lines
    margin = offer.deliverable_gain - offer.free_gain
    monkeypatch.setattr(offers, "_MIN_RESALE_GAIN", margin + 0.5)

    quote = await buyer.request_quote(task, FIRST_ID)

    assert quote.no_sale_reason == "already_purchased"
    assert [seller.payment_id for seller in quote.omitted] == [delivery.payment_id]


@run_with_market()
async def test_reserve_of_an_append_excludes_the_predictions_that_were_purchased(market):
    (seller,), buyer = await add_sellers(market, 1), market.buyer
    task = await buyer.create_task(validation_row_count=480)
    await buyer.purchase_sellers(task, FIRST_ID)
    await append_segment(market, seller)

    (line,) = (await buyer.request_quote(task, FIRST_ID)).lines

    (full_line,) = (await buyer.request_quote(task, FIRST_ID, ignore_purchases=True)).lines
    assert line.reserve_cents < 0.9 * full_line.reserve_cents


@pytest.mark.parametrize("is_partly_listed", [False, True])
@run_with_market()
async def test_reserve_excludes_the_owned_gain_of_evidence_that_is_no_longer_listed(
    market, monkeypatch, is_partly_listed
):
    monkeypatch.setitem(purchase_harness.SEGMENT_CLASSES, FIRST_ID, (range(7), range(7, 9)))
    monkeypatch.setitem(purchase_harness.SEGMENT_CLASSES, SECOND_ID, (range(12), ()))
    (seller, _), buyer = await add_sellers(market, 2), market.buyer
    await append_segment(market, seller)
    task = await buyer.create_task(validation_row_count=480)
    await buyer.purchase_sellers(task, FIRST_ID)
    await publish_segments(market, seller, seller.segments[1:] if is_partly_listed else [])

    (line,) = (await buyer.request_quote(task, SECOND_ID)).lines

    (full_line,) = (await buyer.request_quote(task, SECOND_ID, ignore_purchases=True)).lines
    assert line.reserve_cents < 0.6 * full_line.reserve_cents


@run_with_market(outcome_audit_share=0.0)
async def test_logistic_purchase_does_not_own_the_mlp_pilot_for_an_mlp_task(market, monkeypatch):
    monkeypatch.setattr(offers, "_MIN_RESALE_GAIN", -100.0)
    (seller, _), buyer = await add_sellers(market, 2), market.buyer
    await run_pilots(market, seller)
    task, get_entry = await buyer.create_task(), market.nodes[0].evidence.get_pilot_entry
    await buyer.purchase_sellers(task, FIRST_ID)

    async def describe_ownership(**options):
        later_task = await buyer.create_task(builds_on=task.task_id, **options)
        (owned,) = (await buyer.request_quote(later_task, SECOND_ID)).purchased_sellers
        repeat = await buyer.request_quote(later_task, FIRST_ID)
        is_purchased = repeat.no_sale_reason == "already_purchased"
        return sorted(bool(get_entry(key).hidden_units) for key in owned.pilot_ids), is_purchased

    assert await describe_ownership(metric="balanced_accuracy") == ([False, True], True)
    assert await describe_ownership(model=MLP) == ([False], False)


@run_with_market()
async def test_purchased_evidence_is_not_sold_again_for_a_task_that_gains_more_from_it(market):
    await add_sellers(market, 1)
    buyer, rows = market.buyer, purchase_harness.generate_table(3_000, 1_000, classes=range(5))
    task = await buyer.create_task(validation=purchase_harness.encode_dataset(*rows))
    await buyer.purchase_sellers(task, FIRST_ID)
    later_task = await buyer.create_task(metric="balanced_accuracy")

    quote = await buyer.request_quote(later_task, FIRST_ID)

    separate = await buyer.request_quote(later_task, FIRST_ID, ignore_purchases=True)
    assert separate.deliverable_gain > quote.free_gain + 1
    assert quote.no_sale_reason == "already_purchased"


@pytest.mark.parametrize("model", [ModelSpec(), MLP], ids=lambda model: model.kind)
@pytest.mark.parametrize("timing", ["before_payment", "during_delivery"])
@run_with_market()
async def test_outdated_quote_pays_each_seller_what_a_new_quote_would(market, model, timing):
    await add_sellers(market, 3)
    buyer = market.buyer
    task = await buyer.create_task(model=model)
    quote = await buyer.request_quote(task, FIRST_ID, THIRD_ID)
    payment = await buyer.settle_quote(await buyer.request_quote(task, FIRST_ID))
    if timing == "during_delivery":
        task = await buyer.create_task(model=model, name="renamed")
        quote = await buyer.request_quote(task, FIRST_ID, THIRD_ID)
    await buyer.deliver_payment(payment)
    new_quote = await buyer.request_quote(task, FIRST_ID, THIRD_ID)
    await market.nodes[0].directory.update_settings(SettingsUpdate(cents_per_point=1))

    delivery, credits = await buyer.purchase_quote(quote)

    assert credits.keys() == {THIRD_ID}
    assert delivery.free_gain == new_quote.free_gain
    # An MLP that misses its priced gain refunds the difference.
    margin = min(new_quote.priced_gain, delivery.realized_gain - new_quote.free_gain)
    expected_cents = min(10_000 * margin, quote.lines[-1].amount_cents)
    assert credits[THIRD_ID] == pytest.approx(expected_cents, abs=1_500 if model == MLP else 0.5)


@run_with_market()
async def test_outdated_quote_at_its_reserve_costs_the_lower_of_both_prices(market, monkeypatch):
    await add_sellers(market, 2)
    buyer = market.buyer
    task = await buyer.create_task()
    with monkeypatch.context() as patch:
        patch.setattr(offers, "compute_priced_gain", Mock(return_value=0.2))
        quote = await buyer.request_quote(task, SECOND_ID)
    await buyer.purchase_sellers(task, FIRST_ID)
    (new_line,) = (await buyer.request_quote(task, SECOND_ID)).lines

    _, credits = await buyer.purchase_quote(quote)

    assert quote.price_cents == quote.lines[0].reserve_cents > new_line.reserve_cents
    assert credits == {SECOND_ID: min(quote.price_cents, new_line.amount_cents)}


@run_with_market()
async def test_purchase_in_a_joined_lineage_lowers_the_reserve_of_an_outdated_quote(market):
    await add_sellers(market, 2)
    buyer, (features, labels) = market.buyer, purchase_harness.generate_table(60, seed=3)
    task, joined_task = [
        await buyer.create_task(
            train=purchase_harness.encode_dataset(features[start:], labels[start:]),
            validation_row_count=480,
        )
        for start in (0, 1)
    ]
    quote = await buyer.request_quote(task, SECOND_ID)
    await buyer.purchase_sellers(joined_task, FIRST_ID)
    new_quote = await buyer.request_quote(task, SECOND_ID)

    delivery, credits = await buyer.purchase_quote(quote)

    assert task.lineage_id != joined_task.lineage_id
    assert delivery.realized_gain >= quote.deliverable_gain
    assert credits[SECOND_ID] == new_quote.price_cents < quote.lines[0].reserve_cents


@run_with_market()
async def test_store_faults_do_not_change_the_refund_of_an_outdated_quote(market, monkeypatch):
    await add_sellers(market, 3)
    buyer, node, failed_steps = market.buyer, market.nodes[0], []
    # With so few validation rows, the priced gain is well below the delivered margin.
    task = await buyer.create_task(validation_row_count=300)
    quote = await buyer.request_quote(task, FIRST_ID, THIRD_ID)
    await buyer.purchase_sellers(task, FIRST_ID)
    (expected_line,) = (await buyer.request_quote(task, FIRST_ID, THIRD_ID)).lines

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
    assert credits == {THIRD_ID: min(expected_line.amount_cents, quote.lines[-1].amount_cents)}
    assert delivery.refunded_cents == quote.price_cents - credits[THIRD_ID]


@run_with_market()
async def test_failed_purchase_enters_no_later_model(market):
    await add_sellers(market, 3)
    buyer = market.buyer
    task = await buyer.create_task()
    failed = await buyer.settle_quote(await buyer.request_quote(task, FIRST_ID))
    open_quote = await buyer.request_quote(task, SECOND_ID)
    settled = await buyer.settle_quote(await buyer.request_quote(task, THIRD_ID))

    await buyer.deliver_payment(failed, is_failing=True)
    _, credits = await buyer.deliver_payment(settled)

    assert buyer.included_evidence[settled.payment_id].keys() == credits.keys() == {THIRD_ID}
    with pytest.raises(LatticeError, match="purchase_refunded"):
        await buyer.hold_payment(open_quote)
    assert (await buyer.request_quote(task, FIRST_ID)).lines


@run_with_market()
async def test_quote_that_builds_on_a_refunded_resale_is_refused(market):
    (seller, _), buyer = await add_sellers(market, 2), market.buyer
    task = await buyer.create_task()
    await buyer.purchase_sellers(task, FIRST_ID)
    await append_segment(market, seller)
    independent_quote = await buyer.request_quote(task, SECOND_ID)
    resale = await buyer.settle_quote(await buyer.request_quote(task, FIRST_ID))
    dependent_quote = await buyer.request_quote(task, SECOND_ID)

    await buyer.deliver_payment(resale, is_failing=True)

    with pytest.raises(LatticeError, match="purchase_refunded"):
        await buyer.hold_payment(dependent_quote)
    _, credits = await buyer.purchase_quote(independent_quote)
    assert credits.keys() == {SECOND_ID}


@run_with_market()
async def test_owned_evidence_does_not_name_the_payment_of_a_repeated_line(market):
    await add_sellers(market, 2)
    buyer, node = market.buyer, market.nodes[0]
    task = await buyer.create_task()
    overlapping_quote = await buyer.request_quote(task, FIRST_ID, SECOND_ID)
    first_payment = await buyer.settle_quote(await buyer.request_quote(task, FIRST_ID))
    await buyer.deliver_payment(first_payment)
    payment = await buyer.settle_quote(overlapping_quote)
    kept = [x for item in await node.owned_models.list_purchases(task) for x in item.sellers]
    commitment_ids = {line.seller_id: line.commitment_id for line in overlapping_quote.lines}

    owned = await list_owned_evidence(node.evidence, kept, commitment_ids)

    _, credits = await buyer.deliver_payment(payment)
    assert (len(overlapping_quote.lines), credits.keys()) == (2, {SECOND_ID})
    payment_ids = {x.seller_id: x.payment_id for x in owned}
    assert payment_ids == {FIRST_ID: first_payment.payment_id, SECOND_ID: payment.payment_id}


@run_with_market()
async def test_outdated_quote_delivers_its_own_model_if_the_joint_one_is_worse(market, monkeypatch):
    def fit_harmful_mix(*arguments, fit_mix=fusion.fit_mix):
        stack = fit_mix(*arguments)
        return dataclasses.replace(stack, weights=stack.weights - 2)

    monkeypatch.setattr(fusion, "fit_mix", fit_harmful_mix)
    (seller, _), buyer = await add_sellers(market, 2), market.buyer
    await append_segment(market, seller)
    task = await buyer.create_task()
    quote = await buyer.request_quote(task, FIRST_ID)
    earlier, _ = await buyer.purchase_sellers(task, SECOND_ID)

    delivery, credits = await buyer.purchase_quote(quote)

    assert delivery.realized_gain == quote.deliverable_gain
    margin = delivery.realized_gain - earlier.realized_gain
    assert credits == {FIRST_ID: round(10_000 * margin)}


@run_with_market()
async def test_quotes_without_named_evidence_or_tariff_are_delivered_and_owned(market):
    def convert_to_release_0_2(quote):
        return replace(
            quote,
            lines=[replace(line, pilot_ids=None) for line in quote.lines],
            purchased_sellers=[replace(x, segment_ids=()) for x in quote.purchased_sellers],
            delivered_payment_ids=[],
            cents_per_point=None,
            reserve_share=None,
        )

    await add_sellers(market, 3)
    buyer = market.buyer
    task = await buyer.create_task()
    await buyer.purchase_quote(convert_to_release_0_2(await buyer.request_quote(task, FIRST_ID)))
    quote = await buyer.request_quote(task, FIRST_ID, THIRD_ID)
    await market.nodes[0].directory.update_settings(SettingsUpdate(cents_per_point=1))

    delivery, credits = await buyer.purchase_quote(convert_to_release_0_2(quote))

    assert credits == {THIRD_ID: quote.price_cents}
    assert delivery.realized_gain == quote.deliverable_gain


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


@run_with_market(outcome_audit_share=0.0)
async def test_line_of_an_earlier_release_sells_no_later_pilot(market):
    (seller,), buyer = await add_sellers(market, 1), market.buyer
    task = await buyer.create_task()
    early_quote = await buyer.request_quote(task, FIRST_ID)
    await run_pilots(market, seller)

    for quote, pilot_count in [(early_quote, 0), (await buyer.request_quote(task, FIRST_ID), 2)]:
        old_quote = replace(quote, lines=[replace(quote.lines[0], pilot_ids=None)])
        (sold,) = await list_line_evidence(market.nodes[0].evidence, old_quote)
        assert len(sold.pilot_ids) == pilot_count


def test_replaced_pilot_does_not_keep_a_job_from_delivery():
    evidence = Mock(is_pilot_outdated=lambda pilot_id, _commitment_id: pilot_id == "replaced")
    evidence.get_solo_pilot_ids.return_value = ("replaced", "current")
    unused = dict.fromkeys(("store", "leases", "schemas", "tasks", "runner"))
    presence = Mock(find_heartbeat=lambda _seller_id: None)
    service = training_jobs.TrainingJobService(evidence=evidence, presence=presence, **unused)
    quotes = [Mock(lines=[Mock(pilot_ids=pilot_ids)]) for pilot_ids in [("current",), ()]]

    job = Mock(commitment_ids=["table"])
    assert [service.is_job_priced(job, quote) for quote in quotes] == [True, False]
