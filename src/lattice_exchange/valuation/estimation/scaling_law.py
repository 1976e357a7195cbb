"""The saturating power law `score(size) = limit - deficit * (size / last_size) ** -exponent`."""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

# Three checkpoints cannot identify an exponent. This one is typical of classifiers, and the
# calibration rescales whatever the law projects.
EXPONENT = 0.4
# Twelve epochs over a table teach about as much as one pass over this many times its rows.
EPOCH_FACTOR = 4.0
# Other sellers' pilots move a mix's deficit by at most this many points, so none can poison it.
_MAX_JOINT_SHIFT = 0.5
_MIN_JOINT_WEIGHT = 0.05
_DISTANCE_BANDWIDTH = 0.2


@dataclass(frozen=True)
class JointCurve:
    """A joint pilot or a finished training job, scored on one task.

    Attributes:
        distance: Its sellers' mean Wasserstein distance to the validation set.
    """

    pilot_id: str
    deficit: float
    effective_size: float
    distance: float


@dataclass(frozen=True)
class ScalingLaw:
    """A fitted law. `deficit` is what remains to be gained at `effective_size`, in points."""

    deficit: float
    effective_size: float
    joint_pilot_ids: tuple[str, ...]

    def project_gain(self, row_count: float) -> float:
        """Return what training on `row_count` rows gains over the pilot's last checkpoint."""
        ratio = EPOCH_FACTOR * row_count / self.effective_size
        return float(self.deficit * (1 - ratio**-EXPONENT))


def fit_scaling_law(
    scores: Sequence[float],
    effective_size: float,
    distance: float,
    joint_curves: Sequence[JointCurve],
) -> ScalingLaw:
    """Fit the law to a mix's checkpoint `scores`, steadied by the joint pilots that resemble it.

    A joint pilot's weight falls with its difference from the mix in log distance and in log size.
    """
    size = max(effective_size, 1.0)
    own_deficit = fit_deficit(scores)
    shifts, weights, pilot_ids = [0.0], [1.0], []
    for curve in joint_curves:
        distance_gap = math.log((curve.distance + 0.1) / (distance + 0.1)) / _DISTANCE_BANDWIDTH
        size_ratio = curve.effective_size / size
        weight = math.exp(-(distance_gap**2 + math.log(size_ratio) ** 2) / 2)
        if weight >= _MIN_JOINT_WEIGHT:
            shifts.append(curve.deficit * size_ratio**EXPONENT - own_deficit)
            weights.append(weight)
            pilot_ids.append(curve.pilot_id)
    shift = np.clip(np.average(shifts, weights=weights), -_MAX_JOINT_SHIFT, _MAX_JOINT_SHIFT)
    return ScalingLaw(own_deficit + float(shift), size, tuple(pilot_ids))


def fit_deficit(scores: Sequence[float]) -> float:
    """Fit the law to the `scores` of checkpoints at doubling sizes, by least squares."""
    deficit_factors = 2.0 ** (EXPONENT * np.arange(len(scores))[::-1])
    centered = deficit_factors - deficit_factors.mean()
    return float(-(centered @ scores) / (centered @ centered))
