"""Archives, backups and restores carry the groups of the object store, and mirror erasures."""

import asyncio
import shutil
from contextlib import asynccontextmanager
from unittest.mock import AsyncMock, Mock

import pytest

from lattice_exchange.objects.base import ObjectUnavailableError
from lattice_exchange.objects.single import SingleObjectStore
from lattice_exchange.recovery import background_scrub
from lattice_exchange.recovery.archive.locations import open_archive
from lattice_exchange.recovery.group_restore import GroupRestorer
from lattice_exchange.recovery.restore_marker import require_finished_restore
from lattice_exchange.store.groups.group_store import GroupStore
from lattice_exchange.store.groups.records import build_record_key, parse_group_id
from lattice_exchange.store.sqlite import SqliteStore
from testing.archives import open_archiver, open_backup, open_objects, write_backup
from testing.groups import (
    STORAGE_KEY,
    collect_all_groups,
    delete_referrer,
    publish_content,
    put_referrer,
)
from testing.waiting import wait_until
from tests.ledger import test_archive
from tests.ledger.test_archive import follow_store, record_deposits, write_config
from tests.ledger.test_archive_losses import invoke_command
from tests.ledger.test_restore_completeness import format_commit_time

pytestmark = pytest.mark.anyio
location, s3_variables = test_archive.location, test_archive.s3_variables

PURGE_TIME = 4e9


@asynccontextmanager
async def open_groups(directory, name):
    store = await SqliteStore.open(directory / f"{name}.sqlite3")
    try:
        yield GroupStore(store, open_objects(store), STORAGE_KEY)
    finally:
        await store.close()


@pytest.fixture
async def groups(tmp_path):
    async with open_groups(tmp_path, "store") as opened:
        await record_deposits(opened.store, "first")
        yield opened


async def add_group(groups, content, purge_at=None):
    """Return the name of `content` in a group that is sold, unless it has `purge_at`."""
    name = await publish_content(groups, content, label=content.hex())
    await put_referrer(groups.store, f"referrer/{parse_group_id(name)}", name, purge_at)
    return name


async def delete_group(groups, name):
    assert await delete_referrer(groups, f"referrer/{parse_group_id(name)}", name)


def list_files(root, name):
    """Return the files of the objects and of the key of the group of `name`."""
    group_id = parse_group_id(name)
    return [*root.glob(f"live/groups/{group_id}/*"), *root.glob(f"live/keys/{group_id}")]


async def test_restore_brings_back_sold_and_unsold_groups(groups, location, tmp_path):
    names = [await add_group(groups, b"sold"), await add_group(groups, b"unsold", PURGE_TIME)]
    await delete_group(groups, deleted_name := await add_group(groups, b"deleted"))
    config = write_config(tmp_path, "store", archive=location)
    new_config = write_config(tmp_path, "new", archive=location)

    results = [
        await invoke_command(*arguments)
        for arguments in [
            ("backup", *config),
            ("verify-backup", location),
            ("restore", *new_config),
            ("verify", *new_config),
        ]
    ]

    assert [(x.exception, x.output) for x in results if x.exit_code] == []
    async with open_groups(tmp_path, "new") as restored:
        assert [await restored.read_object(name) for name in names] == [b"sold", b"unsold"]
    assert list_files(tmp_path / "new.sqlite3.objects", deleted_name) == []


async def test_commit_waits_for_a_sold_group_but_not_for_an_unsold_one(
    groups, tmp_path, monkeypatch
):
    await write_backup(groups.store, path := tmp_path / "archive")
    name = await add_group(groups, b"rows", PURGE_TIME)
    with monkeypatch.context() as patch:
        failure = AsyncMock(side_effect=ObjectUnavailableError("injected"))
        patch.setattr(SingleObjectStore, "get_object", failure)
        snapshot = await (await open_archiver(groups.store, open_archive(path))).update_archive()
        await put_referrer(groups.store, "referrer/sale", name, None)

        with pytest.raises(ObjectUnavailableError):
            await (await open_archiver(groups.store, open_archive(path))).update_archive()

    assert open_backup(path).digest == snapshot.digest
    await (await open_archiver(groups.store, open_archive(path))).update_archive()
    assert len(list_files(path, name)) == 2


async def test_running_archiver_copies_erases_and_repairs(groups, tmp_path, monkeypatch):
    rate = background_scrub._DIRECTORY_RATE._replace(pause_seconds=0.05)
    monkeypatch.setattr(background_scrub, "_DIRECTORY_RATE", rate)
    sold_name, path = await add_group(groups, b"sold"), tmp_path / "archive"

    async def wait_for(condition, description):
        await asyncio.to_thread(wait_until, condition, description)

    async with follow_store(groups.store, open_archive(path)) as wait_for_entry:
        await wait_for_entry(1)
        name = await add_group(groups, b"unsold", PURGE_TIME)
        await wait_for(lambda: len(list_files(path, name)) == 2, "the unsold group is copied")
        await delete_group(groups, name)
        await record_deposits(groups.store, "second")
        await wait_for_entry(2)
        assert not (path / "live/keys" / parse_group_id(name)).exists()
        await wait_for(lambda: not list_files(path, name), "its objects are removed")
        content = (file := path / "live" / sold_name).read_bytes()
        file.write_bytes(b"damaged")
        await wait_for(lambda: file.read_bytes() == content, "the sold object is repaired")


@pytest.mark.parametrize("has_record", [True, False])
async def test_backup_mirrors_an_erasure_however_late_it_runs(groups, tmp_path, has_record):
    name = await add_group(groups, b"rows")
    await write_backup(groups.store, path := tmp_path / "backup")
    await delete_group(groups, name)
    if not has_record:
        await collect_all_groups(groups, groups.store.read_time())
    record = await groups.store.get_document(build_record_key(parse_group_id(name)))
    assert (record is not None, len(list_files(path, name))) == (has_record, 2)

    await write_backup(groups.store, path)

    assert list_files(path, name) == []


async def test_absent_record_erases_no_copy(groups, tmp_path):
    name = await add_group(groups, b"rows")
    await write_backup(groups.store, path := tmp_path / "archive")
    await groups.store.delete_document(build_record_key(parse_group_id(name)))
    shutil.rmtree(tmp_path / "store.sqlite3.objects")

    await write_backup(groups.store, path)

    assert len(list_files(path, name)) == 2


@pytest.mark.parametrize("purge_at", [None, PURGE_TIME], ids=["sold", "unsold"])
@pytest.mark.parametrize("source", ["until", "backup", "backup_and_object_store"])
async def test_earlier_state_does_not_undo_an_erasure(groups, tmp_path, source, purge_at):
    name = await add_group(groups, b"rows", purge_at)
    for path in (backup := tmp_path / "backup", archive := tmp_path / "archive"):
        await write_backup(groups.store, path)
    until = format_commit_time(archive)
    await delete_group(groups, name)
    await write_backup(groups.store, archive)
    if source == "backup_and_object_store":
        shutil.rmtree(archive)
        shutil.copytree(tmp_path / "store.sqlite3.objects", tmp_path / "new.sqlite3.objects")
    options = ("--until", until) if source == "until" else (backup, "--ignore-archive")

    result = await invoke_command(
        "restore", *options, *write_config(tmp_path, "new", archive="archive")
    )

    assert result.exit_code == 0, result.output
    assert list_files(tmp_path / "new.sqlite3.objects", name) == []
    async with open_groups(tmp_path, "new") as restored:
        assert await restored.get_groups([parse_group_id(name)]) == {}


@pytest.mark.parametrize("settings", [{}, {"archive": "backup"}])
async def test_restore_without_an_archive_names_the_later_payments(groups, tmp_path, settings):
    await write_backup(groups.store, backup := tmp_path / "backup")

    result = await invoke_command("restore", backup, *write_config(tmp_path, "new", **settings))

    assert (result.exit_code, "any later payment" in result.stderr) == (0, not settings)


async def test_restore_to_new_disks_recreates_the_tombstones(groups, tmp_path):
    name = await add_group(groups, b"rows")
    await write_backup(groups.store, backup := tmp_path / "backup")
    await delete_group(groups, name)
    await write_backup(groups.store, archive := tmp_path / "archive")
    config = write_config(tmp_path, "second", archive="archive")
    assert (await invoke_command("restore", *config)).exit_code == 0
    shutil.rmtree(archive)
    shutil.copytree(tmp_path / "second.sqlite3.objects", tmp_path / "third.sqlite3.objects")
    config = write_config(tmp_path, "third", archive="archive")

    result = await invoke_command("restore", backup, "--ignore-archive", *config)

    assert result.exit_code == 0, result.output
    assert list_files(tmp_path / "third.sqlite3.objects", name) == []


@pytest.mark.parametrize("is_deleted", [False, True])
@pytest.mark.parametrize("file_index", [0, 1], ids=["object", "key"])
async def test_loss_on_either_side_is_reported_and_repaired(
    groups, tmp_path, file_index, is_deleted
):
    name, config = await add_group(groups, b"rows"), write_config(tmp_path, "store", archive="a")
    await write_backup(groups.store, archive := tmp_path / "a")

    def damage_copy(root):
        (file := list_files(root, name)[file_index]).write_bytes(b"damaged")
        if is_deleted:
            file.unlink()

    async def is_reported(*arguments):
        result = await invoke_command(*arguments, "--json")
        assert result.exit_code == (parse_group_id(name) in result.stdout), result.exception
        return bool(result.exit_code)

    for root, check, repair in [
        (tmp_path / "store.sqlite3.objects", ("verify", *config), "restore-objects"),
        (archive, ("verify-backup", archive), "backup"),
    ]:
        damage_copy(root)
        assert await is_reported(*check)
        assert not await is_reported(repair, *config)
        assert not await is_reported(*check)
    damage_copy(archive)
    assert await is_reported("restore", *write_config(tmp_path, "new", archive="a"))


async def test_lost_object_stops_no_commit(groups, tmp_path):
    name = await add_group(groups, b"rows")
    list_files(tmp_path / "store.sqlite3.objects", name)[0].unlink()

    result = await invoke_command("backup", *write_config(tmp_path, "store", archive="a"), "--json")

    assert (result.exit_code, parse_group_id(name) in result.stdout) == (1, True)
    assert (await write_backup(groups.store, tmp_path / "a")).entry_count == 1


async def test_nodes_serve_while_unsold_objects_follow(groups, tmp_path, monkeypatch):
    names = [await add_group(groups, b"sold"), await add_group(groups, b"unsold", PURGE_TIME)]
    await write_backup(groups.store, tmp_path / "archive")
    config = write_config(tmp_path, "new", archive="archive")
    with monkeypatch.context() as patch:
        patch.setattr(GroupRestorer, "restore_unsold_groups", Mock(side_effect=OSError("injected")))
        assert "injected" in str((await invoke_command("restore", *config)).exception)

    async with open_groups(tmp_path, "new") as restored:
        await require_finished_restore(restored.store)
        assert await restored.read_object(names[0]) == b"sold"
        await record_deposits(restored.store, "after the restore")
        assert "has not ended" in (await invoke_command("verify", *config)).stdout

        assert (await invoke_command("restore", *config)).exit_code == 0

        assert await restored.read_object(names[1]) == b"unsold"
    assert '"entry_count": 2' in (await invoke_command("verify", *config, "--json")).stdout
