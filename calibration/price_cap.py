"""Choose the share of the predicted gain that can be priced however wide its interval is.

A lower cap protects buyers from cheats, and underpays honest sellers. The result is the middle of
the range that meets both limits. The tests and the reported prices use other seeds and markets.
"""

import dataclasses
import itertools
import statistics
from collections import defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np
import typer
from threadpoolctl import threadpool_limits

from calibration.corpus.catalogue import is_real
from calibration.parallel import map_in_parallel
from calibration.purchases import PurchaseSimulation
from calibration.simulate import MarketSimulation
from lattice_exchange.simulation.generation import MarketSpec
from lattice_exchange.valuation.estimation.estimator import PriceLimit
from lattice_exchange.valuation.market.market import Market
from lattice_exchange.valuation.pricing.offers import OfferBuilder, compute_priced_gain
from lattice_exchange.valuation.types import Tariff
from lattice_exchange.valuation.valuator import Valuator
from testing.caching import load_or_compute
from testing.cheating.catalogue import CHEATS_BY_NAME
from testing.cheating.markets import CHEAT_MARKET
from testing.cheating.simulated_evidence import simulate_trial_evidence
from testing.cheating.simulated_trials import SimulatedMarket
from testing.cheating.summaries import EXCESS_PERCENTILE, MAX_EXCESS_GAIN

_CAP_SHARES = [index / 20 for index in range(21)]
_MIN_PRICED_SHARE = 0.8
_HONEST_MARKET_NAMES = (
    *("gtsrb-resnet18-tail", "mednist-resnet18-tail", "fashion-resnet18-tail"),
    *("dermatology-plain", "teacher-plain", "histogram-plain", "spherical-plain"),
)
# The cheats whose delivered margin can exceed their twin's.
_CHEAT_NAMES = ("copies-4", "jitter-0.3", "interpolation", "forged-updates", "borrowed-updates")
_FAMILIES, _SEEDS = ("dermatology", "teacher", "histogram"), range(201, 206)
# Each kind of market, with the number of a cheat's real records.
_CHEAT_MARKETS = {
    "default": (
        MarketSpec(
            seller_count=3,
            seller_row_counts=(200_000,),
            min_seller_rows=20_000,
            max_seller_rows=200_000,
            buyer_count=4,
        ),
        20_000,
    ),
    "scarce": (dataclasses.replace(CHEAT_MARKET, buyer_count=4), 8_000),
}


class Case(NamedTuple):
    """One seller's offer on one task.

    Attributes:
        group: Each group must meet the limit by itself.
        estimate: None if the seller is not sold.
        earned_gain: The true gain of a cheat's real records, or an honest seller's test margin.
    """

    group: str
    margin: float
    estimate: PriceLimit | None
    earned_gain: float

    def compute_priced_gain(self, cap_share: float) -> float:
        """Return the priced gain under that cap."""
        if self.estimate is None:
            return 0.0
        return compute_priced_gain(self.margin, self.estimate, cap_share)


class Candidate(NamedTuple):
    """The figures of the worst groups under one cap."""

    cap_share: float
    excess_gain: float
    priced_share: float


def evaluate_cap(cap_share: float, cheats: Iterable[Case], honest: Iterable[Case]) -> Candidate:
    """Reprice all cases under `cap_share`."""
    excesses, inverse_shares = defaultdict(list), defaultdict(list)
    for case in cheats:
        excesses[case.group].append(case.compute_priced_gain(cap_share) - max(case.earned_gain, 0))
    for case in honest:
        # A test margin can be zero or negative, so it is the numerator.
        inverse_shares[case.group].append(case.earned_gain / case.compute_priced_gain(cap_share))
    excess = max(np.percentile(values, EXCESS_PERCENTILE) for values in excesses.values())
    return Candidate(
        cap_share, float(excess), 1 / float(max(map(np.median, inverse_shares.values())))
    )


def _price_seller(
    valuator: Valuator, market: Market, seller_id: str
) -> tuple[float, PriceLimit | None]:
    builder = OfferBuilder(valuator.session, market, Tariff())
    profiles = [market.profiles[seller_id]]
    if (offer := builder.build_offer(builder.compute_shares(profiles))) is None:
        return 0.0, None
    return offer.margin, valuator.session.get_price_limit(profiles)


def list_honest_cases(simulation: MarketSimulation) -> list[Case]:
    """Return each seller that is sold alone on each honest task."""
    group, cases = "real" if is_real(simulation.name) else "synthetic", []
    for task in PurchaseSimulation(simulation).iterate_honest_tasks():
        for seller_id in task.market.profiles:
            margin, estimate = _price_seller(task.valuator, task.market, seller_id)
            if estimate is not None:
                test_margin = task.score_purchase([seller_id]) - task.free_score
                cases.append(Case(group, margin, estimate, test_margin))
    return cases


def list_cheat_cases(cache_directory: Path, kind: str, family: str, seed: int) -> list[Case]:
    """Return each cheat's offer on each task of one market."""
    spec, real_row_count = _CHEAT_MARKETS[kind]
    evidence = load_or_compute(
        cache_directory / "cheats" / f"{kind}-{family}-{seed}.pickle",
        lambda: simulate_trial_evidence(
            dataclasses.replace(spec, family=family, seed=seed),
            [CHEATS_BY_NAME[name] for name in _CHEAT_NAMES],
            real_row_count=real_row_count,
        ),
    )
    simulated, cases = SimulatedMarket(evidence), []
    for name in _CHEAT_NAMES:
        cheat = evidence.cheats[name]
        market, (seller_id,) = simulated.list_identities(cheat.identities), cheat.identities
        cases += [
            Case(f"{kind}, {name}", *_price_seller(valuator, market, seller_id), true_gain)
            for valuator, true_gain in zip(simulated.valuators, cheat.true_gains, strict=True)
        ]
    return cases


def format_report(candidates: Sequence[Candidate]) -> str:
    """Return a table of `candidates` and the result. If the limits conflict, buyers come first."""
    safe = [x for x in candidates if x.excess_gain <= MAX_EXCESS_GAIN]
    feasible = [x for x in safe if x.priced_share >= _MIN_PRICED_SHARE]
    cap_share = statistics.median_low(x.cap_share for x in feasible or safe[-1:] or candidates[:1])
    return "\n".join(
        [
            "| Cap's share | A cheat's excess | Priced over delivered |\n| --- | --- | --- |",
            *("| {:.2f} | {:.2f} | {:.2f} |".format(*candidate) for candidate in candidates),
            f"\nCAP_SHARE = {cap_share} {'meets both limits' if feasible else 'misses a limit'}",
        ]
    )


def calibrate_cap(corpus_directory: Path, cache_directory: Path) -> None:
    """Print the constant for valuation/pricing/offers.py. CACHE_DIRECTORY is the estimator's."""
    directory = cache_directory / "evidence"
    with threadpool_limits(1):
        honest_cases = map_in_parallel(
            lambda name: list_honest_cases(MarketSimulation(corpus_directory, directory, name)),
            _HONEST_MARKET_NAMES,
        )
        cheat_cases = map_in_parallel(
            lambda key: list_cheat_cases(directory, *key),
            list(itertools.product(_CHEAT_MARKETS, _FAMILIES, _SEEDS)),
        )
    cheats, honest = (list(itertools.chain(*cases)) for cases in (cheat_cases, honest_cases))
    print(format_report([evaluate_cap(cap_share, cheats, honest) for cap_share in _CAP_SHARES]))


if __name__ == "__main__":
    typer.run(calibrate_cap)
