"""Logistic regression in a bounded number of passes, for large tables that are fitted once.

L-BFGS restarts with a Kronecker approximation of the current Hessian (Martens and Grosse, 2015).
"""

import numpy as np
from scipy.linalg import eigh
from scipy.optimize import minimize

from lattice_exchange.models.compilation import pack_floats
from lattice_exchange.models.kernels import apply_linear_model
from lattice_exchange.models.logistic import compute_summed_loss, get_effective_penalty
from lattice_exchange.models.network import compute_softmax
from lattice_exchange.protocol.arrays import FloatArray, IntArray

_PASS_COUNTS = (8, 14, 40)
_HESSIAN_ROW_COUNT = 8_000


def train_bounded_logistic(
    features: FloatArray, labels: IntArray, row_weights: FloatArray, *, l2_penalty: float
) -> FloatArray:
    """Approximate the result of `train_logistic`. Every label up to the largest one must occur."""
    masses = np.bincount(labels, row_weights)
    weights = np.zeros((len(masses), features.shape[1] + 1))
    weights[:, -1] = np.log(masses / masses.sum())
    penalty = get_effective_penalty(l2_penalty, len(masses))
    for pass_count in _PASS_COUNTS:
        weights = _run_lbfgs(weights, features, labels, row_weights, penalty, pass_count)
    return pack_floats(weights)


def _run_lbfgs(
    start: FloatArray,
    features: FloatArray,
    labels: IntArray,
    row_weights: FloatArray,
    penalty: float,
    pass_count: int,
) -> FloatArray:
    probabilities = compute_softmax(
        apply_linear_model(pack_floats(start[:, :-1].T), features) + pack_floats(start[:, -1:])
    ).astype(float)
    weighted = probabilities * row_weights
    class_values, class_axes = np.linalg.eigh(np.diag(weighted.sum(1)) - weighted @ probabilities.T)
    class_values = np.maximum(class_values, class_values[1] + 1e-3)[:, None]
    # Rows are sampled in proportion to their curvature.
    totals = np.cumsum(row_weights * (1 + 1e-6 - np.sum(probabilities**2, axis=0)))
    quantiles = (np.arange(_HESSIAN_ROW_COUNT) + 0.5) / _HESSIAN_ROW_COUNT
    sample = features[np.searchsorted(totals, totals[-1] * quantiles)]
    center = sample.mean(axis=0)
    sample -= center
    variances, axes = eigh(sample.T @ sample / len(sample), driver="evd", check_finite=False)
    scales = (class_values * np.maximum(variances, 1e-7 * variances[-1]) + penalty) ** -0.5

    def build_weights(coordinates: FloatArray) -> FloatArray:
        steps = coordinates.reshape(start.shape)
        slopes = pack_floats(scales * steps[:, :-1]) @ axes.T
        biases = steps[:, -1:] / np.sqrt(class_values) - slopes @ center[:, None]
        return np.asarray(start + class_axes @ np.hstack([slopes, biases]))

    def compute_objective(coordinates: FloatArray) -> tuple[float, FloatArray]:
        weights = build_weights(coordinates)
        loss, gradient = compute_summed_loss(weights, features, labels, row_weights)
        gradient[:, :-1] += penalty * weights[:, :-1] - gradient[:, -1:] * center
        slopes, biases = np.split(pack_floats(class_axes.T @ gradient), [-1], axis=1)
        gradient = np.hstack([scales * (slopes @ axes), biases / np.sqrt(class_values)])
        return loss + penalty / 2 * float(np.sum(weights[:, :-1] ** 2)), gradient.ravel()

    options = {"maxfun": pass_count, "ftol": 1e-5, "gtol": 0}
    result = minimize(
        compute_objective, np.zeros(start.size), jac=True, method="L-BFGS-B", options=options
    )
    return build_weights(result.x)
