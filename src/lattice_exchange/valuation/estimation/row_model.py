"""The probability that the really trained model classifies each validation row correctly.

It is a softmax over the row's label and its strongest competitors. The classifiers vote; the label
gets a bonus for the signal that privacy noise removed; and the sharpness falls with the noise that
overfitting adds. Each of these settings is linear in the covariates.
"""

import math
from collections.abc import Mapping
from dataclasses import dataclass

import numpy as np
from scipy.special import expit

from lattice_exchange.models.compilation import pack_floats
from lattice_exchange.models.kernels import find_top_classes
from lattice_exchange.models.network import compute_softmax
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.valuation.estimation.classifiers import Classifiers, Stage
from lattice_exchange.valuation.estimation.covariates import ClassCovariates
from lattice_exchange.valuation.tasks.task import PreparedTask

_CANDIDATE_COUNT = 4
_MIN_VOTE_LOG_PROBABILITY = -14.0
# The baseline's own outcome gets the buyer's share of the rows to this power as its weight.
_BASELINE_SHARE_EXPONENT = 4


@dataclass(frozen=True)
class RowTerms:
    """The inputs of `predict_row_accuracies`.

    Attributes:
        candidates: Shape (candidate_count, row_count). Class indices, of which the label is first.
        votes: Each classifier's support for `candidates`.
        teacher_accuracies: The probability that a seller's label near the row equals the row's.
        baseline_accuracies: The share of the baseline's seeds that classify the row correctly.
        baseline_weight: It tends to 1 as the sellers' share of the rows vanishes.
    """

    candidates: IntArray
    votes: dict[str, FloatArray]
    class_covariates: ClassCovariates
    buyer_influence: FloatArray
    teacher_accuracies: FloatArray
    baseline_accuracies: FloatArray
    baseline_weight: float


def build_row_terms(
    task: PreparedTask, classifiers: Classifiers, class_covariates: ClassCovariates
) -> RowTerms:
    """Compress log probabilities into votes, so that no overconfident model can veto a class."""
    labels, models = task.scorer.labels, classifiers.log_probabilities
    rows, counts = np.arange(len(labels)), classifiers.counts
    support = np.exp(models["surrogate"] / 2) + sum(np.exp(x / 2) for x in models.values())
    candidates = _select_candidates(pack_floats(support), labels)
    indices = candidates * len(rows) + rows
    baselines = [task.scorer.find_correct_rows(x) for x in task.baseline_probabilities]
    return RowTerms(
        candidates=candidates,
        votes={
            name: -np.log1p(-model.take(indices).clip(_MIN_VOTE_LOG_PROBABILITY, 0))
            for name, model in models.items()
        },
        class_covariates=class_covariates,
        buyer_influence=classifiers.buyer_influence,
        teacher_accuracies=np.exp(models["teachers"][labels, rows]),
        baseline_accuracies=np.mean(baselines, axis=0, dtype=np.float32),
        baseline_weight=float(counts.buyer.sum() / counts.pooled.sum()) ** _BASELINE_SHARE_EXPONENT,
    )


def _select_candidates(support: FloatArray, labels: IntArray) -> IntArray:
    """Return each row's label, then its other classes of most `support`. That is overwritten."""
    candidates, rows = [labels], np.arange(len(labels))
    while len(candidates) < min(_CANDIDATE_COUNT, len(support)):
        support[candidates[-1], rows] = -1
        candidates.append(find_top_classes(support))
    return np.array(candidates)


def list_setting_names(stage: Stage) -> list[str]:
    """Return the keys of the argument `settings` of `predict_row_accuracies`."""
    voters = ["teachers", "free", "baseline", "isolated_baseline"]
    return [
        *(f"{name}_weight" for name in voters + ["linear"] * stage.startswith("mlp")),
        *(f"{name}_bias" for name in ClassCovariates._fields),
        *("label_bonus", "privacy_label_bonus", "log_sharpness", "memorization_log_odds"),
    ]


def predict_row_accuracies(terms: RowTerms, settings: Mapping[str, float]) -> FloatArray:
    """Return the probability of a correct prediction for each row."""
    votes, classes, influence = terms.votes, terms.class_covariates, terms.buyer_influence
    weights: dict[str, FloatArray | float] = {
        name: settings[f"{name}_weight"] for name in votes if name != "surrogate"
    }
    weights["teachers"] *= 1 - influence
    weights["baseline"] += settings["isolated_baseline_weight"] * influence
    weights["surrogate"] = 1 - sum(weights.values())
    biases = sum(settings[f"{name}_bias"] * values for name, values in classes._asdict().items())
    logits = np.take(biases, terms.candidates)
    for name, weight in weights.items():
        logits += weight * votes[name]
    bonuses = settings["label_bonus"] + settings["privacy_label_bonus"] * classes.privacy_noise
    logits[0] += bonuses.take(terms.candidates[0])
    accuracies = compute_softmax(logits * math.exp(settings["log_sharpness"]))[0]
    # A model that memorizes reproduces the sellers' label distribution, errors included.
    memorized_shares = float(expit(settings["memorization_log_odds"])) * (1 - influence)
    accuracies += memorized_shares * (terms.teacher_accuracies - accuracies)
    accuracies += terms.baseline_weight * (terms.baseline_accuracies - accuracies)
    return np.asarray(accuracies)
