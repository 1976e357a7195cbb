"""Plaintext tasks become encrypted groups, also after a crash or from nodes' disks."""

import asyncio
import itertools
import shutil
import time
from contextlib import suppress
from pathlib import Path

import msgspec
import pytest

from lattice_exchange.exchange.config import load_config
from lattice_exchange.exchange.market.schemas import SCHEMA_KEY
from lattice_exchange.exchange.market_keys import MarketKeys
from lattice_exchange.exchange.provisioning import NodeEndpoint, provision_node
from lattice_exchange.exchange.signing.key_files import load_storage_key
from lattice_exchange.exchange.tasks.chunk_cache import ChunkCache
from lattice_exchange.exchange.tasks.task_deletion import PLAINTEXT_KEY
from lattice_exchange.exchange.tasks.task_store import TaskStore, read_content
from lattice_exchange.exchange.workers.cache_files import CacheDirectory, read_object
from lattice_exchange.migrations.store import task_objects
from lattice_exchange.migrations.store.runner import migrate_store, wait_until_migrated
from lattice_exchange.protocol.api_quotes import encode_task_request
from lattice_exchange.protocol.chunks import split_request
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.recovery.plaintext_layout import LOCATION_PREFIX, build_chunk_key
from lattice_exchange.store.config import SqliteConfig
from testing.archives import describe_broken_references
from testing.cli import call_lattice
from testing.groups import collect_all_groups, open_group_store
from testing.stores import anyio_backend
from testing.tasks import PURGE_DELAY_SECONDS, build_task, save_plaintext_task, save_task
from tests.exchange.market.test_task_objects import build_request
from tests.ledger.test_damaged_documents import flip_stored_bit

__all__ = ["anyio_backend"]

pytestmark = pytest.mark.anyio

# They share their training rows.
REQUESTS = {
    "sold": split_request(build_request(0, 1)),
    "unsold": split_request(build_request(0, 2)),
}
LIFETIMES = {"sold": None, "unsold": 1_000.0}


class CrashError(Exception):
    pass


@pytest.fixture
def configs(tmp_path):
    keys, store = MarketKeys.load_or_create(tmp_path / "keys"), SqliteConfig(f"{tmp_path}/store.db")
    endpoint = NodeEndpoint("127.0.0.1", 8443, 8444, "127.0.0.1")
    return [
        load_config(provision_node(tmp_path / name, name, endpoint, keys, store, {}))
        for name in ("first", "second")
    ]


@pytest.fixture
async def groups(tmp_path, configs):
    async with open_group_store(tmp_path, load_storage_key(configs[0])) as groups:
        yield groups


def write_held_chunk(config, chunk_hash, content):
    path = Path(config.data_directory, "chunks", "buyer", chunk_hash)
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(content)


async def write_earlier_market(store, holders=None):
    """`holders` has the configuration of the node that has a chunk, by the chunk's hash."""
    tasks = {}
    for name, (request, chunks) in REQUESTS.items():
        tasks[name] = build_task(LIFETIMES[name], name)
        await save_plaintext_task(store, tasks[name], encode_task_request(request), chunks)
        for chunk_hash, content in chunks.items():
            if config := (holders or {}).get(chunk_hash):
                await store.put_document(f"{LOCATION_PREFIX}buyer/{chunk_hash}", b"")
                write_held_chunk(config, chunk_hash, content)
            else:
                await store.put_document(build_chunk_key("buyer", chunk_hash), bytes(content))
    await store.put_document("upload-budget", b"")
    return tasks


async def assert_task_is_whole(groups, directory, task):
    request, chunks = REQUESTS[task.task_id]
    stored = await TaskStore(groups.store, 0.0).get_task("buyer", task.task_id)
    content = await read_content(groups, stored)
    cache = ChunkCache(groups, None, CacheDirectory(directory / "cache"))
    files = await cache.load_files("buyer", list(chunks), content.chunk_names)
    assert (stored.get_task(), stored.is_incomplete) == (task, False)
    assert content.encoded_request == encode_task_request(request)
    assert {key: read_object(file) for key, file in files.items()} == chunks


async def list_plaintext_keys(store):
    prefixes = ("blob", LOCATION_PREFIX, "upload-budget", task_objects.PENDING_KEY)
    return [x.key for x in await store.scan_documents("") if x.key.startswith(prefixes)]


async def test_tasks_keep_their_content_and_expiry_and_share_their_chunks(
    groups, configs, tmp_path
):
    tasks = await write_earlier_market(groups.store)

    await migrate_store(groups.store, configs[0])

    assert await list_plaintext_keys(groups.store) == []
    assert await groups.store.get_object(PLAINTEXT_KEY, float) > tasks["sold"].created_at
    assert len(await groups.objects.list_objects("groups/")) == 3 + len(tasks)
    await collect_all_groups(groups, tasks["unsold"].expires_at + PURGE_DELAY_SECONDS - 1)
    await assert_task_is_whole(groups, tmp_path, tasks["unsold"])
    await collect_all_groups(groups, time.time() + 1e9)
    await assert_task_is_whole(groups, tmp_path, tasks["sold"])
    assert len(await groups.objects.list_objects("groups/")) == 3
    assert await describe_broken_references(groups.store) == []


@pytest.mark.parametrize("is_write_applied", [False, True])
async def test_conversion_resumes_after_a_crash_at_each_write(tmp_path, configs, is_write_applied):
    held_hash = list(REQUESTS["sold"][1])[1]
    for crash_index in itertools.count():
        (directory := tmp_path / str(crash_index)).mkdir()
        config = msgspec.structs.replace(configs[0], store=SqliteConfig(f"{directory}/store.db"))
        async with open_group_store(directory, load_storage_key(config)) as groups:
            store, indices = groups.store, itertools.count(-crash_index)
            tasks = await write_earlier_market(store, {held_hash: config})
            await store.put_document(SCHEMA_KEY, b"")

            async def write_or_crash(batch, apply_batch=store._apply_batch, indices=indices):
                if next(indices) < 0:
                    return await apply_batch(batch)
                if is_write_applied:
                    await apply_batch(batch)
                raise CrashError

            async def convert_market(store=store, config=config):
                await task_objects.begin_task_conversion(store, config)
                await task_objects.import_held_chunks(store, config)

            store._apply_batch, has_crashed = write_or_crash, True
            with suppress(CrashError):
                await convert_market()
                has_crashed = False
            del store._apply_batch
            await convert_market()

            for task in tasks.values():
                await assert_task_is_whole(groups, directory, task)
            assert await list_plaintext_keys(store) == []
            assert await store.get_document(PLAINTEXT_KEY)
        shutil.rmtree(directory)
        if not has_crashed:
            break
    assert crash_index > 15


@pytest.mark.parametrize("is_concurrent", [False, True])
async def test_each_node_adds_the_chunks_on_its_disk(groups, configs, tmp_path, is_concurrent):
    shared_hash, sold_hash = REQUESTS["sold"][1]
    tasks = await write_earlier_market(
        groups.store, {shared_hash: configs[0], sold_hash: configs[1]}
    )
    await groups.store.put_document(SCHEMA_KEY, b"")

    if is_concurrent:
        await asyncio.gather(*(wait_until_migrated(groups.store, x) for x in configs))
    else:
        await wait_until_migrated(groups.store, configs[0])
        await assert_task_is_whole(groups, tmp_path, tasks["unsold"])
        with pytest.raises(LatticeError, match=r"unavailable: .* nodes that have not started"):
            await TaskStore(groups.store, 0.0).retain_task("buyer", "sold")
        await wait_until_migrated(groups.store, configs[1])

    await collect_all_groups(groups, time.time() + 1e9)
    await assert_task_is_whole(groups, tmp_path, tasks["sold"])
    assert list(tmp_path.glob("*/data/chunks")) == []


async def test_node_keeps_its_chunks_while_the_store_awaits_a_restore(groups, configs, tmp_path):
    write_held_chunk(configs[0], "hash", b"rows")

    await wait_until_migrated(groups.store, configs[0])

    assert list(tmp_path.glob("first/data/chunks/buyer/hash"))
    assert await groups.store.get_document(PLAINTEXT_KEY) is None


async def test_first_node_converts_a_restore_that_had_no_storage_key(groups, configs, tmp_path):
    tasks = await write_earlier_market(groups.store)
    await migrate_store(groups.store)
    await TaskStore(groups.store, 0.0).retain_task("buyer", "unsold")  # An imported receipt.

    await wait_until_migrated(groups.store, configs[0])

    await collect_all_groups(groups, time.time() + 1e9)
    for task in tasks.values():
        await assert_task_is_whole(groups, tmp_path, msgspec.structs.replace(task, expires_at=None))
    assert await list_plaintext_keys(groups.store) == []


@pytest.mark.parametrize("key", ["task/buyer/sold", "blob/task/buyer/sold/retained"])
async def test_rows_of_a_damaged_task_stay_until_it_is_repaired(groups, configs, tmp_path, key):
    tasks = await write_earlier_market(groups.store)
    intact = await groups.store.get_document(key)
    flip_stored_bit(tmp_path / "store.db", intact.key)

    await wait_until_migrated(groups.store, configs[0])
    await assert_task_is_whole(groups, tmp_path, tasks["unsold"])
    await groups.store.import_documents({intact.key: intact})
    await wait_until_migrated(groups.store, configs[0])

    await assert_task_is_whole(groups, tmp_path, tasks["sold"])
    assert await list_plaintext_keys(groups.store) == []


async def test_rebuild_is_confirmed_only_after_the_conversion(groups, configs, tmp_path):
    await write_earlier_market(groups.store)
    await migrate_store(groups.store)
    command = "exchange", "confirm-rebuild", "--config", tmp_path / "first" / "config.toml"

    assert "unencrypted tasks" in (await asyncio.to_thread(call_lattice, *command)).stderr
    await wait_until_migrated(groups.store, configs[0])
    assert (await asyncio.to_thread(call_lattice, *command)).returncode == 0

    assert await groups.store.get_document(PLAINTEXT_KEY) is None


async def test_repeated_migration_finds_no_plaintext_in_a_new_market(groups, configs):
    await save_task(groups, build_task(100), b"request")

    await migrate_store(groups.store, configs[0])

    assert await groups.store.get_document(PLAINTEXT_KEY) is None


def test_configuration_with_an_upload_budget_loads(tmp_path, configs):
    path = tmp_path / "first" / "config.toml"
    path.write_text(
        f'store_upload_bytes_per_second = inf\nfailure_domain = "a"\n{path.read_text()}'
    )

    assert load_config(path) == msgspec.structs.replace(configs[0], failure_domain="a")
    path.write_text(f"store_upload_bytes = 1\n{path.read_text()}")
    with pytest.raises(LatticeError, match="store_upload_bytes"):
        load_config(path)
