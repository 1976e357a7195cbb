"""What the fits read of one request."""

from typing import NamedTuple

from calibration.requests import Request, RequestKey
from lattice_exchange.valuation.estimation.measurements import Measurements, measure_mix


class Sample(NamedTuple):
    """One mix on one task, for one stage and metric.

    Attributes:
        true_score: The exchange's baseline plus the true gain. Its unit is that of a share.
    """

    key: RequestKey
    measurements: Measurements
    true_score: float


def list_samples(request: Request) -> list[Sample]:
    """Measure `request` under each of its metrics. No fitted constant affects the result."""
    samples = []
    for metric, session in request.sessions.items():
        measurements, _ = measure_mix(session.task, request.mix, request.classifiers, session.cache)
        true_score, true_baseline = request.true_scores[metric]
        true_score += measurements.task.baseline_score - true_baseline
        samples.append(Sample(request.key, measurements, true_score))
    return samples
