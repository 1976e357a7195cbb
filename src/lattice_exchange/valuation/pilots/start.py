"""The coordinates and the initial model of a pilot, from what its participants may know.

A pilot on one seller starts from that seller's own sketch. A pilot on several starts from the
public reference set, because each participant receives the start. Neither depends on a buyer or on
the market prior, so a seller cannot borrow what other sellers' evidence shows.
"""

import msgspec
import numpy as np

from lattice_exchange.models.input_map import InputMap, get_input_scale
from lattice_exchange.models.mlp import BATCH_SIZE, train_on_batches
from lattice_exchange.models.network import Architecture, initialize_parameters
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.pilots.coordinator import PilotPlan, encode_parameters
from lattice_exchange.valuation.statistics.context import MarketContext
from lattice_exchange.valuation.statistics.gaussian import draw_gaussian_rows
from lattice_exchange.valuation.statistics.moments import rebuild_matrices
from lattice_exchange.valuation.statistics.sketch import decode_sketch, denoise_moments
from lattice_exchange.valuation.types import ReleasedSketch

# The public transform whitens, which gives an encoder's weakest directions as much of the clipping
# norm as its strongest. The MLP learns best with this much of the whitening undone.
_UNWHITENING_POWER = 0.75
_SAMPLE_COUNT = 32_768
_STEP_COUNT = 500
_LEARNING_RATE = 0.01
_WEIGHT_DECAY = 3e-3


def initialize_plan(
    context: MarketContext, plan: PilotPlan, sketch: ReleasedSketch | None
) -> PilotPlan:
    """Return `plan` with its input map and initial parameters. The result is deterministic.

    Args:
        sketch: That of the plan's only participant; None if it has several.
    """
    moments = context.reference_moments
    if sketch is not None:
        moments = denoise_moments(decode_sketch(sketch), moments)
    architecture, rng = plan.architecture, np.random.default_rng(0)
    input_map = InputMap.from_center(
        moments.shares @ moments.means, _build_preconditioner(context, architecture)
    )
    labels = np.sort(
        rng.choice(context.class_count, _SAMPLE_COUNT, p=moments.counts / moments.counts.sum())
    )
    normals = rng.standard_normal((_SAMPLE_COUNT, context.dimension), dtype=np.float32)
    inputs = draw_gaussian_rows(moments, labels, normals)
    parameters = train_on_batches(
        initialize_parameters(architecture, rng),
        architecture,
        input_map.map_rows(inputs / get_input_scale(context.dimension)),
        np.eye(context.class_count, dtype=np.float32)[:, labels],
        batches=rng.integers(_SAMPLE_COUNT, size=(_STEP_COUNT, BATCH_SIZE)),
        learning_rate=_LEARNING_RATE,
        weight_decay=_WEIGHT_DECAY,
    )
    return msgspec.structs.replace(
        plan, input_map=input_map.encode(), initial_parameters=encode_parameters(parameters)
    )


def _build_preconditioner(context: MarketContext, architecture: Architecture) -> FloatArray:
    """Return a matrix that keeps the inputs' total variance. Convex training needs none."""
    if not architecture.hidden_units:
        return np.eye(context.dimension)
    whitening = context.transform.projection * context.reference_features.std(axis=0)[:, None]
    eigenvalues, eigenvectors = np.linalg.eigh(whitening.T.astype(np.float64) @ whitening)
    scales = np.maximum(eigenvalues, 1e-9 * eigenvalues[-1]) ** (-_UNWHITENING_POWER / 2)
    return rebuild_matrices(scales / np.sqrt(np.mean(scales**2)), eigenvectors)
