"""The exchange judges an audit's secret round, and never by the answer to another request."""

from unittest.mock import AsyncMock

import numpy as np
import pytest
from msgspec.structs import replace

from lattice_exchange.protocol.gateway.training_messages import (
    OpenTraining,
    TrainingOpened,
    TrainingRound,
    TrainingUpdate,
)
from lattice_exchange.valuation.pilots import challenge_planning, shortfall
from lattice_exchange.valuation.pilots.coordinator import PilotState
from tests.exchange.market import harness
from tests.exchange.market.harness import run_with_market
from tests.exchange.market.purchases.test_audit_verdicts import (
    add_piloted_seller,
    count_offered_pilots,
)
from tests.exchange.market.purchases.test_delivery import wait_for_heartbeat
from tests.exchange.market.test_listings import list_failures


@pytest.fixture(autouse=True)
def allow_challenges_on_small_tables(monkeypatch):
    monkeypatch.setattr(shortfall, "_MIN_EFFECTIVE_SIZE", 0)
    monkeypatch.setattr(challenge_planning, "_MIN_PREDICTED_DESCENT", 0)


async def answer_challenge(request):
    """Remove the class-specific part of the first round's weights, as enough steps would."""
    if request.round_index:
        return None
    weights = np.frombuffer(request.parameters, "<f4").reshape(-1, 2)
    return TrainingUpdate(weights.mean(axis=1).repeat(2).tobytes())


def replay_solo_model(seller):
    solo_parameters = next(
        x.parameters for x in seller.list_requests(TrainingRound) if not x.learning_rates
    )
    seller.overrides[TrainingRound] = AsyncMock(return_value=TrainingUpdate(solo_parameters))


def list_audit_ids(seller):
    return [key for key in seller.opened_sessions if key.startswith("outcome")]


@run_with_market(outcome_audit_share=1.0)
async def test_seller_that_replays_its_solo_model_is_not_paid_and_sells_only_its_sketch(market):
    seller, quote_fields = await add_piloted_seller(market)
    replay_solo_model(seller)

    payment = await market.pay_quote([seller], **quote_fields)

    assert payment.void_reason == "outcome_audit_failed"
    assert await count_offered_pilots(market, seller) == 0
    assert (await market.get_status(seller)).state == "listed"


@run_with_market(outcome_audit_share=1.0)
async def test_passed_challenge_is_archived_before_the_next_round(market):
    seller, quote_fields = await add_piloted_seller(market)
    seller.overrides[TrainingRound] = answer_challenge
    node, archived_rounds = market.nodes[0], []

    async def record_archived_round():
        for pilot_id in list_audit_ids(seller):
            state = await node.store.get_object(f"pilot/state/{pilot_id}", PilotState)
            archived_rounds.append((state.round_index, seller.computed_rounds[pilot_id, 1]))

    node.archive.wait_for_writes = record_archived_round
    payment = await market.pay_quote([seller], **quote_fields)

    assert (payment.status, archived_rounds[0]) == ("settled", (1, 0))


@run_with_market(outcome_audit_share=1.0)
async def test_audit_restarts_if_its_seller_is_ahead_of_a_lost_challenge(market):
    seller, quote_fields = await add_piloted_seller(market)

    async def resume_first_session(request):
        await seller.answer_honestly(request)
        del seller.overrides[OpenTraining]
        return TrainingOpened(0.1, 400, next_round_index=5)

    async def answer_round(request):
        if request.pilot_id == list_audit_ids(seller)[0]:
            return TrainingUpdate(bytes(len(request.parameters)))
        return await answer_challenge(request)

    seller.overrides = {OpenTraining: resume_first_session, TrainingRound: answer_round}
    payment = await market.pay_quote([seller], **quote_fields)

    assert (payment.status, len(list_audit_ids(seller))) == ("settled", 2)
    assert await list_failures(market) == []


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="its earlier audit is reused")
@run_with_market(outcome_audit_share=1.0)
async def test_seller_that_replayed_in_an_audit_without_a_challenge_is_not_paid_again(
    market, monkeypatch
):
    seller, quote_fields = await add_piloted_seller(market)
    replay_solo_model(seller)
    with monkeypatch.context() as patch:  # Release 0.4.0 stored such audits.
        patch.setattr(challenge_planning, "_MIN_PREDICTED_DESCENT", np.inf)
        await market.pay_quote([seller], **quote_fields)

    payment = await market.pay_quote([seller], **quote_fields)

    assert payment.void_reason == "outcome_audit_failed"


@run_with_market(outcome_audit_share=1.0)
async def test_challenge_has_longer_steps_if_its_seller_counts_erased_units(market, monkeypatch):
    learning_rates = []
    for factor in (1, 20):
        seller, quote_fields = await add_piloted_seller(market)
        row_count = market.nodes[0].evidence.get_row_count(seller.commitment_id)
        budget = replace(harness.BUDGET, unit_count=factor * row_count)
        monkeypatch.setattr(harness, "BUDGET", budget)
        await wait_for_heartbeat(market, seller)
        seller.overrides[TrainingRound] = answer_challenge
        await market.pay_quote([seller], **quote_fields)
        (pilot_id,) = list_audit_ids(seller)
        request = next(x for x in seller.list_requests(TrainingRound) if x.pilot_id == pilot_id)
        learning_rates.append(request.learning_rates[0])

    assert learning_rates[1] == pytest.approx(20 * learning_rates[0])
