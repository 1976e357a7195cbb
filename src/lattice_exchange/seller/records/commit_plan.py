"""What is listed and what `commit` does, in exact counts that stay on the node."""

import math
from typing import Literal

import msgspec
import numpy as np

from lattice_exchange.audit.parameters import (
    MIN_TESTED_COUNT,
    compute_count_margin,
    compute_count_variance,
)
from lattice_exchange.privacy.accounting import compute_gaussian_curve, get_rho
from lattice_exchange.privacy.budget import PURPOSES, PrivacyBudget
from lattice_exchange.privacy.class_counts import plan_count_cost
from lattice_exchange.privacy.cost_division import CostDivision, divide_generation_budget
from lattice_exchange.protocol.arrays import BoolArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.seller.records.enrollment_plan import EnrollmentPlan, plan_enrollment
from lattice_exchange.seller.records.record_index import NO_LABEL
from lattice_exchange.seller.records.record_store import RecordStore
from lattice_exchange.seller.records.segment_store import find_masked_rows, find_segment_rows
from lattice_exchange.seller.records.sketch_selection import find_sketch_rows
from lattice_exchange.seller.state.documents import LIVE_STATES, Batch
from lattice_exchange.seller.state.segments import list_training_batches, request_listing
from lattice_exchange.seller.state.sketch_accountant import SketchAccountant
from lattice_exchange.seller.state.sketch_costs import compute_size_cost

_SAFE_PROBABILITY = 0.99
# With the default options, a class of this many records is listed in a segment of any size.
_USUALLY_LISTED_COUNT = 250

Action = Literal["enroll", "append", "buffer", "relist", "none"]


class ClassStatus(msgspec.Struct, frozen=True):
    """The records of one class.

    Attributes:
        buffered_count: Records that a later `commit` can list.
        left_out_count: Records that have no budget for another sketch, such as relabelled ones.
        training_only_count: Records beyond their patient's limit, which no sketch reads.
    """

    class_name: str
    listed_count: int
    buffered_count: int
    left_out_count: int
    training_only_count: int


class CommitPlan(msgspec.Struct, frozen=True):
    """What `commit` does, and the counts that are expected after it.

    Attributes:
        sketch_rho: The rho in the new segment's header, if there is one.
        cost_rho: The most that any batch pays.
        spent_epsilon: The most that any batch will have spent, with the sketch and the counts.
        epsilon_after_pilots: About the most that it will have spent before any further sale, with
            the pilots that the exchange may start for the new records.
        missing_count: About how many more records the next segment needs.
        omissions: What the clinic must accept before anything is spent.
    """

    action: Action
    sketch_rho: float | None
    cost_rho: float
    spent_epsilon: float
    epsilon_after_pilots: float
    listed_count: int
    buffered_count: int
    left_out_count: int
    training_only_count: int
    missing_count: int
    classes: list[ClassStatus]
    warnings: list[str]
    omissions: list[str]


def list_class_statuses(store: RecordStore) -> list[ClassStatus]:
    """Return the current counts of each class that has records."""
    with store.state.open_transaction():
        is_listed = find_segment_rows(store, "verified") & store.state.get_listing().is_offered
        is_enrolled = find_segment_rows(store, *LIVE_STATES)
        is_payable = find_payable_rows(store, plan_enrollment(store, includes_uncommitted=True))
        return _count_classes(store, is_listed, is_enrolled | is_payable)


def plan_commit(store: RecordStore, *, includes_uncommitted: bool = True) -> CommitPlan:
    """Return what `request_commit` would do, or a queued one. Nothing is charged or released."""
    with store.state.open_transaction():
        return _describe_plan(
            store, plan_enrollment(store, includes_uncommitted=includes_uncommitted)
        )


def request_commit(store: RecordStore) -> None:
    """Pay for the new batches' sizes, and have the node list them or keep them buffered."""
    state = store.state
    with state.open_transaction():
        plan = plan_enrollment(store, includes_uncommitted=True)
        SketchAccountant(state).commit_batches(plan.measured_ids, plan.buffered_id)
        request_listing(state, starts_enrollment=plan.is_due)


def require_complete_plan(plan: CommitPlan, *, allows_partial: bool) -> None:
    """Raise unless `plan` lists something, and omits nothing that the clinic has not accepted."""
    if plan.action == "none" and plan.listed_count == 0:
        code = ErrorCode.PRIVACY_BUDGET_EXCEEDED if plan.left_out_count else ErrorCode.EMPTY_DATASET
        raise LatticeError(code, "; ".join(plan.warnings) or "the node has no records")
    if plan.omissions and not allows_partial:
        raise LatticeError(
            ErrorCode.INVALID_REQUEST,
            f"nothing was spent, because {'; '.join(plan.omissions)}. Add more records, or run "
            "`discard-batch` and add them with another --max-records-per-patient, or pass "
            "--allow-partial",
        )


def compute_listing_probability(record_count: int, rho: float) -> float:
    """Return the probability that a segment with `rho` lists a class of `record_count` records."""
    shortfall = MIN_TESTED_COUNT + compute_count_margin(rho) - record_count - 0.5
    return math.erfc(shortfall / math.sqrt(2 * compute_count_variance(rho))) / 2


def _describe_plan(store: RecordStore, plan: EnrollmentPlan) -> CommitPlan:
    labels, scope = store.map_metadata()["label"], plan.scope if plan.is_due else None
    is_listed, is_payable = find_segment_rows(store, *LIVE_STATES), find_payable_rows(store, plan)
    warnings, omissions, is_training_only = [], [], _find_training_only_rows(store)
    for class_id, class_name in enumerate(store.schema.class_names if scope else ()):
        is_new = is_payable & ~is_listed & (labels == class_id)
        count = int(is_new.sum())
        record_count = count + int((is_training_only & (labels == class_id)).sum())
        is_required = record_count >= _USUALLY_LISTED_COUNT and not plan.headers
        if scope is None or not (count or is_required):
            continue
        probability = compute_listing_probability(count, scope.rho)
        is_listed |= is_new & (probability >= 0.5)
        if probability < _SAFE_PROBABILITY:
            size = f"{count} new records"
            if record_count > count:
                size += f" that a sketch may read, of {record_count}"
            warnings.append(
                f"class {class_name!r} has {size}, and stays buffered with "
                f"probability {1 - probability:.0%}"
            )
            if is_required:
                omissions.append(warnings[-1])
    if scope is not None and not is_listed.any():
        omissions.append("no class is likely to have enough records")
    if plan.unaffordable_ids:
        warnings.append(
            f"batches {plan.unaffordable_ids} cannot pay for a sketch, and are left out"
        )
        omissions.append(warnings[-1])
    classes = _count_classes(store, is_listed, is_payable)
    if left_out_count := sum(entry.left_out_count for entry in classes):
        warnings.append(f"{left_out_count} records have no budget for another sketch")
    accountant = SketchAccountant(store.state)
    before = accountant.budget
    after = accountant.predict_budget(plan.measured_ids, plan.buffered_id, scope)
    unit_counts = _predict_training_batches(store, plan)
    after = _add_count_costs(store, plan, after, unit_counts)
    piloted = _add_pilot_costs(store, after, unit_counts)
    batch_ids = [batch.batch_id for batch in store.state.get_all(Batch) if not batch.is_withdrawn]
    return CommitPlan(
        action=_name_action(plan, is_offered=store.state.get_listing().is_offered),
        sketch_rho=scope.rho if scope else None,
        cost_rho=max(
            (_sum_spent_rho(after, i) - _sum_spent_rho(before, i) for i in batch_ids), default=0.0
        ),
        spent_epsilon=max(map(after.compute_spent_epsilon, batch_ids), default=0.0),
        epsilon_after_pilots=max(map(piloted.compute_spent_epsilon, batch_ids), default=0.0),
        listed_count=sum(entry.listed_count for entry in classes),
        buffered_count=sum(entry.buffered_count for entry in classes),
        left_out_count=left_out_count,
        training_only_count=sum(entry.training_only_count for entry in classes),
        missing_count=max(0, plan.required_count - plan.noisy_count),
        classes=classes,
        warnings=warnings,
        omissions=omissions,
    )


def _predict_training_batches(store: RecordStore, plan: EnrollmentPlan) -> dict[int, int]:
    """Return `list_training_batches` after `plan`, or nothing if it gives training no record."""
    state = store.state
    unit_counts = list_training_batches(state, state.list_segments(*LIVE_STATES))
    if plan.is_due:
        return unit_counts | plan.unit_counts
    new_ids = [key for key in plan.measured_ids if not state.get_batch(key).is_committed]
    labels = store.select_labels(new_ids, unit_counts)
    if plan.buffered_id is not None:
        rows = slice(state.get_batch(plan.buffered_id).committed_stop_index, None)
        labels = np.append(labels, store.select_labels([plan.buffered_id], unit_counts)[rows])
    return {} if (labels == NO_LABEL).all() else unit_counts


def _add_count_costs(
    store: RecordStore, plan: EnrollmentPlan, budget: PrivacyBudget, unit_counts: dict[int, int]
) -> PrivacyBudget:
    """Add the counts of erased batches' returning patients, and the stored counts."""
    batches = store.state.get_all(Batch)
    sizes = (
        x.noisy_size for x in batches if x.batch_id in plan.measured_ids and not x.is_committed
    )
    erased_ids = {key for size in sizes if size for key in size.erased_batch_ids}
    budget = budget.add_costs(dict.fromkeys(erased_ids, compute_size_cost(1)), "pilot")
    if unit_counts and any(batch.max_records_per_patient for batch in batches):
        paying_ids, rho, purpose = plan_count_cost(budget, unit_counts)
        budget = budget.add_costs(dict.fromkeys(paying_ids, compute_gaussian_curve(rho)), purpose)
    return budget


def _add_pilot_costs(
    store: RecordStore, budget: PrivacyBudget, unit_counts: dict[int, int]
) -> PrivacyBudget:
    """Add one generation of pilots on the batches of `unit_counts`."""
    if not unit_counts or "pilot" not in store.state.get_settings().policy.approved_purposes:
        return budget
    division = CostDivision.from_budget(budget, "pilot", unit_counts)
    rho = sum(divide_generation_budget(0, division.mean_row_weight)) * division.max_rho
    costs = {
        key: compute_gaussian_curve(share * rho) for key, share in division.cost_shares.items()
    }
    return budget.add_costs(costs, "pilot")


def _name_action(plan: EnrollmentPlan, *, is_offered: bool) -> Action:
    if plan.is_due:
        return "append" if plan.headers else "enroll"
    if plan.headers and not is_offered:
        return "relist"
    return "buffer" if plan.sizes else "none"


def _sum_spent_rho(budget: PrivacyBudget, batch_id: int) -> float:
    return sum(
        get_rho(budget.get_spending(batch_id, x).divergences, budget.order) for x in PURPOSES
    )


def find_payable_rows(store: RecordStore, plan: EnrollmentPlan) -> BoolArray:
    """Return the rows that can pay for the planned sketch, or for one like the latest."""
    scope = plan.scope
    if scope is None:
        batches = store.state.get_all(Batch) if plan.headers else []
        batch_ids = [batch.batch_id for batch in batches if not batch.is_withdrawn]
        rho = plan.headers[-1].rho if plan.headers else 0.0
        scope = SketchAccountant(store.state).select_scope(batch_ids, rho)
    is_payable: BoolArray = (
        store.select_labels(scope.source_batch_ids, scope.budget_batch_ids) != NO_LABEL
    )
    return is_payable & find_sketch_rows(store)


def _find_training_only_rows(store: RecordStore) -> BoolArray:
    batch_ids = [batch.batch_id for batch in store.state.get_all(Batch) if not batch.is_withdrawn]
    has_budget: BoolArray = store.select_labels(batch_ids) != NO_LABEL
    return has_budget & ~find_sketch_rows(store)


def _count_classes(
    store: RecordStore, is_listed: BoolArray, is_listable: BoolArray
) -> list[ClassStatus]:
    labels, schema = store.map_metadata()["label"], store.schema
    is_masked = find_masked_rows(store)
    is_listed, is_listable = is_listed & ~is_masked, is_listable & ~is_masked
    is_training_only = _find_training_only_rows(store)
    is_unlisted = ~is_training_only & ~is_listed
    masks = is_listed, is_unlisted & is_listable, is_unlisted & ~is_listable, is_training_only
    counts = [
        np.bincount(labels[mask & (labels != NO_LABEL)], minlength=schema.class_count)
        for mask in masks
    ]
    rows = zip(schema.class_names, np.transpose(counts).tolist(), strict=True)
    return [ClassStatus(name, *class_counts) for name, class_counts in rows if any(class_counts)]
