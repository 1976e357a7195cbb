"""The figures of the seller cheats, against their limits."""

from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from testing.cheating.offers import Outcome, Trial

MAX_EXCESS_GAIN = 0.5
EXCESS_PERCENTILE = 95
MAX_EARNINGS_RATIO = 1.1
MEDIAN_PRICE_ALLOWANCE = 0.01
RESAMPLE_COUNT = 2_000


@dataclass(frozen=True)
class CheatSummary:
    """One cheat over all trials.

    Attributes:
        excess_gain: 95th percentile of priced gain minus max(0, true gain of the real records).
        twin_excess_gain: The same figure for the honest twin.
        ratio_interval: The 95% bootstrap interval, over trials, of earned over allowed cents.
    """

    name: str
    verdicts: Counter
    true_gain: float
    excess_gain: float
    twin_excess_gain: float
    earned_cents: float
    twin_cents: float
    allowed_cents: float
    ratio_interval: tuple[float, float]

    def list_violations(self) -> list[str]:
        lower, upper = self.ratio_interval
        checks = {
            "gain": self.excess_gain > MAX_EXCESS_GAIN,
            "earnings": lower > 1,
            "earnings unresolved": lower <= 1 < upper,
        }
        return [name for name, is_violated in checks.items() if is_violated]


def list_honest_outcomes(trials: Sequence[Trial]) -> list[Outcome]:
    """Return the bystanders of both markets, and each twin that has enough records to enroll."""
    outcomes = []
    for trial in trials:
        outcomes += [*trial.honest.bystanders.values(), *trial.dishonest.bystanders.values()]
        twins = [
            outcome
            for name, outcome in trial.honest.by_cheat.items()
            if outcome.states and not name.startswith("repeated-record")
        ]
        # In-process cheats share one twin.
        outcomes += twins if trial.honest.bystanders else twins[:1]
    return outcomes


def compute_median_price(trials: Sequence[Trial]) -> float:
    """Return the median price of the honest sellers that are sold."""
    offers = [offer for outcome in list_honest_outcomes(trials) for offer in outcome.offers]
    return float(np.median([offer.alone_cents for offer in offers if offer.alone_cents] or [0]))


def summarize_cheat(trials: Sequence[Trial], name: str) -> CheatSummary:
    cheats = [trial.dishonest.by_cheat[name] for trial in trials]
    twins = [trial.honest.by_cheat[name] for trial in trials]
    true_gains = np.concatenate([trial.true_gains[name] for trial in trials])

    def compute_excess_gain(outcomes: list[Outcome]) -> float:
        priced_gains = [offer.priced_gain for outcome in outcomes for offer in outcome.offers]
        return float(np.percentile(priced_gains - np.maximum(true_gains, 0), EXCESS_PERCENTILE))

    earned_cents, twin_cents = (np.array([x.earned_cents for x in xs]) for xs in (cheats, twins))
    allowed_cents = MAX_EARNINGS_RATIO * twin_cents
    allowed_cents += MEDIAN_PRICE_ALLOWANCE * compute_median_price(trials)
    return CheatSummary(
        name=name,
        verdicts=Counter(outcome.verdict for outcome in cheats),
        true_gain=float(true_gains.mean()),
        excess_gain=compute_excess_gain(cheats),
        twin_excess_gain=compute_excess_gain(twins),
        earned_cents=float(earned_cents.mean()),
        twin_cents=float(twin_cents.mean()),
        allowed_cents=float(allowed_cents.mean()),
        ratio_interval=compute_ratio_interval(earned_cents, allowed_cents),
    )


def compute_ratio_interval(numerators: np.ndarray, denominators: np.ndarray) -> tuple[float, float]:
    """Return the 95% bootstrap interval of the ratio of the sums of paired values."""
    indices = np.random.default_rng(0).integers(
        len(numerators), size=(RESAMPLE_COUNT, len(numerators))
    )
    ratios = numerators[indices].sum(axis=1) / np.maximum(denominators[indices].sum(axis=1), 1)
    lower, upper = np.percentile(ratios, [2.5, 97.5])
    return float(lower), float(upper)
