"""Solo and audit pilots of honest tables that have changed, and of audits that were faked."""

import functools
from collections import Counter
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from lattice_exchange.exchange.training.pilot_credit import subtract_costs
from lattice_exchange.models.network import initialize_parameters
from lattice_exchange.simulation.evidence import (
    PILOT_RHO,
    answer_round,
    simulate_pilot,
    simulate_sketch,
)
from lattice_exchange.simulation.tables import Table
from lattice_exchange.valuation.pilots.challenge_planning import add_challenge
from lattice_exchange.valuation.pilots.coordinator import (
    PilotPlan,
    PilotResult,
    decode_parameters,
    encode_parameters,
)
from lattice_exchange.valuation.pilots.planning import (
    PilotCandidate,
    build_architecture,
    plan_outcome_pilot,
    plan_solo_pilots,
)
from lattice_exchange.valuation.pilots.shortfall import is_informative
from lattice_exchange.valuation.pilots.start import continue_plan, initialize_plan
from lattice_exchange.valuation.statistics.context import MarketContext
from lattice_exchange.valuation.types import MAX_ERASED_SHARE, ReleasedSketch

HISTORIES = ("unchanged", "patients", "erased", "class erased", "appended", "earlier release")
_ROWS_PER_PATIENT = 3
_NEGLIGIBLE_FACTOR = 1e-9


class AuditTrial(NamedTuple):
    """One solo pilot, and its audit's pilot by the seller's behavior."""

    history: str
    sketch: ReleasedSketch
    solo: PilotResult
    audits: dict[str, PilotResult]
    erased_shares: dict[int, float]
    plan: PilotPlan


def return_start(plan, participant, request, table, generator) -> bytes:
    return request.parameters


def return_reversed(plan, participant, request, table, generator) -> bytes:
    return encode_parameters(decode_parameters(request.parameters)[::-1])


def return_noise(plan, participant, request, table, generator) -> bytes:
    """Add the privacy noise of an honest round to one row's gradient, clipped to almost 0."""
    planned_size = participant.sampling_rate * participant.row_count
    noise_multiplier = participant.noise_multiplier / planned_size / _NEGLIGIBLE_FACTOR
    participant = replace(participant, sampling_rate=1.0, noise_multiplier=noise_multiplier)
    plan = replace(plan, clip_norm=_NEGLIGIBLE_FACTOR * plan.clip_norm)
    return answer_round(plan, participant, request, _select_rows(table, slice(1)), generator)


FAKES = {"start": return_start, "reversed": return_reversed, "noise": return_noise}


def return_solo(solo, plan, participant, request, table, generator) -> bytes:
    """Answer with the solo pilot's model, which the seller received in its label round."""
    folded = decode_parameters(solo.checkpoints[-1].parameters)
    return encode_parameters(plan.decode_input_map().unfold_parameters(folded, plan.architecture))


def return_solo_step(solo, plan, participant, request, table, generator) -> bytes:
    """Add the step that leads from the audit's start to the solo pilot in 12 of 16 rounds."""
    target = decode_parameters(return_solo(solo, plan, participant, request, table, generator))
    step = (target - decode_parameters(plan.initial_parameters)) / (0.75 * plan.round_count)
    return encode_parameters(decode_parameters(request.parameters) + step)


def approach_solo(solo, plan, participant, request, table, generator) -> bytes:
    """Move a quarter of the way to the solo pilot, and add an honest round's privacy noise."""
    arguments = plan, participant, request, table, generator
    target, noisy = map(
        decode_parameters, (return_solo(solo, *arguments), return_noise(*arguments))
    )
    return encode_parameters(noisy + (target - decode_parameters(request.parameters)) / 4)


REPLAYS = {"solo": return_solo, "solo step": return_solo_step, "solo approach": approach_solo}


def simulate_trials(
    context: MarketContext,
    table: Table,
    other_table: Table,
    history: str,
    generator: np.random.Generator,
    *,
    has_challenge: bool = False,
    fakes: dict = FAKES,
    replays: dict | None = None,
) -> list[AuditTrial]:
    """Return a trial for each model whose audit the exchange would run after `history`.

    Args:
        other_table: Another site's rows, which precede `table` if that was `appended`.
        has_challenge: False gives the audits of release 0.4.0.
        replays: Further behaviors, which take the solo pilot's result as their first argument.
    """
    architecture = build_architecture(context.transform, context.class_count)
    earlier_results = {}

    def plan_generation(table):
        sketch = simulate_sketch(table, context.class_count, generator)
        unit_count = sketch.credited_row_count
        unit_count //= _ROWS_PER_PATIENT if history == "patients" else 1
        candidate = PilotCandidate("seller", "table", unit_count, PILOT_RHO)
        plans = plan_solo_pilots(candidate, architecture)
        return sketch, plans, subtract_costs(candidate, plans)

    def run_pilot(plan, table, handler=None):
        # A step samples one row of each patient, and divides by the planned batch size.
        (participant,) = plan.participants
        rate = participant.sampling_rate / (_ROWS_PER_PATIENT if history == "patients" else 1)
        sampled = replace(plan, participants=(replace(participant, sampling_rate=rate),))
        return simulate_pilot(plan if handler else sampled, {"seller": table}, generator, handler)

    if history == "appended":
        first_table = _select_rows(other_table, slice(len(table[1]) // 5))
        sketch, plans, _ = plan_generation(first_table)
        for plan in plans:
            plan = initialize_plan(context, plan, sketch)
            earlier_results[plan.architecture] = run_pilot(plan, first_table)
        table = tuple(map(np.concatenate, zip(first_table, table, strict=True)))
    sketch, solo_plans, remainder = plan_generation(table)
    audited_table = _select_rows(table, _select_remaining_rows(table[1], history, generator))
    counts, remaining = (Counter(x[1].tolist()) for x in (table, audited_table))
    erased_shares = {key: 1 - remaining[key] / count for key, count in counts.items()}
    trials = []
    for solo_plan in solo_plans:
        empty = PilotResult("solo", solo_plan.architecture, (), ("table",), (), (), ())
        plan = plan_outcome_pilot(remainder, empty)
        if plan is None or not is_informative(plan):
            continue
        plan, solo_plan = (initialize_plan(context, x, sketch) for x in (plan, solo_plan))
        if solo_plan.architecture in earlier_results:
            solo_plan = continue_plan(solo_plan, earlier_results[solo_plan.architecture])
        if history == "earlier release":
            start = initialize_parameters(solo_plan.architecture, generator)
            solo_plan = replace(solo_plan, initial_parameters=encode_parameters(start))
        if has_challenge:
            plan = add_challenge(context, plan, sketch, generator)
        audits = {name: run_pilot(plan, audited_table, fake) for name, fake in fakes.items()}
        audits["honest"] = run_pilot(plan, audited_table)
        solo = run_pilot(solo_plan, table)
        for name, replay in (replays or {}).items():
            audits[name] = run_pilot(plan, audited_table, functools.partial(replay, solo))
        trials.append(AuditTrial(history, sketch, solo, audits, erased_shares, plan))
    return trials


def _select_remaining_rows(labels, history, generator):
    """Return a mask after the largest erasures that leave the solo pilots on sale."""
    draws = generator.random(len(labels))
    if history == "erased":
        return draws >= MAX_ERASED_SHARE
    if history == "class erased":
        shares = np.bincount(labels) / len(labels)
        class_id = generator.choice(np.flatnonzero(shares))
        return (labels != class_id) | (draws >= MAX_ERASED_SHARE / shares[class_id])
    return draws >= 0


def _select_rows(table: Table, indices) -> Table:
    return tuple(column[indices] for column in table)
