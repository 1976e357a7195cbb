"""Faults that leave the replica set without a primary."""

import asyncio
import os

import msgspec
import pytest
from pymongo.errors import AutoReconnect

from lattice_exchange.ledger.service import Ledger
from lattice_exchange.protocol.errors import ErrorCode
from lattice_exchange.store.administration import connect_store
from lattice_exchange.store.base import StoreError
from lattice_exchange.store.config import open_store
from lattice_exchange.store.replication.config import load_replica_config
from lattice_exchange.store.replication.data_directory import DataDirectory
from lattice_exchange.store.replication.installation import locate_mongod
from lattice_exchange.store.replication.provisioning import provision_replica_set
from lattice_exchange.store.replication.server import MongodServer
from testing.archives import write_backup
from testing.cli import run_lattice, run_lattice_json
from testing.replica_set import REPLICA_INDEXES, create_loopback_endpoints
from testing.waiting import wait_until


def wait_for_error(replica_set, text):
    def has_error():
        return any(text in (item.last_error or "") for item in replica_set.get_statuses().values())

    wait_until(has_error, f"a supervisor reports {text!r}")


def assert_no_write_is_lost(replica_set):
    primary = replica_set.wait_for_primary()
    assert replica_set.list_local_keys(primary) >= replica_set.acknowledged_keys


def assign_roles(replica_set):
    replica_set.wait_until_healthy()
    leader = replica_set.wait_for_primary()
    return leader, *sorted({*REPLICA_INDEXES} - {leader})


def test_old_disk_and_lagging_peer_wait_for_only_complete_replica(replica_set):
    """Without supervision these two form a majority, which discards the acknowledged writes."""
    leader, restored_index, lagging_index = assign_roles(replica_set)
    replica_set.pause_replicas(restored_index)
    replica_set.save_disk(restored_index)
    replica_set.resume_replicas(restored_index)
    replica_set.kill_replicas(lagging_index)
    replica_set.write_documents()
    replica_set.kill_replicas(leader, restored_index)
    replica_set.restore_disk(restored_index)

    replica_set.start_replicas(restored_index, lagging_index)
    wait_for_error(replica_set, f"waiting for replicas [{leader}]")
    assert replica_set.list_voters() == []

    replica_set.start_replicas(leader)
    assert_no_write_is_lost(replica_set)


def test_running_replica_and_one_that_returns_report_the_missing_third(replica_set):
    leader, returning_index, missing_index = assign_roles(replica_set)
    replica_set.kill_replicas(returning_index, missing_index)

    replica_set.start_replicas(returning_index)

    wait_for_error(replica_set, f"waiting for replicas [{missing_index}]")
    assert replica_set.list_voters() == [leader]
    replica_set.start_replicas(missing_index)


def test_inspection_survives_the_server_closing_its_connections(replica_set, monkeypatch):
    index = replica_set.find_follower()
    replica_set.kill_replicas(index)
    config = load_replica_config(replica_set.files.replica_config_files[index])
    directory = DataDirectory(replica_set.files.data_directories[index], min_free_megabytes=0)
    server = MongodServer(config, locate_mongod(), directory)

    async def lose_connection(_):
        monkeypatch.undo()
        raise AutoReconnect("connection is already closed")

    async def inspect_and_stop():
        report = await server.inspect_disk()
        await server.stop()
        return report

    monkeypatch.setattr(server, "_read_local_document", lose_connection)
    try:
        assert asyncio.run(inspect_and_stop()).position is not None
    finally:
        os.close(server._lock_descriptor)
        replica_set.start_replicas(index)


def test_two_survivors_recover_without_excluded_replica(replica_set):
    leader, follower, dead = assign_roles(replica_set)
    replica_set.kill_replicas(dead)
    replica_set.wait_for_exclusion(dead)
    replica_set.pause_replicas(leader)
    replica_set.save_disk(leader)
    replica_set.resume_replicas(leader)
    replica_set.write_documents()
    replica_set.kill_replicas(leader, follower)
    replica_set.restore_disk(leader)

    replica_set.start_replicas(leader, follower)
    replica_set.write_documents()
    assert_no_write_is_lost(replica_set)
    replica_set.start_replicas(dead)


def test_empty_replacement_at_new_address_ends_the_wait_for_a_lost_replica(replica_set):
    """The two intact disks cannot prove that they are intact, so the operator must act."""
    lost_index, *intact_indexes = assign_roles(replica_set)
    replica_set.write_documents()
    replica_set.kill_all()
    replica_set.start_replicas(*intact_indexes)
    wait_for_error(replica_set, "run an empty replacement")

    replica_set.kill_all()
    replica_set.erase_disk(lost_index)
    replica_set.endpoints[lost_index] = create_loopback_endpoints(1)[0]
    files = provision_replica_set(replica_set.directory, replica_set.endpoints)
    replica_set.store_config = files.store_config
    replica_set.start_replicas(*REPLICA_INDEXES)

    replica_set.wait_until_healthy()
    assert replica_set.list_local_keys(lost_index) >= replica_set.acknowledged_keys


def test_minority_refuses_reads_and_writes(replica_set):
    _, *followers = assign_roles(replica_set)
    config = msgspec.structs.replace(replica_set.store_config, timeout_seconds=1.0)
    replica_set.write_documents()
    key = min(replica_set.acknowledged_keys)

    async def use_minority():
        store = await open_store(config)
        await store.get_status()
        for follower in followers:
            replica_set.pause_replicas(follower)
        # The leader has not yet noticed, and could answer all of these from its own disk.
        calls = [store.get_document(key), store.scan_documents(""), store.get_many([key, "absent"])]
        calls += [store.put_if_absent(key, b""), store.delete_document("absent")]
        *errors, status = await asyncio.gather(*calls, store.get_status(), return_exceptions=True)
        await store.close()
        return errors, status

    errors, status = asyncio.run(use_minority())
    for follower in followers:
        replica_set.resume_replicas(follower)

    assert all(isinstance(error, StoreError) for error in errors)
    assert [error.code for error in errors] == [
        *[ErrorCode.UNAVAILABLE] * 3,
        *[ErrorCode.OUTCOME_UNKNOWN] * 2,
    ]
    assert not status.is_available


@pytest.mark.parametrize("fault_name", ["erase_disk", "damage_disk"])
def test_full_restart_with_lost_disk_and_lagging_peer(replica_set, fault_name):
    """The second-best log belongs to a replica without a vote, so the round must force one."""
    leader, follower, lagging_index = assign_roles(replica_set)
    replica_set.kill_replicas(lagging_index)
    replica_set.wait_for_exclusion(lagging_index)
    replica_set.write_documents()
    replica_set.kill_replicas(leader, follower)
    getattr(replica_set, fault_name)(leader)

    replica_set.start_replicas(*REPLICA_INDEXES)
    assert_no_write_is_lost(replica_set)


def test_two_lost_disks_need_operator_confirmation(replica_set):
    _, *followers = assign_roles(replica_set)
    replica_set.write_documents()
    replica_set.kill_all()
    for follower in followers:
        replica_set.erase_disk(follower)
    replica_set.start_replicas(*REPLICA_INDEXES)
    wait_for_error(replica_set, "force-recovery")
    config_option = ("--config", replica_set.files.replica_config_files[0])

    assert run_lattice("replica", "status", *config_option, check=False).returncode == 1
    assert run_lattice("replica", "force-recovery", *config_option, check=False).returncode == 2
    rows = run_lattice_json("replica", "force-recovery", *config_option, "--accept-data-loss")

    assert sum(row["is_primary"] for row in rows) == 1
    assert_no_write_is_lost(replica_set)


def test_stale_survivor_is_completed_from_the_archive(replica_set, tmp_path):
    leader, follower, survivor = assign_roles(replica_set)
    store_option = ("--config", replica_set.files.store_config_file)
    archive_option = ("--archive", tmp_path / "archive")

    async def record_deposit(idempotency_key):
        config = msgspec.structs.replace(replica_set.store_config, timeout_seconds=120.0)
        async with connect_store(config) as store:
            ledger = Ledger(store)
            transfer = await ledger.record_deposit("buyer:b", 1, idempotency_key=idempotency_key)
            await write_backup(store, tmp_path / "archive")
        return transfer.account.available_cents

    asyncio.run(record_deposit("on three disks"))
    replica_set.kill_replicas(survivor)
    replica_set.write_documents()
    asyncio.run(record_deposit("on two disks"))
    replica_set.kill_replicas(leader, follower)
    for index in (leader, follower):
        replica_set.erase_disk(index)
    replica_set.start_replicas(*REPLICA_INDEXES)

    config_option = ("--config", replica_set.files.replica_config_files[0])
    recovery = run_lattice("replica", "force-recovery", *config_option, *archive_option)

    assert "was completed" in recovery.stderr
    assert_no_write_is_lost(replica_set)
    run_lattice("ledger", "verify", *store_option, *archive_option)
    assert asyncio.run(record_deposit("after the recovery")) == 3
