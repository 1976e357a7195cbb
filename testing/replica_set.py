"""Three real supervisor processes on loopback, and faults to inject into them."""

import asyncio
import contextlib
import shutil
import subprocess
import sys
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Self

import psutil
from bson import Timestamp
from pymongo import MongoClient, WriteConcern
from pymongo.errors import ConnectionFailure, OperationFailure

from lattice_exchange.simulation.cluster.ports import LOOPBACK_HOST, reserve_port
from lattice_exchange.store.base import Put, StoreError
from lattice_exchange.store.config import open_store
from lattice_exchange.store.mongodb_store.client import (
    COLLECTION_NAME,
    DATABASE_NAME,
    SPOOL_COLLECTION_NAME,
    build_client_options,
)
from lattice_exchange.store.replication import object_server
from lattice_exchange.store.replication.config import ReplicaEndpoint, load_replica_config
from lattice_exchange.store.replication.messages import Phase, SupervisorStatus
from lattice_exchange.store.replication.provisioning import (
    initialize_replica_set,
    provision_replica_set,
)
from lattice_exchange.store.replication.transport import SupervisorClient
from testing.waiting import wait_until

REPLICA_INDEXES = (0, 1, 2)
SUPERVISOR_ARGUMENTS = ("-m", "lattice_exchange.store.replication")

_FREEZE_SECONDS = 3600


def create_loopback_endpoints(count: int) -> list[ReplicaEndpoint]:
    """Return endpoints on free ports."""
    return [
        ReplicaEndpoint(LOOPBACK_HOST, reserve_port(), reserve_port(), reserve_port())
        for _ in range(count)
    ]


class ReplicaSet:
    """Controls the processes and disks of one replica set. All methods block."""

    def __init__(self, directory: Path, **settings: object) -> None:
        self.directory = directory
        self.endpoints = create_loopback_endpoints(3)
        self.files = provision_replica_set(directory, self.endpoints, **settings)
        self.store_config = self.files.store_config
        self.acknowledged_keys: set[str] = set()
        self.supervisor_arguments: Sequence[str] = SUPERVISOR_ARGUMENTS
        self._processes: dict[int, subprocess.Popen[bytes]] = {}

    @contextlib.contextmanager
    def run(self) -> Iterator[Self]:
        """Yield the initialized set. Afterwards, end its processes and delete its disks."""
        try:
            self.start_replicas(*REPLICA_INDEXES)
            asyncio.run(initialize_replica_set(self.directory))
            self.wait_until_healthy()
            yield self
        finally:
            self.kill_all()
            for pattern in ("*/data/db*", "*/data/objects", "saved-disk-*"):
                for path in list(self.directory.glob(pattern)):
                    shutil.rmtree(path)

    def start_replicas(self, *indexes: int, arguments: Sequence[str] = ()) -> None:
        """Start supervisors. The configuration file follows the interpreter's `arguments`."""
        arguments = arguments or self.supervisor_arguments
        for index in indexes:
            command = [sys.executable, *arguments, self.files.replica_config_files[index]]
            with (self.directory / f"supervisor-{index}.log").open("ab") as log_file:
                self._processes[index] = subprocess.Popen(command, stdout=log_file, stderr=log_file)

    def kill_replicas(self, *indexes: int) -> None:
        """Send SIGKILL to the supervisors, and wait until their servers have died with them."""
        servers = [server for index in indexes for server in self._list_children(index)]
        processes = [self._processes.pop(index) for index in indexes]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()
        wait_until(lambda: not any(map(_is_alive, servers)), "the servers have died")

    def kill_all(self) -> None:
        self.kill_replicas(*self._processes)

    def pause_replicas(self, index: int) -> None:
        psutil.Process(self._processes[index].pid).suspend()
        for server in self._list_children(index):
            server.suspend()

    def resume_replicas(self, index: int) -> None:
        for server in self._list_children(index):
            server.resume()
        psutil.Process(self._processes[index].pid).resume()

    def list_servers(self, index: int) -> list[psutil.Process]:
        """Return the replica's `mongod`, if it is running."""
        return [child for child in self._list_children(index) if not is_object_server(child)]

    def list_object_servers(self, index: int) -> list[psutil.Process]:
        return [child for child in self._list_children(index) if is_object_server(child)]

    def index_process_ids(self) -> dict[int, int]:
        """Return the replica index of each running supervisor and server, by process ID."""
        indexes = {}
        for index, supervisor in self._processes.copy().items():
            with contextlib.suppress(OSError):
                path = Path(f"/proc/{supervisor.pid}/task/{supervisor.pid}/children")
                process_ids = [supervisor.pid, *map(int, path.read_text().split())]
                indexes |= dict.fromkeys(process_ids, index)
        return indexes

    def set_fail_point(self, name: str, mode: object, *indexes: int, **data: object) -> None:
        """Configure a fail point of servers that run under `testing.fail_point_supervisor`."""
        for index in indexes:
            with self._connect_directly(index) as client:
                client.admin.command("configureFailPoint", name, mode=mode, data=data)

    def set_parameters(self, **parameters: object) -> None:
        """Change server parameters of all replicas, until they restart."""
        for index in REPLICA_INDEXES:
            with self._connect_directly(index) as client:
                client.admin.command("setParameter", **parameters)

    def insert_uncommitted_rows(self, leader: int, values: dict[str, bytes]) -> None:
        """Insert `values` by key, without waiting for a secondary."""
        with self._connect_directly(leader) as client:
            database = client.get_database(DATABASE_NAME, write_concern=WriteConcern(1))
            database[COLLECTION_NAME].insert_many(
                {"_id": key, "value": value} for key, value in values.items()
            )

    def wait_for_replication(self, *indexes: int) -> None:
        """Wait until `indexes`, by default all, know that their present writes are committed."""

        def list_times(name: str) -> list[Timestamp]:
            times = []
            for index in indexes or REPLICA_INDEXES:
                with self._connect_directly(index) as client:
                    times.append(client.admin.command("replSetGetStatus")["optimes"][name]["ts"])
            return times

        applied_time = max(list_times("appliedOpTime"))
        wait_until(
            lambda: min(list_times("readConcernMajorityOpTime")) >= applied_time,
            "the replicas know the commit point",
        )

    def save_disk(self, index: int) -> None:
        """Copy the disk of a stopped or paused replica, for `restore_disk`."""
        shutil.rmtree(self._get_saved_disk_path(index), ignore_errors=True)
        shutil.copytree(
            self.files.data_directories[index],
            self._get_saved_disk_path(index),
            ignore=shutil.ignore_patterns("WiredTigerPreplog.*", "db.quarantined"),
        )

    def has_saved_disk(self, index: int) -> bool:
        return self._get_saved_disk_path(index).exists()

    def restore_disk(self, index: int) -> None:
        self.erase_disk(index)
        shutil.copytree(self._get_saved_disk_path(index), self.files.data_directories[index])

    def erase_disk(self, index: int) -> None:
        shutil.rmtree(self.files.data_directories[index])

    def damage_disk(self, index: int) -> None:
        for path in (self.files.data_directories[index] / "db").glob("*.wt"):
            path.write_bytes(b"\xa5" * path.stat().st_size)

    def count_log_events(self, index: int, event: str) -> int:
        return (self.directory / f"supervisor-{index}.log").read_text().count(f'"{event}"')

    def run_command(self, index: int, name: str, value: object = 1) -> dict:
        """Run an administrative command on one replica's server."""
        with self._connect_directly(index) as client:
            return client.admin.command(name, value)

    def get_statuses(self) -> dict[int, SupervisorStatus]:
        config = load_replica_config(self.files.replica_config_files[0])
        return asyncio.run(SupervisorClient(config).collect_statuses())

    def wait_for_primary(self) -> int:
        def find_primary() -> list[int]:
            return [index for index, status in self.get_statuses().items() if status.is_serving]

        return wait_until(find_primary, "a replica is primary")[0]

    def pin_primary(self) -> int:
        """Return the primary of a healthy set. No other replica can win until that restarts."""

        def freeze_secondaries() -> list[int]:
            self.wait_until_healthy()
            leader = self.wait_for_primary()
            # A primary or a candidate refuses this command.
            with contextlib.suppress(OperationFailure):
                self.run_command(leader, "replSetFreeze", 0)
            with contextlib.suppress(OperationFailure):
                for index in {*REPLICA_INDEXES} - {leader}:
                    self.run_command(index, "replSetFreeze", _FREEZE_SECONDS)
                return [leader]
            return []

        return wait_until(freeze_secondaries, "both secondaries are frozen")[0]

    def unpin_primary(self) -> None:
        for index in REPLICA_INDEXES:
            with contextlib.suppress(OperationFailure):
                self.run_command(index, "replSetFreeze", 0)

    def list_voters(self) -> list[int]:
        return [index for index, item in self.get_statuses().items() if item.phase is Phase.VOTING]

    def wait_for_exclusion(self, index: int) -> None:
        def is_excluded() -> bool:
            statuses = self.get_statuses().values()
            return sum(item.index != index == item.excluded_index for item in statuses) == 2

        wait_until(is_excluded, f"both peers have excluded replica {index}")

    def wait_until_healthy(self) -> None:
        def is_healthy() -> bool:
            statuses = self.get_statuses().values()
            voters = [s for s in statuses if s.phase is Phase.VOTING and s.excluded_index is None]
            return len(voters) == 3 and any(status.is_serving for status in statuses)

        wait_until(is_healthy, "all three replicas vote")

    def find_follower(self) -> int:
        self.wait_until_healthy()
        return (self.wait_for_primary() + 1) % len(REPLICA_INDEXES)

    def write_documents(self, value: bytes = b"value") -> None:
        """Write 50 new documents, retrying through elections, and remember their keys."""
        start = len(self.acknowledged_keys)
        puts = [Put(f"document/{number}", value) for number in range(start, start + 50)]

        async def try_put_documents() -> bool:
            store = await open_store(self.store_config)
            try:
                await store.put_many(puts)
            except StoreError:
                return False
            finally:
                await store.close()
            return True

        wait_until(lambda: asyncio.run(try_put_documents()), "a majority has the documents")
        self.acknowledged_keys.update(put.key for put in puts)

    def list_local_keys(self, index: int) -> set[str]:
        """Return the keys on one replica's own disk."""
        with self._connect_directly(index) as client:
            return set(client[DATABASE_NAME][COLLECTION_NAME].distinct("_id"))

    def list_spooled_keys(self, index: int) -> set[str]:
        with self._connect_directly(index) as client:
            return set(client.local[SPOOL_COLLECTION_NAME].distinct("_id"))

    @contextlib.contextmanager
    def hide_readiness(self) -> Iterator[None]:
        """Remove the servers' markers meanwhile. The supervisors of release 0.2.0 wrote none."""
        with contextlib.ExitStack() as stack:
            for index in REPLICA_INDEXES:
                client = stack.enter_context(self._connect_directly(index))
                spool = client.local.get_collection(
                    SPOOL_COLLECTION_NAME, write_concern=WriteConcern(1)
                )
                marker = spool.find_one({"_id": {"$type": "objectId"}})
                spool.delete_one(marker)
                stack.callback(spool.insert_one, marker)
            yield

    def get_oplog_bounds(self) -> list[Timestamp]:
        """Return the times of the primary's first and last log entry, after a checkpoint."""
        with self._connect_directly(self.wait_for_primary()) as client:
            client.admin.command("fsync")
            oplog = client.local["oplog.rs"]
            return [oplog.find_one(sort=[("$natural", order)])["ts"] for order in (1, -1)]

    def has_truncation_point(self, index: int) -> bool:
        """Return whether the server would cut its log after a crash, as only a primary may."""
        with self._connect_directly(index) as client:
            row = client.local["replset.oplogTruncateAfterPoint"].find_one()
            return row["oplogTruncateAfterPoint"] != Timestamp(0, 0)

    def get_settings(self, index: int) -> dict[str, object]:
        with self._connect_directly(index) as client:
            return client.admin.command("replSetGetConfig")["config"]["settings"]

    def override_settings(self, **settings: object) -> int:
        """Change the set's settings, and return its primary.

        That replica's supervisor, which would undo the change, stays paused.
        """

        def reconfigure_primary() -> list[int]:
            self.wait_until_healthy()
            leader = self.wait_for_primary()
            supervisor = psutil.Process(self._processes[leader].pid)
            supervisor.suspend()
            try:
                with self._connect_directly(leader) as client:
                    set_config = client.admin.command("replSetGetConfig")["config"]
                    set_config["settings"].update(settings)
                    set_config["version"] += 1
                    client.admin.command("replSetReconfig", set_config)
            except (ConnectionFailure, OperationFailure):  # A busy machine can cause an election.
                supervisor.resume()
                return []
            return [leader]

        (leader,) = wait_until(reconfigure_primary, f"the primary accepts {settings=}")
        for index in REPLICA_INDEXES:
            wait_until(
                lambda index=index: self.get_settings(index).items() >= settings.items(),
                f"replica {index} has {settings=}",
            )
        return leader

    def get_election_metrics(self, index: int) -> dict[str, object]:
        with self._connect_directly(index) as client:
            return client.admin.command("serverStatus")["electionMetrics"]

    def count_keepalive_entries(self) -> int:
        with self._connect_directly(self.wait_for_primary()) as client:
            return client.local["oplog.rs"].count_documents({"o.msg": "keepalive"})

    def wait_for_keepalives(self, count: int) -> None:
        """Wait until an idle primary's supervisor has run at least `count` further steps."""
        expected_count = self.count_keepalive_entries() + count
        wait_until(lambda: self.count_keepalive_entries() >= expected_count, "the log advances")

    def _list_children(self, index: int) -> list[psutil.Process]:
        return psutil.Process(self._processes[index].pid).children()

    def _connect_directly(self, index: int) -> MongoClient:
        config = load_replica_config(self.files.replica_config_files[index])
        address = config.endpoint.database_address
        # The product retries a handshake that exceeds its short timeout. An inspection does not.
        options = build_client_options(config.tls) | {"connectTimeoutMS": 20_000}
        return MongoClient(address, directConnection=True, retryWrites=False, **options)

    def _get_saved_disk_path(self, index: int) -> Path:
        return self.directory / f"saved-disk-{index}"


def run_replica_set(
    directory: Path, **settings: object
) -> contextlib.AbstractContextManager[ReplicaSet]:
    """Return a context that runs a new set."""
    return ReplicaSet(directory, **settings).run()


def is_object_server(process: psutil.Process) -> bool:
    with contextlib.suppress(psutil.NoSuchProcess):
        return object_server.__name__ in process.cmdline()
    return False


def _is_alive(process: psutil.Process) -> bool:
    try:
        return process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1
    except psutil.NoSuchProcess:
        return False
