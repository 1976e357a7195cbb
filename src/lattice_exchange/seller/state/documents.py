"""What a node stores in its database. None of it is a record or derived from a single record."""

from typing import Literal

import msgspec

from lattice_exchange.privacy.accounting import DEFAULT_EPSILON, Curve
from lattice_exchange.protocol.seller_messages import (
    OpenTraining,
    Policy,
    Spending,
    Statement,
    TrainingPurpose,
)

# offered: the manifest is paid for. challenged: its seed is stored and its answer is paid for.
CommitmentState = Literal["offered", "challenged", "listed", "replaced", "retired", "rejected"]
PENDING_STATES: tuple[CommitmentState, ...] = ("offered", "challenged")


class Settings(msgspec.Struct):
    """The clinic's decisions, and the node's progress in carrying them out.

    Attributes:
        fingerprint_key: The secret key of record and patient fingerprints.
        erasure_count: Increases with each erasure, which invalidates a commitment in progress.
        decision_count: Increases with each erasure, retirement and change of policy or ceiling.
        pause_reason: Why the node paused itself.
        enrollment_problem: Why the last enrollment did not lead to a listing.
    """

    fingerprint_key: bytes
    policy: Policy = Policy()
    ceiling_epsilon: float = DEFAULT_EPSILON
    schema_hash: str | None = None
    erasure_count: int = 0
    decision_count: int = 0
    pause_reason: str | None = None
    is_enrollment_requested: bool = False
    is_statement_requested: bool = False
    enrollment_problem: str | None = None


class Batch(msgspec.Struct):
    """One ingested file: rows `start_index` to `stop_index` of the record store.

    Attributes:
        record_count: The number of rows that were neither dropped nor erased.
        max_records_per_patient: None if the file had no patient column.
        is_withdrawn: Whether the clinic erased the batch as a whole. Commitments cover every other
            batch, even an empty one, because leaving it out would disclose that it is empty.
    """

    batch_id: int
    source: str
    start_index: int
    stop_index: int
    record_count: int
    max_records_per_patient: int | None
    is_withdrawn: bool = False

    @property
    def records_per_unit(self) -> int:
        """The largest number of records that one privacy unit can have."""
        return self.max_records_per_patient or 1


class Commitment(msgspec.Struct):
    """One manifest and what became of it.

    Attributes:
        sequence_number: Increases with each manifest, and names the commitment's directory.
        unit_counts: The noisy number of privacy units of each committed batch, by `batch_id`.
        moment_rho: The per-record cost of the sketch's sums and second moments.
        commitment_ids: The ID that the enrollment produced, then one more for each reissue.
        pending_request: What the exchange has yet to acknowledge.
    """

    sequence_number: int
    manifest_hash: str
    class_ids: tuple[int, ...]
    unit_counts: dict[int, int]
    moment_rho: float
    state: CommitmentState = "offered"
    seed: bytes | None = None
    commitment_ids: tuple[str, ...] = ()
    pending_request: Literal["reissue", "retire"] | None = None

    @property
    def commitment_id(self) -> str | None:
        """The latest ID, or None before the enrollment was answered."""
        return self.commitment_ids[-1] if self.commitment_ids else None


class TrainingSession(msgspec.Struct):
    """A pilot or training job. It is kept after closing, so that it cannot be reopened.

    Attributes:
        batch_ids: The batches that pay for it and are trained on.
        unit_count: Their noisy number of privacy units.
        latest_update: The answer to round `next_round_index - 1`.
        cost_shares: The share of the session's cost that each batch pays; empty for all of it.
            A row's weight is the square root of its batch's share.
        mean_row_weight: The mean of those weights over the noisy units.
    """

    request: OpenTraining
    batch_ids: tuple[int, ...]
    class_ids: tuple[int, ...]
    unit_count: int
    rho: float
    next_round_index: int = 0
    latest_update: bytes = b""
    is_closed: bool = False
    cost_shares: tuple[float, ...] = ()
    mean_row_weight: float = 1.0


class Reservation(msgspec.Struct):
    """The cost of a session that has not started, which other sessions cannot use.

    Attributes:
        expires_at: The Unix time at which the session is closed, unless it has started.
        cost_shares: See `TrainingSession`.
    """

    pilot_id: str
    batch_ids: tuple[int, ...]
    purpose: TrainingPurpose
    cost: Curve
    expires_at: float
    cost_shares: tuple[float, ...] = ()

    def compute_batch_costs(self) -> dict[int, Curve]:
        """Return what each batch pays."""
        shares = self.cost_shares or [1.0] * len(self.batch_ids)
        return {
            batch_id: tuple(share * divergence for divergence in self.cost)
            for batch_id, share in zip(self.batch_ids, shares, strict=True)
        }


class LostSpending(msgspec.Struct):
    """For each purpose, the most that was spent on a batch that a restore has lost."""

    spending: tuple[Spending, ...]


class StoredStatement(msgspec.Struct):
    """The latest statement and the Unix time of its arrival."""

    statement: Statement
    time: float


class SentMessage(msgspec.Struct):
    """One entry of the log of everything that left the node.

    Attributes:
        time: Unix seconds, just before sending.
        sha256: The digest of the encoded message.
        fields: The message, with each binary field replaced by its size and digest.
    """

    time: float
    gateway_url: str
    message_type: str
    byte_count: int
    sha256: str
    fields: dict[str, object]
