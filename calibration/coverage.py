"""Report how often the shipped fast intervals hold on corpus markets, with simulated evidence."""

from pathlib import Path
from typing import Annotated

import pandas as pd
import typer
from threadpoolctl import threadpool_limits

from calibration.corpus.catalogue import get_layout, is_available, list_market_names
from calibration.corpus.layouts import MISCALIBRATED_LAYOUTS
from calibration.corpus.truth import TrueScores
from calibration.parallel import map_in_parallel
from calibration.report import describe_error, format_coverage
from calibration.requests import RequestBuilder
from calibration.samples import Sample, list_samples
from calibration.simulate import MarketSimulation
from lattice_exchange.valuation.estimation.constants import load_constants
from lattice_exchange.valuation.estimation.estimator import predict_interval_margins
from lattice_exchange.valuation.estimation.model_inputs import build_score_inputs
from testing.caching import load_or_compute


def describe_sample(sample: Sample) -> dict[str, object]:
    """Return the result of `describe_error` under the shipped constants."""
    constants, measurements = load_constants(), sample.measurements
    score_model = constants.score_models[measurements.kind]
    score = score_model.predict_score(build_score_inputs(measurements))
    margins = predict_interval_margins(constants.error_model, measurements, score)
    return describe_error(
        sample.key, measurements.stage, measurements.metric, sample.true_score, score, margins
    )


def report_coverage(
    corpus_directory: Path,
    cache_directory: Annotated[Path, typer.Argument(help="Also gets coverage.parquet.")],
    names: Annotated[
        list[str] | None, typer.Argument(help="Default: those of the miscalibrated layouts.")
    ] = None,
) -> None:
    """Value every mix that has a true score. No constant changes.

    Delete CACHE_DIRECTORY/coverage after a change to the estimator's measurements,
    and CACHE_DIRECTORY/evidence too after a change to sketches, pilots or the buyer's own models.
    """
    true_scores = TrueScores()

    def measure_market(name: str) -> list[Sample]:
        simulation = MarketSimulation(corpus_directory, cache_directory / "evidence", name)
        requests = RequestBuilder(simulation, true_scores).iterate_usual_requests()
        return [sample for request in requests for sample in list_samples(request)]

    def describe_market(name: str) -> list[dict[str, object]]:
        path = cache_directory / "coverage" / f"{name}.pickle"
        return list(map(describe_sample, load_or_compute(path, lambda: measure_market(name))))

    names = names or [
        name
        for name in list_market_names()
        if get_layout(name) in MISCALIBRATED_LAYOUTS and is_available(corpus_directory, name)
    ]
    table = pd.DataFrame(row for rows in map_in_parallel(describe_market, names) for row in rows)
    table.to_parquet(cache_directory / "coverage.parquet")
    print(format_coverage(table))


if __name__ == "__main__":
    with threadpool_limits(1):
        typer.run(report_coverage)
