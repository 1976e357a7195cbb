"""Faults of one replica while the other two keep a primary."""

import asyncio
import random
import signal

import msgspec
import pytest
from pymongo.errors import OperationFailure

from lattice_exchange.protocol.network.certificates import CertificateAuthority, get_tls_files
from lattice_exchange.store.mongodb_store.client import REPLICA_SET_NAME, create_client
from lattice_exchange.store.replication.config import load_replica_config
from lattice_exchange.store.replication.messages import (
    GetStatus,
    JoinRound,
    Phase,
    ReplicationError,
    RoundId,
)
from lattice_exchange.store.replication.provisioning import provision_replica_set
from lattice_exchange.store.replication.transport import SupervisorClient
from testing.replica_set import create_loopback_endpoints, run_replica_set
from testing.waiting import wait_until

# A supervisor whose wall clock steps back by an hour at each SIGUSR1.
STEPPING_CLOCK_SUPERVISOR = """
import runpy, signal, time
get_time, steps = time.time, []
signal.signal(signal.SIGUSR1, lambda *_: steps.append(3600))
time.time = lambda: get_time() - sum(steps)
runpy.run_module("lattice_exchange.store.replication", run_name="__main__")
"""


@pytest.fixture(scope="module")
def replica_set(tmp_path_factory):
    # The small log lets a test overwrite the entries that a stopped replica needs.
    with run_replica_set(tmp_path_factory.mktemp("replicas"), oplog_megabytes=1) as running_set:
        yield running_set


def assert_replica_is_complete(replica_set, index):
    replica_set.wait_until_healthy()
    assert replica_set.list_local_keys(index) >= replica_set.acknowledged_keys


def test_leader_returns_with_old_disk(replica_set):
    leader = replica_set.wait_for_primary()
    replica_set.pause_replicas(leader)
    replica_set.save_disk(leader)
    replica_set.resume_replicas(leader)
    replica_set.write_documents()
    replica_set.kill_replicas(leader)
    replica_set.write_documents()
    replica_set.restore_disk(leader)
    replica_set.start_replicas(leader)

    assert_replica_is_complete(replica_set, leader)


def test_idle_primary_appends_keepalive_entries(replica_set):
    """Without them, a secondary can time out early and choose a silent primary again."""
    replica_set.wait_until_healthy()
    initial_count = replica_set.count_keepalive_entries()

    wait_until(lambda: replica_set.count_keepalive_entries() > initial_count + 2, "entries appear")


def test_server_is_restarted_after_the_wall_clock_steps_back(replica_set):
    """Otherwise it would not release a dead node's transaction for the size of the step."""
    index = replica_set.find_follower()
    replica_set.kill_replicas(index)
    replica_set.start_replicas(index, arguments=("-c", STEPPING_CLOCK_SUPERVISOR))
    assert_replica_is_complete(replica_set, index)
    (server,) = replica_set.list_servers(index)

    server.parent().send_signal(signal.SIGUSR1)

    wait_until(lambda: not server.is_running(), "the server has ended")
    replica_set.write_documents()
    assert_replica_is_complete(replica_set, index)
    log_text = (replica_set.directory / f"supervisor-{index}.log").read_text()
    assert log_text.count("the wall clock stepped back") == 1


def test_damaged_disk_is_quarantined_and_rebuilt(replica_set):
    index = replica_set.find_follower()
    replica_set.write_documents()
    replica_set.kill_replicas(index)
    replica_set.damage_disk(index)
    replica_set.start_replicas(index)

    assert_replica_is_complete(replica_set, index)
    assert (replica_set.files.data_directories[index] / "db.quarantined").is_dir()


def test_replica_behind_primary_log_is_rebuilt(replica_set):
    index = replica_set.find_follower()
    replica_set.kill_replicas(index)
    kill_time = replica_set.get_oplog_bounds()[1]

    def overwrite_oplog():
        replica_set.write_documents(random.Random(0).randbytes(30_000))
        return replica_set.get_oplog_bounds()[0] > kill_time

    wait_until(overwrite_oplog, "the primary has truncated its log")
    replica_set.start_replicas(index)

    assert_replica_is_complete(replica_set, index)
    assert "too stale" in (replica_set.directory / f"supervisor-{index}.log").read_text()


def test_full_disk_is_reported_and_left_intact(replica_set):
    index = replica_set.find_follower()
    replica_set.kill_replicas(index)
    config_file = replica_set.files.replica_config_files[index]
    original_config = config_file.read_text()
    config_file.write_text(f"min_free_megabytes = {10**12}\n{original_config}")
    database_path = replica_set.files.data_directories[index] / "db"
    original_files = set(database_path.iterdir())
    replica_set.start_replicas(index)

    def get_failed_status():
        status = replica_set.get_statuses().get(index)
        return status if status and "bytes free" in (status.last_error or "") else None

    assert wait_until(get_failed_status, "the full disk is reported").phase is Phase.STOPPED
    assert set(database_path.iterdir()) == original_files
    replica_set.write_documents()
    replica_set.kill_replicas(index)
    config_file.write_text(original_config)
    replica_set.start_replicas(index)
    assert_replica_is_complete(replica_set, index)


def test_supervisor_refuses_certificates_of_other_roles_and_authorities(replica_set, tmp_path):
    config = load_replica_config(replica_set.files.replica_config_files[0])
    CertificateAuthority.load_or_create(tmp_path).issue_files(tmp_path, "replica", "replica-0")
    foreign_tls = msgspec.structs.replace(get_tls_files(tmp_path), ca_file=config.tls.ca_file)

    for tls in (replica_set.store_config.tls, foreign_tls):
        client = SupervisorClient(msgspec.structs.replace(config, tls=tls))
        with pytest.raises(ReplicationError, match="did not answer"):
            asyncio.run(client.send_request(0, GetStatus()))


def test_supervisor_ignores_a_request_of_an_unknown_version(replica_set):
    index = replica_set.find_follower()
    client = SupervisorClient(load_replica_config(replica_set.files.replica_config_files[0]))

    with pytest.raises(ReplicationError):
        asyncio.run(client.send_request(index, JoinRound(RoundId(0, "nonce"), format_version=2)))

    assert replica_set.get_statuses()[index].round_id is None


@pytest.mark.anyio
async def test_exchange_certificate_cannot_administer_set(replica_set):
    config = replica_set.store_config
    async with create_client(config.addresses, config.tls, replicaSet=REPLICA_SET_NAME) as client:
        with pytest.raises(OperationFailure, match="not authorized"):
            await client.admin.command("replSetGetConfig")


def test_dead_machine_is_replaced_at_new_address(replica_set):
    index = replica_set.wait_for_primary()
    replica_set.write_documents()
    replica_set.kill_replicas(index)
    replica_set.erase_disk(index)
    replica_set.endpoints[index] = create_loopback_endpoints(1)[0]
    provision_replica_set(replica_set.directory, replica_set.endpoints)
    replica_set.start_replicas(index)
    wait_until(lambda: index in replica_set.list_voters(), "the replacement votes")
    replica_set.wait_until_healthy()

    assert replica_set.list_local_keys(index) >= replica_set.acknowledged_keys
