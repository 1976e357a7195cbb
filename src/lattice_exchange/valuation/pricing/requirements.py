"""What a buyer requires of the delivered model, and the figures that it is compared with."""

import math
from dataclasses import dataclass
from typing import NamedTuple, Self

from lattice_exchange.protocol.api_quotes import Quote, QuoteRequest, add_gain
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.estimation.breakdown import Breakdown
from lattice_exchange.valuation.pricing.prices import round_baseline_score, round_deliverable_gain
from lattice_exchange.valuation.tasks.task import PreparedTask

# In points. It covers the floating-point error of a minimum such as `100 * 0.673`, also in float32.
_ROUNDING_TOLERANCE = 1e-4


class ReleasedFigures(NamedTuple):
    """A model's score and its gains by index, as a quote rounds them. Withheld gains are absent."""

    score: float
    class_gains: dict[int, float]
    group_gains: dict[int, float]


def compute_released_figures(
    task: PreparedTask,
    breakdown: Breakdown,
    gain: float,
    logits: FloatArray,
    distillation_loss: float = 0.0,
) -> ReleasedFigures:
    """Return what a quote states for a model with `gain` and the validation `logits`."""
    class_gains, group_gains = (
        {index: figure.gain for index, figure in figures.items() if figure.gain is not None}
        for figures in breakdown.describe_quoted_gains(logits, distillation_loss)
    )
    return ReleasedFigures(compute_released_score(task, gain), class_gains, group_gains)


def compute_released_score(task: PreparedTask, gain: float) -> float:
    """Return the delivered score that a quote states for a model with `gain`."""
    gain = round_deliverable_gain(task.baseline_score, gain)
    return add_gain(round_baseline_score(task.baseline_score), gain)


@dataclass(frozen=True)
class Requirements:
    """The fields of `QuoteRequest` with the same names."""

    target_score: float | None = None
    min_class_gain: float | None = None
    min_group_gain: float | None = None
    allow_unchecked: bool = False

    @classmethod
    def from_message(cls, message: QuoteRequest | Quote) -> Self:
        """Return the requirements that `message` states."""
        return cls(
            message.target_score,
            message.min_class_gain,
            message.min_group_gain,
            message.allow_unchecked,
        )

    @property
    def has_min_gains(self) -> bool:
        """Whether any class's or subgroup's gain is required."""
        return self.min_class_gain is not None or self.min_group_gain is not None

    def are_met_by(self, figures: ReleasedFigures) -> bool:
        """Return whether no value of `figures` is below its minimum."""
        return all(
            minimum is None or min(values, default=math.inf) >= minimum - _ROUNDING_TOLERANCE
            for minimum, values in (
                (self.target_score, [figures.score]),
                (self.min_class_gain, figures.class_gains.values()),
                (self.min_group_gain, figures.group_gains.values()),
            )
        )


NO_REQUIREMENTS = Requirements()
