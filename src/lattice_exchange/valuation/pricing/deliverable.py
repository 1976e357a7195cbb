"""What a purchase delivers, as measured on the validation rows and as expected on new rows."""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from lattice_exchange.models.network import compute_softmax
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.estimation.session import TaskSession
from lattice_exchange.valuation.market.market import Market
from lattice_exchange.valuation.market.profile import SellerProfile
from lattice_exchange.valuation.tasks.task import PreparedTask

_NORMAL_QUANTILE = 1.645


@dataclass(frozen=True)
class Deliverable:
    """The model from some sellers' evidence.

    Attributes:
        gain: Over the baseline, on the validation rows.
        optimism: The expected part of `gain` that comes from fitting to those rows.
        probabilities: Shape (class_count, row_count).
    """

    gain: float
    optimism: float
    probabilities: FloatArray

    @property
    def expected_gain(self) -> float:
        """The gain to expect on new rows."""
        return self.gain - self.optimism


def measure_deliverable(
    session: TaskSession, market: Market, profiles: Sequence[SellerProfile]
) -> Deliverable:
    """Score the model that `profiles` deliver. Without any, that is the free alternative."""
    task = session.task
    if not profiles:
        return Deliverable(task.free_gain, 0.0, compute_softmax(task.free_model.logits))
    estimate = session.estimate_mix(market, profiles).estimate
    probabilities = np.eye(len(task.free_model.logits), dtype=np.float32)[:, estimate.choices]
    return Deliverable(estimate.evidence_gain, 0.0, probabilities)


def predict_delivered_interval(
    task: PreparedTask, deliverable: Deliverable, selection_bias: float
) -> tuple[float, float]:
    """Return the 90% interval of the model's gain on the population of the validation rows.

    The model and the baseline are scored on the same rows, so the error is that of a paired mean.
    """
    scorer, class_count = task.scorer, len(task.scorer.class_slices)
    baseline = np.mean([*map(scorer.score_rows, task.baseline_probabilities)], axis=0)
    differences = scorer.score_rows(deliverable.probabilities) - baseline
    deviations = (differences - differences @ scorer.row_weights) * scorer.row_weights
    standard_error = 100 * math.sqrt(deviations @ deviations)
    if scorer.metric not in ("accuracy", "balanced_accuracy"):
        # Under a ranking metric each row also moves the values of the other classes' rows.
        standard_error *= class_count / (class_count - 1)
    center = deliverable.expected_gain - selection_bias
    return center - _NORMAL_QUANTILE * standard_error, center + _NORMAL_QUANTILE * standard_error
