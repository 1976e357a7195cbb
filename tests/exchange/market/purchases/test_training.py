"""Pilots across nodes, crashes and missing sellers."""

import asyncio
import time

import msgspec
import pytest

from lattice_exchange.exchange.gateway.presence import Presence
from lattice_exchange.exchange.training import rounds, slots
from lattice_exchange.exchange.training import runner as runner_module
from lattice_exchange.exchange.training.runner import PilotJob
from lattice_exchange.models.network import Architecture
from lattice_exchange.protocol.gateway import seller_messages as messages
from lattice_exchange.protocol.gateway.training_messages import (
    CloseTraining,
    OpenTraining,
    TrainingRound,
    TrainingUpdate,
)
from lattice_exchange.valuation.pilots.coordinator import Participant, PilotPlan, decode_parameters
from tests.exchange.market.harness import BUDGET, DIMENSION, reply_with, run_with_market, wait_until

ROUND_COUNT = 8


def build_job(sellers, quorum):
    participants = tuple(
        Participant(seller.seller_id, seller.commitment_id or "table", 400, 0.5, 2.0, 0.1, 1.0)
        for seller in sellers
    )
    architecture = Architecture(DIMENSION, 0, 2)
    plan = PilotPlan("p", "pilot", architecture, participants, ROUND_COUNT, 1, 1.0, 0.5, 0, quorum)
    return PilotJob("training_job", plan)


async def run_stored_job(market, job):
    """Store and run `job`, and return its result."""
    node = market.nodes[-1]
    await node.runner.run_job(await node.runner.submit_job(job))
    (result,) = await node.evidence.get_pilot_results([job.plan.pilot_id])
    return result


@run_with_market(node_count=2)
async def test_solo_pilots_resume_at_another_node_without_a_second_release(market):
    seller = await market.add_listed_seller(node_index=0)
    answer_lost = asyncio.Event()

    async def lose_answer(request):
        if request.round_index == 6 and not answer_lost.is_set():
            await seller.answer_honestly(request)
            answer_lost.set()
            await asyncio.Future()

    seller.overrides[TrainingRound] = lose_answer
    seller.policy = messages.Policy()
    await answer_lost.wait()
    await market.crash_node(0)
    await seller.connect_to_gateway(node_index=1)

    evidence = market.nodes[1].evidence
    await wait_until(lambda: len(evidence.get_solo_pilot_ids(seller.commitment_id)) == 2)
    results = await evidence.get_pilot_results(evidence.get_solo_pilot_ids(seller.commitment_id))
    assert [result.missing_seller_ids for result in results] == [(), ()]
    round_count = sum(request.round_count + 1 for request in seller.opened_sessions.values())
    assert len(seller.opened_sessions) == 2
    assert sum(seller.computed_rounds.values()) == len(seller.computed_rounds) == round_count
    assert all(result.label_counts.decode_counts().all() for result in results)
    # Each round adds 0.001 to each weight, so the mean of rounds 9 to 16 shows that none was lost.
    first, *_, last = (
        decode_parameters(request.parameters)
        for request in seller.list_requests(TrainingRound)
        if request.pilot_id == results[0].pilot_id
    )
    assert last - first == pytest.approx(0.001 * 12.5, rel=0.01)


@run_with_market(node_count=2)
async def test_job_reaches_the_sellers_of_every_node(market):
    sellers = [await market.add_seller(node_index) for node_index in (0, 1)]
    for seller in sellers:
        await market.wait_for_reason(seller, None)

    result = await run_stored_job(market, build_job(sellers, quorum=2))

    assert (result.weights, result.missing_seller_ids) == ((0.5, 0.5), ())
    assert result.checkpoints
    await wait_until(lambda: all(s.list_requests(CloseTraining) for s in sellers))


@pytest.mark.parametrize("fault", ["offline", "stalled", "refusing", "malformed"])
@run_with_market()
async def test_pilot_is_labelled_by_the_sellers_that_answered(market, monkeypatch, fault):
    monkeypatch.setattr(rounds, "_MIN_GRACE_SECONDS", 0.2)
    healthy, faulty = await market.add_seller(), await market.add_seller()
    if fault == "offline":
        await faulty.close_connection()
    elif fault == "stalled":
        faulty.block_requests(TrainingRound)
    elif fault == "refusing":
        refusal = messages.Refusal(messages.RefusalCode.BUDGET_EXCEEDED)
        faulty.overrides[OpenTraining] = reply_with(refusal)
    else:
        faulty.overrides[TrainingRound] = reply_with(TrainingUpdate(b"short"))

    result = await run_stored_job(market, build_job([healthy, faulty], quorum=1))

    assert result.seller_ids == (healthy.seller_id,)
    assert result.missing_seller_ids == (faulty.seller_id,)
    assert len(healthy.computed_rounds) == ROUND_COUNT
    if fault == "stalled":
        assert len(faulty.list_requests(TrainingRound)) == 1


@run_with_market()
async def test_pilot_without_a_quorum_is_not_evidence(market):
    healthy, refusing = await market.add_seller(), await market.add_seller()
    refusal = messages.Refusal(messages.RefusalCode.NOT_APPROVED)
    refusing.overrides[OpenTraining] = reply_with(refusal)

    result = await run_stored_job(market, build_job([healthy, refusing], quorum=2))

    assert result.checkpoints == ()
    assert not market.nodes[0].evidence.get_pilot_entry("p").has_checkpoints


@run_with_market(max_concurrent_pilots=1, round_timeout_seconds=1e6)
async def test_stalled_seller_loses_its_slot_and_keeps_its_pilots(market, monkeypatch):
    monkeypatch.setattr(slots, "MAX_HOLD_SECONDS", 0.2)
    stalled, healthy = await market.add_listed_seller(), await market.add_listed_seller()
    evidence, resumed = market.nodes[0].evidence, stalled.block_requests(TrainingRound)
    stalled.policy = messages.Policy()
    await wait_until(lambda: stalled.list_requests(TrainingRound))

    healthy.policy = messages.Policy()

    await wait_until(lambda: len(evidence.get_solo_pilot_ids(healthy.commitment_id)) == 2)
    resumed.set()
    await wait_until(lambda: len(evidence.get_solo_pilot_ids(stalled.commitment_id)) == 2)
    assert sum(stalled.computed_rounds.values()) == sum(healthy.computed_rounds.values())


@run_with_market(max_concurrent_pilots=1, round_timeout_seconds=1e6)
async def test_enrollment_does_not_wait_for_the_slots_of_pilots(market, monkeypatch):
    monkeypatch.setattr(slots, "MAX_HOLD_SECONDS", 1e6)
    stalled = await market.add_listed_seller()
    stalled.block_requests(TrainingRound)
    stalled.policy = messages.Policy()
    await wait_until(lambda: stalled.list_requests(TrainingRound))

    waiting = await market.add_listed_seller(policy=messages.Policy())

    await wait_until(lambda: market.nodes[0].runner.list_jobs("solo", waiting.seller_id))
    assert not waiting.list_requests(OpenTraining)


@run_with_market(round_timeout_seconds=0.5)
async def test_job_ends_at_its_deadline_if_a_seller_never_answers(market, monkeypatch):
    monkeypatch.setitem(runner_module._MAX_ROUND_ATTEMPT_COUNTS, "training_job", 10**9)
    seller = await market.add_listed_seller()
    seller.block_requests(TrainingRound)

    result = await run_stored_job(market, build_job([seller], quorum=1))

    assert result.checkpoints == ()
    await wait_until(lambda: seller.list_requests(CloseTraining))


@run_with_market()
async def test_stored_plan_wins_over_a_later_plan_with_its_id(market):
    seller, node = await market.add_listed_seller(), market.nodes[0]
    seller.block_requests(OpenTraining)
    runner, job = node.runner, build_job([seller], quorum=1)
    stored_job = await runner.submit_job(job)

    later_job = PilotJob(
        "training_job", msgspec.structs.replace(job.plan, round_count=2 * ROUND_COUNT)
    )

    assert await runner.submit_job(later_job) == stored_job
    assert stored_job.plan.round_count == ROUND_COUNT


@pytest.mark.parametrize("unit_count", [0, 150, 10**9])
@run_with_market()
async def test_a_reported_unit_count_can_only_lower_the_planned_size(market, unit_count):
    seller, node = await market.add_listed_seller(), market.nodes[0]
    await seller.close_connection()
    await market.wait_for_reason(seller, "offline")
    budget = msgspec.structs.replace(
        BUDGET,
        training_rho=0.1,
        fresh_training_rho=0.8,
        training_row_weight=0.5,
        unit_count=unit_count,
    )
    heartbeat = messages.Heartbeat(seller.commitment_id, messages.Policy(), budget)
    presence = Presence(
        seller_id=seller.seller_id,
        node_id="",
        gateway_url="",
        connected_at=0,
        heartbeat=heartbeat,
        received_at=time.time(),
    )
    node.presence.set_local(seller.seller_id, presence)

    candidate = node.runner.build_candidate(seller.seller_id, seller.commitment_id, "training")

    row_count = node.evidence.get_row_count(seller.commitment_id)
    assert candidate.row_count == (150 if unit_count == 150 else row_count)
    assert (candidate.remaining_rho, candidate.mean_row_weight) == (0.8, 0.5)
