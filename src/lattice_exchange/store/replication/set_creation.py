"""The command with which the first starter creates a new replica set."""

import asyncio
import contextlib

from pymongo.errors import OperationFailure, PyMongoError

from lattice_exchange.store.mongodb_store.client import BsonDocument
from lattice_exchange.store.replication.config import ReplicaConfig
from lattice_exchange.store.replication.membership import build_set_config
from lattice_exchange.store.replication.planning import ALL_INDEXES
from lattice_exchange.store.replication.server import MongodServer

_TIMEOUT_SECONDS = 30.0
_RETRY_DELAY_SECONDS = 0.1
_ALREADY_INITIALIZED = 23


async def create_set(config: ReplicaConfig, server: MongodServer) -> None:
    """Create a replica set in which all three replicas vote."""
    set_config = build_set_config(config, ALL_INDEXES)
    async with asyncio.timeout(_TIMEOUT_SECONDS):
        # The command fails until all servers have finished starting.
        while server.is_running:
            with contextlib.suppress(PyMongoError):
                await _initiate_set(server, set_config)
                return
            await asyncio.sleep(_RETRY_DELAY_SECONDS)


async def _initiate_set(server: MongodServer, set_config: BsonDocument) -> None:
    try:
        await server.run_command("replSetInitiate", set_config)
    except OperationFailure as error:
        if error.code != _ALREADY_INITIALIZED:
            raise
