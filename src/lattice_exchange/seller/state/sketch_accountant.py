"""Charges enrollments, in which each record is counted repeatedly but sketched once.

A unit with k_j of its k selected records in release j bears sum(k_j^2 c_j) <= k sum(k_j c_j). That
is at most k^2 times the largest total of one record. So a batch's sketch spending is a maximum over
the records that it may pay for: its own and, if it has patients, those of every later batch. It
depends on no record, and discloses neither a returning patient nor a buffered class.
"""

from collections.abc import Mapping, Sequence
from functools import partial

from msgspec.structs import replace

from lattice_exchange.privacy import accounting
from lattice_exchange.privacy.accounting import (
    ZERO_CURVE,
    Curve,
    add_curves,
    compute_gaussian_curve,
    get_rho,
)
from lattice_exchange.privacy.budget import PURPOSES, PrivacyBudget
from lattice_exchange.privacy.sketch_budget import (
    ANSWER_DELTA,
    COUNT_DELTA,
    MAX_SKETCH_SHARE,
    SIZE_TEST_RHO,
)
from lattice_exchange.seller.state.accountant import Accountant
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import (
    LIVE_STATES,
    Batch,
    CountRelease,
    Segment,
    SketchScope,
)
from lattice_exchange.seller.state.sketch_costs import (
    SketchCosts,
    compute_size_cost,
    compute_sketch_costs,
    compute_unit_limits,
)

_RESERVED_DELTA = accounting.RESERVED_DELTA_SHARE * accounting.DEFAULT_DELTA
# An update that predates the detection of a restore reuses the lost history's threshold noise.
_REPEATED_ERASURE_FACTOR = 9 / 8
_SIZE_TEST_COST = compute_gaussian_curve(SIZE_TEST_RHO)


class SketchAccountant:
    """A view of the batches and their budgets. It is valid for one charge in one transaction."""

    def __init__(self, state: SellerState) -> None:
        self._state = state
        self._accountant = Accountant(state)
        self._batches = {batch.batch_id: batch for batch in state.get_all(Batch)}
        self.budget = self._accountant.get_budget()
        self._has_segments = bool(state.list_segments(*LIVE_STATES))
        self.unit_limits = compute_unit_limits(self._batches.values())

    def is_within_ceiling(self, batch_id: int) -> bool:
        """Return False if the batch has spent more than a lowered ceiling, prepayments included."""
        curves = (self.budget.get_spending(batch_id, purpose).divergences for purpose in PURPOSES)
        return get_rho(add_curves(*curves), self.budget.order) <= self.budget.total_rho

    def can_afford(self, batch_id: int, rho: float) -> bool:
        """Return whether the batch's buffered records can pay for a whole sketch with `rho`."""
        limit, share_rho = self.unit_limits[batch_id], self.budget.get_share_rho(batch_id, "sketch")
        delta = limit * (self._batches[batch_id].buffered_delta + COUNT_DELTA + ANSWER_DELTA)
        if rho * limit**2 > MAX_SKETCH_SHARE * share_rho or delta > _RESERVED_DELTA:
            return False
        if not self.is_within_ceiling(batch_id):
            return False
        total = self._predict_total(batch_id, rho)
        return get_rho(total, self.budget.order) <= share_rho and self.budget.can_afford(
            batch_id, "sketch", self._compute_increase(batch_id, total)
        )

    def select_scope(self, batch_ids: list[int], rho: float) -> SketchScope:
        """Return the part of `batch_ids` that can pay for a sketch with `rho`."""
        source_ids = tuple(key for key in batch_ids if self.can_afford(key, rho))
        increases = self._spread_totals({key: self._predict_total(key, rho) for key in source_ids})
        budget_ids = tuple(
            key
            for key, cost in increases.items()
            if self.is_within_ceiling(key) and self.budget.can_afford(key, "sketch", cost)
        )
        return SketchScope(rho, source_ids, budget_ids)

    def predict_budget(
        self, batch_ids: list[int], buffered_id: int | None, scope: SketchScope | None
    ) -> PrivacyBudget:
        """Return the budget after `commit_batches` and, if it is given, a sketch of `scope`."""
        totals = self._predict_commit_totals(batch_ids, buffered_id)
        if scope is not None:
            totals |= {key: self._predict_total(key, scope.rho) for key in scope.source_batch_ids}
        return self.budget.add_costs(self._spread_totals(totals), "sketch")

    def commit_batches(self, batch_ids: list[int], buffered_id: int | None = None) -> None:
        """Close `batch_ids` and pay for their noisy sizes, on which the node may then act.

        Args:
            buffered_id: The open batch, if it has failed its size test and stays open.
        """
        totals, erased_ids = self._predict_commit_totals(batch_ids, buffered_id), set[int]()
        for batch in (self._batches[key] for key in totals):
            batch.buffered_cost = totals[batch.batch_id]
            if batch.batch_id == buffered_id:
                batch.is_buffered = True
            else:
                batch.is_committed, batch.size_test_noise = True, None
                erased_ids.update(batch.noisy_size.erased_batch_ids if batch.noisy_size else ())
            self._state.put_document(batch, batch.batch_id)
            if batch.max_records_per_patient and not self._state.get_document(CountRelease):
                self._state.put_document(CountRelease())
        for batch in self._batches.values():
            if batch.batch_id == buffered_id and batch.size_test_noise:
                batch.size_test_noise = replace(batch.size_test_noise, query=None)
                self._state.put_document(batch, batch.batch_id)
        if totals:
            self._accountant.charge_batches(self._spread_totals(totals), "sketch", release_count=0)
        self._accountant.charge_unit_counts(erased_ids)
        self._accountant.record_committed_exports(
            {
                key
                for key, batch in self._batches.items()
                if (batch.is_committed or batch.is_buffered)
                and batch.committed_stop_index < batch.stop_index
            }
        )

    def charge_counts(self, scope: SketchScope) -> None:
        """Pay for a manifest's class counts, which read every record of `scope`."""
        for batch in (self._batches[key] for key in scope.source_batch_ids):
            costs = self._compute_costs(batch.batch_id, scope.rho)
            batch.buffered_cost = add_curves(batch.buffered_cost, costs.counts)
            batch.buffered_delta += COUNT_DELTA
            batch.is_selection_final = batch.max_records_per_patient is not None
            self._state.put_document(batch, batch.batch_id)
        self._charge_scope(scope, dict.fromkeys(scope.source_batch_ids, ZERO_CURVE), 1)

    def charge_verdict(self, scope: SketchScope) -> None:
        """Pay for the duplicate verdict, which reads only the enrolled classes."""
        costs = {key: self._compute_costs(key, scope.rho).verdict for key in scope.source_batch_ids}
        self._charge_scope(scope, costs, 0)

    def charge_answer(self, scope: SketchScope) -> None:
        """Pay for `SketchCosts.answer`. A repeated charge adds nothing."""
        costs = {key: self._compute_costs(key, scope.rho).answer for key in scope.source_batch_ids}
        self._charge_scope(scope, costs, 0)

    def charge_erasures(self, segments: Sequence[Segment]) -> None:
        """Pay for the erased counts of `segments`, from the purpose that has the most rho left.

        Raises:
            LatticeError: A batch cannot afford them. The caller rolls the transaction back.
        """
        costs: dict[int, Curve] = {}
        for scope in (segment.scope for segment in segments):
            rho = _REPEATED_ERASURE_FACTOR * scope.rho
            cost = self._compute_costs(max(scope.source_batch_ids), rho).erasures
            costs |= {key: max(cost, costs.get(key, cost)) for key in scope.budget_batch_ids}
        for batch_id, cost in costs.items():
            purpose = max(PURPOSES, key=partial(self.budget.compute_remaining_rho, batch_id))
            self._accountant.charge_batches({batch_id: cost}, purpose, release_count=0)
            if purpose == "sketch":  # Otherwise a later sketch would take it for its own payment.
                batch = self._batches[batch_id]
                batch.buffered_cost = add_curves(batch.buffered_cost, cost)
                self._state.put_document(batch, batch_id)
        for segment in segments:
            segment.are_erasures_paid = True
            self._state.put_document(segment, segment.sequence_number)

    def _charge_scope(
        self, scope: SketchScope, costs: Mapping[int, Curve], release_count: int
    ) -> None:
        totals = {key: add_curves(self._batches[key].buffered_cost, costs[key]) for key in costs}
        increases = self._spread_totals(totals)
        paid_costs = {key: increases[key] for key in scope.budget_batch_ids if key in increases}
        self._accountant.charge_batches(paid_costs, "sketch", release_count=release_count)

    def _compute_costs(self, batch_id: int, rho: float) -> SketchCosts:
        return compute_sketch_costs(rho, self.unit_limits[batch_id])

    def _predict_commit_totals(
        self, batch_ids: list[int], buffered_id: int | None
    ) -> dict[int, Curve]:
        """Return the new `buffered_cost` of each batch that a commit charges."""
        new_ids = (key for key in batch_ids if not self._batches[key].is_committed)
        totals = {key: self._predict_total(key, None) for key in new_ids}
        if buffered_id is not None and not self._batches[buffered_id].is_buffered:
            totals[buffered_id] = add_curves(
                self._batches[buffered_id].buffered_cost, _SIZE_TEST_COST
            )
        return totals

    def _predict_total(self, batch_id: int, rho: float | None) -> Curve:
        """Return what a buffered unit will have paid after a commit, and a sketch with `rho`."""
        batch = self._batches[batch_id]
        curves = [batch.buffered_cost]
        if batch.is_open and self._has_segments and not batch.is_buffered:  # Only an append.
            curves.append(_SIZE_TEST_COST)
        if not batch.is_committed:
            has_patients = batch.max_records_per_patient is not None
            curves.append(compute_size_cost(self.unit_limits[batch_id], has_patients=has_patients))
        if rho is not None:
            costs = self._compute_costs(batch_id, rho)
            curves += [costs.counts, costs.answer]
        return add_curves(*curves)

    def _spread_totals(self, totals: Mapping[int, Curve]) -> dict[int, Curve]:
        """Return the charges that cover `totals`, which are keyed by the storing batch."""
        increases, largest_total = {}, ZERO_CURVE
        for batch_id, batch in reversed(self._batches.items()):
            total = totals.get(batch_id, ZERO_CURVE)
            largest_total = tuple(map(max, largest_total, total))
            if batch.max_records_per_patient and not batch.is_withdrawn:
                total = largest_total
            if any(total):
                increases[batch_id] = self._compute_increase(batch_id, total)
        return increases

    def _compute_increase(self, batch_id: int, total: Curve) -> Curve:
        spent = self.budget.get_spending(batch_id, "sketch").divergences
        return tuple(max(0.0, new - old) for new, old in zip(total, spent, strict=True))
