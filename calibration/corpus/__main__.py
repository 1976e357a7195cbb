"""Compute the corpus's ground truth, or write one of its markets. See README.md."""

import functools
import time
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path
from typing import Annotated

import numpy as np
import typer
from threadpoolctl import threadpool_limits

from calibration.corpus.catalogue import list_market_names, load_market
from calibration.corpus.tasks import Training, list_tasks
from calibration.corpus.truth import (
    SCORES_PATH,
    TrueScores,
    append_scores,
    get_outcomes_path,
    run_training,
)

app = typer.Typer(help=__doc__, add_completion=False, pretty_exceptions_enable=False)
_load_cached_market = functools.lru_cache(maxsize=1)(load_market)


@app.command("write")
def write_market(corpus_directory: Path, name: str, output_directory: Path) -> None:
    """Write the market NAME as a market directory."""
    load_market(corpus_directory, name).write_directory(output_directory)


@app.command("train")
def compute_truth(
    corpus_directory: Path,
    names: Annotated[list[str] | None, typer.Argument(help="Default: every market.")] = None,
    scores: Annotated[Path, typer.Option(help="The table to extend.")] = SCORES_PATH,
    shard: Annotated[tuple[int, int], typer.Option(help="Shard index and count.")] = (0, 1),
    jobs: Annotated[int | None, typer.Option(help="Default: the CPU count.")] = None,
) -> None:
    """Run the trainings that the score table lacks. An interrupted run resumes."""
    names = names or list_market_names(include_held_out=True)
    list_missing = functools.partial(_list_missing_trainings, corpus_directory, scores, shard)
    with ProcessPoolExecutor(jobs, initializer=threadpool_limits, initargs=(1,)) as executor:
        futures = [
            executor.submit(_train_and_cache, corpus_directory, name, training)
            for name, trainings in zip(names, executor.map(list_missing, names), strict=True)
            for training in trainings
        ]
        print(f"{len(futures)} trainings", flush=True)
        for future in as_completed(futures):
            append_scores(scores, *future.result())


def _list_missing_trainings(
    corpus_directory: Path, scores_path: Path, shard: tuple[int, int], name: str
) -> list[Training]:
    market, scores = load_market(corpus_directory, name), TrueScores(scores_path)
    trainings = (training for task in list_tasks(market) for training in task.list_trainings())
    return [
        training
        for training in dict.fromkeys(trainings)
        if int(training.compute_key(market), 16) % shard[1] == shard[0]
        and not scores.has_scores(market, training)
    ]


def _train_and_cache(
    corpus_directory: Path, name: str, training: Training
) -> tuple[str, list[float]]:
    market = _load_cached_market(corpus_directory, name)
    key, start_time = training.compute_key(market), time.process_time()
    scores, outcomes = run_training(market, training)
    path = get_outcomes_path(corpus_directory, key)
    path.parent.mkdir(parents=True, exist_ok=True)
    np.savez_compressed(path, **vars(outcomes))
    print(
        f"{name} {key} {training.model.kind} {time.process_time() - start_time:.1f} s", flush=True
    )
    return key, scores


if __name__ == "__main__":
    app()
