"""The least that a mix costs, whatever task the buyer submits.

A crafted task can show any gain for a seller, and refitting its delivered model to honest rows
recovers nearly all of the seller's value. So one part of the reserve ignores the task. The other
follows from the delivered model, which the task's penalty and a few crafted labels hardly change.
journal/reserve.md compares the alternatives.
"""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from lattice_exchange.protocol.arrays import BoolArray
from lattice_exchange.protocol.specs import Metric, ValidationDefect
from lattice_exchange.valuation.estimation.session import TaskSession
from lattice_exchange.valuation.estimation.task_fusion import Fusion
from lattice_exchange.valuation.market.profile import SellerProfile
from lattice_exchange.valuation.pricing.entitlement import Entitlement
from lattice_exchange.valuation.tasks.repeated_rows import find_repeated_rows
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


def get_repeated_rows(session: TaskSession) -> BoolArray:
    """Return the cached result of `find_repeated_rows`."""
    return session.cache.get_or_compute(
        ("repeated_rows",), lambda: find_repeated_rows(session.task)
    )


def find_validation_defect(session: TaskSession) -> ValidationDefect | None:
    """Return the first check that the task's validation set fails."""
    return (
        "few_rows" if has_few_rows(get_repeated_rows(session)) else session.task.validation_defect
    )


def compute_reserve_gain(
    session: TaskSession,
    profiles: Sequence[SellerProfile],
    deliverable: Fusion,
    entitlement: Entitlement,
    reserve_share: float,
) -> float:
    """Return the points that `profiles` cost at least, in one purchase or over several."""
    operator_gain, paid_gain = (
        min(gain, _MAX_OPERATOR_GAIN)
        for gain in (max(x.get_sold_operator_gain() for x in profiles), entitlement.operator_gain)
    )
    expected_margin = session.fusion.compute_expected_margin(deliverable, entitlement.deliverable)
    expected_margin -= entitlement.unpriced_gain - entitlement.deliverable.gain
    owned = [np.frombuffer(classes, np.uint8) for classes in entitlement.predictions.values()]
    for classes in owned:
        # `unpriced_gain` is in points of the task's metric, which understates a lead in accuracy.
        decisions = np.eye(len(deliverable.logits), dtype=np.float32)[:, classes]
        model = replace(deliverable, logits=np.ascontiguousarray(decisions), distillation_loss=0.0)
        owned_margin = session.fusion.compute_expected_margin(deliverable, model)
        expected_margin = min(expected_margin, owned_margin)
    gains = [
        reserve_share * max(operator_gain - paid_gain, 0.0),
        min(_MARGIN_SHARE_FACTOR * reserve_share, 1) * expected_margin,
    ]
    if reserve_share and find_validation_defect(session):
        before, after = (x.logits.argmax(axis=0) for x in (entitlement.deliverable, deliverable))
        changed_share = min(float(np.mean(x != after)) for x in (before, *owned))
        gains += [
            min(_DEFECT_SHARE_FACTOR * reserve_share, 1) * (operator_gain - paid_gain),
            _GAIN_PER_CHANGED_PERCENT * 100 * changed_share,
        ]
    return _METRIC_FACTORS.get(session.task.scorer.metric, 1.0) * max(gains)
