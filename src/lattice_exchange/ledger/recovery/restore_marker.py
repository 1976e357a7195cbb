"""Keeps nodes and archivers off a store while it is being restored."""

import secrets
from contextlib import suppress

from lattice_exchange.ledger import keys
from lattice_exchange.ledger.types import LedgerHead
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.archive.snapshot import describe_store
from lattice_exchange.store.base import DamagedStoreError, Store

# Present in a buyer store during its restore. The ledger's store has `LedgerHead.is_restoring`.
RESTORE_MARKER_KEY = "restore/incomplete"
# Present in the ledger's store from the load of its head row until the last step of the restore.
# Migrations and imports need a usable ledger, so only the nodes wait for it. No archive holds it.
UNFINISHED_RESTORE_KEY = "archiver/unfinished-restore"
# Names the last recovery after which nodes import their own copies. No archive holds it.
RECOVERY_ID_KEY = "archiver/recovery-id"
# Expires with the tasks of the buyers whose admission the last recovery can have lost.
RECENT_RECOVERY_KEY = "archiver/recent-recovery"
# The default `task_lifetime_seconds`.
_RECENT_RECOVERY_SECONDS = 30 * 86_400


async def request_node_imports(store: Store) -> None:
    """Have each node import what it confirmed without the archive, at its next start."""
    await store.put_document(RECOVERY_ID_KEY, secrets.token_bytes(16))
    expires_at = store.read_time() + _RECENT_RECOVERY_SECONDS
    await store.put_document(RECENT_RECOVERY_KEY, b"", expires_at=expires_at)


async def is_recently_recovered(store: Store) -> bool:
    """Return whether `request_node_imports` ran within `_RECENT_RECOVERY_SECONDS`."""
    document = await store.get_document(RECENT_RECOVERY_KEY)
    return document is not None and store.read_time() < (document.expires_at or 0.0)


async def is_restoring(name: str, store: Store) -> bool:
    """Return whether a restore of the store `name` has started and not finished."""
    if name:
        return await store.get_document(RESTORE_MARKER_KEY) is not None
    head = await store.get_object(keys.HEAD_KEY, LedgerHead)
    return head is not None and head.is_restoring


async def require_complete_restore(name: str, store: Store) -> None:
    """Raise `unavailable` if `is_restoring`."""
    if await is_restoring(name, store):
        raise _build_incomplete_error(name)


async def require_finished_restore(store: Store) -> None:
    """Raise `unavailable` until the last step of a restore of the ledger's `store` has ended.

    It needs no primary. A restore writes `UNFINISHED_RESTORE_KEY` before the head row, so the reads
    have the opposite order.
    """
    with suppress(DamagedStoreError):  # Only the requests that need a damaged head row fail.
        head = await store.get_monotonic(keys.HEAD_KEY)
        if head is not None and head.decode(LedgerHead).is_restoring:
            raise _build_incomplete_error("")
    if await store.get_monotonic(UNFINISHED_RESTORE_KEY) is not None:
        raise _build_incomplete_error("")


def _build_incomplete_error(name: str) -> LatticeError:
    return LatticeError(
        ErrorCode.UNAVAILABLE,
        f"{describe_store(name)} holds an incomplete restore; "
        "run the same `lattice ledger restore` again",
    )
