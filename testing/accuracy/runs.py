"""Runs one corpus market on a cluster or through projektor, and stores the results."""

import subprocess
import tempfile
from dataclasses import dataclass
from pathlib import Path

import msgspec

from calibration.corpus.catalogue import load_market
from calibration.corpus.market import LARGE_SELLER_ROW_COUNT, CorpusMarket, Table
from calibration.corpus.tasks import list_tasks
from calibration.corpus.truth import SCORES_PATH, TrueScores, append_scores, run_training
from lattice_exchange.simulation.ground_truth import LabelledRows
from testing.accuracy.evaluation import MarketEvaluation
from testing.accuracy.projektor import Form, Predictions, predict_projektor_gains
from testing.accuracy.records import BenchmarkTask, Mix, QuoteRecord, TaskRecord

_REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
# Its quadratic form has four coefficients a seller, which 66 pilots must determine.
_PROJEKTOR_SELLER_COUNT = 6


class ProjektorRecord(msgspec.Struct, frozen=True):
    """Projektor's `gains` for `mixes`."""

    mixes: list[Mix]
    gains: Predictions


@dataclass(frozen=True)
class ResultDirectory:
    """The benchmark's files inside a corpus directory."""

    corpus_directory: Path

    def get_run_path(self, label: str, market_name: str) -> Path:
        """Return the file of a cluster's answers."""
        return self.corpus_directory / "runs" / label / f"{market_name}.json"

    def get_projektor_path(self, market_name: str, task_index: int) -> Path:
        """Return the file of a `ProjektorRecord`."""
        return self.get_run_path("projektor", f"{market_name}.{task_index}")

    def _get_scores_path(self, market_name: str) -> Path:
        return self.corpus_directory / "runs" / "true_scores" / f"{market_name}.csv"

    def read_scores(self, market_name: str) -> TrueScores:
        """Return the committed ground truth, and that of `train_missing_mixes`."""
        return TrueScores(SCORES_PATH, self._get_scores_path(market_name))

    def train_missing_mixes(self, market: CorpusMarket, run: list[TaskRecord]) -> None:
        """Compute the ground truth of `run` that is not committed, as for new weights or mixes."""
        scores, path = self.read_scores(market.name), self._get_scores_path(market.name)
        path.parent.mkdir(parents=True, exist_ok=True)
        evaluation = MarketEvaluation(market, scores)
        trainings = {
            task.get_training(mix)
            for record in run
            for quote in record.quotes
            if (task := evaluation.find_corpus_task(record.task, quote))
            for mix in ((), quote.seller_ids)
        }
        for training in trainings:
            if not scores.has_scores(market, training):
                append_scores(path, training.compute_key(market), run_training(market, training))

    def read_projektor_run(
        self, market_name: str, form: Form, run: list[TaskRecord]
    ) -> list[TaskRecord]:
        """Return projektor's predictions for the tasks of `run`, as quotes that sell nothing."""
        records = []
        for task in (record.task for record in run):
            path = self.get_projektor_path(market_name, task.corpus_index)
            if path.exists() and task.split == "validation" and "weighting" not in task.options:
                stored = msgspec.json.decode(path.read_bytes(), type=ProjektorRecord)
                quotes = [
                    QuoteRecord(seller_ids=mix, predicted_gain=gain, gain_interval=(gain, gain))
                    for mix, gain in zip(stored.mixes, stored.gains[form][task.metric], strict=True)
                    if mix in task.mixes
                ]
                records.append(TaskRecord(task, quotes))
        return records


def run_cluster(
    market: CorpusMarket,
    tasks: list[BenchmarkTask],
    output_path: Path,
    interpreter: Path,
    worker_count: int,
    cluster_directory: Path | None = None,
    estimate: str = "fast",
) -> None:
    """Send `tasks` to a cluster whose SDK and servers are those of `interpreter`.

    The cluster's state is temporary, unless it is kept under `cluster_directory`. A later run
    resumes that state, so that two releases can be compared on the same privacy noise.
    """
    output_path.parent.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = Path(cluster_directory or temporary_directory).resolve() / market.name
        if not directory.exists():
            seller_ids = {seller_id for task in tasks for mix in task.mixes for seller_id in mix}
            market.write_directory(directory, seller_ids)
        tasks_path = Path(temporary_directory) / "tasks.json"
        tasks_path.write_bytes(msgspec.json.encode(tasks))
        arguments = [directory, tasks_path, output_path.resolve(), str(worker_count), estimate]
        command = [interpreter, "-m", "testing.accuracy.collection", *arguments]
        subprocess.run(command, cwd=_REPOSITORY_DIRECTORY, check=True)


def run_projektor(results: ResultDirectory, market_name: str, task: BenchmarkTask) -> None:
    """Predict the mixes of large sellers of `task`, unless the result is stored."""
    path = results.get_projektor_path(market_name, task.corpus_index)
    if path.exists():
        return
    market = load_market(results.corpus_directory, market_name)
    baseline, buyer = list_tasks(market)[task.corpus_index].baseline, market.buyers[task.buyer_id]

    def load_rows(table: Table) -> LabelledRows:
        return table.load_rows()[0], baseline.map_labels(table.labels)

    sellers = {
        seller_id: load_rows(table)
        for seller_id, table in list(market.sellers.items())[:_PROJEKTOR_SELLER_COUNT]
        if len(table.labels) >= LARGE_SELLER_ROW_COUNT
    }
    mixes = [mix for mix in task.mixes if set(mix) <= set(sellers)]
    gains = predict_projektor_gains(
        load_rows(buyer.train),
        load_rows(buyer.validation),
        sellers,
        mixes,
        baseline.model,
        baseline.operating_point,
    )
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(msgspec.json.encode(ProjektorRecord(mixes, gains)))
