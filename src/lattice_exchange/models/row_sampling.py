"""Importance sampling of the rows of an MLP's backward pass, which skips many fitted rows.

A row's probability is the norm of its error over the mean norm, and its error is divided by that.
The gradient stays unbiased, and no row's grows beyond the mean (journal/task-cost.md).
"""

import numpy as np
from numpy import float32, uint64

from lattice_exchange.models.compilation import compile_helper
from lattice_exchange.models.panels import PANEL_WIDTH
from lattice_exchange.protocol.arrays import FloatArray


@compile_helper
def sample_rows(errors: FloatArray, row_count: int, tables: tuple[FloatArray, ...]) -> int:
    """Move a sample of the first `row_count` rows to the front, and return its size.

    Args:
        errors: Shape (class_count, PANEL_WIDTH). Those of all later rows are zero, and stay so.
        tables: Matrices of flat panels, whose rows move too.
    """
    weights = _draw_weights(errors, row_count)
    for label in range(len(errors)):
        for row in range(PANEL_WIDTH):
            errors[label, row] *= weights[row]
    for row in range(row_count - 1, -1, -1):
        if weights[row] == 0:
            row_count -= 1
            for label in range(len(errors)):
                errors[label, row], errors[label, row_count] = errors[label, row_count], 0
            for panels in tables:
                _copy_row(panels, row_count * PANEL_WIDTH, row * PANEL_WIDTH)
    return row_count


@compile_helper
def _draw_weights(errors: FloatArray, row_count: int) -> FloatArray:
    """Sample systematically, which needs no generator because the rows are in random order."""
    norms, weights = np.zeros(PANEL_WIDTH, float32), np.zeros(PANEL_WIDTH, float32)
    for label in range(len(errors)):
        for row in range(PANEL_WIDTH):
            norms[row] += errors[label, row] * errors[label, row]
    total_norm, cumulative_probability = float32(1e-20), 0.5
    for row in range(PANEL_WIDTH):
        norms[row] = np.sqrt(norms[row])
        total_norm += norms[row]
    for row in range(row_count):
        probability = min(norms[row] * row_count / total_norm, 1.0)
        cumulative_probability += probability
        if cumulative_probability >= 1:
            cumulative_probability -= 1
            weights[row] = 1 / probability
    return weights


@compile_helper
def _copy_row(panels: FloatArray, source_offset: int, target_offset: int) -> None:
    for panel in range(len(panels)):
        for column in range(PANEL_WIDTH):
            value = panels[panel, uint64(source_offset + column)]
            panels[panel, uint64(target_offset + column)] = value
