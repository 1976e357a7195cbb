"""Compare a cluster's quotes with the corpus's ground truth. See docs/measurements/accuracy.md."""

import functools
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Annotated

import typer
from threadpoolctl import threadpool_limits

from benchmarks.accuracy.report import MarketResult, format_report, write_plot
from benchmarks.accuracy.scores import format_scores
from benchmarks.accuracy.scoring import Scoring
from calibration.corpus.catalogue import load_market
from lattice_exchange.protocol.specs import EstimateKind
from testing.accuracy.records import read_run
from testing.accuracy.runs import ResultDirectory, run_cluster, run_projektor
from testing.accuracy.workload import MARKET_NAMES, SEALED_MARKET_NAMES, build_tasks

app = typer.Typer(help=__doc__, add_completion=False, pretty_exceptions_enable=False)

Names = Annotated[list[str] | None, typer.Argument(help="Default: 35 markets with searches.")]
Label = Annotated[str, typer.Option(help="The name under which a run is stored.")]
Jobs = Annotated[int | None, typer.Option(help="Processes. Default: the CPU count.")]
Workers = Annotated[int, typer.Option(help="Valuation processes.")]
Estimate = Annotated[
    EstimateKind, typer.Option(help="`simulated` appends `-simulated` to the run's label.")
]
ReleasePython = Annotated[
    Path | None, typer.Option(help="Run the release that is installed for this interpreter.")
]
ClusterDirectory = Annotated[
    Path | None, typer.Option(help="Keep each cluster's state here, and resume it in later runs.")
]


@app.command("collect")
def collect_quotes(
    corpus_directory: Path,
    names: Names = None,
    label: Label = "current",
    release_python: ReleasePython = None,
    cluster_directory: ClusterDirectory = None,
    workers: Workers = 4,
    estimate: Estimate = "fast",
) -> None:
    """Start a cluster on each market, and store its quotes, rankings and purchases."""
    results, interpreter = ResultDirectory(corpus_directory), release_python or Path(sys.executable)
    run_label = label if estimate == "fast" else f"{label}-{estimate}"
    for name in names or MARKET_NAMES:
        market, path = load_market(corpus_directory, name), results.get_run_path(run_label, name)
        run_cluster(
            market, build_tasks(market), path, interpreter, workers, cluster_directory, estimate
        )
        results.train_missing_mixes(market, run := read_run(path))
        print(f"{name}: {sum(len(record.failures) for record in run)} failed requests", flush=True)


@app.command("score")
def score_markets(
    corpus_directory: Path,
    names: Annotated[list[str] | None, typer.Argument(help="Default: the sealed markets.")] = None,
    release_python: ReleasePython = None,
    cluster_directory: ClusterDirectory = None,
    workers: Workers = 2,
    jobs: Annotated[int, typer.Option(help="Markets at a time.")] = 4,
) -> None:
    """Compare both estimates with an earlier release, projektor and a constant.

    An interrupted run resumes. Delete CORPUS_DIRECTORY/runs/fast and simulated to score new code.
    """
    scoring = Scoring(ResultDirectory(corpus_directory), release_python, cluster_directory, workers)
    with ProcessPoolExecutor(jobs, initializer=threadpool_limits, initargs=(1,)) as executor:
        markets = list(executor.map(scoring.score_market, names or SEALED_MARKET_NAMES))
    print(format_scores(markets))


@app.command("projektor")
def collect_projektor(corpus_directory: Path, names: Names = None, jobs: Jobs = None) -> None:
    """Store projektor's predictions for the two smaller buyers. An interrupted run resumes."""
    with ProcessPoolExecutor(jobs, initializer=threadpool_limits, initargs=(1,)) as executor:
        futures = [
            executor.submit(run_projektor, ResultDirectory(corpus_directory), name, task)
            for name in names or MARKET_NAMES
            for task in build_tasks(load_market(corpus_directory, name))
            if task.candidate_ids
        ]
        for future in futures:
            future.result()


@app.command("report")
def print_report(
    corpus_directory: Path,
    names: Names = None,
    label: Label = "current",
    compare: Annotated[list[str] | None, typer.Option(help="Another run's label.")] = None,
    by_market: Annotated[bool, typer.Option(help="Do not pool a source's markets.")] = False,
    plot: Annotated[Path | None, typer.Option(help="Write the plot to this file.")] = None,
    jobs: Jobs = None,
) -> None:
    """Print the tables of the markets that have a run."""
    directory = ResultDirectory(corpus_directory)
    names = [name for name in names or MARKET_NAMES if directory.get_run_path(label, name).exists()]
    if not names:
        raise typer.BadParameter(f"no market has a run with the label {label!r}")
    evaluate_market = functools.partial(MarketResult, directory, label, compare or ())
    with ProcessPoolExecutor(jobs, initializer=threadpool_limits, initargs=(1,)) as executor:
        results = list(executor.map(evaluate_market, names))
    print(format_report(results, by_market=by_market))
    if plot is not None:
        write_plot(results, plot)


if __name__ == "__main__":
    app()
