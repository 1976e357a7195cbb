"""Which pilots run, on whom, and at what privacy cost.

A private pilot on `n` rows with `D` parameters and cost `rho` is worth about `n**2 * rho / D`
noise-free rows. Solo pilots run when a listing starts and after each append, and spend a
share of what each patient has left, so the budget never ends. Each generation continues the last
one, so their `n**2 * rho` add up (journal/pilot-schedule.md, journal/pilot-continuation.md).
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Literal, NamedTuple

import msgspec

from lattice_exchange.datasets.transform import PublicTransform
from lattice_exchange.models.network import Architecture
from lattice_exchange.privacy.accounting import (
    DEFAULT_ORDER,
    calibrate_noise_multiplier,
    compute_training_rho,
)
from lattice_exchange.privacy.cost_division import divide_generation_budget
from lattice_exchange.protocol.gateway.training_messages import (
    MAX_EXPECTED_BATCH_SIZE,
    MAX_ROUND_WORK,
    derive_pilot_id,
    name_outcome_pilot,
)
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.valuation.pilots.coordinator import (
    Participant,
    PilotPlan,
    PilotResult,
    compute_round_size,
)


class _Duration(NamedTuple):
    epoch_count: int
    min_steps_per_round: int
    max_steps_per_round: int
    max_batch_size: int


SOLO_WIDTH = 128
PILOT_WIDTHS = (16, 32, 64, 128, 256, 512, 1024)
MIN_RHO = 1e-3
# A `PilotState` has three float32 copies of the parameters, in one stored value of at most 15 MiB.
MAX_PARAMETER_COUNT = 1_310_000
# Every fully credited append reaches this factor.
GENERATION_GROWTH = 1.15

# An outcome audit costs this rho, but between these shares of the remaining pilot budget.
_OUTCOME_RHO, _MIN_OUTCOME_SHARE, _MAX_OUTCOME_SHARE = 0.045, 0.12, 0.4
# The least share of a row's budget that remains after a generation and the audits of its pilots.
MIN_GENERATION_REMAINDER = (1 - sum(divide_generation_budget())) * (1 - _MAX_OUTCOME_SHARE) ** 2
_JOB_BUDGET_SHARE = 0.5
# The linear pilot's part of a generation's cost. The sketch already gives a linear model of the
# table's columns, so this rises with the share of the features that the projection drops.
_MIN_LINEAR_SHARE, _MAX_LINEAR_SHARE = 0.1, 0.7
# Beyond this many rows, the linear pilot has little noise, and its part falls with their root.
_MAX_FULL_LINEAR_ROW_COUNT = 50_000
# With fewer units for the root of its parameter count, an MLP pilot learns only noise.
_MIN_MLP_ROW_RATIO = 4

_ROUND_COUNT = 16
# A payment waits for an outcome pilot, whose test allows for its smaller effective size.
_MAX_OUTCOME_SAMPLE_COUNT = 4_000_000
# Subsampling amplifies privacy fully only at noise multipliers above about 1.5, which takes large
# batches. At 12 epochs of 1,024 steps, the same rho needs twice the noise.
_MLP_DURATION = _Duration(30, min_steps_per_round=16, max_steps_per_round=32, max_batch_size=32_768)
_LINEAR_DURATION = _Duration(20, min_steps_per_round=8, max_steps_per_round=32, max_batch_size=8192)
# On a wide encoder, the linear pilot of a small table gets more epochs, to reach this many samples.
_MIN_WIDE_SAMPLE_COUNT, _MAX_WIDE_EPOCH_COUNT = 800_000, 64
# A larger table first gets more steps of this batch size, and then larger batches.
_TARGET_BATCH_SIZE = 12_288
# Below this many effective rows per audited row, a job cannot improve on the stored pilots.
_MIN_JOB_SIZE_RATIO = 0.5
# Beyond this ratio of noise variance to sampling variance, more privacy buys little accuracy.
_TARGET_NOISE_RATIO = 0.25


@dataclass(frozen=True)
class PilotCandidate:
    """A seller that could take part.

    Attributes:
        row_count: Its audited rows, or its patients if they are fewer.
        remaining_rho: The most that any of its rows has left for the purpose.
        mean_row_weight: Below 1 if some rows have less left. See `Budget`.
        unit_count: The units that its node samples, if they are more than `row_count`.
    """

    seller_id: str
    commitment_id: str
    row_count: int
    remaining_rho: float
    order: int = DEFAULT_ORDER
    mean_row_weight: float = 1.0
    unit_count: int = 0

    @property
    def weighted_row_count(self) -> int:
        """The sum of the rows' weights."""
        return max(1, round(self.row_count * self.mean_row_weight))


def build_architecture(
    transform: PublicTransform, class_count: int, hidden_units: int = 0
) -> Architecture:
    """Return the network that reads every feature of a market."""
    return Architecture(transform.dimension, hidden_units, class_count, transform.residual_width)


def get_pilot_width(model: ModelSpec) -> int:
    """Return the grid width nearest to `model` on a log scale; 0 for logistic regression."""
    if model.kind == "logistic_regression":
        return 0
    return min(PILOT_WIDTHS, key=lambda width: abs(math.log(width / model.hidden_units)))


def is_state_storable(architecture: Architecture) -> bool:
    """Return whether a pilot or a training job of `architecture` can store its progress."""
    return architecture.parameter_count <= MAX_PARAMETER_COUNT


def plan_solo_pilots(candidate: PilotCandidate, linear: Architecture) -> list[PilotPlan]:
    """Plan one generation of pilots on one listing alone: `linear`, and then the MLP."""
    dropped_share = 1 - linear.dimension / max(linear.residual_width, linear.dimension)
    linear_share = _MIN_LINEAR_SHARE + (_MAX_LINEAR_SHARE - _MIN_LINEAR_SHARE) * dropped_share
    size_ratio = max(candidate.row_count / _MAX_FULL_LINEAR_ROW_COUNT, 1)
    linear_share = max(linear_share / math.sqrt(size_ratio), _MIN_LINEAR_SHARE)
    budget_share = divide_generation_budget(candidate.row_count, candidate.mean_row_weight).pilots
    mlp = msgspec.structs.replace(linear, hidden_units=SOLO_WIDTH)
    is_small = candidate.row_count < _MIN_MLP_ROW_RATIO * math.sqrt(mlp.parameter_count)
    if is_small or not is_state_storable(mlp):
        linear_share = 1.0
    plans = [
        _plan_training(
            f"solo/{candidate.commitment_id}",
            "pilot",
            msgspec.structs.replace(linear, hidden_units=hidden_units),
            [candidate],
            budget_share * share,
            has_label_round=True,
        )
        for hidden_units, share in ((0, linear_share), (SOLO_WIDTH, 1 - linear_share))
    ]
    return [plan for plan in plans if plan is not None and is_state_storable(plan.architecture)]


def plan_outcome_pilot(candidate: PilotCandidate, solo: PilotResult) -> PilotPlan | None:
    """Plan a smaller repetition of `solo`; None if it is not affordable."""
    return _plan_training(
        name_outcome_pilot(solo.pilot_id, solo.commitment_ids[0]),
        "pilot",
        solo.architecture,
        [candidate],
        compute_outcome_share(candidate.remaining_rho),
        max_sample_count=_MAX_OUTCOME_SAMPLE_COUNT,
    )


def compute_outcome_share(remaining_rho: float) -> float:
    """Return the share of the pilot budget `remaining_rho` that an outcome pilot may cost."""
    share = _OUTCOME_RHO / max(remaining_rho, _OUTCOME_RHO)
    return min(max(share, _MIN_OUTCOME_SHARE), _MAX_OUTCOME_SHARE)


def compute_earlier_rho(remaining_rho: float, outcome_pilot_count: int) -> float:
    """Return the pilot budget of which that many outcome pilots leave `remaining_rho`."""
    for _ in range(outcome_pilot_count):
        least, most = (remaining_rho / (1 - x) for x in (_MIN_OUTCOME_SHARE, _MAX_OUTCOME_SHARE))
        remaining_rho = min(max(remaining_rho + _OUTCOME_RHO, least), most)
    return remaining_rho


def plan_training_job(
    job_id: str,
    candidates: Sequence[PilotCandidate],
    architecture: Architecture,
    weights: Sequence[float] | None = None,
) -> PilotPlan | None:
    """Plan full-scale training for a purchase; None if the budget is too small to add gain.

    A model that fails `is_state_storable` gets no job either.
    """
    if not is_state_storable(architecture):
        return None
    plan = _plan_training(
        f"job/{job_id}", "training", architecture, candidates, _JOB_BUDGET_SHARE, weights=weights
    )
    if plan is None:
        return None
    effective_size = plan.round_count * compute_round_size(plan, list(plan.participants))
    row_count = sum(candidate.row_count for candidate in candidates)
    return plan if effective_size >= _MIN_JOB_SIZE_RATIO * row_count else None


def compute_quorum(participant_count: int) -> int:
    """Return the least number of participants whose updates complete a round."""
    return (participant_count + 1) // 2


def _plan_training(
    name: str,
    purpose: Literal["pilot", "training"],
    architecture: Architecture,
    candidates: Sequence[PilotCandidate],
    budget_share: float,
    *,
    weights: Sequence[float] | None = None,
    max_sample_count: float = math.inf,
    has_label_round: bool = False,
) -> PilotPlan | None:
    """Plan training that costs each candidate at most `budget_share` of its remaining budget."""
    if not candidates or any(
        c.remaining_rho * budget_share < MIN_RHO or not c.row_count for c in candidates
    ):
        return None
    row_count = max(candidate.row_count for candidate in candidates)
    duration = _select_duration(architecture, row_count)
    max_round_size = MAX_ROUND_WORK / architecture.parameter_count
    round_size = duration.epoch_count * row_count / _ROUND_COUNT
    steps_per_round = round(min(round_size, max_round_size) / _TARGET_BATCH_SIZE)
    steps_per_round = min(
        max(steps_per_round, duration.min_steps_per_round), duration.max_steps_per_round
    )
    max_round_size = min(max_round_size, max_sample_count / _ROUND_COUNT)
    max_batch_size = min(duration.max_batch_size, max_round_size / steps_per_round)
    label_step_count = 3 * steps_per_round // 4 if has_label_round else 0
    step_count = _ROUND_COUNT * steps_per_round + label_step_count
    participants = tuple(
        _plan_participant(candidate, weight, architecture, step_count, budget_share, max_batch_size)
        for candidate, weight in zip(
            candidates, weights or [c.row_count for c in candidates], strict=True
        )
    )
    # The ratio of a gradient's signal to its noise over the whole of training: n * sqrt(rho / D),
    # less what subsampling fails to amplify. Averaging lowers a linear model's noise, but the
    # participants' networks would diverge within a round of longer steps.
    signals = [x.row_count * x.sampling_rate / x.noise_multiplier for x in participants]
    signal = max(signals) if architecture.hidden_units else math.hypot(*signals)
    signal *= math.sqrt(step_count / (2 * architecture.parameter_count))
    step_length, clip_factor, total_decay = _tune_optimizer(architecture, signal, steps_per_round)
    return PilotPlan(
        pilot_id=derive_pilot_id(name, architecture.hidden_units),
        purpose=purpose,
        architecture=architecture,
        participants=participants,
        round_count=_ROUND_COUNT,
        steps_per_round=steps_per_round,
        clip_norm=clip_factor * math.sqrt(architecture.dimension),
        learning_rate=step_length / clip_factor,
        weight_decay=total_decay * clip_factor / (step_length * step_count),
        quorum=compute_quorum(len(participants)),
        label_step_count=label_step_count,
    )


def _select_duration(architecture: Architecture, row_count: int) -> _Duration:
    if architecture.hidden_units:
        return _MLP_DURATION
    epoch_count = min(_MIN_WIDE_SAMPLE_COUNT // row_count, _MAX_WIDE_EPOCH_COUNT)
    if architecture.residual_width and epoch_count > _LINEAR_DURATION.epoch_count:
        return _LINEAR_DURATION._replace(epoch_count=epoch_count)
    return _LINEAR_DURATION


class _Optimizer(NamedTuple):
    step_length: float
    clip_factor: float
    total_decay: float


def _tune_optimizer(architecture: Architecture, signal: float, steps_per_round: int) -> _Optimizer:
    """With less noise, longer steps converge further and looser clipping leaves less bias."""
    if not architecture.hidden_units:
        # The best total length lets the accumulated noise move a row's logits by about 1.
        total_length = 1.2 * signal * math.sqrt(2 * architecture.parameter_count)
        step_length = total_length / (_ROUND_COUNT * steps_per_round * architecture.dimension)
        return _Optimizer(min(step_length, 4), min(max(math.sqrt(signal / 1150), 0.3), 1), 0)
    # The accumulated noise grows with the signal, and the weight decay removes it again.
    # Longer steps than `max_length` silence most hidden units. A longer round has more momentum.
    max_length = 0.75 * steps_per_round * min(64 / architecture.dimension, 1) ** 0.75
    step_length = min(max((signal / 120) ** 1.3, 0.5), max_length)
    clip_factor = min(max(math.sqrt(signal / 1200), 0.5), 0.75)
    return _Optimizer(step_length, clip_factor, min(max(math.sqrt(signal / 2400), 0.4), 0.8))


def _plan_participant(
    candidate: PilotCandidate,
    weight: float,
    architecture: Architecture,
    step_count: int,
    budget_share: float,
    max_batch_size: float,
) -> Participant:
    epoch_count = _select_duration(architecture, candidate.row_count).epoch_count
    batch_size = min(epoch_count * candidate.row_count / step_count, max_batch_size)
    sampling_rate = min(
        batch_size / candidate.row_count, MAX_EXPECTED_BATCH_SIZE / max(2 * candidate.unit_count, 1)
    )
    noise_multiplier = max(
        calibrate_noise_multiplier(
            sampling_rate, step_count, budget_share * candidate.remaining_rho, candidate.order
        ),
        math.sqrt(_TARGET_NOISE_RATIO * batch_size / (2 * architecture.parameter_count)),
    )
    return Participant(
        seller_id=candidate.seller_id,
        commitment_id=candidate.commitment_id,
        row_count=candidate.weighted_row_count,
        sampling_rate=sampling_rate,
        noise_multiplier=noise_multiplier,
        rho=compute_training_rho(sampling_rate, noise_multiplier, step_count, candidate.order),
        weight=float(weight),
    )
