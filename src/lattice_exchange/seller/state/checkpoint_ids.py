"""The IDs by which checkpoints name batches.

Invariant: a batch's checkpoint ID identifies the set of its committed exports. The open batch gets
a new one with each `commit`, so a disk that lacks one of those exports finds an unknown ID, and
treats it as a lost batch. An ID that the disk knows names a prefix of one stored batch.
"""

from collections.abc import Iterable, Mapping
from typing import NamedTuple

from msgspec.structs import replace

from lattice_exchange.privacy.budget import merge_spending
from lattice_exchange.protocol.gateway.seller_messages import Checkpoint
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import Batch, Export


class DecodedCheckpoint(NamedTuple):
    """Another holder's checkpoint, in this disk's batch IDs. An unknown ID stays as it is.

    Attributes:
        complete_ids: The stored batches that it names with all of their exports.
        lost_commits: The exports that it shows as committed, and this disk does not.
    """

    checkpoint: Checkpoint
    complete_ids: set[int]
    lost_commits: list[Export]


def encode_checkpoint(state: SellerState, checkpoint: Checkpoint) -> Checkpoint:
    """Replace each stored batch's ID by its checkpoint ID."""
    batches = state.get_all(Batch)
    return replace_batch_ids(
        checkpoint, {x.batch_id: x.checkpoint_id or x.batch_id for x in batches}
    )


def decode_checkpoint(state: SellerState, checkpoint: Checkpoint) -> DecodedCheckpoint:
    """Replace each current or earlier checkpoint ID of a stored batch by that batch's ID."""
    batches = {batch.batch_id: batch for batch in state.get_all(Batch)}
    named_ids = {entry.batch_id for entry in checkpoint.spending}
    current = {x.checkpoint_id: x for x in batches.values() if x.checkpoint_id in named_ids}
    batch_ids = {key: batch.batch_id for key, batch in current.items() if key}
    complete_ids = {x.batch_id for x in current.values() if x.committed_stop_index == x.stop_index}
    lost_commits = []
    for export in state.get_all(Export) if named_ids - batch_ids.keys() else ():
        if export.checkpoint_id in named_ids:
            batch = batches[export.batch_id]
            batch_ids[export.checkpoint_id] = batch.batch_id
            if export.stop_index == batch.stop_index:
                complete_ids.add(batch.batch_id)
            if not is_export_named(batch, export):
                lost_commits.append(export)
    return DecodedCheckpoint(replace_batch_ids(checkpoint, batch_ids), complete_ids, lost_commits)


def is_export_named(batch: Batch, export: Export) -> bool:
    """Return whether the checkpoint ID of `batch` stands for `export` too."""
    return (
        export.start_index == batch.start_index or export.start_index < batch.committed_stop_index
    )


def name_exports(state: SellerState, exports: Iterable[Export]) -> bool:
    """Mark `exports` and their batches' earlier ones as committed. Return whether any was not."""
    has_changed = False
    for export in {x.batch_id: x for x in sorted(exports, key=lambda x: x.stop_index)}.values():
        if export.stop_index > (batch := state.get_batch(export.batch_id)).committed_stop_index:
            batch.committed_stop_index = export.stop_index
            batch.checkpoint_id, has_changed = export.checkpoint_id, True
            state.put_document(batch, batch.batch_id)
    return has_changed


def replace_batch_ids(checkpoint: Checkpoint, new_ids: Mapping[int, int]) -> Checkpoint:
    """Return `checkpoint` with `new_ids`. Entries that get one ID keep the largest amounts."""
    entries = (
        replace(x, batch_id=new_ids.get(x.batch_id, x.batch_id)) for x in checkpoint.spending
    )
    return replace(checkpoint, spending=merge_spending((), entries))
