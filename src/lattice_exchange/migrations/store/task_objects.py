"""Moves the plaintext tasks and models of releases up to 0.5.0 into encrypted groups.

Invariants:
    1. `PENDING_KEY` exists from before the first change until the store has no such plaintext.
       A restore without a node's configuration lacks the storage key, and leaves the rest to nodes.
    2. One conditional write switches a task to its groups, which are durable by then.
    3. Plaintext is deleted only after every task that may need it has switched.
    4. A task whose chunks are on nodes' disks `is_incomplete` until those nodes have added them.
"""

import asyncio
import shutil
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path

import msgspec
import structlog
from msgspec.structs import replace

from lattice_exchange.exchange.background import map_concurrently
from lattice_exchange.exchange.config import ExchangeConfig
from lattice_exchange.exchange.market.schemas import SCHEMA_KEY
from lattice_exchange.exchange.tasks.task_deletion import PLAINTEXT_KEY
from lattice_exchange.exchange.tasks.task_jobs import decode_task_request
from lattice_exchange.exchange.tasks.task_store import (
    TASK_PREFIX,
    StoredTask,
    TaskStore,
    read_content,
    write_request,
)
from lattice_exchange.migrations.store.damage import suppress_damage
from lattice_exchange.migrations.store.model_objects import convert_models
from lattice_exchange.migrations.store.node_groups import open_groups
from lattice_exchange.protocol.chunks import hash_chunk
from lattice_exchange.protocol.errors import ErrorCode, LatticeError, suppress_error
from lattice_exchange.recovery.plaintext_layout import (
    LOCATION_PREFIX,
    TASK_CHUNK_PREFIX,
    PlaintextTask,
    build_chunk_key,
)
from lattice_exchange.store.administration import connect_store
from lattice_exchange.store.base import Document, Put, Store
from lattice_exchange.store.blobs import MANIFEST_PREFIX, find_intact_blob, list_chunk_keys
from lattice_exchange.store.config import StoreConfig
from lattice_exchange.store.groups.encryption import GroupKey, parse_label
from lattice_exchange.store.groups.group_store import (
    CONCURRENT_TRANSFER_COUNT,
    FINGERPRINT_KEY,
    GroupStore,
)
from lattice_exchange.store.groups.records import list_group_ids

PENDING_KEY = "migration/plaintext-tasks"

_BLOB_PREFIXES = (f"{MANIFEST_PREFIX}task/", f"{MANIFEST_PREFIX}prepared/")
_HISTORY_PREFIXES = (TASK_PREFIX, "task-quota/", "task-storage/", TASK_CHUNK_PREFIX)
_BUDGET_KEY = "upload-budget"
_MIN_LIFETIME_SECONDS = 3_600.0
_DELETION_BATCH_SIZE = 256

_ChunkReader = Callable[[str], Awaitable[bytes | None]]

_logger = structlog.get_logger()


async def begin_task_conversion(store: Store, config: ExchangeConfig | None) -> None:
    """Record that the market has stored plaintext, if it has, and convert it with `config`."""
    if not await store.get_expiries([FINGERPRINT_KEY, PLAINTEXT_KEY]) and any(
        [await store.export_documents(None, prefix) for prefix in _HISTORY_PREFIXES]
    ):
        puts = [
            Put(PENDING_KEY, b""),
            Put(PLAINTEXT_KEY, msgspec.msgpack.encode(store.read_time())),
        ]
        await store.write_documents(puts, expected_revisions={FINGERPRINT_KEY: None})
    if config is not None:
        await convert_tasks(store, config)


async def is_conversion_pending(store: Store) -> bool:
    """Return whether `convert_tasks` may have work. It needs no primary."""
    return bool(await store.get_replica_copies([PENDING_KEY]))


async def convert_tasks(store: Store, config: ExchangeConfig) -> None:
    """Switch every task and model to groups, and delete the plaintext. A repeated call resumes."""
    if await store.get_document(PENDING_KEY) is None:
        return
    damaged_buyer_ids = set()
    async with open_groups(store, config) as groups:
        async for document in store.iterate_exported_documents(TASK_PREFIX):
            task = _decode_task(document)
            if task is None or not (
                task.group_ids
                or await _convert_task(groups, config, task, document.decode(PlaintextTask))
            ):
                damaged_buyer_ids.add(document.key.split("/")[1])
                _logger.error("task_not_converted", key=document.key)
        is_complete = await convert_models(groups) and not damaged_buyer_ids
    for prefix in (*_BLOB_PREFIXES, TASK_CHUNK_PREFIX, LOCATION_PREFIX):
        await _delete_plaintext(store, prefix, damaged_buyer_ids)
    # A repaired document is converted when a node next starts.
    await store.write_documents(deletes=[_BUDGET_KEY, *[PENDING_KEY] * is_complete])


async def import_held_chunks(store: Store, config: ExchangeConfig) -> None:
    """Add the chunks on this node's disk to the tasks that lack them, and delete the files."""
    directory = Path(config.data_directory) / "chunks"
    # An empty store awaits its restore.
    if not await asyncio.to_thread(directory.exists) or not await store.get_expiries([SCHEMA_KEY]):
        return

    async def read_file(buyer_id: str, chunk_hash: str) -> bytes | None:
        with suppress(FileNotFoundError):
            return await asyncio.to_thread((directory / buyer_id / chunk_hash).read_bytes)
        return None

    async with open_groups(store, config) as groups:
        async for document in store.iterate_exported_documents(TASK_PREFIX):
            if (task := _decode_task(document)) is not None and task.is_incomplete:
                with suppress_error(ErrorCode.NOT_FOUND):  # It has expired or was deleted since.
                    await _complete_task(groups, config, task, partial(read_file, task.buyer_id))
    if await store.get_document(PENDING_KEY) is None:
        await asyncio.to_thread(shutil.rmtree, directory, ignore_errors=True)


async def confirm_plaintext_erasure(store_config: StoreConfig) -> None:
    """Record the operator's statement that all copies of the earlier plaintext are destroyed."""
    async with connect_store(store_config) as store:
        if not await store.write_documents(
            [], [PLAINTEXT_KEY], expected_revisions={PENDING_KEY: None}
        ):
            message = "the store still has unencrypted tasks; start a node, and read its log"
            raise LatticeError(ErrorCode.INVALID_REQUEST, message)


def _decode_task(document: Document) -> StoredTask | None:
    with suppress_damage():
        return None if document.is_damaged else document.decode(StoredTask)
    return None


async def _convert_task(
    groups: GroupStore, config: ExchangeConfig, task: StoredTask, plaintext: PlaintextTask
) -> bool:
    """Return False if the store has no intact copy of the task's request."""
    store, buyer_id = groups.store, task.buyer_id

    async def read_document(chunk_hash: str) -> bytes | None:
        with suppress_damage():
            document = await store.get_document(build_chunk_key(buyer_id, chunk_hash))
            return None if document is None else document.value
        return None

    if (encoded_request := await _find_request(store, plaintext)) is None:
        return False
    lifetime_seconds = _compute_lifetime(groups, config, task)
    hashes = (await asyncio.to_thread(decode_task_request, encoded_request)).list_chunk_hashes()
    names = await _store_chunks(groups, buyer_id, hashes, read_document, lifetime_seconds)
    location_keys = [f"{LOCATION_PREFIX}{buyer_id}/{x}" for x in hashes if x not in names]
    await TaskStore(store, config.market.hold_seconds).commit_task(
        task.get_task(),
        await write_request(groups, task, encoded_request, lifetime_seconds),
        list_group_ids(names.values()),
        task,
        is_incomplete=bool(location_keys and await store.get_expiries(location_keys)),
    )
    _logger.info(
        "task_converted", key=plaintext.request_key, missing_chunk_count=len(location_keys)
    )
    return True


async def _find_request(store: Store, task: PlaintextTask) -> bytes | None:
    """Each version of a task has a copy. A sale that a restore has imported made none."""
    prefix = f"{MANIFEST_PREFIX}{task.request_key.rpartition('/')[0]}/"
    keys = [
        x.key.removeprefix(MANIFEST_PREFIX) async for x in store.iterate_exported_documents(prefix)
    ]
    for key in sorted(keys, key=lambda x: x != task.request_key):
        with suppress_damage():
            if request := await find_intact_blob(store, key):
                return request
    return None


async def _complete_task(
    groups: GroupStore, config: ExchangeConfig, task: StoredTask, read_chunk: _ChunkReader
) -> None:
    content = await read_content(groups, task)
    request = await asyncio.to_thread(decode_task_request, content.encoded_request)
    derive_label = partial(groups.storage_key.derive_label, task.buyer_id)
    required_labels = set(map(derive_label, request.list_chunk_hashes()))
    labels = set(map(parse_label, content.chunk_names))
    hashes = [x for x in request.list_chunk_hashes() if derive_label(x) not in labels]
    lifetime_seconds = _compute_lifetime(groups, config, task)
    names = await _store_chunks(groups, task.buyer_id, hashes, read_chunk, lifetime_seconds)

    def add_groups(stored: StoredTask) -> StoredTask:
        if stored.group_ids[0] != task.group_ids[0]:  # Its buyer has uploaded it again.
            return stored
        group_ids = dict.fromkeys((*stored.group_ids, *list_group_ids(names.values())))
        return replace(stored, group_ids=tuple(group_ids))

    tasks = TaskStore(groups.store, config.market.hold_seconds)
    changed = await tasks.change_task(task.buyer_id, task.task_id, add_groups)
    # Another node may have added the others meanwhile.
    chunk_names = (await read_content(groups, changed)).chunk_names
    if required_labels.issubset(map(parse_label, chunk_names)):
        mark_complete = partial(replace, is_incomplete=False)
        await tasks.change_task(task.buyer_id, task.task_id, mark_complete)


async def _store_chunks(
    groups: GroupStore,
    buyer_id: str,
    chunk_hashes: Sequence[str],
    read_chunk: _ChunkReader,
    lifetime_seconds: float,
) -> dict[str, str]:
    """Return the object of each chunk that is stored already, or that `read_chunk` has intact."""
    hashes = {groups.storage_key.derive_label(buyer_id, x): x for x in chunk_hashes}
    names, byte_counts = await groups.find_objects(hashes), {}
    key: GroupKey | None = None
    lock = asyncio.Lock()

    async def store_chunk(label: str) -> None:
        nonlocal key
        content = await read_chunk(hashes[label])
        if content is None or await asyncio.to_thread(hash_chunk, content) != hashes[label]:
            return
        async with lock:
            key = key or await groups.create_group(buyer_id, lifetime_seconds)
        names[label] = await groups.write_object(key, label, lambda: content, hashes[label])
        byte_counts[names[label]] = len(content)

    await map_concurrently(store_chunk, hashes.keys() - names, CONCURRENT_TRANSFER_COUNT)
    if key is not None:
        await groups.publish_objects(key.group_id, byte_counts)
    return {hashes[label]: name for label, name in names.items()}


def _compute_lifetime(groups: GroupStore, config: ExchangeConfig, task: StoredTask) -> float:
    """Until then the upload counts toward the buyer's quota, which a deletion returns."""
    end_time = task.created_at + config.task_lifetime_seconds
    return max(end_time - groups.store.read_time(), _MIN_LIFETIME_SECONDS)


async def _delete_plaintext(store: Store, prefix: str, kept_buyer_ids: set[str]) -> None:
    keys: list[str] = []
    async for document in store.iterate_exported_documents(prefix):
        if document.key.removeprefix(prefix).partition("/")[0] not in kept_buyer_ids:
            if prefix in _BLOB_PREFIXES:
                with suppress_damage():
                    keys += list_chunk_keys(document)
            keys.append(document.key)
        if len(keys) >= _DELETION_BATCH_SIZE:
            await store.write_documents(deletes=keys)
            keys = []
    if keys:
        await store.write_documents(deletes=keys)
