"""Which pilots run, on whom, and at what privacy cost.

A private pilot on `n` rows with `D` parameters and cost `rho` is worth about `n**2 * rho / D`
noise-free rows. The cost of matching full training therefore falls as `1 / n`: a large seller
pays almost nothing, and a small one spends its allowance once, on the pilots that every later task
reuses.
"""

import hashlib
import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Literal

from lattice_exchange.models.network import Architecture
from lattice_exchange.privacy.accounting import (
    DEFAULT_ORDER,
    calibrate_noise_multiplier,
    compute_training_rho,
)
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.valuation.pilots.coordinator import (
    Participant,
    PilotPlan,
    PilotResult,
    compute_round_size,
)

SOLO_WIDTH = 128
PILOT_WIDTHS = (16, 32, 64, 128, 256, 512)
MAX_JOINT_SELLER_COUNT = 4
MIN_JOINT_ROW_COUNT = 50_000
MIN_RHO = 1e-3

_ROUND_COUNT = 16
_MIN_STEPS_PER_ROUND, _MAX_STEPS_PER_ROUND = 16, 64
# A payment waits for an outcome pilot, whose test allows for its smaller effective size.
_MAX_OUTCOME_STEPS_PER_ROUND = 24
# Subsampling amplifies privacy fully only at noise multipliers above about 1.5, which takes large
# batches. At 12 epochs of 1,024 steps, the same rho needs twice the noise.
_EPOCH_COUNT = 30
_MAX_BATCH_SIZE = 8192
# Below this many effective rows per audited row, a job cannot improve on the stored pilots.
_MIN_JOB_SIZE_RATIO = 0.5
# Beyond this ratio of noise variance to sampling variance, more privacy buys little accuracy.
_TARGET_NOISE_RATIO = 0.25


@dataclass(frozen=True)
class PilotCandidate:
    """A seller that could take part, with its audited size and its budget for the purpose."""

    seller_id: str
    commitment_id: str
    row_count: int
    remaining_rho: float
    order: int = DEFAULT_ORDER


def get_pilot_width(model: ModelSpec) -> int:
    """Return the grid width nearest to `model` on a log scale; 0 for logistic regression."""
    if model.kind == "logistic_regression":
        return 0
    return min(PILOT_WIDTHS, key=lambda width: abs(math.log(width / model.hidden_units)))


def plan_solo_pilots(
    candidate: PilotCandidate, *, dimension: int, class_count: int
) -> list[PilotPlan]:
    """Plan the pilots on one commitment alone: logistic regression, then the MLP."""
    plans = [
        _plan_training(
            f"solo/{candidate.commitment_id}",
            "pilot",
            Architecture(dimension, hidden_units, class_count),
            [candidate],
            budget_share,
        )
        for hidden_units, budget_share in ((0, 0.1), (SOLO_WIDTH, 0.72))
    ]
    return [plan for plan in plans if plan is not None]


def plan_joint_pilot(
    candidates: Sequence[PilotCandidate],
    *,
    dimension: int,
    class_count: int,
    hidden_units: int,
    finished: Sequence[PilotResult],
) -> PilotPlan | None:
    """Plan a pilot across the sellers that give the most effective rows per unit of privacy.

    Returns:
        None if a pilot in `finished` already covers `hidden_units`, or none is affordable.
    """
    if hidden_units == 0 or any(
        result.checkpoints and result.architecture.hidden_units == hidden_units
        for result in finished
    ):
        return None
    eligible = [c for c in candidates if c.row_count >= MIN_JOINT_ROW_COUNT]
    eligible.sort(key=lambda c: (-(c.row_count**2) * c.remaining_rho, c.seller_id))
    selected = eligible[:MAX_JOINT_SELLER_COUNT]
    if len(selected) < 2:
        return None
    architecture = Architecture(dimension, hidden_units, class_count)
    return _plan_training(_name_mix("joint", selected), "pilot", architecture, selected, 0.25)


def plan_outcome_pilot(
    candidates: Sequence[PilotCandidate], *, dimension: int, class_count: int, hidden_units: int
) -> PilotPlan | None:
    """Plan a fresh pilot on purchased commitments; None if it is not affordable."""
    architecture = Architecture(dimension, hidden_units, class_count)
    name, max_steps = _name_mix("outcome", candidates), _MAX_OUTCOME_STEPS_PER_ROUND
    return _plan_training(name, "pilot", architecture, candidates, 0.25, max_steps=max_steps)


def plan_training_job(
    job_id: str,
    candidates: Sequence[PilotCandidate],
    *,
    dimension: int,
    class_count: int,
    hidden_units: int,
    weights: Sequence[float] | None = None,
) -> PilotPlan | None:
    """Plan full-scale training for a purchase; None if the budget is too small to add gain."""
    architecture = Architecture(dimension, hidden_units, class_count)
    plan = _plan_training(f"job/{job_id}", "training", architecture, candidates, 0.25, weights)
    if plan is None:
        return None
    effective_size = plan.round_count * compute_round_size(plan, list(plan.participants))
    row_count = sum(candidate.row_count for candidate in candidates)
    return plan if effective_size >= _MIN_JOB_SIZE_RATIO * row_count else None


def _name_mix(scope: str, candidates: Sequence[PilotCandidate]) -> str:
    return "/".join([scope, *sorted(candidate.commitment_id for candidate in candidates)])


def _plan_training(
    name: str,
    purpose: Literal["pilot", "training"],
    architecture: Architecture,
    candidates: Sequence[PilotCandidate],
    budget_share: float,
    weights: Sequence[float] | None = None,
    max_steps: int = _MAX_STEPS_PER_ROUND,
) -> PilotPlan | None:
    """Plan training that costs each candidate at most `budget_share` of its remaining budget."""
    if not candidates or any(c.remaining_rho * budget_share < MIN_RHO for c in candidates):
        return None
    # The ratio of a gradient's signal to its noise, over the whole of training.
    signal = math.hypot(
        *(c.row_count * math.sqrt(budget_share * c.remaining_rho) for c in candidates)
    )
    signal /= math.sqrt(architecture.parameter_count)
    row_count = max(c.row_count for c in candidates) if architecture.hidden_units else 0
    steps_per_round = round(_EPOCH_COUNT * row_count / (_MAX_BATCH_SIZE * _ROUND_COUNT))
    steps_per_round = min(max(steps_per_round, _MIN_STEPS_PER_ROUND), max_steps)
    step_count = _ROUND_COUNT * steps_per_round
    participants = tuple(
        _plan_participant(candidate, weight, architecture, step_count, budget_share)
        for candidate, weight in zip(
            candidates, weights or [c.row_count for c in candidates], strict=True
        )
    )
    # With less noise, longer steps converge further and looser clipping leaves less bias.
    step_length = min(max(1.9 * (signal / 450) ** 0.7, 0.5), 7)
    step_length *= (_MIN_STEPS_PER_ROUND / steps_per_round) ** 0.22
    clip_factor = min(max(math.sqrt(signal / 1400), 0.5), 2.0)
    total_decay = 0.4
    if not architecture.hidden_units:
        step_length, clip_factor, total_decay = min(step_length / 2, 1), max(clip_factor, 0.7), 0
    digest = hashlib.sha256(f"{name}/{architecture.hidden_units}".encode()).hexdigest()
    return PilotPlan(
        pilot_id=f"{name.partition('/')[0]}-{digest[:24]}",
        purpose=purpose,
        architecture=architecture,
        participants=participants,
        round_count=_ROUND_COUNT,
        steps_per_round=steps_per_round,
        clip_norm=clip_factor * math.sqrt(architecture.dimension),
        learning_rate=step_length / clip_factor,
        weight_decay=total_decay * clip_factor / (step_length * step_count),
        quorum=(len(participants) + 1) // 2,
    )


def _plan_participant(
    candidate: PilotCandidate,
    weight: float,
    architecture: Architecture,
    step_count: int,
    budget_share: float,
) -> Participant:
    batch_size = min(_EPOCH_COUNT * candidate.row_count / step_count, _MAX_BATCH_SIZE)
    sampling_rate = batch_size / candidate.row_count
    noise_multiplier = max(
        calibrate_noise_multiplier(
            sampling_rate, step_count, budget_share * candidate.remaining_rho, candidate.order
        ),
        math.sqrt(_TARGET_NOISE_RATIO * batch_size / (2 * architecture.parameter_count)),
    )
    return Participant(
        seller_id=candidate.seller_id,
        commitment_id=candidate.commitment_id,
        row_count=candidate.row_count,
        sampling_rate=sampling_rate,
        noise_multiplier=noise_multiplier,
        rho=compute_training_rho(sampling_rate, noise_multiplier, step_count, candidate.order),
        weight=float(weight),
    )
