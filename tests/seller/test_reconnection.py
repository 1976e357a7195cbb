"""The delays between a node's connection attempts, on a simulated clock."""

import asyncio
from types import SimpleNamespace

import pytest

from lattice_exchange.seller.node import node as node_module
from lattice_exchange.seller.node.node import SellerNode


def test_only_a_lasting_session_resets_the_backoff(node, state, monkeypatch):
    seller_node, clock, delays = SellerNode(node.config, state), [0.0], []

    async def fail_after_five_seconds(_):
        if len(delays) == 12:
            seller_node._session_start_time = clock[0]
        clock[0] += 5
        raise TimeoutError

    async def record_delay(delay_seconds):
        delays.append(delay_seconds)
        if len(delays) == 13:
            raise asyncio.CancelledError

    monkeypatch.setattr(seller_node, "_run_connection", fail_after_five_seconds)
    monkeypatch.setattr(node_module, "time", SimpleNamespace(monotonic=lambda: clock[0]))
    monkeypatch.setattr(node_module, "asyncio", SimpleNamespace(sleep=record_delay))

    with pytest.raises(asyncio.CancelledError):
        asyncio.run(seller_node._keep_connected())

    assert max(delays[0], delays[12]) <= 0.05
    assert delays[11] >= 0.75
