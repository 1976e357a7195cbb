"""Turns the uploaded predictions of a buyer's own model into an array, or into an error."""

from collections.abc import Sequence

import numpy as np

from lattice_exchange.datasets.labels import normalize_label
from lattice_exchange.protocol.api_quotes import CurrentScores
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError


def decode_current_scores(
    scores: CurrentScores | None, row_count: int, names: Sequence[str], task_classes: IntArray
) -> FloatArray | None:
    """Return the untrusted `scores` with shape (row_count, class_count), in the task's classes.

    Args:
        names: The labels that a column may have.
        task_classes: The task's class for each of `names`. Columns of one class are added.
    """
    if scores is None:
        return None
    if len(scores.probabilities) != (expected_bytes := 4 * row_count * len(scores.labels)):
        raise LatticeError(
            ErrorCode.INVALID_REQUEST,
            f"current_scores.probabilities has {len(scores.probabilities)} bytes, expected "
            f"{expected_bytes} for {row_count} validation rows and {len(scores.labels)} labels",
        )
    class_by_key = dict(zip(map(normalize_label, names), task_classes.tolist(), strict=True))
    if unknown := [label for label in scores.labels if normalize_label(label) not in class_by_key]:
        raise LatticeError(
            ErrorCode.UNKNOWN_LABEL,
            f"current_scores has the label {unknown[0]!r}, which is no class or label group",
        )
    values = np.frombuffer(scores.probabilities, "<f4").reshape(row_count, -1)
    is_valid = (np.isfinite(values) & (values >= 0)).all(axis=1) & (values > 0).any(axis=1)
    if not is_valid.all():
        raise LatticeError(
            ErrorCode.INVALID_REQUEST,
            f"current_scores of data row {np.argmin(is_valid) + 1} must be finite, not negative "
            "and not all 0",
        )
    classes = [class_by_key[normalize_label(label)] for label in scores.labels]
    merged = values @ np.eye(task_classes.max() + 1)[classes]
    return np.asarray(merged / merged.sum(axis=1, keepdims=True), np.float32)
