"""A seller's pilots advance on a link that is reset after a few slow rounds."""

import asyncio

from lattice_exchange.exchange.training import runner
from lattice_exchange.protocol.gateway.seller_messages import Policy
from lattice_exchange.protocol.gateway.training_messages import MixtureRequest, TrainingRound
from tests.exchange.market.harness import run_with_market, wait_until

ROUNDS_PER_CONNECTION = 5
MAX_CONNECTION_COUNT = 20


@run_with_market()
async def test_pilots_end_although_no_connection_lasts_until_the_next_checkpoint(
    market, monkeypatch
):
    monkeypatch.setattr(runner, "_MAX_UNSTORED_SECONDS", 0.005)
    seller, round_counts = await market.add_seller(policy=Policy()), [0]

    async def delay_round(_):
        round_counts[-1] += 1
        await asyncio.sleep(0.01 if round_counts[-1] <= ROUNDS_PER_CONNECTION else 600)

    def is_stalled():
        return round_counts[-1] > ROUNDS_PER_CONNECTION

    seller.overrides[TrainingRound] = delay_round
    await seller.enroll_table()
    for _ in range(MAX_CONNECTION_COUNT):
        await wait_until(lambda: is_stalled() or seller.list_requests(MixtureRequest))
        if is_stalled():
            round_counts.append(0)
            await seller.connect_to_gateway()

    assert seller.list_requests(MixtureRequest)
    assert len(round_counts) > 5
