"""Refit the score model without each part of the fast estimate, and report left-out errors."""

import zlib
from collections.abc import Callable
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Annotated, NamedTuple

import numpy as np
import pandas as pd
import typer
from threadpoolctl import threadpool_limits

from calibration.corpus.catalogue import get_layout, is_available, is_real, list_market_names
from calibration.corpus.truth import TrueScores
from calibration.fit import fit_score_models
from calibration.parallel import map_in_parallel
from calibration.requests import RequestBuilder
from calibration.samples import Sample, list_samples
from calibration.simulate import EvidenceLevel, MarketSimulation, select_rows
from lattice_exchange.simulation.evidence import SellerEvidence, simulate_sketch
from lattice_exchange.simulation.tables import build_table
from lattice_exchange.valuation.estimation.classifiers import FINAL_STAGES
from lattice_exchange.valuation.estimation.measurements import Measurements
from lattice_exchange.valuation.estimation.model_inputs import build_score_inputs
from lattice_exchange.valuation.types import ReleasedSketch
from testing.caching import load_or_compute

# All sellers of these layouts are large, so the targets for the error apply.
_LAYOUTS = ("cameras", "noisy", "wide", "wide_short", "tall")


@dataclass(frozen=True)
class AblatedSimulation(MarketSimulation):
    """A market whose sellers lack their pilots, their sketch's moments, or both.

    Without its moments, a sketch has the seller's class counts and the reference set's rows. The
    pilots still started from the seller's own sketch.
    """

    has_moments: bool = True
    has_pilots: bool = True

    def get_evidence(self, seller_id: str, level: EvidenceLevel = "full") -> SellerEvidence:
        """Return the remaining evidence of `seller_id`."""
        sketch, pilots = super().get_evidence(seller_id, level if self.has_pilots else "sketch")
        if self.has_moments:
            return sketch, pilots
        key = f"{seller_id}-reference-sketch"
        return self.get_or_compute(key, lambda: self._sketch_reference_rows(seller_id)), pilots

    def _sketch_reference_rows(self, seller_id: str) -> ReleasedSketch:
        random = np.random.default_rng(zlib.crc32(f"{self.name} {seller_id}".encode()))
        table = build_table(self.context.transform, *self.market.reference.load_rows())[:2]
        counts = np.bincount(self.market.sellers[seller_id].labels)
        indices = [
            np.resize(np.flatnonzero(table[1] == label), count)
            for label, count in enumerate(counts)
        ]
        rows = select_rows(table, np.concatenate(indices))
        return simulate_sketch(rows, self.context.class_count, random)


def remove_wasserstein_terms(measurements: Measurements) -> Measurements:
    """Remove the Wasserstein distance and the transport gain."""
    sellers = measurements.sellers._replace(distance=0.0)
    return measurements._replace(sellers=sellers, transport_gain=0.0)


def remove_scaling_law(measurements: Measurements) -> Measurements:
    """Remove the results of `predict_overfitting`. An MLP's capacity is not one of them."""
    covariates, scores = measurements.covariates, measurements.scores
    covariates = covariates._replace(logit_noise=0.0, shrinkage=0.0)
    if measurements.kind != "mlp":
        covariates = covariates._replace(
            capacity=0.0, memorization_effect=0.0, fitted_sketch_errors=0.0, fitted_label_errors=0.0
        )
    scores = replace(scores, scores=scores.scores | {"law": scores.scores["surrogate"]})
    return measurements._replace(covariates=covariates, scores=scores)


class Ablation(NamedTuple):
    """The fields of `AblatedSimulation`, and a change of each request's measurements."""

    has_moments: bool = True
    has_pilots: bool = True
    change_measurements: Callable[[Measurements], Measurements] = lambda x: x


ABLATIONS = {
    "Complete": Ablation(),
    "Without the sketch's moments": Ablation(has_moments=False),
    "Without the pilots": Ablation(has_pilots=False),
    "Without both": Ablation(has_moments=False, has_pilots=False),
    "Without the Wasserstein terms": Ablation(change_measurements=remove_wasserstein_terms),
    "Without the scaling law": Ablation(change_measurements=remove_scaling_law),
}


def list_ablation_markets(corpus_directory: Path) -> list[str]:
    """Return the unsealed markets of `_LAYOUTS` that `corpus_directory` supports."""
    names = (name for name in list_market_names() if get_layout(name) in _LAYOUTS)
    return [name for name in names if is_available(corpus_directory, name)]


def get_samples(
    corpus_directory: Path, cache_directory: Path, name: str, ablation: Ablation
) -> list[Sample]:
    """Return the final estimates' samples of the market `name`."""

    def build_samples() -> list[Sample]:
        simulation = AblatedSimulation(
            corpus_directory,
            cache_directory / "evidence",
            name,
            has_moments=ablation.has_moments,
            has_pilots=ablation.has_pilots,
        )
        return [
            sample
            for request in RequestBuilder(simulation, TrueScores()).iterate_usual_requests()
            if request.classifiers.stage in FINAL_STAGES.values()
            for sample in list_samples(request)
        ]

    file_name = f"{name}-{ablation.has_moments:d}{ablation.has_pilots:d}.pickle"
    samples = load_or_compute(cache_directory / "ablation_samples" / file_name, build_samples)
    return [x._replace(measurements=ablation.change_measurements(x.measurements)) for x in samples]


def tabulate_errors(samples: list[Sample], scores: list[float]) -> pd.Series:
    """Return the mean absolute error of the accuracy in points, by origin and model kind."""
    table = pd.DataFrame(
        {
            "origin": "Real" if is_real(sample.key.market_name) else "Synthetic",
            "stage": sample.measurements.stage,
            "error": 100 * abs(score - sample.true_score),
        }
        for sample, score in zip(samples, scores, strict=True)
        if sample.measurements.metric == "accuracy"
    )
    return table.groupby(["origin", "stage"]).error.mean()


def report_ablations(
    corpus_directory: Path,
    cache_directory: Annotated[Path, typer.Argument(help="That of `python -m calibration fit`.")],
) -> None:
    """Print each ablation's errors. Delete CACHE_DIRECTORY/ablation_samples after a change."""
    names, errors = list_ablation_markets(corpus_directory), {}
    for title, ablation in ABLATIONS.items():
        markets = map_in_parallel(
            lambda name, x=ablation: get_samples(corpus_directory, cache_directory, name, x), names
        )
        samples = [sample for market in markets for sample in market]
        errors[title] = tabulate_errors(samples, fit_score_models(samples)[1])
        if ablation is ABLATIONS["Complete"]:
            scores = [build_score_inputs(x.measurements).initial_score for x in samples]
            errors["Without the score model"] = tabulate_errors(samples, scores)
    print(f"{len(names)} markets, {sum(map(is_real, names))} of them real")
    print(pd.DataFrame(errors).T.round(2).to_string())


if __name__ == "__main__":
    with threadpool_limits(1):
        typer.run(report_ablations)
