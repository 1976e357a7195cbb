"""Writing, finding, collecting and repairing groups."""

import asyncio
import time

import pytest

from lattice_exchange.objects.base import ObjectNotFoundError
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.store.groups import group_store, repair
from lattice_exchange.store.groups.collection import (
    EXPIRY_DELAY_SECONDS,
    collect_groups,
    erase_groups,
)
from lattice_exchange.store.groups.encryption import StorageKey
from lattice_exchange.store.groups.group_store import FINGERPRINT_KEY, PIECE_BYTES, GroupStore
from lattice_exchange.store.groups.records import build_record_key, parse_group_id
from lattice_exchange.store.groups.updates import GroupUpdate
from testing.groups import (
    STORAGE_KEY,
    collect_all_groups,
    open_group_store,
    publish_content,
    put_referrer,
)

pytestmark = pytest.mark.anyio


@pytest.fixture
async def groups(tmp_path):
    async with open_group_store(tmp_path) as groups:
        yield groups


def reopen_groups(groups, storage_key=STORAGE_KEY):
    """Return another process's view, which has cached no key."""
    return GroupStore(groups.store, groups.objects, storage_key)


async def list_keys(groups):
    return [x.key for x in await groups.store.scan_documents("") if x.key != FINGERPRINT_KEY]


def remove_file(directory, name):
    (path,) = directory.rglob(name)
    path.unlink()


@pytest.mark.parametrize("byte_count", [0, PIECE_BYTES, 9 * PIECE_BYTES + 1])
async def test_content_of_any_size_is_read_by_another_process(groups, byte_count):
    content = (bytes(range(251)) * (byte_count // 251 + 1))[:byte_count]

    names = await groups.write_content(await groups.create_group("buyer", 100), "rows", content)

    assert await reopen_groups(groups).read_content(list(names)) == content


async def test_node_with_another_storage_key_writes_nothing(groups):
    await publish_content(groups, b"rows")
    expected_keys = await list_keys(groups)

    with pytest.raises(LatticeError, match="storage_key_file"):
        await reopen_groups(groups, StorageKey(b"x" * 32)).create_group("buyer", 100)

    assert await list_keys(groups) == expected_keys


async def test_group_lasts_as_long_as_its_latest_referrer_and_the_delay(groups):
    name, now = await publish_content(groups, b"rows"), time.time()
    await put_referrer(groups.store, "task/late", name, now + 2_000)
    await put_referrer(groups.store, "task/early", name, now + 1_000)

    for seconds in (500, 1_500):
        await groups.store.purge_expired(now + seconds)
        await collect_groups(groups.store, groups.objects, now + seconds)
        assert await groups.find_objects(["label"]) == {"label": name}
    await groups.store.purge_expired(now + 2_000)
    for seconds in (2_000, 1_999 + EXPIRY_DELAY_SECONDS):
        await collect_groups(groups.store, groups.objects, now + seconds)
        assert await groups.find_objects(["label"]) == {}
        assert await reopen_groups(groups).read_object(name) == b"rows"
    await collect_groups(groups.store, groups.objects, now + 2_001 + EXPIRY_DELAY_SECONDS)

    assert await groups.objects.list_objects() == []


async def test_referrer_whose_purge_was_postponed_keeps_its_group(groups):
    name, now = await publish_content(groups, b"rows"), time.time()
    await put_referrer(groups.store, "task/a", name, now + 1_000)
    document = await groups.store.get_document("task/a")
    await groups.store.put_document("task/a", document.value, expires_at=now + 1e8)

    await collect_all_groups(groups, now + 1_000)
    assert await reopen_groups(groups).read_object(name) == b"rows"

    await collect_all_groups(groups, now + 1e8)
    assert (await list_keys(groups), await groups.objects.list_objects()) == ([], [])


async def test_only_sold_groups_survive_every_collection(groups):
    names = [await publish_content(groups, b"rows", f"label-{index}") for index in range(40)]
    await put_referrer(groups.store, "task/sold", names[0], None)

    await collect_all_groups(groups, time.time() + 1e9)

    group_id = parse_group_id(names[0])
    assert await groups.objects.list_objects() == [names[0], f"keys/{group_id}"]
    assert await list_keys(groups) == ["group-label/label-0", f"group/{group_id}", "task/sold"]


async def test_reference_during_a_collection_keeps_the_group_or_is_refused(groups):
    async def race_collector(delay_count):
        name = await publish_content(groups, b"rows", lifetime_seconds=-1.0)
        collection = asyncio.create_task(collect_groups(groups.store, groups.objects, time.time()))
        for _ in range(delay_count):
            await groups.store.get_document("delay")
        sale = put_referrer(groups.store, f"task/{delay_count}", name, None)
        _, error = await asyncio.gather(collection, sale, return_exceptions=True)
        return name, error

    outcomes = [await race_collector(delay_count) for delay_count in range(8)]
    await collect_all_groups(groups, time.time())

    kept_names = await groups.objects.list_objects("groups/")
    assert kept_names == sorted(name for name, error in outcomes if error is None)
    assert {error.code for _, error in outcomes if error} <= {"not_found"}


async def test_erasure_spares_a_live_group_and_refuses_a_delayed_write(groups):
    key, kept_name = await groups.create_group("buyer", 100), await publish_content(groups, b"rows")
    update = GroupUpdate(groups.store)
    await update.read_documents(group_ids=[key.group_id])
    update.groups[key.group_id] = update.groups[key.group_id].mark_dead(time.time() + 1e6)
    await update.commit_changes()

    await erase_groups(groups.store, groups.objects, [key.group_id, parse_group_id(kept_name)])

    with pytest.raises(ObjectNotFoundError):
        await groups.write_object(key, "late", lambda: b"rows")
    with pytest.raises(ObjectNotFoundError):
        await reopen_groups(groups).get_key(key.group_id)
    assert await groups.objects.list_objects("groups/") == [kept_name]


async def test_group_with_many_references_is_not_shared_further(groups, monkeypatch):
    monkeypatch.setattr(group_store, "MAX_REFERENCE_COUNT", 1)
    await put_referrer(groups.store, "task/a", await publish_content(groups, b"rows"), None)

    assert await groups.find_objects(["label"]) == {}


@pytest.mark.parametrize("max_record_count", [2, 512])
async def test_repair_reports_lost_and_unknown_groups_and_deletes_neither(
    groups, tmp_path, monkeypatch, max_record_count
):
    monkeypatch.setattr(repair, "MAX_RANGE_RECORD_COUNT", max_record_count)
    names = [await publish_content(groups, b"rows", f"label-{index}") for index in range(6)]
    lost_id, keyless_id, unknown_id, cached_id = map(parse_group_id, names[:4])
    await groups.write_object(await groups.get_key(cached_id), "cache", lambda: b"networks")
    remove_file(tmp_path, names[0])
    remove_file(tmp_path, f"keys/{keyless_id}")
    await groups.store.delete_document(build_record_key(unknown_id))
    expected_names = await groups.objects.list_objects()

    report = await repair.repair_groups(groups.store, groups.objects)

    assert (report.lost_ids, report.unknown_ids) == ({lost_id, keyless_id}, {unknown_id})
    assert await groups.objects.list_objects() == expected_names
    found = await reopen_groups(groups).find_objects([f"label-{index}" for index in range(6)])
    assert sorted(found.values()) == sorted(names[3:])


@pytest.mark.parametrize("is_store_empty", [False, True])
async def test_group_without_a_record_expires_unless_the_store_is_empty(groups, is_store_empty):
    name = await publish_content(groups, b"rows")
    await groups.store.write_documents(
        deletes=[*await list_keys(groups), *[FINGERPRINT_KEY] * is_store_empty]
    )

    await repair.repair_groups(groups.store, groups.objects)

    await collect_all_groups(groups, time.time() + 86_400)
    assert await groups.objects.list_objects("groups/") == [name]
    await collect_all_groups(groups, time.time() + 1e9)
    assert await groups.objects.list_objects("groups/") == [name] * is_store_empty
