"""Names and connection settings that the store and the replica supervisors share."""

import asyncio
from collections.abc import Awaitable, Sequence
from typing import Any, TypeVar

import pymongo
from pymongo import AsyncMongoClient

from lattice_exchange.protocol.tls import TlsFiles

REPLICA_SET_NAME = "lattice"
REPLICA_COUNT = 3
QUORUM_SIZE = 2
DATABASE_NAME = "lattice"
COLLECTION_NAME = "documents"
# Has one document, with the `format_version` of the store.
FORMAT_COLLECTION_NAME = "format"
EXPIRY_FIELD = "expires_at"

BsonDocument = dict[str, Any]
MongoClient = AsyncMongoClient[BsonDocument]
T = TypeVar("T")

# The event loop keeps only weak references to tasks.
_driver_tasks: set[asyncio.Task[Any]] = set()


def build_client_options(tls: TlsFiles) -> dict[str, Any]:
    """Return the driver options that authenticate with a certificate and detect failures early."""
    return {
        "tls": True,
        "tlsCAFile": tls.ca_file,
        "tlsCertificateKeyFile": tls.key_file,
        "authMechanism": "MONGODB-X509",
        # The driver interrupts the operations on a silent server after the sum of these two.
        "heartbeatFrequencyMS": 500,
        "connectTimeoutMS": 1500,
    }


def create_client(addresses: Sequence[str], tls: TlsFiles, **options: Any) -> MongoClient:
    """Return a client that connects on first use."""
    return AsyncMongoClient(list(addresses), **build_client_options(tls), **options)


async def run_driver_call(call: Awaitable[T], timeout_seconds: float) -> T:
    """Await `call` under the driver's own deadline, in a task that is never cancelled.

    The driver uses `asyncio.wait_for`, which before Python 3.12 can discard a cancellation, or
    leave the topology lock held by no task. A cancelled caller returns at once, and `call`
    continues until its deadline, so a write in it has an unknown outcome.
    """

    async def await_call() -> T:
        with pymongo.timeout(timeout_seconds):
            return await call

    task = asyncio.create_task(await_call())
    _driver_tasks.add(task)
    task.add_done_callback(_discard_task)
    return await asyncio.shield(task)


def _discard_task(task: asyncio.Task[Any]) -> None:
    _driver_tasks.discard(task)
    if not task.cancelled():
        task.exception()  # Keeps asyncio from logging the error of a call whose caller has left.
