"""MLP training by the procedure that quotes predict."""

import math

import numpy as np

from lattice_exchange.models.adam import DEFAULT_MOMENT_DECAYS, MomentDecays
from lattice_exchange.models.mlp_steps import Targets
from lattice_exchange.models.mlp_training import run_adam
from lattice_exchange.models.network import (
    Architecture,
    apply_layers,
    initialize_parameters,
    split_layers,
)
from lattice_exchange.protocol.arrays import FloatArray, IntArray

BATCH_SIZE = 256
MIN_EPOCH_COUNT = 12
MIN_STEP_COUNT = 1500
LEARNING_RATES = (3e-3, 3e-4)
SHORT_MOMENT_DECAYS = (0.9, 0.99)
# A strong penalty leaves logits that vary by less than the second value, where float32 ties rows.
# Below the first, scikit-learn ties them too (journal/bugs/constant-mlp-ranks-tie.md).
_MIN_RANKED_DEVIATION, _MAX_CONSTANT_DEVIATION = 1e-11, 1e-5
_AMPLIFIED_DEVIATION, _LEADING_CLASS_MARGIN = 1e-4, 2e-3
_SAMPLE_ROW_COUNT = 256


def count_epochs(row_count: int) -> int:
    """Return the least epoch count that meets `MIN_EPOCH_COUNT` and `MIN_STEP_COUNT`."""
    return max(MIN_EPOCH_COUNT, math.ceil(MIN_STEP_COUNT / math.ceil(row_count / BATCH_SIZE)))


def train_mlp(
    architecture: Architecture,
    features: FloatArray,
    labels: IntArray,
    *,
    l2_penalty: float,
    rng: np.random.Generator,
    row_weights: FloatArray | None = None,
    samples_rows: bool = False,
    epoch_count: int | None = None,
) -> FloatArray:
    """Minimize the summed cross-entropy plus `l2_penalty / 2` times the squared weights.

    Args:
        features: Shape (row_count, dimension), float32.
        row_weights: Sample weights. As in scikit-learn, each batch is divided by its own weight.
        samples_rows: See `run_adam`. It saves little on narrow rows.
            It was compared with exact training on buyers' and drawn tables (journal/task-cost.md).
        epoch_count: Replaces `count_epochs`.
    """
    row_count = len(features)
    parameters = initialize_parameters(architecture, rng)
    targets = Targets.from_labels(labels, row_weights)
    epochs = np.arange(epoch_count or count_epochs(row_count))
    starts = range(0, row_count, BATCH_SIZE)
    learning_rates = np.where(epochs < len(epochs) - len(epochs) // 4, *LEARNING_RATES)

    def run_epochs(initial_parameters: FloatArray, rates: FloatArray) -> FloatArray:
        orders = [rng.permutation(row_count) for _ in rates]
        return run_adam(
            initial_parameters,
            architecture,
            features,
            targets,
            batches=[order[start : start + BATCH_SIZE] for order in orders for start in starts],
            learning_rates=np.repeat(rates, len(starts)),
            weight_penalty=l2_penalty * min(BATCH_SIZE, row_count) / row_count,
            moment_decays=DEFAULT_MOMENT_DECAYS,
            samples_rows=samples_rows,
        )

    trained = run_epochs(parameters, learning_rates)
    sample = features[:: row_count // _SAMPLE_ROW_COUNT + 1]
    if not _measure_logits(architecture, trained, sample)[1] < _MAX_CONSTANT_DEVIATION:
        return trained
    # scikit-learn starts a new optimizer for the last quarter. Only a constant network shows that.
    for rate in dict.fromkeys(learning_rates):
        parameters = run_epochs(parameters, learning_rates[learning_rates == rate])
    return _amplify_logits(architecture, parameters, sample)


def _measure_logits(
    architecture: Architecture, parameters: FloatArray, rows: FloatArray
) -> tuple[FloatArray, float]:
    """Return each class's mean logit on `rows`, and their largest deviation, in float64."""
    logits = apply_layers(split_layers(parameters.astype(float), architecture), rows.astype(float))
    return logits.mean(axis=1), float(logits.std(axis=1).max())


def _amplify_logits(
    architecture: Architecture, parameters: FloatArray, rows: FloatArray
) -> FloatArray:
    """Scale a nearly constant network, so that float32 logits keep its ranks and its one class."""
    means, deviation = _measure_logits(architecture, parameters, rows)
    if not _MIN_RANKED_DEVIATION < deviation < _MAX_CONSTANT_DEVIATION:
        return parameters
    layers = split_layers(parameters, architecture)
    for weights, _ in layers:
        weights *= (_AMPLIFIED_DEVIATION / deviation) ** (1 / len(layers))
    means[means.argmax()] += _LEADING_CLASS_MARGIN
    layers[-1][1][:] += means - _measure_logits(architecture, parameters, rows)[0]
    return parameters


def compute_short_schedule(step_count: int) -> FloatArray:
    """Return the factors of the learning rate, which fall linearly in the second half."""
    return np.minimum(1.0, 2.05 - 2 * np.arange(step_count) / step_count)


def train_on_batches(
    initial_parameters: FloatArray,
    architecture: Architecture,
    inputs: FloatArray,
    targets: FloatArray | Targets,
    *,
    batches: IntArray,
    learning_rate: float,
    weight_decay: float,
    moment_decays: MomentDecays = SHORT_MOMENT_DECAYS,
    is_precise: bool = False,
) -> FloatArray:
    """Train an MLP by Adam under `compute_short_schedule`.

    Args:
        targets: Or the loss weight of each (class, row). A batch is divided by its total weight.
        batches: Row indices of shape (step_count, batch_size).
        is_precise: See `run_adam`.
    """
    targets = targets if isinstance(targets, Targets) else Targets.from_masses(targets)
    batch_weight = float(targets.masses.sum(axis=1).take(batches).sum()) / len(batches)
    return run_adam(
        initial_parameters,
        architecture,
        inputs,
        targets,
        batches=list(np.ascontiguousarray(batches)),
        learning_rates=learning_rate * compute_short_schedule(len(batches)),
        weight_penalty=weight_decay * batch_weight,
        bias_penalty=weight_decay * batch_weight,
        moment_decays=moment_decays,
        is_precise=is_precise,
    )
