"""A seller's records in memory, and seeded samples of them."""

from collections.abc import Callable, Iterator

import numpy as np

from lattice_exchange.datasets.transform import PublicTransform, quantize_rows
from lattice_exchange.models.clipping import TrainingRows
from lattice_exchange.models.input_map import InputMap
from lattice_exchange.models.network import Architecture
from lattice_exchange.models.private_training import list_chunks
from lattice_exchange.protocol.arrays import FloatArray, IntArray

Table = tuple[IntArray, IntArray] | tuple[IntArray, IntArray, FloatArray]
"""Quantized rows, their class indices and their residuals. Without residuals, they are zero."""


def build_table(transform: PublicTransform, features: FloatArray, labels: IntArray) -> Table:
    """Return what a seller's node stores of records with the original `features`."""
    rows = quantize_rows(transform.project_rows(features))
    return rows, labels, transform.compute_residuals(features)


def build_batch_sampler(
    table: Table,
    input_map: InputMap,
    architecture: Architecture,
    sampling_rate: float,
    rng: np.random.Generator,
    row_weights: FloatArray | float = 1.0,
) -> Callable[[], Iterator[TrainingRows]]:
    """Map the whole of `table` once, and return a `PrivateTrainer.sample_batch` on it."""
    row_count, width = len(table[0]), architecture.residual_width
    residuals = table[2][:, :width] if len(table) == 3 else np.zeros((row_count, width), np.float32)
    inputs = input_map.map_rows(table[0], residuals)
    all_weights = np.full(row_count, row_weights, np.float32)

    def sample_batch() -> Iterator[TrainingRows]:
        indices = rng.choice(row_count, rng.binomial(row_count, sampling_rate), replace=False)
        labels, weights = table[1][indices], all_weights[indices]
        for chunk in list_chunks(len(indices), architecture):
            yield TrainingRows(inputs.select_rows(indices[chunk]), labels[chunk], weights[chunk])

    return sample_batch
