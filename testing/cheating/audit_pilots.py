"""The solo pilot and the audit pilot of honest sellers, and of those that an audit should catch."""

import functools
from typing import NamedTuple

import numpy as np

from lattice_exchange.simulation.evidence import (
    PILOT_RHO,
    Table,
    select_enrolled_rows,
    simulate_pilot,
    simulate_sketch,
)
from lattice_exchange.valuation.pilots.coordinator import PilotPlan, PilotResult
from lattice_exchange.valuation.pilots.planning import (
    PilotCandidate,
    build_architecture,
    plan_outcome_pilot,
    plan_solo_pilots,
)
from lattice_exchange.valuation.pilots.shortfall import is_informative
from lattice_exchange.valuation.pilots.start import initialize_plan
from lattice_exchange.valuation.statistics.context import MarketContext
from testing.cheating.fabrication import Records
from testing.cheating.simulated_evidence import quantize_records
from testing.cheating.simulated_nodes import NODES_BY_ENGINE

HONEST = "honest"
# The engine that answers the solo pilot, and the one that answers the audit's. None is unmodified.
ENGINES_BY_BEHAVIOR = {
    HONEST: (None, None),
    "borrowed once": ("borrowed-updates", None),
    "noise-free once": ("forged-updates", None),
    "replays its first round": (None, "replayed-updates"),
    "returns the start": (None, "unchanged-updates"),
}


class PilotPair(NamedTuple):
    """What an outcome audit compares."""

    behavior: str
    audit: PilotResult
    solo: PilotResult


def simulate_pilot_pairs(
    context: MarketContext, tables: dict[str, Records], generator: np.random.Generator
) -> list[PilotPair]:
    """Simulate each seller as honest. The second largest also cheats, with the largest as donor."""
    ordered = sorted(tables.values(), key=lambda records: -len(records.labels))
    donor_table, pairs = quantize_records(context, ordered[0]), []
    for index, records in enumerate(ordered):
        behaviors = list(ENGINES_BY_BEHAVIOR) if index == 1 else [HONEST]
        table = quantize_records(context, records)
        pairs += _simulate_seller(context, table, donor_table, behaviors, generator)
    return pairs


def _simulate_seller(
    context: MarketContext,
    table: Table,
    donor_table: Table,
    behaviors: list[str],
    generator: np.random.Generator,
) -> list[PilotPair]:
    """Return a pair for each behavior and each model for which the exchange would audit."""
    sketch = simulate_sketch(table, context.class_count, generator)
    tables = {"seller": select_enrolled_rows(table, sketch)}
    architecture = build_architecture(context.transform, context.class_count)
    build_candidate = functools.partial(
        PilotCandidate, "seller", "table", sketch.credited_row_count
    )
    solo_plans = plan_solo_pilots(build_candidate(PILOT_RHO), architecture)
    candidate = build_candidate(PILOT_RHO - sum(plan.participants[0].rho for plan in solo_plans))

    @functools.cache
    def run_pilot(plan: PilotPlan, engine: str | None) -> PilotResult:
        node = NODES_BY_ENGINE[engine](context, donor_table, generator)
        plan = initialize_plan(context, plan, sketch)
        return simulate_pilot(plan, tables, generator, node.answer_round)

    pairs = []
    for solo_plan in solo_plans:
        audit_plan = plan_outcome_pilot(candidate, run_pilot(solo_plan, None))
        if audit_plan is not None and is_informative(audit_plan):
            for behavior in behaviors:
                solo_engine, audit_engine = ENGINES_BY_BEHAVIOR[behavior]
                audit, solo = run_pilot(audit_plan, audit_engine), run_pilot(solo_plan, solo_engine)
                pairs.append(PilotPair(behavior, audit, solo))
    return pairs
