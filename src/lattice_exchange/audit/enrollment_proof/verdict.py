"""Makes the outcome of the duplicate test differentially private.

Whether a table passes depends on its records, and the exchange sees whether a proof arrives. So the
seller adds Gaussian noise to the statistic, and proves only if the sum is far enough below the
limit. That decision is charged to the budget. Once it is made, the proof fails with negligible
probability. docs/internals/audit-protocol.md has the derivation.
"""

import math

from lattice_exchange.audit import parameters
from lattice_exchange.audit.header import ManifestHeader
from lattice_exchange.privacy.accounting import ORDERS, Curve

# A standard normal exceeds this with probability 1.9e-8, which is part of `ENROLLMENT_DELTA`.
_TAIL_DEVIATION_COUNT = 5.5
# Replacing a row changes a sum of squared residues by at most RESIDUE_MODULUS**2 / 4. Over the
# projections, the mean squared change is at most this share of that bound's square.
_MEAN_SQUARED_CHANGE = 2 * 4**2 / 180


def compute_pass_probability(
    header: ManifestHeader, statistic: float, records_per_unit: int
) -> float:
    """Return the probability with which a seller proves a table that has this `statistic`.

    Args:
        statistic: The norm of the excesses before rounding, in steps.
        records_per_unit: The most records that one privacy unit can have.
    """
    deviation = header.compute_verdict_deviation()
    limit = parameters.compute_statistic_limit(len(header.class_ids), deviation)
    if statistic > limit:
        return 0.0
    # The most that one unit can move the statistic, in deviations. The tail bound must also hold
    # for the neighbors of a table that is above the limit.
    verdict_rho = parameters.VERDICT_RHO_SHARE * header.rho
    max_shift = records_per_unit * math.sqrt(2 * verdict_rho / _MEAN_SQUARED_CHANGE)
    distance = (limit - statistic) / deviation - _TAIL_DEVIATION_COUNT - max_shift
    return math.erfc(-distance / math.sqrt(2)) / 2


def compute_verdict_curve(unit_rho: float) -> Curve:
    """Return the cost of the decision and its projections, for a sketch that costs `unit_rho`.

    Given the projections, this is a Gaussian mechanism. Its squared sensitivity is a sum of
    `PROJECTION_COUNT` independent terms, each with a known mean and maximum, so Bernoulli variables
    bound its moment generating function.
    """
    count = parameters.PROJECTION_COUNT
    max_term_rho = parameters.VERDICT_RHO_SHARE * unit_rho / (count * _MEAN_SQUARED_CHANGE)
    return tuple(
        count
        * math.log1p(_MEAN_SQUARED_CHANGE * math.expm1(order * (order - 1) * max_term_rho))
        / (order - 1)
        for order in ORDERS
    )
