"""Applies the pending migrations of the stores, in order and under one lease."""

import asyncio
from collections.abc import Collection, Sequence
from functools import partial

import msgspec
import structlog

from lattice_exchange.ledger.reader import LedgerReader
from lattice_exchange.migrations.store.migration import Migration
from lattice_exchange.migrations.store.registry import MIGRATIONS
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.base import DamagedStoreError, Fence, Store
from lattice_exchange.store.leases import LeaseManager

PROGRESS_KEY = "migration/progress"

_LEASE_NAME = "migration"
_LEASE_SECONDS = 3.0
_POLL_INTERVAL_SECONDS = 0.1
_RETRY_INTERVAL_SECONDS = 0.5


class MigrationProgress(msgspec.Struct, frozen=True):
    """The number of the latest completed migration."""

    completed_count: int
    format_version: int = 1


async def migrate_stores(
    store: Store, buyer_stores: Collection[Store] = (), migrations: Sequence[Migration] = MIGRATIONS
) -> None:
    """Return once this process or another one has applied all `migrations`.

    Without a pending migration it reads one document, which needs no primary and no buyer store.

    Raises:
        LatticeError: `unsupported_version` if a later release has migrated `store`, `unavailable`
            during its restore, or an error of a store. A repeated call resumes.
    """
    leases = LeaseManager(store, _LEASE_NAME)
    apply_migrations = partial(_apply_migrations, store, buyer_stores, migrations)
    while await _read_completed_count(store, migrations) < len(migrations):
        await LedgerReader(store).require_usable_ledger()
        if not await leases.run_exclusively(_LEASE_NAME, apply_migrations, _LEASE_SECONDS):
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)


async def wait_until_migrated(store: Store, buyer_stores: Collection[Store]) -> None:
    """Repeat `migrate_stores` through outages. A node calls it before it opens its ports."""
    while True:
        try:
            return await migrate_stores(store, buyer_stores)
        except LatticeError as error:
            if error.code not in (ErrorCode.UNAVAILABLE, ErrorCode.OUTCOME_UNKNOWN):
                raise
            structlog.get_logger().warning("waiting_for_store", error=str(error))
        await asyncio.sleep(_RETRY_INTERVAL_SECONDS)


async def migrate_restored_buyer_store(
    buyer_store: Store, migrations: Sequence[Migration] = MIGRATIONS
) -> None:
    """Convert the documents that a backup of any release has added to `buyer_store`."""
    for migration in migrations:
        if migration.convert_buyer_store is not None:
            await migration.convert_buyer_store(buyer_store)


async def _apply_migrations(
    store: Store, buyer_stores: Collection[Store], migrations: Sequence[Migration], fence: Fence
) -> None:
    completed_count = await _read_completed_count(store, migrations)
    for number, migration in enumerate(migrations[completed_count:], completed_count + 1):
        if migration.convert_market_store is not None:
            await migration.convert_market_store(store)
        if migration.convert_buyer_store is not None:
            for buyer_store in (store, *buyer_stores):
                await migration.convert_buyer_store(buyer_store)
        await store.put_object(PROGRESS_KEY, MigrationProgress(number), fence=fence)


async def _read_completed_count(store: Store, migrations: Sequence[Migration]) -> int:
    try:
        document = await store.get_monotonic(PROGRESS_KEY)
    except DamagedStoreError:
        return 0  # Repeating the migrations changes nothing, and replaces the damaged document.
    completed_count = document.decode(MigrationProgress).completed_count if document else 0
    if completed_count > len(migrations):
        raise LatticeError(
            ErrorCode.UNSUPPORTED_VERSION,
            f"the store has completed migration {completed_count}, but this release has only "
            f"{len(migrations)}; use the release of lattice-exchange that migrated it",
        )
    return completed_count
