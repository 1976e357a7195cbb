"""Multinomial logistic regression. Weights have shape (class_count, dimension + 1), bias last."""

import numpy as np
from scipy.optimize import minimize

from lattice_exchange.models.network import compute_softmax_pair
from lattice_exchange.protocol.arrays import FloatArray, IntArray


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
    curvature = (inputs.T @ inputs + class_count * np.diag(penalties)) / row_count
    eigenvalues, eigenvectors = np.linalg.eigh(curvature)
    whitening = eigenvectors / np.sqrt(np.maximum(eigenvalues, 1e-6 * eigenvalues[-1]))
    class_scales = np.sqrt(row_count / (np.bincount(labels, minlength=class_count) + 10))[:, None]

    def get_weights(coordinates: FloatArray) -> FloatArray:
        weights = class_scales * coordinates.reshape(class_count, -1) @ whitening.T
        return np.asarray(weights, dtype=np.float32)

    def compute_objective(coordinates: FloatArray) -> tuple[float, FloatArray]:
        weights = get_weights(coordinates)
        loss, gradient = compute_summed_loss(weights, inputs, labels, row_weights)
        loss += 0.5 * float((penalties * weights**2).sum())
        gradient = class_scales * (gradient + penalties * weights) @ whitening
        return loss / row_count, gradient.ravel() / row_count

    result = minimize(
        compute_objective,
        np.zeros(class_count * inputs.shape[1]),
        jac=True,
        method="L-BFGS-B",
        options={"maxiter": 500, "gtol": 1e-4, "ftol": 1e-7},
    )
    return get_weights(result.x)
