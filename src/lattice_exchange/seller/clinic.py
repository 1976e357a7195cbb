"""What a clinic's staff can see and decide. Changes take effect whether or not the node runs."""

import time
from collections.abc import Callable
from contextlib import closing
from pathlib import Path

import msgspec

from lattice_exchange.privacy.budget import MAX_CEILING_EPSILON, MIN_CEILING_EPSILON
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.gateway.seller_messages import Policy
from lattice_exchange.seller.config import SellerConfig
from lattice_exchange.seller.records import commit_plan
from lattice_exchange.seller.records.commit_plan import ClassStatus, CommitPlan
from lattice_exchange.seller.records.record_store import RecordStore, load_schema
from lattice_exchange.seller.records.recovery import recover_store
from lattice_exchange.seller.state import reserves, segments
from lattice_exchange.seller.state.accountant import Accountant
from lattice_exchange.seller.state.checkpoint_file import CheckpointFile
from lattice_exchange.seller.state.connection import read_connection_status
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import (
    Batch,
    ConfirmedDecisions,
    Export,
    MixtureRelease,
    Segment,
    Settings,
    StoredStatement,
)
from lattice_exchange.seller.state.locks import is_node_running
from lattice_exchange.seller.state.sessions import close_sessions

_POLL_SECONDS = 0.1
_OPERATOR_PAUSE_REASON = "the operator has paused the clinic, which `resume` does not undo"


class NodeStatus(msgspec.Struct, frozen=True):
    """A node's listing and policy. `approved_buyer_ids=None` approves every buyer.

    Attributes:
        has_pending_request: The exchange has not yet acknowledged a change of the listing.
        is_erasure_pending: Nor an erasure, which a restore of the whole machine would undo.
        record_count: The sum of the next three counts, which `classes` gives for each class.
        keeps_reserve: Whether each new batch reserves budget for a change of encoder.
        pause_reason: Why it is paused, unless only the clinic has paused it.
    """

    seller_id: str
    is_running: bool
    connected_gateway_url: str | None
    connection_problem: str | None
    commitment_id: str | None
    is_enrolling: bool
    enrollment_problem: str | None
    has_pending_request: bool
    is_erasure_pending: bool
    segment_count: int
    record_count: int
    listed_count: int
    buffered_count: int
    left_out_count: int
    training_only_count: int
    listed_classes: list[str]
    unlisted_classes: list[str]
    paused: bool
    pause_reason: str | None
    approved_buyer_ids: tuple[str, ...] | None
    approved_purposes: tuple[str, ...]
    min_price_cents: int
    ceiling_epsilon: float
    keeps_reserve: bool
    schema_version: int | None
    classes: list[ClassStatus]


class BatchBudget(msgspec.Struct, frozen=True):
    """One export's spent epsilon, and the rho that it has left for each purpose.

    Attributes:
        batch_id: Its `export_id`.
        budget_id: The ID of its batch, whose exports share these amounts.
        reserve_rho: What only a change of schema can use.
        spent_mixture_rho: What its mixtures have taken from the pilot budget.
    """

    batch_id: int
    budget_id: int
    source: str
    record_count: int
    privacy_unit: str
    is_listed: bool
    spent_epsilon: float
    sketch_rho: float
    pilot_rho: float
    training_rho: float
    reserve_rho: float
    spent_mixture_rho: float


class Clinic:
    """A handle on a node's data directory."""

    def __init__(self, config: SellerConfig) -> None:
        self.config = config
        self.state = SellerState(Path(config.data_directory))
        self._checkpoint_file = CheckpointFile(config, self.state)
        self._checkpoint_file.synchronize_state()
        recover_store(self.state)

    def close(self) -> None:
        """Record the clinic's decisions in `checkpoint_file`, and close the database."""
        with closing(self.state):
            self._checkpoint_file.synchronize_state()

    def get_status(self) -> NodeStatus:
        """Return the node's listing and policy."""
        connection = read_connection_status(self.state.directory)
        with self.state.open_transaction():
            settings, batches = self.state.get_settings(), self.state.get_all(Batch)
            classes, problem = [], settings.enrollment_problem
            try:
                classes = commit_plan.list_class_statuses(self._open_store()) if batches else []
            except (LatticeError, FileNotFoundError) as error:
                if isinstance(error, LatticeError) and error.code is not ErrorCode.AUDIT_FAILED:
                    raise
                problem = f"a segment's files are damaged, so its records are not counted: {error}"
            return NodeStatus(
                seller_id=self.config.seller_id,
                is_running=is_node_running(self.state.directory),
                connected_gateway_url=connection.gateway_url,
                connection_problem=connection.problem or settings.renewal_problem,
                commitment_id=segments.find_quotable_id(self.state),
                is_enrolling=segments.is_enrolling(self.state),
                enrollment_problem=problem,
                has_pending_request=segments.is_publication_pending(self.state),
                is_erasure_pending=settings.is_erasure_pending,
                segment_count=len(segments.list_offered_references(self.state)),
                record_count=sum(batch.record_count for batch in batches),
                listed_count=sum(entry.listed_count for entry in classes),
                buffered_count=sum(entry.buffered_count for entry in classes),
                left_out_count=sum(entry.left_out_count for entry in classes),
                training_only_count=sum(entry.training_only_count for entry in classes),
                listed_classes=[entry.class_name for entry in classes if entry.listed_count],
                unlisted_classes=[entry.class_name for entry in classes if not entry.listed_count],
                paused=settings.policy.paused or connection.is_paused,
                pause_reason=settings.pause_reason
                or (_OPERATOR_PAUSE_REASON if connection.is_paused else None),
                approved_buyer_ids=settings.policy.approved_buyer_ids,
                approved_purposes=settings.policy.approved_purposes,
                min_price_cents=settings.policy.min_price_cents,
                ceiling_epsilon=settings.ceiling_epsilon,
                keeps_reserve=settings.allocation.reserve > 0,
                schema_version=load_schema(self.state).version if settings.schema_hash else None,
                classes=classes,
            )

    def list_budgets(self) -> list[BatchBudget]:
        """Return the privacy budget of each export."""
        accountant, is_offered = Accountant(self.state), self.state.get_listing().is_offered
        listed_ids = segments.combine_segments(self.state.list_segments("verified")).unit_counts
        spent_budget, budget = accountant.get_budget(), accountant.get_unreserved_budget()
        mixtures = self.state.get_all(MixtureRelease)
        with self.state.open_transaction():
            batches, exports = self.state.get_all(Batch), self.state.get_all(Export)
        budgets = {
            batch.batch_id: BatchBudget(
                batch_id=batch.batch_id,
                budget_id=batch.batch_id,
                source="",
                record_count=0,
                privacy_unit="patient" if batch.max_records_per_patient else "record",
                is_listed=is_offered and batch.batch_id in listed_ids,
                spent_epsilon=spent_budget.compute_spent_epsilon(batch.batch_id),
                sketch_rho=budget.compute_remaining_rho(batch.batch_id, "sketch"),
                pilot_rho=budget.compute_remaining_rho(batch.batch_id, "pilot"),
                training_rho=budget.compute_remaining_rho(batch.batch_id, "training"),
                reserve_rho=budget.compute_reserve_rho(batch.batch_id),
                spent_mixture_rho=sum((x.get_batch_rho(batch.batch_id) for x in mixtures), 0.0),
            )
            for batch in batches
        }
        return [
            msgspec.structs.replace(
                budgets[export.batch_id],
                batch_id=export.export_id,
                source=export.source,
                record_count=export.record_count,
                is_listed=budgets[export.batch_id].is_listed and not export.is_erased,
            )
            for export in exports
        ]

    def acknowledge_restore(self) -> bool:
        """Return whether a restore has paused the node since the last call."""
        if not self.state.get_settings().has_unreported_pause:
            return False
        with self.state.edit_settings() as settings:
            settings.has_unreported_pause = False
        return settings.pause_reason is not None

    def update_policy(self, **changes: object) -> None:
        """Replace the named fields of the `Policy`."""
        with self.state.edit_settings() as settings:
            try:
                fields = msgspec.structs.asdict(settings.policy) | changes
                settings.policy = msgspec.convert(fields, Policy)
            except msgspec.ValidationError as error:
                raise LatticeError(ErrorCode.INVALID_REQUEST, str(error)) from None
            settings.decision_count += 1
            settings.is_policy_pending |= changes.keys() != {"paused"}
            if not settings.policy.paused:
                settings.pause_reason = None

    def set_ceiling(self, epsilon: float) -> None:
        """Set the lifetime ceiling of every batch. What is already spent stays spent."""
        if not MIN_CEILING_EPSILON <= epsilon <= MAX_CEILING_EPSILON:
            raise LatticeError(
                ErrorCode.INVALID_REQUEST,
                f"epsilon must be in [{MIN_CEILING_EPSILON:g}, {MAX_CEILING_EPSILON:g}], "
                f"got {epsilon}",
            )
        with self.state.open_transaction():
            if epsilon < self.state.get_settings().ceiling_epsilon:
                # What they have yet to release was admitted under the old ceiling.
                close_sessions(self.state)
                segments.abandon_enrollment(self.state, includes_paid_answer=True)
            accepted_count = len(self._list_queued_omissions())
            with self.state.edit_settings() as settings:
                settings.ceiling_epsilon = epsilon
                settings.decision_count += 1
            for batch in self.state.get_all(Batch):
                if not batch.is_committed:  # Its size omits the patients who are over the ceiling.
                    batch.noisy_size = None
                    self.state.put_document(batch, batch.batch_id)
            if len(omissions := self._list_queued_omissions()) > accepted_count:
                with self.state.edit_settings() as settings:
                    settings.is_enrollment_requested = False
                    settings.enrollment_problem = (
                        f"the new ceiling has cancelled the queued `commit`: {'; '.join(omissions)}"
                    )

    def set_reserve(self, *, is_kept: bool) -> None:
        """Give up the reserve for a change of encoder, or keep it again for unused batches."""
        with self.state.open_transaction():
            (reserves.keep_later_reserves if is_kept else reserves.give_up_reserves)(self.state)
            with self.state.edit_settings() as settings:
                settings.decision_count += 1

    def plan_commit(self) -> CommitPlan:
        """Return what `request_commit` would list, buffer, leave out and cost."""
        if not any(batch.record_count for batch in self.state.get_all(Batch)):
            raise LatticeError(ErrorCode.EMPTY_DATASET, "the node has no records")
        return commit_plan.plan_commit(self._open_store())

    def request_commit(self) -> None:
        """Have the node list its segments, and sketch the buffered records if they are enough."""
        commit_plan.request_commit(self._open_store())

    def request_initial_listing(self) -> bool:
        """Request a listing if `initial_data_file` is yet to be added, and return whether it is."""
        with self.state.open_transaction():
            has_initial_file = self.config.initial_data_file is not None
            is_due = has_initial_file and not segments.has_held_records(self.state)
            if is_due:
                segments.request_listing(self.state, starts_enrollment=True)
        return is_due

    def request_reissue(self) -> None:
        """Have the listed commitment get a new ID, which invalidates its open quotes."""
        with self.state.edit_listing() as listing:
            if not listing.is_offered or listing.published.commitment_id is None:
                raise LatticeError(ErrorCode.NOT_FOUND, "the node has no listed commitment")
            listing.reissued_id = listing.published.commitment_id

    def retire_listing(self) -> None:
        """Withdraw from the market, keeping the records, the segments and the spent budget."""
        with self.state.open_transaction():
            segments.withdraw_listing(self.state, is_retirement=True)
            with self.state.edit_settings() as settings:
                settings.decision_count += 1

    def wait_for_listing(
        self, timeout_seconds: float, *, includes_enrollment: bool = True
    ) -> NodeStatus:
        """Return the status once a running node has carried out what was asked of it.

        Raises:
            LatticeError: It is still working after `timeout_seconds`. It keeps trying.
        """

        def is_finished() -> bool:
            with self.state.open_transaction():
                settings = self.state.get_settings()
                if settings.pause_reason is not None and self.state.get_listing().is_offered:
                    return True  # The node publishes nothing before `resume`.
                if segments.is_publication_deferred(self.state):
                    return True
                is_enrolling = includes_enrollment and segments.is_enrolling(self.state)
                return not segments.is_publication_pending(self.state) and (
                    settings.policy.paused or not is_enrolling
                )

        if not self._wait_for_node(is_finished, timeout_seconds):
            raise LatticeError(
                ErrorCode.OUTCOME_UNKNOWN,
                f"the node has not finished after {timeout_seconds:g} s and keeps trying; "
                "see its log and `lattice seller status`",
            )
        return self.get_status()

    def has_enrolled(self) -> bool:
        """Return whether the node has ever offered a segment, which any payment requires."""
        return bool(self.state.get_all(Segment))

    def wait_for_policy(self, timeout_seconds: float) -> bool:
        """Wait while the node is connected, and return whether the exchange has its approvals."""
        return self._wait_while_connected(lambda x: x.is_policy_pending, timeout_seconds)

    def wait_for_erasure(self, timeout_seconds: float) -> bool:
        """Wait while the node is connected, and return whether the exchange has every erasure."""
        return self._wait_while_connected(lambda x: x.is_erasure_pending, timeout_seconds)

    def is_decision_stored(self) -> bool:
        """Return whether the exchange has the latest decision, so that a restore is noticed."""
        stored = self.state.get_document(ConfirmedDecisions) or ConfirmedDecisions()
        return stored.decision_count >= self.state.get_settings().decision_count

    def wait_for_stored_decision(self, timeout_seconds: float) -> bool:
        """Wait while the node is connected, and return `is_decision_stored`."""
        return self._wait_while_connected(lambda _: not self.is_decision_stored(), timeout_seconds)

    def fetch_statement(self, timeout_seconds: float) -> StoredStatement:
        """Return a new statement, or the latest stored one if the node cannot fetch it in time."""
        with self.state.edit_settings() as settings:
            settings.is_statement_requested = True
        self._wait_for_node(
            lambda: not self.state.get_settings().is_statement_requested, timeout_seconds
        )
        stored = self.state.get_document(StoredStatement)
        if stored is None:
            raise LatticeError(
                ErrorCode.UNAVAILABLE, "a first statement needs a running, connected node"
            )
        return stored

    def _list_queued_omissions(self) -> list[str]:
        if not (self.state.get_settings().is_enrollment_requested and self.state.get_all(Batch)):
            return []
        return commit_plan.plan_commit(self._open_store(), includes_uncommitted=False).omissions

    def _open_store(self) -> RecordStore:
        return RecordStore(self.state, load_schema(self.state))

    def _wait_while_connected(
        self, is_pending: Callable[[Settings], bool], timeout_seconds: float
    ) -> bool:
        def is_finished() -> bool:
            is_connected = read_connection_status(self.state.directory).gateway_url is not None
            return not (is_connected and is_pending(self.state.get_settings()))

        self._wait_for_node(is_finished, timeout_seconds)
        return not is_pending(self.state.get_settings())

    def _wait_for_node(self, is_finished: Callable[[], bool], timeout_seconds: float) -> bool:
        """Wait for the node, if one is running. Return False on a timeout."""
        deadline = time.monotonic() + timeout_seconds
        while is_node_running(self.state.directory) and not is_finished():
            if time.monotonic() > deadline:
                return False
            time.sleep(_POLL_SECONDS)
        return True
