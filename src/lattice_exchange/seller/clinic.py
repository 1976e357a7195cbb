"""What a clinic's staff can see and decide. Changes take effect whether or not the node runs."""

import time
from collections.abc import Callable
from contextlib import closing
from pathlib import Path

import msgspec

from lattice_exchange.privacy.budget import MAX_CEILING_EPSILON, MIN_CEILING_EPSILON
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.seller_messages import Policy
from lattice_exchange.seller.config import SellerConfig
from lattice_exchange.seller.state import commitments
from lattice_exchange.seller.state.accountant import Accountant
from lattice_exchange.seller.state.checkpoint_file import CheckpointFile
from lattice_exchange.seller.state.connection import read_connection_status
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import (
    PENDING_STATES,
    Batch,
    Commitment,
    StoredStatement,
)
from lattice_exchange.seller.state.locks import is_node_running

_POLL_SECONDS = 0.1


class NodeStatus(msgspec.Struct, frozen=True):
    """A node's listing and policy. `approved_buyer_ids=None` approves every buyer.

    Attributes:
        has_pending_request: The exchange has not yet acknowledged a reissue or a retirement.
        pause_reason: Why the node paused itself, if it did.
    """

    seller_id: str
    is_running: bool
    connected_gateway_url: str | None
    connection_problem: str | None
    commitment_id: str | None
    is_enrolling: bool
    enrollment_problem: str | None
    has_pending_request: bool
    record_count: int
    paused: bool
    pause_reason: str | None
    approved_buyer_ids: tuple[str, ...] | None
    approved_purposes: tuple[str, ...]
    ceiling_epsilon: float


class BatchBudget(msgspec.Struct, frozen=True):
    """One batch's spent epsilon, and the rho that it has left for each purpose."""

    batch_id: int
    source: str
    record_count: int
    privacy_unit: str
    is_listed: bool
    spent_epsilon: float
    sketch_rho: float
    pilot_rho: float
    training_rho: float


class Clinic:
    """A handle on a node's data directory."""

    def __init__(self, config: SellerConfig) -> None:
        self.config = config
        self.state = SellerState(Path(config.data_directory))
        self._checkpoint_file = CheckpointFile(config, self.state)
        self._checkpoint_file.synchronize_state()

    def close(self) -> None:
        """Record the clinic's decisions in `checkpoint_file`, and close the database."""
        with closing(self.state):
            self._checkpoint_file.synchronize_state()

    def get_status(self) -> NodeStatus:
        """Return the node's listing and policy."""
        connection = read_connection_status(self.state.directory)
        with self.state.open_transaction():
            settings, listed = self.state.get_settings(), self.state.find_commitment("listed")
            is_pending = self.state.find_commitment(*PENDING_STATES) is not None
            return NodeStatus(
                seller_id=self.config.seller_id,
                is_running=is_node_running(self.state.directory),
                connected_gateway_url=connection.gateway_url,
                connection_problem=connection.problem,
                commitment_id=listed.commitment_id if listed else None,
                is_enrolling=settings.is_enrollment_requested or is_pending,
                enrollment_problem=settings.enrollment_problem,
                has_pending_request=any(
                    commitment.pending_request for commitment in self.state.get_all(Commitment)
                ),
                record_count=sum(batch.record_count for batch in self.state.get_all(Batch)),
                paused=settings.policy.paused,
                pause_reason=settings.pause_reason,
                approved_buyer_ids=settings.policy.approved_buyer_ids,
                approved_purposes=settings.policy.approved_purposes,
                ceiling_epsilon=settings.ceiling_epsilon,
            )

    def list_budgets(self) -> list[BatchBudget]:
        """Return the privacy budget of each batch."""
        accountant, listed = Accountant(self.state), self.state.find_commitment("listed")
        spent_budget, budget = accountant.get_budget(), accountant.get_unreserved_budget()
        return [
            BatchBudget(
                batch_id=batch.batch_id,
                source=batch.source,
                record_count=batch.record_count,
                privacy_unit="patient" if batch.max_records_per_patient else "record",
                is_listed=listed is not None and batch.batch_id in listed.unit_counts,
                spent_epsilon=spent_budget.compute_spent_epsilon(batch.batch_id),
                sketch_rho=budget.compute_remaining_rho(batch.batch_id, "sketch"),
                pilot_rho=budget.compute_remaining_rho(batch.batch_id, "pilot"),
                training_rho=budget.compute_remaining_rho(batch.batch_id, "training"),
            )
            for batch in self.state.get_all(Batch)
        ]

    def update_policy(self, **changes: object) -> None:
        """Replace the named fields of the `Policy`."""
        with self.state.edit_settings() as settings:
            try:
                fields = msgspec.structs.asdict(settings.policy) | changes
                settings.policy = msgspec.convert(fields, Policy)
            except msgspec.ValidationError as error:
                raise LatticeError(ErrorCode.INVALID_REQUEST, str(error)) from None
            settings.decision_count += 1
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
                commitments.close_sessions(self.state)
                commitments.abandon_enrollment(self.state)
            with self.state.edit_settings() as settings:
                settings.ceiling_epsilon = epsilon
                settings.decision_count += 1

    def request_enrollment(self) -> None:
        """Have the node commit to its records and release a new sketch, which costs privacy."""
        with self.state.edit_settings() as settings:
            if not any(batch.record_count for batch in self.state.get_all(Batch)):
                raise LatticeError(ErrorCode.EMPTY_DATASET, "the node has no records")
            settings.is_enrollment_requested = True

    def request_reissue(self) -> None:
        """Have the listed commitment get a new ID, which invalidates its open quotes."""
        with self.state.open_transaction():
            commitment = self.state.find_commitment("listed")
            if commitment is None:
                raise LatticeError(ErrorCode.NOT_FOUND, "the node has no listed commitment")
            commitment.pending_request = "reissue"
            self.state.put_document(commitment, commitment.sequence_number)

    def retire_listing(self) -> None:
        """Withdraw from the market, keeping the records and the spent budget."""
        with self.state.edit_settings() as settings:
            settings.is_enrollment_requested, settings.enrollment_problem = False, None
            settings.decision_count += 1
            commitments.retire_all_commitments(self.state)

    def wait_for_listing(self, timeout_seconds: float) -> NodeStatus:
        """Return the status once a running node has carried out what was asked of it.

        Raises:
            LatticeError: It is still working after `timeout_seconds`. It keeps trying.
        """

        def is_finished() -> bool:
            status = self.get_status()
            return not (status.has_pending_request or (status.is_enrolling and not status.paused))

        if not self._wait_for_node(is_finished, timeout_seconds):
            raise LatticeError(
                ErrorCode.OUTCOME_UNKNOWN,
                f"the node has not finished after {timeout_seconds:g} s and keeps trying; "
                "see its log and `lattice seller status`",
            )
        return self.get_status()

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

    def _wait_for_node(self, is_finished: Callable[[], bool], timeout_seconds: float) -> bool:
        """Wait for the node, if one is running. Return False on a timeout."""
        deadline = time.monotonic() + timeout_seconds
        while is_node_running(self.state.directory) and not is_finished():
            if time.monotonic() > deadline:
                return False
            time.sleep(_POLL_SECONDS)
        return True
