"""Multinomial logistic regression. Weights have shape (class_count, dimension + 1), bias last."""

from collections.abc import Callable

import numpy as np
from scipy.optimize import minimize

from lattice_exchange.models.network import compute_softmax_pair
from lattice_exchange.protocol.arrays import FloatArray, IntArray

# Exact whitening costs the cube of the width: a minute at 6,144 (journal/interfaces.md).
_MAX_EXACTLY_WHITENED_WIDTH = 1_025
_WHITENED_DIRECTION_COUNT = 256

LinearMap = Callable[[FloatArray], FloatArray]


def append_bias_column(features: FloatArray) -> FloatArray:
    """Return `features` with a last column of ones."""
    return np.hstack([features, np.ones((len(features), 1), dtype=features.dtype)])


def compute_summed_loss(
    weights: FloatArray, inputs: FloatArray, labels: IntArray, row_weights: FloatArray | None = None
) -> tuple[float, FloatArray]:
    """Return the summed cross-entropy of `inputs` (with a bias column) and its gradient."""
    residuals, log_probabilities = compute_softmax_pair(weights @ inputs.T)
    targets = (labels, np.arange(len(labels)))
    residuals[targets] -= 1
    losses = -log_probabilities[targets]
    if row_weights is not None:
        losses, residuals = losses * row_weights, residuals * row_weights
    return float(losses.sum(dtype=np.float64)), residuals @ inputs


def get_effective_penalty(l2_penalty: float, class_count: int) -> float:
    """Return the softmax penalty that equals scikit-learn's, which fits 2 classes by 1 logit."""
    return 2 * l2_penalty if class_count == 2 else l2_penalty


def train_logistic(
    features: FloatArray,
    labels: IntArray,
    class_count: int,
    *,
    l2_penalty: float,
    row_weights: FloatArray | None = None,
) -> FloatArray:
    """Minimize the summed cross-entropy plus `l2_penalty / 2` times the squared weights."""
    inputs = append_bias_column(features.astype(np.float32))
    row_count = len(inputs)
    penalties = np.full(inputs.shape[1], get_effective_penalty(l2_penalty, class_count))
    penalties[-1] = 0
    # L-BFGS runs in coordinates that whiten the inputs and even out the classes' curvature.
    is_wide = inputs.shape[1] > _MAX_EXACTLY_WHITENED_WIDTH
    build_whitening = _build_low_rank_whitening if is_wide else _build_exact_whitening
    map_coordinates, map_gradient = build_whitening(inputs, class_count * penalties)
    class_scales = np.sqrt(row_count / (np.bincount(labels, minlength=class_count) + 10))[:, None]

    def get_weights(coordinates: FloatArray) -> FloatArray:
        weights = map_coordinates(class_scales * coordinates.reshape(class_count, -1))
        return np.asarray(weights, dtype=np.float32)

    def compute_objective(coordinates: FloatArray) -> tuple[float, FloatArray]:
        weights = get_weights(coordinates)
        loss, gradient = compute_summed_loss(weights, inputs, labels, row_weights)
        loss += 0.5 * float((penalties * weights**2).sum())
        gradient = map_gradient(class_scales * (gradient + penalties * weights))
        return loss / row_count, gradient.ravel() / row_count

    result = minimize(
        compute_objective,
        np.zeros(class_count * inputs.shape[1]),
        jac=True,
        method="L-BFGS-B",
        # Where a direction is not whitened, a small gradient can still be far from the optimum.
        options={"maxiter": 500, "gtol": 1e-5 if is_wide else 1e-4, "ftol": 1e-7},
    )
    return get_weights(result.x)


def _build_exact_whitening(
    inputs: FloatArray, penalties: FloatArray
) -> tuple[LinearMap, LinearMap]:
    """Return the map from whitened coordinates to weights, and its transpose."""
    curvature = (inputs.T @ inputs + np.diag(penalties)) / len(inputs)
    eigenvalues, eigenvectors = np.linalg.eigh(curvature)
    whitening = eigenvectors / np.sqrt(np.maximum(eigenvalues, 1e-6 * eigenvalues[-1]))
    return lambda rows: rows @ whitening.T, lambda rows: rows @ whitening


def _build_low_rank_whitening(
    inputs: FloatArray, penalties: FloatArray
) -> tuple[LinearMap, LinearMap]:
    """Whiten the leading directions, found by subspace iteration (Halko et al., 2011)."""
    shape = (inputs.shape[1], _WHITENED_DIRECTION_COUNT)
    basis = np.random.default_rng(0).standard_normal(shape, np.float32)
    for _ in range(2):
        basis = np.linalg.qr(inputs.T @ (inputs @ basis))[0]
    projected = inputs @ basis
    curvature = (projected.T @ projected + (basis.T * penalties) @ basis) / len(inputs)
    eigenvalues, eigenvectors = np.linalg.eigh(curvature)
    scales = np.maximum(eigenvalues, 1e-6 * eigenvalues[-1]) ** -0.5
    directions = basis @ eigenvectors

    def whiten_rows(rows: FloatArray) -> FloatArray:
        # Every other direction gets the scale of the weakest leading one.
        corrections = (rows @ directions * (scales - scales[0])) @ directions.T
        return np.asarray(scales[0] * rows + corrections)

    return whiten_rows, whiten_rows
