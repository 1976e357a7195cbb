"""Tracks each undone `add` until the exchange's checkpoint shows whether it had been committed."""

import shutil
from collections.abc import Container
from pathlib import Path

from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import UndoneBatch


def get_undone_directory(state: SellerState, batch: UndoneBatch) -> Path:
    """Return the directory of the tombstones of `batch`."""
    return state.directory / "records" / f"undone-{batch.key}"


def list_ambiguous_undos(state: SellerState) -> list[UndoneBatch]:
    """Return the undone batches that await the clinic's decision, oldest first."""
    return [batch for batch in state.get_all(UndoneBatch) if batch.is_ambiguous]


def mark_ambiguous_undos(state: SellerState, lost_ids: Container[int]) -> None:
    """Record that a lost history has committed batches with `lost_ids`."""
    with state.open_transaction():
        for batch in state.get_all(UndoneBatch):
            if batch.batch_id in lost_ids:
                batch.is_ambiguous = True
                state.put_document(batch, batch.key)


def confirm_undos(state: SellerState) -> None:
    """Forget the unambiguous undone batches. Call this after merging the exchange's checkpoint."""
    with state.open_transaction():
        confirmed = [batch for batch in state.get_all(UndoneBatch) if not batch.is_ambiguous]
        for batch in confirmed:
            state.delete_document(UndoneBatch, batch.key)
    for batch in confirmed:  # The next writer of the record store removes whatever remains.
        shutil.rmtree(get_undone_directory(state, batch), ignore_errors=True)


def require_no_ambiguous_undo(state: SellerState) -> None:
    """Raise `invalid_request` while it is unknown whether an undone batch's records may return."""
    for batch in list_ambiguous_undos(state):
        raise LatticeError(
            ErrorCode.INVALID_REQUEST,
            f"nothing was changed: `erase` has undone batch {batch.batch_id} ({batch.source}), but "
            "it or another batch with its ID was committed, and a restore has lost that. If that "
            "file was undone before any `commit` of it, run `lattice seller erase --uncommitted`, "
            "which erases nothing and allows its records again. If that file itself was committed, "
            "run `lattice seller erase --committed`, which permanently blocks its records and also "
            "destroys the matching records of files that were added later, including a corrected "
            "file. Add --dry-run first to see how many records it would destroy",
        )
