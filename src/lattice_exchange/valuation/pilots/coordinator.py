"""The coordinator's side of a federated pilot, as a pure state machine.

Each round, every participant runs a few private SGD steps from the same parameters and the
coordinator averages the results by audited size (McMahan et al., 2017). A checkpoint is the mean of
the iterates since the previous one, which cancels much of the privacy noise (Polyak and Juditsky,
1992). Checkpoints fall at doubling round counts, so a pilot that ends early still has a model.
A solo pilot has one more round, in which the seller counts how its labels agree with the last one.
"""

import math
from collections.abc import Mapping
from typing import Literal

import msgspec
import numpy as np

from lattice_exchange.models.input_map import InputMap
from lattice_exchange.models.label_counts import LABEL_COUNT_SHAPE
from lattice_exchange.models.network import Architecture, initialize_parameters
from lattice_exchange.models.private_training import compute_momentum
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.gateway.training_messages import OUTCOME_PILOT_PREFIX
from lattice_exchange.valuation.pilots.challenge import Challenge, is_challenge_passed

PILOT_FORMAT_VERSION = 1
CHECKPOINT_COUNT = 3
# Privacy noise is isotropic, so an honest update exceeds its expected norm by far less than this.
_UPDATE_NORM_MARGIN = 1.5
# The learning rate falls linearly to this share in the second half of the rounds.
_FINAL_RATE_FACTOR = 0.2
_LABEL_COUNT_BYTES = 4 * math.prod(LABEL_COUNT_SHAPE)
_MAX_COUNT = 1e9


class Participant(msgspec.Struct, frozen=True):
    """One seller's part in a pilot. `rho` is its privacy cost, and `row_count` is weighted."""

    seller_id: str
    commitment_id: str
    row_count: int
    sampling_rate: float
    noise_multiplier: float
    rho: float
    weight: float


class PilotStart(msgspec.Struct, frozen=True):
    """The coordinates and the initial model of a pilot. See the fields of `PilotPlan`."""

    initial_parameters: bytes
    input_map: bytes
    residual_scale: float


class PilotPlan(msgspec.Struct, frozen=True):
    """Everything that defines a pilot or a training job before it starts.

    Attributes:
        quorum: The least number of participants whose updates complete a round.
        initial_parameters: Float32 bytes; empty for a cold start.
        input_map: An encoded `InputMap`. Rounds exchange parameters on the mapped inputs, and
            checkpoints hold them on model inputs.
        residual_scale: See `InputMap`.
        label_step_count: The steps of the round of label counts; 0 for no such round.
        initial_effective_size: That of the pilot which this one continues, if any.
        challenge: It replaces the first round of an outcome pilot, which is burn-in.
    """

    pilot_id: str
    purpose: Literal["pilot", "training"]
    architecture: Architecture
    participants: tuple[Participant, ...]
    round_count: int
    steps_per_round: int
    clip_norm: float
    learning_rate: float
    weight_decay: float
    quorum: int
    initial_parameters: bytes = b""
    input_map: bytes = b""
    residual_scale: float = 0.0
    label_step_count: int = 0
    initial_effective_size: float = 0.0
    format_version: int = PILOT_FORMAT_VERSION
    challenge: Challenge | None = None

    @property
    def total_round_count(self) -> int:
        """The rounds of training and of label counts."""
        return self.round_count + bool(self.label_step_count)

    def decode_input_map(self) -> InputMap:
        """Return the map that the participants apply to their rows."""
        return InputMap.decode(self.input_map, self.architecture.dimension, self.residual_scale)


class RoundRequest(msgspec.Struct, frozen=True):
    """What every participant receives in one round. `parameters` are float32 bytes."""

    round_index: int
    parameters: bytes
    learning_rates: tuple[float, ...]
    weight_decay: float


class Checkpoint(msgspec.Struct, frozen=True):
    """A model and the number of noise-free single-pass rows that its training is worth."""

    effective_size: float
    parameters: bytes


class LabelCounts(msgspec.Struct, frozen=True):
    """A seller's unproven histogram of its labels against its own pilot.

    Attributes:
        counts: Float32 bytes of shape `LABEL_COUNT_SHAPE`, over samples of the rows.
        noise_deviation: That of the privacy noise in each count.
    """

    counts: bytes
    noise_deviation: float

    def decode_counts(self) -> FloatArray:
        """Return the noisy counts by margin bin and outcome. See `models.label_counts`."""
        return decode_parameters(self.counts).reshape(LABEL_COUNT_SHAPE)


class PilotState(msgspec.Struct, frozen=True):
    """Resumable progress. The pilot has ended when `round_index == plan.total_round_count`."""

    round_index: int
    parameters: bytes
    parameter_sum: bytes
    summed_round_count: int
    effective_size: float
    answered_round_counts: tuple[int, ...]
    checkpoints: tuple[Checkpoint, ...]
    label_counts: LabelCounts | None = None
    format_version: int = PILOT_FORMAT_VERSION
    has_failed_challenge: bool = False


class PilotResult(msgspec.Struct, frozen=True):
    """A finished pilot, labelled by the mix that ran.

    Attributes:
        weights: Each seller's share of the updates.
        checkpoints: Ends with the pilot's model. Empty if the pilot ended before it had one.
        row_count: The weighted rows of the sellers that ran, or a solo pilot's audited rows. 0 in
            results of release 0.1.0.
        has_all_rounds: False in results of release 0.1.0, so use `is_complete`.
        credited_size: The effective size that a solo pilot's audited sketch implies. None in other
            pilots, and in results of release 0.2.0 and earlier.
        auditable_generation_count: By the exchange's own record, the seller can afford an outcome
            audit of it after up to this many generations of solo pilots, counted from its own.
        is_interrupted: It ended early because a seller no longer had its session. A training job
            is also interrupted if it lacks rounds for another reason, or a seller missed one.
        completed_round_count: Its rounds of training. None in release 0.2.0 and earlier.
        mixture_rho: What a solo pilot's generation has left for its mixture. 0 up to release 0.3.0.
        start: That of an outcome pilot, for its verdict. None up to release 0.4.0.
        has_failed_challenge: Its seller answered `PilotPlan.challenge` without gradient steps.
    """

    pilot_id: str
    architecture: Architecture
    seller_ids: tuple[str, ...]
    commitment_ids: tuple[str, ...]
    weights: tuple[float, ...]
    missing_seller_ids: tuple[str, ...]
    checkpoints: tuple[Checkpoint, ...]
    label_counts: LabelCounts | None = None
    row_count: int = 0
    has_all_rounds: bool = False
    format_version: int = PILOT_FORMAT_VERSION
    credited_size: float | None = None
    auditable_generation_count: int = 0
    is_interrupted: bool = False
    completed_round_count: int | None = None
    mixture_rho: float = 0.0
    start: PilotStart | None = None
    has_failed_challenge: bool = False

    @property
    def priced_size(self) -> float:
        """The effective size that valuations read. The result must have a checkpoint."""
        return self.credited_size or self.checkpoints[-1].effective_size

    @property
    def is_complete(self) -> bool:
        """Whether every round of training ran. Release 0.1.0 kept each checkpoint instead."""
        return self.has_all_rounds or len(self.checkpoints) == CHECKPOINT_COUNT


def decode_parameters(parameters: bytes) -> FloatArray:
    """Return a read-only float32 view of `parameters`."""
    return np.frombuffer(parameters, dtype="<f4")


def encode_parameters(parameters: FloatArray) -> bytes:
    """Return `parameters` as little-endian float32 bytes."""
    return parameters.astype("<f4").tobytes()


def start_pilot(plan: PilotPlan) -> PilotState:
    """Return the state before the first round. A cold start is public and equal for all pilots."""
    zeros = np.zeros(plan.architecture.parameter_count)
    cold_start: FloatArray = zeros
    if plan.architecture.hidden_units:
        cold_start = initialize_parameters(plan.architecture, np.random.default_rng(0))
    return PilotState(
        round_index=0,
        parameters=plan.initial_parameters or encode_parameters(cold_start),
        parameter_sum=encode_parameters(zeros),
        summed_round_count=0,
        effective_size=plan.initial_effective_size,
        answered_round_counts=(0,) * len(plan.participants),
        checkpoints=(),
    )


def build_round(plan: PilotPlan, state: PilotState) -> RoundRequest:
    """Return the request for round `state.round_index`."""
    if state.round_index == plan.round_count:
        return RoundRequest(state.round_index, state.parameters, (), 0.0)
    if (challenge := plan.challenge) and not state.round_index:
        rates = (challenge.learning_rate,) * plan.steps_per_round
        return RoundRequest(state.round_index, challenge.parameters, rates, 0.0)
    progress = (state.round_index + 0.5) / plan.round_count
    factor = 1 - (1 - _FINAL_RATE_FACTOR) * max(0, 2 * progress - 1)
    warmup = np.ones(plan.steps_per_round)
    if plan.architecture.hidden_units:
        # Momentum restarts in each round, and a full step along one raw gradient is unstable.
        warmup -= compute_momentum(len(warmup)) ** np.arange(1, len(warmup) + 1)
    learning_rates = tuple((plan.learning_rate * factor * warmup / warmup.mean()).tolist())
    return RoundRequest(state.round_index, state.parameters, learning_rates, plan.weight_decay)


def apply_round(plan: PilotPlan, state: PilotState, updates: Mapping[str, bytes]) -> PilotState:
    """Fold the untrusted `updates`, keyed by seller ID, into `state`.

    A malformed update counts as missing, and an oversized one is scaled down to what the protocol
    can produce.

    Raises:
        LatticeError: `seller_unavailable` if fewer than `plan.quorum` updates are valid.
    """
    if state.round_index == plan.round_count:
        return _apply_label_counts(plan, state, updates)
    previous = decode_parameters(state.parameters)
    steps = {
        participant: _validate_step(plan, participant, previous, updates.get(participant.seller_id))
        for participant in plan.participants
    }
    valid_steps = {participant: step for participant, step in steps.items() if step is not None}
    _require_quorum(plan, state, len(valid_steps))
    if plan.challenge and not state.round_index:
        (participant,) = valid_steps
        update = updates[participant.seller_id]
        is_passed = is_challenge_passed(plan.challenge, plan.architecture, update)
        state = msgspec.structs.replace(state, has_failed_challenge=not is_passed)
        valid_steps = {participant: np.zeros_like(previous)}
    total_weight = sum(participant.weight for participant in valid_steps)
    parameters = previous.astype(np.float64)
    for participant, step in valid_steps.items():
        parameters += participant.weight / total_weight * step
    state = msgspec.structs.replace(
        state,
        round_index=state.round_index + 1,
        parameters=encode_parameters(parameters),
        parameter_sum=encode_parameters(decode_parameters(state.parameter_sum) + parameters),
        summed_round_count=state.summed_round_count + 1,
        effective_size=state.effective_size + compute_round_size(plan, list(valid_steps)),
        answered_round_counts=tuple(
            count + (participant in valid_steps)
            for participant, count in zip(
                plan.participants, state.answered_round_counts, strict=True
            )
        ),
    )
    return _record_checkpoint(plan, state)


def finish_pilot(plan: PilotPlan, state: PilotState) -> PilotResult:
    """Return the result so far. A pilot that ended early has fewer checkpoints, perhaps none."""
    shares = {
        participant: participant.weight * count
        for participant, count in zip(plan.participants, state.answered_round_counts, strict=True)
        if count
    }
    # Rows have low weights in a continued pilot because earlier generations trained on them.
    row_counts = [x.weight if plan.initial_effective_size else x.row_count for x in shares]
    start = PilotStart(plan.initial_parameters, plan.input_map, plan.residual_scale)
    return PilotResult(
        pilot_id=plan.pilot_id,
        architecture=plan.architecture,
        seller_ids=tuple(participant.seller_id for participant in shares),
        commitment_ids=tuple(participant.commitment_id for participant in shares),
        weights=tuple(share / sum(shares.values()) for share in shares.values()),
        missing_seller_ids=tuple(
            participant.seller_id
            for participant, count in zip(
                plan.participants, state.answered_round_counts, strict=True
            )
            if count < min(state.round_index, plan.round_count)
        ),
        checkpoints=state.checkpoints,
        label_counts=state.label_counts,
        row_count=round(sum(row_counts)),
        has_all_rounds=state.round_index >= plan.round_count,
        completed_round_count=min(state.round_index, plan.round_count),
        start=start if plan.pilot_id.startswith(OUTCOME_PILOT_PREFIX) else None,
        has_failed_challenge=state.has_failed_challenge,
    )


def compute_round_size(plan: PilotPlan, participants: list[Participant]) -> float:
    """Return the noise-free batch size with the gradient variance of one round, over its steps.

    A clipped gradient is taken to have half the squared norm that `clip_norm` allows.
    """
    total_weight = sum(participant.weight for participant in participants)
    variance = 0.0
    for participant in participants:
        batch_size = participant.sampling_rate * participant.row_count
        noise = 2 * plan.architecture.parameter_count * participant.noise_multiplier**2
        variance += (participant.weight / total_weight) ** 2 * (batch_size + noise) / batch_size**2
    return plan.steps_per_round / variance


def _require_quorum(plan: PilotPlan, state: PilotState, update_count: int) -> None:
    if update_count < plan.quorum:
        raise LatticeError(
            ErrorCode.SELLER_UNAVAILABLE,
            f"round {state.round_index} has {update_count} valid updates, quorum={plan.quorum}",
        )


def _apply_label_counts(
    plan: PilotPlan, state: PilotState, updates: Mapping[str, bytes]
) -> PilotState:
    """End a solo pilot. Counts that are malformed or impossibly large are dropped."""
    _require_quorum(plan, state, len(updates))
    (participant,) = plan.participants
    update, label_counts = updates[participant.seller_id], None
    if len(update) == _LABEL_COUNT_BYTES and (abs(decode_parameters(update)) < _MAX_COUNT).all():
        deviation = participant.noise_multiplier * math.sqrt(plan.label_step_count)
        label_counts = LabelCounts(update, deviation)
    return msgspec.structs.replace(
        state, round_index=state.round_index + 1, label_counts=label_counts
    )


def _validate_step(
    plan: PilotPlan, participant: Participant, previous: FloatArray, update: bytes | None
) -> FloatArray | None:
    """Return the bounded change from `previous`, or None if `update` is absent or malformed."""
    if update is None or len(update) != previous.nbytes:
        return None
    parameters = decode_parameters(update)
    if not np.isfinite(parameters).all():
        return None
    step: FloatArray = parameters.astype(np.float64) - previous
    batch_size = participant.sampling_rate * participant.row_count
    noise_norm = participant.noise_multiplier * math.sqrt(len(step) / plan.steps_per_round)
    gradient_norm = plan.clip_norm * (1 + noise_norm / batch_size)
    decay_norm = plan.weight_decay * float(np.linalg.norm(previous))
    max_norm = (
        _UPDATE_NORM_MARGIN
        * plan.learning_rate
        * plan.steps_per_round
        * (gradient_norm + decay_norm)
    )
    return step * (max_norm / max(float(np.linalg.norm(step)), max_norm))


def _record_checkpoint(plan: PilotPlan, state: PilotState) -> PilotState:
    """Close the averaging window at each halving of `plan.round_count`; the first is burn-in."""
    boundaries = [plan.round_count >> shift for shift in range(CHECKPOINT_COUNT + 1)]
    if state.round_index not in boundaries:
        return state
    average = decode_parameters(state.parameter_sum) / state.summed_round_count
    checkpoints = state.checkpoints
    if state.round_index != boundaries[-1]:
        folded = plan.decode_input_map().fold_parameters(average, plan.architecture)
        checkpoints = (Checkpoint(state.effective_size, encode_parameters(folded)),)
    is_last = state.round_index == plan.round_count
    return msgspec.structs.replace(
        state,
        parameters=encode_parameters(average) if is_last else state.parameters,
        parameter_sum=bytes(len(state.parameter_sum)),
        summed_round_count=0,
        checkpoints=checkpoints,
    )
