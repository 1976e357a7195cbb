"""A chunk reaches the store whichever of its two holders is lost."""

from lattice_exchange.exchange.tasks import chunk_repair, store_budget
from tests.exchange.market.harness import run_with_market
from tests.exchange.market.test_chunk_replication import (
    CHUNK,
    destroy_node,
    list_stored_expiries,
    start_holders,
    upload_chunk,
)


@run_with_market()
async def test_second_holder_copies_to_the_store_after_the_first_is_lost(market, monkeypatch):
    monkeypatch.setattr(store_budget, "BURST_SECONDS", 0.0)
    monkeypatch.setattr(chunk_repair, "MAX_ABSENCE_SECONDS", 0.0)
    holders = await start_holders(market, "east", "west")
    await upload_chunk(holders[0])
    first_id, _ = await holders[0].chunk_repairer.store.get_holder_ids(*CHUNK)
    first, second = sorted(holders, key=lambda node: node.config.node_id != first_id)
    await destroy_node(market, first)
    monkeypatch.setattr(store_budget, "BURST_SECONDS", 128.0)

    await second.chunk_repairer.repair_chunks()
    await second.chunk_repairer.copy_chunks_to_store()

    assert len(await list_stored_expiries(market)) == 1
