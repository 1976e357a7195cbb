"""MLP surrogates: short training on the buyer's real rows and a synthetic twin of the sellers'.

Training itself shows what no mixture of separate models does: how far the buyer's few rows bend
the network where they conflict with the sellers', and what its width and penalty cost.
"""

import functools
from dataclasses import dataclass

import numpy as np

from lattice_exchange.models.mlp import BATCH_SIZE, train_on_batches
from lattice_exchange.models.network import (
    Architecture,
    compute_logits,
    compute_softmax,
    initialize_parameters,
)
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.experts import compute_pilot_reliability
from lattice_exchange.valuation.gaussian import draw_gaussian_rows
from lattice_exchange.valuation.mix import Mix
from lattice_exchange.valuation.task import PreparedTask

MAX_SAMPLE_COUNT = 16_384
_BUYER_BATCH_SIZE = 32
_SELLER_BATCH_SIZE = BATCH_SIZE - _BUYER_BATCH_SIZE
_COLD_STEP_COUNT = 320
_WARM_STEP_COUNT = 180
_LEARNING_RATE = 0.009


@dataclass(frozen=True)
class TrainingSet:
    """Model inputs, and class probabilities of shape (class_count, row_count)."""

    inputs: FloatArray
    targets: FloatArray


def predict_with_twins(
    task: PreparedTask, mix: Mix, inputs: FloatArray
) -> tuple[FloatArray, FloatArray]:
    """Return the logits on `inputs` of two deterministic surrogates.

    The cold surrogate is the buyer's architecture, trained from scratch on the Gaussians' own
    labels. The warm one continues the largest seller's pilot, on labels from the sellers' pilots.
    """
    rng = np.random.default_rng(0)
    gaussian, taught = _draw_twin(mix, rng)
    buyer = get_buyer_set(task)
    masses = (float(mix.seller_masses.sum()), mix.buyer_mass)
    train = functools.partial(
        train_briefly, masses=masses, l2_penalty=task.model.l2_penalty, rng=rng
    )

    def standardize(rows: FloatArray) -> FloatArray:
        standardized: FloatArray = (rows - buyer.inputs.mean(axis=0)) @ task.standardization
        return standardized

    architecture = Architecture(inputs.shape[1], task.model.hidden_units, len(buyer.targets))
    cold = train(
        initialize_parameters(architecture, rng),
        architecture,
        *(TrainingSet(standardize(rows.inputs), rows.targets) for rows in (gaussian, buyer)),
        step_count=_COLD_STEP_COUNT,
    )
    cold_logits = compute_logits(cold, architecture, standardize(inputs))
    pilot = mix.profiles[int(mix.seller_masses.argmax())].mlp_pilot
    if pilot is None:
        return cold_logits, cold_logits
    warm = train(
        pilot.parameters[-1], pilot.architecture, taught, buyer, step_count=_WARM_STEP_COUNT
    )
    return cold_logits, compute_logits(warm, pilot.architecture, inputs)


def get_buyer_set(task: PreparedTask) -> TrainingSet:
    """Return the buyer's rows with one-hot targets."""
    identity = np.eye(len(task.train_moments.counts), dtype=np.float32)
    return TrainingSet(task.train.inputs[:, :-1], identity[:, task.train.labels])


def train_briefly(
    initial_parameters: FloatArray,
    architecture: Architecture,
    sellers: TrainingSet,
    buyer: TrainingSet,
    *,
    masses: tuple[float, float],
    l2_penalty: float,
    step_count: int,
    rng: np.random.Generator,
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
        learning_rate=_LEARNING_RATE,
        weight_decay=l2_penalty / sum(masses),
        row_weights=row_weights,
    )


@functools.cache
def get_normal_rows(dimension: int) -> FloatArray:
    """Return `MAX_SAMPLE_COUNT` fixed standard normal rows. Callers must not modify them."""
    return np.random.default_rng(0).standard_normal((MAX_SAMPLE_COUNT, dimension), dtype=np.float32)


def _draw_twin(mix: Mix, rng: np.random.Generator) -> tuple[TrainingSet, TrainingSet]:
    """Draw the sellers' rows; return them with their own labels, and with the pilots' labels."""
    class_count, dimension = mix.profiles[0].moments.means.shape
    sample_count = min(int(mix.row_counts.sum()), MAX_SAMPLE_COUNT)
    counts = rng.multinomial(sample_count, mix.seller_masses / mix.seller_masses.sum())
    blocks = np.split(get_normal_rows(dimension)[:sample_count], np.cumsum(counts)[:-1])
    inputs, own_targets, taught_targets = [], [], []
    for profile, normals in zip(mix.profiles, blocks, strict=True):
        if len(normals) == 0:
            continue
        shares = profile.moments.counts / profile.moments.counts.sum()
        labels = np.repeat(np.arange(class_count), rng.multinomial(len(normals), shares))
        rows = draw_gaussian_rows(profile.moments, labels, normals)
        own = taught = np.eye(class_count, dtype=np.float32)[:, labels]
        if (pilot := profile.mlp_pilot) is not None:
            logits = compute_logits(pilot.parameters[-1], pilot.architecture, rows)
            taught = own + compute_pilot_reliability(pilot) * (compute_softmax(logits) - own)
        inputs.append(rows)
        own_targets.append(own)
        taught_targets.append(taught)
    stacked = np.vstack(inputs)
    return TrainingSet(stacked, np.hstack(own_targets)), TrainingSet(
        stacked, np.hstack(taught_targets)
    )
