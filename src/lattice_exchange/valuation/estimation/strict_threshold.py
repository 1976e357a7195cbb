"""Widens sensitivity at a specificity so high that a few negative rows set the threshold.

The factors are fitted: see journal/bugs/strict-specificity-misses.md.
"""

import math
from dataclasses import replace

import numpy as np

from lattice_exchange.models.metrics import Scorer
from lattice_exchange.protocol.specs import OperatingPoint
from lattice_exchange.valuation.estimation.classifiers import FREE, SURROGATE, Classifiers
from lattice_exchange.valuation.estimation.correction import Correction

# Between these false positive rates, the calibrated interval becomes sufficient.
_LOG_FALSE_POSITIVE_RATES = math.log(0.003), math.log(0.03)
_MIN_RANK_CHANGE = 2
_RANGE_WIDTH, _OUTLIER_WIDTH = 0.6, 0.6


def estimate_threshold_noise(scorer: Scorer, classifiers: Classifiers) -> Correction:
    """Measure how sensitivity changes with a standard deviation more or fewer false positives."""
    if (point := scorer.operating_point) is None:
        return Correction()
    rate = 1 - point.specificity
    if not (strength := np.interp(math.log(rate), _LOG_FALSE_POSITIVE_RATES, (1, 0))):
        return Correction()
    negative_count = np.count_nonzero(scorer.labels != point.positive_class)
    change = (_MIN_RANK_CHANGE + math.sqrt(rate * negative_count)) / negative_count
    lenient, strict = (
        replace(scorer, operating_point=OperatingPoint(point.positive_class, 1 - x))
        for x in (min(rate + change, 0.5), max(rate - change, 1e-12))
    )
    models = [np.exp(classifiers.voters[voter]) for voter in (SURROGATE, FREE)]
    scores = np.array([[x.compute_score(y) for y in models] for x in (lenient, strict)]) / 100
    lenient_score, strict_score = scores.mean(axis=1).tolist()
    # Real training can rank one negative row far higher than any of these models does.
    outlier_spread = lenient_score * (1 - strict_score) / (1 + rate * negative_count)
    half_width = math.hypot(
        _RANGE_WIDTH * (lenient_score - strict_score), _OUTLIER_WIDTH * outlier_spread
    )
    return Correction(0.0, float(strength) * half_width)
