"""The logistic surrogate: the buyer's penalized loss, minimized on the synthetic training set."""

import numpy as np
from scipy.linalg import eigh

from lattice_exchange.models.logistic import append_bias_column
from lattice_exchange.models.network import compute_softmax_pair
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.estimation.training_set import draw_seller_rows, select_buyer_rows
from lattice_exchange.valuation.market.mix import Mix
from lattice_exchange.valuation.statistics.sketch import clip_inputs
from lattice_exchange.valuation.statistics.solver import minimize_objective
from lattice_exchange.valuation.tasks.task import PreparedTask

# The preconditioner's second moment comes from every this many rows.
_PRECONDITIONER_STRIDE = 3
_PRECONDITIONER_RIDGE = 0.02


def predict_with_logistic_surrogate(
    task: PreparedTask, mix: Mix, class_weights: FloatArray
) -> FloatArray:
    """Return the surrogate's logits on the projected validation rows."""
    sellers = draw_seller_rows(task, mix, "logistic_regression", class_weights)
    buyer = select_buyer_rows(task, mix, class_weights)
    # A sketch describes rows after clipping, so the buyer's rows are clipped too.
    inputs = append_bias_column(np.vstack([sellers.inputs, clip_inputs(buyer.inputs)]))
    masses = np.hstack([sellers.masses, buyer.masses])
    total_mass = masses.sum()
    masses /= total_mass
    row_masses, penalty = masses.sum(axis=0), task.train.penalty / total_mass
    columns, target_moments = np.ascontiguousarray(inputs.T), masses @ inputs

    def compute_objective(weights: FloatArray) -> tuple[float, FloatArray, FloatArray]:
        probabilities, log_probabilities = compute_softmax_pair(weights @ columns)
        weighted, penalty_gradient = probabilities * row_masses, weights @ penalty
        return (
            float(np.vdot(penalty_gradient, weights) / 2 - np.vdot(masses, log_probabilities)),
            weighted @ inputs - target_moments + penalty_gradient,
            np.diag(weighted.sum(axis=1)) - weighted @ probabilities.T,
        )

    stride = _PRECONDITIONER_STRIDE
    sample = inputs[::stride] * np.sqrt(stride * row_masses[::stride, None])
    ridge = _PRECONDITIONER_RIDGE * np.eye(len(penalty), dtype=np.float32)
    weights = minimize_objective(
        compute_objective,
        _average_teachers(task, mix, class_weights),
        feature_basis=eigh(penalty, sample.T @ sample + ridge, check_finite=False),
        class_shares=masses.sum(axis=1) + 1 / total_mass,
    )
    logits: FloatArray = weights[:, :-1] @ clip_inputs(task.validation_rows.projected).T
    return logits + weights[:, -1:]


def _average_teachers(task: PreparedTask, mix: Mix, class_weights: FloatArray) -> FloatArray:
    """Return initial weights: for each class, the linear teachers' mean by their rows of it."""
    counts = np.array([profile.class_row_counts for profile in mix.profiles])
    teachers = (profile.teachers["logistic_regression"] for profile in mix.profiles)
    stacked = np.array([x.models[0].parameters.reshape(-1, counts.shape[1]) for x in teachers])
    weights = task.merge_classes(np.einsum("sdk,sk->kd", stacked, counts))
    weights /= task.merge_classes(counts.sum(axis=0))[:, None] + 1
    weights[:, -1] += np.log(class_weights)
    return weights
