"""Applies the pending migrations of the store, in order and under one lease."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from typing import TypeVar

import structlog

from lattice_exchange.exchange.cluster_version import (
    PROGRESS_KEY,
    ClusterVersion,
    MigrationProgress,
    read_progress,
    require_supported_version,
)
from lattice_exchange.exchange.config import ExchangeConfig
from lattice_exchange.exchange.node_registry import NodeRegistry, require_stopped_nodes
from lattice_exchange.ledger.reader import LedgerReader
from lattice_exchange.migrations.store import task_objects
from lattice_exchange.migrations.store.migration import Migration
from lattice_exchange.migrations.store.registry import MIGRATIONS
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.recovery.restore_marker import require_finished_restore
from lattice_exchange.store.base import DamagedStoreError, Fence, Store
from lattice_exchange.store.leases import LeaseManager

T = TypeVar("T")

_LEASE_NAME = "migration"
_LEASE_SECONDS = 3.0
_POLL_INTERVAL_SECONDS = 0.1
_RETRY_INTERVAL_SECONDS = 0.5


async def migrate_store(
    store: Store, config: ExchangeConfig | None = None, migrations: Sequence[Migration] = MIGRATIONS
) -> MigrationProgress:
    """Return once this process or another one has applied the migrations that a node needs.

    A store without a version gets all `migrations`. Otherwise the latest online ones stay pending.
    Without a needed migration it reads one document, which needs no primary.

    Raises:
        LatticeError: `unsupported_version` if a later release has migrated `store`, `unavailable`
            during its restore or while an earlier release's node runs, or an error of the store.
            A repeated call resumes.
    """
    leases = LeaseManager(store, _LEASE_NAME)
    numbers = [number for number, item in enumerate(migrations, 1) if not item.is_online]
    # Repeating the migrations changes nothing, and replaces a damaged document.
    has_version = await read_progress(store) is not None
    required_count = max(numbers, default=0) if has_version else len(migrations)
    while True:
        progress = await read_progress(store) or MigrationProgress(0)
        require_supported_version(progress.cluster_version, len(migrations))
        if progress.completed_count >= required_count:
            return progress
        await require_stopped_nodes(store, required_count)
        if not await _try_migrations(store, config, leases, migrations[:required_count]):
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)


async def complete_upgrade(
    store: Store,
    config: ExchangeConfig | None,
    leases: LeaseManager,
    version: ClusterVersion,
    nodes: NodeRegistry,
) -> None:
    """Convert the earlier records of a finalized upgrade, once no running node writes more."""
    if version.progress.completed_count >= version.value:
        return
    running_nodes, _ = await nodes.list_nodes()
    if running_nodes and all(node.cluster_version >= version.value for node in running_nodes):
        await _try_migrations(store, config, leases, MIGRATIONS[: version.value])
        await version.refresh_progress()


async def wait_until_migrated(store: Store, config: ExchangeConfig | None) -> MigrationProgress:
    """Repeat `migrate_store` through outages and restores. A node opens its ports afterwards."""

    async def migrate_restored_store() -> MigrationProgress:
        await require_finished_restore(store)
        progress = await migrate_store(store, config, MIGRATIONS)
        if config is not None:
            await _finish_task_conversion(store, config)
        return progress

    return await wait_for_store(migrate_restored_store)


async def wait_for_store(call: Callable[[], Awaitable[T]]) -> T:
    """Repeat `call` until the store is available for it."""
    while True:
        try:
            return await call()
        except LatticeError as error:
            if error.code not in (ErrorCode.UNAVAILABLE, ErrorCode.OUTCOME_UNKNOWN):
                raise
            structlog.get_logger().warning("waiting_for_store", error=str(error))
        await asyncio.sleep(_RETRY_INTERVAL_SECONDS)


async def _finish_task_conversion(store: Store, config: ExchangeConfig) -> None:
    """Convert what a restore has left, and the chunks on this node's disk."""
    leases = LeaseManager(store, _LEASE_NAME)
    convert_tasks = partial(task_objects.convert_tasks, store, config)
    while await task_objects.is_conversion_pending(store):
        if await leases.run_exclusively(_LEASE_NAME, lambda _: convert_tasks(), _LEASE_SECONDS):
            break
        await asyncio.sleep(_POLL_INTERVAL_SECONDS)
    await task_objects.import_held_chunks(store, config)


async def _try_migrations(
    store: Store,
    config: ExchangeConfig | None,
    leases: LeaseManager,
    migrations: Sequence[Migration],
) -> bool:
    """Apply the pending ones of `migrations`, or return False if another process has the lease."""
    await LedgerReader(store).require_usable_ledger()
    apply_migrations = partial(_apply_migrations, store, config, migrations)
    return await leases.run_exclusively(_LEASE_NAME, apply_migrations, _LEASE_SECONDS)


async def _apply_migrations(
    store: Store, config: ExchangeConfig | None, migrations: Sequence[Migration], fence: Fence
) -> None:
    completed_count = (await read_progress(store) or MigrationProgress(0)).completed_count
    for number, migration in enumerate(migrations[completed_count:], completed_count + 1):
        if migration.convert_store is not None:
            await migration.convert_store(store)
        if migration.convert_with_config is not None:
            await migration.convert_with_config(store, config)
        await _record_completion(store, MigrationProgress(number, len(migrations)), fence)


async def _record_completion(store: Store, progress: MigrationProgress, fence: Fence) -> None:
    def keep_version(stored: MigrationProgress | None) -> MigrationProgress:
        version = max(progress.cluster_version, stored.cluster_version if stored else 0)
        return MigrationProgress(progress.completed_count, version)

    try:
        await store.update_object(PROGRESS_KEY, MigrationProgress, keep_version, fence=fence)
    except DamagedStoreError:
        await store.put_object(PROGRESS_KEY, progress, fence=fence)
