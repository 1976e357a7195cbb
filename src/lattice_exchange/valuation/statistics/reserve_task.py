"""The operator's task for the reserve: a buyer whose rows are the public reference set."""

from dataclasses import dataclass

import numpy as np

from lattice_exchange.models.logistic import append_bias_column, train_logistic
from lattice_exchange.protocol.arrays import FloatArray, IntArray

_MAX_ROW_COUNT = 4_000
_VALIDATION_STRIDE = 3
_SUBSET_STRIDE = 4
# Near the tuned penalty of the corpus's buyers, for standardized features.
_L2_PENALTY_PER_FEATURE = 0.2


@dataclass(frozen=True)
class ReserveTask:
    """Logistic regression at full width, with a third of the reference set held out.

    Attributes:
        features: The held-out rows, in increasing order of `labels`.
        class_counts: Of the other rows.
        logits: Shape (class_count, row_count), from the model of all those other rows.
        subset_logits: The same from a quarter of them.
    """

    features: FloatArray
    labels: IntArray
    class_counts: IntArray
    logits: FloatArray
    subset_logits: FloatArray


def build_reserve_task(features: FloatArray, labels: IntArray, class_count: int) -> ReserveTask:
    """Split the reference set within each class, and train both models."""
    rows = np.argsort(labels, kind="stable")[:: -(-len(labels) // _MAX_ROW_COUNT)]
    features, labels = features[rows], labels[rows].astype(np.int64)
    deviations = np.where(np.ptp(features, axis=0) > 0, features.std(axis=0), 1)
    inputs = (features - features.mean(axis=0)) / deviations
    is_held_out = np.arange(len(rows)) % _VALIDATION_STRIDE == 0
    train_rows = np.flatnonzero(~is_held_out)
    l2_penalty = _L2_PENALTY_PER_FEATURE * inputs.shape[1]
    logits, subset_logits = (
        train_logistic(inputs[subset], labels[subset], class_count, l2_penalty=l2_penalty)
        @ append_bias_column(inputs[is_held_out]).T
        for subset in (train_rows, train_rows[::_SUBSET_STRIDE])
    )
    class_counts = np.bincount(labels[train_rows], minlength=class_count)
    return ReserveTask(
        features[is_held_out], labels[is_held_out], class_counts, logits, subset_logits
    )
