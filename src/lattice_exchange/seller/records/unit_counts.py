"""Counts the listed privacy units again, after records change patients or a batch is erased.

Training clips the contribution of each unit and divides by the noisy number of units, from which
the exchange also plans. With an outdated number, a pilot would fall short of its plan. A patient
counts in their first batch, or once that is erased, in the first that still has their records.
"""

from collections.abc import Collection, Sequence

import numpy as np
from msgspec.structs import replace

from lattice_exchange.privacy.noise import sample_discrete_gaussian
from lattice_exchange.privacy.sketch_budget import ROW_COUNT_VARIANCE
from lattice_exchange.protocol.arrays import IntArray
from lattice_exchange.seller.records.record_index import NO_LABEL, NO_PATIENT, Entries
from lattice_exchange.seller.records.unit_sampler import count_units
from lattice_exchange.seller.state.accountant import Accountant
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import LIVE_STATES, Batch
from lattice_exchange.seller.state.revisions import start_revision
from lattice_exchange.seller.state.sessions import close_sessions
from lattice_exchange.seller.state.sketch_costs import compute_size_cost

# Only a clear change replaces a count, and ends the sessions that were planned with it.
_MAX_IGNORED_SHARE = 0.1
_NOISE_MARGIN = 4 * ROW_COUNT_VARIANCE**0.5


def recount_units(state: SellerState, metadata: Entries) -> None:
    """Set `Segment.unit_counts` to new noisy counts, which each batch's pilot budget pays for.

    Call this in the transaction that commits `metadata`.
    """
    accountant, cost = Accountant(state), compute_size_cost(records_per_unit=1)
    budget = accountant.get_unreserved_budget()
    is_present = metadata["label"] != NO_LABEL
    paying_ids, costs = list_erased_budget_ids(state), {}
    accountant.charge_unit_counts(paying_ids)
    returned_rows = find_returned_rows(metadata, paying_ids)
    for segment in state.list_segments(*LIVE_STATES):
        for batch_id, old_count in segment.unit_counts.items():
            if state.get_batch(batch_id).is_erased or not budget.can_afford(
                batch_id, "pilot", cost
            ):
                continue
            costs[batch_id] = cost
            row_indices = np.flatnonzero(is_present & (metadata["budget_batch_id"] == batch_id))
            (noise,) = sample_discrete_gaussian(ROW_COUNT_VARIANCE, 1).tolist()
            count = count_units(metadata["patient"][row_indices]) + noise
            count = max(count + count_batch_rows(returned_rows, state.get_batch(batch_id)), 1)
            if abs(count - old_count) > _MAX_IGNORED_SHARE * old_count + _NOISE_MARGIN:
                segment.unit_counts[batch_id] = count
                close_sessions(state, {batch_id})
                start_revision(state)  # The sketch no longer implies the number of units.
        state.put_document(segment, segment.sequence_number)
    if costs:
        accountant.charge_batches(costs, "pilot")


def count_returned_units(state: SellerState, metadata: Entries, erased: Sequence[Batch]) -> None:
    """Add the remaining patients of the newly `erased` batches to the counts of later batches.

    The erased batches pay. Call this in the transaction that marks them.
    """
    batches, paying_ids = state.get_all(Batch), list_erased_budget_ids(state)
    first_id = min((batch.batch_id for batch in erased), default=np.inf)
    later_batches = [
        batch
        for batch in batches
        if batch.batch_id > first_id and batch.is_committed and not batch.is_erased
    ]
    if not (paying_ids and later_batches):
        return
    rows = find_returned_rows(metadata, paying_ids)
    is_moved = np.zeros(len(rows), bool)
    for batch in erased:
        is_moved |= (rows >= batch.stop_index) & np.isin(
            metadata["patient"][rows], metadata["patient"][batch.row_range]
        )
    noises = sample_discrete_gaussian(ROW_COUNT_VARIANCE, len(later_batches)).tolist()
    counts = {
        batch.batch_id: count_batch_rows(rows[is_moved], batch) + noise
        for batch, noise in zip(later_batches, noises, strict=True)
    }
    Accountant(state).charge_unit_counts(paying_ids)
    if sum(counts.values()) <= _NOISE_MARGIN * len(counts) ** 0.5:
        return
    for batch in later_batches:
        if size := batch.noisy_size:
            batch.noisy_size = replace(size, unit_count=size.unit_count + counts[batch.batch_id])
            state.put_document(batch, batch.batch_id)
    for segment in state.list_segments(*LIVE_STATES):
        segment.unit_counts = {
            key: max(count + counts.get(key, 0), 1) for key, count in segment.unit_counts.items()
        }
        state.put_document(segment, segment.sequence_number)


def list_erased_budget_ids(state: SellerState) -> list[int]:
    """Return the erased batches that can pay for a count of their patients in later batches."""
    batch_ids = [
        batch.batch_id
        for batch in state.get_all(Batch)
        if batch.is_erased and batch.max_records_per_patient and not batch.is_withdrawn
    ]
    return list(Accountant(state).find_count_purposes(batch_ids))


def find_returned_rows(metadata: Entries, erased_ids: Collection[int]) -> IntArray:
    """Return the first remaining row of each patient whose budget batch is in `erased_ids`."""
    is_returned = np.isin(metadata["budget_batch_id"], list(erased_ids))
    is_returned &= (metadata["label"] != NO_LABEL) & (metadata["patient"] != NO_PATIENT)
    rows = np.flatnonzero(is_returned)
    return rows[np.unique(metadata["patient"][rows], return_index=True)[1]]


def count_batch_rows(row_indices: IntArray, batch: Batch) -> int:
    """Return how many of `row_indices` are in `batch`."""
    return int(((batch.start_index <= row_indices) & (row_indices < batch.stop_index)).sum())
