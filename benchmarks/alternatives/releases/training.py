"""Faster equivalents of the two trainings in `simulation.ground_truth`."""

import math

import numba
import numpy as np
from scipy.optimize import minimize
from sklearn.preprocessing import StandardScaler

from benchmarks.alternatives.releases.linear_algebra import compute_softmax, split_into_chunks


@numba.njit(fastmath=True, cache=True, error_model="numpy")
def replace_logits_by_errors(logits, labels, weights):
    """Overwrite `logits` with the gradient of the weighted log loss, and return that loss."""
    loss = 0.0
    for index, row in enumerate(logits):
        maximum, label_logit = row.max(), row[labels[index]]
        for column in range(len(row)):
            row[column] = np.exp(max(row[column] - maximum, np.float32(-30)))
        total = row.sum()
        loss += weights[index] * (np.log(total) + maximum - label_logit)
        row *= weights[index] / total
        row[labels[index]] -= weights[index]
    return loss


def fit_logistic(features, labels, weights, l2_penalty, max_iteration_count=100):
    """Minimize scikit-learn's objective by preconditioned L-BFGS. Return the logit function."""
    row_count, class_count = len(labels), labels.max() + 1
    # scikit-learn fits one weight vector for two classes, which doubles the effective penalty.
    l2_penalty *= 2 if class_count == 2 else 1
    mean = features.mean(axis=0)
    inputs = np.hstack([features - mean, np.ones((row_count, 1), np.float32)])
    penalties = np.append(np.full(len(mean), l2_penalty), 0) / row_count
    eigenvalues, axes = np.linalg.eigh(
        0.2 / class_count * (inputs.T @ inputs) / row_count + np.diag(penalties)
    )
    preconditioner = axes / np.sqrt(np.maximum(eigenvalues, 1e-9))
    chunks = split_into_chunks((inputs, labels, weights), class_count)

    def compute_loss(parameters):
        coefficients = preconditioner @ parameters.reshape(-1, class_count)
        loss, gradient, rounded = 0, 0, np.float32(coefficients)
        for rows, *targets in chunks:
            logits = rows @ rounded
            loss += replace_logits_by_errors(logits, *targets) / row_count
            gradient += logits.T @ rows
        gradient = gradient.T / row_count + penalties[:, None] * coefficients
        return loss + penalties @ np.sum(coefficients**2, axis=1) / 2, (
            preconditioner.T @ gradient
        ).ravel()

    options = {"maxiter": max_iteration_count, "ftol": 3e-6, "gtol": 1e-6}
    result = minimize(
        compute_loss,
        np.zeros(len(axes) * class_count),
        jac=True,
        method="L-BFGS-B",
        options=options,
    )
    coefficients = preconditioner @ result.x.reshape(-1, class_count)
    return lambda rows: (rows - mean) @ coefficients[:-1] + coefficients[-1]


@numba.njit(fastmath=True, cache=True, error_model="numpy")
def apply_adam_step(parameters, gradient, decays, first_moment, second_moment, step_size):
    for index in range(len(parameters)):
        value = gradient[index] + decays[index] * parameters[index] + np.float32(1e-15)
        first_moment[index] += np.float32(0.1) * (value - first_moment[index])
        second_moment[index] += np.float32(0.001) * (
            value * value + np.float32(1e-24) - second_moment[index]
        )
        updated = parameters[index] - step_size * first_moment[index] / (
            np.sqrt(second_moment[index]) + np.float32(1e-8)
        )
        parameters[index] = updated if abs(updated) > np.float32(1e-9) else np.float32(0)


def fit_mlp(features, labels, weights, l2_penalty, hidden_units, random):
    """Follow the schedule of `ground_truth.fit_mlp` for one seed. Return the logit function."""
    (row_count, width), class_count = features.shape, labels.max() + 1
    output_count = 1 if class_count == 2 else class_count
    shapes = (
        (width, hidden_units),
        (1, hidden_units),
        (hidden_units, output_count),
        (1, output_count),
    )
    offsets = np.cumsum([math.prod(shape) for shape in shapes])
    state = np.zeros((5, offsets[-1]), np.float32)
    layers, gradients, decays = (
        [
            part.reshape(shape)
            for part, shape in zip(np.split(row, offsets[:-1]), shapes, strict=True)
        ]
        for row in state[:3]
    )
    for index, layer in enumerate(layers):
        layer[:] = random.uniform(-1, 1, layer.shape) * math.sqrt(6 / sum(shapes[index // 2 * 2]))
    decays[0][:] = decays[2][:] = l2_penalty / row_count

    def run_forward_pass(rows):
        hidden = np.maximum(rows @ layers[0] + layers[1], 0)
        logits = hidden @ layers[2] + layers[3]
        return hidden, np.hstack([np.zeros_like(logits), logits]) if class_count == 2 else logits

    epoch_count, step = max(12, math.ceil(1_500 / math.ceil(row_count / 256))), 0
    for epoch in range(epoch_count):
        if epoch == epoch_count - epoch_count // 4:
            state[3:], step = 0, 0
        rate, order = (
            3e-3 if epoch < epoch_count - epoch_count // 4 else 3e-4,
            random.permutation(row_count),
        )
        for start in range(0, row_count, 256):
            batch = order[start : start + 256]
            rows, step = features[batch], step + 1
            hidden, logits = run_forward_pass(rows)
            errors = compute_softmax(logits)
            errors[np.arange(len(batch)), labels[batch]] -= 1
            errors = errors[:, -output_count:] * (weights[batch] / weights[batch].sum())[:, None]
            hidden_errors = np.dot(errors, layers[2].T) * (hidden > 0)
            np.matmul(rows.T, hidden_errors, out=gradients[0])
            np.matmul(hidden.T, errors, out=gradients[2])
            gradients[1][:], gradients[3][:] = hidden_errors.sum(axis=0), errors.sum(axis=0)
            apply_adam_step(*state, np.float32(rate * math.sqrt(1 - 0.999**step) / (1 - 0.9**step)))
    return lambda rows: run_forward_pass(rows)[1]


def train_model(train, tables, model, random, table_weight=1):
    """Train `model` on `train` and `tables`. Return its prediction function."""
    scaler = StandardScaler().fit(train[0])
    features = scaler.transform(
        np.concatenate([x[0] for x in (train, *tables)], dtype=np.float32), copy=False
    )
    classes, labels = np.unique(
        np.concatenate([x[1] for x in (train, *tables)]), return_inverse=True
    )
    weights = np.ones(len(labels), np.float32)
    weights[len(train[1]) :] = table_weight
    l2_penalty = model.l2_penalty / float(weights.mean())
    if model.class_weight:
        weights /= np.bincount(labels, weights)[labels]
    weights /= weights.mean()
    if model.kind == "mlp":
        compute_logits = fit_mlp(features, labels, weights, l2_penalty, model.hidden_units, random)
    else:
        compute_logits = fit_logistic(features, labels, weights, l2_penalty)
    return lambda rows: classes[compute_logits(scaler.transform(rows)).argmax(axis=1)]


def score_predictions(predictions, labels):
    """Return the accuracy and the balanced accuracy, in points."""
    counts, is_correct = np.bincount(labels), predictions == labels
    recalls = np.bincount(labels, is_correct)[counts > 0] / counts[counts > 0]
    return {"accuracy": 100 * is_correct.mean(), "balanced_accuracy": 100 * recalls.mean()}
