"""The sources of one estimate's error. Its variance is their sum, each with a fitted factor."""

import math
from typing import NamedTuple, Self

from lattice_exchange.models.metrics import Scorer
from lattice_exchange.valuation.estimation.classifiers import FINAL_STAGES, Stage
from lattice_exchange.valuation.estimation.covariates import Covariates
from lattice_exchange.valuation.estimation.row_model import RowMeans
from lattice_exchange.valuation.estimation.scores import ClassifierScores, compute_baseline_variance
from lattice_exchange.valuation.tasks.task import PreparedTask

# Even a perfect predicted score can be wrong.
_MIN_SPREAD = 0.01


class TaskNoise(NamedTuple):
    """What the task alone adds. See `compute_baseline_variance` and `estimate_design_effect`."""

    baseline_variance: float
    design_effect: float

    @classmethod
    def from_task(cls, task: PreparedTask, scorer: Scorer, stage: Stage) -> Self:
        """Screening ignores the design effect, which a buyer could raise to lower a price's cap."""
        return cls(
            compute_baseline_variance(scorer, task.baseline_probabilities),
            task.design_effect if stage in FINAL_STAGES.values() else 1.0,
        )


class ErrorSources(NamedTuple):
    """Squared magnitudes, for scores in [0, 1].

    Attributes:
        uncertain_rows: The variance of the outcomes that the row model predicts.
        sampling: The variance of the score over validation sets, which a rare class raises.
        baseline_seeds: The variance between two trainings of the baseline.
        boundary_rows: The share of the metric near a decision boundary, which a bias moves at once.
        correction: The change that the fitted constants make to the surrogate's score.
        gain: The change from the baseline.
        harm: That change if it is negative.
        conflict: How far the buyer's rows must outweigh the sellers' labels.
        teachers_gap: The difference between the surrogate's score and the teachers'.
        linear_gap: The same for the logistic surrogate of an MLP task.
        missed_signal: How far the free model exceeds the prediction.
        narrow_table: Disagreements that real training resolves in the columns that a table lacks.
        new_signal: How far the prediction exceeds the free model.
        unlisted_classes: The errors in the classes that may have rows that no sketch lists.
        absent_classes: See `ClassifierScores.presence_variance`.
        label_errors: The share of the score that fitting wrong labels could cost.
        unseen_signal: The signal in the dropped columns, for sellers whose pilots lack them.
        wide_overfitting: The noise that training fits in those columns, which no surrogate has.
        model: The score's spread `score * (1 - score)`. Each remaining field is that, weighted by
            the covariate of its name.
    """

    uncertain_rows: float
    sampling: float
    baseline_seeds: float
    boundary_rows: float
    correction: float
    gain: float
    harm: float
    conflict: float
    teachers_gap: float
    linear_gap: float
    missed_signal: float
    narrow_table: float
    new_signal: float
    unlisted_classes: float
    absent_classes: float
    label_errors: float
    unseen_signal: float
    wide_overfitting: float
    model: float
    privacy_noise: float
    unlisted_share: float
    capacity: float
    class_weighting: float
    unpiloted_share: float
    sketch_noise: float
    seller_count: float


def measure_error_sources(
    score: float,
    rows: RowMeans,
    scores: ClassifierScores,
    covariates: Covariates,
    noise: TaskNoise,
) -> ErrorSources:
    """Return the sources of error of the predicted `score`."""
    others, surrogate = scores.scores, scores.scores["surrogate"]
    # Every error of the prediction vanishes with the sellers' share of the rows.
    seller_share = 1 - covariates.buyer_row_share
    spread = (score * (1 - score) + _MIN_SPREAD) * math.sqrt(seller_share)
    squared_spread = spread**2
    teachers = others["teachers"]
    conflict = max(others["baseline"] - teachers, 0) * max(score - teachers, 0) * seller_share
    teachers_gap = (surrogate - teachers) ** 2 * seller_share
    missed_signal = max(others["free"] - score, 0) ** 2 * seller_share
    return ErrorSources(
        uncertain_rows=noise.design_effect * rows.variance / scores.effective_row_count,
        sampling=noise.design_effect * scores.sampling_variance,
        baseline_seeds=noise.design_effect * noise.baseline_variance,
        boundary_rows=rows.variance**2,
        correction=(score - surrogate) ** 2 * seller_share,
        gain=(score - others["baseline"]) ** 2,
        harm=max(others["baseline"] - score, 0) ** 2,
        conflict=conflict,
        teachers_gap=teachers_gap,
        linear_gap=(surrogate - others.get("linear", surrogate)) ** 2 * seller_share,
        missed_signal=missed_signal,
        narrow_table=covariates.table_narrowing * (conflict + teachers_gap + missed_signal),
        new_signal=max(score - others["free"], 0) ** 2 * seller_share,
        unlisted_classes=(scores.unlisted_share * (1 - score)) ** 2,
        absent_classes=scores.presence_variance,
        label_errors=(score * covariates.fitted_label_errors) ** 2,
        unseen_signal=covariates.unseen_column_share * covariates.dropped_signal**4 * seller_share,
        wide_overfitting=(covariates.dropped_column_share * covariates.capacity) ** 2 * spread,
        model=squared_spread,
        privacy_noise=squared_spread * scores.privacy_noise,
        unlisted_share=squared_spread * scores.unlisted_share,
        capacity=squared_spread * covariates.capacity,
        class_weighting=squared_spread * covariates.class_weighting**2,
        unpiloted_share=squared_spread * covariates.unpiloted_share**2,
        sketch_noise=squared_spread * math.exp(2 * covariates.log_sketch_noise),
        seller_count=squared_spread * covariates.log_seller_count**2,
    )
