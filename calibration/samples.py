"""The markets that the fast estimate is fitted on, and what the fits read of their requests."""

import re
from pathlib import Path
from typing import NamedTuple

from calibration.corpus.catalogue import get_layout, is_available, list_market_names
from calibration.corpus.layouts import RANDOM_LAYOUTS
from calibration.corpus.truth import TrueScores
from calibration.histories import HistoryKind
from calibration.requests import Request, RequestBuilder, RequestKey
from calibration.simulate import MarketSimulation
from lattice_exchange.valuation.estimation.measurements import Measurements, measure_mix
from testing.caching import load_or_compute

# The other markets of the fixed layouts cost minutes each, and add no source.
_FIXED_MARKETS = re.compile(
    r"\w+-(resnet18-)?lean[0-7]|mednist-resnet50-lean\d|plankton-vit-\w+"
    r"|(boundary|dermatology|manifolds|modes|teacher)-plain|(boundary|teacher)-crowded"
)
_VARIED_MARKETS = re.compile(r"\w+-(resnet18-lean0|lean[01])")
# Each market has one random history. These also have one of a kind whose errors are large.
_HISTORY_MARKETS: dict[HistoryKind, re.Pattern[str]] = {
    "selective_erasure": re.compile(r"\w+-(lean[12]|narrow_mlp\d|separated0|weighted0)"),
    "relabelled_append": re.compile(
        r"\w+-(narrow_mlp\d|separated0|small_scales0|weighted0)|bimodal-\w+"
    ),
    "append": re.compile(
        r"\w+-(lean[34]|many_classes\d|narrow_mlp\d|separated0|weighted\d)|isotropic-\w+"
    ),
}


class Sample(NamedTuple):
    """One mix on one task, for one stage and metric.

    Attributes:
        true_score: The exchange's baseline plus the true gain. Its unit is that of a share.
    """

    key: RequestKey
    measurements: Measurements
    true_score: float


def list_samples(request: Request) -> list[Sample]:
    """Measure `request` under each of its metrics. No fitted constant affects the result."""
    samples = []
    for metric, session in request.sessions.items():
        measurements, _ = measure_mix(session.task, request.mix, request.classifiers, session.cache)
        true_score, true_baseline = request.true_scores[metric]
        true_score += measurements.task.baseline_score - true_baseline
        samples.append(Sample(request.key, measurements, true_score))
    return samples


class SampleJob(NamedTuple):
    """The requests of one market. See `MarketSimulation` and `RequestBuilder` for the fields."""

    market_name: str
    is_varied: bool = False
    history_kind: HistoryKind | None = None

    def get_path(self, cache_directory: Path) -> Path:
        """Return the file that caches the samples."""
        suffix = f"-{self.history_kind}" if self.history_kind else "-varied" * self.is_varied
        return cache_directory / "samples" / f"{self.market_name}{suffix}.pickle"

    def get_samples(
        self, corpus_directory: Path, cache_directory: Path, true_scores: TrueScores
    ) -> list[Sample]:
        """Return the cached samples, or measure them."""

        def build_samples() -> list[Sample]:
            simulation = MarketSimulation(
                corpus_directory, cache_directory / "evidence", self.market_name, self.is_varied
            )
            builder = RequestBuilder(simulation, true_scores, self.history_kind)
            return [x for request in builder.iterate_requests() for x in list_samples(request)]

        return load_or_compute(self.get_path(cache_directory), build_samples)


def list_sample_jobs(corpus_directory: Path) -> list[SampleJob]:
    """Return the jobs of a fit. It skips the real markets that `corpus_directory` lacks."""
    names = [
        name
        for name in list_market_names()
        if get_layout(name) in RANDOM_LAYOUTS or _FIXED_MARKETS.fullmatch(name)
        if is_available(corpus_directory, name)
    ]
    jobs = [SampleJob(name) for name in names]
    jobs += [SampleJob(name, is_varied=True) for name in names if _VARIED_MARKETS.fullmatch(name)]
    for kind, pattern in _HISTORY_MARKETS.items():
        jobs += [SampleJob(name, history_kind=kind) for name in names if pattern.fullmatch(name)]
    return jobs
