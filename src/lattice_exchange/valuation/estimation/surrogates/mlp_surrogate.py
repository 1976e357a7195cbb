"""The MLP surrogate: the buyer's network, trained briefly on the synthetic training set.

Training itself shows what no mixture of separate models does: how far the buyer's few rows bend
the network where they conflict with the sellers', and what its width and penalty cost.
"""

import math
from typing import NamedTuple

import numpy as np

from lattice_exchange.models.mlp import train_on_batches
from lattice_exchange.models.network import (
    Architecture,
    initialize_parameters,
    split_layers,
)
from lattice_exchange.models.pruning import prune_network
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.valuation.estimation.surrogates.mlp_training_set import draw_seller_rows
from lattice_exchange.valuation.market.mix import Mix
from lattice_exchange.valuation.statistics.gaussian import sample_systematically
from lattice_exchange.valuation.tasks.task import PreparedTask

_PILOT_WIDTH = 128
_PRUNING_STRIDE = 5
_BATCH_SIZE = 64
# These are for the pilots' width. A narrower network takes more steps, each of them cheaper.
_STEP_COUNT, _STEP_WIDTH_EXPONENT = 160, 0.35
_SELLER_ROW_COUNT, _MIN_ROWS_PER_CLASS = 3_072, 64
_LEARNING_RATE, _MOMENT_DECAYS = 0.012, (0.7, 0.97)
# Clipping makes a pilot's logits about this much too large.
_PILOT_OVERCONFIDENCE = 1.7
# Full training takes more steps on a larger mix, in which the buyer's rows move the network
# further than their share of a fixed number of steps would.
_NEUTRAL_ROW_COUNT = 30_000
_BUYER_MASS_EXPONENT, _BUYER_ROW_FACTOR = 0.3, 5
# The initial network has seen none of the buyer's rows, and brief training would underfit them.
_BUYER_MASS_FACTOR = 2.0
# Every batch holds this many rows of each side, weighted to its share of the loss, so that a few
# hundred steps see a small buyer as precisely as full training does.
_MIN_BATCH_ROW_COUNT = 20


def predict_with_mlp_surrogate(
    task: PreparedTask, mix: Mix, class_weights: FloatArray
) -> FloatArray:
    """Return the surrogate's logits on the projected validation rows. They are deterministic."""
    rng = np.random.default_rng(0)
    inputs, masses = draw_seller_rows(
        task, mix, max(_SELLER_ROW_COUNT, _MIN_ROWS_PER_CLASS * len(task.class_groups))
    )
    architecture, parameters = _initialize_network(task, mix, inputs, rng)
    center, (matrix, inverse) = _compute_center(mix), task.standardization
    (weights, biases), (_, output_biases) = split_layers(parameters, architecture)
    biases += center @ weights
    weights[:] = inverse @ weights
    output_biases += np.log(class_weights)
    width_factor = (_PILOT_WIDTH / architecture.hidden_units) ** _STEP_WIDTH_EXPONENT
    step_count = int(_STEP_COUNT * width_factor)
    plan = _plan_batches(task, mix, masses * class_weights[:, None], class_weights, step_count)
    rows = np.empty((plan.targets.shape[1], len(center)), np.float32)
    np.matmul(inputs, matrix, out=rows[: masses.shape[1]].reshape(inputs.shape))
    np.matmul(plan.buyer_inputs, matrix, out=rows[masses.shape[1] :])
    rows -= center @ matrix
    parameters = train_on_batches(
        parameters,
        architecture,
        rows,
        plan.targets,
        batches=plan.batches,
        learning_rate=_LEARNING_RATE,
        weight_decay=task.model.l2_penalty / plan.total_mass,
        moment_decays=_MOMENT_DECAYS,
    )
    weights, biases = split_layers(parameters, architecture)[0]
    weights[:] = matrix @ weights
    biases -= center @ weights
    return task.validation_blocks.compute_logits(parameters, architecture)


class _BatchPlan(NamedTuple):
    """The arguments of `train_on_batches` for the sellers' rows, followed by `buyer_inputs`."""

    buyer_inputs: FloatArray
    targets: FloatArray
    batches: IntArray
    total_mass: float


def _plan_batches(
    task: PreparedTask, mix: Mix, masses: FloatArray, class_weights: FloatArray, step_count: int
) -> _BatchPlan:
    """Sample the sellers' rows, which have `masses`, and the buyer's, by their mass."""
    rng, labels = np.random.default_rng(0), task.train.labels
    seller_masses, buyer_masses = masses.sum(axis=0), class_weights.take(labels)
    buyer_weight = _BUYER_MASS_FACTOR * mix.buyer_row_weight * _compute_buyer_factor(mix)
    totals = np.array([seller_masses.sum(), buyer_masses.sum() * buyer_weight])
    size = int(_BATCH_SIZE * totals[0] / totals.sum())
    size = min(max(size, _MIN_BATCH_ROW_COUNT), _BATCH_SIZE - _MIN_BATCH_ROW_COUNT)
    row_weights = (totals / totals.sum() / (size, _BATCH_SIZE - size)).astype(np.float32)
    seller_indices = sample_systematically(seller_masses, step_count * size)
    buyer_rows, buyer_indices = np.unique(
        sample_systematically(buyer_masses, step_count * (_BATCH_SIZE - size)), return_inverse=True
    )
    buyer_targets = row_weights[1] * np.eye(task.class_count, dtype=np.float32)
    indices = seller_indices, buyer_indices + len(seller_masses)
    return _BatchPlan(
        task.train.inputs.take(buyer_rows, axis=0)[:, :-1],
        np.hstack(
            [masses * (row_weights[0] / seller_masses), buyer_targets[:, labels[buyer_rows]]]
        ),
        np.hstack([rng.permutation(side).reshape(step_count, -1) for side in indices]),
        float(totals.sum()),
    )


def _compute_center(mix: Mix) -> FloatArray:
    means = [profile.moments.shares @ profile.moments.means for profile in mix.profiles]
    return np.asarray(mix.seller_masses @ means / mix.seller_masses.sum(), np.float32)


def _initialize_network(
    task: PreparedTask, mix: Mix, inputs: FloatArray, rng: np.random.Generator
) -> tuple[Architecture, FloatArray]:
    """Return the largest seller's pilot, with the task's classes and at most its hidden units."""
    profile = mix.profiles[int(mix.seller_masses.argmax())]
    if (pilot := profile.pilots.mlp) is None:
        hidden_units = min(task.model.hidden_units, _PILOT_WIDTH)
        architecture = Architecture(inputs.shape[-1], hidden_units, task.class_count)
        return architecture, initialize_parameters(architecture, rng)
    pruned, parameters = prune_network(
        pilot.parameters, pilot.architecture, task.model.hidden_units, inputs[:, ::_PRUNING_STRIDE]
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
    exponent = (
        _BUYER_MASS_EXPONENT * row_count / (row_count + _BUYER_ROW_FACTOR * mix.buyer_row_count)
    )
    return float((row_count / _NEUTRAL_ROW_COUNT) ** exponent)
