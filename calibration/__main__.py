"""Fit the estimator's constants on the corpus, and report the errors on left-out sources."""

from importlib import resources
from pathlib import Path
from typing import Annotated, get_args

import msgspec
import typer
from threadpoolctl import threadpool_limits

from calibration.corpus.catalogue import get_source, list_market_names
from calibration.corpus.truth import SCORES_PATH, TrueScores
from calibration.fit import NO_SOURCE, fit_stage
from calibration.parallel import map_in_parallel
from calibration.report import format_report, tabulate_errors
from calibration.samples import Sample, SampleBuilder
from calibration.simulate import MarketSimulation, get_or_compute
from lattice_exchange.valuation import estimation
from lattice_exchange.valuation.estimation.classifiers import Stage
from lattice_exchange.valuation.estimation.constants import (
    CONSTANTS_FILE_NAME,
    METHOD_VERSION,
    Constants,
    Manifest,
    compute_digest,
)


def fit_constants(
    corpus_directory: Path,
    cache_directory: Annotated[Path, typer.Argument(help="Also gets the left-out constants.")],
    scores: Annotated[Path, typer.Option(help="The table of true scores.")] = SCORES_PATH,
) -> None:
    """Rewrite the package's constants file.

    Delete CACHE_DIRECTORY/samples after a change to the estimator, and CACHE_DIRECTORY/evidence
    too after a change to sketches, pilots or the buyer's own models.
    """
    market_names, true_scores = list_market_names(), TrueScores(scores)

    def get_samples(name: str) -> list[Sample]:
        simulation = MarketSimulation(corpus_directory, cache_directory / "evidence", name)
        path = cache_directory / "samples" / f"{name}.pickle"
        return get_or_compute(path, lambda: SampleBuilder(simulation, true_scores).build_samples())

    with threadpool_limits(1):
        samples = [x for items in map_in_parallel(get_samples, market_names) for x in items]
        fits = {
            name: fit_stage([x for x in samples if x.stage == name]) for name in get_args(Stage)
        }
    for source in {NO_SOURCE, *map(get_source, market_names)}:
        sources = [name for name in map(get_source, market_names) if name != source]
        stages = {name: fit.constants[source] for name, fit in fits.items()}
        manifest = Manifest(
            METHOD_VERSION, sorted(set(sources)), len(sources), compute_digest(stages)
        )
        path = cache_directory / f"constants-without-{source}.json"
        if source == NO_SOURCE:
            path = Path(str(resources.files(estimation) / CONSTANTS_FILE_NAME))
        content = msgspec.json.encode(Constants(manifest, stages))
        path.write_bytes(msgspec.json.format(content, indent=1) + b"\n")
    table = tabulate_errors(fits.values())
    table.to_parquet(cache_directory / "errors.parquet")
    print(format_report(table))


if __name__ == "__main__":
    typer.run(fit_constants)
