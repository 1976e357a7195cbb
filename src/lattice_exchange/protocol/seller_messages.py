"""Messages between a seller's node and an exchange gateway.

The seller dials one websocket. Each binary frame is a MessagePack `Frame`, and either side may
send requests at any time. Every request gets the reply that its docstring names, or a `Refusal`.
Every request is idempotent, so the sender repeats it after a timeout or a reconnection.

A session starts with `Hello`. A connection without a client certificate may only send `Join`.
Both sides treat what they receive as untrusted: the annotations below are enforced on decoding.
"""

import hashlib
from enum import StrEnum
from typing import Annotated, Literal

import msgspec
from msgspec import Meta

from lattice_exchange.protocol.errors import ErrorCode, LatticeError

PROTOCOL_VERSION = 1

# The largest message is an enrollment answer of up to 32 MiB.
MAX_FRAME_BYTES = 33 * 2**20
MAX_HIDDEN_UNITS = 512
MAX_ROUND_COUNT = 2_000
MAX_STEP_COUNT = 20_000
MAX_EXPECTED_BATCH_SIZE = 65_536
MAX_INPUT_MAP_BYTES = 2 * 257 * 256
MAX_BATCH_COUNT = 1_000
MAX_STATEMENT_ENTRY_COUNT = 1_000
MAX_MAGNITUDE = 1e6  # Of a model parameter, a learning rate or a weight decay.
PARAMETER_DTYPE = "<f4"

Identifier = Annotated[str, Meta(pattern=r"\A[A-Za-z0-9_.:/@+=-]{1,200}\Z")]
PartyId = Annotated[str, Meta(pattern=r"\A[A-Za-z0-9_.-]{1,64}\Z")]
Seed = Annotated[bytes, Meta(min_length=32, max_length=32)]
Pem = Annotated[str, Meta(max_length=16_384)]
Count = Annotated[int, Meta(ge=0, le=2**53)]
Rho = Annotated[float, Meta(ge=0, le=1e300)]
Coefficient = Annotated[float, Meta(ge=0, le=MAX_MAGNITUDE)]
TrainingPurpose = Literal["pilot", "training"]
Purpose = Literal["sketch", "pilot", "training"]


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


# Refusals that say nothing about the request: the sender repeats it later.
TRANSIENT_REFUSALS = frozenset(
    {RefusalCode.RATE_LIMITED, RefusalCode.UNAVAILABLE, RefusalCode.INTERNAL_ERROR}
)


class Part(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A value inside a message."""


class Message(msgspec.Struct, frozen=True, forbid_unknown_fields=True, tag=True):
    """A request or a reply, tagged on the wire with its class name."""


class Acknowledgement(Message, frozen=True):
    """The request took effect."""


class Refusal(Message, frozen=True):
    """The request had no effect."""

    code: RefusalCode
    retry_after_seconds: Annotated[float, Meta(ge=0, le=1e9)] = 0.0


# Seller status


class Policy(Part, frozen=True):
    """What the clinic permits. `approved_buyer_ids=None` approves every buyer."""

    paused: bool = False
    approved_buyer_ids: Annotated[tuple[PartyId, ...], Meta(max_length=2_000)] | None = None
    approved_purposes: Annotated[tuple[TrainingPurpose, ...], Meta(max_length=2)] = (
        "pilot",
        "training",
    )


class Budget(Part, frozen=True):
    """The remaining rho, at Renyi order `order`, for new work on every committed record.

    A session that costs more than `pilot_rho` or `training_rho` runs on the ingestion batches that
    can pay for it. The batches that joined the listing last hold `fresh_row_share` of its rows (by
    noisy counts, not audited), and have `fresh_pilot_rho` and `fresh_training_rho` left.
    """

    order: Annotated[int, Meta(ge=2, le=1024)]
    sketch_rho: Rho
    pilot_rho: Rho
    training_rho: Rho
    fresh_pilot_rho: Rho
    fresh_training_rho: Rho
    spent_epsilon: Rho
    ceiling_epsilon: Rho
    delta: Annotated[float, Meta(gt=0, lt=1)]
    fresh_row_share: Annotated[float, Meta(gt=0, le=1)] = 1.0


class Spending(Part, frozen=True):
    """The Renyi divergences, one per `privacy.accounting.ORDERS`, charged to one budget."""

    batch_id: Annotated[int, Meta(ge=1, le=MAX_BATCH_COUNT)]
    purpose: Purpose
    divergences: Annotated[tuple[Rho, ...], Meta(max_length=64)]
    release_count: Count = 0


class Checkpoint(Message, frozen=True):
    """What must never decrease, which the exchange keeps in case the seller's disk is restored.

    As a request, it precedes every release and follows each of the clinic's decisions. The gateway
    durably stores it if `counter` exceeds the stored one, and in either case replies with the
    `Checkpoint` that is then stored.

    Attributes:
        answered_round_count: The training updates that were computed for release.
        decision_count: The clinic's erasures, retirements and changes of policy or ceiling.
    """

    counter: Count
    manifest_sequence: Count
    spending: Annotated[tuple[Spending, ...], Meta(max_length=3 * MAX_BATCH_COUNT)]
    answered_round_count: Count = 0
    decision_count: Count = 0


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


class Hello(Message, frozen=True):
    """Start a session. `schema_hash` names the schema that the seller has. Reply: `Welcome`."""

    schema_hash: Identifier | None = None


class Welcome(Message, frozen=True):
    """What the exchange has stored about the seller, read with majority consistency.

    Attributes:
        schema_hash: The hash of the published schema.
        schema: Its encoding, or None if `Hello.schema_hash` is the same.
        commitment_id: The seller's listed commitment, if any.
        checkpoint: The stored checkpoint, if any.
        heartbeat_interval_seconds: The longest pause between two heartbeats.
    """

    schema_hash: Identifier
    schema: bytes | None = None
    commitment_id: Identifier | None = None
    checkpoint: Checkpoint | None = None
    heartbeat_interval_seconds: Annotated[float, Meta(ge=0.05, le=3600)] = 5.0


class Heartbeat(Message, frozen=True):
    """The seller's status, sent periodically and after each change. It has no reply.

    `is_enrolling` is true while the seller is preparing or proving a commitment, and
    `has_enrollment_problem` once its latest attempt has ended without a listing.
    """

    commitment_id: Identifier | None
    policy: Policy
    budget: Budget
    is_enrolling: bool = False
    has_enrollment_problem: bool = False


class ManifestOffer(Message, frozen=True):
    """Start or resume an enrollment. Reply: `Acknowledgement`.

    The gateway then sends `EnrollmentChallenge` and `EnrollmentVerdict`, or only the verdict if
    it has one. The seller repeats the offer on each connection until it has the verdict. An offer
    with a higher sequence number supersedes an unanswered one.
    """

    manifest: bytes


class Reissue(Message, frozen=True):
    """List the same table and sketch under a new ID. Reply: `Acknowledgement`.

    The new ID is `derive_reissued_id(commitment_id)`. The request also succeeds if that ID is
    already the listed one.
    """

    commitment_id: Identifier


class Retire(Message, frozen=True):
    """Delist `commitment_id` if it is listed. Reply: `Acknowledgement`."""

    commitment_id: Identifier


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


class EnrollmentChallenge(Message, frozen=True):
    """The one seed of the manifest with `hash_manifest` value `manifest_hash`.

    Reply: `EnrollmentAnswer`, after up to a few minutes of proving.
    """

    manifest_hash: Identifier
    seed: Seed


class EnrollmentAnswer(Message, frozen=True):
    """The private sketch and its proofs, in the encoding of the `audit` package."""

    answer: bytes


class EnrollmentVerdict(Message, frozen=True):
    """The listed ID, or None if the enrollment was rejected. Reply: `Acknowledgement`."""

    manifest_hash: Identifier
    commitment_id: Identifier | None


class PossessionChallenge(Message, frozen=True):
    """Ask for proof that the seller holds the committed table. Reply: `PossessionAnswer`."""

    commitment_id: Identifier
    audit_id: Identifier
    seed: Seed


class PossessionAnswer(Message, frozen=True):
    """A proof in the encoding of the `audit` package."""

    proof: bytes


class OpenTraining(Message, frozen=True):
    """Reserve the whole cost of a training session, once per `pilot_id`. Reply: `TrainingOpened`.

    The first round charges that cost. `CloseTraining`, or a day without a first round, frees it.
    `hidden_units=0` selects logistic regression. `buyer_id` is required for purpose "training".
    `input_map` is an encoded `InputMap`, which is applied to each row before the network. It has
    no effect on the cost, so a repeated request may add it until the first round.
    """

    pilot_id: Identifier
    commitment_id: Identifier
    purpose: TrainingPurpose
    hidden_units: Annotated[int, Meta(ge=0, le=MAX_HIDDEN_UNITS)]
    round_count: Annotated[int, Meta(ge=1, le=MAX_ROUND_COUNT)]
    steps_per_round: Annotated[int, Meta(ge=1, le=MAX_STEP_COUNT)]
    sampling_rate: Annotated[float, Meta(ge=1e-7, le=1)]
    noise_multiplier: Annotated[float, Meta(ge=0.3, le=MAX_MAGNITUDE)]
    clip_norm: Annotated[float, Meta(ge=1e-4, le=1e4)]
    buyer_id: Identifier | None = None
    input_map: Annotated[bytes, Meta(max_length=MAX_INPUT_MAP_BYTES)] = b""


class TrainingOpened(Message, frozen=True):
    """The session's cost is reserved or charged.

    Attributes:
        rho: That cost.
        row_count: The noisy number of rows that it trains on. It is not audited.
        next_round_index: The lowest round index that has not been answered or skipped.
    """

    rho: Rho
    row_count: Count
    next_round_index: Count


class TrainingRound(Message, frozen=True):
    """Run one local DP-SGD step per learning rate. Reply: `TrainingUpdate`.

    Round indices must increase and may skip. Repeating the latest index returns the stored
    update, and an earlier one is refused with `STALE_ROUND`. `parameters` is `PARAMETER_DTYPE`.
    """

    pilot_id: Identifier
    round_index: Count
    parameters: bytes
    learning_rates: Annotated[tuple[Coefficient, ...], Meta(max_length=MAX_STEP_COUNT)]
    weight_decay: Coefficient


class TrainingUpdate(Message, frozen=True):
    """The parameters after the round's steps, as `PARAMETER_DTYPE`."""

    parameters: bytes


class CloseTraining(Message, frozen=True):
    """End a session, and free its cost if it has had no round. Reply: `Acknowledgement`."""

    pilot_id: Identifier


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
    | ManifestOffer
    | Reissue
    | Retire
    | StatementRequest
    | Statement
    | EnrollmentChallenge
    | EnrollmentAnswer
    | EnrollmentVerdict
    | PossessionChallenge
    | PossessionAnswer
    | OpenTraining
    | TrainingOpened
    | TrainingRound
    | TrainingUpdate
    | CloseTraining
)


def hash_manifest(manifest: bytes) -> str:
    """Return the name of an encoded manifest in challenges and verdicts."""
    return hashlib.sha256(manifest).hexdigest()


def derive_reissued_id(commitment_id: str) -> str:
    """Return the ID that replaces `commitment_id` when it is reissued."""
    return hashlib.sha256(b"lattice/reissue/1/" + commitment_id.encode()).hexdigest()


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
