"""The corpus's ground truth, as scores in a committed table."""

import csv
import itertools
from pathlib import Path

import numpy as np

from calibration.corpus.market import SPLITS, CorpusMarket, Split, Table
from calibration.corpus.tasks import CorpusTask, Mix, Training
from lattice_exchange.simulation.ground_truth import LabelledRows, fit_models

SCORES_PATH = Path(__file__).with_name("true_scores.csv")
METRICS = ("accuracy", "balanced_accuracy", "auroc", "sensitivity")
# Only some trainings have these scores. They are NaN for the others.
SPARSE_METRICS = ("partial_auroc", "average_precision")
_COLUMNS = [*itertools.product(SPLITS, METRICS), *itertools.product(SPLITS, SPARSE_METRICS)]


def run_training(market: CorpusMarket, training: Training) -> list[float]:
    """Train with scikit-learn, and return one row of the score table."""

    def load_rows(table: Table) -> LabelledRows:
        return table.load_features(), training.map_labels(table.labels)

    buyer = market.buyers[training.buyer_id]
    sources = [load_rows(table) for table in training.list_sources(market)]
    weights = None
    if training.buyer_share is not None:
        row_counts = np.array([len(labels) for _, labels in sources])
        weights = (1 - training.buyer_share) * row_counts / row_counts.sum()
    models = fit_models(load_rows(buyer.train), sources, training.model, seller_weights=weights)
    scores = {
        split: models.score_rows(load_rows(buyer.get_split(split)), training.operating_point)
        for split in SPLITS
    }
    # A split without a positive row has no sensitivity, and None converts to NaN.
    values = np.array([getattr(scores[split], metric) for split, metric in _COLUMNS], float)
    return list(values.tolist())


def select_scores(row: list[float], split: Split) -> dict[str, float]:
    """Return each metric's score on `split` from one row of the score table."""
    pairs = itertools.zip_longest(_COLUMNS, row, fillvalue=np.nan)
    return {metric: score for (row_split, metric), score in pairs if row_split == split}


def append_scores(path: Path, key: str, scores: list[float]) -> None:
    """Add the result of `run_training` to the table at `path`, creating it if necessary."""
    with path.open("a") as file:
        writer = csv.writer(file, lineterminator="\n")
        if file.tell() == 0:
            writer.writerow(["key", *map(".".join, _COLUMNS)])
        writer.writerow([key, *(f"{score:.4g}" for score in scores)])


class TrueScores:
    """Score tables in points, by default the committed one. A missing training raises KeyError."""

    def __init__(self, *paths: Path) -> None:
        texts = [path.read_text() for path in paths or [SCORES_PATH] if path.exists()]
        lines = [line for text in texts for line in text.splitlines()[1:]]
        self._rows = {key: list(map(float, values)) for key, *values in csv.reader(lines)}

    def has_scores(self, market: CorpusMarket, training: Training) -> bool:
        """Return whether `training` has been run."""
        return training.compute_key(market) in self._rows

    def get_row(self, market: CorpusMarket, training: Training) -> list[float]:
        """Return the result of `run_training`."""
        return self._rows[training.compute_key(market)]

    def get_score(
        self, market: CorpusMarket, training: Training, metric: str, split: Split = "validation"
    ) -> float:
        """Return the score of `training`."""
        return select_scores(self.get_row(market, training), split)[metric]

    def get_gain(
        self,
        market: CorpusMarket,
        task: CorpusTask,
        mix: Mix,
        metric: str,
        split: Split = "validation",
    ) -> float:
        """Return the true gain of `mix`: the quantity that a quote predicts."""
        score = self.get_score(market, task.get_training(mix), metric, split)
        return score - self.get_score(market, task.baseline, metric, split)

    def get_tuned_score(
        self, market: CorpusMarket, task: CorpusTask, mix: Mix, metric: str, split: Split = "test"
    ) -> float:
        """Return the score of the model tuned on validation rows. See `list_tuning_trainings`."""
        trainings = task.list_tuning_trainings(mix)
        best = max(trainings, key=lambda training: self.get_score(market, training, metric))
        return self.get_score(market, best, metric, split)
