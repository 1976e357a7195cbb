import asyncio
import os
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest
from pymongo import AsyncMongoClient, monitoring
from pymongo.errors import NetworkTimeout, OperationFailure, ServerSelectionTimeoutError

from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.network.certificates import CertificateAuthority
from lattice_exchange.simulation.cluster.ports import LOOPBACK_HOST, reserve_port
from lattice_exchange.store.base import RowChanges, StoreError
from lattice_exchange.store.config import open_store
from lattice_exchange.store.mongodb_store import client as mongodb_client
from lattice_exchange.store.mongodb_store import transactions as mongodb_transactions
from lattice_exchange.store.mongodb_store.client import (
    DATABASE_NAME,
    FORMAT_COLLECTION_NAME,
    REPLICA_SET_NAME,
    create_client,
    run_driver_call,
)
from lattice_exchange.store.replication import server
from lattice_exchange.store.replication.installation import locate_mongod
from lattice_exchange.store.settings import MongoConfig

HANG_TIMEOUT_SECONDS = 60


@pytest.mark.anyio
async def test_repeated_cancellation_during_server_selection_leaves_client_usable():
    client = AsyncMongoClient(LOOPBACK_HOST, reserve_port())

    async def ping_absent_server(timeout_seconds):
        await run_driver_call(client.admin.command("ping"), timeout_seconds)

    tasks = [asyncio.create_task(ping_absent_server(HANG_TIMEOUT_SECONDS)) for _ in range(20)]
    await asyncio.sleep(0.2)
    for _ in range(2):
        for task in tasks:
            task.cancel()
        await asyncio.sleep(0)

    with pytest.raises(ServerSelectionTimeoutError):
        async with asyncio.timeout(HANG_TIMEOUT_SECONDS):
            await ping_absent_server(0.1)
    await client.close()


@pytest.mark.anyio
async def test_deadline_applies_to_a_driver_call_that_ignores_it():
    reply = asyncio.Future()

    with pytest.raises(NetworkTimeout):
        await run_driver_call(reply, 0.01)
    reply.set_result(None)


@pytest.mark.anyio
async def test_unknown_store_version_is_refused_by_reads_and_writes(replica_set):
    config = replica_set.store_config
    async with create_client(config.addresses, config.tls, replicaSet=REPLICA_SET_NAME) as client:
        formats = client[DATABASE_NAME][FORMAT_COLLECTION_NAME]
        await formats.update_one({}, {"$inc": {"format_version": 1}})
        store = await open_store(config)
        errors = await asyncio.gather(
            store.get_document("a"), store.put_document("a", b""), return_exceptions=True
        )
        await formats.update_one({}, {"$inc": {"format_version": -1}})

    assert [error.code for error in errors] == [ErrorCode.UNSUPPORTED_VERSION] * 2
    assert await store.get_document("a") is None
    await store.close()


@pytest.mark.anyio
@pytest.mark.parametrize(
    ("is_foreign", "expected_cause"), [(True, "TLS failed"), (False, "client certificate")]
)
async def test_certificate_failure_is_not_reported_as_an_outage(
    replica_set, tmp_path, is_foreign, expected_cause
):
    authority_directory = tmp_path if is_foreign else replica_set.directory / "authority"
    authority = CertificateAuthority.load_or_create(authority_directory)
    tls = authority.issue_files(tmp_path / "client", "exchange", "unknown-client")
    store = await open_store(MongoConfig(replica_set.store_config.addresses, tls, 3.0))

    with pytest.raises(StoreError, match=expected_cause):
        await store.get_document("a")
    await store.close()


@pytest.mark.anyio
async def test_scan_waits_for_the_time_of_every_acknowledged_write(replica_set):
    reader, writer = [await open_store(replica_set.store_config) for _ in range(2)]
    async with writer._client.start_session() as session:
        await writer._collection.insert_one({"_id": "key", "value": b""}, session=session)
        write_time = session.operation_time
    assert await reader._confirm_present_time() > write_time
    await asyncio.gather(reader.close(), writer.close())


@pytest.mark.anyio
async def test_scan_is_repeated_after_a_reply_without_operation_time(replica_set, monkeypatch):
    store = await open_store(replica_set.store_config)

    async def answer_without_time(*arguments, **options):
        monkeypatch.undo()

    monkeypatch.setattr(store._linearizable, "find_one", answer_without_time)
    assert await store.scan_documents("absent/") == []
    await store.close()


@pytest.mark.anyio
async def test_transaction_retries_sooner_the_longer_it_has_waited(replica_set, monkeypatch):
    """With equal delays the next holder of the ledger's lock is random, so waits have no bound."""
    config = msgspec.structs.replace(replica_set.store_config, timeout_seconds=HANG_TIMEOUT_SECONDS)
    store, delays = await open_store(config), []

    async def record_delay(seconds):
        delays.append(seconds)

    async def conflict_eight_times(session):
        if len(delays) < 8:
            raise OperationFailure("conflict", 112, {"errorLabels": ["TransientTransactionError"]})

    with monkeypatch.context() as patch:
        patch.setattr(mongodb_transactions, "asyncio", SimpleNamespace(sleep=record_delay))
        await mongodb_transactions.commit_transaction(
            store._client, conflict_eight_times, HANG_TIMEOUT_SECONDS
        )
    await store.close()

    assert delays[0] > delays[1] > delays[3] > delays[7]
    assert delays[0] > 5 * delays[7]


class CommandRecorder(monitoring.CommandListener):
    def __init__(self):
        self.command_names = []

    def started(self, event):
        if "autocommit" in event.command:
            self.command_names.append(event.command_name)

    def succeeded(self, event):
        pass

    failed = succeeded


class CopyReferencedRow:
    def list_required_keys(self, rows):
        return ["ledger/reference", (rows.get("ledger/reference") or b"ledger/reference").decode()]

    def compute_changes(self, rows):
        return RowChanges({"ledger/copy": rows["ledger/source"]}, {"ledger/source": b"copied"})


@pytest.mark.anyio
async def test_lock_is_held_for_one_read_and_one_write_and_a_conflict_sends_no_abort(
    replica_set, monkeypatch
):
    recorder = CommandRecorder()
    monkeypatch.setattr(
        mongodb_client,
        "create_client",
        lambda *x, **options: create_client(*x, recorder, **options),
    )
    config = msgspec.structs.replace(replica_set.store_config, timeout_seconds=HANG_TIMEOUT_SECONDS)
    store = await open_store(config)
    async with (
        create_client(config.addresses, config.tls) as client,
        client.start_session() as session,
    ):
        documents = client[DATABASE_NAME][mongodb_client.COLLECTION_NAME]
        values = {"ledger/reference": b"ledger/source", "ledger/source": b"original"}
        await documents.insert_many({"_id": key, "value": value} for key, value in values.items())
        await session.start_transaction()
        await documents.replace_one(
            {"_id": mongodb_transactions.LOCK_ID}, {"holder": 1}, True, session=session
        )
        transaction = asyncio.create_task(store.run_transaction(CopyReferencedRow()))
        while len(recorder.command_names) < 3 and not transaction.done():
            await asyncio.wait([transaction], timeout=0.01)
        await session.abort_transaction()
    await transaction

    assert set(recorder.command_names[:-3]) == {"update"}
    assert recorder.command_names[-3:] == ["find", "update", "commitTransaction"]
    with pytest.raises(StoreError):
        await store.run_transaction(CopyReferencedRow())
    assert (await store.get_document("ledger/copy")).value == b"original"
    await store.close()


@pytest.mark.parametrize(
    ("version", "is_accepted"), [("7.0.41", True), ("8.0.23", True), ("8.3.7", False)]
)
def test_only_tested_server_series_are_accepted(tmp_path, version, is_accepted):
    binary = tmp_path / "mongod"
    binary.write_text(f"#!/bin/sh\necho db version v{version}\n")
    binary.chmod(0o700)

    if is_accepted:
        assert locate_mongod(str(binary)) == binary
    else:
        with pytest.raises(LatticeError, match=version):
            locate_mongod(str(binary))


def test_server_is_not_bound_by_the_soft_descriptor_limit():
    script = Path(server.__file__).with_name("exec_child.py")
    command = f'ulimit -Sn 64; exec "$0" {script} {os.getpid()} sh -c "ulimit -Sn; ulimit -Hn"'
    output = subprocess.check_output(["sh", "-c", command, sys.executable], text=True)

    soft_limit, hard_limit = output.split()
    assert soft_limit == hard_limit
