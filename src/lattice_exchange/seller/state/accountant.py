"""The durable privacy accountant.

Invariants, which tests/seller/records/test_record_model.py and
tests/seller/releases/test_release_histories.py check against their own accounts:

1. Each privacy unit has one budget batch, whose spending is at least what all releases have cost
   that unit. A unit for which no batch covers that is withheld (`patient_budgets`).
2. A charge succeeds only within the batch's ceiling and allocation (`privacy.budget`). Only the
   clinic releases a reserve (`reserves`): no message of the exchange does.
3. A batch's spending never falls. A record that joins the open batch gets its spending so far.
4. A release takes three steps: `charge_batches` in the transaction that records the release, then
   `SpendingReplicator.confirm_checkpoint` so that the total also exists off this disk, and only
   then sending. A release reads only exports that the checkpoint names (`checkpoint_ids`).
5. Once this disk has merged a checkpoint that names an export which it lacks, every export that
   the checkpoint does not name has at least that lost spending, unless the clinic states that it
   was never released.
6. Charges and checkpoints depend only on earlier releases and on the clinic's commands. No charge
   is made for each export: the size of a batch is tested in one paid run, and then drawn once.
"""

import itertools
import logging
from collections.abc import Collection, Iterable, Mapping

from msgspec import UNSET
from msgspec.structs import replace

from lattice_exchange.privacy.accounting import DEFAULT_DELTA, ORDERS, Curve
from lattice_exchange.privacy.budget import PrivacyBudget, merge_spending
from lattice_exchange.privacy.cost_division import CostDivision
from lattice_exchange.privacy.sketch_budget import ANSWER_DELTA, COUNT_DELTA
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.gateway.message_types import Purpose
from lattice_exchange.protocol.gateway.seller_messages import (
    MAX_ADOPTED_VALUE,
    MAX_CHECKPOINT_BATCH_COUNT,
    MAX_SEGMENT_COUNT,
    Checkpoint,
    Spending,
)
from lattice_exchange.protocol.gateway.training_messages import Budget
from lattice_exchange.seller.state.checkpoint_ids import (
    decode_checkpoint,
    encode_checkpoint,
    is_export_named,
    name_exports,
    replace_batch_ids,
)
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import (
    BATCH_ID_RANDOM_RANGE,
    LIVE_STATES,
    PENDING_STATES,
    Batch,
    ConfirmedDecisions,
    CountedRows,
    Export,
    LostSpending,
    Reservation,
    UnreportedBatches,
    generate_batch_id,
)
from lattice_exchange.seller.state.revisions import (
    discard_threshold_noise,
    record_lost_sessions,
    record_pilot_tests,
)
from lattice_exchange.seller.state.segments import (
    abandon_enrollment,
    cancel_commit,
    close_open_batch,
    combine_segments,
    get_committed_stop_index,
    list_source_batch_ids,
    list_training_batches,
)
from lattice_exchange.seller.state.sessions import close_sessions
from lattice_exchange.seller.state.sketch_costs import compute_size_cost

EMPTY_CHECKPOINT = Checkpoint(counter=0, manifest_sequence=0, spending=())
RESTORE_PAUSE_REASON = (
    "the data directory is older than an erasure, a correction, a retirement or a change of "
    "policy; repeat those, then run `lattice seller resume`"
)
_CANCELLED_COMMIT_PROBLEM = (
    "a restore has lost a batch, whose spending the new batches inherit; run `lattice seller "
    "commit` again, or first `discard-batch` and `add --never-released`"
)
_OUTDATED_SELECTION_PROBLEM = (
    "a restore has lost a sketch, which may have read other records of the same patients; run "
    "`lattice seller commit` again"
)
_COUNT_PURPOSES: tuple[Purpose, ...] = ("pilot", "training")

_logger = logging.getLogger(__name__)


class Accountant:
    """Keeps the node's spending as one `Checkpoint` in its database. Amounts only ever increase."""

    def __init__(self, state: SellerState) -> None:
        self._state = state

    def get_checkpoint(self) -> Checkpoint:
        """Return the total spending, as the exchange and the checkpoint file store it."""
        with self._state.open_transaction():
            return encode_checkpoint(self._state, self._read_checkpoint())

    def get_budget(self) -> PrivacyBudget:
        """Return the current ceiling and spending."""
        settings, spending = self._state.get_settings(), self._read_checkpoint().spending
        allocations = {batch.batch_id: batch.allocation for batch in self._state.get_all(Batch)}
        return PrivacyBudget(settings.ceiling_epsilon, spending, allocations, settings.allocation)

    def list_charged_batch_ids(self) -> set[int]:
        """Return the batches that have paid for anything."""
        return {entry.batch_id for entry in self._read_checkpoint().spending}

    def list_released_batch_ids(self) -> set[int]:
        """Return the batches that have paid for anything beyond what they inherited."""
        return self.list_charged_batch_ids() - self._get_lost_spending().inheriting_ids

    def list_successor_ids(self) -> frozenset[int]:
        """Return the batches that may hold the records of a batch that a restore has lost."""
        return self._get_lost_spending().successor_ids

    def select_released_exports(self, exports: Iterable[Export]) -> list[Export]:
        """Return those of `exports` that a paid release may have read."""
        released_ids = self.list_released_batch_ids()
        batches = {x.batch_id: x for x in self._state.get_all(Batch) if x.batch_id in released_ids}
        return [
            x for x in exports if x.batch_id in batches and is_export_named(batches[x.batch_id], x)
        ]

    def record_committed_exports(self, batch_ids: Collection[int]) -> None:
        """Name all exports of `batch_ids` in the checkpoint. Call this in a transaction."""
        exports = (x for x in self._state.get_all(Export) if x.batch_id in batch_ids)
        if batch_ids and name_exports(self._state, exports):
            self._advance_checkpoint()

    def list_used_batch_ids(self) -> set[int]:
        """Return the stored batches, and the lost or discarded ones that have spending."""
        return self.list_charged_batch_ids() | self._list_stored_ids()

    def delete_batch(self, batch: Batch) -> None:
        """Treat the unreleased `batch` as a lost one, since a backup may still hold it."""
        self._state.delete_document(Batch, batch.batch_id)
        if batch.batch_id in (lost := self._get_lost_spending()).successor_ids:
            lost.successor_ids -= {batch.batch_id}
            lost.inheriting_ids -= {batch.batch_id}
            self._state.put_document(lost)
        if batch.checkpoint_id is not None:
            new_ids = {batch.batch_id: batch.checkpoint_id}
            self._state.put_document(replace_batch_ids(self._read_checkpoint(), new_ids))

    def mark_batches_released(self, batch_ids: Collection[int]) -> None:
        """Count the inherited spending of `batch_ids` as their own. Call this in a transaction."""
        if not (lost := self._get_lost_spending()).inheriting_ids.isdisjoint(batch_ids):
            lost.inheriting_ids = lost.inheriting_ids.difference(batch_ids)
            self._state.put_document(lost)

    def report_checkpoint(self) -> Checkpoint:
        """Return the checkpoint to send. Call this only after merging the exchange's."""
        with self._state.open_transaction():
            if self._get_unreported_ids():
                self._state.put_document(UnreportedBatches())
            return self.get_checkpoint()

    def get_unreserved_budget(self) -> PrivacyBudget:
        """Return the budget as it will be once every reservation has been charged."""
        budget = self.get_budget()
        for reservation in self._state.get_all(Reservation):
            budget = budget.add_costs(reservation.compute_batch_costs(), reservation.purpose)
        return budget

    def summarize_budget(self, unit_counts: Mapping[int, int]) -> Budget:
        """Return what is left for work on the batches that have these noisy sizes.

        `spent_epsilon` covers erased batches too. It is a function of the checkpoint, which the
        exchange receives anyway.
        """
        budget = self.get_unreserved_budget()
        spent_epsilons = map(self.get_budget().compute_spent_epsilon, self.list_charged_batch_ids())
        pilot = CostDivision.from_budget(budget, "pilot", unit_counts)
        training = CostDivision.from_budget(budget, "training", unit_counts)

        def compute_least_rho(purpose: Purpose) -> float:
            return min(budget.compute_remaining_rho(batch_id, purpose) for batch_id in unit_counts)

        return Budget(
            order=budget.order,
            sketch_rho=compute_least_rho("sketch"),
            pilot_rho=compute_least_rho("pilot"),
            training_rho=compute_least_rho("training"),
            fresh_pilot_rho=pilot.max_rho,
            fresh_training_rho=training.max_rho,
            spent_epsilon=max(spent_epsilons, default=0.0),
            ceiling_epsilon=budget.ceiling_epsilon,
            delta=DEFAULT_DELTA,
            pilot_row_weight=pilot.mean_row_weight,
            training_row_weight=training.mean_row_weight,
            unit_count=sum(unit_counts.values()),
            reserve_rho=min(map(budget.compute_reserve_rho, unit_counts)),
        )

    def charge_batches(
        self, costs: dict[int, Curve], purpose: Purpose, *, release_count: int = 1
    ) -> None:
        """Charge each batch its entry in `costs`, or none of them.

        Raises:
            LatticeError: A batch cannot afford its cost.
        """
        with self._state.open_transaction():
            budget = self.get_budget().charge_batches(costs, purpose, release_count=release_count)
            self._store_spending(budget.spending)
            self.mark_batches_released(costs.keys())

    def find_count_purposes(self, batch_ids: Iterable[int]) -> dict[int, Purpose]:
        """Return the paying purpose of each batch that can afford a noisy count of its units."""
        return self.find_paying_purposes(batch_ids, compute_size_cost(records_per_unit=1))

    def find_paying_purposes(self, batch_ids: Iterable[int], cost: Curve) -> dict[int, Purpose]:
        """Return "pilot" or else "training" for each batch that has `cost` left for it."""
        budget = self.get_unreserved_budget()
        purposes: dict[int, Purpose] = {}
        for batch_id, purpose in itertools.product(batch_ids, _COUNT_PURPOSES):
            if budget.can_afford(batch_id, purpose, cost):
                purposes.setdefault(batch_id, purpose)
        return purposes

    def charge_unit_counts(self, batch_ids: Collection[int]) -> None:
        """Charge each batch for one noisy count of its units. See `charge_batches`."""
        self.charge_paying_purposes(batch_ids, compute_size_cost(records_per_unit=1))

    def charge_paying_purposes(self, batch_ids: Collection[int], cost: Curve) -> None:
        """Charge `cost` to the purposes of `find_paying_purposes`. See `charge_batches`."""
        purposes = self.find_paying_purposes(batch_ids, cost)
        for purpose in _COUNT_PURPOSES:
            if costs := {key: cost for key in batch_ids if purposes.get(key, "pilot") == purpose}:
                self.charge_batches(costs, purpose)

    def record_manifest_sequence(self, sequence_number: int) -> None:
        """Mark `sequence_number` as used. Call this in the transaction that charges for it."""
        self._state.put_document(
            replace(self._read_checkpoint(), manifest_sequence=sequence_number)
        )

    def record_paid_answer(self, segment_id: str) -> None:
        """Name `segment_id` in the checkpoint. Call this in the transaction that charges for it."""
        segment_ids = (*(self._read_checkpoint().paid_segment_ids or ()), segment_id)
        self._advance_checkpoint(paid_segment_ids=segment_ids[-MAX_SEGMENT_COUNT:])

    def record_answered_round(self) -> None:
        """Count a training update or a mixture. Call this in the transaction that stores it."""
        round_count = self._read_checkpoint().answered_round_count
        self._advance_checkpoint(answered_round_count=round_count + 1)

    def record_decisions(self) -> None:
        """Copy the clinic's decision count into the checkpoint.

        Call this only after merging the exchange's checkpoint. Otherwise a decision that was made
        on a restored disk would be taken for the one that the restore has lost.
        """
        with self._state.open_transaction():
            decision_count = self._state.get_settings().decision_count
            if decision_count > self._read_checkpoint().decision_count:
                self._advance_checkpoint(decision_count=decision_count)

    def record_confirmed_decisions(self, stored: Checkpoint) -> None:
        """Note that the exchange has `stored`, which this disk has sent."""
        if self._state.get_document(ConfirmedDecisions) != ConfirmedDecisions(
            stored.decision_count
        ):
            self._state.put_document(ConfirmedDecisions(stored.decision_count))

    def merge_remote_checkpoint(self, other: Checkpoint) -> None:
        """Validate the exchange's untrusted checkpoint, and merge it."""
        if any(len(entry.divergences) != len(ORDERS) for entry in other.spending):
            raise LatticeError(
                ErrorCode.INVALID_REQUEST, f"a checkpoint entry must have {len(ORDERS)} divergences"
            )
        # The node counts on from an adopted value, and the exchange returns those counts too.
        max_value = max(MAX_ADOPTED_VALUE, self._read_checkpoint().largest_value)
        if other.largest_value > max_value:
            raise LatticeError(
                ErrorCode.INVALID_REQUEST, f"a checkpoint's values must be at most {max_value}"
            )
        with self._state.open_transaction():
            spending = decode_checkpoint(self._state, other).checkpoint.spending
            batch_ids = self.list_used_batch_ids().union(x.batch_id for x in spending)
            if len(batch_ids) >= MAX_CHECKPOINT_BATCH_COUNT:
                raise LatticeError(
                    ErrorCode.INVALID_REQUEST,
                    f"a merged checkpoint must have under {MAX_CHECKPOINT_BATCH_COUNT} batches",
                )
            self.merge_checkpoint(other, self._get_unreported_ids())

    def merge_checkpoint(
        self, other: Checkpoint, unreported_ids: frozenset[int] = frozenset()
    ) -> None:
        """Adopt whatever `other` holds and this disk has lost.

        Args:
            unreported_ids: The charged batches that this disk never showed to `other`'s holder.
        """
        with self._state.open_transaction():
            local = self._read_checkpoint()
            other, complete_ids, lost_commits = decode_checkpoint(self._state, other)
            spending = merge_spending(local.spending, other.spending)
            merged = Checkpoint(
                counter=local.counter,
                manifest_sequence=max(local.manifest_sequence, other.manifest_sequence),
                spending=spending,
                answered_round_count=max(local.answered_round_count, other.answered_round_count),
                decision_count=max(local.decision_count, other.decision_count),
                paid_segment_ids=local.paid_segment_ids,
            )
            shared_ids = self.list_charged_batch_ids() - unreported_ids
            # An ID without a random part may name another batch in the history of `other`.
            own_ids = {key for key in self.list_used_batch_ids() if key >= BATCH_ID_RANDOM_RANGE}
            own_ids |= shared_ids
            lost_entries = [entry for entry in other.spending if entry.batch_id not in own_ids]
            is_current = other == local or (merged == local and other.counter < local.counter)
            if is_current and not (lost_entries or lost_commits):
                return
            _logger.warning("the disk is behind checkpoint counter=%d", other.counter)
            # Once a history lacks an answer, no later checkpoint can claim that it is included.
            paid_ids = tuple(
                x for x in local.paid_segment_ids or () if x in (other.paid_segment_ids or ())
            )
            counter = max(local.counter, other.counter) + 1
            self._state.put_document(
                replace(merged, counter=counter, paid_segment_ids=paid_ids or UNSET)
            )
            name_exports(self._state, lost_commits)
            close_open_batch(self._state)  # The lost history may have completed its size test.
            new_entries = set(spending) - set(local.spending)
            self._reopen_selections({x.batch_id for x in new_entries if x.purpose == "sketch"})
            self._adopt_later_lost_spending(new_entries, own_ids)
            if lost_entries:
                self._record_lost_spending(lost_entries, shared_ids, complete_ids)
            self.mark_batches_released(own_ids & {entry.batch_id for entry in new_entries})
            # The lost history may have used what this disk still shows as paid for and unused.
            close_sessions(self._state)
            self._state.delete_document(CountedRows, "")
            discard_threshold_noise(self._state)
            if lost_count := _count_lost_pilot_releases(local.spending, spending):
                record_pilot_tests(self._state, lost_count)
            if other.answered_round_count > local.answered_round_count:
                batch_ids = list_training_batches(
                    self._state, self._state.list_segments("verified")
                )
                source_ids = list_source_batch_ids(self._state)
                stop_index = get_committed_stop_index(self._state)
                record_lost_sessions(self._state, batch_ids, source_ids, stop_index)
            self._discard_enrollment(local.spending, spending, paid_ids)
            if other.decision_count > local.decision_count:
                self.pause_for_lost_decisions(other.decision_count)

    def pause_for_lost_decisions(self, decision_count: int) -> None:
        """Pause the node, whose disk lacks some of the clinic's `decision_count` decisions."""
        _logger.warning("paused: %s", RESTORE_PAUSE_REASON)
        with self._state.edit_settings() as settings:
            settings.decision_count = max(settings.decision_count, decision_count)
            settings.policy = replace(settings.policy, paused=True)
            settings.pause_reason, settings.has_unreported_pause = RESTORE_PAUSE_REASON, True
            # The rows of a repeated erasure are counted a second time.
            for segment in self._state.list_segments(*LIVE_STATES):
                segment.are_erasures_paid, segment.threshold_noise = False, ()
                self._state.put_document(segment, segment.sequence_number)

    def inherit_lost_spending(self, batch_id: int) -> None:
        """Raise the spending of `batch_id` to that of the batches that a restore has lost."""
        with self._state.open_transaction():
            if (lost := self._state.get_document(LostSpending)) is not None:
                inherited = _assign_batch(lost.spending, batch_id)
                known_spending = self._read_checkpoint().spending
                released_ids = self.list_released_batch_ids()
                self._store_spending(merge_spending(known_spending, inherited))
                if not self._state.get_batch(batch_id).is_erased or batch_id not in released_ids:
                    lost.inheriting_ids |= {batch_id}
                lost.successor_ids |= {batch_id}
                self._state.put_document(lost)
                self._raise_buffered_costs(
                    [entry for entry in known_spending if entry.batch_id != batch_id]
                )

    def _reopen_selections(self, sketched_ids: set[int]) -> None:
        """Cancel a `commit` that may have given the slots of `sketched_ids` to other batches."""
        unread_ids = {
            batch.batch_id
            for batch in self._state.get_all(Batch)
            if batch.is_committed and batch.max_records_per_patient and not batch.buffered_delta
        }
        if unread_ids & sketched_ids and unread_ids - sketched_ids:
            self._cancel_queued_commit(sorted(unread_ids), _OUTDATED_SELECTION_PROBLEM)

    def _cancel_queued_commit(self, batch_ids: list[int], problem: str) -> None:
        cancel_commit(self._state, batch_ids, problem)
        with self._state.edit_settings() as settings:
            settings.is_enrollment_requested = False

    def _discard_enrollment(
        self,
        local: tuple[Spending, ...],
        merged: tuple[Spending, ...],
        paid_segment_ids: Collection[str],
    ) -> None:
        """Abandon the pending enrollment, which the lost history may have answered."""
        pending_ids: set[int] = set()
        if any(entry.purpose == "sketch" for entry in set(merged) - set(local)):
            for segment in self._state.list_segments(*PENDING_STATES):
                pending_ids.update(segment.scope.source_batch_ids)
        abandon_enrollment(self._state)
        known_spending = [entry for entry in local if entry.batch_id not in pending_ids]
        self._raise_buffered_costs(known_spending, paid_segment_ids)

    def _raise_buffered_costs(
        self, known_spending: Iterable[Spending], paid_segment_ids: Collection[str] = ()
    ) -> None:
        """Assume that any sketch beyond `known_spending` has read the buffered records."""
        budget = self.get_budget()
        known_budget = PrivacyBudget(budget.ceiling_epsilon, tuple(known_spending))
        raised_ids = set()
        for batch in self._state.get_all(Batch):
            spent = budget.get_spending(batch.batch_id, "sketch")
            known = known_budget.get_spending(batch.batch_id, "sketch")
            if spent != known:
                lost_count = max(1, spent.release_count - known.release_count)
                batch.buffered_cost = tuple(map(max, batch.buffered_cost, spent.divergences))
                batch.buffered_delta += lost_count * (COUNT_DELTA + ANSWER_DELTA)
                self._state.put_document(batch, batch.batch_id)
                raised_ids.add(batch.batch_id)
        for segment in self._state.list_segments(*LIVE_STATES):
            batch_ids = raised_ids.intersection(segment.scope.budget_batch_ids)
            if segment.paid_segment_id in paid_segment_ids:
                segment.answer_buffered_batch_ids |= batch_ids
            else:  # The adopted spending may be that of a history without this answer.
                segment.answer_buffered_batch_ids -= batch_ids
            self._state.put_document(segment, segment.sequence_number)

    def _record_lost_spending(
        self, lost_entries: list[Spending], shared_ids: set[int], complete_ids: set[int]
    ) -> None:
        """Keep the largest spending of the lost batches, whose records may return in any batch."""
        lost, batches = self._get_lost_spending(), self._state.get_all(Batch)
        lost.spending = merge_spending(lost.spending, _assign_batch(lost_entries, batch_id=1))
        lost_ids = {entry.batch_id for entry in lost_entries}
        self._state.put_document(lost)
        if lost_ids & self._list_stored_ids():  # A backup with the other batch must see a lost ID.
            entries = _assign_batch(lost.spending, generate_batch_id(0))
            self._store_spending(merge_spending(self._read_checkpoint().spending, entries))
        listed_ids = combine_segments(self._state.list_segments(*LIVE_STATES)).unit_counts
        for batch in batches:
            is_released = batch.batch_id in shared_ids and batch.batch_id not in lost.inheriting_ids
            if is_released and batch.batch_id in complete_ids:
                continue
            # Its plan assumed a whole budget, and its size is unreleased.
            if batch.is_committed and batch.batch_id not in listed_ids:
                self._cancel_queued_commit([batch.batch_id], _CANCELLED_COMMIT_PROBLEM)
            self.inherit_lost_spending(batch.batch_id)
            if is_released:  # The lost batch may be this one, with more exports or merged.
                self.mark_batches_released({batch.batch_id})
        self._state.put_document(UnreportedBatches(self._get_unreported_ids() - lost_ids))

    def _adopt_later_lost_spending(self, new_entries: set[Spending], shared_ids: set[int]) -> None:
        """Inherit what a backup that holds the lost batches has spent on them since."""
        lost, spending = self._get_lost_spending(), self._read_checkpoint().spending
        lost_ids = self._list_lost_ids() & shared_ids
        later = _assign_batch((x for x in new_entries if x.batch_id in lost_ids), batch_id=1)
        if merge_spending(lost.spending, later) == lost.spending:
            return
        lost.spending = merge_spending(lost.spending, later)
        self._state.put_document(lost)
        inherited = [x for key in lost.successor_ids for x in _assign_batch(lost.spending, key)]
        self._store_spending(merge_spending(spending, inherited))

    def _read_checkpoint(self) -> Checkpoint:
        """Return the stored checkpoint, whose entries have batch IDs and not checkpoint IDs."""
        return self._state.get_document(Checkpoint) or EMPTY_CHECKPOINT

    def _list_stored_ids(self) -> set[int]:
        return {batch.batch_id for batch in self._state.get_all(Batch)}

    def _list_lost_ids(self) -> set[int]:
        return self.list_charged_batch_ids() - self._list_stored_ids()

    def _summarize_successors(self, spending: Iterable[Spending]) -> list[Spending]:
        successor_ids = self._get_lost_spending().successor_ids
        return _assign_batch((x for x in spending if x.batch_id in successor_ids), batch_id=1)

    def _get_lost_spending(self) -> LostSpending:
        return self._state.get_document(LostSpending) or LostSpending(())

    def _get_unreported_ids(self) -> frozenset[int]:
        return (self._state.get_document(UnreportedBatches) or UnreportedBatches()).batch_ids

    def _store_spending(self, spending: tuple[Spending, ...]) -> None:
        if new_ids := {entry.batch_id for entry in spending} - self.list_charged_batch_ids():
            self._state.put_document(UnreportedBatches(self._get_unreported_ids() | new_ids))
        # A backup that holds a lost batch must see what its records have spent in another one.
        if successors := merge_spending((), self._summarize_successors(spending)):
            repeated = [x for key in self._list_lost_ids() for x in _assign_batch(successors, key)]
            spending = merge_spending(spending, repeated)
        self._advance_checkpoint(spending=spending)

    def _advance_checkpoint(self, **changes: object) -> None:
        previous = self._read_checkpoint()
        self._state.put_document(replace(previous, counter=previous.counter + 1, **changes))


def _count_lost_pilot_releases(local: Iterable[Spending], merged: Iterable[Spending]) -> int:
    """Return the most releases that only `merged` has charged to one batch's pilot budget."""
    counts = {x.batch_id: x.release_count for x in local if x.purpose == "pilot"}
    entries = (x for x in merged if x.purpose == "pilot" and x.batch_id in counts)
    return max((x.release_count - counts[x.batch_id] for x in entries), default=0)


def _assign_batch(spending: Iterable[Spending], batch_id: int) -> list[Spending]:
    return [replace(entry, batch_id=batch_id) for entry in spending]
