"""The sources of one estimate's error. Its variance is their sum, each with a fitted factor."""

import math
from typing import NamedTuple

from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.estimation.covariates import Covariates
from lattice_exchange.valuation.estimation.row_model import RowTerms
from lattice_exchange.valuation.estimation.scores import ClassifierScores

# Even a perfect predicted score can be wrong.
_MIN_SPREAD = 0.01


class ErrorSources(NamedTuple):
    """Squared magnitudes, for scores in [0, 1].

    Attributes:
        uncertain_rows: The variance of the outcomes that the row model predicts.
        sampling: The variance of the score over validation sets, which a rare class raises.
        boundary_rows: The share of the metric near a decision boundary, which a bias moves at once.
        correction: The change that the fitted constants make to the surrogate's score.
        gain: The change from the baseline.
        conflict: How far the buyer's rows must outweigh the sellers' labels.
        missed_signal: How far the free model exceeds the prediction.
        unlisted_classes: The share of the metric whose class may have rows that no sketch lists.
        label_errors: The share of the score that fitting wrong labels could cost.
        unseen_signal: The signal in the dropped columns, for sellers whose pilots lack them.
        wide_overfitting: The noise that training fits in those columns, which no surrogate has.
        model: The score's spread `score * (1 - score)`. Each remaining field is that, weighted by
            the covariate of its name.
    """

    uncertain_rows: float
    sampling: float
    boundary_rows: float
    correction: float
    gain: float
    conflict: float
    missed_signal: float
    unlisted_classes: float
    label_errors: float
    unseen_signal: float
    wide_overfitting: float
    model: float
    privacy_noise: float
    unlisted_share: float
    capacity: float
    class_weighting: float
    unpiloted_share: float
    unseen_column_share: float


def measure_error_sources(
    score: float,
    row_accuracies: FloatArray,
    row_weights: FloatArray,
    *,
    terms: RowTerms,
    scores: ClassifierScores,
    covariates: Covariates,
) -> ErrorSources:
    """Return the sources of error of the predicted `score`, under the metric's `row_weights`."""
    labels, classes, others = terms.candidates[0], terms.class_covariates, scores.scores
    row_variances = abs(row_accuracies * (1 - row_accuracies))
    # Every error vanishes with the sellers' share of the rows.
    seller_share = 1 - covariates.buyer_row_share
    spread = (score * (1 - score) + _MIN_SPREAD) * math.sqrt(seller_share)
    squared_spread = spread**2
    unlisted_shares = classes.unlisted_share[labels] * (1 - row_accuracies)
    return ErrorSources(
        uncertain_rows=float(row_weights**2 @ row_variances),
        sampling=scores.sampling_variance,
        boundary_rows=float(row_weights @ row_variances) ** 2,
        correction=(score - others["surrogate"]) ** 2 * seller_share,
        gain=(score - others["baseline"]) ** 2,
        conflict=max(others["baseline"] - others["teachers"], 0)
        * max(score - others["teachers"], 0)
        * seller_share,
        missed_signal=max(others["free"] - score, 0) ** 2 * seller_share,
        unlisted_classes=float(row_weights @ unlisted_shares) ** 2,
        label_errors=(score * covariates.fitted_label_errors) ** 2,
        unseen_signal=covariates.unseen_column_share * covariates.dropped_signal**4 * seller_share,
        wide_overfitting=(covariates.dropped_column_share * covariates.capacity) ** 2 * spread,
        model=squared_spread,
        privacy_noise=squared_spread * float(row_weights @ classes.privacy_noise[labels]),
        unlisted_share=squared_spread * float(row_weights @ classes.unlisted_share[labels]),
        capacity=squared_spread * covariates.capacity,
        class_weighting=squared_spread * covariates.class_weighting**2,
        unpiloted_share=squared_spread * covariates.unpiloted_share**2,
        unseen_column_share=squared_spread * covariates.unseen_column_share**2,
    )
