"""Trains the buyer's model by the procedure that quotes predict."""

import numpy as np

from lattice_exchange.models.logistic import LogisticTrainer
from lattice_exchange.models.mlp import train_mlp
from lattice_exchange.models.network import Architecture, compute_softmax
from lattice_exchange.models.scikit_learn_training import fit_estimator
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.valuation.simulation import other_models
from lattice_exchange.valuation.tasks.baseline import evaluate_network

_MAX_VALUE_COUNT = 40_000_000
_LOSS_TOLERANCE = 1e-5


def get_row_limit(model: ModelSpec, feature_count: int, class_count: int) -> int:
    """Return the most rows on which a simulation trains `model`."""
    unit_factor = max(model.hidden_units / 256, 1) if model.kind == "mlp" else 1
    row_limit = int(_MAX_VALUE_COUNT / (feature_count + 128) / unit_factor)
    if model.has_fast_estimate:
        return row_limit
    return min(row_limit, other_models.get_row_limit(model, feature_count, class_count))


def predict_validation_rows(
    model: ModelSpec,
    features: FloatArray,
    labels: IntArray,
    row_weights: FloatArray | None,
    validation_features: FloatArray,
    rng: np.random.Generator,
    sample_share: float,
) -> FloatArray:
    """Train `model`, and return its probabilities of shape (class_count, validation_row_count).

    Args:
        features: Standardized float32 rows.
        labels: Every index up to the largest one occurs.
        row_weights: They have a mean of 1, and include the class weights.
        sample_share: `len(features)` over the number of rows that they represent.
    """
    if not model.has_fast_estimate:
        estimator = fit_estimator(model, features, labels, row_weights, rng, sample_share)
        return np.asarray(estimator.predict_proba(validation_features.astype(np.float64)).T)
    class_count, l2_penalty = int(labels.max()) + 1, model.l2_penalty * sample_share
    if model.kind == "logistic_regression":
        architecture = Architecture(features.shape[1], 0, class_count)
        trainer = LogisticTrainer(features, labels, class_count)
        # A strong penalty needs the exact fit, which is then fast.
        if l2_penalty > len(labels):
            weights = trainer.fit_weights(l2_penalty, row_weights)
        else:
            weights = trainer.approach_minimum(
                l2_penalty, row_weights, loss_tolerance=_LOSS_TOLERANCE
            )
        parameters = weights.T.ravel()
    else:
        architecture = Architecture(features.shape[1], model.hidden_units, class_count)
        parameters = train_mlp(
            architecture, features, labels, l2_penalty=l2_penalty, rng=rng, row_weights=row_weights
        )
    return compute_softmax(evaluate_network(architecture, parameters, validation_features))
