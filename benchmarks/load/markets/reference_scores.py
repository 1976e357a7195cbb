"""The two ends of the captured gain, (delivered - free) / (pooled - free), on test rows.

The rule is frozen, and uses no answer of the exchange, so that selling less cannot raise the ratio:

- The reference mix is the `MIX_SIZE` largest sellers whose label error rate is below
  `MAX_LABEL_ERROR_RATE`.
- The free model trains on the task's rows and the reference set. The pooled model also has the
  mix's raw rows: of each class the first `MAX_POOLED_ROW_COUNT / class_count`, taken from the
  sellers in turns. Sample weights restore the omitted rows.
- Each is the scikit-learn model with the best validation score among logistic regressions with
  `PENALTIES`, and the task's MLP if it has one. The free model is also a candidate for `pooled`,
  because a buyer keeps it where pooling harms.
- Over several purchases, the gain is the ratio of the sums. A task without a sale delivers `free`.
"""

import itertools
import warnings
from collections.abc import Callable, Iterator, Sequence

import numpy as np
from sklearn.exceptions import ConvergenceWarning
from sklearn.linear_model import LogisticRegression
from sklearn.preprocessing import StandardScaler

from benchmarks.load.markets.generation import WorkloadMarket
from benchmarks.load.markets.rows import Rows, concatenate_rows
from benchmarks.load.markets.tasks import TaskVersion
from lattice_exchange.protocol.specs import OperatingPoint
from lattice_exchange.simulation.ground_truth import fit_mlp, score_probabilities

MIX_SIZE = 6
MAX_LABEL_ERROR_RATE = 0.05
MAX_POOLED_ROW_COUNT = 150_000
# Coefficients of half the squared norm of the weights, added to the mean loss.
PENALTIES = (3.0, 0.3, 0.03, 0.003)
_MAX_ITERATION_COUNT = 100


def select_reference_mix(market: WorkloadMarket) -> list[int]:
    """Return the indices of the reference mix's sellers."""
    largest_first = np.argsort(-market.seller_row_counts, kind="stable").tolist()
    accurate_indices = (
        index
        for index in largest_first
        if market.draw_seller_site(index).label_error_rate < MAX_LABEL_ERROR_RATE
    )
    return list(itertools.islice(accurate_indices, MIX_SIZE))


def draw_pooled_rows(market: WorkloadMarket) -> tuple[Rows, np.ndarray]:
    """Return the reference mix's sampled rows, and how many rows each of them stands for."""
    class_count = market.population.class_count
    max_count = MAX_POOLED_ROW_COUNT // class_count
    total_counts, blocks = np.zeros(class_count, int), []
    tables = map(market.iterate_seller_blocks, select_reference_mix(market))
    for block in filter(None, itertools.chain.from_iterable(itertools.zip_longest(*tables))):
        is_class = block.labels[:, None] == np.arange(class_count)
        ranks = (total_counts + np.cumsum(is_class, axis=0))[is_class]
        blocks.append(block.select_rows(ranks <= max_count)._replace(patients=None))
        total_counts += is_class.sum(axis=0)
    rows = concatenate_rows(blocks)
    return rows, np.maximum(1, total_counts / max_count)[rows.labels]


def score_estimator(
    predict_probabilities: Callable[[np.ndarray], np.ndarray],
    classes: np.ndarray,
    rows: Rows,
    task: TaskVersion,
) -> float:
    """Return the task's metric on `rows`, in points. `classes` are the predicted columns."""
    positive_class = task.objective.get("positive_label")
    point = None if positive_class is None else OperatingPoint(positive_class)
    probabilities = predict_probabilities(rows.features.astype(np.float64))
    scores = score_probabilities(probabilities, classes, rows.labels, point)
    return scores.get_score(task.objective["metric"])


def measure_reference_scores(
    market: WorkloadMarket,
    buyer_index: int,
    task: TaskVersion,
    pooled_rows: tuple[Rows, np.ndarray],
) -> tuple[float, float]:
    """Return the test scores of the free and the pooled model. See `draw_pooled_rows`."""
    free = _measure_best_scores(market, buyer_index, task, None)
    pooled = _measure_best_scores(market, buyer_index, task, pooled_rows)
    return free[1], max(free, pooled, key=lambda pair: pair[0])[1]


def compute_captured_gain(
    delivered: Sequence[float], free: Sequence[float], pooled: Sequence[float]
) -> float:
    """Return the captured gain of several purchases, given their three test scores."""
    return (sum(delivered) - sum(free)) / (sum(pooled) - sum(free))


def _measure_best_scores(
    market: WorkloadMarket,
    buyer_index: int,
    task: TaskVersion,
    pooled_rows: tuple[Rows, np.ndarray] | None,
) -> list[float]:
    """Return the validation and the test score of the best candidate."""
    own_rows = concatenate_rows([task.train._replace(patients=None), market.draw_reference_rows()])
    sources = [(own_rows, np.ones(len(own_rows.labels))), *filter(None, [pooled_rows])]
    rows = concatenate_rows([source[0] for source in sources])
    weights = np.concatenate([source[1] for source in sources])
    if task.model.class_weight or task.objective["metric"] == "balanced_accuracy":
        weights /= np.bincount(rows.labels, weights)[rows.labels]
    features = rows.features.astype(np.float32)
    scaler = StandardScaler(copy=False).fit(features[: len(own_rows.labels)])
    features = scaler.transform(features)
    weights = (weights / weights.mean()).astype(np.float32)
    tables = (task.validation, market.draw_test_rows(buyer_index))
    scores = [
        [_score_fitted(estimator, scaler, table, task) for table in tables]
        for estimator in _iterate_estimators(features, rows.labels, weights, task)
    ]
    return max(scores, key=lambda pair: pair[0])


def _score_fitted(estimator, scaler: StandardScaler, rows: Rows, task: TaskVersion) -> float:
    def predict_probabilities(features: np.ndarray) -> np.ndarray:
        return estimator.predict_proba(scaler.transform(features))

    return score_estimator(predict_probabilities, estimator.classes_, rows, task)


def _iterate_estimators(
    features: np.ndarray, labels: np.ndarray, weights: np.ndarray, task: TaskVersion
) -> Iterator:
    """Yield the candidates. Each logistic regression starts from, and replaces, the previous."""
    estimator = LogisticRegression(max_iter=_MAX_ITERATION_COUNT, warm_start=True)
    for penalty in PENALTIES:
        with warnings.catch_warnings():
            warnings.simplefilter("ignore", ConvergenceWarning)
            estimator.set_params(C=1 / (penalty * len(labels))).fit(features, labels, weights)
        yield estimator
    if task.model.kind == "mlp":
        yield fit_mlp(features, labels, task.model, weights, seed=0)
