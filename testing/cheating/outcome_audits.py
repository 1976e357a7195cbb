"""Outcome audits of honest and dishonest sellers, and the shares of them that fail.

Pilots run in one process with simulated privacy noise, under the exchange's own plans and test.
Each audit is one seller's pilot on one buyer's validation set, so intervals resample whole markets.
"""

import itertools
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple, get_args

import numpy as np

from lattice_exchange.models.metrics import Scorer
from lattice_exchange.protocol.specs import Metric, OperatingPoint
from lattice_exchange.simulation.generation import MarketSpec
from lattice_exchange.valuation.pilots.shortfall import (
    compute_row_losses,
    has_operator_shortfall,
    has_shortfall,
)
from lattice_exchange.valuation.statistics.context import MarketContext
from testing.caching import load_or_compute
from testing.cheating.audit_pilots import HONEST, PilotPair, simulate_pilot_pairs
from testing.cheating.fabrication import Records
from testing.cheating.simulated_evidence import build_market_context, draw_parties
from testing.cheating.summaries import compute_ratio_interval

VALIDATION_ROW_COUNTS = (3_000, 30_000)
# A cheat matters if its solo pilot beats the pilot of its audit by this many points.
MIN_MATERIAL_LOSS = 8.0


class Audit(NamedTuple):
    """One pair of pilots on one task. `is_delisted` implies `is_failed`."""

    behavior: str
    model_name: str
    metric: str
    row_count: int
    loss: float
    is_failed: bool
    is_delisted: bool


def audit_pairs(context: MarketContext, pairs: list[PilotPair], validation: Records) -> list[Audit]:
    """Apply the exchange's test to each of `pairs`, under each metric."""
    features, labels = validation.select_rows(np.argsort(validation.labels, kind="stable"))
    inputs, audits = context.build_input_rows(features), []
    operating_point = OperatingPoint(int(np.argsort(np.bincount(labels))[-2]), 0.9)
    for metric, (behavior, audit, solo) in itertools.product(get_args(Metric), pairs):
        scorer = Scorer.from_sorted_labels(labels, metric, operating_point)
        loss = float(compute_row_losses(scorer, inputs, audit, solo) @ scorer.row_weights)
        is_failed = has_shortfall(scorer, inputs, audit, solo)
        is_delisted = is_failed and has_operator_shortfall(context, audit, solo)
        model_name = "MLP" if audit.architecture.hidden_units else "logistic"
        audits.append(
            Audit(behavior, model_name, metric, len(labels), loss, is_failed, is_delisted)
        )
    return audits


def audit_market(spec: MarketSpec, cache_directory: Path) -> list[Audit]:
    """Audit every seller of `spec` on every buyer's task."""
    class_count, reference, tables, buyers = draw_parties(spec)
    context = build_market_context(reference, class_count)
    name = f"{spec.family}-{spec.seed}-{spec.seller_count}-{spec.min_seller_rows}"
    pairs = load_or_compute(
        cache_directory / f"{name}-{spec.max_seller_rows}.pickle",
        lambda: simulate_pilot_pairs(context, tables, np.random.default_rng([spec.seed, 2])),
    )
    return [
        audit
        for (_, validation), row_count in itertools.product(buyers, VALIDATION_ROW_COUNTS)
        for audit in audit_pairs(context, pairs, validation.select_rows(slice(row_count)))
    ]


def format_share(markets: list[list[Audit]], field_name: str) -> str:
    """Return the share of audits with a true `field_name`, and its 95% interval."""
    hit_counts = np.array([sum(getattr(x, field_name) for x in audits) for audits in markets])
    counts = np.array([len(audits) for audits in markets])
    if not counts.any():
        return "none"
    lower, upper = compute_ratio_interval(hit_counts, counts)
    return f"{hit_counts.sum() / counts.sum():.1%} ({lower:.1%} to {upper:.1%}) of {counts.sum()}"


def format_report(markets: list[list[Audit]]) -> str:
    """Group honest audits by task, and the cheats' by behavior at the default validation size."""
    groups = defaultdict(lambda: [[] for _ in markets])
    for index, audits in enumerate(markets):
        for audit in audits:
            name = f"{audit.behavior}, {audit.model_name}"
            if audit.behavior == HONEST:
                groups[f"{name}, all tasks"][index].append(audit)
                groups[f"{name}, {audit.metric}, {audit.row_count} rows"][index].append(audit)
            elif (audit.metric, audit.row_count) == ("accuracy", min(VALIDATION_ROW_COUNTS)):
                groups[name][index].append(audit)
    lines = [
        f"| Audits | Median loss | Failed | Of losses over {MIN_MATERIAL_LOSS:g} | Delisted |",
        "| --- " * 5 + "|",
    ]
    for name, group in sorted(groups.items()):
        median_loss = np.median([audit.loss for audits in group for audit in audits])
        material = [[x for x in audits if x.loss > MIN_MATERIAL_LOSS] for audits in group]
        lines.append(
            f"| {name} | {median_loss:.1f} | {format_share(group, 'is_failed')} "
            f"| {format_share(material, 'is_failed')} | {format_share(group, 'is_delisted')} |"
        )
    return "\n".join(lines)
