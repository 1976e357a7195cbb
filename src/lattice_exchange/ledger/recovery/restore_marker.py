"""Keeps nodes and archivers off a store while it is being restored."""

from lattice_exchange.ledger import keys
from lattice_exchange.ledger.types import LedgerHead
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.archive.snapshot import describe_store
from lattice_exchange.store.base import Store

# Present in a buyer store during its restore. The ledger's store has `LedgerHead.is_restoring`.
RESTORE_MARKER_KEY = "restore/incomplete"


async def is_restoring(name: str, store: Store) -> bool:
    """Return whether a restore of the store `name` has started and not finished."""
    if name:
        return await store.get_document(RESTORE_MARKER_KEY) is not None
    head = await store.get_object(keys.HEAD_KEY, LedgerHead)
    return head is not None and head.is_restoring


async def require_complete_restore(name: str, store: Store) -> None:
    """Raise `unavailable` if `is_restoring`."""
    if await is_restoring(name, store):
        raise LatticeError(
            ErrorCode.UNAVAILABLE,
            f"{describe_store(name)} holds an incomplete restore; "
            "run the same `lattice ledger restore` again",
        )
