"""Removes exports that no release has read, as if their files had not been added."""

from collections.abc import Sequence

import msgspec
import numpy as np
from msgspec.structs import replace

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
from lattice_exchange.seller.state.checkpoint_ids import is_export_named
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import (
    BATCH_ID_RANDOM_RANGE,
    Batch,
    Export,
    SketchSelection,
    generate_batch_id,
)
from lattice_exchange.seller.state.segments import get_committed_stop_index


class DiscardReport(msgspec.Struct, frozen=True):
    """The records that `discard_batch` removes, and those of the other exports."""

    discarded_count: int
    remaining_count: int


def discard_batch(state: SellerState, export_id: int, *, is_dry_run: bool = False) -> DiscardReport:
    """Undo an uncommitted `add`. Its records may be added again, unless they were erased.

    Raises:
        LatticeError: The export does not exist, or was committed. Nothing changes.
    """
    with open_store_for_writing(state) as store:
        index, export = store.map_index(), state.get_document(Export, export_id)
        if export is None:
            raise LatticeError(ErrorCode.NOT_FOUND, f"batch {export_id} does not exist")
        if Accountant(state).select_released_exports([export]):
            raise LatticeError(
                ErrorCode.INVALID_REQUEST,
                f"batch {export_id} was committed, so its records must keep their spent budget: "
                "change them with `correct-records` or `replace-features`, or `erase` them",
            )
        removal = ExportRemoval(state, [export])
        removal.remove_rows(index)
        if not is_dry_run:
            # A later committed export may have its patients. Without any, `has_held_records` needs
            # the `erasure_count` of a decision.
            is_after_commits = 0 < get_committed_stop_index(state) <= export.start_index
            with commit_index(store, index, "discard" if is_after_commits else "decision"):
                removal.delete_documents()
    return DiscardReport(export.record_count, int(index.is_stored.sum()))


class ExportRemoval:
    """Removes `exports`. Erasures and links of their IDs remain.

    The later exports of their batches get new checkpoint IDs, since the old ones stood for the
    removed exports too. If a batch's own checkpoint ID did, a new batch replaces it.
    """

    def __init__(self, state: SellerState, exports: Sequence[Export]) -> None:
        self._state, self._exports = state, exports
        removed_ids = {export.export_id for export in exports}
        self._kept: dict[int, list[Export]] = {export.batch_id: [] for export in exports}
        changed_ids = {
            x.batch_id for x in exports if is_export_named(state.get_batch(x.batch_id), x)
        }
        self._row_count = 0
        for export in state.get_all(Export):
            if export.export_id in removed_ids:
                changed_ids.add(export.batch_id)
                continue
            self._row_count = export.stop_index
            if export.batch_id in changed_ids:
                export.checkpoint_id = generate_batch_id(export.export_id - BATCH_ID_RANDOM_RANGE)
            if export.batch_id in self._kept:
                self._kept[export.batch_id].append(export)

    def remove_rows(self, index: RecordIndex) -> None:
        """Remove the rows from `index`."""
        if not self._exports:
            return
        deleted_ids = {batch_id for batch_id, kept in self._kept.items() if not kept}
        _remove_entries(index, self._exports, self._row_count)
        withheld_ids = index.withheld_rows["budget_batch_id"]
        withheld_ids[np.isin(withheld_ids, list(deleted_ids))] = NO_BUDGET
        merge_budgets(self._state, index, index.metadata["patient"], deleted_ids)
        for batch_id in self._kept.keys() - deleted_ids:
            for budget_ids in (x["budget_batch_id"] for x in (index.metadata, index.withheld_rows)):
                budget_ids[budget_ids == batch_id] = self._kept[batch_id][0].checkpoint_id

    def delete_documents(self) -> None:
        """Update the exports and batches, in the transaction that commits `remove_rows`."""
        state, accountant = self._state, Accountant(self._state)
        if accountant.select_released_exports(self._exports):
            raise LatticeError(ErrorCode.UNAVAILABLE, "a `commit` ran meanwhile; retry")
        for export in self._exports:
            state.delete_document(Export, export.export_id)
        for batch_id, kept in self._kept.items():
            batch = state.get_batch(batch_id)
            is_successor = batch_id in accountant.list_successor_ids()
            is_replaced = not kept or kept[0].checkpoint_id != batch_id
            state.delete_document(SketchSelection, batch_id)
            if is_replaced:
                accountant.delete_batch(batch)
                batch = replace(
                    batch, is_buffered=False, committed_stop_index=0, checkpoint_id=None
                )
            if kept:
                _store_batch(state, batch, kept)
            if kept and is_replaced and is_successor:
                accountant.inherit_lost_spending(batch.batch_id)


def _store_batch(state: SellerState, batch: Batch, exports: list[Export]) -> None:
    batch.batch_id, batch.is_selection_final = exports[0].checkpoint_id, False
    batch.start_index, batch.stop_index = exports[0].start_index, exports[-1].stop_index
    state.put_document(batch, batch.batch_id)
    for export in exports:
        export.batch_id = batch.batch_id
        state.put_document(export, export.export_id)


def _remove_entries(index: RecordIndex, exports: Sequence[Export], row_count: int) -> None:
    removed = [index.identities[export.row_range] for export in exports]
    index.former_identities = np.concatenate([index.former_identities, *removed])
    for export in exports:
        index.identities[export.row_range] = 0
        index.metadata[export.row_range] = NO_LABEL, NO_BUDGET, NO_PATIENT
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
    is_kept = np.isin(withheld["row_index"], np.flatnonzero(index.metadata["patient"]))
    index.withheld_rows = withheld[is_kept]
