"""The least that a mix costs, whatever validation set the buyer submits.

A buyer could lower its price with wrong labels, few rows or easy rows. A validation set that passes
the checks has a small reserve, which by default never exceeds the tariff. One that fails a check is
priced without its labels. journal/pricing.md compares the alternatives.
"""

from collections.abc import Sequence

import numpy as np

from lattice_exchange.protocol.arrays import BoolArray
from lattice_exchange.protocol.specs import ValidationDefect
from lattice_exchange.valuation.estimation.session import TaskSession
from lattice_exchange.valuation.estimation.task_fusion import Fusion
from lattice_exchange.valuation.market.profile import SellerProfile
from lattice_exchange.valuation.pricing.entitlement import Entitlement
from lattice_exchange.valuation.tasks.repeated_rows import find_repeated_rows
from lattice_exchange.valuation.tasks.validation_checks import has_few_rows

# The operator's task is cut from public data, so imitating that must not raise a reserve far.
_MAX_OPERATOR_GAIN = 4.0
# Multiplies the tariff's `reserve_share` if the validation set fails a check.
_DEFECT_SHARE_FACTOR = 5.0
# The typical points of gain for each percent of the rows on which a purchase changes the class.
_GAIN_PER_CHANGED_PERCENT = 0.25
_AUROC_FACTOR = 0.25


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
    """Return the points that `profiles` cost at least. More lines do not add to it."""
    sketch_gain = max(profile.operator_gain for profile in profiles)
    operator_gain = min(max(sketch_gain, 0.0), _MAX_OPERATOR_GAIN)
    if reserve_share == 0 or find_validation_defect(session) is None:
        return reserve_share * operator_gain
    before, after = (x.logits.argmax(axis=0) for x in (entitlement.deliverable, deliverable))
    label_free_gain = _GAIN_PER_CHANGED_PERCENT * 100 * float(np.mean(before != after))
    if session.task.scorer.metric == "auroc":
        label_free_gain *= _AUROC_FACTOR
    return max(min(_DEFECT_SHARE_FACTOR * reserve_share, 1) * operator_gain, label_free_gain)
