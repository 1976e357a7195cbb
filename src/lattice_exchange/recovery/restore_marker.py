"""Keeps nodes and archivers off a store while it is being restored."""

from contextlib import suppress

from lattice_exchange.ledger import keys
from lattice_exchange.ledger.types import LedgerHead
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.base import DamagedStoreError, Store

# Present in the store from the load of its head row until the last step of the restore.
# Migrations and imports need a usable ledger, so only the nodes wait for it. No archive holds it.
UNFINISHED_RESTORE_KEY = "archiver/unfinished-restore"
# Present from the last step of a restore until it has also copied the unsold groups.
UNFINISHED_OBJECTS_KEY = "archiver/unfinished-objects"


async def is_restoring(store: Store) -> bool:
    """Return whether a restore of `store` has started and not finished."""
    head = await store.get_object(keys.HEAD_KEY, LedgerHead)
    return head is not None and head.is_restoring


async def require_complete_restore(store: Store) -> None:
    """Raise `unavailable` if `is_restoring`."""
    if await is_restoring(store):
        raise _build_incomplete_error()


async def require_finished_restore(store: Store) -> None:
    """Raise `unavailable` until the last step of a restore of `store` has ended.

    It needs no primary. A restore writes `UNFINISHED_RESTORE_KEY` before the head row, so the reads
    have the opposite order.
    """
    with suppress(DamagedStoreError):  # Only the requests that need a damaged head row fail.
        head = await store.get_monotonic(keys.HEAD_KEY)
        if head is not None and head.decode(LedgerHead).is_restoring:
            raise _build_incomplete_error()
    if await store.get_monotonic(UNFINISHED_RESTORE_KEY) is not None:
        raise _build_incomplete_error()


def _build_incomplete_error() -> LatticeError:
    return LatticeError(
        ErrorCode.UNAVAILABLE,
        "the store holds an incomplete restore; run the same `lattice ledger restore` again",
    )
