"""The exchange's copy of each seller's privacy spending.

A seller stores its total here before every release and reads it back on connecting, so restoring
its disk from a backup does not give it back any budget.
"""

import msgspec

from lattice_exchange.protocol.seller_messages import Checkpoint
from lattice_exchange.store.base import Store


class _StoredCheckpoint(msgspec.Struct, frozen=True):
    checkpoint: Checkpoint
    format_version: int = 1


async def get_checkpoint(store: Store, seller_id: str) -> Checkpoint | None:
    """Return the checkpoint with the highest counter that `seller_id` has sent."""
    document = await store.get_monotonic(_build_key(seller_id))
    return None if document is None else document.decode(_StoredCheckpoint).checkpoint


async def advance_checkpoint(store: Store, seller_id: str, checkpoint: Checkpoint) -> Checkpoint:
    """Store `checkpoint` if its counter exceeds the stored one, and return what is then stored."""

    def choose_newer(stored: _StoredCheckpoint | None) -> _StoredCheckpoint:
        if stored is not None and stored.checkpoint.counter >= checkpoint.counter:
            return stored
        return _StoredCheckpoint(checkpoint)

    stored = await store.update_object(_build_key(seller_id), _StoredCheckpoint, choose_newer)
    return stored.checkpoint


def _build_key(seller_id: str) -> str:
    return f"seller-checkpoint/{seller_id}"
