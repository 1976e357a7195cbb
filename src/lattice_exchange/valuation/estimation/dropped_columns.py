"""What the task's own rows show about the columns that the public transform drops."""

from typing import NamedTuple

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.tasks.task import PreparedTask


class DroppedColumns(NamedTuple):
    """Both fields are zero in a market without a projection.

    Attributes:
        logits: The part of a full-width model's logits that the projected columns do not explain.
        signal: The share of the labels' remaining variance that the dropped columns explain.
    """

    logits: FloatArray | float
    signal: float


def measure_dropped_columns(task: PreparedTask, logits: FloatArray) -> DroppedColumns:
    """Regress the validation `logits` and labels on the projected columns, and test the rest."""
    if not task.validation_residuals.width:
        return DroppedColumns(0.0, 0.0)
    residuals = task.validation_residuals.restore_rows()
    inputs = task.validation_inputs.astype(np.float64)
    targets = np.vstack([logits, np.eye(task.class_count)[:, task.scorer.labels]])
    gram = inputs.T @ inputs
    gram += (1e-2 + 1e-9 * gram.max()) * np.eye(len(gram))
    targets -= np.linalg.solve(gram, inputs.T @ targets.T).T @ inputs.T
    unexplained_logits, errors = np.split(targets.astype(np.float32), 2)
    row_energies, row_errors = np.vecdot(residuals, residuals), np.sum(errors**2, axis=0)
    # Without each row's product with itself, the squared covariance is zero for independent labels.
    covariance = np.sum((errors @ residuals) ** 2, dtype=float) - row_energies @ row_errors
    scale = row_energies.sum(dtype=float) / residuals.shape[1] * row_errors.sum()
    return DroppedColumns(unexplained_logits, min(max(float(covariance / (scale + 1e-9)), 0), 1))
