"""The operator's own task, for outcome audits and for the models of sketches."""

from dataclasses import dataclass

import numpy as np

from lattice_exchange.models.logistic import append_bias_column, train_logistic
from lattice_exchange.models.metrics import Scorer
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.valuation.statistics.surrogate import ObservedRows

# The baseline is weak on purpose, so that every useful seller gains over it.
_TRAIN_ROWS_PER_CLASS = 3
_L2_PENALTY = 5.0


@dataclass(frozen=True)
class OperatorTask:
    """Logistic regression scored by balanced accuracy, on a split of the reference set."""

    train: ObservedRows
    baseline_weights: FloatArray
    validation_inputs: FloatArray
    scorer: Scorer


def build_operator_task(inputs: FloatArray, labels: IntArray, class_count: int) -> OperatorTask:
    """Split the reference set's model `inputs` within each class, and train the baseline."""
    order = np.argsort(labels, kind="stable")
    counts = np.bincount(labels)[labels[order]]
    ranks = np.arange(len(order)) - np.searchsorted(labels[order], labels[order])
    is_train = ranks < np.minimum(_TRAIN_ROWS_PER_CLASS, counts // 2)
    train, validation = order[is_train], order[~is_train]
    penalty = np.diag([_L2_PENALTY] * inputs.shape[1] + [0]).astype(np.float32)
    return OperatorTask(
        train=ObservedRows(append_bias_column(inputs[train]), labels[train], penalty),
        baseline_weights=train_logistic(
            inputs[train], labels[train], class_count, l2_penalty=_L2_PENALTY
        ),
        validation_inputs=append_bias_column(inputs[validation]),
        scorer=Scorer.from_sorted_labels(labels[validation], "balanced_accuracy"),
    )
