"""Run `prepare`, `collect` and `report` in this order. See docs/accuracy.md."""

import os
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Annotated

import typer
from threadpoolctl import threadpool_limits

from benchmarks.accuracy import markets
from benchmarks.accuracy.collection import collect_run
from benchmarks.accuracy.evaluation import get_weights, has_known_mix
from benchmarks.accuracy.projektor import get_projektor_gains
from benchmarks.accuracy.records import CURRENT_LABEL, Workspace
from benchmarks.accuracy.report import MarketResult, format_report, write_plot
from benchmarks.accuracy.workload import read_tasks
from lattice_exchange.cli.output import show_progress
from lattice_exchange.simulation.cluster import ClusterOptions, LocalCluster

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]

app = typer.Typer(help=__doc__, add_completion=False, pretty_exceptions_enable=False)

MarketsOption = Annotated[
    list[str] | None, typer.Option("--market", help="Repeatable. Default: every market.")
]
JobsOption = Annotated[int | None, typer.Option(help="Training processes. Default: the CPU count.")]


@app.command("prepare")
def prepare_markets(
    work_directory: Path,
    feature_file: Annotated[
        Path | None, typer.Option(help="A labelled feature file to partition as a further market.")
    ] = None,
    names: MarketsOption = None,
    jobs: JobsOption = None,
) -> None:
    """Write the markets and compute their ground truth. An interrupted run resumes."""
    for name in markets.SYNTHETIC_MARKETS:
        market = Workspace(work_directory, name).market
        if name in (names or [name]) and not market.root.exists():
            markets.create_synthetic_market(market, name)
    if feature_file is not None:
        market = Workspace(work_directory, feature_file.stem).market
        if not market.root.exists():
            markets.create_partitioned_market(market, feature_file)
    calls = []
    for workspace in _list_workspaces(work_directory, names):
        for task in read_tasks(workspace.market):
            calls.append((get_projektor_gains, workspace.truth, task))
            calls += [
                (workspace.truth.get_scores, task.buyer_id, mix, task.model)
                for mix in reversed(task.mixes)
            ]
    _run_calls(calls, jobs)


@app.command("collect")
def collect_quotes(
    work_directory: Path,
    names: MarketsOption = None,
    revision: Annotated[
        str | None, typer.Option(help="Run this git revision's package instead of the checkout's.")
    ] = None,
    label: Annotated[str, typer.Option(help="Name under which the run is stored.")] = CURRENT_LABEL,
    purchases: Annotated[bool, typer.Option(help="Also buy one mix for each task.")] = True,
    workers: Annotated[int, typer.Option(help="Valuation processes.")] = 4,
) -> None:
    """Start a fresh cluster on each market, and store its quotes."""
    if revision is not None:
        options = [f"--label={revision}", "--no-purchases", f"--workers={workers}"]
        options += [f"--market={name}" for name in names or ()]
        _run_at_revision(revision, ["collect", str(work_directory.resolve()), *options])
        return
    for workspace in _list_workspaces(work_directory, names):
        state_directory = workspace.get_state_directory(label)
        state_directory.mkdir(mode=0o700)  # Refuses the pilots and budgets of an earlier run.
        cluster_options = ClusterOptions(replica_count=1, node_count=1, worker_count=workers)
        with LocalCluster(workspace.market.root, state_directory, cluster_options) as cluster:
            tasks = read_tasks(workspace.market)
            run = collect_run(cluster, tasks, workspace.truth, include_purchases=purchases)
        workspace.write_run(label, run)
        shutil.rmtree(state_directory)
        print(f"{workspace.name}: {len(run.quotes)} quotes, {len(run.failures)} failures")


@app.command("report")
def print_report(
    work_directory: Path,
    names: MarketsOption = None,
    label: Annotated[str, typer.Option(help="The run to report.")] = CURRENT_LABEL,
    compare: Annotated[list[str] | None, typer.Option(help="Another run's label.")] = None,
    plot: Annotated[Path | None, typer.Option(help="Write the plot to this file.")] = None,
    jobs: JobsOption = None,
) -> None:
    """Print the tables. Mixes with optimized weights get their ground truth here."""
    workspaces = _list_workspaces(work_directory, names)
    runs = {workspace: run for workspace in workspaces if (run := workspace.read_run(label))}
    if not runs:
        raise typer.BadParameter(f"no market has a run with the label {label!r}")
    calls = [
        (
            workspace.truth.get_scores,
            task.buyer_id,
            quote.seller_ids,
            task.model,
            get_weights(quote),
        )
        for workspace, run in runs.items()
        for index, task in enumerate(read_tasks(workspace.market))
        for quote in run.quotes
        if quote.task_index == index and quote.request == "optimized" and has_known_mix(quote)
    ]
    _run_calls(calls, jobs)
    results = [MarketResult(workspace, run, compare or ()) for workspace, run in runs.items()]
    print(format_report(results))
    if plot is not None:
        write_plot(results, plot)


def _list_workspaces(work_directory: Path, names: list[str] | None) -> list[Workspace]:
    present_names = sorted(path.parent.name for path in work_directory.glob("*/market"))
    return [Workspace(work_directory.resolve(), name) for name in names or present_names]


def _run_calls(calls: list[tuple], job_count: int | None) -> None:
    """Run each (function, *arguments) in a process pool, for its effect on the cache."""
    with ProcessPoolExecutor(job_count, initializer=threadpool_limits, initargs=(1,)) as executor:
        futures = [executor.submit(*call) for call in calls]
        with show_progress("Training") as update_progress:
            for completed_count, future in enumerate(futures, 1):
                future.result()
                update_progress(completed_count, len(futures))


def _run_at_revision(revision: str, arguments: list[str]) -> None:
    """Run this benchmark with the SDK and every server imported from `revision`."""
    with tempfile.TemporaryDirectory() as directory:
        archive_path = Path(directory) / "source.tar"
        git_command = ["git", "archive", f"--output={archive_path}", revision, "src"]
        subprocess.run(git_command, cwd=REPOSITORY_DIRECTORY, check=True)
        shutil.unpack_archive(archive_path, directory)
        subprocess.run(
            [sys.executable, "-m", __package__, *arguments],
            cwd=REPOSITORY_DIRECTORY,
            env={**os.environ, "PYTHONPATH": str(Path(directory) / "src")},
            check=True,
        )


if __name__ == "__main__":
    app()
