"""Determines from its own rows which of a market's stores a replica set holds."""

from lattice_exchange.ledger.recovery.identity import (
    is_other_market,
    read_saved_identity,
    read_store_identity,
)
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.archive.markers import build_marker_key
from lattice_exchange.store.archive.snapshot import Snapshot, describe_store
from lattice_exchange.store.base import TRANSACTION_PREFIX, Store

# A node writes the second at its first start, so a ledger without entries is recognized too.
_LEDGER_STORE_PREFIXES = (TRANSACTION_PREFIX, "migration/progress")


async def identify_store(
    store: Store, snapshot: Snapshot, buyer_store_name: str | None
) -> list[str]:
    """Return the names of `store` in `snapshot`. The ledger's store has only the empty name.

    Raises:
        LatticeError: The rows contradict `snapshot` or `buyer_store_name`, or name no store.
    """
    identity = await read_store_identity(store)
    if is_other_market(identity, read_saved_identity(snapshot)):
        message = f"{snapshot.location} is an archive of another market"
        raise LatticeError(ErrorCode.INVALID_REQUEST, message)
    has_ledger = any(next(snapshot.iterate_rows("", x), None) for x in _LEDGER_STORE_PREFIXES)
    marker_key = build_marker_key(snapshot.commit.archive_id, "")
    if not has_ledger and await store.get_document(marker_key):
        return [""]  # A backup with a buyer store's own `store.toml` has it under the empty name.
    names = sorted(filter(None, identity.names))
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
