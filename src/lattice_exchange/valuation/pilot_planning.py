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
from lattice_exchange.privacy.accounting import calibrate_noise_multiplier, compute_training_rho
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.valuation.pilots import Participant, PilotPlan, PilotResult

SOLO_WIDTH = 128
PILOT_WIDTHS = (16, 32, 64, 128, 256, 512)
MAX_JOINT_SELLER_COUNT = 4
MIN_JOINT_ROW_COUNT = 50_000
MIN_RHO = 1e-3

_MAX_BATCH_SIZE = 32_768
# Beyond this ratio of noise variance to sampling variance, more privacy buys little accuracy.
_TARGET_NOISE_RATIO = 0.25


@dataclass(frozen=True)
class PilotCandidate:
    """A seller that could take part, with its audited size and its budget for the purpose."""

    seller_id: str
    commitment_id: str
    row_count: int
    remaining_rho: float


@dataclass(frozen=True)
class _Recipe:
    round_count: int
    steps_per_round: int
    epoch_count: float
    min_batch_size: int
    learning_rate: float
    clip_factor: float


_LOGISTIC_RECIPE = _Recipe(16, 32, 4, 512, 0.5, 1.0)
_MLP_RECIPE = _Recipe(32, 32, 6, 512, 0.5, 1.0)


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
        for hidden_units, budget_share in ((0, 0.25), (SOLO_WIDTH, 0.65))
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
    """Plan a cold-start pilot on purchased commitments; None if it is not affordable."""
    architecture = Architecture(dimension, hidden_units, class_count)
    return _plan_training(_name_mix("outcome", candidates), "pilot", architecture, candidates, 0.25)


def plan_training_job(
    job_id: str,
    candidates: Sequence[PilotCandidate],
    *,
    dimension: int,
    class_count: int,
    hidden_units: int,
    weights: Sequence[float] | None = None,
    initial_parameters: bytes = b"",
) -> PilotPlan | None:
    """Plan full-scale training for a purchase; None if the budget is too small to add gain."""
    architecture = Architecture(dimension, hidden_units, class_count)
    plan = _plan_training(
        f"job/{job_id}", "training", architecture, candidates, 0.25, weights, initial_parameters
    )
    return plan


def _name_mix(scope: str, candidates: Sequence[PilotCandidate]) -> str:
    return "/".join([scope, *sorted(candidate.commitment_id for candidate in candidates)])


def _plan_training(
    name: str,
    purpose: Literal["pilot", "training"],
    architecture: Architecture,
    candidates: Sequence[PilotCandidate],
    budget_share: float,
    weights: Sequence[float] | None = None,
    initial_parameters: bytes = b"",
) -> PilotPlan | None:
    """Plan training that costs each candidate at most `budget_share` of its remaining budget."""
    if not candidates or any(c.remaining_rho * budget_share < MIN_RHO for c in candidates):
        return None
    recipe = _MLP_RECIPE if architecture.hidden_units else _LOGISTIC_RECIPE
    participants = tuple(
        _plan_participant(candidate, weight, architecture, recipe, budget_share)
        for candidate, weight in zip(
            candidates, weights or [c.row_count for c in candidates], strict=True
        )
    )
    digest = hashlib.sha256(f"{name}/{architecture.hidden_units}".encode()).hexdigest()
    return PilotPlan(
        pilot_id=f"{name.partition('/')[0]}-{digest[:24]}",
        purpose=purpose,
        architecture=architecture,
        participants=participants,
        round_count=recipe.round_count,
        steps_per_round=recipe.steps_per_round,
        clip_norm=recipe.clip_factor * math.sqrt(architecture.dimension),
        learning_rate=recipe.learning_rate,
        weight_decay=0.0,
        quorum=(len(participants) + 1) // 2,
        initial_parameters=initial_parameters,
    )


def _plan_participant(
    candidate: PilotCandidate,
    weight: float,
    architecture: Architecture,
    recipe: _Recipe,
    budget_share: float,
) -> Participant:
    step_count = recipe.round_count * recipe.steps_per_round
    batch_size = recipe.epoch_count * candidate.row_count / step_count
    batch_size = min(max(batch_size, recipe.min_batch_size), _MAX_BATCH_SIZE, candidate.row_count)
    sampling_rate = batch_size / candidate.row_count
    noise_multiplier = max(
        calibrate_noise_multiplier(
            sampling_rate, step_count, budget_share * candidate.remaining_rho
        ),
        math.sqrt(_TARGET_NOISE_RATIO * batch_size / (2 * architecture.parameter_count)),
    )
    return Participant(
        seller_id=candidate.seller_id,
        commitment_id=candidate.commitment_id,
        row_count=candidate.row_count,
        sampling_rate=sampling_rate,
        noise_multiplier=noise_multiplier,
        rho=compute_training_rho(sampling_rate, noise_multiplier, step_count),
        weight=float(weight),
    )
