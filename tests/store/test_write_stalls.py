"""Faults that stop all writes for a time. No write is lost."""

import asyncio
import errno
import os
import socket
import subprocess
import sys
from contextlib import ExitStack

import msgspec
import pytest

from lattice_exchange.store.base import RowChanges, StoreError
from lattice_exchange.store.config import SqliteConfig, open_store
from lattice_exchange.store.replication.socket_shutdown import shut_down_connections
from testing.replica_set import REPLICA_INDEXES, ReplicaSet

# Half of the 30 s for which a secondary waits on a silent source.
STORE_TIMEOUT_SECONDS = 15.0
AWAIT_REPLY = """
import select, socket, sys
first, second, probe = (socket.create_connection(("127.0.0.1", int(x))) for x in sys.argv[1:])
print(flush=True)
print(first.recv(1) or "ended", "ended" if select.select([second], [], [], 0)[0] else "open")
"""
PAUSE_IN_TRANSACTION = """
import asyncio, os, signal, sys, threading
from lattice_exchange.store.sqlite import SqliteStore

class PausingProgram:
    def list_required_keys(self, rows):
        os.kill(os.getpid(), signal.SIGSTOP)
        threading.Event().wait()  # The signal may reach this thread only after it has returned.

async def run_transaction():
    await (await SqliteStore.open(sys.argv[1])).run_transaction(PausingProgram())

asyncio.run(run_transaction())
"""
CRASH_IN_TRANSACTION = """
import asyncio, os, sys, msgspec
from lattice_exchange.store.config import open_store
from lattice_exchange.store.settings import MongoConfig

class CrashingProgram:
    def list_required_keys(self, rows):
        return []

    def compute_changes(self, rows):
        os._exit(0)

async def run_transaction():
    store = await open_store(msgspec.json.decode(sys.argv[1], type=MongoConfig))
    await store.get_document("")
    print(flush=True)
    await asyncio.to_thread(sys.stdin.readline)
    await store.run_transaction(CrashingProgram())

asyncio.run(run_transaction())
"""


class InsertingProgram:
    def list_required_keys(self, rows):
        return []

    def compute_changes(self, rows):
        return RowChanges(inserts={"ledger/key": b""})


async def write_document(config):
    store = await open_store(config)
    try:
        await store.put_document("key", b"")
    finally:
        await store.close()


@pytest.fixture
def connected_child():
    """Yield a process that awaits a reply from the first of two servers, and their ports."""
    with ExitStack() as stack:
        servers = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(3)]
        *ports, probe_port = [server.getsockname()[1] for server in servers]
        command = [sys.executable, "-c", AWAIT_REPLY, *map(str, [*ports, probe_port])]
        child = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE))
        stack.callback(child.kill)
        child.stdout.readline()
        try:
            shut_down_connections(child.pid, "127.0.0.1", probe_port)
        except OSError as error:
            if error.errno not in (errno.EPERM, errno.ENOSYS):
                raise
            pytest.skip("the system forbids pidfd_getfd")
        yield child, ports


def test_shutdown_ends_only_the_requests_to_one_peer(connected_child):
    child, ports = connected_child

    shut_down_connections(child.pid, "localhost", ports[0])

    assert child.communicate(timeout=300)[0].split() == [b"ended", b"open"]


@pytest.mark.usefixtures("connected_child")
def test_write_commits_if_the_primary_goes_silent_while_a_source_is_chosen(tmp_path):
    replica_set = ReplicaSet(tmp_path)
    replica_set.supervisor_arguments = ("-m", "testing.fail_point_supervisor")
    config = msgspec.structs.replace(
        replica_set.store_config, timeout_seconds=STORE_TIMEOUT_SECONDS
    )
    with replica_set.run():
        leader = replica_set.wait_for_primary()
        followers = {*REPLICA_INDEXES} - {leader}
        replica_set.set_fail_point("stopReplProducer", "alwaysOn", *followers)
        replica_set.wait_for_keepalives(4)
        replica_set.pause_replicas(leader)
        replica_set.set_fail_point("stopReplProducer", "off", *followers)

        asyncio.run(write_document(config))


def test_waiter_frees_the_lock_of_a_node_that_dies_during_a_failover(tmp_path):
    """The server's own limit is off, so only the waiting client can end the transaction."""

    async def commit_after_faults(holder):
        store = await open_store(config)
        try:
            await asyncio.to_thread(holder.stdout.readline)
            await asyncio.to_thread(
                lambda: replica_set.pause_replicas(replica_set.wait_for_primary())
            )
            os.write(holder.stdin.fileno(), b"\n")
            assert await asyncio.to_thread(holder.wait) == 0
            await store.run_transaction(InsertingProgram())
            assert await store.get_document("ledger/key")
        finally:
            holder.kill()
            await store.close()

    with ReplicaSet(tmp_path).run() as replica_set:
        replica_set.set_parameters(transactionLifetimeLimitSeconds=3_600)
        config = msgspec.structs.replace(replica_set.store_config, timeout_seconds=60.0)
        command = [sys.executable, "-c", CRASH_IN_TRANSACTION, msgspec.json.encode(config)]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
            asyncio.run(commit_after_faults(holder))


@pytest.mark.xfail(
    raises=StoreError, strict=True, reason="a paused process keeps SQLite's write lock"
)
def test_write_commits_while_another_sqlite_writer_is_paused(tmp_path):
    path = tmp_path / "store.sqlite3"
    with subprocess.Popen([sys.executable, "-c", PAUSE_IN_TRANSACTION, path]) as holder:
        try:
            assert os.WIFSTOPPED(os.waitpid(holder.pid, os.WUNTRACED)[1])

            asyncio.run(write_document(SqliteConfig(str(path), timeout_seconds=6.0)))
        finally:
            holder.kill()
