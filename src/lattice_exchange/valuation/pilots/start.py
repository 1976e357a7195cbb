"""The coordinates and the initial model of a pilot, from what its participants may know.

A pilot on one seller starts from that seller's own sketch. A pilot on several starts from the
public reference set, because each participant receives the start. Neither depends on a buyer or on
the market prior, so a seller cannot borrow what other sellers' evidence shows.
"""

import math

import msgspec
import numpy as np

from lattice_exchange.models.adam import Adam
from lattice_exchange.models.input_map import InputMap, get_input_scale
from lattice_exchange.models.logistic import compute_summed_loss
from lattice_exchange.models.mlp import (
    BATCH_SIZE,
    SHORT_MOMENT_DECAYS,
    compute_short_schedule,
    train_on_batches,
)
from lattice_exchange.models.network import Architecture, initialize_parameters
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.valuation.pilots.coordinator import (
    PilotPlan,
    PilotResult,
    PilotStart,
    decode_parameters,
    encode_parameters,
)
from lattice_exchange.valuation.statistics.context import MarketContext
from lattice_exchange.valuation.statistics.gaussian import draw_gaussian_rows
from lattice_exchange.valuation.statistics.moments import ClassMoments, rebuild_matrices
from lattice_exchange.valuation.statistics.sketch import decode_sketch, denoise_moments
from lattice_exchange.valuation.types import ReleasedSketch

# Standardized features are scaled along each principal axis by `(variance + floor) ** -exponent`.
# Convex training is fastest near full whitening, except along axes that would collect more noise
# than signal. The MLP learns best if an encoder's strongest axes keep most of the clipping norm.
_LINEAR_WHITENING = (1.0, 0.4)
_MLP_WHITENING = (0.01, 0.15)
# The norm of a row's residual, relative to that of its table columns.
_RESIDUAL_NORM_RATIO = 1.1
# Where the projection drops almost nothing, the residuals are rounding errors and stay small.
_MIN_RESIDUAL_VARIANCE = 0.15
_RESIDUAL_ROW_COUNT = 512
_SAMPLE_COUNT = 32_768
_STEP_COUNT = 500
_LEARNING_RATE = 0.01
_WEIGHT_DECAY = 3e-3
# Shorter steps keep more of what the earlier generations learned (journal/pilot-continuation.md).
_CONTINUED_RATE_FACTOR = 0.5


def initialize_plan(
    context: MarketContext, plan: PilotPlan, sketch: ReleasedSketch | None
) -> PilotPlan:
    """Return `plan` with its input map and initial parameters. The result is deterministic.

    Args:
        sketch: That of the plan's only participant; None if it has several.
    """
    start = compute_start(context, plan.architecture, estimate_moments(context, sketch))
    return msgspec.structs.replace(plan, **msgspec.structs.asdict(start))


def estimate_moments(context: MarketContext, sketch: ReleasedSketch | None) -> ClassMoments:
    """Return the moments of `sketch`, or those of the reference set without one."""
    if sketch is None:
        return context.reference_moments
    return denoise_moments(decode_sketch(sketch), context.reference_moments)


def compute_start(
    context: MarketContext, architecture: Architecture, moments: ClassMoments
) -> PilotStart:
    """Return a network that is trained on Gaussian rows with `moments`, and its input map."""
    rng = np.random.default_rng(0)
    center, covariance = moments.compute_total_moments()
    matrix = _build_preconditioner(context, architecture, covariance)
    input_map = InputMap.from_center(center, matrix)
    inputs, labels = draw_mapped_rows(moments, input_map, _SAMPLE_COUNT, rng)
    network = msgspec.structs.replace(architecture, residual_width=0)
    parameters = np.zeros(architecture.parameter_count)
    parameters[: network.parameter_count] = _train_network(network, inputs, labels, rng)
    return PilotStart(
        initial_parameters=encode_parameters(parameters),
        input_map=input_map.encode(),
        residual_scale=_compute_residual_scale(context) if architecture.residual_width else 0.0,
    )


def draw_mapped_rows(
    moments: ClassMoments, input_map: InputMap, row_count: int, rng: np.random.Generator
) -> tuple[FloatArray, IntArray]:
    """Return the network's inputs for Gaussian rows with `moments`, and their labels."""
    class_count, dimension = moments.means.shape
    labels = np.sort(rng.choice(class_count, row_count, p=moments.counts / moments.counts.sum()))
    normals = rng.standard_normal((row_count, dimension), dtype=np.float32)
    inputs = draw_gaussian_rows(moments, labels, normals)
    return input_map.map_rows(inputs / get_input_scale(dimension), inputs[:, :0]).projected, labels


def continue_plan(plan: PilotPlan, previous: PilotResult) -> PilotPlan:
    """Make the initialized `plan` start from `previous`, a pilot of the same listing and width.

    A pilot of release 0.1.0 has no residual weights, which then start at zero.
    """
    checkpoint, architecture = previous.checkpoints[-1], plan.architecture
    folded = decode_parameters(checkpoint.parameters)
    folded = np.pad(folded, (0, architecture.parameter_count - len(folded)))
    parameters = plan.decode_input_map().unfold_parameters(folded, architecture)
    return msgspec.structs.replace(
        plan,
        initial_parameters=encode_parameters(parameters),
        initial_effective_size=checkpoint.effective_size,
        learning_rate=_CONTINUED_RATE_FACTOR * plan.learning_rate,
        weight_decay=0.0,  # Repeating it would erase what the earlier generations learned.
    )


def _train_network(
    network: Architecture, inputs: FloatArray, labels: IntArray, rng: np.random.Generator
) -> FloatArray:
    parameters = initialize_parameters(network, rng)
    batches = rng.integers(len(labels), size=(_STEP_COUNT, BATCH_SIZE))
    if network.hidden_units:
        return train_on_batches(
            parameters,
            network,
            inputs,
            np.eye(network.class_count, dtype=np.float32)[:, labels],
            batches=batches,
            learning_rate=_LEARNING_RATE,
            weight_decay=_WEIGHT_DECAY,
        )
    penalties = np.full_like(parameters, _WEIGHT_DECAY)
    optimizer = Adam(parameters, penalties, second_moment_decay=SHORT_MOMENT_DECAYS[1])
    weights = parameters.reshape(-1, network.class_count).T
    for indices, factor in zip(batches, compute_short_schedule(_STEP_COUNT), strict=True):
        _, gradient = compute_summed_loss(weights, inputs[indices], labels[indices])
        optimizer.apply_gradient(gradient.T.ravel() / BATCH_SIZE, factor * _LEARNING_RATE)
    return parameters


def _build_preconditioner(
    context: MarketContext, architecture: Architecture, covariance: FloatArray
) -> FloatArray:
    """Return the matrix that maps model inputs with this `covariance` to about unit variance."""
    whitening = context.transform.projection * context.reference_features.std(axis=0)[:, None]
    whitening = whitening.astype(np.float64) * get_input_scale(context.dimension)
    eigenvalues, eigenvectors = np.linalg.eigh(whitening.T @ whitening)
    eigenvalues = np.maximum(eigenvalues, 1e-9 * eigenvalues[-1])
    unwhitening = rebuild_matrices(eigenvalues**-0.5, eigenvectors)
    variances, axes = np.linalg.eigh(unwhitening @ covariance @ unwhitening)
    floor, exponent = _MLP_WHITENING if architecture.hidden_units else _LINEAR_WHITENING
    scales = (np.maximum(variances, 0) + floor) ** -exponent
    scales /= np.sqrt(max(np.mean(variances * scales**2), 1e-3))
    return unwhitening @ rebuild_matrices(scales, axes)


def _compute_residual_scale(context: MarketContext) -> float:
    stride = -(-len(context.reference_features) // _RESIDUAL_ROW_COUNT)
    residuals = context.transform.compute_residuals(context.reference_features[::stride])
    variance = float(np.sum(residuals**2)) / (len(residuals) * context.dimension)
    return _RESIDUAL_NORM_RATIO / math.sqrt(max(variance, _MIN_RESIDUAL_VARIANCE))
