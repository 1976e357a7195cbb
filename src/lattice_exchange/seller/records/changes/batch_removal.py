"""Removes a batch that has released nothing, as if its file had not been added."""

import msgspec
import numpy as np

from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.seller.records.identifiers import find_known_keys
from lattice_exchange.seller.records.keys import find_members, rank_within_groups
from lattice_exchange.seller.records.patient_budgets import merge_budgets
from lattice_exchange.seller.records.record_index import (
    ID_ROLES,
    NO_BUDGET,
    NO_LABEL,
    NO_PATIENT,
    RecordIndex,
)
from lattice_exchange.seller.records.recovery import commit_index, open_store_for_writing
from lattice_exchange.seller.state.accountant import Accountant
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import Batch, SketchSelection


class DiscardReport(msgspec.Struct, frozen=True):
    """The records that `discard_batch` removes, and those of the other batches."""

    discarded_count: int
    remaining_count: int


def discard_batch(state: SellerState, batch_id: int, *, is_dry_run: bool = False) -> DiscardReport:
    """Undo an uncommitted `add`. Its records may be added again, unless they were erased.

    Raises:
        LatticeError: The batch does not exist, or was committed. Nothing changes.
    """
    with open_store_for_writing(state) as store:
        index, batch = store.map_index(), state.get_batch(batch_id)
        if batch_id in Accountant(state).list_released_batch_ids():
            raise LatticeError(
                ErrorCode.INVALID_REQUEST,
                f"batch {batch_id} was committed, so its records must keep their spent budget: "
                "change them with `correct-records` or `replace-features`, or `erase` them",
            )
        remove_rows(state, index, {batch_id})
        if not is_dry_run:
            # A later committed batch may have its patients. Without any, `has_held_records` needs
            # the `erasure_count` of a decision.
            committed_ids = [x.batch_id for x in state.get_all(Batch) if x.is_committed]
            is_after_commits = batch_id > max(committed_ids, default=batch_id)
            with commit_index(store, index, "discard" if is_after_commits else "decision"):
                delete_batches(state, {batch_id})
    return DiscardReport(batch.record_count, int(index.is_stored.sum()))


def remove_rows(state: SellerState, index: RecordIndex, batch_ids: set[int]) -> None:
    """Remove the rows of `batch_ids` from `index`. Erasures and links of their IDs remain."""
    batches = state.get_all(Batch)
    for batch in (batch for batch in batches if batch.batch_id in batch_ids):
        removed = index.identities[batch.row_range]
        index.former_identities = np.concatenate([index.former_identities, removed])
        removed[:], index.metadata[batch.row_range] = 0, (NO_LABEL, NO_BUDGET, NO_PATIENT)
    row_count = max((x.stop_index for x in batches if x.batch_id not in batch_ids), default=0)
    index.metadata, index.identities = index.metadata[:row_count], index.identities[:row_count]
    keys = index.former_identities["record"]
    index.former_identities = index.former_identities[
        (keys != 0) & find_known_keys(index, "record_id", keys)
    ]
    for role in ID_ROLES:
        keys = index.get_ids(role)["key"]
        is_linked = find_members(keys, keys[rank_within_groups(keys) > 0])
        index.set_ids(role, index.get_ids(role)[is_linked | find_known_keys(index, role, keys)])
    withheld = index.withheld_rows
    withheld = withheld[np.isin(withheld["row_index"], np.flatnonzero(index.metadata["patient"]))]
    withheld["budget_batch_id"][np.isin(withheld["budget_batch_id"], list(batch_ids))] = NO_BUDGET
    index.withheld_rows = withheld
    merge_budgets(state, index, index.metadata["patient"], batch_ids)


def delete_batches(state: SellerState, batch_ids: set[int]) -> None:
    """Delete the documents of `batch_ids`, in the transaction that commits `remove_rows`."""
    accountant = Accountant(state)
    if batch_ids & accountant.list_released_batch_ids():
        raise LatticeError(ErrorCode.UNAVAILABLE, "a `commit` ran meanwhile; retry")
    for batch_id in batch_ids:
        state.delete_document(Batch, batch_id)
        state.delete_document(SketchSelection, batch_id)
    accountant.forget_successors(batch_ids)
