"""A narrower MLP that approximates a trained one."""

import numpy as np

from lattice_exchange.models.logistic import append_bias_column
from lattice_exchange.models.network import Architecture, compute_activations, split_layers
from lattice_exchange.protocol.arrays import FloatArray


def prune_network(
    parameters: FloatArray, original: Architecture, hidden_units: int, inputs: FloatArray
) -> tuple[Architecture, FloatArray]:
    """Keep the units that move the logits on `inputs` most, and refit the output layer to them."""
    if hidden_units >= original.hidden_units:
        return original, parameters.copy()
    layers = split_layers(parameters, original)
    (weights, biases), (output_weights, output_biases) = layers
    hidden = compute_activations(layers, inputs.reshape(-1, original.dimension))[-1]
    importances = hidden.std(axis=0) * output_weights.std(axis=1)
    kept = np.argsort(-importances, kind="stable")[:hidden_units]
    design = append_bias_column(hidden[:, kept])
    output_layer = np.linalg.solve(
        design.T @ design + np.eye(hidden_units + 1),
        design.T @ (hidden @ output_weights + output_biases),
    )
    pruned = np.concatenate([weights[:, kept], biases[kept], output_layer], axis=None)
    architecture = Architecture(original.dimension, hidden_units, original.class_count)
    return architecture, pruned.astype(np.float32)
