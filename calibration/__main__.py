"""Fit the estimator's constants on the corpus, and report the errors on left-out sources."""

import re
from collections.abc import Sequence
from importlib import resources
from pathlib import Path
from typing import Annotated, get_args

import msgspec
import pandas as pd
import typer
from threadpoolctl import threadpool_limits

from calibration.corpus.catalogue import get_source, is_real, list_market_names
from calibration.corpus.truth import TrueScores
from calibration.fit import Fold, fit_stage
from calibration.parallel import map_in_parallel
from calibration.report import format_report, format_summary, tabulate_errors
from calibration.samples import Sample, SampleBuilder
from calibration.simulate import MarketSimulation
from lattice_exchange.valuation import estimation
from lattice_exchange.valuation.estimation.classifiers import Stage
from lattice_exchange.valuation.estimation.constants import (
    CONSTANTS_FILE_NAME,
    METHOD_VERSION,
    Constants,
    Manifest,
    StageConstants,
    compute_digest,
)
from testing.caching import load_or_compute

# Lean markets of every source, without those of many classes or of 2,048 features.
_QUICK_MARKETS = re.compile(r"\w+-((resnet18|dinov2)-lean[0-2]|lean[0-3])")
_QUICK_FOLD_COUNT = 6
_VARIED_MARKETS = re.compile(r"\w+-((resnet18|dinov2)-lean[0-2]|lean([0-9]|1[01]))")
_SLOW_MARKETS = re.compile(r"native|resnet50-tail|-\w+-lean3|classes60|crowded")

app = typer.Typer(help=__doc__, add_completion=False, pretty_exceptions_enable=False)


@app.command("fit")
def fit_constants(
    corpus_directory: Path,
    cache_directory: Annotated[Path, typer.Argument(help="Also gets the left-out constants.")],
) -> None:
    """Rewrite the package's constants file.

    Delete CACHE_DIRECTORY/samples after a change to the estimator, and CACHE_DIRECTORY/evidence
    too after a change to sketches, pilots or the buyer's own models.
    """
    market_names, true_scores = list_market_names(), TrueScores()

    def get_samples(key: tuple[str, bool]) -> list[Sample]:
        simulation = MarketSimulation(corpus_directory, cache_directory / "evidence", *key)
        path = cache_directory / "samples" / f"{simulation.name}{simulation.suffix}.pickle"
        return load_or_compute(path, lambda: SampleBuilder(simulation, true_scores).build_samples())

    folds = [(), *zip(sorted(set(map(get_source, market_names))))]
    # The markets of most classes or sellers take longest, so they start first.
    keys = [(x, False) for x in sorted(market_names, key=lambda x: not _SLOW_MARKETS.search(x))]
    keys += [(name, True) for name in market_names if _VARIED_MARKETS.fullmatch(name)]
    constants, table = _fit_stages(map_in_parallel(get_samples, keys), get_args(Stage), folds)
    for fold in folds:
        sources = [name for name in map(get_source, market_names) if name not in fold]
        stages = {name: by_fold[fold] for name, by_fold in constants.items()}
        manifest = Manifest(
            METHOD_VERSION, sorted(set(sources)), len(sources), compute_digest(stages)
        )
        path = Path(str(resources.files(estimation) / CONSTANTS_FILE_NAME))
        if fold:
            path = cache_directory / f"constants-without-{fold[0]}.json"
        path.write_text(_format_constants(Constants(manifest, stages)))
    table.to_parquet(cache_directory / "errors.parquet")
    print(format_report(table))


@app.command("evaluate")
def evaluate_estimator(
    corpus_directory: Path,
    cache_directory: Annotated[Path, typer.Argument(help="Only its evidence is used.")],
    stage: Annotated[str, typer.Option(help="A regular expression for the stages.")] = ".*",
) -> None:
    """Refit on a third of the markets, and print the left-out errors. No constant changes."""
    stages = [name for name in get_args(Stage) if re.fullmatch(stage, name)]
    if not stages:
        raise typer.BadParameter(f"--stage must match one of {get_args(Stage)}")
    market_names = list(filter(_QUICK_MARKETS.fullmatch, list_market_names()))
    true_scores = TrueScores()

    def build_samples(name: str) -> list[Sample]:
        simulation = MarketSimulation(corpus_directory, cache_directory / "evidence", name)
        return SampleBuilder(simulation, true_scores, stages).build_samples()

    sources = sorted(set(map(get_source, market_names)), key=lambda name: (is_real(name), name))
    folds = [tuple(sources[index::_QUICK_FOLD_COUNT]) for index in range(_QUICK_FOLD_COUNT)]
    _, table = _fit_stages(map_in_parallel(build_samples, market_names), stages, folds)
    print(format_summary(table))


def _fit_stages(
    markets: list[list[Sample]], stages: Sequence[Stage], folds: Sequence[Fold]
) -> tuple[dict[Stage, dict[Fold, StageConstants]], pd.DataFrame]:
    """Return the constants, and the result of `tabulate_errors` for all stages."""

    def fit_and_tabulate(stage: Stage) -> tuple[dict[Fold, StageConstants], pd.DataFrame]:
        fit = fit_stage([x for market in markets for x in market if x.stage == stage], folds)
        return fit.constants, tabulate_errors([fit])

    constants, tables = zip(*map_in_parallel(fit_and_tabulate, stages), strict=True)
    return dict(zip(stages, constants, strict=True)), pd.concat(tables, ignore_index=True)


def _format_constants(constants: Constants) -> str:
    """Return indented JSON in which each array has one line."""
    text = msgspec.json.format(msgspec.json.encode(constants), indent=1).decode()
    return re.sub(r"\[[^]]*]", lambda match: "".join(match[0].split()), text) + "\n"


if __name__ == "__main__":
    with threadpool_limits(1):
        app()
