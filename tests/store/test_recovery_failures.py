"""Restarts of all three replicas, after which the set must recover without an operator."""

import time

import pytest
from bson import Int64, Timestamp
from pymongo import MongoClient

from lattice_exchange.store.mongodb_store.client import DATABASE_NAME, build_client_options
from lattice_exchange.store.replication.config import load_replica_config
from lattice_exchange.store.replication.installation import locate_mongod
from lattice_exchange.store.replication.provisioning import provision_replica_set
from testing.replica_set import REPLICA_INDEXES, create_loopback_endpoints, run_replica_set
from testing.waiting import wait_until

ROLE_NAME = b"latticeDirectAccess"


def damage_role_index(database_directory, damage):
    """Damage a file that the inspection does not read, but a primary does."""
    contents = {path: path.read_bytes() for path in database_directory.glob("index-*.wt")}
    (path,) = (
        path
        for path, content in contents.items()
        if ROLE_NAME in content and b"admin." + ROLE_NAME not in content
    )
    if damage == "deletion":
        path.unlink()
    elif damage == "truncation":
        path.write_bytes(contents[path][:4096])
    else:
        path.write_bytes(contents[path].replace(ROLE_NAME, b"m" + ROLE_NAME[1:]))


def assert_set_recovers(replica_set):
    replica_set.write_documents()
    replica_set.wait_until_healthy()
    primary = replica_set.wait_for_primary()
    assert replica_set.list_local_keys(primary) >= replica_set.acknowledged_keys


@pytest.fixture
def new_replica_set(tmp_path):
    """A set of its own, because damage that no server has read would outlast the test."""
    with run_replica_set(tmp_path) as running_set:
        yield running_set


@pytest.mark.parametrize("damage", ["bit_flip", "truncation", "deletion"])
def test_damaged_disk_with_the_longest_log_is_rebuilt(new_replica_set, damage):
    replica_set = new_replica_set
    leader = replica_set.wait_for_primary()
    replica_set.write_documents()
    replica_set.wait_for_replication()
    replica_set.run_command(leader, "fsync")
    replica_set.kill_replicas(*{*REPLICA_INDEXES} - {leader}, leader)
    data_directory = replica_set.files.data_directories[leader]
    damage_role_index(data_directory / "db", damage)

    replica_set.start_replicas(*REPLICA_INDEXES)

    assert_set_recovers(replica_set)
    # After a tie between the logs, the damaged replica may never have read that page.
    assert (data_directory / "db.quarantined").is_dir() or replica_set.wait_for_primary() != leader


def test_three_intact_disks_recover_under_new_addresses(replica_set):
    replica_set.write_documents()
    replica_set.kill_all()
    replica_set.endpoints = create_loopback_endpoints(3)
    files = provision_replica_set(replica_set.directory, replica_set.endpoints)
    replica_set.store_config = files.store_config

    replica_set.start_replicas(*REPLICA_INDEXES)

    assert_set_recovers(replica_set)


def test_new_primary_caps_an_event_collection_that_an_insertion_created(replica_set):
    config = replica_set.store_config
    with MongoClient(list(config.addresses), w=3, **build_client_options(config.tls)) as client:
        events = client[DATABASE_NAME].events
        events.drop()  # As a rollback of its creation does.
        events.insert_one({"batch": b""})
        replica_set.kill_all()

        replica_set.start_replicas(*REPLICA_INDEXES)

        replica_set.wait_until_healthy()
        assert events.options().get("capped")


def test_set_recovers_after_two_servers_stop_crashing_on_intact_files(
    replica_set, tmp_path, monkeypatch
):
    binary, fault_file = tmp_path / "mongod", tmp_path / "fault"
    binary.write_text(
        f'#!/bin/sh\n[ "$1" != --version ] && [ -e "{fault_file}" ] && exit 14\n'
        f'exec "{locate_mongod()}" "$@"\n'
    )
    binary.chmod(0o700)
    fault_file.touch()
    replica_set.write_documents()
    replica_set.kill_all()

    def count_quarantines():
        return sum(replica_set.count_log_events(index, "damaged") for index in REPLICA_INDEXES)

    initial_count = count_quarantines()
    replica_set.start_replicas(0)
    monkeypatch.setenv("LATTICE_MONGOD", str(binary))
    replica_set.start_replicas(1, 2)
    wait_until(lambda: "force-recovery" in str(replica_set.get_statuses()), "both disks seem lost")

    fault_file.unlink()

    assert_set_recovers(replica_set)
    assert count_quarantines() == initial_count


def test_set_recovers_with_a_log_that_is_over_a_year_ahead(replica_set):
    """A wrong time source leaves such a log. This test comes last, because the log stays ahead."""
    leader = replica_set.wait_for_primary()
    future_time = Timestamp(int(time.time()) + 400 * 86_400, 1)
    config = load_replica_config(replica_set.files.replica_config_files[leader])
    options = {"directConnection": True, **build_client_options(config.tls)}
    with (
        MongoClient(config.endpoint.database_address, **options) as client,
        client.start_session() as session,
    ):
        signature = {"hash": bytes(20), "keyId": Int64(0)}
        session.advance_cluster_time({"clusterTime": future_time, "signature": signature})
        client.admin.command("ping", session=session)
    replica_set.write_documents()
    assert replica_set.get_oplog_bounds()[1] > future_time
    replica_set.kill_all()

    replica_set.start_replicas(*REPLICA_INDEXES)

    assert_set_recovers(replica_set)
