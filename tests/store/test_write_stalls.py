"""Faults that stop all writes for a time. No write is lost."""

import asyncio
import ctypes
import errno
import os
import socket
import subprocess
import sys
from contextlib import ExitStack, nullcontext

import msgspec
import pytest

from lattice_exchange.store.base import RowChanges, StoreError
from lattice_exchange.store.config import SqliteConfig, open_store
from lattice_exchange.store.replication import socket_shutdown
from lattice_exchange.store.replication.socket_shutdown import shut_down_connections
from testing.replica_set import REPLICA_INDEXES, ReplicaSet

SOURCE_TIMEOUT_SECONDS = 30.0  # MongoDB's, for a secondary's request to a silent source.
STORE_TIMEOUT_SECONDS = SOURCE_TIMEOUT_SECONDS / 2
PIDFD_OPEN_SYSCALL, PIDFD_GETFD_SYSCALL = 434, 438
FORBIDDEN_CALL_PATTERN = rf"Errno ({errno.EPERM}|{errno.EACCES}|{errno.ENOSYS})]"
REPORT_CONNECTIONS = """
import select, socket, sys
connections = [socket.create_connection(("127.0.0.1", int(x))) for x in sys.argv[1:]]
print(flush=True)
sys.stdin.read()
print(*("ended" if select.select([x], [], [], 0)[0] else "open" for x in connections))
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
    """Yield a process with a connection to each of two servers, and their ports."""
    with ExitStack() as stack:
        servers = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(2)]
        ports = [server.getsockname()[1] for server in servers]
        command = [sys.executable, "-c", REPORT_CONNECTIONS, *map(str, ports)]
        child = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        stack.enter_context(child)
        stack.callback(child.kill)
        child.stdout.readline()
        yield child, ports


def can_copy_descriptors(process_id):
    """Return whether the system permits `pidfd_getfd`, without using the code under test."""
    syscall = ctypes.CDLL(None).syscall
    with ExitStack() as stack:
        if (process_descriptor := syscall(PIDFD_OPEN_SYSCALL, process_id, 0)) < 0:
            return False
        stack.callback(os.close, process_descriptor)
        if (descriptor := syscall(PIDFD_GETFD_SYSCALL, process_descriptor, 0, 0)) >= 0:
            os.close(descriptor)
        return descriptor >= 0


def test_shutdown_ends_only_the_requests_to_one_peer(connected_child, monkeypatch):
    """Where the system forbids the access, it raises `OSError` and ends none."""
    child, ports = connected_child
    is_permitted = can_copy_descriptors(child.pid)
    monkeypatch.delattr(os, "pidfd_open", raising=False)  # Python from conda-forge lacks it.

    with nullcontext() if is_permitted else pytest.raises(OSError, match=FORBIDDEN_CALL_PATTERN):
        shut_down_connections(child.pid, "localhost", ports[0])

    states = child.communicate(timeout=300)[0].split()
    assert states == [b"ended" if is_permitted else b"open", b"open"]


@pytest.mark.xfail(raises=OSError, strict=True, reason="no command of MongoDB ends the request")
def test_request_to_a_silent_source_ends_without_pidfd_getfd(connected_child, monkeypatch):
    """An unknown number gives `ENOSYS`, as an old kernel or a container's filter does."""
    child, ports = connected_child
    monkeypatch.setattr(socket_shutdown, "_PIDFD_GETFD_SYSCALL", -1)

    shut_down_connections(child.pid, "localhost", ports[0])

    assert child.communicate(timeout=300)[0].split() == [b"ended", b"open"]


def test_write_commits_if_the_primary_goes_silent_while_a_source_is_chosen(
    tmp_path, connected_child
):
    """Where the system forbids `pidfd_getfd`, the write may first wait for MongoDB's timeout."""
    stall_seconds = 0.0 if can_copy_descriptors(connected_child[0].pid) else SOURCE_TIMEOUT_SECONDS
    replica_set = ReplicaSet(tmp_path)
    replica_set.supervisor_arguments = ("-m", "testing.fail_point_supervisor")
    config = msgspec.structs.replace(
        replica_set.store_config, timeout_seconds=STORE_TIMEOUT_SECONDS + stall_seconds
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
