"""Messages between a seller's node and an exchange gateway.

The seller dials one websocket. Each binary frame is a MessagePack `Frame`, and either side may
send requests at any time. Every request gets the reply that its docstring names, or a `Refusal`.
Every request is idempotent, so the sender repeats it after a timeout or a reconnection.

A session starts with `Hello`. A connection without a client certificate may only send `Join`.
Both sides treat what they receive as untrusted: the annotations below are enforced on decoding.
"""

import hashlib
from collections.abc import Sequence
from enum import StrEnum
from typing import Annotated

import msgspec
from msgspec import UNSET, Meta

from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.gateway.message_types import (
    Count,
    Identifier,
    Message,
    Part,
    PartyId,
    Pem,
    Purpose,
    Rho,
    Seed,
    TrainingPurpose,
)
from lattice_exchange.protocol.gateway.training_messages import (
    AnyTrainingMessage,
    Budget,
)
from lattice_exchange.protocol.schema_versions import OptionalSchemaVersion

PROTOCOL_VERSION = 3
# For a rolling upgrade, a release raises only `PROTOCOL_VERSION`, and goes on speaking this one.
MIN_PROTOCOL_VERSION = 3

# The largest message is an enrollment answer of up to 40 MiB.
MAX_FRAME_BYTES = 41 * 2**20
MAX_SEGMENT_COUNT = 32
MAX_BATCH_COUNT = 1_000
# A restored node adds the batches of the history that it has lost to its own.
MAX_CHECKPOINT_BATCH_COUNT = 2 * MAX_BATCH_COUNT
MAX_STATEMENT_ENTRY_COUNT = 1_000
MAX_STORED_COUNT = 2**21
MAX_RETAINED_PILOT_COUNT = 1_024
# The largest counter that a seller takes over from the exchange. It is far enough below the limit
# of `Count` that the following values always decode.
MAX_ADOPTED_VALUE = 2**48


class RefusalCode(StrEnum):
    """The cause of a refusal. There is no free text, so a refusal cannot carry a record."""

    INVALID_REQUEST = "invalid_request"
    UNAUTHENTICATED = "unauthenticated"
    TOKEN_EXPIRED = "token_expired"
    RATE_LIMITED = "rate_limited"
    UNAVAILABLE = "unavailable"
    INTERNAL_ERROR = "internal_error"
    PAUSED = "paused"
    NOT_APPROVED = "not_approved"
    BUDGET_EXCEEDED = "budget_exceeded"
    UNKNOWN_COMMITMENT = "unknown_commitment"
    UNKNOWN_PILOT = "unknown_pilot"
    CONFLICT = "conflict"  # A second seed for a manifest, or other settings for a `pilot_id`.
    STALE_ROUND = "stale_round"
    SELF_CHECK_FAILED = "self_check_failed"
    SUPERSEDED = "superseded"  # The seller has replaced a segment version, and will publish that.


# Refusals that say nothing about the request: the sender repeats it later.
TRANSIENT_REFUSALS = frozenset(
    {
        RefusalCode.RATE_LIMITED,
        RefusalCode.UNAVAILABLE,
        RefusalCode.INTERNAL_ERROR,
        RefusalCode.SUPERSEDED,
    }
)


class Acknowledgement(Message, frozen=True):
    """The request took effect."""


class Refusal(Message, frozen=True):
    """The request had no effect."""

    code: RefusalCode
    retry_after_seconds: Annotated[float, Meta(ge=0, le=1e9)] = 0.0


# Seller status


class Policy(Part, frozen=True, forbid_unknown_fields=False):
    """What the clinic permits. `approved_buyer_ids=None` approves every buyer."""

    paused: bool = False
    approved_buyer_ids: Annotated[tuple[PartyId, ...], Meta(max_length=2_000)] | None = None
    approved_purposes: Annotated[tuple[TrainingPurpose, ...], Meta(max_length=2)] = (
        "pilot",
        "training",
    )
    min_price_cents: Annotated[int, Meta(ge=0, le=10**15)] = 0

    def excludes_buyer(self, buyer_id: str) -> bool:
        """Return whether this policy approves only other buyers than `buyer_id`."""
        return self.approved_buyer_ids is not None and buyer_id not in self.approved_buyer_ids

    def intersect_with(self, other: "Policy") -> "Policy":
        """Return the policy that permits only what both this one and `other` permit."""
        buyer_ids, other_ids = self.approved_buyer_ids, other.approved_buyer_ids
        if buyer_ids is not None and other_ids is not None:
            buyer_ids = tuple(sorted({*buyer_ids} & {*other_ids}))
        return Policy(
            self.paused or other.paused,
            other_ids if buyer_ids is None else buyer_ids,
            tuple(item for item in self.approved_purposes if item in other.approved_purposes),
            max(self.min_price_cents, other.min_price_cents),
        )


DENY_ALL = Policy(paused=True, approved_buyer_ids=(), approved_purposes=())


class Spending(Part, frozen=True):
    """The Renyi divergences, one per `privacy.accounting.ORDERS`, charged to one budget."""

    batch_id: Annotated[int, Meta(ge=1, le=2**53)]
    purpose: Purpose
    divergences: Annotated[tuple[Rho, ...], Meta(max_length=64)]
    release_count: Count = 0


class Checkpoint(Message, frozen=True):
    """What must never decrease, which the exchange keeps in case the seller's disk is restored.

    As a request, it precedes every release and follows each of the clinic's decisions. The gateway
    durably stores it if `counter` exceeds the stored one, and in either case replies with the
    `Checkpoint` that is then stored.

    Attributes:
        answered_round_count: The training updates and mixtures that were computed for release.
        decision_count: The clinic's erasures, retirements and changes of policy or ceiling.
        paid_segment_ids: The latest segments whose answers `spending` includes. It stays unset
            for a node that sends none, which would refuse an unknown field.
    """

    counter: Count
    manifest_sequence: Count
    spending: Annotated[tuple[Spending, ...], Meta(max_length=3 * MAX_CHECKPOINT_BATCH_COUNT)]
    answered_round_count: Count = 0
    decision_count: Count = 0
    paid_segment_ids: (
        Annotated[tuple[Identifier, ...], Meta(max_length=MAX_SEGMENT_COUNT)] | msgspec.UnsetType
    ) = msgspec.UNSET

    @property
    def largest_value(self) -> float:
        """The largest of its counts and divergences."""
        values: list[float] = [self.counter, self.manifest_sequence]
        values += [self.answered_round_count, self.decision_count]
        for entry in self.spending:
            values += [entry.release_count, *entry.divergences]
        return max(values)


class SegmentReference(Part, frozen=True):
    """One version of a segment. The enrolled version has its `segment_id` as `version_id`."""

    segment_id: Identifier
    version_id: Identifier


Segments = Annotated[tuple[SegmentReference, ...], Meta(max_length=MAX_SEGMENT_COUNT)]


_ClassCounts = Annotated[
    tuple[Annotated[int, Meta(ge=0, le=MAX_STORED_COUNT)], ...], Meta(max_length=4_096)
]


class StoredCounts(Part, frozen=True):
    """The noisy number of records that training reads, for each class of the schema. Unproven.

    Attributes:
        deviations: The standard deviation of each count's noise.
    """

    counts: _ClassCounts
    deviations: _ClassCounts


class TrainingRevision(Part, frozen=True):
    """Outdates each pilot and job that was planned under another revision, or under none.

    Attributes:
        revision_id: A random value that the node replaces to outdate any.
        retained_pilot_ids: The exceptions.
    """

    revision_id: Identifier
    retained_pilot_ids: Annotated[tuple[Identifier, ...], Meta(max_length=MAX_RETAINED_PILOT_COUNT)]


# Requests from the seller


class Join(Message, frozen=True):
    """Exchange a one-time token for a first certificate. Reply: `IssuedCertificate`."""

    token: Annotated[str, Meta(max_length=512)]
    signing_request: Pem


class RenewCertificate(Message, frozen=True):
    """Ask for a new certificate with the connection's identity. Reply: `IssuedCertificate`."""

    signing_request: Pem


class IssuedCertificate(Message, frozen=True):
    """A client certificate for the key of the signing request."""

    seller_id: Identifier
    certificate: Pem


class Hello(Message, frozen=True, forbid_unknown_fields=False):
    """Start a session. Reply: `Welcome`.

    Attributes:
        schema_hash: Names the schema that the seller has.
        session_number: Increases with each session of the process.
        schema_version: Without `schema_hash`, the schema that the seller requests.
    """

    schema_hash: Identifier | None = None
    session_number: Count = 0
    schema_version: OptionalSchemaVersion = UNSET


class Welcome(Message, frozen=True, forbid_unknown_fields=False):
    """What the exchange has stored about the seller, read with majority consistency.

    Attributes:
        schema_hash: That of the schema that `Hello` names if it is published, or else the first.
        schema: Its encoding, or None if `Hello.schema_hash` is the same.
        commitment_id: The seller's listed commitment, if any.
        checkpoint: The stored checkpoint, if any.
        heartbeat_interval_seconds: The longest pause between two heartbeats.
        segments: Those of `commitment_id`.
        delisted_id: If nothing is listed, the last commitment that was, or "" if there is none.
        sequence_number: That of the newest `Heartbeat` from the seller's key.
        reference_class_counts: The public reference set's rows of each class.
        stored_counts: Those of `commitment_id`.
        revision_id: That of `commitment_id`.
    """

    schema_hash: Identifier
    schema: bytes | None = None
    commitment_id: Identifier | None = None
    checkpoint: Checkpoint | None = None
    heartbeat_interval_seconds: Annotated[float, Meta(ge=0.05, le=3600)] = 5.0
    segments: Segments = ()
    delisted_id: Annotated[str, Meta(max_length=255)] | None = None
    sequence_number: Count = 0
    reference_class_counts: Annotated[tuple[Count, ...], Meta(max_length=4_096)] = ()
    stored_counts: StoredCounts | None = None
    schema_version: OptionalSchemaVersion = UNSET
    revision_id: Identifier | None = None


class Heartbeat(Message, frozen=True, forbid_unknown_fields=False):
    """The seller's status. It has no reply.

    It is sent periodically, after each change, and directly before each `PossessionAnswer`.

    Attributes:
        is_enrolling: The seller is preparing or proving a commitment.
        has_enrollment_problem: Its latest attempt has ended without a listing.
        sequence_number: Increases with each change of another field, also across restarts.
        has_renewal_problem: Its certificate is due, and the latest renewal has failed.
    """

    commitment_id: Identifier | None
    policy: Policy
    budget: Budget
    is_enrolling: bool = False
    has_enrollment_problem: bool = False
    sequence_number: Count = 0
    has_renewal_problem: bool = False


class ApplyPolicy(Message, frozen=True):
    """Make the policy of `heartbeat` decide every later payout. Reply: `Acknowledgement`."""

    heartbeat: Heartbeat


EnrollmentReceipt = Annotated[bytes, Meta(max_length=64)]


class ManifestOffer(Message, frozen=True, omit_defaults=True):
    """Start or resume the enrollment of a segment. Reply: `Acknowledgement`.

    The gateway then sends `EnrollmentChallenge` and `EnrollmentVerdict`, or only the verdict if
    it has one. The seller repeats the offer on each connection until it has the verdict. An offer
    with a higher sequence number supersedes an unanswered one.

    Attributes:
        receipt: That of the manifest's earlier verdict, if a restored exchange has lost it.
    """

    manifest: bytes
    receipt: EnrollmentReceipt = b""


class SegmentUpdate(Message, frozen=True):
    """A new version of a segment, with its erasure proof. Reply: `Acknowledgement`.

    It may start from any version that the exchange has verified, or else is refused with
    `UNKNOWN_COMMITMENT`. An invalid proof is refused with `INVALID_REQUEST`.
    """

    update: bytes


class PublishListing(Message, frozen=True, omit_defaults=True):
    """List `segments` under a new ID, if `previous_id` is the listed ID. Reply: `ListingState`.

    This appends, updates or withdraws segments. The same segments reissue the listing, and none
    retire it. If `previous_id` is stale, nothing changes and the reply has the current state.
    Without a `revision`, the previous commitment's remains.
    """

    previous_id: Identifier | None
    segments: Segments
    stored_counts: StoredCounts | None = None
    revision: TrainingRevision | None = None


class ListingState(Message, frozen=True, omit_defaults=True):
    """The seller's listed commitment, if any, and its segments, oldest first.

    Attributes:
        revision_id: Only in the reply to a request with a revision.
    """

    commitment_id: Identifier | None = None
    segments: Segments = ()
    stored_counts: StoredCounts | None = None
    revision_id: Identifier | None = None


class StatementRequest(Message, frozen=True):
    """Ask for the seller's balance and latest entries. Reply: `Statement`."""

    limit: Annotated[int, Meta(ge=1, le=MAX_STATEMENT_ENTRY_COUNT)] = 100


class Earning(Part, frozen=True):
    """One credit to the seller, or a refund if negative. `time` is in Unix seconds."""

    payment_id: Identifier
    amount_cents: int
    time: float


class AuditResult(Part, frozen=True):
    """The exchange's verdict on one audit. `time` is in Unix seconds."""

    audit_id: Identifier
    kind: Identifier
    outcome: Identifier
    time: float


class Statement(Message, frozen=True):
    """The seller's account. `held_cents` cannot be withdrawn before delivery."""

    available_cents: int
    held_cents: int
    earnings: Annotated[tuple[Earning, ...], Meta(max_length=MAX_STATEMENT_ENTRY_COUNT)] = ()
    audits: Annotated[tuple[AuditResult, ...], Meta(max_length=MAX_STATEMENT_ENTRY_COUNT)] = ()


# Requests from the gateway


class GatewayNotice(Message, frozen=True, forbid_unknown_fields=False):
    """Sent when one of its fields changes. It has no reply.

    Attributes:
        is_isolated: The gateway lacks its store, workers or disk, so the seller should try another.
        has_second_node: Another process is connected with the seller's key.
        suggested_url: A gateway with fewer sellers. The seller dials it only if its own
            configuration lists it, and stays if that fails.
        is_paused: The operator has paused the seller.
    """

    is_isolated: bool = False
    has_second_node: bool = False
    suggested_url: str = ""
    is_paused: bool = False


class EnrollmentChallenge(Message, frozen=True):
    """The one seed of the manifest with `hash_manifest` value `manifest_hash`.

    Reply: `EnrollmentAnswer`, after up to a few minutes of proving.
    """

    manifest_hash: Identifier
    seed: Seed


class EnrollmentAnswer(Message, frozen=True):
    """The private sketch and its proofs, in the encoding of the `audit` package."""

    answer: bytes


class EnrollmentVerdict(Message, frozen=True, omit_defaults=True):
    """The ID that may now be published, or None after a rejection. Reply: `Acknowledgement`.

    Attributes:
        receipt: Proves the segment's enrollment rank.
    """

    manifest_hash: Identifier
    segment_id: Identifier | None
    receipt: EnrollmentReceipt = b""


class PossessionChallenge(Message, frozen=True):
    """Ask for proof that the seller holds `segments`. Reply: `PossessionAnswer`.

    A seller that has replaced or withdrawn one of them refuses with `SUPERSEDED`.
    """

    commitment_id: Identifier
    audit_id: Identifier
    seed: Seed
    segments: Segments


class PossessionAnswer(Message, frozen=True):
    """One proof for each segment, in the encoding of the `audit` package."""

    proofs: Annotated[tuple[bytes, ...], Meta(max_length=MAX_SEGMENT_COUNT)]


AnyMessage = (
    Acknowledgement
    | Refusal
    | Checkpoint
    | Join
    | RenewCertificate
    | IssuedCertificate
    | Hello
    | Welcome
    | Heartbeat
    | ApplyPolicy
    | ManifestOffer
    | SegmentUpdate
    | PublishListing
    | ListingState
    | StatementRequest
    | Statement
    | GatewayNotice
    | EnrollmentChallenge
    | EnrollmentAnswer
    | EnrollmentVerdict
    | PossessionChallenge
    | PossessionAnswer
    | AnyTrainingMessage
)


def hash_manifest(manifest: bytes) -> str:
    """Return the name of an encoded manifest in challenges and verdicts."""
    return hashlib.sha256(manifest).hexdigest()


def derive_table_id(segment_ids: Sequence[str]) -> str:
    """Return the ID under which pilots name a list of segments, whatever their versions."""
    if len(segment_ids) == 1:
        return segment_ids[0]
    return hashlib.sha256("/".join(("lattice/table/2", *segment_ids)).encode()).hexdigest()


def decode_message(body: bytes | msgspec.Raw) -> Message:
    """Decode and validate an untrusted message.

    Raises:
        LatticeError: `body` is not a valid message.
    """
    try:
        message: Message = _MESSAGE_DECODER.decode(body)
    except (ValueError, msgspec.DecodeError, RecursionError) as error:
        raise LatticeError(ErrorCode.INVALID_REQUEST, f"invalid message: {error}") from None
    return message


_MESSAGE_DECODER = msgspec.msgpack.Decoder(AnyMessage)
