import asyncio

import pytest
from pymongo import AsyncMongoClient
from pymongo.errors import ServerSelectionTimeoutError

from lattice_exchange.simulation.cluster.ports import LOOPBACK_HOST, reserve_port
from lattice_exchange.store.mongodb_client import limit_driver_calls

HANG_TIMEOUT_SECONDS = 60


@pytest.mark.anyio
async def test_repeated_cancellation_during_server_selection_leaves_client_usable():
    client = AsyncMongoClient(LOOPBACK_HOST, reserve_port())

    async def ping_absent_server(timeout_seconds):
        with limit_driver_calls(timeout_seconds):
            await client.admin.command("ping")

    tasks = [asyncio.create_task(ping_absent_server(HANG_TIMEOUT_SECONDS)) for _ in range(20)]
    await asyncio.sleep(0.2)
    for _ in range(2):
        for task in tasks:
            task.cancel()
        await asyncio.sleep(0)

    with pytest.raises(ServerSelectionTimeoutError):
        async with asyncio.timeout(HANG_TIMEOUT_SECONDS):
            await ping_absent_server(0.1)
    await client.close()
