"""Counts the listed privacy units again, after stored records have changed their patients.

Training samples one record of each unit and divides by the noisy number of units, from which the
exchange also plans. With an outdated number, a pilot would fall short of its plan.
"""

import numpy as np

from lattice_exchange.privacy.noise import sample_discrete_gaussian
from lattice_exchange.privacy.sketch_budget import ROW_COUNT_VARIANCE
from lattice_exchange.seller.records.record_index import NO_LABEL, Entries
from lattice_exchange.seller.records.unit_sampler import UnitSampler
from lattice_exchange.seller.state.accountant import Accountant
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import LIVE_STATES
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
    budget, costs = accountant.get_unreserved_budget(), {}
    is_present = metadata["label"] != NO_LABEL
    for segment in state.list_segments(*LIVE_STATES):
        for batch_id, old_count in segment.unit_counts.items():
            if not budget.can_afford(batch_id, "pilot", cost):
                continue
            costs[batch_id] = cost
            row_indices = np.flatnonzero(is_present & (metadata["budget_batch_id"] == batch_id))
            (noise,) = sample_discrete_gaussian(ROW_COUNT_VARIANCE, 1).tolist()
            count = max(UnitSampler(row_indices, metadata).unit_count + noise, 1)
            if abs(count - old_count) > _MAX_IGNORED_SHARE * old_count + _NOISE_MARGIN:
                segment.unit_counts[batch_id] = count
                close_sessions(state, {batch_id})
        state.put_document(segment, segment.sequence_number)
    if costs:
        accountant.charge_batches(costs, "pilot")
