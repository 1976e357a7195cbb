"""The statistics of predicted gains against true ones."""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from scipy.stats import spearmanr

_MIN_RANKED_COUNT = 5


@dataclass(frozen=True, kw_only=True)
class Estimate:
    """One prediction beside its true value, in points. `condition` classifies its request."""

    market_name: str
    task_key: tuple[int, str]
    kind: str
    metric: str
    condition: str
    true_gain: float
    predicted_gain: float
    gain_interval: tuple[float, float]
    row_count: int = 0


@dataclass(frozen=True)
class ErrorSummary:
    """Statistics of a set of estimates.

    Attributes:
        constant_error: The mean absolute error of each task's median true gain, which is the best
            constant in hindsight.
        rank_correlation: The mean over the tasks with five estimates or more, if there are any.
    """

    count: int
    mean_absolute_error: float
    bias: float
    constant_error: float
    rank_correlation: float | None
    coverage: float
    mean_width: float


def summarize_errors(estimates: Sequence[Estimate]) -> ErrorSummary:
    """Summarize the non-empty `estimates`."""
    gains_by_task = defaultdict(list)
    for estimate in estimates:
        key = (estimate.market_name, estimate.task_key, estimate.metric)
        gains_by_task[key].append((estimate.predicted_gain, estimate.true_gain))
    tasks = [np.array(gains) for gains in gains_by_task.values()]
    errors = np.concatenate([gains[:, 0] - gains[:, 1] for gains in tasks])
    constant_errors = np.concatenate([gains[:, 1] - np.median(gains[:, 1]) for gains in tasks])
    correlations = [
        spearmanr(gains).statistic if np.ptp(gains, axis=0).all() else 0.0
        for gains in tasks
        if len(gains) >= _MIN_RANKED_COUNT
    ]
    lower, upper, true = np.transpose([(*each.gain_interval, each.true_gain) for each in estimates])
    return ErrorSummary(
        count=len(estimates),
        mean_absolute_error=float(np.abs(errors).mean()),
        bias=float(errors.mean()),
        constant_error=float(np.abs(constant_errors).mean()),
        rank_correlation=float(np.mean(correlations)) if correlations else None,
        coverage=float(np.mean((lower <= true) & (true <= upper))),
        mean_width=float(np.mean(upper - lower)),
    )
