"""A training job that ends before its first checkpoint counts as an attempt."""

from lattice_exchange.exchange.training import runner
from lattice_exchange.valuation.pilots import planning
from tests.exchange.market.harness import run_with_market
from tests.exchange.market.purchases.test_delivery import (
    JOB_LABELS,
    NEEDS_A_JOB,
    TRAINING_ONLY,
    create_task,
    wait_for_delivery,
)
from tests.exchange.market.purchases.test_truncated_jobs import refuse_rounds


@run_with_market()
async def test_jobs_without_a_checkpoint_are_repeated_at_most_twice(market, monkeypatch):
    monkeypatch.setattr(planning, "_MIN_JOB_SIZE_RATIO", 0.0)
    monkeypatch.setattr(runner, "_RETRY_DELAY_SECONDS", 0.01)
    seller = await market.add_listed_seller(policy=TRAINING_ONLY)
    task_id, round_counts = await create_task(market, JOB_LABELS), []
    refuse_rounds(seller, 1)

    for _ in range(4):
        payment = await market.pay_quote([seller], task_id=task_id, **NEEDS_A_JOB)
        delivery, _ = await wait_for_delivery(market, payment)
        round_counts.append(delivery.completed_round_count)

    assert round_counts == [1, 1, 1, 0]
