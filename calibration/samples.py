"""What the fits read of one request."""

from dataclasses import dataclass, replace
from typing import Self

from calibration.requests import Request, RequestKey
from calibration.row_sample import RowSample
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.protocol.specs import Metric
from lattice_exchange.valuation.estimation.classifiers import Stage
from lattice_exchange.valuation.estimation.constants import StageConstants, load_constants
from lattice_exchange.valuation.estimation.covariates import Covariates
from lattice_exchange.valuation.estimation.error_measurements import (
    ErrorMeasurements,
    measure_estimate,
)
from lattice_exchange.valuation.estimation.point_estimate import estimate_point
from lattice_exchange.valuation.estimation.prediction import predict_score, select_row_means
from lattice_exchange.valuation.estimation.row_model import build_row_terms


@dataclass(frozen=True)
class Sample:
    """One mix on one task at one stage.

    Attributes:
        measurements: Those under the constants that shipped when the sample was built.
        true_scores: With and without the sellers, in [0, 1].
    """

    key: RequestKey
    stage: Stage
    covariates: Covariates
    rows: RowSample
    measurements: dict[Metric, ErrorMeasurements]
    true_scores: dict[Metric, tuple[float, float]]

    def get_target_score(self, metric: Metric) -> float:
        """Return the true score, less the `Corrections` that follow the row model."""
        return self.true_scores[metric][0] - self.measurements[metric].correction

    def compute_error(self, metric: Metric) -> float:
        """Return the true gain minus the predicted one, which is over the exchange's baseline."""
        (true_score, true_baseline), values = self.true_scores[metric], self.measurements[metric]
        return true_score - true_baseline - (values.score - values.task.baseline_score)

    def apply_constants(self, constants: StageConstants) -> Self:
        """Return the sample with the scores that `constants` predict, and the same corrections."""
        row_means, measurements = self.predict_row_means(constants), {}
        for metric, values in self.measurements.items():
            score = values.correction + predict_score(
                constants, metric, row_means, scores=values.scores, covariates=self.covariates
            )
            measurements[metric] = values._replace(
                score=min(max(score, 0), 1),
                row_variance=select_row_means(metric, row_means).variance,
            )
        return replace(self, measurements=measurements)

    def predict_row_means(self, constants: StageConstants) -> FloatArray:
        """Return the result of `average_rows` under `constants`."""
        standard_scores = constants.standardize_covariates(self.covariates)
        return self.rows.predict_row_means(constants.settings.compute_settings(standard_scores))


def build_sample(request: Request) -> Sample:
    """Measure `request`. Its corrections are those under the shipped constants."""
    stage, task = request.classifiers.stage, request.sessions["accuracy"].task
    constants = load_constants().stages[stage]
    points = {
        metric: estimate_point(x.task, request.mix, request.classifiers, constants, x.cache)
        for metric, x in request.sessions.items()
    }
    point = points["accuracy"]
    terms = build_row_terms(task, point.classifiers, point.description)
    return Sample(
        key=request.key,
        stage=stage,
        covariates=point.description.covariates,
        rows=RowSample.from_rows(terms, task.scorer.labels, request.true_accuracies),
        measurements={
            metric: measure_estimate(x.task, request.mix, points[metric], x.cache)
            for metric, x in request.sessions.items()
        },
        true_scores=request.true_scores,
    )
