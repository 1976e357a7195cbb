"""Faults that leave the replica set without a primary."""

import asyncio

import msgspec
import pytest

from lattice_exchange.protocol.errors import ErrorCode
from lattice_exchange.store.base import StoreError
from lattice_exchange.store.config import open_store
from tests.support.cli import run_lattice, run_lattice_json
from tests.support.replica_set import REPLICA_INDEXES
from tests.support.waiting import wait_until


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


def test_old_disk_and_laggard_wait_for_only_complete_replica(replica_set):
    """Without supervision these two form a majority, which discards the acknowledged writes."""
    leader, forgetful, laggard = assign_roles(replica_set)
    replica_set.pause_replicas(forgetful)
    replica_set.save_disk(forgetful)
    replica_set.resume_replicas(forgetful)
    replica_set.kill_replicas(laggard)
    replica_set.write_documents()
    replica_set.kill_replicas(leader, forgetful)
    replica_set.restore_disk(forgetful)

    replica_set.start_replicas(forgetful, laggard)
    wait_for_error(replica_set, f"waiting for replicas [{leader}]")
    assert replica_set.list_voters() == []

    replica_set.start_replicas(leader)
    assert_no_write_is_lost(replica_set)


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
def test_full_restart_with_lost_disk_and_laggard(replica_set, fault_name):
    """The second-best log belongs to a replica without a vote, so the round must force one."""
    leader, follower, laggard = assign_roles(replica_set)
    replica_set.kill_replicas(laggard)
    replica_set.wait_for_exclusion(laggard)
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
