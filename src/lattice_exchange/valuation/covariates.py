"""The inputs of the calibration. Each describes the evidence, never a particular market."""

import math

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.mix import Mix
from lattice_exchange.valuation.predictors import Predictions
from lattice_exchange.valuation.task import PreparedTask

_MIN_LOG_PROBABILITY = -14.0


def describe_regime(task: PreparedTask, mix: Mix, predictions: Predictions) -> dict[str, float]:
    """Return the sizes and settings of the training that is predicted, each of order 1."""
    class_count, dimension = task.train_moments.means.shape
    masses = mix.seller_masses
    is_mlp = task.model.kind == "mlp"
    return {
        "pilot_reliability": 2 * predictions.reliability - 1,
        "row_count": math.log(mix.row_counts.sum() / 5e4) / 2,
        "l2_penalty": math.log(task.model.l2_penalty / 2) / 3,
        "hidden_units": math.log(task.model.hidden_units / 100) if is_mlp else 0.0,
        "class_count": math.log(class_count / 7) / 2,
        "dimension": math.log(dimension / 64),
        "seller_loss": predictions.seller_loss - 1,
        "seller_count": math.log(masses.sum() ** 2 / (masses @ masses)) - 0.3,
        "buyer_row_count": math.log(mix.buyer_row_count / 700),
        "buyer_row_weight": math.log(mix.buyer_row_weight) / 4,
    }


def stack_opinions(
    predictions: Predictions, baseline: FloatArray, twins: tuple[FloatArray, ...]
) -> FloatArray:
    """Return each predictor's support for each class: shape (count, class_count, row_count).

    Log probabilities are compressed, so that one overconfident model cannot veto a class.
    """

    def compress(log_probabilities: FloatArray) -> FloatArray:
        return -np.log1p(-np.clip(log_probabilities, _MIN_LOG_PROBABILITY, 0))

    models = (predictions.linear, predictions.checkpoints[-1], predictions.quadratic)
    class_priors = np.log(predictions.class_shares + 1e-3)[:, None] / 3
    return np.stack(
        [
            *map(compress, (*models, predictions.mixture, *twins)),
            compress(np.log(baseline + 1e-6)) * compute_buyer_influence(predictions),
            np.exp(predictions.mixture),
            np.broadcast_to(class_priors, baseline.shape),
        ]
    )


def compute_buyer_influence(predictions: Predictions) -> FloatArray:
    """Return the buyer's share of the vote on each row, at a temperature of 3."""
    return np.asarray(1 / (1 + np.exp(predictions.seller_log_odds / 3)))


def compress_points(difference: float) -> float:
    """Keep small score differences, and shrink those beyond about 4 points logarithmically."""
    return 4 * math.asinh(difference / 4)
