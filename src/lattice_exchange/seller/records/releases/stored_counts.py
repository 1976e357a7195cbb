"""Keeps the private counts of the records that training reads up to date.

A sketch reads only a few records of each patient, so it shows neither the table's size nor its
class balance. These counts do. No proof covers them, so the exchange reads them only to predict.
"""

import numpy as np

from lattice_exchange.privacy.accounting import compute_gaussian_curve
from lattice_exchange.privacy.class_counts import (
    ChangeTest,
    CountCost,
    draw_class_counts,
    measure_change,
    plan_count_cost,
)
from lattice_exchange.protocol.arrays import IntArray
from lattice_exchange.protocol.gateway.seller_messages import MAX_STORED_COUNT, StoredCounts
from lattice_exchange.seller.records.record_index import NO_LABEL, number_units
from lattice_exchange.seller.records.record_store import RecordStore
from lattice_exchange.seller.records.segment_store import SegmentStore
from lattice_exchange.seller.state.accountant import Accountant
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import CountedRows, CountRelease
from lattice_exchange.seller.state.revisions import get_revision_status
from lattice_exchange.seller.state.segments import (
    find_due_count_inputs,
    list_training_batches,
)


def update_stored_counts(store: RecordStore) -> None:
    """Draw and pay for new counts if they are due, unless the table has barely changed."""
    state = store.state
    with state.open_transaction():
        if (inputs := find_due_count_inputs(state)) is None:
            return
        previous = state.get_document(CountRelease) or CountRelease()
        unit_counts = list_training_batches(state, state.list_segments("verified"))
        budget = Accountant(state).get_unreserved_budget()
        cost = plan_count_cost(budget, unit_counts)
        # Counts that have not been sent may include a record that has been erased since.
        is_sent = state.get_listing().published.stored_counts == previous.counts
        counts = previous.counts if is_sent else None
        if cost.paying_ids:
            labels = store.select_labels(
                inputs.source_batch_ids, cost.paying_ids, inputs.stop_index
            )
            counts = _refresh_counts(store, labels, cost, counts)
        state.put_document(CountRelease(inputs, counts))


def record_relabelled_rows(state: SellerState, old_labels: IntArray, labels: IntArray) -> None:
    """Have the next test take each relabelled row for a new record of its class."""
    if (counted := state.get_document(CountedRows)) is None:
        return
    mask = np.unpackbits(np.frombuffer(counted.packed_mask, "u1"), count=len(labels))
    mask[(labels != old_labels[: len(labels)]) & (labels != NO_LABEL)] = 0
    counted.packed_mask = np.packbits(mask).tobytes()
    state.put_document(counted)


def _refresh_counts(
    store: RecordStore,
    labels: IntArray,
    cost: CountCost,
    sent_counts: StoredCounts | None,
) -> StoredCounts:
    paying_ids, rho, purpose = cost
    state, is_counted = store.state, labels != NO_LABEL
    units, erased_counts = number_units(store.map_metadata()["patient"]), _sum_erased_counts(store)
    previous, revision_id = state.get_document(CountedRows), get_revision_status(state).revision_id
    if (
        sent_counts is not None
        and previous is not None
        and (previous.paying_ids, previous.erased_counts) == (paying_ids, erased_counts)
        and previous.revision_id == revision_id
    ):
        was_counted = np.unpackbits(np.frombuffer(previous.packed_mask, "u1"), count=len(labels))
        change = measure_change(units, labels, was_counted.astype(bool), is_counted)
        previous.test_count += 1
        test = ChangeTest(previous.rho)
        if not test.has_changed(change, previous.threshold_noise, previous.test_count):
            state.put_document(previous)
            return sent_counts
    costs = dict.fromkeys(paying_ids, compute_gaussian_curve(rho))
    Accountant(state).charge_batches(costs, purpose)
    exponents = previous.bound_exponents if previous else [0] * store.schema.class_count
    noisy = draw_class_counts(units[is_counted], labels[is_counted], rho, exponents)
    state.put_document(
        CountedRows(
            packed_mask=np.packbits(is_counted).tobytes(),
            paying_ids=paying_ids,
            erased_counts=erased_counts,
            rho=rho,
            bound_exponents=tuple(noisy.bound_exponents.tolist()),
            threshold_noise=ChangeTest(rho).draw_threshold_noise(),
            revision_id=revision_id,
        )
    )
    rounded = np.rint([noisy.counts, noisy.deviations]).clip(0, MAX_STORED_COUNT).astype(int)
    return StoredCounts(*map(tuple, rounded.tolist()))


def _sum_erased_counts(store: RecordStore) -> dict[int, int]:
    """Return the sum of each listed segment's public erased counts, by sequence number."""
    return {
        segment.sequence_number: sum(
            SegmentStore(store, segment.sequence_number)
            .read_version(segment.version_number)[0]
            .erased_counts
        )
        for segment in store.state.list_segments("verified")
    }
