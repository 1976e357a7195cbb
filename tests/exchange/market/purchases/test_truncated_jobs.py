"""A training job that a seller left early is repeated once all of its sellers can train."""

import pytest
from msgspec.structs import replace

from lattice_exchange.exchange.training import runner
from lattice_exchange.protocol.gateway.seller_messages import Refusal, RefusalCode
from lattice_exchange.protocol.gateway.training_messages import TrainingRound
from lattice_exchange.valuation.pilots import planning
from tests.exchange.market.harness import run_with_market
from tests.exchange.market.purchases.test_delivery import (
    JOB_LABELS,
    NEEDS_A_JOB,
    TRAINING_ONLY,
    create_task,
    list_charged_pilot_ids,
    pay_concurrently,
    wait_for_delivery,
    wait_for_heartbeat,
    wait_for_release,
)


@pytest.fixture(autouse=True)
def configure_jobs(monkeypatch):
    monkeypatch.setattr(planning, "_MIN_JOB_SIZE_RATIO", 0.0)
    monkeypatch.setattr(runner, "_RETRY_DELAY_SECONDS", 0.01)


def refuse_rounds(seller, first_round_index, code=RefusalCode.NOT_APPROVED):
    async def refuse_round(request):
        return Refusal(code) if request.round_index >= first_round_index else None

    seller.overrides[TrainingRound] = refuse_round


@pytest.mark.parametrize(
    ("seller_count", "first_round_index", "code", "expected_round_counts"),
    [
        (1, 5, RefusalCode.PAUSED, [5, 16, 0]),
        (1, 5, RefusalCode.NOT_APPROVED, [5, 16, 0]),
        (2, 5, RefusalCode.NOT_APPROVED, [16, 16, 0]),
        (2, 5, RefusalCode.PAUSED, [16, 16, 0]),
    ],
)
@run_with_market()
async def test_job_that_a_seller_left_early_is_repeated(
    market, seller_count, first_round_index, code, expected_round_counts
):
    sellers = [await market.add_listed_seller(policy=TRAINING_ONLY) for _ in range(seller_count)]
    task_id, round_counts = await create_task(market, JOB_LABELS), []
    refuse_rounds(sellers[0], first_round_index, code)

    for _ in expected_round_counts:
        payment = await market.pay_quote(sellers, task_id=task_id, **NEEDS_A_JOB)
        delivery, _ = await wait_for_delivery(market, payment)
        round_counts.append(delivery.completed_round_count)
        sellers[0].overrides = {}

    assert round_counts == expected_round_counts


@pytest.mark.parametrize("later_round_index", [1, 5])
@run_with_market()
async def test_repeats_are_bounded_and_change_no_earlier_delivery(market, later_round_index):
    seller = await market.add_listed_seller(policy=TRAINING_ONLY)
    task_id, reader = await create_task(market, JOB_LABELS), market.nodes[0].delivery_reader
    results = []

    for round_index in (5, later_round_index, later_round_index, 16):
        refuse_rounds(seller, round_index)
        payment = await market.pay_quote([seller], task_id=task_id, **NEEDS_A_JOB)
        payment = await wait_for_release(market, payment)
        results.append(
            (payment, await reader.get_delivery(payment), await reader.export_model(payment))
        )

    round_counts = [delivery.completed_round_count for _, delivery, _ in results]
    assert round_counts == [5, later_round_index, later_round_index, 0]
    for payment, delivery, model_file in results:
        assert await reader.get_delivery(payment) == delivery
        assert await reader.export_model(payment) == model_file


@pytest.mark.parametrize(
    "changes", [{"paused": True}, {"approved_buyer_ids": ()}, {"approved_purposes": ()}]
)
@run_with_market()
async def test_job_is_not_repeated_without_the_consent_of_every_seller(market, changes):
    leaving, remaining = [await market.add_listed_seller(policy=TRAINING_ONLY) for _ in range(2)]
    payments, round_events = await pay_concurrently(market, [leaving, remaining], [0, 0])
    leaving.policy = replace(leaving.policy, **changes)
    await wait_for_heartbeat(market, leaving)
    refuse_rounds(leaving, 5)

    for event in round_events:
        event.set()
    for payment in payments:
        await wait_for_release(market, payment)

    (job_id,) = list_charged_pilot_ids(remaining)
    assert market.nodes[0].evidence.get_pilot_entry(job_id).is_interrupted


@pytest.mark.parametrize("paused_count", [1, 2], ids=["with_quorum", "without_quorum"])
@run_with_market()
async def test_job_waits_for_paused_sellers_after_one_attempt(market, monkeypatch, paused_count):
    monkeypatch.setitem(runner._MAX_ROUND_ATTEMPT_COUNTS, "training_job", 2)
    running, *paused = [
        await market.add_listed_seller(policy=TRAINING_ONLY) for _ in range(1 + paused_count)
    ]
    task_id, job_counts = await create_task(market, JOB_LABELS), []

    for is_paused in (True, True, False, False):
        for seller in paused:
            seller.policy = replace(TRAINING_ONLY, paused=is_paused)
            refuse_rounds(seller, 0 if is_paused else 16, RefusalCode.PAUSED)
            await wait_for_heartbeat(market, seller)
        payment = await market.pay_quote([running, *paused], task_id=task_id, **NEEDS_A_JOB)
        await wait_for_release(market, payment)
        job_counts.append(len(list_charged_pilot_ids(running)))

    assert job_counts == [1, 1, 2, 2]


@pytest.mark.parametrize(("seller_count", "first_round_index"), [(1, 1), (2, 0)])
@run_with_market()
async def test_every_attempt_counts_whatever_its_result(market, seller_count, first_round_index):
    sellers = [await market.add_listed_seller(policy=TRAINING_ONLY) for _ in range(seller_count)]
    task_id = await create_task(market, JOB_LABELS)
    refuse_rounds(sellers[0], first_round_index)

    for _ in range(4):
        payment = await market.pay_quote(sellers, task_id=task_id, **NEEDS_A_JOB)
        await wait_for_release(market, payment)

    assert len(list_charged_pilot_ids(sellers[-1])) == 3
