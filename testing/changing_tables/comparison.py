"""Compares the quotes of changed listings with those of fresh enrollments of the same tables."""

import multiprocessing
import tempfile
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from testing.changing_tables.quoting import Estimate, open_market
from testing.changing_tables.replay import ClinicRun, replay_timeline
from testing.changing_tables.scenario import Scenario


@dataclass(frozen=True)
class Summary:
    """Means over tasks."""

    absolute_error: float
    coverage: float
    price_cents: float


def replay_clinics(
    scenario: Scenario, directory: Path, report_progress: Callable[[str], None]
) -> tuple[dict[str, ClinicRun], int]:
    """Replay all clinics concurrently in one cluster. Also return the number of failed audits."""
    seller_ids = list(scenario.timelines)
    with (
        open_market(scenario, directory, dict.fromkeys(seller_ids, 0)) as market,
        market.cluster.create_operator_client() as operator,
        ThreadPoolExecutor(len(seller_ids)) as executor,
    ):

        def replay_clinic(clinic_index: int) -> ClinicRun:
            timeline = scenario.timelines[seller_ids[clinic_index]]
            indices = range(clinic_index, len(scenario.purchaser_ids), len(seller_ids))
            weeks = np.linspace(0, timeline.spec.week_count, len(indices), dtype=int).tolist()
            purchase_indices = dict(zip(weeks, indices, strict=True))
            with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as process:
                return replay_timeline(market, timeline, purchase_indices, process, report_progress)

        runs = dict(
            zip(seller_ids, executor.map(replay_clinic, range(len(seller_ids))), strict=True)
        )
        return runs, len(list(operator.iterate_failed_audits()))


def quote_fresh_enrollments(
    scenario: Scenario, directory: Path, weeks: Mapping[str, int]
) -> dict[str, list[Estimate]]:
    """Quote each clinic's table of its week in `weeks`, in a new cluster with unspent budgets."""
    with (
        tempfile.TemporaryDirectory(dir=directory) as cluster_directory,
        open_market(scenario, Path(cluster_directory), dict(weeks)) as market,
    ):
        return {seller_id: market.request_estimates(seller_id) for seller_id in weeks}


def find_week_before_pilot(run: ClinicRun) -> int:
    """Return the week before the last new pilot or, if there is none, before the last append."""
    for name in ("pilot_count", "segment_count"):
        counts = [getattr(snapshot, name) for snapshot in run.snapshots]
        if len(weeks := np.flatnonzero(np.diff(counts))):
            return int(weeks[-1])
    return len(run.snapshots) - 1


def summarize_estimates(estimates: Sequence[Estimate], true_gains: Sequence[float]) -> Summary:
    """Score `estimates` against the `true_gains` of the same tasks."""
    lower, upper = np.transpose([estimate.gain_interval for estimate in estimates])
    errors = np.subtract([estimate.predicted_gain for estimate in estimates], true_gains)
    return Summary(
        float(np.abs(errors).mean()),
        float(np.mean((lower <= true_gains) & (true_gains <= upper))),
        float(np.mean([estimate.price_cents for estimate in estimates])),
    )
