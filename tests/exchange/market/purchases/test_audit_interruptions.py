"""An interrupted audit neither blames an honest seller nor leaves a silent one on sale."""

import asyncio
import dataclasses
import time
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from lattice_exchange.exchange.audits import outcome_pilots, possession
from lattice_exchange.exchange.gateway import outages
from lattice_exchange.exchange.gateway.relay_messages import AuditRequest, AuditVerdict
from lattice_exchange.exchange.training import runner
from lattice_exchange.protocol.api_quotes import Quote, QuoteRequest
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.gateway.seller_messages import Policy, Refusal, RefusalCode
from lattice_exchange.protocol.gateway.training_messages import (
    CloseTraining,
    OpenTraining,
    TrainingRound,
)
from lattice_exchange.protocol.signatures import decode_document
from lattice_exchange.valuation.pilots.planning import compute_round_size
from lattice_exchange.valuation.pricing.offers import OfferBuilder
from lattice_exchange.valuation.pricing.search import SearchResult
from lattice_exchange.valuation.types import ValuationLine
from lattice_exchange.valuation.valuator import Valuator
from tests.exchange.market import harness
from tests.exchange.market.harness import (
    BUYER_ID,
    NO_PILOTS,
    reply_with,
    run_with_market,
    wait_until,
)
from tests.exchange.market.purchases import test_audit_verdicts
from tests.exchange.market.purchases.test_audit_verdicts import (
    add_piloted_seller,
    count_offered_pilots,
)
from tests.exchange.market.purchases.test_delivery import wait_for_heartbeat, wait_for_solo_pilots
from tests.exchange.market.test_consent import send_policy
from tests.exchange.market.test_listings import list_failures, publish_erasure

allow_small_tables = test_audit_verdicts.allow_jobs_and_audits_on_small_tables


@pytest.mark.parametrize(("answer_time", "expected"), [(31, "passed"), (55, "unresponsive")])
def test_pause_of_the_node_restarts_the_audit_timeout(monkeypatch, answer_time, expected):
    clock = Mock(now=0.0)
    clock.monotonic = clock.time = lambda: clock.now
    for module in (possession, outages):
        monkeypatch.setattr(module, "time", clock)
    monkeypatch.setattr(possession, "_RETRY_DELAY_SECONDS", 0)
    tracker = outages.OutageTracker(clock.time)
    tracker.record_write()
    auditor = possession.PossessionAuditor(
        config=Mock(audit_timeout_seconds=20.0),
        challenger=Mock(outages=tracker),
        **dict.fromkeys(("ledger", "router", "consents")),
    )

    async def request_verdict(_):
        clock.now += 1 if clock.now else 28
        tracker.record_write()
        return AuditVerdict("passed" if clock.now >= answer_time else "unresponsive")

    auditor._request_verdict = request_verdict

    assert (
        asyncio.run(auditor.audit_for_payment(AuditRequest("seller", "id", 1))).outcome == expected
    )


@run_with_market()
async def test_absent_seller_is_not_called_offline_directly_after_a_long_pause(market, monkeypatch):
    node, clock = market.nodes[0], Mock(now=time.monotonic())
    node.presence.is_initialized, clock.monotonic = True, lambda: clock.now
    monkeypatch.setattr(outages, "time", clock)
    await node.gateway._monitor_sessions()
    node.presence_feed.require_known(["absent"])

    clock.now += 10 * harness.DEFAULT_TIMEOUT_SECONDS
    with pytest.raises(LatticeError, match="waiting for sellers"):
        node.presence_feed.require_known(["absent"])
    await node.gateway._monitor_sessions()
    with pytest.raises(LatticeError, match="waiting for sellers"):
        node.presence_feed.require_known(["absent"])
    clock.now += 6
    node.presence_feed.require_known(["absent"])


@run_with_market(outcome_audit_share=1.0)
async def test_pilots_are_not_sold_while_the_seller_stalls_their_audit(market, monkeypatch):
    seller, quote_fields = await add_piloted_seller(market)
    monkeypatch.setitem(runner._MAX_ROUND_ATTEMPT_COUNTS, "outcome", 1)
    seller.overrides[TrainingRound] = reply_with(Refusal(RefusalCode.UNAVAILABLE))

    payment = await market.pay_quote([seller], **quote_fields)

    assert payment.void_reason == "audit_timeout"
    assert await count_offered_pilots(market, seller) == 0
    seller.overrides = {}
    await wait_until(lambda: market.nodes[0].evidence.has_outcome_pilot(seller.commitment_id))
    await market.nodes[0].market_caches.get_cache().refresh_snapshot()
    assert await count_offered_pilots(market, seller) == 2
    assert (await market.pay_quote([seller], **quote_fields)).status == "settled"
    assert await list_failures(market) == []


@run_with_market(outcome_audit_share=1.0)
async def test_seller_that_stalls_its_audit_is_not_called_gainless(market, monkeypatch):
    seller, quote_fields = await add_piloted_seller(market)
    node, other_id = market.nodes[0], (await market.add_listed_seller(policy=NO_PILOTS)).seller_id
    monkeypatch.setitem(runner._MAX_ROUND_ATTEMPT_COUNTS, "outcome", 1)
    seller.overrides[TrainingRound] = reply_with(Refusal(RefusalCode.UNAVAILABLE))
    assert (await market.pay_quote([seller], **quote_fields)).void_reason == "audit_timeout"
    assert await count_offered_pilots(market, seller) == 0
    # No sketch has an offer, whatever its noise.
    monkeypatch.setattr(OfferBuilder, "build_offer", lambda *_, **__: None)

    async def request_quote(*seller_ids, **options):
        request = QuoteRequest(quote_fields["task_id"], list(seller_ids), **options)
        quote = decode_document(await node.quote_service.create_quote(BUYER_ID, request), Quote)
        return quote.status, {x.seller_id: x.reason for x in quote.omitted}

    expected_reasons = {seller.seller_id: "audit_overdue", other_id: "no_gain"}
    assert await request_quote(seller.seller_id, other_id) == ("partial", expected_reasons)
    with pytest.raises(LatticeError, match=r"seller_unavailable.*audit_overdue"):
        await request_quote(seller.seller_id)
    with pytest.raises(LatticeError, match=r"seller_unavailable.*audit_overdue"):
        await request_quote(seller.seller_id, other_id, require_all=True)
    seller.policy = NO_PILOTS
    await wait_for_heartbeat(market, seller)
    assert await request_quote(seller.seller_id) == ("complete", {seller.seller_id: "no_gain"})


@run_with_market(outcome_audit_share=1.0)
async def test_search_names_a_stalled_seller_that_it_does_not_sell(market, monkeypatch):
    seller, quote_fields = await add_piloted_seller(market)
    node, other_id = market.nodes[0], (await market.add_listed_seller(policy=NO_PILOTS)).seller_id
    monkeypatch.setitem(runner._MAX_ROUND_ATTEMPT_COUNTS, "outcome", 1)
    seller.overrides[TrainingRound] = reply_with(Refusal(RefusalCode.UNAVAILABLE))
    assert (await market.pay_quote([seller], **quote_fields)).void_reason == "audit_timeout"
    assert await count_offered_pilots(market, seller) == 0

    async def search_sellers(best_id, seller_ids=None, **options):
        # The search sells `best_id`, whatever the sketches' noise.
        result = SearchResult({best_id: 1.0}, 0.0, {})
        lines = (ValuationLine(best_id, "", 1.0, 1.0, 100, 0),)
        monkeypatch.setattr(
            "lattice_exchange.valuation.valuator.search_best_mix", lambda *_: result
        )
        monkeypatch.setattr(OfferBuilder, "build_offer", lambda *_, **__: None)
        monkeypatch.setattr(
            Valuator,
            "_add_prediction",
            lambda _, x, *__, **___: dataclasses.replace(x, lines=lines),
        )
        request = QuoteRequest(quote_fields["task_id"], seller_ids, max_seller_count=1, **options)
        quote = decode_document(await node.quote_service.create_quote(BUYER_ID, request), Quote)
        assert [line.seller_id for line in quote.lines] == [best_id]
        return quote.status, {x.seller_id: x.reason for x in quote.omitted}, quote.omitted_counts

    expected = "partial", {seller.seller_id: "audit_overdue"}, {"audit_overdue": 1}
    assert await search_sellers(other_id) == expected
    assert await search_sellers(other_id, [seller.seller_id, other_id]) == expected
    with pytest.raises(LatticeError, match=r"seller_unavailable.*audit_overdue"):
        await search_sellers(other_id, require_all=True)
    assert await search_sellers(seller.seller_id) == ("complete", {}, {"not_selected": 1})
    excluded_ids = frozenset([seller.seller_id])
    assert await search_sellers(other_id, excluded_seller_ids=excluded_ids) == ("complete", {}, {})


@run_with_market(outcome_audit_share=1.0)
async def test_audit_of_its_successor_ends_the_audits_of_a_replaced_pilot(market):
    seller, quote_fields = await add_piloted_seller(market)
    seller.overrides[OpenTraining] = reply_with(Refusal(RefusalCode.UNKNOWN_PILOT))
    await market.pay_quote([seller], **quote_fields)
    market.configure_nodes(outcome_audit_share=0.0)
    seller.overrides = {}
    seller.segments = [await asyncio.to_thread(seller.segments[0].erase_rows, [], (40, 40))]
    await publish_erasure(seller)
    await wait_for_solo_pilots(market, seller)

    payments = [await market.pay_quote([seller], **quote_fields) for _ in range(2)]

    keys = [f"audit/outcome/{payment.payment_id}/{seller.seller_id}" for payment in payments]
    assert [payment.status for payment in payments] == ["settled"] * 2
    assert list(await market.nodes[0].store.get_many(keys)) == keys[:1]


@run_with_market(outcome_audit_share=1.0)
async def test_seller_that_can_barely_afford_an_audit_can_repeat_it(market, monkeypatch):
    seller, quote_fields = await add_piloted_seller(market)
    sizes = []

    def is_informative(plan):
        sizes.append(compute_round_size(plan, list(plan.participants)))
        return sizes[-1] >= 0.99 * sizes[0]

    async def lose_charged_session(_):
        rho = 0.88 * harness.BUDGET.fresh_pilot_rho
        monkeypatch.setattr(harness, "BUDGET", replace(harness.BUDGET, fresh_pilot_rho=rho))
        await wait_for_heartbeat(market, seller)
        seller.overrides = {}
        return Refusal(RefusalCode.UNKNOWN_PILOT)

    monkeypatch.setattr(outcome_pilots, "is_informative", is_informative)
    seller.overrides[OpenTraining] = lose_charged_session

    assert (await market.pay_quote([seller], **quote_fields)).status == "settled"
    assert min(sizes) < 0.99 * sizes[0]


@run_with_market()
async def test_pilots_that_a_withdrawn_approval_ended_run_after_the_next_approval(market):
    seller, node = await market.add_seller(policy=Policy()), market.nodes[0]
    # A node refuses before its heartbeat reports the new policy.
    seller.overrides[OpenTraining] = reply_with(Refusal(RefusalCode.NOT_APPROVED))
    await seller.enroll_table()
    await wait_until(lambda: node.presence.sellers[seller.seller_id].piloted_commitment_id)
    await send_policy(seller, NO_PILOTS)
    seller.overrides = {}

    await send_policy(seller, Policy())

    await wait_until(lambda: not node.presence.sellers[seller.seller_id].has_pilots_due)
    assert len(node.evidence.get_solo_pilot_ids(seller.commitment_id)) == 2


@run_with_market()
async def test_paid_solo_pilot_continues_after_the_next_approval(market):
    seller, node = await market.add_seller(policy=Policy()), market.nodes[0]
    refused_ids = []

    async def refuse_sixth_round(request):
        if request.round_index < 5:
            return None
        refused_ids.append(request.pilot_id)
        return Refusal(RefusalCode.NOT_APPROVED)

    seller.overrides[TrainingRound] = refuse_sixth_round
    await seller.enroll_table()
    await wait_until(lambda: len(refused_ids) > 1)  # The refusal precedes its heartbeat.
    await send_policy(seller, NO_PILOTS)
    seller.overrides = {}

    await send_policy(seller, Policy())

    await wait_until(lambda: len(node.evidence.get_solo_pilot_ids(seller.commitment_id)) == 2)
    pilot_ids = node.evidence.get_solo_pilot_ids(seller.commitment_id)
    assert [x.is_complete for x in await node.evidence.get_pilot_results(pilot_ids)] == [True] * 2
    assert len(seller.opened_sessions) == 2


@run_with_market()
async def test_pilots_whose_ids_the_seller_has_used_run_under_new_ids(market):
    seller, node = await market.add_seller(policy=Policy()), market.nodes[0]

    async def refuse_first_attempt(request):
        if "." not in request.pilot_id:
            return Refusal(RefusalCode.UNKNOWN_PILOT)
        return await seller.answer_honestly(request)

    seller.overrides[OpenTraining] = refuse_first_attempt
    await seller.enroll_table()

    await wait_until(lambda: node.presence.sellers[seller.seller_id].piloted_commitment_id)
    assert len(node.evidence.get_solo_pilot_ids(seller.commitment_id)) == 2


@run_with_market(outcome_audit_share=1.0)
async def test_approval_that_ends_during_an_audit_fails_no_audit(market):
    seller, quote_fields = await add_piloted_seller(market)

    async def refuse_sixth_round(request):
        # A node refuses before its heartbeat reports the new policy.
        return Refusal(RefusalCode.NOT_APPROVED) if request.round_index >= 5 else None

    seller.overrides[TrainingRound] = refuse_sixth_round
    payment = await market.pay_quote([seller], **quote_fields)

    assert payment.void_reason == "purpose_not_approved"
    assert await count_offered_pilots(market, seller) == 0  # Although its heartbeat approves them.
    seller.overrides = {}
    await wait_until(lambda: market.nodes[0].evidence.has_outcome_pilot(seller.commitment_id))
    await market.nodes[0].market_caches.get_cache().refresh_snapshot()
    assert await count_offered_pilots(market, seller) == 2
    assert (await market.pay_quote([seller], **quote_fields)).status == "settled"
    assert await list_failures(market) == []
    assert len(seller.opened_sessions) == 3  # Two solo pilots, and one charge for the audit.


@run_with_market(outcome_audit_share=1.0)
async def test_claim_of_a_withdrawn_approval_only_postpones_a_failure(market):
    seller, quote_fields = await add_piloted_seller(market, is_honest=False)
    seller.overrides[OpenTraining] = reply_with(Refusal(RefusalCode.NOT_APPROVED))
    drawn = await market.pay_quote([seller], **quote_fields)
    market.configure_nodes(outcome_audit_share=0.0)
    undrawn = await market.pay_quote([seller], **quote_fields)
    assert drawn.void_reason == undrawn.void_reason == "purpose_not_approved"
    seller.overrides = {}
    await wait_until(lambda: market.nodes[0].evidence.has_outcome_pilot(seller.commitment_id))

    payment = await market.pay_quote([seller], **quote_fields)

    assert payment.void_reason == "outcome_audit_failed"
    assert (await market.get_status(seller)).state == "locked"


@pytest.mark.parametrize(
    ("remaining_share", "expected_void_reason"), [(0.3, None), (0.0, "outcome_audit_failed")]
)
@run_with_market(outcome_audit_share=1.0)
async def test_audit_that_exceeds_a_lowered_ceiling_is_planned_again(
    market, monkeypatch, remaining_share, expected_void_reason
):
    seller, quote_fields = await add_piloted_seller(market)
    monkeypatch.setattr(outcome_pilots, "_MAX_HEARTBEAT_WAIT_SECONDS", 60.0)
    rho, noise_multipliers = remaining_share * harness.BUDGET.fresh_pilot_rho, []

    async def refuse_first_cost(request):
        noise_multipliers.append(request.noise_multiplier)
        is_cheaper = request.noise_multiplier > noise_multipliers[0]
        return None if is_cheaper else Refusal(RefusalCode.BUDGET_EXCEEDED)

    seller.overrides[OpenTraining] = refuse_first_cost
    payment = await market.hold_payment([seller], **quote_fields)
    await wait_until(
        lambda: any(x.pilot_id.startswith("outcome") for x in seller.list_requests(CloseTraining))
    )
    monkeypatch.setattr(harness, "BUDGET", replace(harness.BUDGET, fresh_pilot_rho=rho))
    await wait_for_heartbeat(market, seller)

    assert (await market.wait_for_payment(payment)).void_reason == expected_void_reason
    assert await list_failures(market) == []


@run_with_market(node_count=2, outcome_audit_share=1.0)
async def test_auditor_reads_a_lowered_ceiling_whose_event_it_has_missed(market, monkeypatch):
    seller, quote_fields = await add_piloted_seller(market)
    gateway, auditor = market.nodes
    monkeypatch.setattr(outcome_pilots, "_MAX_HEARTBEAT_WAIT_SECONDS", 0.0)
    gateway.payments.sweep_payments = AsyncMock()

    async def lower_ceiling_and_refuse(_):
        auditor.presence_feed._apply_event = Mock()
        monkeypatch.setattr(harness, "BUDGET", test_audit_verdicts.EMPTY_BUDGET)
        await wait_for_heartbeat(market, seller)
        await gateway.presence_feed.consents.store_consent(seller.seller_id)
        return Refusal(RefusalCode.BUDGET_EXCEEDED)

    seller.overrides[OpenTraining] = lower_ceiling_and_refuse

    payment = await market.pay_quote([seller], node_index=1, **quote_fields)

    assert payment.void_reason == "outcome_audit_failed"
    assert await list_failures(market) == []


@run_with_market(outcome_audit_share=1.0)
async def test_ceiling_that_is_restored_before_the_verdict_withholds_no_pilots(market, monkeypatch):
    seller, quote_fields = await add_piloted_seller(market)
    budget = harness.BUDGET

    async def restore_budget(*_):
        monkeypatch.setattr(harness, "BUDGET", budget)
        await wait_for_heartbeat(market, seller)

    monkeypatch.setattr(outcome_pilots.OutcomePilots, "_wait_for_pilot_copies", restore_budget)
    monkeypatch.setattr(harness, "BUDGET", test_audit_verdicts.EMPTY_BUDGET)
    await wait_for_heartbeat(market, seller)

    await market.pay_quote([seller], **quote_fields)

    await market.nodes[0].market_caches.get_cache().refresh_snapshot()
    assert await count_offered_pilots(market, seller) == 2
