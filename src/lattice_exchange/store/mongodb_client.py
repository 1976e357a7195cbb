"""Names and connection settings that the store and the replica supervisors share."""

import asyncio
import contextlib
import sys
from collections.abc import Awaitable, Iterator, Sequence
from typing import Any, TypeVar

import pymongo.lock
from pymongo import AsyncMongoClient

from lattice_exchange.protocol.tls import TlsFiles
from lattice_exchange.store.base import STORE_FORMAT_VERSION

REPLICA_SET_NAME = "lattice"
REPLICA_COUNT = 3
QUORUM_SIZE = 2
DATABASE_NAME = f"lattice_v{STORE_FORMAT_VERSION}"
COLLECTION_NAME = "documents"
EXPIRY_FIELD = "expires_at"

BsonDocument = dict[str, Any]
MongoClient = AsyncMongoClient[BsonDocument]
T = TypeVar("T")


async def _wait_in_current_task(awaitable: Awaitable[T], timeout_seconds: float | None) -> T:
    async with asyncio.timeout(timeout_seconds):
        return await awaitable


# Before Python 3.12, `asyncio.wait_for` runs the driver's `Condition.wait` in a second task. After
# a badly timed cancellation that task reacquires the topology lock, nothing releases it, and every
# later call hangs past its deadline. This is the implementation of Python 3.12.
if sys.version_info < (3, 12):
    vars(pymongo.lock)["wait_for"] = _wait_in_current_task


def build_client_options(tls: TlsFiles) -> dict[str, Any]:
    """Return the driver options that authenticate with a certificate and detect failures early."""
    return {
        "tls": True,
        "tlsCAFile": tls.ca_file,
        "tlsCertificateKeyFile": tls.key_file,
        "authMechanism": "MONGODB-X509",
        # The driver interrupts the operations on a silent server after the sum of these two.
        "heartbeatFrequencyMS": 500,
        "connectTimeoutMS": 2000,
    }


def create_client(addresses: Sequence[str], tls: TlsFiles, **options: Any) -> MongoClient:
    """Return a client that connects on first use."""
    return AsyncMongoClient(list(addresses), **build_client_options(tls), **options)


@contextlib.contextmanager
def limit_driver_calls(timeout_seconds: float) -> Iterator[None]:
    """Give the enclosed driver calls one deadline, and deliver a cancellation that they lose.

    The driver uses `asyncio.wait_for`, which before Python 3.12 discards a cancellation that
    arrives together with the reply. A cancelled loop of store calls would then never end.
    """
    task = asyncio.current_task()
    cancellation_count = task.cancelling() if task else 0
    try:
        with pymongo.timeout(timeout_seconds):
            yield
    finally:
        if task and task.cancelling() > cancellation_count:
            raise asyncio.CancelledError
