"""Which handshakes a failed heartbeat ends."""

import asyncio
from types import SimpleNamespace

import pytest
from pymongo.pool_options import PoolOptions

from lattice_exchange.store.mongodb_store import handshake as mongodb_handshake

ADDRESS = ("127.0.0.1", 27017)


@pytest.mark.anyio
async def test_failed_heartbeat_ends_an_operations_handshake_but_not_a_monitors(monkeypatch):
    """The monitor's own error is the one that tells a foreign certificate from an outage."""
    has_reply = asyncio.Event()

    async def reject_certificate(*_):
        await has_reply.wait()
        raise ConnectionError("CERTIFICATE_VERIFY_FAILED")

    monkeypatch.setattr(mongodb_handshake, "_open_connection", reject_certificate)
    operation, monitor = (
        asyncio.create_task(mongodb_handshake._open_connection_with_timeout(ADDRESS, options))
        for options in (PoolOptions(), PoolOptions(pause_enabled=False))
    )
    await asyncio.sleep(0)

    mongodb_handshake.HandshakeInterrupter().failed(SimpleNamespace(connection_id=ADDRESS))

    with pytest.raises(TimeoutError):
        await operation
    has_reply.set()
    with pytest.raises(ConnectionError, match="CERTIFICATE"):
        await monitor
