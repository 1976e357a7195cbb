"""Compute the corpus's ground truth, or write one of its markets. See README.md."""

import functools
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Annotated

import typer
from threadpoolctl import threadpool_limits

from calibration.corpus.catalogue import (
    get_source,
    is_available,
    is_sealed,
    list_held_out_names,
    list_market_names,
    load_market,
)
from calibration.corpus.patient_markets import list_patient_market_names
from calibration.corpus.tasks import list_tasks
from calibration.corpus.truth import (
    SCORES_PATH,
    TrueScores,
    append_scores,
    run_training,
)

app = typer.Typer(help=__doc__, add_completion=False, pretty_exceptions_enable=False)


@app.command("write")
def write_market(corpus_directory: Path, name: str, output_directory: Path) -> None:
    """Write the market NAME as a market directory."""
    load_market(corpus_directory, name).write_directory(output_directory)


@app.command("list")
def print_markets(
    sealed: Annotated[bool, typer.Option(help="List the markets of the sealed sources.")] = False,
    held_out: Annotated[bool, typer.Option(help="List the held-out seeds and variants.")] = False,
    patients: Annotated[bool, typer.Option(help="List the markets with patients.")] = False,
) -> None:
    """Print the names of the markets."""
    names = list_held_out_names() if held_out else list_market_names(include_sealed=True)
    for name in list_patient_market_names() if patients else names:
        if is_sealed(get_source(name)) == sealed:
            print(name)


@app.command("train")
def compute_truth(
    corpus_directory: Path,
    names: Annotated[
        list[str] | None, typer.Argument(help="Default: every available market.")
    ] = None,
    scores: Annotated[Path, typer.Option(help="The table to extend.")] = SCORES_PATH,
    jobs: Annotated[int | None, typer.Option(help="Default: the CPU count.")] = None,
) -> None:
    """Run the trainings that the score table lacks. An interrupted run resumes."""
    all_names = list_market_names(include_sealed=True)
    names = names or [name for name in all_names if is_available(corpus_directory, name)]
    train_market = functools.partial(complete_scores, corpus_directory, scores)
    with ProcessPoolExecutor(jobs, initializer=threadpool_limits, initargs=(1,)) as executor:
        for name, training_count in zip(names, executor.map(train_market, names), strict=True):
            print(f"{name}: {training_count} new trainings", flush=True)


def complete_scores(corpus_directory: Path, scores_path: Path, name: str) -> int:
    """Run the trainings of the market `name` that `scores_path` lacks, and return their count."""
    market, known_scores = load_market(corpus_directory, name), TrueScores(scores_path)
    trainings = dict.fromkeys(each for task in list_tasks(market) for each in task.list_trainings())
    missing = [training for training in trainings if not known_scores.has_scores(market, training)]
    for training in missing:
        append_scores(scores_path, training.compute_key(market), run_training(market, training))
    return len(missing)


if __name__ == "__main__":
    app()
