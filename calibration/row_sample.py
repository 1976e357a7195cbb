"""A few hundred weighted validation rows that stand for all of a task's rows in the fit."""

from typing import NamedTuple, Self

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.valuation.estimation.row_model import (
    SETTING_NAMES,
    RowTerms,
    average_rows,
    predict_row_accuracies,
)
from lattice_exchange.valuation.estimation.votes import COMPETITOR_COUNT
from lattice_exchange.valuation.statistics.gaussian import sample_systematically

_ROW_COUNT = 384
_TYPICAL_SETTINGS = {
    "teachers_weight": 0.2,
    "free_weight": 0.1,
    "label_bonus": 0.06,
    "log_sharpness": 1.7,
    "memorization_log_odds": -3.5,
    "random_error_log_odds": -5.0,
}
# Rows that are uncertain at this low sharpness are those that the settings can change.
_SAMPLING_LOG_SHARPNESS, _MIN_SAMPLING_VARIANCE = 0.6, 0.01
_BALANCED_IMPORTANCE = 0.55
_ABSENT_COMPETITOR_MARGIN = 100.0


def get_typical_settings(**changes: float) -> FloatArray:
    """Return settings of the row model that are roughly right for every mix."""
    values = _TYPICAL_SETTINGS | changes
    return np.array([values.get(name, 0.0) for name in SETTING_NAMES], np.float32)


class RowSample(NamedTuple):
    """An importance sample of the rows. All samples have one shape.

    Attributes:
        terms: Its `margin_terms` are in half precision.
        true_accuracies: The share of the seeds of real training that classify each row correctly.
        offsets: A control variate: what `average_rows` loses by the sampling, at typical settings.
    """

    terms: RowTerms
    true_accuracies: FloatArray
    offsets: FloatArray

    @classmethod
    def from_rows(cls, terms: RowTerms, labels: IntArray, true_accuracies: FloatArray) -> Self:
        """Sample systematically, in the order of the label and the typical prediction."""
        typical = predict_row_accuracies(terms, get_typical_settings())
        blurred = predict_row_accuracies(
            terms, get_typical_settings(log_sharpness=_SAMPLING_LOG_SHARPNESS)
        )
        plain, balanced = terms.metric_weights
        importances = np.hypot(plain, _BALANCED_IMPORTANCE * balanced)
        importances *= blurred * (1 - blurred) + _MIN_SAMPLING_VARIANCE
        order = np.lexsort((typical, labels))
        rows = order[sample_systematically(importances[order], _ROW_COUNT)]
        sampled = RowTerms(*(array.take(rows, axis=-1) for array in terms))
        sampled.metric_weights[:] *= importances.sum() / _ROW_COUNT / importances[rows]
        padding = (0, COMPETITOR_COUNT - len(terms.surrogate_margins)), (0, 0)
        padded = sampled._replace(
            surrogate_margins=np.pad(
                sampled.surrogate_margins, padding, constant_values=_ABSENT_COMPETITOR_MARGIN
            ),
            margin_terms=np.pad(sampled.margin_terms, ((0, 0), *padding)).astype(np.float16),
        )
        offsets = average_rows(terms, typical) - average_rows(sampled, typical[rows])
        return cls(padded, true_accuracies[rows].astype(np.float32), offsets)

    def predict_row_means(self, settings: FloatArray) -> FloatArray:
        """Estimate the result of `average_rows` for all rows."""
        accuracies = predict_row_accuracies(self.terms, settings)
        return np.clip(average_rows(self.terms, accuracies) + self.offsets, 0, 1)
