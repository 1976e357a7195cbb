"""A node frees its caches when no write to them can succeed."""

import shutil
from types import SimpleNamespace

from tests.exchange.market.harness import BUYER_ID, run_with_market, wait_until


@run_with_market()
async def test_caches_are_emptied_when_another_writer_fills_the_disk(market, monkeypatch):
    await market.nodes[0].tasks.chunks.cache_chunk(BUYER_ID, b"chunk")
    (path,) = market.directory.rglob("cache/chunk-*")

    monkeypatch.setattr(shutil, "disk_usage", lambda _path: SimpleNamespace(free=0))

    await wait_until(lambda: not path.exists())
