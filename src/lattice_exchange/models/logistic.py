"""Multinomial logistic regression. Weights have shape (class_count, dimension + 1), bias last."""

from collections.abc import Callable

import numpy as np
from scipy.optimize import minimize

from lattice_exchange.models.network import compute_log_softmax
from lattice_exchange.protocol.arrays import FloatArray, IntArray

Objective = Callable[[FloatArray], tuple[float, FloatArray]]


def append_bias_column(features: FloatArray) -> FloatArray:
    """Return `features` with a last column of ones."""
    return np.hstack([features, np.ones((len(features), 1), dtype=features.dtype)])


def compute_summed_loss(
    weights: FloatArray, inputs: FloatArray, labels: IntArray
) -> tuple[float, FloatArray]:
    """Return the summed cross-entropy of `inputs` (with a bias column) and its gradient."""
    log_probabilities = compute_log_softmax(weights @ inputs.T)
    targets = (labels, np.arange(len(labels)))
    residuals = np.exp(log_probabilities)
    residuals[targets] -= 1
    return -float(log_probabilities[targets].sum(dtype=np.float64)), residuals @ inputs


def get_effective_penalty(l2_penalty: float, class_count: int) -> float:
    """Return the softmax penalty that equals scikit-learn's, which fits two classes by one logit."""
    return 2 * l2_penalty if class_count == 2 else l2_penalty


def train_logistic(
    features: FloatArray, labels: IntArray, class_count: int, *, l2_penalty: float
) -> FloatArray:
    """Minimize the summed cross-entropy plus `l2_penalty / 2` times the squared weights."""
    inputs = append_bias_column(features.astype(np.float64))
    penalties = np.full(inputs.shape[1], get_effective_penalty(l2_penalty, class_count))
    penalties[-1] = 0

    def compute_objective(flat_weights: FloatArray) -> tuple[float, FloatArray]:
        weights = flat_weights.reshape(class_count, -1)
        loss, gradient = compute_summed_loss(weights, inputs, labels)
        loss += 0.5 * float((penalties * weights**2).sum())
        return loss / len(inputs), (gradient + penalties * weights).ravel() / len(inputs)

    result = minimize(
        compute_objective,
        np.zeros(class_count * inputs.shape[1]),
        jac=True,
        method="L-BFGS-B",
        options={"maxiter": 1000, "gtol": 1e-4},
    )
    return np.asarray(result.x, dtype=np.float32).reshape(class_count, -1)
