"""The exchange's copy of each seller's privacy spending.

A seller stores its total here before every release and reads it back on connecting, so restoring
its disk from a backup does not give it back any budget.
"""

import msgspec
from cachetools import LRUCache

from lattice_exchange.privacy.accounting import ORDERS
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.gateway.seller_messages import MAX_ADOPTED_VALUE, Checkpoint
from lattice_exchange.store.base import Store

# A seller must be able to adopt whatever a stolen key has stored, and to count on from it. Above
# `_MAX_FREE_VALUE`, a value therefore rises too slowly ever to reach `MAX_ADOPTED_VALUE`.
_MAX_FREE_VALUE = 2**40
_MAX_INCREMENT = 2**10
_MAX_CACHED_SELLER_COUNT = 256


class _StoredCheckpoint(msgspec.Struct, frozen=True):
    checkpoint: Checkpoint
    format_version: int = 1


async def get_checkpoint(store: Store, seller_id: str) -> Checkpoint | None:
    """Return the checkpoint with the highest counter that `seller_id` has sent."""
    document = await store.get_monotonic(_build_key(seller_id))
    return None if document is None else _find_adoptable(document.decode(_StoredCheckpoint))


class CheckpointWriter:
    """Remembers the revisions that it has written, so that a training round costs no read."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._written: LRUCache[str, tuple[str, Checkpoint]] = LRUCache(_MAX_CACHED_SELLER_COUNT)

    async def advance_checkpoint(self, seller_id: str, checkpoint: Checkpoint) -> Checkpoint:
        """Store `checkpoint` if its counter exceeds the stored one; return what is then stored."""
        key = _build_key(seller_id)
        revision: str | None
        revision, previous = self._written.pop(seller_id, (None, None))
        while True:
            # Only a refusal is not confirmed by the write, so it must not rest on the cache.
            if revision is None or not _is_valid(checkpoint, _compute_max_value(previous)):
                document = await self._store.get_document(key)
                revision = None if document is None else document.revision
                previous = (
                    None
                    if document is None
                    else _find_adoptable(document.decode(_StoredCheckpoint))
                )
            newest = _choose_newest(checkpoint, previous)
            value = msgspec.msgpack.encode(_StoredCheckpoint(newest))
            if revision := await self._store.compare_and_swap(key, revision, value):
                self._written[seller_id] = (revision, newest)
                return newest


def _choose_newest(checkpoint: Checkpoint, previous: Checkpoint | None) -> Checkpoint:
    if previous is not None and previous.counter >= checkpoint.counter:
        return previous
    if not _is_valid(checkpoint, max_value := _compute_max_value(previous)):
        raise LatticeError(
            ErrorCode.INVALID_REQUEST,
            f"expected {len(ORDERS)} divergences an entry, and values up to {max_value=}",
        )
    return checkpoint


def _compute_max_value(previous: Checkpoint | None) -> float:
    return max(previous.largest_value if previous else 0, _MAX_FREE_VALUE) + _MAX_INCREMENT


def _find_adoptable(stored: _StoredCheckpoint) -> Checkpoint | None:
    """Release 0.2.0 also stored checkpoints that a seller refuses."""
    return stored.checkpoint if _is_valid(stored.checkpoint, MAX_ADOPTED_VALUE) else None


def _is_valid(checkpoint: Checkpoint, max_value: float) -> bool:
    has_all_orders = all(len(entry.divergences) == len(ORDERS) for entry in checkpoint.spending)
    return has_all_orders and checkpoint.largest_value <= max_value


def _build_key(seller_id: str) -> str:
    return f"seller-checkpoint/{seller_id}"
