"""Tells the clinic which of its remaining records a change takes off the listing."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from lattice_exchange.audit.table import PADDING_INDEX
from lattice_exchange.protocol.arrays import IntArray
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.seller.records.commit_plan import find_payable_rows
from lattice_exchange.seller.records.enrollment_plan import EnrollmentPlan, plan_enrollment
from lattice_exchange.seller.records.record_index import NO_LABEL
from lattice_exchange.seller.records.record_store import RecordStore
from lattice_exchange.seller.records.segment_store import SegmentStore
from lattice_exchange.seller.state import reserves, revisions, segments
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import LIVE_STATES, Export, TrainingSession


@dataclass(frozen=True)
class Delisting:
    """The segments that end. `ErasureReport` describes the fields."""

    ended_segments: tuple[int, ...] = ()
    delisted_count: int = 0
    relistable_count: int = 0
    sketch_rho: float | None = None
    warnings: tuple[str, ...] = ()


class DelistingReporter:
    """Create it before the erasure is committed, which destroys an ended segment's files.

    Args:
        labels: Each stored row's label after the erasure.
        exports: Those that it withdraws.
    """

    def __init__(
        self, store: RecordStore, labels: NDArray[np.int16], exports: Sequence[Export] = ()
    ) -> None:
        self._store, self._export_ids = store, {export.export_id for export in exports}
        live = [item for item in store.state.list_segments(*LIVE_STATES) if item.segment_id]
        self._causes = {
            segment.sequence_number: f"its sketch covers batch {export.export_id}"
            for export in exports
            for segment in segments.list_segments_of_export(live, export)
        }
        self._pilot_warnings = _describe_withdrawn_pilots(store.state, self._export_ids)
        self.remaining_rows = {
            segment.sequence_number: _list_remaining_rows(store, segment.sequence_number, labels)
            for segment in live
        }

    def add_ending(self, sequence_number: int, cause: str) -> None:
        """Include a segment that the change ends directly."""
        self._causes[sequence_number] = cause

    def build_report(self, *, spends_reserves: bool = False) -> Delisting:
        """Return what the erasure has done or, if it was not committed, what it would do."""
        state = self._store.state
        causes = {
            number: self._causes.get(number) or state.get_segment(number).ending_cause
            for number in self.remaining_rows
            if number in self._causes or state.get_segment(number).state == "ended"
        }
        if not causes:
            return Delisting(warnings=self._pilot_warnings)
        with state.open_dry_run():
            segments.withdraw_exports(state, self._export_ids)
            if spends_reserves:
                reserves.spend_reserves(state)
            segments.end_segments(state, causes)
            plan = plan_enrollment(self._store, includes_uncommitted=True)
            payable_rows = np.flatnonzero(find_payable_rows(self._store, plan))
        rows = np.concatenate([self.remaining_rows[number] for number in causes])
        relistable_count = int(np.isin(rows, payable_rows).sum())
        warnings = [
            f"segment {number} ends, because {cause}: its {len(self.remaining_rows[number])} "
            "remaining records stay stored, but leave the listing with their sketch and pilots"
            for number, cause in causes.items()
        ]
        if len(rows):
            warnings.append(_describe_relisting(plan, relistable_count))
        if not plan.headers:
            warnings.append("no segment remains, so the clinic is not quoted")
        rho = plan.scope.rho if plan.scope and relistable_count else None
        return Delisting(
            tuple(causes), len(rows), relistable_count, rho, (*warnings, *self._pilot_warnings)
        )


def _describe_withdrawn_pilots(state: SellerState, export_ids: set[int]) -> tuple[str, ...]:
    if not export_ids:
        return ()
    with state.open_dry_run():
        earlier_sessions = revisions.list_current_sessions(state)
        segments.withdraw_exports(state, export_ids)
        sessions = (
            state.get_document(TrainingSession, x.request.pilot_id) for x in earlier_sessions
        )
        count = sum(session.is_outdated for session in sessions if session)
    warning = (
        f"{count} pilots and training jobs may have read the withdrawn records, and are no longer "
        "sold. New pilots are charged to the remaining budget"
    )
    return (warning,) if count else ()


def _list_remaining_rows(
    store: RecordStore, sequence_number: int, labels: NDArray[np.int16]
) -> IntArray:
    stored = SegmentStore(store, sequence_number)
    try:
        rows = stored.read_row_indices()
    except (LatticeError, FileNotFoundError) as error:  # Damage must not block the erasure.
        if not stored.is_damage(error):
            raise
        return np.empty(0, int)
    remaining_rows: IntArray = rows[(rows != PADDING_INDEX) & (labels[rows] != NO_LABEL)]
    return remaining_rows


def _describe_relisting(plan: EnrollmentPlan, relistable_count: int) -> str:
    if plan.scope is None or not relistable_count:
        return "none of those records has budget to be listed again"
    missing_count = plan.required_count - plan.noisy_count
    condition = f", once about {missing_count} more are added" if missing_count > 0 else ""
    return (
        f"`lattice seller commit` can list {relistable_count} of those records again with a new "
        f"sketch of rho {plan.scope.rho:g}{condition}"
    )
