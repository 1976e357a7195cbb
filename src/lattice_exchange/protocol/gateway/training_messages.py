"""The messages of pilots and training jobs. `seller_messages` describes the channel."""

import hashlib
from typing import Annotated

from msgspec import Meta, field

from lattice_exchange.protocol.gateway.message_types import (
    Count,
    Identifier,
    Message,
    Part,
    Rho,
    TrainingPurpose,
)

MAX_HIDDEN_UNITS = 1_024
MAX_ROUND_COUNT = 2_000
MAX_STEP_COUNT = 20_000
MAX_EXPECTED_BATCH_SIZE = 65_536
# Rows times parameters. It keeps a round of the largest model far below its default timeout.
MAX_ROUND_WORK = 2 * 10**10
MAX_INPUT_MAP_BYTES = 2 * 257 * 256
MAX_PILOT_COPY_COUNT = 256
MAX_MIXTURE_BYTES = 2**24
# A listing has the mixtures of its first and its newest generations of pilots, up to this number.
MAX_MIXTURE_COUNT = 3
MIN_MIXTURE_RHO = 0.005
MAX_RESIDUAL_SCALE = 1e3
MAX_MAGNITUDE = 1e6  # Of a model parameter, a learning rate or a weight decay.
PARAMETER_DTYPE = "<f4"
# A seller frees a reservation that the exchange has neither used nor closed after this time.
RESERVATION_SECONDS = 86_400.0
# Starts the `pilot_id` of an outcome audit.
OUTCOME_PILOT_PREFIX = "outcome-"
SOLO_PILOT_PREFIX = "solo-"

Coefficient = Annotated[float, Meta(ge=0, le=MAX_MAGNITUDE)]
MeanWeight = Annotated[float, Meta(ge=0, le=1)]


class Budget(Part, frozen=True, forbid_unknown_fields=False):
    """The remaining rho, at Renyi order `order`, for new work on every committed record.

    A session may cost up to `fresh_pilot_rho` or `fresh_training_rho`, the most that any ingestion
    batch has left. Every batch pays the same share of its own remainder, so the rows of the others
    get a weight below 1.

    Attributes:
        pilot_row_weight: The mean of those weights in a pilot.
        training_row_weight: The same in a training job.
        unit_count: The noisy number of listed patients, which is not audited. 0 if unknown.
        reserve_rho: The least that a listed batch keeps for a change of encoder.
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
    pilot_row_weight: MeanWeight = field(default=1.0, name="fresh_row_share")
    training_row_weight: MeanWeight = 1.0
    unit_count: Count = 0
    reserve_rho: Rho = 0.0


class OpenTraining(Message, frozen=True):
    """Reserve the whole cost of a training session, once per `pilot_id`. Reply: `TrainingOpened`.

    The first round charges that cost. `CloseTraining`, or a day without a first round, frees it.
    `hidden_units=0` selects logistic regression. `buyer_id` is required for purpose "training".

    Attributes:
        input_map: An encoded `InputMap`, which is applied to each row before the network. It has
            no effect on the cost, so a repeated request may add it until the first round.
        residual_scale: The rest of that map. 0 selects a network without a residual path.
        label_step_count: The steps of one further round, which releases label counts.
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
    residual_scale: Annotated[float, Meta(ge=0, le=MAX_RESIDUAL_SCALE)] = 0.0
    label_step_count: Annotated[int, Meta(ge=0, le=MAX_STEP_COUNT)] = 0

    @property
    def step_count(self) -> int:
        """The sampled Gaussian mechanisms that the session pays for."""
        return self.round_count * self.steps_per_round + self.label_step_count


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

    The round with index `OpenTraining.round_count` has no learning rates. It counts how the labels
    agree with the model of `parameters`. Nonzero residual weights that are equal for all classes
    request steps without the rows' residuals.
    """

    pilot_id: Identifier
    round_index: Count
    parameters: bytes
    learning_rates: Annotated[tuple[Coefficient, ...], Meta(max_length=MAX_STEP_COUNT)]
    weight_decay: Coefficient


class TrainingUpdate(Message, frozen=True):
    """The parameters after the round's steps, or its label counts, as `PARAMETER_DTYPE`."""

    parameters: bytes


class CloseTraining(Message, frozen=True):
    """End a session, and free its cost if it has had no round. Reply: `Acknowledgement`."""

    pilot_id: Identifier


class PilotCopy(Message, frozen=True):
    """A solo pilot's result, which the seller keeps for an exchange that loses it.

    As a request, its reply is `Acknowledgement`. Only the exchange reads `content`.

    Attributes:
        generation_count: The pilot's generation and the later ones that the exchange has run.
            A copy with a higher count replaces the stored one.
    """

    pilot_id: Identifier
    table_id: Identifier
    content: bytes
    generation_count: Count = 1


class ListPilotCopies(Message, frozen=True):
    """Ask which pilots of its listed segments the seller keeps. Reply: `PilotCopyList`."""


class PilotCopyList(Message, frozen=True):
    """The seller's copies, oldest first, and each `PilotCopy.generation_count` above 1."""

    pilot_ids: Annotated[tuple[Identifier, ...], Meta(max_length=MAX_PILOT_COPY_COUNT)]
    generation_counts: Annotated[dict[Identifier, Count], Meta(max_length=MAX_PILOT_COPY_COUNT)] = (
        field(default_factory=dict)
    )


class GetPilotCopy(Message, frozen=True):
    """Ask for one of `PilotCopyList.pilot_ids`. Reply: `PilotCopy`."""

    pilot_id: Identifier


class MixtureRequest(Message, frozen=True):
    """Ask for a table's private mixture, from the pilot budget. Reply: `MixtureAnswer`.

    It is charged once per `pilot_id`. A repetition returns the stored answer, whatever its `rho`.
    A `rho` below `MIN_MIXTURE_RHO` asks only for that, or else is refused with `UNKNOWN_PILOT`.
    """

    pilot_id: Identifier
    table_id: Identifier
    rho: Rho


class MixtureAnswer(Message, frozen=True):
    """An encoded `MixturePayload`. Empty if no class is large enough, or the node discarded it."""

    content: Annotated[bytes, Meta(max_length=MAX_MIXTURE_BYTES)] = b""


AnyTrainingMessage = (
    OpenTraining
    | TrainingOpened
    | TrainingRound
    | TrainingUpdate
    | CloseTraining
    | PilotCopy
    | ListPilotCopies
    | PilotCopyList
    | GetPilotCopy
    | MixtureRequest
    | MixtureAnswer
)


def derive_pilot_id(name: str, hidden_units: int) -> str:
    """Return the ID of the first attempt at the plan `name`, which is "kind/subject"."""
    digest = hashlib.sha256(f"{name}/{hidden_units}".encode()).hexdigest()
    return f"{name.partition('/')[0]}-{digest[:24]}"


def name_outcome_pilot(solo_pilot_id: str, table_id: str) -> str:
    """Return the `derive_pilot_id` name of a solo pilot's audit. A node finds the pilot by it."""
    # A solo pilot that replaces an outdated one of the same table has a suffix.
    _, separator, suffix = solo_pilot_id.partition(".")
    return f"outcome/{table_id}{separator}{suffix}"
