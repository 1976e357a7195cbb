"""The rows of each class in a seller's whole table, of which its sketches may read only a part."""

from collections.abc import Callable
from functools import partial

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.protocol.gateway.seller_messages import StoredCounts
from lattice_exchange.valuation.market.profile import SellerProfile

# A class that no sketch has is taken to exist if its count exceeds this many deviations.
_MIN_DEVIATION_COUNT = 2
_MAX_IGNORED_SHARE = 0.1


def build_profile_with_counts(
    build_profile: Callable[..., SellerProfile], stored: StoredCounts | None
) -> SellerProfile:
    """Call `build_profile`, a bound `build_seller_profile`, and add its `stored_profile`."""
    return build_profile(count_stored_rows=partial(estimate_class_row_counts, stored=stored))


def estimate_class_row_counts(
    sketched_counts: FloatArray, stored: StoredCounts | None
) -> FloatArray | None:
    """Return the rows of each class, or None if `sketched_counts` describe the whole table.

    `stored` is untrusted, and is ignored unless it has the schema's number of classes.
    """
    if stored is None or not len(stored.counts) == len(stored.deviations) == len(sketched_counts):
        return None
    margins = _MIN_DEVIATION_COUNT * np.array(stored.deviations)
    counts: FloatArray = np.maximum(stored.counts, sketched_counts, dtype=np.float64)
    counts[(sketched_counts == 0) & (counts <= margins)] = 0
    excess = counts - (1 + _MAX_IGNORED_SHARE) * sketched_counts
    return counts if excess.sum() > 0 or (excess > margins).any() else None
