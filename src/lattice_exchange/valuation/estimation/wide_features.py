"""The error of a ranking metric on thousands of features, where real training fits much noise."""

import math

import numpy as np

from lattice_exchange.protocol.specs import Metric
from lattice_exchange.valuation.estimation.correction import Correction
from lattice_exchange.valuation.estimation.covariates import Covariates
from lattice_exchange.valuation.estimation.scores import RANKING_METRICS

# The factor of the half-width between these feature counts. The error's sign differs between
# image sets, so no shift helps: see journal/bugs/intervals-miss-on-some-markets.md.
_LOG_FEATURE_COUNTS, _NOISE_WIDTHS = (math.log(512), math.log(2_048)), (0.0, 0.45)


def estimate_wide_overfitting(metric: Metric, covariates: Covariates, score: float) -> Correction:
    """Widen the interval of `score` by the deviation of the scaling law's noise in the logits."""
    if metric not in RANKING_METRICS:
        return Correction()
    factor = float(np.interp(covariates.log_feature_count, _LOG_FEATURE_COUNTS, _NOISE_WIDTHS))
    return Correction(0.0, factor * math.sqrt(covariates.logit_noise) * score * (1 - score))
