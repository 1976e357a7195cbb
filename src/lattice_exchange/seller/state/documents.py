"""What a node stores in its database. None of it is the features or an ID of a record."""

import secrets
from typing import Literal

import msgspec

from lattice_exchange.privacy.accounting import DEFAULT_EPSILON, ZERO_CURVE, Curve
from lattice_exchange.privacy.allocation import DEFAULT_ALLOCATION, Allocation
from lattice_exchange.protocol.gateway.message_types import TrainingPurpose
from lattice_exchange.protocol.gateway.seller_messages import (
    ListingState,
    Policy,
    SegmentReference,
    Spending,
    Statement,
    StoredCounts,
)
from lattice_exchange.protocol.gateway.training_messages import OpenTraining, PilotCopy

# offered: the manifest is paid for. challenged: its seed is stored and its verdict is paid for.
# verified: the exchange has accepted its answer. ended: it can never be listed again.
SegmentState = Literal["offered", "challenged", "verified", "ended"]
PENDING_STATES: tuple[SegmentState, ...] = ("offered", "challenged")
LIVE_STATES: tuple[SegmentState, ...] = (*PENDING_STATES, "verified")
StoreStep = Literal["prove", "overwrite"]
BATCH_ID_RANDOM_RANGE = 10**9


class Settings(msgspec.Struct):
    """The clinic's decisions, and the node's progress in carrying them out.

    Attributes:
        fingerprint_key: The secret key of record and patient fingerprints.
        erasure_count: Increases with each `ChangeKind` other than "append" and "discard".
        decision_count: Increases with each erasure, correction, retirement and change of policy,
            ceiling or reserve.
        pause_reason: Why the node paused itself.
        enrollment_problem: Why the last enrollment did not lead to a listing.
        is_locked_out: The exchange has refused the last `commit` until the operator acts.
        has_unreported_pause: No command has shown `pause_reason` to the clinic yet.
        allocation: That of each new batch.
        renewal_problem: Why the latest renewal of the certificate failed.
        is_policy_pending: The exchange has not acknowledged the approvals in `policy`.
        reference_class_counts: See `Welcome`. Empty until the exchange has sent them.
        is_erasure_pending: The exchange has not acknowledged the latest erasure.
        prefixed_schema_hash: The schema whose hash names its row files, even if it is a first one.
        erased_batch_ids: The uncommitted exports that an erasure has deleted. It may be repeated.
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
    is_locked_out: bool = False
    has_unreported_pause: bool = False
    allocation: Allocation = DEFAULT_ALLOCATION
    is_policy_pending: bool = False
    reference_class_counts: tuple[int, ...] = ()
    is_erasure_pending: bool = False
    prefixed_schema_hash: str | None = None
    erased_batch_ids: frozenset[int] = frozenset()
    renewal_problem: str | None = None


class ConfirmedDecisions(msgspec.Struct):
    """The `decision_count` of the latest checkpoint that the exchange is known to have stored."""

    decision_count: int = 0


class StoreVersion(msgspec.Struct):
    """The commit record of the record store's files.

    Attributes:
        generation: Names the directory of the current `RecordIndex`.
        pending_step: What the next holder of the writer lock must do first.
    """

    generation: int = 0
    pending_step: StoreStep | None = None


class NoisySize(msgspec.Struct, frozen=True):
    """A batch's selected records, and the units that it pays for. Any count may be negative.

    Attributes:
        unit_size_histogram: See `draw_size_histogram`. Empty for a batch without patients.
        erased_batch_ids: The batches whose returning patients `unit_count` includes. They pay too.
        draw_count: Each count is the sum of this many noisy ones.
    """

    record_count: int
    unit_count: int
    unit_size_histogram: tuple[int, ...] = ()
    erased_batch_ids: frozenset[int] = frozenset()
    draw_count: int = 1


class SketchSelection(msgspec.Struct):
    """One bit for each row of a batch: whether sketches may read it. Without one, all may."""

    packed_mask: bytes


class Export(msgspec.Struct):
    """The new records of one added file: rows `start_index` to `stop_index` of the record store.

    Attributes:
        export_id: The `batch_id` that `add` prints, and that `erase` and `discard-batch` take.
        checkpoint_id: Names its batch in checkpoints while it is the batch's last committed export.
            It is replaced if an earlier export of the batch is removed.
        record_count: The number of these rows that were not erased.
        magnitude: A typical row's distance from zero, rounded to a power of the root of 2.
        mean_excess: See `record_export_scale`. Both are 0 if they were not measured.
        erasure_sequence_number: That of the latest manifest when the clinic erased it as a whole.
        is_withdrawn: It is erased, and no evidence that may have read it is on sale.
    """

    export_id: int
    batch_id: int
    checkpoint_id: int
    source: str
    start_index: int
    stop_index: int
    record_count: int
    magnitude: float = 0.0
    mean_excess: float = 0.0
    erasure_sequence_number: int | None = None
    is_withdrawn: bool = False

    @property
    def row_range(self) -> slice:
        """The export's rows in the record store."""
        return slice(self.start_index, self.stop_index)

    @property
    def is_erased(self) -> bool:
        """Whether the clinic erased it as a whole."""
        return self.erasure_sequence_number is not None


class SizeTestNoise(msgspec.Struct, frozen=True):
    """The secrets of `privacy.size_test`. `query` is for the next `commit` and its dry runs."""

    threshold: int
    query: int | None = None


class Batch(msgspec.Struct):
    """Consecutive exports that share a privacy budget: rows `start_index` to `stop_index`.

    Attributes:
        batch_id: The `checkpoint_id` of its first export.
        record_count: The number of these rows that were not erased.
        max_records_per_patient: The most that sketches read. None if it has no patients.
        is_erased: Whether the clinic erased all of its exports. Segments cover every other
            batch, even an empty one, because leaving it out would disclose that it is empty.
        is_withdrawn: It is erased, no live segment covers it, and it pays for no later record.
        is_committed: Whether the clinic has asked to list it, and `noisy_size` is paid for.
        is_buffered: A `commit` has paid for its size test, and found it too small.
        size_test_noise: Exists while the batch is open. Only the last batch can be.
        committed_stop_index: The end of its last export that any `commit` has covered, or 0.
        checkpoint_id: Its ID in checkpoints, if that is not `batch_id`. See `checkpoint_ids`.
        buffered_cost: What releases have cost a unit whose records are in no live segment.
        buffered_delta: The reserved delta that those releases have taken from one such record.
        is_selection_final: A sketch has read its `SketchSelection`, which outlives that segment.
        is_size_outdated: Records were erased or corrected since `noisy_size` was paid for, and
            before a segment has published it.
    """

    batch_id: int
    start_index: int
    stop_index: int
    record_count: int
    max_records_per_patient: int | None
    allocation: Allocation = DEFAULT_ALLOCATION
    is_erased: bool = False
    is_withdrawn: bool = False
    is_committed: bool = False
    is_buffered: bool = False
    size_test_noise: SizeTestNoise | None = None
    committed_stop_index: int = 0
    checkpoint_id: int | None = None
    noisy_size: NoisySize | None = None
    buffered_cost: Curve = ZERO_CURVE
    buffered_delta: float = 0.0
    is_selection_final: bool = False
    is_size_outdated: bool = False

    @property
    def is_open(self) -> bool:
        """Whether the next export may join it."""
        return self.size_test_noise is not None

    @property
    def row_range(self) -> slice:
        """The batch's rows in the record store."""
        return slice(self.start_index, self.stop_index)


def generate_batch_id(previous_id: int) -> int:
    """Return an ID that sorts after `previous_id`, and that no lost or discarded export had."""
    position = previous_id // BATCH_ID_RANDOM_RANGE + 1
    return position * BATCH_ID_RANDOM_RANGE + secrets.randbelow(BATCH_ID_RANDOM_RANGE)


class SketchScope(msgspec.Struct, frozen=True):
    """The buffered records that one enrollment reads, and its noise.

    Attributes:
        source_batch_ids: The batches that store them.
        budget_batch_ids: The batches that pay for them. A returning patient's is an earlier one.
    """

    rho: float
    source_batch_ids: tuple[int, ...]
    budget_batch_ids: tuple[int, ...]


class Segment(msgspec.Struct):
    """One manifest and what became of it.

    Attributes:
        sequence_number: Increases with each manifest, and names the segment's directory.
        unit_counts: The noisy number of units of each batch that no earlier live segment lists.
        segment_id: Set once the answer is stored.
        version_id: The ID of the version that the node holds.
        version_number: The number of updates since the enrollment.
        sent_version_number: The number of those that the exchange has acknowledged.
        are_erasures_paid: False if the segment is of format 1, or a restore has lost a decision.
        counted_row_counts: Secret. The masked rows of each class that its erased count covers.
        threshold_noise: Secret. See `ErasureCounter`. Both are empty before the first update.
        ending_cause: Why an update ended the segment.
        covered_batch_ids: With `unit_counts`, the batches whose records its sketch may include.
        answer_state: How far the stored answer has got. Only a `sent` one outlives an erasure.
        receipt: That of the `EnrollmentVerdict`. Release 0.2.0 stored none.
        update_checksums: The CRC-32 of each unsent update, by version number. Likewise.
        answer_buffered_batch_ids: The batches whose `buffered_cost` includes the answer's cost,
            because a restore raised it to the spending of a checkpoint that paid for this answer.
    """

    sequence_number: int
    manifest_hash: str
    class_ids: tuple[int, ...]
    unit_counts: dict[int, int]
    scope: SketchScope
    state: SegmentState = "offered"
    seed: bytes | None = None
    segment_id: str | None = None
    version_id: str | None = None
    version_number: int = 0
    sent_version_number: int = 0
    are_erasures_paid: bool = False
    counted_row_counts: tuple[int, ...] = ()
    threshold_noise: tuple[int, ...] = ()
    ending_cause: str | None = None
    covered_batch_ids: tuple[int, ...] = ()
    answer_state: Literal["stored", "paid", "sent"] = "sent"
    receipt: bytes = b""
    update_checksums: dict[int, int] = {}
    answer_buffered_batch_ids: frozenset[int] = frozenset()

    @property
    def paid_segment_id(self) -> str | None:
        """`segment_id` once the answer has been charged, and None before that."""
        return None if self.answer_state == "stored" else self.segment_id

    @property
    def reference(self) -> SegmentReference | None:
        """The version that the node holds, or None before the enrollment was answered."""
        if self.segment_id is None:
            return None
        return SegmentReference(self.segment_id, self.version_id or self.segment_id)


class Listing(msgspec.Struct):
    """What the clinic has asked the exchange to list, and what the exchange last reported.

    Attributes:
        is_offered: Whether the verified segments are to be listed.
        is_confirmed: False from a request to list them until the exchange has answered it.
        reissued_id: An ID that the clinic has asked to replace.
        replaced_ids: The IDs that were listed earlier. A restored exchange may list one again.
        deferred_ids: The segments that the exchange has lost, and a paused node does not resend.
        is_retired: Whether the clinic has retired since its last request to list.
    """

    published: ListingState = ListingState()
    is_offered: bool = False
    is_confirmed: bool = True
    reissued_id: str | None = None
    replaced_ids: set[str] = set()
    deferred_ids: set[str] = set()
    is_retired: bool = False


class UnreleasedMoves(msgspec.Struct):
    """The rows that have changed patients since the latest release, as they were before. Secret.

    Attributes:
        versions: The index generation and the checkpoint's counter, with which it is valid.
        row_indices: As "<i8". `metadata` has their entries of `RecordIndex.metadata`.
        withheld_rows: All of `RecordIndex.withheld_rows`.
    """

    versions: tuple[int, int]
    row_indices: bytes
    metadata: bytes
    withheld_rows: bytes


class CountInputs(msgspec.Struct, frozen=True):
    """Identifies a state of the counted table, by values that depend on no record."""

    erasure_count: int
    sequence_numbers: tuple[int, ...]
    source_batch_ids: tuple[int, ...]
    stop_index: int | None = None


class CountRelease(msgspec.Struct):
    """The paid `counts` of `inputs`. It exists once a batch with patients is committed."""

    inputs: CountInputs | None = None
    counts: StoredCounts | None = None


class CountedRows(msgspec.Struct):
    """What the node needs to test whether the `CountRelease` is outdated.

    Attributes:
        packed_mask: One bit for each stored row: whether it was counted, with its current label.
        paying_ids: The batches that have paid `rho`.
        erased_counts: The sum of each segment's erased counts then, by sequence number.
        bound_exponents: See `NoisyClassCounts`.
        threshold_noise: Secret. See `ChangeTest`.
        revision_id: That of `RevisionStatus` then.
        test_count: The tests that have used `threshold_noise`.
    """

    packed_mask: bytes
    paying_ids: tuple[int, ...]
    erased_counts: dict[int, int]
    rho: float
    bound_exponents: tuple[int, ...]
    threshold_noise: int
    revision_id: str | None = None
    test_count: int = 0


class TrainingSession(msgspec.Struct):
    """A pilot or training job. It is kept after closing, so that it cannot be reopened.

    Attributes:
        batch_ids: The batches that pay for it. It trains on the records of their units.
        unit_count: Their noisy number of privacy units.
        latest_update: The answer to round `next_round_index - 1`.
        cost_shares: The share of the session's cost that each batch pays; empty for all of it.
            A row's weight is the square root of its batch's share.
        mean_row_weight: The mean of those weights over the noisy units.
        unsent_erasure_count: The `erasure_count` of `latest_update`, until that is first sent.
        later_batch_ids: Other batches, in which it reads those units' further records.
        class_ids: The sketched classes, which alone enter its label counts. Empty for all.
        continued_batch_ids: Those of the earlier pilots from whose models it may start.
        erasure_count: That of `Settings` when it was opened.
        is_outdated: A withdrawal or a large change has ended the sale of its result.
        stop_index: It reads no row from this index on, which later exports add to the open batch.
    """

    request: OpenTraining
    batch_ids: tuple[int, ...]
    unit_count: int
    rho: float
    next_round_index: int = 0
    latest_update: bytes = b""
    is_closed: bool = False
    cost_shares: tuple[float, ...] = ()
    mean_row_weight: float = 1.0
    unsent_erasure_count: int | None = None
    later_batch_ids: tuple[int, ...] = ()
    class_ids: tuple[int, ...] = ()
    continued_batch_ids: tuple[int, ...] = ()
    erasure_count: int = 0
    is_outdated: bool = False
    stop_index: int | None = None


class TrainingBaseline(msgspec.Struct):
    """How the records differ from those that the sessions `pilot_ids` have read. Secret.

    Attributes:
        batch_ids: See `TrainingSession`, also for `later_batch_ids` and `stop_index`.
        paying_ids: The batches that pay for the comparison, which reads only their units.
        noise_scale: See `select_noise_scale`.
        unit_weights: See `draw_unit_weights`.
        changed_rows: Each changed row's index and, unless it is erased or replaced, earlier label.
        threshold_noise: See `is_change_large`. None until the comparison is paid for.
    """

    pilot_ids: tuple[str, ...]
    batch_ids: tuple[int, ...]
    later_batch_ids: tuple[int, ...]
    paying_ids: tuple[int, ...]
    noise_scale: int
    unit_weights: tuple[int, ...] = ()
    changed_rows: bytes = b""
    threshold_noise: int | None = None
    stop_index: int | None = None

    @property
    def key(self) -> str:
        """Its key in the database."""
        return self.pilot_ids[0]


class RevisionStatus(msgspec.Struct):
    """The ID of the node's `TrainingRevision`, and the one that the exchange lists.

    Attributes:
        is_test_due: The records have changed since each `TrainingBaseline` was compared with them.
        pilot_test_count: The tests that the pilot budget may have paid for in one generation.
        generation_count: The generations of solo pilots, up to that one.
    """

    revision_id: str | None = None
    published_id: str | None = None
    is_test_due: bool = False
    pilot_test_count: int = 0
    generation_count: int = 0


class MixtureRelease(msgspec.Struct):
    """A charged `MixtureRequest`. Its `MixtureAnswer` exists in the states `stored` and `sent`.

    Attributes:
        batch_ids: See `TrainingSession`, also for `cost_shares` and `unit_count`.
        attempt_count: The computations that were started.
        erasure_count: That of `Settings` when the answer was stored.
        retry_rho: What the latest computation with new noise has paid, if it was not the first.
    """

    pilot_id: str
    table_id: str
    sequence_number: int
    rho: float
    batch_ids: tuple[int, ...]
    cost_shares: tuple[float, ...]
    unit_count: int
    state: Literal["charged", "stored", "sent", "closed"] = "charged"
    attempt_count: int = 0
    erasure_count: int = 0
    retry_rho: float | None = None

    def get_batch_rho(self, batch_id: int) -> float:
        """Return what `batch_id` has paid."""
        return self.rho * dict(zip(self.batch_ids, self.cost_shares, strict=True)).get(batch_id, 0)


class StoredPilotCopy(msgspec.Struct):
    """A solo pilot's result. `sequence_number` increases with each one."""

    sequence_number: int
    copy: PilotCopy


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
    """For each purpose, the most that was spent on a batch that a restore has lost.

    Attributes:
        inheriting_ids: The batches whose whole spending is inherited.
        successor_ids: The batches that have ever inherited, and so may hold a lost batch's records.
    """

    spending: tuple[Spending, ...]
    inheriting_ids: frozenset[int] = frozenset()
    successor_ids: frozenset[int] = frozenset()


class UnreportedBatches(msgspec.Struct):
    """The charged batches that no checkpoint has shown to the exchange.

    They may hold the records of a batch that only the exchange's checkpoint knows.
    """

    batch_ids: frozenset[int] = frozenset()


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
