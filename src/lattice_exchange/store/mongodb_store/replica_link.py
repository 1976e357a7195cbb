"""A client's direct connection to one replica, whatever that replica's role."""

import asyncio
import contextlib
import time
from collections.abc import Awaitable
from typing import NamedTuple, TypeVar

from pymongo import monitoring
from pymongo.asynchronous.collection import AsyncCollection
from pymongo.errors import PyMongoError
from pymongo.read_concern import ReadConcern
from pymongo.write_concern import WriteConcern

from lattice_exchange.protocol.errors import ErrorCode
from lattice_exchange.store.base import StoreError
from lattice_exchange.store.disk_space import MAX_REPLICA_RESERVE_BYTES, compute_spare_bytes
from lattice_exchange.store.mongodb_store.client import (
    COLLECTION_NAME,
    DATABASE_NAME,
    HEALTH_COLLECTION_NAME,
    JOURNAL_FLUSH_INTERVAL_MILLISECONDS,
    SPOOL_COLLECTION_NAME,
    BsonDocument,
    close_client,
    convert_driver_error,
    create_direct_client,
    run_driver_call,
)
from lattice_exchange.store.mongodb_store.replica_health import HealthReport, ProbeHistory
from lattice_exchange.store.settings import MongoConfig
from lattice_exchange.tracing.spans import start_span

T = TypeVar("T")

_MAX_CONNECTION_COUNT = 16
_PROBE_TIMEOUT_SECONDS = 3.0
_MONGODB_7_WIRE_VERSION = 21
_OMITTED_STATUS_SECTIONS = dict.fromkeys(("metrics", "locks", "repl", "tcmalloc"), 0)


class ServerProcess(NamedTuple):
    """One run of `mongod`."""

    process_id: object
    wire_version: int


class VoterView(NamedTuple):
    """The addresses that vote, according to the replica at `address`."""

    config_version: int
    address: str
    voter_addresses: frozenset[str]


class _ConnectionCounter(monitoring.ConnectionPoolListener):
    """Counts new connections. While the count stands still, the server cannot have restarted."""

    connection_count = 0

    def connection_ready(self, event: monitoring.ConnectionReadyEvent) -> None:
        self.connection_count += 1

    def _ignore_event(self, event: object) -> None:
        pass

    pool_created = pool_ready = pool_cleared = pool_closed = _ignore_event
    connection_created = connection_closed = connection_checked_in = _ignore_event
    connection_check_out_started = connection_check_out_failed = _ignore_event
    connection_checked_out = _ignore_event


class ReplicaLink:
    """The replica's collections, and how quickly it answers.

    Attributes:
        applied: The documents with every write that this replica has applied, committed or not.
        committed: The documents as of the latest commit that this replica knows of.
        spool: Immutable documents that await the primary. MongoDB does not replicate it.
        process: The server as of the latest `identify_process`, if it had caught up.
        is_catching_up: Whether it had not.
    """

    def __init__(self, address: str, config: MongoConfig) -> None:
        self._timeout_seconds = config.timeout_seconds
        self._address = address
        self._counter = _ConnectionCounter()
        self._client = create_direct_client(
            address, config.tls, self._counter, maxPoolSize=_MAX_CONNECTION_COUNT
        )
        local_database = self._client.get_database("local", write_concern=WriteConcern(1))
        self._health_reports = local_database[HEALTH_COLLECTION_NAME]
        self._identified_connection_count = 0
        self._call_start_times: list[float] = []
        self._probe_task: asyncio.Task[None] | None = None
        self.applied = self._get_documents("local")
        self.committed = self._get_documents("majority")
        self.spool = local_database[SPOOL_COLLECTION_NAME]
        self.probe_history = ProbeHistory()
        self.process: ServerProcess | None = None
        self.is_catching_up = False

    def estimate_latency(self, now: float) -> float:
        """Return the seconds that a call would take at least. Unanswered calls count too."""
        return max(
            self.probe_history.min_latency_seconds,
            self.probe_history.measure_silence(now),
            now - self._call_start_times[0] if self._call_start_times else 0.0,
        )

    async def run_call(self, call: Awaitable[T]) -> T:
        """Await `call`, which uses this link's collections. Raises `StoreError` at the deadline."""

        async def track_call() -> T:
            self._call_start_times.append(start_time := time.monotonic())
            try:
                return await call
            finally:
                self._call_start_times.remove(start_time)

        try:
            with start_span("store.replica", "remote", address=self._address):
                return await run_driver_call(track_call(), self._timeout_seconds)
        except PyMongoError as error:
            raise convert_driver_error(error, ErrorCode.UNAVAILABLE) from error

    async def identify_process(self) -> ServerProcess:
        """Return the server that sent the latest reply, or one that started after it.

        Raises:
            StoreError: Its supervisor has not yet found that it has caught up.
        """
        connection_count = self._counter.connection_count
        if self.process is None or connection_count != self._identified_connection_count:
            reply = await self._client.admin.command("hello")
            process = ServerProcess(reply["topologyVersion"]["processId"], reply["maxWireVersion"])
            if process != self.process and not await self.spool.find_one(process.process_id):
                self.process, self.is_catching_up = None, True
                raise StoreError(
                    ErrorCode.UNAVAILABLE, "no majority of store replicas has caught up"
                )
            self.process, self.is_catching_up = process, False
            self._identified_connection_count = connection_count
        return self.process

    async def read_voters(self) -> VoterView:
        """Return the voters of this replica's own configuration, which may be outdated."""
        reply = await self._client.admin.command("hello")
        return VoterView(
            reply.get("setVersion", 0), reply.get("me", ""), frozenset(reply.get("hosts", ()))
        )

    async def read_spare_bytes(self) -> int:
        """Return `compute_spare_bytes` of this replica's disk."""
        reply = await self._client[DATABASE_NAME].command("dbStats", freeStorage=1)
        return compute_spare_bytes(
            total_bytes=int(reply["fsTotalSize"]),
            free_bytes=int(reply["fsTotalSize"] - reply["fsUsedSize"]),
            reusable_bytes=int(reply["freeStorageSize"]),
            max_reserve_bytes=MAX_REPLICA_RESERVE_BYTES,
        )

    async def wait_for_application(self) -> None:
        """Wait until `applied` has every write that this replica has acknowledged.

        MongoDB 7.0 acknowledges a log entry after applying it, and 8.0 before.
        """
        if (await self.identify_process()).wire_version > _MONGODB_7_WIRE_VERSION:
            status = await self._client.admin.command("replSetGetStatus")
            read_concern = {"afterClusterTime": status["optimes"]["writtenOpTime"]["ts"]}
            await self._client[DATABASE_NAME].command(
                "find", COLLECTION_NAME, filter={"_id": ""}, readConcern=read_concern
            )

    async def wait_for_journal(self) -> None:
        """Wait until the earlier writes to `spool` are on disk. MongoDB ignores `j` for them.

        The server flushes its journal periodically, one flush at a time, and counts each when it
        starts. The start of a second one therefore proves that a whole flush followed this call.
        """
        flush_count = initial_count = await self._count_journal_flushes()
        while flush_count < initial_count + 2:
            await asyncio.sleep(2 * JOURNAL_FLUSH_INTERVAL_MILLISECONDS / 1000)
            flush_count = await self._count_journal_flushes()

    def start_probe(self, client_id: str, report: HealthReport) -> None:
        """Store this client's health report, unless the previous one is still in progress."""
        if self._probe_task is None or self._probe_task.done():
            self._probe_task = asyncio.create_task(self._send_probe(client_id, report))

    async def close(self) -> None:
        """Close the connections."""
        if self._probe_task is not None:
            self._probe_task.cancel()
        await close_client(self._client)

    async def _count_journal_flushes(self) -> int:
        command = {"serverStatus": 1, **_OMITTED_STATUS_SECTIONS}
        while True:
            status = await self._client.admin.command(command)
            # The server omits the section instead of waiting for its global lock.
            if log_statistics := status.get("wiredTiger", {}).get("log"):
                return int(log_statistics["log flush operations"])
            await asyncio.sleep(JOURNAL_FLUSH_INTERVAL_MILLISECONDS / 1000)

    async def _send_probe(self, client_id: str, report: HealthReport) -> None:
        update = {"$set": report, "$currentDate": {"reported_at": True}}
        self.probe_history.record_request(start_time := time.monotonic())
        with contextlib.suppress(PyMongoError, StoreError):
            write = self._health_reports.update_one({"_id": client_id}, update, upsert=True)
            await run_driver_call(write, _PROBE_TIMEOUT_SECONDS)
            self.probe_history.record_reply(time.monotonic() - start_time)
            await run_driver_call(self.identify_process(), _PROBE_TIMEOUT_SECONDS)

    def _get_documents(self, level: str) -> AsyncCollection[BsonDocument]:
        database = self._client.get_database(DATABASE_NAME, read_concern=ReadConcern(level))
        return database[COLLECTION_NAME]
