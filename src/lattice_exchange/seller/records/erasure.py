"""Removes records from a node."""

from collections.abc import Sequence

import msgspec
import numpy as np

from lattice_exchange.protocol.arrays import BoolArray
from lattice_exchange.protocol.seller_messages import Checkpoint
from lattice_exchange.seller.records.fingerprints import fingerprint_patients
from lattice_exchange.seller.records.ingestion import SourceFile, read_blocks
from lattice_exchange.seller.records.record_store import NO_LABEL, RecordStore, load_schema
from lattice_exchange.seller.state import commitments
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import Batch


class ErasureReport(msgspec.Struct, frozen=True):
    """The result of an erasure.

    Attributes:
        unmatched_count: Named patients and rows of the file that the node has never held.
    """

    erased_count: int
    unmatched_count: int
    remaining_count: int


def erase_records(
    state: SellerState,
    *,
    patient_ids: Sequence[str] = (),
    source: SourceFile | None = None,
    batch_ids: Sequence[int] = (),
) -> ErasureReport:
    """Overwrite the records of `patient_ids`, those in `source` and those of `batch_ids`.

    A committed table never changes, so this retires the commitments first. Repeating an
    interrupted erasure completes it.
    """
    schema, key = load_schema(state), state.get_settings().fingerprint_key
    store = RecordStore(state, schema)
    with store.get_lock():
        metadata = store.map_metadata()
        queries = [("patient", fingerprint_patients(np.array(patient_ids, str), key))]
        if source is not None:
            blocks = [block["fingerprint"] for *_, block in read_blocks(source, schema, key)]
            queries.append(("fingerprint", np.concatenate(blocks)))
        is_erased = store.select_labels(batch_ids) != NO_LABEL
        unmatched_count = 0
        for field, fingerprints in queries:
            is_erased |= np.isin(metadata[field], fingerprints)
            unmatched_count += int((~np.isin(fingerprints, metadata[field])).sum())
        is_record = metadata["label"] != NO_LABEL
        is_erased &= is_record
        is_remaining = is_record & ~is_erased
        if is_erased.any():
            _invalidate_commitments(state)
            store.erase_rows(np.flatnonzero(is_erased), len(metadata))
            _invalidate_commitments(state)  # The node may have begun another in the meantime.
        _update_batches(state, is_remaining, batch_ids)
        _forget_unreleased_batches(state)
        store.truncate_files()
    commitments.delete_unused_secrets(state)
    return ErasureReport(int(is_erased.sum()), unmatched_count, int(is_remaining.sum()))


def _invalidate_commitments(state: SellerState) -> None:
    with state.edit_settings() as settings:
        settings.erasure_count += 1
        settings.decision_count += 1
        commitments.retire_all_commitments(state)


def _update_batches(
    state: SellerState, is_remaining: BoolArray, withdrawn_ids: Sequence[int]
) -> None:
    with state.open_transaction():
        for batch in state.get_all(Batch):
            batch.record_count = int(is_remaining[batch.start_index : batch.stop_index].sum())
            batch.is_withdrawn |= batch.batch_id in withdrawn_ids
            state.put_document(batch, batch.batch_id)


def _forget_unreleased_batches(state: SellerState) -> None:
    """Remove the latest batches if they are withdrawn and were never charged, to undo an `add`."""
    with state.open_transaction():
        checkpoint = state.get_document(Checkpoint)
        charged_ids = {entry.batch_id for entry in checkpoint.spending} if checkpoint else set()
        for batch in reversed(state.get_all(Batch)):
            if not batch.is_withdrawn or batch.batch_id in charged_ids:
                return
            state.delete_document(Batch, batch.batch_id)
