"""Decides whether the buffered batches become a segment, and with which rho.

The exchange sees the outcome, so it depends only on paid noisy sizes, on the open batch's size
test and on earlier releases. The open batch's noisy size is for the clinic until that test passes.
"""

import math
from dataclasses import dataclass, replace

import numpy as np

from lattice_exchange.audit.header import ManifestHeader
from lattice_exchange.audit.parameters import MIN_TESTED_COUNT, compute_count_margin
from lattice_exchange.audit.segment_list import compute_min_appended_count, compute_min_appended_rho
from lattice_exchange.privacy.accounting import ZERO_CURVE, Curve
from lattice_exchange.privacy.noise import sample_discrete_gaussian
from lattice_exchange.privacy.size_test import compute_size_margin, draw_size_test_noise
from lattice_exchange.privacy.sketch_budget import (
    ROW_COUNT_VARIANCE,
    SKETCH_RHO_VALUES,
    get_published_rho,
)
from lattice_exchange.protocol.arrays import BoolArray
from lattice_exchange.seller.records.record_index import NO_LABEL
from lattice_exchange.seller.records.record_store import RecordStore
from lattice_exchange.seller.records.segment_store import SegmentStore
from lattice_exchange.seller.records.sketch_selection import find_sketch_rows, update_selections
from lattice_exchange.seller.records.unit_counts import (
    count_batch_rows,
    find_returned_rows,
    list_erased_budget_ids,
)
from lattice_exchange.seller.records.unit_sampler import count_units, draw_size_histogram
from lattice_exchange.seller.state.accountant import Accountant
from lattice_exchange.seller.state.documents import (
    LIVE_STATES,
    Batch,
    NoisySize,
    Segment,
    SizeTestNoise,
    SketchScope,
)
from lattice_exchange.seller.state.segments import combine_segments, list_segments_of_batch
from lattice_exchange.seller.state.sketch_accountant import SketchAccountant
from lattice_exchange.seller.state.sketch_costs import compute_size_cost, compute_unit_limits

GROWTH_SHARE = 0.25
# The noisy size exceeds the exchange's minimum by this many deviations, since a miss costs budget.
_MARGIN_DEVIATION_COUNT = 3
# If a closed batch falls short, the next one is not closed below this many records.
_MIN_BATCH_RECORD_COUNT = 500


@dataclass(frozen=True)
class EnrollmentPlan:
    """What an enrollment would read.

    Attributes:
        headers: Those of the live segments.
        sizes: The size of each batch that no live segment lists, and that can pay for a sketch.
        unaffordable_ids: The other batches that no live segment lists.
        measured_ids: The batches whose sizes decide the plan, so that `commit` pays for them.
        scope: Covers `sizes`, and earlier batches with a buffered class. None without `sizes`.
        required_count: The noisy number of records at which they become a segment.
        buffered_id: The open batch, if it fails its size test. It is then not in `measured_ids`.
    """

    headers: list[ManifestHeader]
    sizes: dict[int, NoisySize]
    unaffordable_ids: list[int]
    measured_ids: list[int]
    scope: SketchScope | None
    required_count: int
    buffered_id: int | None = None

    @property
    def noisy_count(self) -> int:
        """The noisy number of records in `sizes`."""
        return max(0, sum(size.record_count for size in self.sizes.values()))

    @property
    def unit_counts(self) -> dict[int, int]:
        """The noisy units in `sizes`, made positive without raising their sum."""
        counts = {key: max(1, size.unit_count) for key, size in self.sizes.items()}
        share = sum(size.unit_count for size in self.sizes.values()) / max(1, sum(counts.values()))
        return {key: max(1, round(share * count)) for key, count in counts.items()}

    @property
    def is_due(self) -> bool:
        """Whether to enroll now."""
        is_large = self.buffered_id is None and self.noisy_count >= self.required_count
        return self.scope is not None and is_large


def plan_enrollment(store: RecordStore, *, includes_uncommitted: bool) -> EnrollmentPlan:
    """Plan for the committed batches and, if `includes_uncommitted`, for all others too."""
    state = store.state
    with state.open_transaction():
        update_selections(store)
        _draw_missing_sizes(store)
        segments, accountant = state.list_segments(*LIVE_STATES), SketchAccountant(state)
        headers = [SegmentStore(store, s.sequence_number).read_manifest().header for s in segments]
        batches = state.get_all(Batch)
        sizes = {
            batch.batch_id: batch.noisy_size
            for batch in batches
            if batch.noisy_size is not None
            and not batch.is_erased
            and (batch.is_committed or includes_uncommitted)
        }
        plan = _plan_segment(store, accountant, segments, headers, sizes)
        batch = next((x for x in batches if x.is_open and x.batch_id in plan.measured_ids), None)
        if batch is None or not headers:
            return plan
        del sizes[batch.batch_id]
        closed = _plan_segment(store, accountant, segments, headers, sizes)
        threshold = _compute_size_threshold(store, accountant, closed, batch.batch_id)
        if closed.is_due or _passes_size_test(store, accountant, batch, threshold):
            return plan
    return replace(
        plan,
        measured_ids=closed.measured_ids,
        required_count=max(plan.required_count, closed.noisy_count + threshold),
        buffered_id=batch.batch_id,
    )


def _compute_size_threshold(
    store: RecordStore, accountant: SketchAccountant, closed: EnrollmentPlan, batch_id: int
) -> int:
    """Return the open batch's threshold, given the plan for all others. It reads no record."""
    rho = max(rho for rho in SKETCH_RHO_VALUES if accountant.can_afford(batch_id, rho))
    margin = compute_size_margin(accountant.unit_limits[batch_id])
    draw_count = _count_draws(closed.sizes) + 1
    # A batch that passes is closed even if its noisy size then falls short.
    required_count = _compute_required_count(store, closed.headers, rho, draw_count) + margin
    # A batch that has grown the listing by that share rarely fails.
    growth_count = GROWTH_SHARE * sum(sum(x.tested_counts) for x in closed.headers) - margin
    missing_count = max(required_count, math.ceil(growth_count)) - closed.noisy_count
    return max(missing_count, _MIN_BATCH_RECORD_COUNT)


def _passes_size_test(
    store: RecordStore, accountant: SketchAccountant, batch: Batch, threshold: int
) -> bool:
    """Store the query's noise until a `commit` uses it, so that a dry run agrees with that."""
    if (noise := batch.size_test_noise) is None:
        return True
    if (query := noise.query) is None:
        query = draw_size_test_noise(accountant.unit_limits[batch.batch_id])
        batch.size_test_noise = SizeTestNoise(noise.threshold, query)
        store.state.put_document(batch, batch.batch_id)
    is_counted = _find_payable_rows(store, _list_paying_ids(store, accountant))
    record_count = int((is_counted & find_sketch_rows(store))[batch.row_range].sum())
    return record_count + query >= threshold + noise.threshold


def _list_paying_ids(store: RecordStore, accountant: SketchAccountant) -> list[int]:
    return [
        batch.batch_id
        for batch in store.state.get_all(Batch)
        if not batch.is_withdrawn and accountant.is_within_ceiling(batch.batch_id)
    ]


def _find_payable_rows(store: RecordStore, paying_ids: list[int]) -> BoolArray:
    metadata = store.map_metadata()
    is_stored: BoolArray = metadata["label"] != NO_LABEL
    return is_stored & np.isin(metadata["budget_batch_id"], paying_ids)


def _plan_segment(
    store: RecordStore,
    accountant: SketchAccountant,
    segments: list[Segment],
    headers: list[ManifestHeader],
    all_sizes: dict[int, NoisySize],
) -> EnrollmentPlan:
    listed_ids = combine_segments(segments).unit_counts
    new_sizes = {key: size for key, size in all_sizes.items() if key not in listed_ids}
    min_rho = compute_min_appended_rho(headers)
    paying_ids = {
        rho: [key for key in new_sizes if accountant.can_afford(key, rho)]
        for rho in SKETCH_RHO_VALUES
        if rho >= min_rho
    }
    measured_ids = sorted({key for keys in paying_ids.values() for key in keys})
    rho = _select_rho(new_sizes, paying_ids)
    if rho is None:
        return EnrollmentPlan(headers, {}, list(new_sizes), measured_ids, None, 0)
    buffered_ids = [
        key
        for key in all_sizes
        if key in new_sizes
        or len(combine_segments(list_segments_of_batch(segments, key)).class_ids)
        < store.schema.class_count
    ]
    scope = accountant.select_scope(buffered_ids, rho)
    sizes = {key: size for key, size in new_sizes.items() if key in scope.source_batch_ids}
    required_count = _compute_required_count(store, headers, rho, _count_draws(sizes))
    unaffordable_ids = sorted(new_sizes.keys() - sizes)
    return EnrollmentPlan(headers, sizes, unaffordable_ids, measured_ids, scope, required_count)


def measure_outdated_sizes(store: RecordStore) -> None:
    """Draw and pay for each outdated size again, before a segment publishes it.

    The pilot or training budget pays, so that erasures never cost a batch its sketch. A unit's
    selected records are divided among the batches, so it pays once for all of their sizes.
    """
    state, accountant = store.state, Accountant(store.state)
    with state.open_transaction():
        batches, sketches = state.get_all(Batch), SketchAccountant(state)
        paying_ids, costs = _list_paying_ids(store, sketches), dict[int, Curve]()
        for batch in batches:
            if batch.is_erased or not (batch.is_committed and batch.is_size_outdated):
                continue
            budget_ids = [
                x.batch_id
                for x in batches
                if x is batch or (x.batch_id < batch.batch_id and x.max_records_per_patient)
                if x.batch_id in paying_ids
            ]
            has_patients = batch.max_records_per_patient is not None
            cost = compute_size_cost(
                sketches.unit_limits[batch.batch_id], has_patients=has_patients
            )
            if len(accountant.find_paying_purposes(budget_ids, cost)) == len(budget_ids):
                costs |= {key: max(cost, costs.get(key, ZERO_CURVE)) for key in budget_ids}
                batch.noisy_size = None
            batch.is_size_outdated = False
            state.put_document(batch, batch.batch_id)
        for cost in set(costs.values()):
            accountant.charge_paying_purposes([x for x in costs if costs[x] == cost], cost)
        _draw_missing_sizes(store)


def _select_rho(sizes: dict[int, NoisySize], paying_ids: dict[float, list[int]]) -> float | None:
    """Return the rho that gives the class means the least noise, given who can pay for it."""
    precisions = {}
    for rho, batch_ids in paying_ids.items():
        unit_count = max(1, sum(sizes[key].unit_count for key in batch_ids))
        if batch_ids and rho <= get_published_rho(unit_count):
            precisions[rho] = unit_count**2 * rho
    return max(precisions, key=precisions.__getitem__, default=None)


def _count_draws(sizes: dict[int, NoisySize]) -> int:
    return sum(size.draw_count for size in sizes.values())


def _compute_required_count(
    store: RecordStore, headers: list[ManifestHeader], rho: float, draw_count: int
) -> int:
    if not headers:
        return 0
    untested_count = store.schema.class_count * (compute_count_margin(rho) + MIN_TESTED_COUNT)
    noise_margin = _MARGIN_DEVIATION_COUNT * math.sqrt(ROW_COUNT_VARIANCE * draw_count)
    return math.ceil(compute_min_appended_count(headers) + untested_count + noise_margin)


def _draw_missing_sizes(store: RecordStore) -> None:
    """Store each size once, so that a dry run and its commit agree. `commit` pays for it."""
    batches, metadata = store.state.get_all(Batch), store.map_metadata()
    unit_limits = compute_unit_limits(batches)
    paying_ids = _list_paying_ids(store, SketchAccountant(store.state))
    erased_ids = frozenset(list_erased_budget_ids(store.state)).intersection(paying_ids)
    unmeasured = [
        batch
        for batch in batches
        if not batch.is_erased
        if batch.noisy_size is None
        or not (batch.is_committed or batch.noisy_size.erased_batch_ids <= erased_ids)
    ]
    if not unmeasured:
        return
    returned_rows = find_returned_rows(metadata, erased_ids)
    is_payable = _find_payable_rows(store, paying_ids)
    is_counted = is_payable & find_sketch_rows(store)
    for batch in unmeasured:
        record_noise, unit_noise = sample_discrete_gaussian(ROW_COUNT_VARIANCE, 2).tolist()
        record_count = unit_count = int(is_counted[batch.row_range].sum()) + record_noise
        patients = metadata["patient"][is_payable & (metadata["budget_batch_id"] == batch.batch_id)]
        if unit_limits[batch.batch_id] > 1:
            unit_count = count_units(patients) + count_batch_rows(returned_rows, batch) + unit_noise
        histogram = draw_size_histogram(patients) if batch.max_records_per_patient else ()
        batch.noisy_size = NoisySize(record_count, unit_count, histogram, erased_ids)
        store.state.put_document(batch, batch.batch_id)
