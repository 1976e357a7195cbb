"""The total limit on a buyer's tasks, which purchases raise."""

import pytest

from lattice_exchange.exchange.tasks import task_quota
from lattice_exchange.protocol.api_operator import PartyUpdate, Quota, SettingsUpdate
from lattice_exchange.protocol.errors import LatticeError
from tests.exchange.market.harness import BUYER_ID, LINE_CENTS, run_with_market
from tests.exchange.market.purchases import test_delivery
from tests.exchange.market.purchases.test_delivery import (
    NOTHING_AT_RISK,
    create_task,
    wait_for_delivery,
)

withhold_reference_set = test_delivery.withhold_reference_set_from_free_models


@run_with_market()
async def test_tasks_beyond_the_free_allowance_require_a_delivered_purchase(market, monkeypatch):
    monkeypatch.setattr(task_quota, "_WINDOW_SECONDS", 0.0)
    directory = market.nodes[0].directory
    await directory.update_party(BUYER_ID, PartyUpdate(quota=Quota(tasks_per_day=1)))
    await directory.update_settings(SettingsUpdate(cents_per_point=LINE_CENTS))
    quota = market.nodes[0].tasks.creator.task_quota

    async def use_allowance(name, task_count):
        for index in range(task_count):
            await quota.charge_quota(BUYER_ID, f"{name}-{index}")
        await quota.charge_quota(BUYER_ID, f"{name}-{task_count - 1}")  # A retry is free.
        with pytest.raises(LatticeError, match=r"limit_exceeded: .* allowance"):
            await quota.check_quota(BUYER_ID, "another")

    seller, task_id = await market.add_listed_seller(), await create_task(market)
    await use_allowance("free", task_quota.FREE_DAY_COUNT - 1)

    await wait_for_delivery(
        market, await market.pay_quote([seller], task_id=task_id, **NOTHING_AT_RISK)
    )

    await use_allowance("earned", task_quota.TASKS_PER_PURCHASED_POINT)
