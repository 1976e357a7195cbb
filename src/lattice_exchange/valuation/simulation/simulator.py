"""The simulated gain of one mix on one task. docs/simulation.md describes the method."""

from collections.abc import Sequence
from dataclasses import replace

from lattice_exchange.valuation.estimation.estimator import Estimate
from lattice_exchange.valuation.estimation.session import TaskSession
from lattice_exchange.valuation.market.profile import SellerProfile
from lattice_exchange.valuation.simulation.generator import ReleaseLoader
from lattice_exchange.valuation.simulation.runs import ProgressReporter, run_trainings
from lattice_exchange.valuation.statistics.context import MarketContext
from lattice_exchange.valuation.types import TaskData


def simulate_mix(
    context: MarketContext,
    data: TaskData,
    session: TaskSession,
    profiles: Sequence[SellerProfile],
    load_releases: ReleaseLoader,
    *,
    seed: int = 0,
    report_progress: ProgressReporter = lambda _: None,
) -> Estimate:
    """Return the score of `data.model` with `profiles`, less the baseline score of `session`.

    The result is deterministic for a `seed`. Its time and memory do not grow with the row count.

    Args:
        session: That of `data`, or of the nearest model with a fast estimate. It gives the weights.
    """
    fast, task = session.estimate_mix(profiles, is_final=True), session.task
    mix = session.include_stored_rows(fast.mix)
    runs = run_trainings(
        context, data, mix, load_releases, seed=seed, report_progress=report_progress
    )
    curve = tuple(
        (int(share * mix.seller_row_count), task.scorer.compute_score(x) - task.baseline_score)
        for share, x in runs.probabilities.items()
    )
    gain, (lower, upper) = curve[-1][1], fast.estimate.gain_interval
    difference = gain - fast.estimate.predicted_gain
    return replace(
        fast.estimate,
        predicted_gain=gain,
        gain_interval=(lower + min(difference, 0), upper + max(difference, 0)),
        row_values=task.scorer.score_rows(runs.probabilities[1]),
        row_accuracies=task.scorer.find_correct_rows(runs.probabilities[1]).astype(float),
        learning_curve=curve,
    )
