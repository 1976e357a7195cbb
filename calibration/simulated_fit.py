"""Fit the simulated estimate's constants, and report its errors on left-out sources."""

from collections.abc import Sequence
from pathlib import Path
from typing import Annotated, NamedTuple

import pandas as pd
import typer
from threadpoolctl import threadpool_limits

from calibration.__main__ import RefitOption, load_previous_constants, write_constants
from calibration.corpus.catalogue import get_layout, get_source, is_available, list_market_names
from calibration.corpus.layouts import RANDOM_LAYOUTS
from calibration.corpus.truth import TrueScores
from calibration.error_fit import ErrorSample, fit_error_model
from calibration.fit import describe_markets, list_folds, weight_requests
from calibration.parallel import map_in_parallel
from calibration.report import describe_error, format_report
from calibration.requests import RequestBuilder, RequestKey
from calibration.score_fit import ScoreSample, fit_score_model
from calibration.simulate import MarketSimulation
from calibration.simulated_runs import get_training_runs
from lattice_exchange.protocol.specs import Metric
from lattice_exchange.valuation import simulation as simulation_package
from lattice_exchange.valuation.estimation.classifiers import FINAL_STAGES, Stage
from lattice_exchange.valuation.estimation.measurements import measure_mix
from lattice_exchange.valuation.estimation.score_model import ScoreModel
from lattice_exchange.valuation.simulation.constants import SimulationConstants
from lattice_exchange.valuation.simulation.measurements import Measurements, measure_runs
from testing.caching import load_or_compute


class SimulatedSample(NamedTuple):
    """One request under one metric. `true_score` adds the true gain to the exchange's baseline."""

    key: RequestKey
    stage: Stage
    metric: Metric
    measurements: Measurements
    true_score: float


def list_samples(simulation: MarketSimulation, true_scores: TrueScores) -> list[SimulatedSample]:
    """Simulate the requests of one market."""
    samples = []
    for request in RequestBuilder(simulation, true_scores).iterate_requests():
        if (stage := request.classifiers.stage) in FINAL_STAGES.values():
            runs = get_training_runs(simulation, request)
            for metric, (score, baseline) in request.true_scores.items():
                session = request.sessions[metric]
                task = session.task
                true_score = score - baseline + task.baseline_score / 100
                fast, _ = measure_mix(task, request.mix, request.classifiers, session.cache)
                measurements = measure_runs(task, request.mix, runs, fast)
                samples.append(
                    SimulatedSample(request.key, stage, metric, measurements, true_score)
                )
    return samples


def add_fast_estimates(
    samples: Sequence[SimulatedSample], fast_errors: pd.DataFrame
) -> list[SimulatedSample]:
    """Add the fast estimates that left out each source. A sample without one is dropped."""
    columns = [*vars(samples[0].key), "stage", "metric"]
    keys = fast_errors.assign(seller_ids=fast_errors.seller_ids.map(tuple))[columns]
    values = (fast_errors[["bias", "width"]] / 100).to_numpy().tolist()
    errors = dict(zip(keys.itertuples(index=False, name=None), values, strict=True))
    return [
        x._replace(measurements=x.measurements.add_fast_estimate(x.true_score + fast[0], fast[1]))
        for x in samples
        if (fast := errors.get((*vars(x.key).values(), x.stage, x.metric)))
    ]


def fit_constants(
    samples: Sequence[SimulatedSample], previous: SimulationConstants | None = None
) -> tuple[SimulationConstants, pd.DataFrame]:
    """Return the constants, and each sample's error under a fit without its source.

    With `previous`, fit only the defects that its error model lacks.
    """
    keys = [sample.key for sample in samples]
    folds, sources = list_folds(keys), [get_source(key.market_name) for key in keys]
    rows = list(zip(samples, sources, weight_requests(keys), strict=True))
    score_samples = [
        (source, ScoreSample(x.measurements.build_score_inputs(), x.true_score, weight))
        for x, source, weight in rows
    ]

    def fit_without_fold(fold: tuple[str, ...]) -> ScoreModel:
        if previous:
            return previous.score_model
        return fit_score_model([x for source, x in score_samples if source not in fold])

    *models, score_model = map_in_parallel(fit_without_fold, [*folds, ()])
    left_out = {source: model for fold, model in zip(folds, models, strict=True) for source in fold}
    scores = [left_out[source].predict_score(x.inputs) for source, x in score_samples]
    error_samples = [
        ErrorSample(
            x.measurements.build_error_inputs(score),
            x.true_score - score,
            weight,
            source,
            x.key.market_name,
        )
        for (x, source, weight), score in zip(rows, scores, strict=True)
    ]
    error_model, margins = fit_error_model(
        error_samples, folds, previous.error_model if previous else None
    )
    table = pd.DataFrame(
        describe_error(x.key, x.stage, x.metric, x.true_score, score, margin)
        | {
            "has_mixture": x.measurements.covariates["no_mixture"] < 0.5,
            "uncorrected_bias": 100 * (x.measurements.score - x.true_score),
            "fast_bias": 100
            * (x.measurements.score + x.measurements.differences["fast_gap"] - x.true_score),
        }
        for x, score, margin in zip(samples, scores, margins, strict=True)
    )
    markets = describe_markets(keys, previous.markets if previous else None)
    return SimulationConstants(markets, score_model, error_model), table


def calibrate_simulation(
    corpus_directory: Path,
    cache_directory: Annotated[Path, typer.Argument(help="That of `python -m calibration fit`.")],
    *,
    cached_only: Annotated[bool, typer.Option(help="Skip markets without samples.")] = False,
    extend: Annotated[
        Path | None, typer.Option(help="Keep this constants file's weights, and fit new defects.")
    ] = None,
    refit: RefitOption = None,
    dry_run: Annotated[bool, typer.Option(help="Change no constant.")] = False,
) -> None:
    """Refit on the unsealed markets of the randomized layouts, after each fit of the fast estimate.

    Delete CACHE_DIRECTORY/simulated_samples after a change to the measurements, and
    CACHE_DIRECTORY/evidence/*/runs too after a change to the generator or the trainers.
    """
    true_scores, fast_errors = TrueScores(), pd.read_parquet(cache_directory / "errors.parquet")

    def get_samples(name: str) -> list[SimulatedSample]:
        simulation = MarketSimulation(corpus_directory, cache_directory / "evidence", name)
        path = cache_directory / "simulated_samples" / f"{name}.pickle"
        if cached_only and not path.exists():
            return []
        # Plain tuples can be read whether or not this module is the main one.
        rows = load_or_compute(path, lambda: [x[:] for x in list_samples(simulation, true_scores)])
        return list(map(SimulatedSample._make, rows))

    names = [
        name
        for name in list_market_names()
        if get_layout(name) in RANDOM_LAYOUTS and is_available(corpus_directory, name)
    ]
    samples = [sample for market in map_in_parallel(get_samples, names) for sample in market]
    previous = load_previous_constants(extend, SimulationConstants, refit or ()) if extend else None
    constants, table = fit_constants(add_fast_estimates(samples, fast_errors), previous)
    if not dry_run:
        write_constants(constants, simulation_package)
    table.to_parquet(cache_directory / "simulated_errors.parquet")
    print(format_report(table))


if __name__ == "__main__":
    with threadpool_limits(1):
        typer.run(calibrate_simulation)
