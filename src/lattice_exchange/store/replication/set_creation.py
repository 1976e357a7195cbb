"""The commands with which the first starter of a plan makes an election possible."""

import asyncio
import contextlib

from pymongo.errors import OperationFailure, PyMongoError

from lattice_exchange.store.mongodb_client import BsonDocument
from lattice_exchange.store.replication.config import ReplicaConfig
from lattice_exchange.store.replication.membership import build_set_config
from lattice_exchange.store.replication.messages import RecoveryPlan
from lattice_exchange.store.replication.server import MongodServer

_TIMEOUT_SECONDS = 30.0
_RETRY_DELAY_SECONDS = 0.1
_ALREADY_INITIALIZED = 23


async def apply_plan(config: ReplicaConfig, server: MongodServer, plan: RecoveryPlan) -> None:
    """Create the replica set or force its configuration, if `plan` asks for either."""
    set_config = build_set_config(config, plan.starter_indexes)
    async with asyncio.timeout(_TIMEOUT_SECONDS):
        # Both commands fail until the servers involved have finished starting.
        while server.is_running:
            with contextlib.suppress(PyMongoError):
                if plan.is_initialization:
                    await _initiate_set(server, set_config)
                elif plan.forced_config_version is not None:
                    await _force_config(server, set_config, plan.forced_config_version)
                return
            await asyncio.sleep(_RETRY_DELAY_SECONDS)


async def _initiate_set(server: MongodServer, set_config: BsonDocument) -> None:
    try:
        await server.run_command("replSetInitiate", set_config)
    except OperationFailure as error:
        if error.code != _ALREADY_INITIALIZED:
            raise


async def _force_config(server: MongodServer, set_config: BsonDocument, version: int) -> None:
    # Forcing is safe here: the round has stopped the third replica, which cannot start again
    # without a barrier on these two.
    await server.run_command("replSetReconfig", {**set_config, "version": version + 1}, force=True)
