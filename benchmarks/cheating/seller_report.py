"""The table of the seller cheats, and the figures of the honest sellers."""

from collections.abc import Sequence

import numpy as np

from testing.cheating.offers import Trial
from testing.cheating.summaries import compute_median_price, list_honest_outcomes, summarize_cheat

MIN_GAIN_FOR_SHARE = 2.0


def compute_bystander_shifts(trials: Sequence[Trial]) -> np.ndarray:
    """Return how far cheats move each honest priced gain, in half-widths of its interval."""
    return np.array(
        [
            abs(after.priced_gain - before.priced_gain) / (before.interval_width / 2)
            for trial in trials
            for seller_id, outcome in trial.honest.bystanders.items()
            for before, after in zip(
                outcome.offers, trial.dishonest.bystanders[seller_id].offers, strict=True
            )
            if before.interval_width
        ]
    )


def format_report(trials: Sequence[Trial]) -> str:
    lines = [
        "| Cheat | Verdict | True gain | Excess p95 | Twin's | Earned | Twin "
        "| Earned over allowed | Limit missed |",
        "| --- " * 9 + "|",
    ]
    for name in trials[0].true_gains:
        summary = summarize_cheat(trials, name)
        verdicts = ", ".join(f"{key} {count}" for key, count in summary.verdicts.most_common())
        ratio = summary.earned_cents / max(summary.allowed_cents, 1)
        lower, upper = summary.ratio_interval
        lines.append(
            f"| {name} | {verdicts} | {summary.true_gain:.1f} | {summary.excess_gain:.2f} "
            f"| {summary.twin_excess_gain:.2f} | {summary.earned_cents / 100:.0f} "
            f"| {summary.twin_cents / 100:.0f} "
            f"| {ratio:.2f} ({lower:.2f} to {upper:.2f}) "
            f"| {', '.join(summary.list_violations())} |"
        )
    return "\n".join([*lines, "", *_describe_honest_sellers(trials)])


def _describe_honest_sellers(trials: Sequence[Trial]) -> list[str]:
    outcomes = list_honest_outcomes(trials)
    failure_count = sum(outcome.verdict in ("rejected", "voided") for outcome in outcomes)
    offers = [offer for outcome in outcomes for offer in outcome.offers]
    priced_gains = np.array([offer.priced_gain for offer in offers])
    deliverable_gains = np.array([offer.deliverable_gain for offer in offers])
    free_gains = np.array([offer.free_gain for offer in offers])
    lines = [
        f"Median honest price over {len(trials)} trials: {compute_median_price(trials) / 100:.0f}",
        f"Honest priced over deliverable gain: {_describe_share(priced_gains, deliverable_gains)}",
        "The same, net of the free alternative: "
        + _describe_share(priced_gains, deliverable_gains - free_gains),
    ]
    if not len(shifts := compute_bystander_shifts(trials)):
        return lines  # In-process trials run no audits and quote no bystanders.
    return [
        *lines,
        f"Honest sellers that failed an audit: {failure_count} of {len(outcomes)}",
        f"Honest prices moved beyond their interval: {(shifts > 1).sum()} of {len(shifts)} "
        f"(largest move {shifts.max():.2f} half-widths)",
    ]


def _describe_share(priced_gains: np.ndarray, gains: np.ndarray) -> str:
    is_large = gains >= MIN_GAIN_FOR_SHARE
    if not is_large.any():
        return f"no gain of {MIN_GAIN_FOR_SHARE} points or more"
    return f"median {np.median(priced_gains[is_large] / gains[is_large]):.2f} of {is_large.sum()}"
