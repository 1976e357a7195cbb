"""The steps of a change to the record store, which the next writer completes after a crash.

1. One transaction commits the new index. From here on no release reads an erased record.
2. prove: Each segment's update and new opening are stored beside the old ones.
3. One transaction makes them current, and queues the updates.
4. overwrite: The erased and the replaced rows and the old openings are destroyed.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Literal

import numpy as np

from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.seller.records.record_index import NO_LABEL, RecordIndex
from lattice_exchange.seller.records.record_store import RecordStore, load_schema
from lattice_exchange.seller.records.releases.baselines import record_row_changes
from lattice_exchange.seller.records.releases.stored_counts import record_relabelled_rows
from lattice_exchange.seller.records.segment_updates import update_segments
from lattice_exchange.seller.state.database import RESTORE_ADVICE, SellerState
from lattice_exchange.seller.state.documents import (
    LIVE_STATES,
    Batch,
    Export,
    StoreStep,
    StoreVersion,
)
from lattice_exchange.seller.state.locks import get_writer_lock
from lattice_exchange.seller.state.segment_files import destroy_unused_files, has_earlier_index
from lattice_exchange.seller.state.segments import abandon_enrollment, combine_segments

# append: only adds records. decision: a restore that loses it must pause the node.
# update: a decision that updates every segment, which hides whether and which rows have changed.
# discard: a decision that changes no row of a committed batch, so no release is tested again.
ChangeKind = Literal["append", "decision", "update", "discard"]


@contextmanager
def open_store_for_writing(state: SellerState) -> Iterator[RecordStore]:
    """Hold the writer lock, and complete the pending steps before and after the block."""
    with get_writer_lock(state.directory):
        # `_complete_steps` destroys the rows of other schemas, so it needs the current one.
        store = RecordStore(state, load_schema(state))
        _complete_steps(store)
        try:
            yield store
        finally:
            _complete_steps(RecordStore(state, load_schema(state)))


def recover_store(state: SellerState) -> None:
    """Complete an interrupted change, or wait for a running one."""
    if state.get_store_version().pending_step is not None or has_earlier_index(state):
        with get_writer_lock(state.directory):
            _complete_steps(RecordStore(state, load_schema(state)))


@contextmanager
def commit_index(
    store: RecordStore, index: RecordIndex, kind: ChangeKind, *, is_correction: bool = False
) -> Iterator[None]:
    """Make `index` current, in one transaction with the block's changes to the batches.

    Args:
        is_correction: See `record_row_changes`.
    """
    state, generation = store.state, store.write_index(index)
    changes_released_rows = kind in ("decision", "update")
    with state.open_transaction():
        if kind != "append":
            with state.edit_settings() as settings:
                settings.erasure_count += changes_released_rows
                settings.decision_count += 1
        if kind == "update":
            abandon_enrollment(state, includes_paid_answer=True)
        yield
        if changes_released_rows:
            old = store.map_metadata()
            record_row_changes(store, old, index.metadata, is_correction=is_correction)
            record_relabelled_rows(state, old["label"], index.metadata["label"])
        next_steps: dict[ChangeKind, StoreStep] = {
            "decision": "overwrite",
            "discard": "overwrite",
            "update": "prove",
        }
        state.put_document(StoreVersion(generation, next_steps.get(kind)))
        for export in state.get_all(Export) if kind == "update" else ():
            labels = index.metadata["label"][export.row_range]
            if (record_count := int(np.count_nonzero(labels != NO_LABEL))) != export.record_count:
                export.record_count = record_count
                state.put_document(export, export.export_id)
        listed_ids = combine_segments(state.list_segments(*LIVE_STATES)).unit_counts
        for batch in state.get_all(Batch):
            labels = index.metadata["label"][batch.row_range]
            record_count = int(np.count_nonzero(labels != NO_LABEL))
            is_outdated = (
                changes_released_rows and batch.is_committed and batch.batch_id not in listed_ids
            )
            if record_count != batch.record_count or not batch.is_committed or is_outdated:
                batch.is_size_outdated = batch.is_committed and (
                    batch.is_size_outdated or is_outdated
                )
                batch.record_count = record_count
                batch.noisy_size = batch.noisy_size if batch.is_committed else None
                state.put_document(batch, batch.batch_id)


def _complete_steps(store: RecordStore) -> None:
    state = store.state
    if store.has_backup_files():
        raise LatticeError(
            ErrorCode.INVALID_FILE,
            f"{state.directory} has a backup's files beside a newer database; {RESTORE_ADVICE}",
        )
    store.discard_uncommitted_data()
    if state.get_store_version().pending_step == "prove":
        update_segments(store)
    if (version := state.get_store_version()).pending_step == "overwrite":
        store.overwrite_replaced_rows()
        store.overwrite_erased_rows()
        destroy_unused_files(state)
        state.put_document(StoreVersion(version.generation))
        store.discard_uncommitted_data()
