"""The float32 logits of a network on a wide table, which may be float16."""

import numpy as np

from lattice_exchange.models.compilation import copy_aligned
from lattice_exchange.models.half_precision import iterate_blocks
from lattice_exchange.models.kernels import add_inner_products
from lattice_exchange.models.network import Architecture, split_layers
from lattice_exchange.protocol.arrays import FloatArray


def evaluate_network(
    architecture: Architecture, parameters: FloatArray, features: FloatArray
) -> FloatArray:
    """Return logits of shape (class_count, row_count)."""
    if features.shape[1] != architecture.dimension:
        raise ValueError(f"shape mismatch: {features.shape=}, {architecture=}")
    (weights, biases), *output_layers = split_layers(parameters, architecture)
    transposed_weights = copy_aligned(weights.T)
    logits = np.empty((architecture.class_count, len(features)), np.float32)
    for rows, block in iterate_blocks(features):
        outputs = np.zeros((len(biases), len(block)), np.float32)
        add_inner_products(transposed_weights, block, outputs)
        outputs += biases[:, None]
        for output_weights, output_biases in output_layers:
            outputs = output_weights.T @ outputs.clip(0, np.inf) + output_biases[:, None]
        logits[:, rows] = outputs
    return logits
