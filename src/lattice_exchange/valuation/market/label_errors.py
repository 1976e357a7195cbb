"""How often a seller's labels contradict its own pilots, from its unproven label counts."""

from typing import NamedTuple

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.pilots.coordinator import LabelCounts
from lattice_exchange.valuation.pilots.models import SellerPilots

CONFIDENT_ROW_SHARE = 0.3
# The rates of a table with few rows, whose counts are mostly noise, shrink towards these.
_PRIOR_ROW_COUNT, _PRIOR_RATE, _PRIOR_CONFIDENT_RATE = 50, 0.3, 0.1


class ErrorRates(NamedTuple):
    """Shares of rows whose label is not a model's prediction.

    Attributes:
        confident: Among the `CONFIDENT_ROW_SHARE` with the largest margins. A good model is
            rarely wrong there, so this is mostly the rate of random label errors.
    """

    overall: float
    confident: float

    def add_random_labels(self, row_share: float, class_shares: FloatArray) -> "ErrorRates":
        """Return the rates if `row_share` of the rows have a label drawn from `class_shares`."""
        chance_rate = 1 - float(class_shares @ class_shares)
        return ErrorRates(*(rate + row_share * max(chance_rate - rate, 0) for rate in self))


def estimate_error_rates(pilots: SellerPilots) -> ErrorRates | None:
    """Return the lowest rates of any of `pilots`, or None if none has label counts."""
    counts = (pilot.label_counts for pilot in pilots.get_models().values())
    rates = [read_histogram(histogram) for histogram in counts if histogram is not None]
    return ErrorRates(*np.min(rates, axis=0).tolist()) if rates else None


def read_histogram(histogram: LabelCounts) -> ErrorRates:
    """Return the rates of the pilot that `histogram` was counted for."""
    # Without the threshold, the positive noise of empty cells would count as errors.
    counts = np.maximum(histogram.decode_counts().astype(float) - histogram.noise_deviation / 2, 0)
    row_counts, error_counts = counts.sum(axis=1), counts[:, 1:].sum(axis=1)
    total_count = row_counts.sum()
    confident_count = CONFIDENT_ROW_SHARE * total_count
    counts_above = total_count - np.cumsum(row_counts)
    confident_shares = np.clip((confident_count - counts_above) / (row_counts + 1e-9), 0, 1)
    return ErrorRates(
        (error_counts.sum() + _PRIOR_ROW_COUNT * _PRIOR_RATE) / (total_count + _PRIOR_ROW_COUNT),
        (confident_shares @ error_counts + _PRIOR_ROW_COUNT * _PRIOR_CONFIDENT_RATE)
        / (confident_count + _PRIOR_ROW_COUNT),
    )
