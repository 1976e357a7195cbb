"""Connections to an exchange node that never send anything."""

import asyncio
import resource
import socket
from collections.abc import AsyncIterator
from contextlib import ExitStack, asynccontextmanager

# Above a node's default `max_connection_count`.
CONNECTION_COUNT = 10_000
CONNECTIONS_PER_SECOND = 2_000
_BATCH_SIZE = 100


@asynccontextmanager
async def hold_silent_connections(address: tuple[str, int]) -> AsyncIterator[None]:
    """Open `CONNECTION_COUNT` connections in the background, and close them at the end."""

    async def open_connections() -> None:
        for _ in range(CONNECTION_COUNT // _BATCH_SIZE):
            for _ in range(_BATCH_SIZE):
                connection = stack.enter_context(socket.socket())
                connection.setblocking(False)
                connection.connect_ex(address)
            await asyncio.sleep(_BATCH_SIZE / CONNECTIONS_PER_SECOND)

    limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limit))
    with ExitStack() as stack:
        async with asyncio.TaskGroup() as group:
            group.create_task(open_connections())
            yield
