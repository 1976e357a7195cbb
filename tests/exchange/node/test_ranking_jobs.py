"""A ranking of many sellers runs as several worker jobs."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock

from lattice_exchange.exchange.quotes.quote_service import QuoteService
from lattice_exchange.exchange.quotes.seller_selection import SellerSelection
from lattice_exchange.protocol.api_quotes import RankingRequest


class RecordingPool:
    """Predicts each seller's number as its gain. Later jobs finish first."""

    worker_count = 8
    running_count = max_running_count = 0

    async def run_for_buyer(self, *arguments, **_):
        numbers = [int(seller_id) for seller_id in arguments[5]]
        self.running_count += 1
        self.max_running_count = max(self.max_running_count, self.running_count)
        for _ in range(100 - numbers[0]):
            await asyncio.sleep(0)
        self.running_count -= 1
        return [(MagicMock(predicted_gain=number), 1.0) for number in numbers]


def test_each_seller_keeps_its_result_and_most_workers_stay_free():
    selection = SellerSelection(MagicMock(), tuple(map(str, range(65))), [])
    pool = RecordingPool()
    service = QuoteService(
        **dict.fromkeys(("directory", "schemas", "signer", "quote_store", "metrics"), MagicMock()),
        tasks=SimpleNamespace(
            load_task=AsyncMock(
                return_value=MagicMock(file="task", task=MagicMock(validation_row_count=2_000))
            )
        ),
        selector=SimpleNamespace(
            select_sellers=AsyncMock(return_value=selection), get_min_prices=dict
        ),
        workers=pool,
        clock=lambda: 0.0,
        ledger=SimpleNamespace(get_credit=AsyncMock(return_value=MagicMock())),
    )

    ranking = asyncio.run(service.rank_sellers("buyer", RankingRequest("task")))

    expected = [(str(number), number) for number in reversed(range(65))]
    assert [(seller.seller_id, seller.predicted_gain) for seller in ranking.sellers] == expected
    assert pool.max_running_count == 2
