"""Corrects for wrong labels in rows that were appended after the pilots."""

import numpy as np

from lattice_exchange.protocol.specs import ModelKind
from lattice_exchange.valuation.market.mix import Mix
from lattice_exchange.valuation.tasks.task import PreparedTask

# Multiplies the score's spread, and the squared share of appended rows with random labels.
_RANDOM_LABEL_LOSSES: dict[ModelKind, float] = {"logistic_regression": 0.12, "mlp": 0.4}
# Multiplies that spread, and the further share of appended rows with another class's label.
_MLP_CONFUSION_LOSS = 1.8
_MAX_CONFUSED_SHARE = 0.3


def estimate_random_label_loss(task: PreparedTask, mix: Mix, score: float) -> float:
    """A pilot from before an append of random labels has better boundaries than training finds."""
    share = float(mix.loss_shares @ [profile.appended_error_share for profile in mix.profiles])
    return -_RANDOM_LABEL_LOSSES[task.model.kind] * share**2 * score * (1 - score)


def estimate_confusion_loss(task: PreparedTask, mix: Mix, score: float) -> float:
    """An MLP's row model takes the errors of a teacher's confusion matrix for privacy noise."""
    if task.model.kind != "mlp":
        return 0.0
    shares = [x.teachers["mlp"].confused_share - x.appended_error_share for x in mix.profiles]
    share = min(float(mix.loss_shares @ np.maximum(shares, 0)), _MAX_CONFUSED_SHARE)
    return -_MLP_CONFUSION_LOSS * share * score * (1 - score)
