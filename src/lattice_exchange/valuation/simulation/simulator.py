"""The simulated gain of one mix on one task. docs/concepts/simulation.md describes the method."""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from lattice_exchange.protocol.specs import RANKING_METRICS, ModelSpec
from lattice_exchange.valuation.estimation.estimator import Estimate, adjust_row_values
from lattice_exchange.valuation.estimation.session import TaskSession
from lattice_exchange.valuation.market.profile import SellerProfile
from lattice_exchange.valuation.simulation.constants import load_simulation_constants
from lattice_exchange.valuation.simulation.generator import TableGenerator
from lattice_exchange.valuation.simulation.measurements import measure_runs
from lattice_exchange.valuation.simulation.runs import (
    PARTIAL_SHARE,
    DrawnRows,
    ProgressReporter,
    TaskRows,
    run_trainings,
)


def simulate_mix(
    task_rows: TaskRows,
    model: ModelSpec,
    session: TaskSession,
    profiles: Sequence[SellerProfile],
    generator: TableGenerator,
    *,
    is_corrected: bool = True,
    drawn_rows: DrawnRows | None = None,
    seed: int = 0,
    report_progress: ProgressReporter = lambda _: None,
) -> Estimate:
    """Return the score of `model` with `profiles`, less the baseline score of `session`.

    The result is deterministic for a `seed`. Its time and memory do not grow with the row count.

    Args:
        session: That of `model`, or of the nearest one with a fast estimate. It gives the weights.
        is_corrected: If not, the gain is that of the drawn tables, and its interval has no width.
    """
    fast, task = session.estimate_mix(profiles, is_final=True), session.task
    mix = session.include_stored_rows(fast.mix)
    runs = run_trainings(
        task_rows,
        model,
        mix,
        generator,
        drawn_rows=drawn_rows,
        seed=seed,
        report_progress=report_progress,
    )
    scorer, baseline = task.scorer, task.baseline_score
    partial, whole = map(scorer.compute_score, (runs.partial, runs.whole))
    score = lower = upper = whole / 100
    if is_corrected:
        bounds = np.clip(np.add(fast.estimate.gain_interval, baseline), 0, 100)
        measurements = measure_runs(task, mix, runs, session.measure_mix(mix)).add_fast_estimate(
            (baseline + fast.estimate.predicted_gain) / 100, float(np.ptp(bounds)) / 100
        )
        score, (lower, upper) = load_simulation_constants().correct_score(measurements)
        # No release shows the rows of an unlisted class, so the drawn tables can lack their gain.
        upper += measurements.fast.unlisted_gain
    gain, models = 100 * score - baseline, (runs.whole, runs.relabelled)
    values = np.mean([*map(scorer.score_rows, models)], axis=0)
    values = adjust_row_values(values, scorer.row_weights, score)
    accuracies = np.mean([*map(scorer.find_correct_rows, models)], axis=0)
    return replace(
        fast.estimate,
        predicted_gain=gain,
        gain_interval=(100 * lower - baseline, 100 * upper - baseline),
        row_values=values,
        row_accuracies=accuracies if scorer.metric in RANKING_METRICS else values,
        learning_curve=(
            (int(PARTIAL_SHARE * mix.seller_row_count), gain + partial - whole),
            (int(mix.seller_row_count), gain),
        ),
    )
