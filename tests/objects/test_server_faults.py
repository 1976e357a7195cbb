"""One object server that is killed, paused, full, damaged, old or empty costs only time."""

import asyncio
import random
import subprocess
import sys
from contextlib import suppress

import msgspec
import pytest

from lattice_exchange.objects.base import (
    ObjectDamagedError,
    ObjectDeletedError,
    ObjectStoreFullError,
    ObjectUnavailableError,
    RepairReport,
)
from lattice_exchange.objects.names import build_hashed_name, encode_content
from lattice_exchange.objects.replicated import ReplicatedObjectStore
from lattice_exchange.protocol.network.certificates import CertificateAuthority
from testing.object_servers import SERVER_INDEXES, ObjectServers
from testing.waiting import await_with_timeout

pytestmark = pytest.mark.anyio


@pytest.fixture
def servers(tmp_path):
    settings = {"scrub_pause_seconds": 0.2, "scrub_bytes_per_second": 2**28}
    with ObjectServers(tmp_path, **settings).run() as servers:
        yield servers


@pytest.fixture
async def objects(servers):
    async with servers.open_store() as objects:
        yield objects


async def write_groups(objects, *groups):
    """Return the content by name of one hashed and one other object in each of `groups`."""
    contents = {}
    for group in groups:
        content = random.Random(group).randbytes(1000)
        contents |= {build_hashed_name(f"{group}/0", content): content, f"{group}/key": content}
    await asyncio.gather(*(objects.put_object(*item) for item in contents.items()))
    return contents


async def assert_readable(objects, contents):
    assert await asyncio.gather(*map(objects.get_object, contents)) == list(contents.values())


async def assert_deleted(objects, contents):
    for name, content in contents.items():
        with pytest.raises(ObjectDeletedError):
            await objects.get_object(name)
        with pytest.raises(ObjectDeletedError):
            await objects.put_object(name, content)


def count_intact_copies(servers, name, content):
    files = [servers.directories[index] / "live" / name for index in servers.list_holders(name)]
    return sum(file.read_bytes() == encode_content(name, content) for file in files)


async def wait_for_condition(is_met):
    async def poll_condition():
        while not await is_met():  # noqa: ASYNC110
            await asyncio.sleep(0.05)

    await await_with_timeout(poll_condition())


async def wait_for_scrub(objects, index, damaged_count):
    async def is_scrubbed():
        status = (await objects.collect_statuses())[index]
        return status is not None and status.damaged_count == damaged_count

    await wait_for_condition(is_scrubbed)


@pytest.mark.parametrize("fault", ["killed", "paused", "full", "old", "empty"])
async def test_one_faulty_server_changes_no_answer_and_is_repaired(servers, objects, fault):
    live, deleted = await write_groups(objects, *range(8)), await write_groups(objects, *"abcdefgh")
    servers.save_disk(0)
    live |= await write_groups(objects, *range(8, 16))
    if fault == "killed":
        servers.kill_servers(0)
    elif fault == "paused":
        servers.pause_server(0)
    elif fault == "full":
        servers.limit_disk(0, 1)
    is_complete = await asyncio.gather(*map(objects.delete_objects, "abcdefgh"))
    if fault == "old":
        servers.restore_disk(0)
    elif fault == "empty":
        servers.erase_disk(0)

    added = await write_groups(objects, *range(16, 24))
    assert all(count_intact_copies(servers, *item) >= 2 for item in added.items())
    assert set(is_complete) == {fault not in ("killed", "paused")}
    await assert_readable(objects, live := live | added)
    await assert_deleted(objects, deleted)
    assert await objects.measure_spare_bytes() > 0
    if fault == "killed":
        servers.start_servers(0)
    elif fault == "paused":
        servers.resume_server(0)
    assert await objects.list_objects() == sorted(live)
    report = await objects.repair_objects(live)

    assert (report.is_complete, report.lost_names, report.unknown_names) == (True, (), ())
    assert (report.restored_count > 0) == (fault in ("old", "empty"))
    assert all(count_intact_copies(servers, *item) >= 2 for item in live.items())
    assert not any(map(servers.list_holders, deleted))
    # The repaired server alone now has each tombstone.
    for index in (1, 2):
        servers.erase_disk(index)
    with pytest.raises(ObjectDeletedError):
        await objects.get_object("a/never-written")


async def test_servers_repair_each_other_so_that_every_disk_can_fail_in_turn(tmp_path):
    async def is_repaired():
        statuses = await objects.collect_statuses()
        return all(x and x.is_caught_up and not x.damaged_count for x in statuses) and all(
            count_intact_copies(servers, *item) >= 2 for item in live.items()
        )

    with ObjectServers(tmp_path, catches_up=True, scrub_pause_seconds=0.2).run() as servers:
        async with servers.open_store() as objects:
            deleted = await write_groups(objects, *"abcdefgh")
            servers.save_disk(2)
            await asyncio.gather(*map(objects.delete_objects, "abcdefgh"))
            live = await write_groups(objects, *range(8))
            faults = [servers.erase_disk, servers.erase_disk, servers.restore_disk]
            for index, inject_fault in [*enumerate(faults), (0, servers.damage_disk)]:
                inject_fault(index)
                await wait_for_condition(is_repaired)

            assert not any(map(servers.list_holders, deleted))
            await assert_readable(objects, live)
            await assert_deleted(objects, deleted)


async def test_scrub_finds_damage_that_no_read_meets_and_repair_replaces_it(servers, objects):
    live = await write_groups(objects, *range(8))
    servers.damage_disk(1)
    await wait_for_scrub(objects, 1, damaged_count := len(servers.list_names(1)))

    report = await objects.repair_objects(live)

    assert report == RepairReport(restored_count=damaged_count)
    assert all(count_intact_copies(servers, *item) >= 2 for item in live.items())
    await wait_for_scrub(objects, 1, 0)


async def test_read_skips_a_damaged_copy_and_replaces_it(servers, objects):
    live = await write_groups(objects, *range(8))
    servers.damage_disk(1)
    servers.kill_servers(0)
    live = {name: content for name, content in live.items() if 0 not in servers.list_holders(name)}

    await assert_readable(objects, live)

    async def is_replaced():
        return any(count_intact_copies(servers, *item) == 2 for item in live.items())

    await wait_for_condition(is_replaced)


async def test_object_without_an_intact_copy_is_damaged_and_reported_as_lost(servers, objects):
    live = await write_groups(objects, "a")
    for index in SERVER_INDEXES:
        servers.damage_disk(index)
        await wait_for_scrub(objects, index, len(servers.list_names(index)))

    with pytest.raises(ObjectDamagedError):
        await objects.get_object("a/key")
    assert (await objects.repair_objects(live)).lost_names == tuple(sorted(live))
    assert len(servers.list_holders("a/key")) >= 2


async def test_empty_and_unreachable_holders_make_an_object_unavailable_not_absent(
    servers, objects
):
    await objects.put_object("key", b"content")
    empty_index, dead_index = servers.list_holders("key")[:2]
    servers.erase_disk(empty_index)
    servers.kill_servers(dead_index)

    for call in (objects.get_object, objects.list_objects):
        with pytest.raises(ObjectUnavailableError, match=servers.addresses[dead_index]):
            await call("key")
    async with servers.open_store(max_absence_seconds=0) as other_client:
        assert await other_client.repair_objects(["key"]) == RepairReport(is_complete=False)


async def test_deleted_key_stays_deleted_on_an_old_disk_while_the_others_stop(servers, objects):
    await objects.put_object("key", b"content")
    old_index = servers.list_holders("key")[0]
    servers.save_disk(old_index)
    assert await objects.delete_objects("key")
    servers.restore_disk(old_index)

    for index, expected_error in zip(
        {*SERVER_INDEXES} - {old_index}, (ObjectDeletedError, ObjectUnavailableError), strict=True
    ):
        servers.kill_servers(index)
        with pytest.raises(expected_error):
            await objects.get_object("key")


async def test_one_remaining_tombstone_outweighs_two_copies(servers, objects):
    await objects.put_object("key", b"content")
    absent_index, old_index = servers.list_holders("key")[:2]
    servers.save_disk(old_index)
    servers.kill_servers(absent_index)
    assert not await objects.delete_objects("key")
    servers.start_servers(absent_index)
    servers.restore_disk(old_index)

    async with servers.open_store() as other_client:
        with pytest.raises(ObjectDeletedError):
            await other_client.get_object("key")
        await other_client.repair_objects(["key"])
    assert servers.list_holders("key") == []


async def test_one_server_confirms_nothing(servers, objects):
    servers.kill_servers(0, 1)

    with pytest.raises(ObjectUnavailableError):
        await objects.put_object("key", b"content")
    for call in (objects.delete_objects("other"), objects.measure_spare_bytes()):
        with pytest.raises(ObjectUnavailableError):
            await call


async def test_copies_of_an_absent_server_are_replaced_only_after_the_delay(servers, objects):
    live = await write_groups(objects, *range(8))
    servers.kill_servers(2)

    assert await objects.repair_objects(live) == RepairReport(is_complete=False)
    async with servers.open_store(max_absence_seconds=0) as other_client:
        assert (await other_client.repair_objects(live)).restored_count > 0
    assert servers.list_names(0) == servers.list_names(1) == set(live)


async def test_two_full_servers_refuse_writes_until_a_deletion_frees_space(servers, objects):
    for index in (0, 1):
        servers.limit_disk(index, 100_000)
    servers.limit_disk(2, 0)
    spare_bytes = await objects.measure_spare_bytes()
    await objects.put_object("a/0", bytes(60_000))

    assert await objects.measure_spare_bytes() < 0 < spare_bytes
    with pytest.raises(ObjectStoreFullError):
        await objects.put_object("b/0", bytes(60_000))
    assert await objects.delete_objects("a")
    assert await objects.measure_spare_bytes() == spare_bytes
    await objects.put_object("b/0", bytes(60_000))


async def test_servers_that_are_killed_under_load_keep_every_confirmed_change(servers, objects):
    live, deleted, is_finished = {}, {}, False

    async def run_client(client_index):
        generator, group_index = random.Random(client_index), 0
        while not is_finished:
            group = f"{client_index}-{(group_index := group_index + 1)}"
            try:
                contents = await write_groups(objects, group)
                await assert_readable(objects, contents)
                if is_deleted := generator.random() < 0.5:
                    await objects.delete_objects(group)
                (deleted if is_deleted else live).update(contents)
            except ObjectUnavailableError:
                await asyncio.sleep(0.05)

    async def run_repairs():
        while not is_finished:
            with suppress(ObjectUnavailableError):
                assert (await objects.repair_objects(list(live))).lost_names == ()
            await asyncio.sleep(0.2)

    async def has_progress():
        return len(live) > live_count + 10

    async with asyncio.TaskGroup() as tasks:
        for coroutine in (run_repairs(), *map(run_client, range(4))):
            tasks.create_task(coroutine)
        for indexes in [(0,), SERVER_INDEXES, (1, 2), (2,)]:
            live_count = len(live)
            await wait_for_condition(has_progress)
            servers.kill_servers(*indexes)
            await asyncio.to_thread(servers.start_servers, *indexes)
        is_finished = True

    assert all(count_intact_copies(servers, *item) >= 2 for item in live.items())
    await assert_deleted(objects, deleted)
    assert (await objects.repair_objects(live)).is_complete
    assert deleted
    assert not any(map(servers.list_holders, deleted))


async def test_only_a_node_or_replica_of_the_same_authority_is_served(servers, objects, tmp_path):
    await objects.put_object("key", b"content")
    foreign_authority = CertificateAuthority.load_or_create(tmp_path / "foreign-authority")
    foreign_tls = foreign_authority.issue_files(tmp_path / "foreign", "exchange", "client")
    seller_tls = servers.authority.issue_files(tmp_path / "seller", "seller", "s0")

    for tls in (msgspec.structs.replace(foreign_tls, ca_file=seller_tls.ca_file), seller_tls):
        client = ReplicatedObjectStore(servers.addresses, tls)
        for call in (client.get_object, client.delete_objects):
            with pytest.raises(ObjectUnavailableError):
                await call("key")
        await client.close()

    assert await objects.get_object("key") == b"content"


async def test_server_of_another_version_is_unavailable_and_not_empty(objects, monkeypatch):
    monkeypatch.setattr("lattice_exchange.objects.link.ROUTE_PREFIX", "/v999")

    with pytest.raises(ObjectUnavailableError, match="404"):
        await objects.get_object("key")


def test_two_servers_cannot_share_a_directory(servers):
    config = msgspec.structs.replace(servers.configs[1], directory=servers.configs[0].directory)
    command = [sys.executable, "-m", "testing.object_servers", msgspec.json.encode(config)]

    result = subprocess.run(command, capture_output=True, text=True, check=False)

    assert "another object server is using" in result.stderr
