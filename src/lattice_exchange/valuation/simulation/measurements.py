"""What predicts the error of a simulated score."""

import math
from typing import NamedTuple, get_args

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.protocol.specs import Metric
from lattice_exchange.valuation.estimation.error_model import ErrorInputs
from lattice_exchange.valuation.estimation.measurements import Measurements as FastMeasurements
from lattice_exchange.valuation.estimation.model_inputs import ScoreInputs
from lattice_exchange.valuation.estimation.overfitting_terms import build_overfitting_defects
from lattice_exchange.valuation.market.mix import Mix
from lattice_exchange.valuation.simulation.runs import TrainingRuns
from lattice_exchange.valuation.tasks.task import PreparedTask

# The factor of each label's odds that measures how many rows are near a decision boundary.
_ODDS_FACTOR = 1.5
# A class with this many rows at a seller has about as much privacy noise as signal.
_HALF_NOISE_ROW_COUNT = 300
# Even a perfect predicted score can be wrong.
_MIN_SPREAD = 0.01
# The terms that can be far larger than usual. The fast width has that estimate's own defects.
_DEFECT_NAMES = ("fast_gap", "fast_width", "erased", "saturated", "appended_error")


class Measurements(NamedTuple):
    """The uncorrected `score`, in [0, 1], with terms in its units and dimensionless covariates.

    Attributes:
        fast: Those of the final fast estimate of the same mix.
    """

    score: float
    differences: dict[str, float]
    magnitudes: dict[str, float]
    covariates: dict[str, float]
    fast: FastMeasurements

    def add_fast_estimate(self, fast_score: float, fast_width: float) -> "Measurements":
        """Add the score of the fast estimate, and the width of its interval."""
        difference = fast_score - self.score
        covariates = {
            "log_fast_width": math.log(fast_width + 0.01),
            "fast_distance": math.tanh(difference / (fast_width + 0.01)),
        }
        return Measurements(
            self.score,
            self.differences | {"fast_gap": difference},
            self.magnitudes | {"fast_width": fast_width / 2},
            self.covariates | covariates,
            self.fast,
        )

    def build_score_inputs(self) -> ScoreInputs:
        """Return the inputs of the model that corrects `score`."""
        return ScoreInputs(self.score, self.differences | self.magnitudes, self.covariates)

    def build_error_inputs(self, corrected_score: float) -> ErrorInputs:
        """Return the inputs of the model of the error of `corrected_score`."""
        correction = corrected_score - self.score
        differences = self.differences | {"correction": correction}
        terms = {name: abs(value) for name, value in differences.items()}
        spread = corrected_score * (1 - corrected_score) + _MIN_SPREAD
        stage = "mlp" if self.covariates["is_mlp"] else "logistic"
        inputs = ErrorInputs.from_terms(
            stage, spread, terms | self.magnitudes, self.covariates, _DEFECT_NAMES
        )
        overfitting = build_overfitting_defects(self.fast, corrected_score)
        return inputs._replace(defects={**inputs.defects, **overfitting})


def measure_runs(
    task: PreparedTask, mix: Mix, runs: TrainingRuns, fast: FastMeasurements
) -> Measurements:
    """Return the mean score of both labellings, without the inputs of `add_fast_estimate`."""
    scorer, checks = task.scorer, runs.checks

    def compute_score(probabilities: FloatArray) -> float:
        return scorer.compute_score(probabilities) / 100

    whole, relabelled, partial = map(compute_score, (runs.whole, runs.relabelled, runs.partial))
    score, baseline = (whole + relabelled) / 2, task.baseline_score / 100
    ensemble = (runs.whole + runs.relabelled + runs.partial) / 3
    factors = np.where(np.arange(len(ensemble))[:, None] == scorer.labels, _ODDS_FACTOR, 1)
    boundary = max(compute_score(ensemble * factors) - compute_score(ensemble / factors), 0) / 2
    changes = (scorer.score_rows(runs.whole) - scorer.score_rows(runs.partial)) * scorer.row_weights
    # The pilots measure accuracy. Other metrics change roughly in proportion to their errors.
    error_ratio = min((1.02 - score) / (1.02 - scorer.find_correct_rows(runs.whole).mean()), 2)
    shares, scale = _measure_evidence_shares(task, mix), 0.1 * math.sqrt(1.01 - score)
    shares |= {"no_mixture": 1 - checks.has_mixture, "no_histograms": 1 - checks.has_histograms}
    differences = {
        "relabelled_gap": (relabelled - whole) / 2,
        "ensemble_gap": compute_score(ensemble) - score,
        "partial_gap": (partial - whole) / 2,
        # The remaining gain, if the error falls with the square root of the row count.
        "projection": (whole - partial) * (1 - math.sqrt(runs.sample_share)),
        "baseline_gap": (baseline - score) / 3,
        "free_gap": (compute_score(task.free_logistic_model.compute_probabilities()) - score) / 3,
        "linear_deficit": error_ratio * checks.linear_deficit / 2,
        "mlp_deficit": error_ratio * (checks.mlp_deficit - checks.linear_deficit) / 2,
    }
    magnitudes = {name: scale * share for name, share in shares.items()} | {
        "error": scale / 4,
        "boundary": boundary,
        "instability": float(np.abs(changes).sum()) / 4,
        "sampling": float(np.linalg.norm(changes)) * 2,
        "resolution": float(np.linalg.norm(scorer.row_weights)) / 2,
        "label_errors": scale * checks.error_rate,
        "nonlinearity": error_ratio * max(checks.mlp_accuracy - checks.linear_accuracy, 0) / 2,
    }
    covariates = (
        shares
        | _describe_task(task, mix)
        | {
            "score": score,
            "label_errors": checks.error_rate,
            "sample_share": math.sqrt(runs.sample_share),
            "gain": math.tanh(10 * (score - baseline)),
            "relabelled": math.tanh(20 * (relabelled - whole)),
            "linear_deficit": math.tanh(15 * checks.linear_deficit),
            "mlp_deficit": math.tanh(15 * (checks.mlp_deficit - checks.linear_deficit)),
            "nonlinearity": math.tanh(15 * (checks.mlp_accuracy - checks.linear_accuracy)),
        }
    )
    return Measurements(score, differences, magnitudes, covariates, fast)


def _measure_evidence_shares(task: PreparedTask, mix: Mix) -> dict[str, float]:
    """Return the shares of the loss, or of the metric, for which some evidence is weak."""
    names = ("erased", "saturated", "linear_untrained", "mlp_untrained", "appended_error")
    values = {name: [getattr(x, f"{name}_share") for x in mix.profiles] for name in names}
    values["unpiloted"] = [x.pilots.mlp is None for x in mix.profiles]
    values["duplicate"] = [max(1 - x.row_count / x.moments.row_count, 0) for x in mix.profiles]
    weights = mix.seller_masses / mix.seller_masses.sum()
    counts = np.array([x.class_row_counts for x in mix.profiles])
    noisy_counts = task.merge_classes(np.sum(counts / (1 + counts / _HALF_NOISE_ROW_COUNT), axis=0))
    pooled_counts = task.merge_classes(counts.sum(axis=0)) + task.train_class_counts
    # A sketch omits a class of up to about 50 rows.
    hidden_counts = 25 * task.merge_classes(np.sum(counts == 0, axis=0, dtype=float))
    by_class = {
        "noisy_class": noisy_counts / (pooled_counts + 1),
        "unlisted_class": hidden_counts / (hidden_counts + pooled_counts + 1),
    }
    return {name: float(weights @ shares) for name, shares in values.items()} | {
        name: float(shares[task.scorer.labels] @ task.scorer.row_weights)
        for name, shares in by_class.items()
    }


def _describe_task(task: PreparedTask, mix: Mix) -> dict[str, float]:
    """Sizes saturate: real training handles them, so they need no extrapolation."""
    row_count = mix.seller_row_count + mix.buyer_row_count
    return {
        **{f"is_{metric}": float(task.scorer.metric == metric) for metric in get_args(Metric)},
        "is_detection": float(task.scorer.positive_class is not None),
        "is_mlp": float(task.model.kind == "mlp"),
        "is_balanced": float(task.model.class_weight is not None),
        "is_projected": float(task.validation_residuals.width > 0),
        "buyer_share": math.sqrt(1 - min(float(mix.loss_shares.sum()), 1)),
        "seller_count": 1 / len(mix.profiles),
        "class_count": 2 / task.class_count,
        "seller_size": 1 / (1 + 20_000 * len(mix.profiles) / mix.seller_row_count),
        "penalty": math.tanh(math.log(task.model.l2_penalty / row_count * 1e4) / 5),
    }
