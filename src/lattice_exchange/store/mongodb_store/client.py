"""Names, connection settings and driver calls that the store and the supervisors share."""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Sequence
from typing import Any, TypeVar

import pymongo
from pymongo import AsyncMongoClient, DeleteOne
from pymongo.asynchronous.collection import AsyncCollection
from pymongo.errors import BulkWriteError, NetworkTimeout, OperationFailure, PyMongoError

from lattice_exchange.protocol.errors import ErrorCode
from lattice_exchange.protocol.network.tls import TlsFiles
from lattice_exchange.store.base import StoreError
from lattice_exchange.store.mongodb_store.handshake import (
    HandshakeInterrupter,
    install_handshake_timeout,
)

REPLICA_SET_NAME = "lattice"
REPLICA_COUNT = 3
QUORUM_SIZE = 2
DATABASE_NAME = "lattice"
COLLECTION_NAME = "documents"
# Has one document, with the `format_version` of the store.
FORMAT_COLLECTION_NAME = "format"
EVENT_COLLECTION_NAME = "events"
# These two are in each replica's `local` database, which is not replicated.
SPOOL_COLLECTION_NAME = "lattice_spool"
HEALTH_COLLECTION_NAME = "lattice_health"
EXPIRY_FIELD = "expires_at"
UNAUTHORIZED = 13
JOURNAL_FLUSH_INTERVAL_MILLISECONDS = 30

BsonDocument = dict[str, Any]
MongoClient = AsyncMongoClient[BsonDocument]
T = TypeVar("T")

_DUPLICATE_KEY = 11000
# By MongoDB's error code. A replica that is copying the data also knows no certificate.
_FAILURE_CAUSES = {
    11: "the replicas do not know the client certificate in `tls`",
    UNAUTHORIZED: "the replicas do not authorize the client certificate in `tls`",
    18: "the replicas rejected the client certificate in `tls`",
}
# The driver's own error names the cause, so it gets this long to raise it.
_DEADLINE_GRACE_SECONDS = 0.6
_CLOSE_TIMEOUT_SECONDS = 0.2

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
        # By default the third failed handshake fails an operation, whatever its deadline.
        "maxAdaptiveRetries": 10,
    }


def create_client(
    addresses: Sequence[str], tls: TlsFiles, *listeners: object, **options: Any
) -> MongoClient:
    """Return a client that connects on first use, and passes the driver's events to `listeners`."""
    install_handshake_timeout()
    options["event_listeners"] = [HandshakeInterrupter(), *listeners]
    return AsyncMongoClient(list(addresses), **build_client_options(tls) | options)


def create_set_client(
    addresses: Sequence[str],
    tls: TlsFiles,
    min_connection_count: int = 0,
    *listeners: object,
    **options: Any,
) -> MongoClient:
    """Return a client of the primary that keeps `min_connection_count` open to every replica.

    The calls that waited for an election would otherwise wait for their handshakes too.
    """
    # The driver logs a traceback whenever it fails to refill the pool of an absent replica.
    logging.getLogger("pymongo.client").setLevel(logging.CRITICAL)
    return create_client(
        addresses,
        tls,
        *listeners,
        replicaSet=REPLICA_SET_NAME,
        minPoolSize=min_connection_count,
        **options,
    )


def create_direct_client(
    address: str, tls: TlsFiles, *listeners: object, **options: Any
) -> MongoClient:
    """Return a client of one replica. It has no server to choose, so it rarely polls this one."""
    return create_client(
        [address],
        tls,
        *listeners,
        directConnection=True,
        retryWrites=False,  # Unreplicated collections do not support them.
        serverMonitoringMode="poll",
        heartbeatFrequencyMS=10_000,
        **options,
    )


async def close_client(client: MongoClient) -> None:
    """Close `client`. That ends its server sessions, which must not wait for an absent server."""
    with contextlib.suppress(PyMongoError):
        await run_driver_call(client.close(), _CLOSE_TIMEOUT_SECONDS)


async def insert_absent_rows(
    collection: AsyncCollection[BsonDocument], rows: Sequence[BsonDocument]
) -> list[BsonDocument]:
    """Insert the `rows` with new keys, and return the others. The write concern covers both."""
    try:
        await collection.insert_many(rows, ordered=False)
    except BulkWriteError as error:
        codes = {failure["code"] for failure in error.details["writeErrors"]}
        if codes != {_DUPLICATE_KEY} or error.details["writeConcernErrors"]:
            raise
        return [rows[failure["index"]] for failure in error.details["writeErrors"]]
    return []


async def delete_local_rows(
    collection: AsyncCollection[BsonDocument], row_filter: BsonDocument
) -> None:
    """Delete from an unreplicated collection. A secondary refuses `delete_many` even there."""
    rows = await collection.find(row_filter, ["_id"]).to_list()
    if operations := [DeleteOne({**row_filter, **row}) for row in rows]:
        await collection.bulk_write(operations, ordered=False)


def convert_driver_error(error: PyMongoError, code: ErrorCode) -> StoreError:
    """Name the cause of `error` without the driver's message, which lists internal addresses."""
    cause = f"no majority of store replicas answered ({type(error).__name__})"
    if isinstance(error, OperationFailure):
        cause = _FAILURE_CAUSES.get(error.code or 0, cause)
    elif "CERTIFICATE" in str(error):  # The driver keeps only the text of a handshake's failure.
        cause = "TLS failed: a certificate has expired, or is not of the authority in `tls`"
    return StoreError(code, cause)


async def run_driver_call(call: Awaitable[T], timeout_seconds: float) -> T:
    """Await `call` under the driver's own deadline, in a task that is never cancelled.

    The driver uses `asyncio.wait_for`, which before Python 3.12 can discard a cancellation, or
    leave the topology lock held by no task. A cancelled caller returns at once, and `call`
    continues until its deadline, so a write in it has an unknown outcome. The caller also returns
    if the driver overruns the deadline.
    """

    async def await_call() -> T:
        with pymongo.timeout(timeout_seconds):
            return await call

    task = asyncio.create_task(await_call())
    _driver_tasks.add(task)
    task.add_done_callback(_discard_task)
    await asyncio.wait([task], timeout=timeout_seconds + _DEADLINE_GRACE_SECONDS)
    if not task.done():
        raise NetworkTimeout(f"the driver did not return within {timeout_seconds=:g}")
    return task.result()


def _discard_task(task: asyncio.Task[Any]) -> None:
    _driver_tasks.discard(task)
    if not task.cancelled():
        task.exception()  # Keeps asyncio from logging the error of a call whose caller has left.
