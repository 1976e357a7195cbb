"""Determines from its own rows which of a market's stores a replica set holds."""

from lattice_exchange.ledger.recovery.history import find_archive_progress
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.archive.markers import MARKER_PREFIX, build_marker_key
from lattice_exchange.store.archive.snapshot import Snapshot, describe_store
from lattice_exchange.store.base import TRANSACTION_PREFIX, Store

# A node writes the second at its first start, so a ledger without entries is recognized too.
_LEDGER_STORE_PREFIXES = (TRANSACTION_PREFIX, "migration/progress")


async def identify_store(
    store: Store, snapshot: Snapshot, buyer_store_name: str | None
) -> list[str]:
    """Return the names of `store` in `snapshot`. The ledger's store has only the empty name.

    Raises:
        LatticeError: The rows contradict `buyer_store_name`, or it is None and they name no store.
    """
    is_single_store = not any(next(snapshot.iterate_rows("", x), 0) for x in _LEDGER_STORE_PREFIXES)
    if is_single_store and await store.get_document(
        build_marker_key(snapshot.commit.archive_id, "")
    ):
        return [""]  # A backup with a buyer store's own `store.toml` has it under the empty name.
    names = await _read_buyer_store_names(store)
    is_ledger_store = any([await store.export_documents(None, x) for x in _LEDGER_STORE_PREFIXES])
    if buyer_store_name and buyer_store_name not in names and (names or is_ledger_store):
        actual = "the ledger's store" if is_ledger_store else describe_store(names[0])
        raise LatticeError(
            ErrorCode.INVALID_REQUEST,
            f"these replicas hold {actual}, and not {describe_store(buyer_store_name)}; "
            "repeat the command without --buyer-store",
        )
    if is_ledger_store:
        return [""]
    if names or buyer_store_name:
        return names or [buyer_store_name or ""]
    raise LatticeError(
        ErrorCode.INVALID_REQUEST,
        "the remaining disk has no ledger, and no archive has recorded its name. For a buyer "
        "store, repeat the command with --buyer-store NAME. For the ledger's store, erase the disk "
        "and run `lattice ledger restore`",
    )


async def _read_buyer_store_names(store: Store) -> list[str]:
    markers = store.iterate_exported_documents(MARKER_PREFIX)
    names = {x.key.removeprefix(MARKER_PREFIX).partition("/")[2] async for x in markers}
    if (progress := await find_archive_progress(store)) is not None:
        names.add(progress.store_name)
    return sorted(filter(None, names))
