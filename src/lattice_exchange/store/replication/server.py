"""The `mongod` child process of a supervisor."""

import asyncio
import contextlib
import os
import socket
import sys
from collections import Counter
from collections.abc import Awaitable, Callable
from datetime import datetime, timedelta
from pathlib import Path
from typing import Any, TypeVar

import msgspec
from bson import Int64
from pymongo import ReadPreference, WriteConcern
from pymongo.errors import ConnectionFailure, OperationFailure, PyMongoError
from pymongo.uri_parser import parse_host

from lattice_exchange.store.mongodb_store.client import (
    HEALTH_COLLECTION_NAME,
    JOURNAL_FLUSH_INTERVAL_MILLISECONDS,
    REPLICA_SET_NAME,
    SPOOL_COLLECTION_NAME,
    BsonDocument,
    MongoClient,
    close_client,
    create_direct_client,
    delete_local_rows,
    run_driver_call,
)
from lattice_exchange.store.replication.config import ReplicaConfig
from lattice_exchange.store.replication.crashes import CrashHistory
from lattice_exchange.store.replication.data_directory import DataDirectory
from lattice_exchange.store.replication.membership import get_excluded_index, parse_position
from lattice_exchange.store.replication.messages import ClientVerdict, DiskReport, ReplicationError
from lattice_exchange.store.replication.socket_shutdown import shut_down_connections
from lattice_exchange.store.replication.spool_transfer import SpoolTransfer

T = TypeVar("T")

# The error code of a server that does not find its own address in its configuration.
INVALID_REPLICA_SET_CONFIG = 93

_EXEC_SCRIPT = Path(__file__).with_name("exec_child.py")
_LOOPBACK_HOST = "127.0.0.1"
_COMMAND_TIMEOUT_SECONDS = 3.0
_CHECKPOINT_TIMEOUT_SECONDS = 60.0
_SHUTDOWN_TIMEOUT_SECONDS = 5.0
_INTERRUPTION_TIMEOUT_SECONDS = 1.0
_RESOLUTION_TIMEOUT_SECONDS = 2.0
_POLL_SECONDS = 0.05
_MAX_HEALTH_REPORT_AGE = timedelta(seconds=2)
_NAMESPACE_EXISTS = 48
_NOT_YET_INITIALIZED = 94
_SERVER_PARAMETERS = {
    # Bounds how long a paused or dead exchange node blocks the documents of its transaction.
    "transactionLifetimeLimitSeconds": 3,
    # By default, a secondary waits 6 s on a silent primary and reconnects to it once, and until
    # then acknowledges nothing for the new one. Its timeout must still follow the failure of the
    # heartbeats, or it chooses the silent primary again. This value needs the keepalive entries
    # of `ReplicaMaintenance` for that. See journal/replica-failover.md.
    "oplogNetworkTimeoutBufferSeconds": 1,
    "oplogFetcherSteadyStateMaxFetcherRestarts": 0,
    # Spreads the election timeouts over 1 s instead of 0.3, for when no supervisor acts first.
    "replElectionTimeoutOffsetLimitFraction": 0.5,
    # By default, a copy whose source has died waits a day for it to return.
    "initialSyncTransientErrorRetryPeriodSeconds": 10,
    # By default, a log that a wrong clock has put a year ahead stops the set for good.
    "maxAcceptableLogicalClockDriftSecs": 2**31 - 1,
    "shutdownTimeoutMillisForSignaledShutdown": 0,
    "diagnosticDataCollectionEnabled": "false",
    "mirrorReads": '{"samplingRate": 0}',
}


class MongodServer:
    """Starts, queries and stops the server. The kernel kills it when the supervisor dies.

    Attributes:
        crashes: The exits since the caller last replaced it.
        spool_transfer: `inspect_disk` exports its rows, and `store_fence` imports them.
    """

    def __init__(self, config: ReplicaConfig, binary: Path, directory: DataDirectory) -> None:
        self.crashes = CrashHistory()
        self.spool_transfer = SpoolTransfer(directory.path)
        self._log_start_offset = 0
        self._config = config
        self._binary = binary
        self._directory = directory
        self._lock_descriptor = directory.acquire_lock()
        self._process: asyncio.subprocess.Process | None = None
        self._is_killed = False
        self._client: MongoClient | None = None

    @property
    def is_running(self) -> bool:
        """Whether the process exists, and no cancelled `stop` has killed it."""
        process = self._process
        return process is not None and process.returncode is None and not self._is_killed

    async def start(self) -> None:
        """Start at the replica's own address, and wait until the server answers."""
        endpoint = self._config.endpoint
        bind_host = self._config.bind_host or endpoint.host
        await self._launch_process(bind_host, endpoint.database_port, endpoint.database_address)

    async def interrupt_requests(self, address: str) -> None:
        """Fail the server's pending requests to `address`, or raise `OSError`."""
        if (process := self._process) is not None:
            host, port = parse_host(address)
            async with asyncio.timeout(_INTERRUPTION_TIMEOUT_SECONDS):
                await asyncio.to_thread(shut_down_connections, process.pid, host, port or 0)

    async def stop(self, *, is_graceful: bool = False) -> None:
        """End the process. Killing it loses nothing, because acknowledged writes are journaled."""
        if (process := self._process) is not None:
            with contextlib.suppress(ProcessLookupError, TimeoutError):
                if is_graceful:
                    process.terminate()
                    await asyncio.wait_for(process.wait(), _SHUTDOWN_TIMEOUT_SECONDS)
            with contextlib.suppress(ProcessLookupError):
                process.kill()
            self._is_killed = True
            exit_code = await process.wait()
            self._process, self._is_killed = None, False
            if not self._directory.is_full():
                log_tail = self._directory.read_log_tail(self._log_start_offset)
                self.crashes.record_exit(exit_code, log_tail)
        if (client := self._client) is not None:
            self._client = None
            await close_client(client)

    async def run_command(self, name: str, value: object = 1, **arguments: Any) -> BsonDocument:
        """Run an administrative command on this server."""
        call = self._get_client().admin.command(name, value, **arguments)
        return dict(await run_driver_call(call, _COMMAND_TIMEOUT_SECONDS))

    async def read_client_verdict(self, now: datetime) -> ClientVerdict:
        """Count the health reports that are recent at the server's time `now`; delete the rest."""
        collection = self._get_client().local[HEALTH_COLLECTION_NAME]
        reports = await run_driver_call(collection.find().to_list(), _COMMAND_TIMEOUT_SECONDS)
        start, end = now - _MAX_HEALTH_REPORT_AGE, now + _MAX_HEALTH_REPORT_AGE
        recent = [report for report in reports if start <= report["reported_at"] <= end]
        if len(recent) < len(reports):
            deletion = delete_local_rows(
                collection.with_options(write_concern=WriteConcern(1)),
                {"reported_at": {"$not": {"$gte": start, "$lte": end}}},
            )
            await run_driver_call(deletion, _COMMAND_TIMEOUT_SECONDS)
        return ClientVerdict(
            len(recent),
            dict(Counter(x["suspected_address"] for x in recent if x["suspected_address"])),
            dict(Counter(x["suspected_address"] for x in recent if x.get("is_unreachable"))),
        )

    async def inspect_disk(self) -> DiskReport:
        """Run crash recovery where no peer can connect, and report the result.

        The server stays there until `stop`, so that `store_fence` need not repeat the recovery.
        """
        self.spool_transfer.reset_files()
        if self._directory.is_empty():
            return DiskReport()
        try:
            await self._start_isolated()
            return await self._retry_after_disconnection(self._read_report)
        except BaseException:
            await self.stop()
            raise

    async def store_fence(self, set_config: BsonDocument, vote_term: int) -> None:
        """Durably replace the configuration and the term of the last vote, unseen by any peer.

        The server must be stopped, or left by `inspect_disk`. It loads both at its next start.
        """

        async def write_documents() -> None:
            database = self._get_client().get_database("local", write_concern=WriteConcern(1))
            vote = {"$max": {"term": Int64(vote_term)}}
            await database["replset.election"].update_one({}, vote)
            await database["system.replset"].replace_one({}, set_config, upsert=True)
            await self._get_client().admin.command("fsync")

        try:
            if not self.is_running:
                await self._start_isolated()
            await self._retry_after_disconnection(
                lambda: self.spool_transfer.import_rows(self._get_client())
            )
            await self._retry_after_disconnection(
                lambda: self._run_checkpoint_call(write_documents())
            )
            self.spool_transfer.delete_files()
        finally:
            await self.stop()

    async def publish_readiness(self) -> None:
        """Let clients use this run of the server, which must have caught up.

        They look for its process ID in the spool, which their role can read on a disk of any age.
        """

        async def write_marker(client: MongoClient) -> None:
            database = client.get_database("local", write_concern=WriteConcern(1))
            await database.command(
                "create", SPOOL_COLLECTION_NAME, allowable_errors=[_NAMESPACE_EXISTS]
            )
            # Crash recovery drops a collection that no checkpoint has, with its journaled rows.
            await client.admin.command("fsync")
            spool = database[SPOOL_COLLECTION_NAME]
            marker = {"_id": (await client.admin.command("hello"))["topologyVersion"]["processId"]}
            await delete_local_rows(spool, {"_id": {"$type": "objectId", "$ne": marker["_id"]}})
            await spool.replace_one(marker, marker, upsert=True)

        await self._run_checkpoint_call(write_marker(self._get_client()))

    async def wait_for_config(self) -> None:
        """Wait until the server has recovered its log and loaded the configuration on its disk.

        To find its own address there, it may ask each member, and waits 30 s for a silent one.
        """
        while True:
            self._require_running()
            try:
                await self._retry_after_disconnection(lambda: self.run_command("replSetGetStatus"))
            except OperationFailure as error:
                if error.code == INVALID_REPLICA_SET_CONFIG:
                    return
                if error.code != _NOT_YET_INITIALIZED:
                    raise
            else:
                return
            await asyncio.sleep(_POLL_SECONDS)

    async def _start_isolated(self) -> None:
        """On another port the server is no member, so it neither votes nor replicates."""
        port = _find_free_port()
        await self._launch_process(_LOOPBACK_HOST, port, f"{_LOOPBACK_HOST}:{port}")

    async def _run_checkpoint_call(self, call: Awaitable[None]) -> None:
        # The driver would wait for a dead server until the end of this long timeout.
        task = asyncio.create_task(run_driver_call(call, _CHECKPOINT_TIMEOUT_SECONDS))
        try:
            while not (await asyncio.wait([task], timeout=_POLL_SECONDS))[0]:
                self._require_running()
        finally:
            task.cancel()
        task.result()

    async def _retry_after_disconnection(self, call: Callable[[], Awaitable[T]]) -> T:
        while True:
            self._require_running()
            # The server closes its connections when it finds that it is not a member.
            with contextlib.suppress(ConnectionFailure):
                return await call()
            await asyncio.sleep(_POLL_SECONDS)

    async def _read_report(self) -> DiskReport:
        set_config = await self._read_local_document("system.replset")
        if set_config is None:
            return DiskReport()
        await self.wait_for_config()
        await self.spool_transfer.export_rows(self._get_client())
        last_entry = await self._read_local_document("oplog.rs") or {}
        last_vote = await self._read_local_document("replset.election") or {}
        sync_state = await self._read_local_document("replset.minvalid") or {}
        report = DiskReport(
            config_version=int(set_config["version"]),
            # A forced configuration has no term.
            config_term=int(max(set_config.get("term", 0), last_entry.get("t", 0))),
            vote_term=int(last_vote.get("term", 0)),
        )
        if not last_entry or sync_state.get("doingInitialSync"):
            return report
        is_revoked = self._directory.is_exclusion_revoked(set_config["version"])
        return msgspec.structs.replace(
            report,
            position=parse_position(last_entry),
            replica_set_id=str(set_config["settings"]["replicaSetId"]),
            excluded_index=None if is_revoked else get_excluded_index(set_config),
        )

    async def _read_local_document(self, collection_name: str) -> BsonDocument | None:
        collection = self._get_client().local.get_collection(
            collection_name, read_preference=ReadPreference.NEAREST
        )
        call = collection.find_one(sort=[("$natural", -1)])
        return await run_driver_call(call, _COMMAND_TIMEOUT_SECONDS)

    async def _launch_process(self, bind_host: str, port: int, address: str) -> None:
        await self.stop()
        self._directory.require_free_space()
        self._directory.create_database_directory()
        hosts = {bind_host, *(endpoint.host for endpoint in self._config.endpoints)}
        needs_ipv6 = any(await asyncio.gather(*map(has_only_ipv6_addresses, hosts)))
        launcher = [sys.executable, "-I", "-S", str(_EXEC_SCRIPT), str(os.getpid())]
        with self._directory.log_path.open("ab") as log_file:
            self._log_start_offset = log_file.tell()
            self._process = await asyncio.create_subprocess_exec(
                *launcher,
                *self._build_command(bind_host, port),
                # With it, the server would also bind and dial a dual-stack name's IPv6 address.
                *["--ipv6"] * needs_ipv6,
                stdin=asyncio.subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                pass_fds=[self._lock_descriptor],
            )
        await self._wait_for_listener(address)
        self._client = create_direct_client(address, self._config.tls)
        while True:
            self._require_running()
            with contextlib.suppress(PyMongoError):
                await self.run_command("ping")
                return
            await asyncio.sleep(_POLL_SECONDS)

    async def _wait_for_listener(self, address: str) -> None:
        # The driver would retry only every 500 ms, and would not notice the process's exit.
        host, port = parse_host(address)
        while True:
            self._require_running()
            with contextlib.suppress(OSError):
                _, writer = await asyncio.open_connection(host, port)
                writer.close()
                return
            await asyncio.sleep(_POLL_SECONDS)

    def _require_running(self) -> None:
        if self._process is None or self._process.returncode is not None:
            exit_code = self._process and self._process.returncode
            raise ReplicationError(
                f"mongod ended with {exit_code=}; see {self._directory.log_path}"
            )

    def _get_client(self) -> MongoClient:
        if self._client is None:
            raise ReplicationError("mongod is not running")
        return self._client

    def _build_command(self, bind_host: str, port: int) -> list[str]:
        config = self._config
        options = {
            "replSet": REPLICA_SET_NAME,
            "dbpath": self._directory.database_path,
            "bind_ip": bind_host,
            "port": port,
            "wiredTigerCacheSizeGB": config.cache_gigabytes,
            "oplogSize": config.oplog_megabytes,
            "journalCommitInterval": JOURNAL_FLUSH_INTERVAL_MILLISECONDS,
            "slowms": 2000,
            "networkMessageCompressors": "disabled",
            "tlsMode": "requireTLS",
            "tlsDisabledProtocols": "TLS1_0,TLS1_1,TLS1_2",
            "tlsCAFile": config.tls.ca_file,
            "tlsCertificateKeyFile": config.tls.key_file,
            "clusterAuthMode": "x509",
        }
        parameters = {
            **_SERVER_PARAMETERS,
            "minSnapshotHistoryWindowInSeconds": config.snapshot_window_seconds,
        }
        return [
            str(self._binary),
            *["--auth", "--quiet", "--nounixsocket", "--noscripting"],
            *[f"--{name}={value}" for name, value in options.items()],
            *[f"--setParameter={name}={value}" for name, value in parameters.items()],
        ]


async def has_only_ipv6_addresses(host: str) -> bool:
    """Return whether `host` resolves in time, and to no IPv4 address."""
    with contextlib.suppress(OSError, UnicodeError):
        async with asyncio.timeout(_RESOLUTION_TIMEOUT_SECONDS):
            entries = await asyncio.get_running_loop().getaddrinfo(host, None)
        return all(family == socket.AF_INET6 for family, *_ in entries)
    return False


def _find_free_port() -> int:
    with socket.create_server((_LOOPBACK_HOST, 0)) as listener:
        return int(listener.getsockname()[1])
