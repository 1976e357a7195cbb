"""A training job that a seller left early is repeated once all of its sellers can train."""

import pytest

from lattice_exchange.exchange.training import runner
from lattice_exchange.protocol.seller_messages import Refusal, RefusalCode
from lattice_exchange.protocol.training_messages import TrainingRound
from lattice_exchange.valuation.pilots import planning
from tests.exchange.market.harness import run_with_market
from tests.exchange.market.test_delivery import (
    JOB_LABELS,
    NEEDS_A_JOB,
    TRAINING_ONLY,
    create_task,
    wait_for_delivery,
)


@pytest.fixture(autouse=True)
def configure_jobs(monkeypatch):
    monkeypatch.setattr(planning, "_MIN_JOB_SIZE_RATIO", 0.0)
    monkeypatch.setattr(runner, "_RETRY_DELAY_SECONDS", 0.01)


def refuse_rounds(seller, first_round_index, code=RefusalCode.NOT_APPROVED):
    async def refuse_round(request):
        return Refusal(code) if request.round_index >= first_round_index else None

    seller.overrides[TrainingRound] = refuse_round


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the truncated job is final")
@pytest.mark.parametrize(
    ("seller_count", "first_round_index", "code", "expected_round_counts"),
    [
        (1, 5, RefusalCode.PAUSED, [5, 16, 0]),
        (1, 5, RefusalCode.NOT_APPROVED, [5, 16, 0]),
        (2, 5, RefusalCode.NOT_APPROVED, [16, 16, 0]),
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
