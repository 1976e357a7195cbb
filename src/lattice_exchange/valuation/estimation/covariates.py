"""The inputs of the calibration. Each describes the evidence, never a particular market."""

import math

import numpy as np

from lattice_exchange.models.metrics import Scorer
from lattice_exchange.models.network import Architecture, compute_softmax
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.estimation.predictors import Predictions
from lattice_exchange.valuation.market.mix import Mix
from lattice_exchange.valuation.tasks.task import PreparedTask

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
        "prior_noise": math.log(mix.profiles[0].prior_noise / 0.3) / 2,
        "effective_dimension": math.log(task.effective_dimension / 20) / 2,
    }


def estimate_logit_noise(task: PreparedTask, mix: Mix) -> float:
    """Return the scale of the noise that a finite training set leaves in the model's logits."""
    class_count, dimension = task.train_moments.means.shape
    hidden_units = task.model.hidden_units if task.model.kind == "mlp" else 0
    parameter_count = Architecture(dimension, hidden_units, class_count).parameter_count
    return min(max(1.5 * math.sqrt(parameter_count / mix.row_counts.sum()), 0.02), 2.0)


def compute_noise_margin(scorer: Scorer, logits: FloatArray, noise_scale: float) -> float:
    """Return the expected change in accuracy from adding Gumbel noise to `logits`."""
    rows = np.arange(len(scorer.labels))
    label_probabilities = compute_softmax(logits / noise_scale)[scorer.labels, rows]
    changes = label_probabilities - scorer.find_correct_rows(logits)
    return compress_points(100 * float(changes @ scorer.row_weights))


def describe_agreement(
    scorer: Scorer, consensus: FloatArray, models: dict[str, FloatArray]
) -> dict[str, float]:
    """Return how often each of `models` contradicts the consensus, and how overconfident it is."""
    choices, rows = consensus.argmax(axis=0), np.arange(len(scorer.labels))
    is_correct = choices == scorer.labels
    label_probabilities = consensus[scorer.labels, rows]
    soft_margin = 100 * float((label_probabilities - is_correct) @ scorer.row_weights)
    covariates = {
        "soft_margin": compress_points(soft_margin),
        "ambiguity": float((label_probabilities * (1 - label_probabilities)) @ scorer.row_weights),
    }
    for name, probabilities in models.items():
        confidences = probabilities.max(axis=0)
        disagreement = np.mean(probabilities[choices, rows] < confidences)
        accuracy = np.mean(scorer.find_correct_rows(probabilities))
        covariates[f"{name}_disagreement"] = math.log(disagreement + 0.01)
        covariates[f"{name}_overconfidence"] = float(confidences.mean() - accuracy)
    return covariates


def describe_class_balance(
    scorer: Scorer, consensus: FloatArray, seller_shares: FloatArray, row_count: float
) -> dict[str, float]:
    """Compare the classes of the sellers, of the validation set and of the consensus's choices."""
    class_count = len(consensus)
    true_shares, chosen_shares = (
        np.bincount(labels, minlength=class_count) / len(labels)
        for labels in (scorer.labels, consensus.argmax(axis=0))
    )
    row_shares = seller_shares[scorer.labels]
    return {
        "class_balance": float(scorer.row_weights @ np.log(class_count * row_shares + 1e-2)),
        "rare_class_share": float(scorer.row_weights @ (1 / (1 + row_count * row_shares / 500))),
        "seller_imbalance": float(np.abs(seller_shares - true_shares).sum()),
        "choice_imbalance": float(np.abs(chosen_shares - true_shares).sum()),
        "majority_bias": float((chosen_shares - true_shares) @ seller_shares),
    }


def stack_opinions(
    predictions: Predictions, baseline: FloatArray, network: FloatArray | None
) -> FloatArray:
    """Return each predictor's support for each class: shape (count, class_count, row_count).

    Log probabilities are compressed, so that one overconfident model cannot veto a class.
    """

    def compress_logarithms(log_probabilities: FloatArray) -> FloatArray:
        return -np.log1p(-np.clip(log_probabilities, _MIN_LOG_PROBABILITY, 0))

    models = [predictions.linear, predictions.checkpoints[-1], predictions.quadratic]
    models += [predictions.mixture] if network is None else [predictions.mixture, network]
    class_priors = np.log(predictions.class_shares + 1e-3)[:, None] / 3
    return np.stack(
        [
            *map(compress_logarithms, models),
            compress_logarithms(np.log(baseline + 1e-6)) * compute_buyer_influence(predictions),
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
