"""Decides whether an archiver may copy a store into an archive."""

import asyncio
import shlex
from contextlib import suppress

from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.recovery.archive.commits import STORE_NAME, is_archive_removed, read_commit
from lattice_exchange.recovery.archive.objects import DamagedArchiveError
from lattice_exchange.recovery.archive.snapshot import Snapshot
from lattice_exchange.recovery.history import describe_lost_history
from lattice_exchange.recovery.identity import (
    find_nodes_archive,
    is_other_market,
    read_saved_identity,
    read_store_identity,
)
from lattice_exchange.recovery.restore_marker import require_complete_restore
from lattice_exchange.store.archive_locations import is_same_location
from lattice_exchange.store.archive_markers import NodesArchive
from lattice_exchange.store.base import ChangeLogGapError, Store


def _format_override_command(location: str) -> str:
    return f"`lattice ledger archive --once --accept-data-loss --output {shlex.quote(location)}`"


async def find_replaced_archive(store: Store, snapshot: Snapshot) -> NodesArchive | None:
    """Return the nodes' archive if it was at the location of `snapshot`, and is no longer there."""
    archive, commit = await find_nodes_archive(store), snapshot.commit
    if archive is None or not any(
        is_same_location(location, snapshot.location) for location in archive.locations
    ):
        return None
    expected_ids = (
        [archive.archive_id]
        if archive.archive_id
        else list((await read_store_identity(store)).commit_numbers)
    )
    is_present = commit.archive_id in expected_ids and not await asyncio.to_thread(
        is_archive_removed, snapshot.backend, commit.number
    )
    return None if is_present else archive


def build_replacement_error(location: str) -> LatticeError:
    """Return the refusal of a location for which `find_replaced_archive` has a result."""
    return LatticeError(
        ErrorCode.INVALID_REQUEST,
        f"{location} no longer holds the archive that the nodes wait for. Mount its disk or put it "
        f"back, or start a new one without its history: {_format_override_command(location)}",
    )


async def require_archived_history(
    snapshot: Snapshot, store: Store, accepts_data_loss: bool
) -> None:
    """Raise if `store` is being restored, is of another market, or is behind `snapshot`."""
    await require_complete_restore(store)
    with suppress(DamagedArchiveError):  # `describe_lost_history` raises it.
        await require_same_market(snapshot, store)
    if not accepts_data_loss and (loss := await describe_lost_history(snapshot, store)):
        raise LatticeError(
            ErrorCode.INVALID_REQUEST,
            f"{loss}. Restore the store from it, or continue without those changes: "
            + _format_override_command(snapshot.location),
        )


async def require_unreadable_history(
    snapshot: Snapshot, store: Store, damage: DamagedArchiveError
) -> None:
    """Raise unless `store` has all that was archived up to the unreadable `snapshot.commit`."""
    commit = snapshot.commit
    marker_number = (await read_store_identity(store)).commit_numbers.get(commit.archive_id)
    if marker_number is not None:
        if marker_number >= commit.number:
            return
        with suppress(DamagedArchiveError, ChangeLogGapError):
            last_commit, _ = await asyncio.to_thread(read_commit, snapshot.backend, commit.number)
            if STORE_NAME in last_commit.stores:
                await store.read_changes(last_commit.stores[STORE_NAME].position)
                return
    raise DamagedArchiveError(
        snapshot.location,
        f"{damage.cause}, so the store may be behind it. "
        f"If it is current, run {_format_override_command(snapshot.location)}",
    )


async def require_same_market(snapshot: Snapshot, store: Store) -> None:
    """Raise if the journals of `snapshot` and `store` have different first entries."""
    saved_identity = await asyncio.to_thread(read_saved_identity, snapshot)
    if is_other_market(await read_store_identity(store), saved_identity):
        raise LatticeError(
            ErrorCode.INVALID_REQUEST,
            f"the store has diverged from the archive {snapshot.location}, which is of another "
            "market. Pass the configuration of the archived store, or another location",
        )
