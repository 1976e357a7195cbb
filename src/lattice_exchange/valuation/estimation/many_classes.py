"""The error of an accuracy on many classes with few rows each."""

import math

import numpy as np

from lattice_exchange.protocol.specs import Metric
from lattice_exchange.valuation.estimation.covariates import Covariates
from lattice_exchange.valuation.estimation.scores import RANKING_METRICS

# The factor of the half-width between these class counts: see
# journal/bugs/many-small-classes-are-underestimated.md.
_LOG_CLASS_COUNTS, _NOISE_WIDTHS = (math.log(10), math.log(50)), (0.0, 0.6)
# The largest `Covariates.logit_noise` at which that was measured.
_MAX_LOGIT_NOISE = 1.25


def estimate_many_class_width(
    metric: Metric, class_count: int, covariates: Covariates, score: float
) -> float:
    """Return the half-width for the loss that the row model predicts from noise in the logits."""
    if metric in RANKING_METRICS:
        return 0.0
    factor = float(np.interp(math.log(class_count), _LOG_CLASS_COUNTS, _NOISE_WIDTHS))
    return factor * min(covariates.logit_noise, _MAX_LOGIT_NOISE) * score * (1 - score)
