"""The MLP surrogate: the buyer's network, trained briefly on the synthetic training set.

Training itself shows what no mixture of separate models does: how far the buyer's few rows bend
the network where they conflict with the sellers', and what its width and penalty cost.
"""

import math

import numpy as np

from lattice_exchange.models.mlp import BATCH_SIZE, train_on_batches
from lattice_exchange.models.network import (
    Architecture,
    compute_logits,
    initialize_parameters,
    split_layers,
)
from lattice_exchange.models.pruning import prune_network
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.valuation.estimation.training_set import draw_seller_rows, select_buyer_rows
from lattice_exchange.valuation.market.mix import Mix
from lattice_exchange.valuation.statistics.gaussian import sample_systematically
from lattice_exchange.valuation.tasks.task import PreparedTask

_PILOT_WIDTH = 128
_PRUNING_STRIDE = 4
# At the pilots' width. A narrower network takes more steps, each of them cheaper.
_STEP_COUNT = 150
_LEARNING_RATE = 0.015
# Clipping makes a pilot's logits about this much too large.
_PILOT_OVERCONFIDENCE = 1.7
# Full training takes more steps on a larger mix, in which the buyer's rows move the network
# further than their share of a fixed number of steps would.
_NEUTRAL_ROW_COUNT = 30_000
_BUYER_MASS_EXPONENT = 0.3
# Every batch holds this many rows of each side, weighted to its share of the loss, so that a few
# hundred steps see a small buyer as precisely as full training does.
_MIN_BATCH_ROW_COUNT = 48


def predict_with_mlp_surrogate(
    task: PreparedTask, mix: Mix, class_weights: FloatArray
) -> FloatArray:
    """Return the surrogate's logits on the projected validation rows. They are deterministic."""
    rng = np.random.default_rng(0)
    sellers = draw_seller_rows(task, mix, "mlp", class_weights)
    buyer = select_buyer_rows(task, mix, class_weights)
    seller_masses, buyer_masses = sellers.masses.sum(axis=0), buyer.masses.sum(axis=0)
    architecture, parameters = _initialize_network(task, mix, sellers.inputs, rng)
    # Training runs in the buyer's standardized coordinates, where the penalty is isotropic.
    center = seller_masses @ sellers.inputs / seller_masses.sum()
    matrix = task.standardization / np.sqrt(np.mean(np.sum(task.standardization**2, axis=0)))
    (weights, biases), (_, output_biases) = split_layers(parameters, architecture)
    biases += center @ weights
    weights[:] = np.linalg.solve(matrix, weights)
    output_biases += np.log(class_weights)

    totals = np.array([seller_masses.sum(), buyer_masses.sum() * _compute_buyer_factor(mix)])
    shares = totals / totals.sum()
    size = int(
        np.clip(BATCH_SIZE * shares[0], _MIN_BATCH_ROW_COUNT, BATCH_SIZE - _MIN_BATCH_ROW_COUNT)
    )
    sizes = (size, BATCH_SIZE - size)
    step_count = int(_STEP_COUNT * (_PILOT_WIDTH / architecture.hidden_units) ** 0.35)
    seller_batches = _draw_batches(seller_masses, step_count, sizes[0], rng)
    buyer_batches = _draw_batches(buyer_masses, step_count, sizes[1], rng) + len(seller_masses)
    parameters = train_on_batches(
        parameters,
        architecture,
        (np.vstack([sellers.inputs, buyer.inputs]) - center) @ matrix,
        np.hstack([sellers.masses / seller_masses, buyer.masses / buyer_masses]),
        batches=np.hstack([seller_batches, buyer_batches]),
        learning_rate=_LEARNING_RATE,
        weight_decay=task.model.l2_penalty / float(totals.sum()),
        row_weights=np.repeat(shares / sizes, sizes).astype(np.float32),
    )
    inputs = (task.validation_rows.projected - center) @ matrix
    return compute_logits(parameters, architecture, inputs)


def _initialize_network(
    task: PreparedTask, mix: Mix, inputs: FloatArray, rng: np.random.Generator
) -> tuple[Architecture, FloatArray]:
    """Return the largest seller's pilot, with the task's classes and at most its hidden units."""
    profile = mix.profiles[int(mix.seller_masses.argmax())]
    if (pilot := profile.pilots.mlp) is None:
        hidden_units = min(task.model.hidden_units, _PILOT_WIDTH)
        architecture = Architecture(inputs.shape[1], hidden_units, task.class_count)
        return architecture, initialize_parameters(architecture, rng)
    pruned, parameters = prune_network(
        pilot.parameters, pilot.architecture, task.model.hidden_units, inputs[::_PRUNING_STRIDE]
    )
    hidden_layer, output_layer = map(np.vstack, split_layers(parameters, pruned))
    members = task.merge_classes(np.diag(profile.class_row_counts + 1))
    output_layer = output_layer @ (members.T / members.sum(axis=1) / _PILOT_OVERCONFIDENCE)
    return (
        Architecture(pruned.dimension, pruned.hidden_units, task.class_count),
        np.concatenate([hidden_layer, output_layer], axis=None, dtype=np.float32),
    )


def _compute_buyer_factor(mix: Mix) -> float:
    if not math.isclose(mix.buyer_row_weight, 1):
        return 1.0
    row_count = float(mix.row_counts.sum())
    # The factor vanishes for a buyer whose rows are a large part of every real batch.
    exponent = _BUYER_MASS_EXPONENT * row_count / (row_count + 5 * mix.buyer_row_count)
    return float((row_count / _NEUTRAL_ROW_COUNT) ** exponent)


def _draw_batches(
    row_masses: FloatArray, step_count: int, batch_size: int, rng: np.random.Generator
) -> IntArray:
    indices = sample_systematically(row_masses, step_count * batch_size)
    return rng.permutation(indices).reshape(step_count, batch_size)
