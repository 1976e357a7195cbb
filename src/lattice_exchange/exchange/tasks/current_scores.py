"""Turns the uploaded predictions of a buyer's own model into arrays, or into an error."""

from collections.abc import Sequence

import numpy as np

from lattice_exchange.datasets.labels import normalize_label
from lattice_exchange.protocol.api_quotes import CurrentScores, TaskRequest
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.specs import RANKING_METRICS
from lattice_exchange.valuation.types import CurrentModel

# It covers the rounding of float32 probabilities.
_SUM_TOLERANCE = 1e-6
# It covers the rounding of several probabilities to two decimal places.
_TOTAL_TOLERANCE = 0.03
_MAX_ROUNDING_STEP = 0.11


def decode_current_scores(
    request: TaskRequest, names: Sequence[str], task_classes: IntArray
) -> CurrentModel | None:
    """Return the untrusted `current_scores` of `request`, in the task's classes.

    Args:
        names: The labels that a column may have.
        task_classes: The task's class for each of `names`. Columns of one class are added, unless
            a group's own column is at least the sum of its classes in every row.
    """
    if (scores := request.current_scores) is None:
        return None
    class_by_key = dict(zip(map(normalize_label, names), task_classes.tolist(), strict=True))
    if unknown := [label for label in scores.labels if normalize_label(label) not in class_by_key]:
        raise LatticeError(
            ErrorCode.UNKNOWN_LABEL,
            f"current_scores has the label {unknown[0]!r}, which is no class or label group",
        )
    classes = np.array([class_by_key[normalize_label(label)] for label in scores.labels])
    row_count = len(request.validation.labels)
    merged = np.zeros((task_classes.max() + 1, row_count))
    if scores.probabilities or scores.predictions is None or request.metric in RANKING_METRICS:
        columns = _decode_probabilities(scores, row_count).T
        np.add.at(merged, classes, columns)
        # With groups, `names` are the groups and then the classes, which may repeat a group's name.
        keys = list(map(normalize_label, names))
        group_keys = set(keys[: len(merged)]) - set(keys[len(merged) :])
        for label, index, column in zip(scores.labels, classes, columns, strict=True):
            if normalize_label(label) in group_keys and _is_total(
                column, columns[classes == index]
            ):
                merged[index] = column
    if (indices := scores.predictions) is None:
        indices = merged[classes].argmax(axis=0).tolist()
    elif len(indices) != row_count or max(indices, default=0) >= len(classes):
        raise LatticeError(
            ErrorCode.INVALID_REQUEST,
            f"current_scores.predictions must have an index below {len(classes)} for each of the "
            f"{row_count} validation rows",
        )
    return CurrentModel(classes[indices], np.stack(_rank_rows(merged), axis=1).astype(np.float32))


def _is_total(column: FloatArray, group_columns: FloatArray) -> bool:
    """Return whether `column` is at least the sum of the other `group_columns`, before rounding."""
    deficits = np.maximum(group_columns.sum(axis=0) - 2 * column, 0)
    if deficits.max() <= _TOTAL_TOLERANCE:
        return True
    step = np.diff(np.unique(np.append(group_columns, 0))).min(initial=1)
    # Each column can be off by half of the step to which it was rounded.
    max_error = len(group_columns) * step / 2 if step <= _MAX_ROUNDING_STEP else 0
    max_mean_error = max_error / np.sqrt(len(group_columns))
    return bool(deficits.max() <= max_error + _SUM_TOLERANCE and deficits.mean() <= max_mean_error)


def _rank_rows(probabilities: FloatArray) -> list[IntArray]:
    """Return each class's ranks. They keep each tie and each difference, unlike float32 values.

    Of two complementary probabilities only the smaller is precise, so it ranks both classes.
    """
    if len(probabilities) != 2 or np.abs(probabilities.sum(axis=0) - 1).max() > _SUM_TOLERANCE:
        return [np.unique(values, return_inverse=True)[1] for values in probabilities]
    ranks = np.unique(probabilities.min(axis=0), return_inverse=True)[1]
    ranks = np.where(probabilities[1] > probabilities[0], 2 * len(ranks) - ranks, ranks)
    ranks = np.unique(ranks, return_inverse=True)[1]
    return [ranks.max() - ranks, ranks]


def _decode_probabilities(scores: CurrentScores, row_count: int) -> FloatArray:
    if len(scores.probabilities) != (expected_bytes := 8 * row_count * len(scores.labels)):
        raise LatticeError(
            ErrorCode.INVALID_REQUEST,
            f"current_scores.probabilities has {len(scores.probabilities)} bytes, expected "
            f"{expected_bytes} for {row_count} validation rows and {len(scores.labels)} labels",
        )
    values = np.frombuffer(scores.probabilities, "<f8").reshape(row_count, len(scores.labels))
    is_valid = ((values >= 0) & (values <= 1)).all(axis=1) & (values > 0).any(axis=1)
    if not is_valid.all():
        raise LatticeError(
            ErrorCode.INVALID_REQUEST,
            f"current_scores of data row {np.argmin(is_valid) + 1} must be in [0, 1] and not all 0",
        )
    return values
