"""The MLP surrogate: the buyer's network, trained briefly on its rows and synthetic sellers' rows.

Training itself shows what no mixture of separate models does: how far the buyer's few rows bend
the network where they conflict with the sellers', and what its width and penalty cost.
"""

import functools
import math
from dataclasses import dataclass

import numpy as np

from lattice_exchange.models.mlp import BATCH_SIZE, train_on_batches
from lattice_exchange.models.network import (
    Architecture,
    compute_logits,
    compute_softmax,
    initialize_parameters,
    split_layers,
)
from lattice_exchange.models.pruning import prune_network
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.market.mix import Mix
from lattice_exchange.valuation.statistics.gaussian import draw_gaussian_rows
from lattice_exchange.valuation.tasks.task import PreparedTask

_MAX_SAMPLE_COUNT = 12_288
_MAX_SOURCE_COUNT = 8
_PRUNING_ROW_COUNT = 2_048
_BUYER_BATCH_SIZE = 48
_SELLER_BATCH_SIZE = BATCH_SIZE - _BUYER_BATCH_SIZE
# At the pilots' width. A narrower network takes more steps, each of them cheaper.
_STEP_COUNT = 150
_LEARNING_RATE = 0.02
# Full training takes more steps on a larger mix, in which the buyer's rows move the network
# further than their share of a fixed number of steps would.
_NEUTRAL_ROW_COUNT = 30_000
_BUYER_MASS_EXPONENT = 0.3


@dataclass(frozen=True)
class TrainingSet:
    """Model inputs, and class probabilities of shape (class_count, row_count)."""

    inputs: FloatArray
    targets: FloatArray


def predict_with_surrogate(task: PreparedTask, mix: Mix, inputs: FloatArray) -> FloatArray:
    """Return the surrogate's logits on `inputs`. They are deterministic.

    It starts from the largest seller's pilot, pruned to the buyer's width, and trains in the
    buyer's standardized coordinates on rows from the sketches that the pilots label.
    """
    rng = np.random.default_rng(0)
    sellers, buyer = _draw_seller_rows(mix, rng), get_buyer_set(task)
    center = sellers.inputs.mean(axis=0)
    matrix = task.standardization / np.sqrt(np.mean(np.sum(task.standardization**2, axis=0)))
    pilot = mix.profiles[int(mix.seller_masses.argmax())].mlp_pilot
    if pilot is None:
        architecture = Architecture(len(center), task.model.hidden_units, len(buyer.targets))
        parameters = initialize_parameters(architecture, rng)
    else:
        rows = sellers.inputs[:: max(1, len(sellers.inputs) // _PRUNING_ROW_COUNT)]
        architecture, parameters = prune_network(
            pilot.parameters[-1], pilot.architecture, task.model.hidden_units, rows
        )
        weights, biases = split_layers(parameters, architecture)[0]
        biases += center @ weights
        weights[:] = np.linalg.solve(matrix, weights)
    buyer_mass = mix.buyer_mass
    if math.isclose(mix.buyer_row_weight, 1):
        buyer_mass *= float(mix.row_counts.sum() / _NEUTRAL_ROW_COUNT) ** _BUYER_MASS_EXPONENT
    parameters = train_on_sources(
        parameters,
        architecture,
        *(TrainingSet((x.inputs - center) @ matrix, x.targets) for x in (sellers, buyer)),
        masses=(float(mix.seller_masses.sum()), buyer_mass),
        l2_penalty=task.model.l2_penalty,
        step_count=int(_STEP_COUNT * (128 / max(architecture.hidden_units, 16)) ** 0.35),
        rng=rng,
        learning_rate=_LEARNING_RATE,
    )
    return compute_logits(parameters, architecture, (inputs - center) @ matrix)


def get_buyer_set(task: PreparedTask) -> TrainingSet:
    """Return the buyer's rows with one-hot targets."""
    identity = np.eye(len(task.train_moments.counts), dtype=np.float32)
    return TrainingSet(task.train.inputs[:, :-1], identity[:, task.train.labels])


def train_on_sources(
    initial_parameters: FloatArray,
    architecture: Architecture,
    sellers: TrainingSet,
    buyer: TrainingSet,
    *,
    masses: tuple[float, float],
    l2_penalty: float,
    step_count: int,
    rng: np.random.Generator,
    learning_rate: float = 0.009,
) -> FloatArray:
    """Run Adam on the loss of which `sellers` and `buyer` carry `masses` rows' worth.

    Every batch holds buyer rows, down-weighted to their share, so a few hundred steps see them as
    precisely as full training does.
    """
    sizes = (_SELLER_BATCH_SIZE, _BUYER_BATCH_SIZE)
    row_weights = np.repeat(np.divide(masses, sizes) / sum(masses), sizes).astype(np.float32)
    inputs = np.vstack([sellers.inputs, buyer.inputs])
    batches = np.hstack(
        [
            rng.integers(len(sellers.inputs), size=(step_count, sizes[0])),
            rng.integers(len(sellers.inputs), len(inputs), size=(step_count, sizes[1])),
        ]
    )
    return train_on_batches(
        initial_parameters,
        architecture,
        inputs,
        np.hstack([sellers.targets, buyer.targets]),
        batches=batches,
        learning_rate=learning_rate,
        weight_decay=l2_penalty / sum(masses),
        row_weights=row_weights,
    )


@functools.cache
def _get_normal_rows(dimension: int) -> FloatArray:
    """Return fixed standard normal rows. Callers must not modify them."""
    return np.random.default_rng(0).standard_normal((_MAX_SAMPLE_COUNT, dimension), np.float32)


def _draw_seller_rows(mix: Mix, rng: np.random.Generator) -> TrainingSet:
    """Draw rows from the largest sellers' sketches. A seller's pilot, if any, labels its rows."""
    class_count, dimension = mix.profiles[0].moments.means.shape
    sample_count = min(int(mix.row_counts.sum()), _MAX_SAMPLE_COUNT)
    largest = np.argsort(-mix.seller_masses, kind="stable")[:_MAX_SOURCE_COUNT]
    masses = mix.seller_masses[largest]
    counts = rng.multinomial(sample_count, masses / masses.sum())
    blocks = np.split(_get_normal_rows(dimension)[:sample_count], np.cumsum(counts)[:-1])
    inputs, targets = [], []
    for index, normals in zip(largest, blocks, strict=True):
        moments, pilot = mix.profiles[index].moments, mix.profiles[index].mlp_pilot
        class_counts = rng.multinomial(len(normals), moments.counts / moments.counts.sum())
        labels = np.repeat(np.arange(class_count), class_counts)
        inputs.append(rows := draw_gaussian_rows(moments, labels, normals))
        targets.append(
            np.eye(class_count, dtype=np.float32)[:, labels]
            if pilot is None
            else compute_softmax(compute_logits(pilot.parameters[-1], pilot.architecture, rows))
        )
    return TrainingSet(np.vstack(inputs), np.hstack(targets))
