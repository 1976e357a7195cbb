"""Adam on an MLP with one hidden layer: with 8-bit products on wide rows, and else in float32.

On narrow rows the 8-bit trainer is slower, and amplifies the rounding differences between
processors. journal/integer-training.md has the comparison.
"""

from collections.abc import Sequence

import numpy as np

from lattice_exchange.models import float_mlp, integer_mlp
from lattice_exchange.models.adam import MomentDecays, compute_bias_corrections
from lattice_exchange.models.compilation import pack_floats
from lattice_exchange.models.mlp_steps import AdamSteps, Targets
from lattice_exchange.models.network import Architecture
from lattice_exchange.protocol.arrays import FloatArray, IntArray

MAX_FLOAT_WIDTH = 256


def run_adam(
    parameters: FloatArray,
    architecture: Architecture,
    inputs: FloatArray,
    targets: Targets,
    *,
    batches: Sequence[IntArray],
    learning_rates: FloatArray,
    weight_penalty: float,
    bias_penalty: float = 0.0,
    moment_decays: MomentDecays,
    samples_rows: bool = False,
    is_precise: bool = False,
) -> FloatArray:
    """Return the parameters after one step for each of `batches`, which are row indices.

    A step's gradient is that of the batch's summed cross-entropy, plus the penalties times the
    parameters, over the batch's total mass.

    Args:
        samples_rows: Whether an 8-bit backward pass applies `draw_row_weights`.
        is_precise: Use float32 at any width.
    """
    (masses, classes), expected_shape = targets, (len(targets.masses), architecture.dimension)
    if inputs.shape != expected_shape or len(classes) != len(masses):
        raise ValueError(f"{architecture} needs {expected_shape=}, got {inputs.shape}")
    if not 0 <= classes.min() <= classes.max() <= architecture.class_count - masses.shape[1]:
        raise ValueError(f"targets must have classes in [0, {architecture.class_count})")
    row_indices = np.concatenate(batches)
    if not 0 <= row_indices.min() <= row_indices.max() < len(inputs):
        raise ValueError(f"batches must have indices in [0, {len(inputs)})")
    corrections = compute_bias_corrections(1 + np.arange(len(batches)), moment_decays)
    steps = AdamSteps(
        row_indices,
        np.array(list(map(len, batches))),
        pack_floats(learning_rates * corrections),
        pack_floats(1 - np.array(moment_decays)),
        weight_penalty,
        bias_penalty,
    )
    if is_precise or architecture.dimension <= MAX_FLOAT_WIDTH:
        return float_mlp.take_steps(parameters, architecture, inputs, targets, steps)
    return integer_mlp.take_steps(parameters, architecture, inputs, targets, steps, samples_rows)
