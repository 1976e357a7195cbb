"""The least that a mix costs, whatever task the buyer submits.

A crafted task can show any gain for a seller, and refitting its delivered model to honest rows
recovers nearly all of the seller's value. So one part of the reserve ignores the task. The other
follows from the delivered model, which the task's penalty and a few crafted labels hardly change.
journal/reserve.md compares the alternatives.
"""

from collections.abc import Sequence

import numpy as np

from lattice_exchange.protocol.specs import Metric, ValidationDefect
from lattice_exchange.valuation.estimation.breakdown import get_repeated_rows
from lattice_exchange.valuation.estimation.fusion.task_fusion import Fusion
from lattice_exchange.valuation.estimation.session import TaskSession
from lattice_exchange.valuation.market.profile import SellerProfile
from lattice_exchange.valuation.tasks.validation_checks import has_few_rows

# It bounds the surcharge of a buyer whose own model is much better than the reference set's.
_MAX_OPERATOR_GAIN = 5.0
# Multiply the tariff's `reserve_share`: for the margin that the delivered model implies, and for
# the operator's gain if the validation set fails a check.
_MARGIN_SHARE_FACTOR, _DEFECT_SHARE_FACTOR = 2.5, 2.5
# The typical points of gain for each percent of the rows on which a purchase changes the class.
_GAIN_PER_CHANGED_PERCENT = 0.25
# The typical gain of a metric for each point of accuracy, where it is less.
_METRIC_FACTORS: dict[Metric, float] = {"auroc": 0.25}


def find_validation_defect(session: TaskSession) -> ValidationDefect | None:
    """Return the first check that the task's validation set fails."""
    is_small = session.cache.get_or_compute(
        ("has_few_rows",), lambda: has_few_rows(get_repeated_rows(session)), is_retained=True
    )
    return "few_rows" if is_small else session.task.validation_defect


def compute_reserve_gain(
    session: TaskSession,
    profiles: Sequence[SellerProfile],
    deliverable: Fusion,
    free_fusion: Fusion,
    unpriced_gain: float,
    reserve_share: float,
) -> float:
    """Return the points that the list price of `profiles` has at least."""
    operator_gain = min(max(x.get_sold_operator_gain() for x in profiles), _MAX_OPERATOR_GAIN)
    expected_margin = session.fusion.compute_expected_margin(deliverable, free_fusion)
    expected_margin -= unpriced_gain - free_fusion.gain
    gains = [
        reserve_share * max(operator_gain, 0.0),
        min(_MARGIN_SHARE_FACTOR * reserve_share, 1) * expected_margin,
    ]
    if reserve_share and find_validation_defect(session):
        before, after = (x.logits.argmax(axis=0) for x in (free_fusion, deliverable))
        gains += [
            min(_DEFECT_SHARE_FACTOR * reserve_share, 1) * operator_gain,
            _GAIN_PER_CHANGED_PERCENT * 100 * float(np.mean(before != after)),
        ]
    return _METRIC_FACTORS.get(session.task.scorer.metric, 1.0) * max(gains)
