"""The gain of one mix on one task.

1. The evidence yields several classifiers: surrogates from the sketches, and the pilots.
2. Their consensus predicts, row by row, the class that the really trained model will choose. Its
   score is the anchor. For logistic regression the surrogate, adjusted by the pilots, is.
3. A scaling law, fitted to the pilots' checkpoints on this task, projects to the sketches' size.
4. A calibrated regression turns the projection, the Wasserstein distance and the classifiers'
   disagreement into a correction of the anchor and an interval.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from lattice_exchange.models.metrics import Scorer
from lattice_exchange.models.network import compute_log_softmax, compute_softmax
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.valuation.estimation.calibration import (
    Calibration,
    Stage,
    build_projection_terms,
)
from lattice_exchange.valuation.estimation.covariates import (
    compress_points,
    compute_buyer_influence,
    compute_noise_margin,
    describe_agreement,
    describe_class_balance,
    describe_regime,
    estimate_logit_noise,
    stack_opinions,
)
from lattice_exchange.valuation.estimation.experts import ExpertPanel
from lattice_exchange.valuation.estimation.mlp_surrogate import predict_with_surrogate
from lattice_exchange.valuation.estimation.predictors import (
    Predictions,
    Surrogate,
    compute_predictions,
)
from lattice_exchange.valuation.estimation.scaling_law import JointCurve, fit_scaling_law
from lattice_exchange.valuation.market.mix import Mix
from lattice_exchange.valuation.tasks.task import PreparedTask

_CURVE_SHARES = (0.125, 0.25, 0.5, 1.0)
_PUBLIC_MODEL_SHARE = 0.35
# The points that are typically lost when a teacher is distilled into the delivered MLP.
_DISTILLATION_LOSS = 0.6
# A student with fewer hidden units a class than this also loses part of the non-linear gain.
_SUFFICIENT_UNITS_PER_CLASS = 12
_LOST_SHARE_PER_HALVING = 0.09


@dataclass(frozen=True)
class Evidence:
    """What is known about one mix on one task, before calibration.

    Attributes:
        baseline: The buyer's own model's probabilities.
        network: Log probabilities of the MLP surrogate; None unless `stage` is "mlp".
        reference_score: The score of the buyer's model after adding the public reference set.
        distance: The sellers' mean Wasserstein distance to the validation set.
    """

    stage: Stage
    predictions: Predictions
    baseline: FloatArray
    network: FloatArray | None
    reference_score: float
    regime: dict[str, float]
    logit_noise: float
    row_count: float
    distance: float


@dataclass(frozen=True)
class Anchor:
    """The uncorrected prediction, and the covariates of its correction."""

    score: float
    row_values: FloatArray
    checkpoint_scores: list[float]
    covariates: dict[str, float]


@dataclass(frozen=True)
class Assessment:
    """The costly part of an estimate, which is small and does not depend on the joint pilots.

    Attributes:
        auroc_row_accuracies: `Estimate.row_accuracies`, if they differ from the row values.
    """

    stage: Stage
    anchor: Anchor
    effective_size: float
    distance: float
    row_count: float
    evidence_gain: float
    surrogate_gain: float
    choices: IntArray
    auroc_row_accuracies: FloatArray | None
    pilot_ids: tuple[str, ...]


@dataclass(frozen=True)
class Estimate:
    """Gains over the baseline, in points.

    Attributes:
        half_width: Of the 90% interval around `predicted_gain`.
        evidence_gain: The gain of the best classifier that these sellers' own evidence yields.
            No projection to size enters it.
        choices: The class that this classifier chooses on each validation row.
        row_values: Each validation row's expected value of the metric, in [0, 1].
        row_accuracies: The probability that each validation row is classified correctly.
    """

    predicted_gain: float
    half_width: float
    evidence_gain: float
    surrogate_gain: float
    choices: IntArray
    row_values: FloatArray
    row_accuracies: FloatArray
    pilot_ids: tuple[str, ...]
    learning_curve: tuple[tuple[int, float], ...]

    @property
    def confirmed_gain(self) -> float:
        """The part of the predicted gain that the evidence itself delivers."""
        return min(self.evidence_gain, self.predicted_gain)


def assess_evidence(task: PreparedTask, evidence: Evidence) -> Assessment:
    """Score the classifiers of `evidence` and their consensus."""
    scorer, baseline_score, predictions = task.scorer, task.baseline_score, evidence.predictions
    consensus = compute_consensus(evidence, Calibration.load_file())
    anchor = build_anchor(scorer, evidence, consensus, baseline_score)
    surrogate_gain = scorer.compute_score(np.exp(predictions.linear)) - baseline_score
    teachers = list_teachers(evidence, consensus, task.reference_probabilities)
    teacher_scores = [*map(scorer.compute_score, teachers)]
    teacher = teachers[np.argmax(teacher_scores)]
    evidence_gain = max(teacher_scores) - baseline_score
    if evidence.stage != "logistic":
        evidence_gain -= _estimate_distillation_loss(task, evidence_gain - surrogate_gain)
    row_accuracies = None
    if scorer.metric == "auroc":
        row_accuracies = scorer.find_correct_rows(consensus).astype(np.float16)
    return Assessment(
        stage=evidence.stage,
        anchor=anchor,
        effective_size=predictions.effective_size,
        distance=evidence.distance,
        row_count=evidence.row_count,
        evidence_gain=evidence_gain,
        surrogate_gain=surrogate_gain,
        choices=teacher.argmax(axis=0).astype(np.uint8),
        auroc_row_accuracies=row_accuracies,
        pilot_ids=tuple(pilot.pilot_id for pilot in predictions.pilots),
    )


def _estimate_distillation_loss(task: PreparedTask, non_linear_gain: float) -> float:
    sufficient_count = _SUFFICIENT_UNITS_PER_CLASS * len(task.train_moments.counts)
    halving_count = max(math.log2(sufficient_count / task.model.hidden_units), 0)
    return _DISTILLATION_LOSS + _LOST_SHARE_PER_HALVING * halving_count * max(non_linear_gain, 0)


def blend_public_model(probabilities: FloatArray, public: FloatArray) -> FloatArray:
    """Return the weighted mean of `probabilities` and the public model's."""
    return probabilities + _PUBLIC_MODEL_SHARE * (public - probabilities)


def list_teachers(
    evidence: Evidence, consensus: FloatArray, public: FloatArray
) -> list[FloatArray]:
    """Return the probabilities of the classifiers that a delivery can reproduce.

    The last averages the mixture with `public`, the buyer's model trained with the reference set.
    That cancels part of the privacy noise of a small seller.
    """
    if evidence.stage == "logistic":
        return [consensus, np.exp(evidence.predictions.linear)]
    mixture = np.exp(evidence.predictions.mixture)
    return [consensus, mixture, blend_public_model(mixture, public)]


def estimate_gain(
    task: PreparedTask, assessment: Assessment, joint_curves: Sequence[JointCurve]
) -> Estimate:
    """Predict the gain of training on the full data that `assessment` describes."""
    calibration, scorer, anchor = Calibration.load_file(), task.scorer, assessment.anchor
    law = fit_scaling_law(
        anchor.checkpoint_scores, assessment.effective_size, assessment.distance, joint_curves
    )
    projected_gain = law.project_gain(assessment.row_count)
    covariates = anchor.covariates | {"law_projection": compress_points(projected_gain)}
    regression = calibration.get_regression(assessment.stage, scorer.metric)
    values = np.fromiter(covariates.values(), float)
    correction, half_width = regression.predict(values)
    projection_model = calibration.get_projection_model(assessment.stage, scorer.metric)
    hidden_gain, hidden_width = projection_model.predict(
        build_projection_terms(
            task.projection_covariates, regression.standardize_covariates(values)
        )
    )
    correction, half_width = correction + float(hidden_gain), math.hypot(half_width, hidden_width)
    predicted_gain = min(max(anchor.score + correction, 0.0), 100.0) - task.baseline_score
    row_values = _spread_correction(anchor.row_values, scorer, correction)
    row_accuracies = assessment.auroc_row_accuracies
    sizes = [assessment.row_count * share for share in _CURVE_SHARES if assessment.pilot_ids]
    return Estimate(
        predicted_gain=predicted_gain,
        half_width=half_width,
        evidence_gain=assessment.evidence_gain,
        surrogate_gain=assessment.surrogate_gain,
        choices=assessment.choices,
        row_values=row_values,
        row_accuracies=row_values if row_accuracies is None else row_accuracies,
        pilot_ids=(*assessment.pilot_ids, *law.joint_pilot_ids),
        learning_curve=tuple(
            (int(size), predicted_gain - projected_gain + law.project_gain(size)) for size in sizes
        ),
    )


def _spread_correction(row_values: FloatArray, scorer: Scorer, correction: float) -> FloatArray:
    """Move each row towards 1, or towards 0, so that the score changes by `correction` points."""
    max_changes = 1 - row_values if correction > 0 else row_values
    share = np.clip(correction / 100 / max(float(max_changes @ scorer.row_weights), 1e-6), -1, 1)
    return np.asarray(row_values + share * max_changes, dtype=np.float16)


def gather_evidence(
    task: PreparedTask,
    panel: ExpertPanel,
    mix: Mix,
    surrogate: Surrogate,
    *,
    distance: float,
    is_final: bool,
) -> Evidence:
    """Evaluate the classifiers of `mix`. Only a final estimate trains the MLP surrogate."""
    predictions = compute_predictions(task, panel, mix, surrogate)
    stage: Stage = "logistic"
    network = None
    if task.model.kind == "mlp":
        stage = "mlp" if is_final else "mlp_screening"
    if stage == "mlp":
        network = compute_log_softmax(predict_with_surrogate(task, mix, panel.inputs))
    return Evidence(
        stage=stage,
        predictions=predictions,
        baseline=panel.buyer_probabilities,
        network=network,
        reference_score=task.baseline_score + task.reference_gain,
        regime=describe_regime(task, mix, predictions),
        logit_noise=estimate_logit_noise(task, mix),
        row_count=float(mix.row_counts.sum()),
        distance=distance,
    )


def compute_consensus(evidence: Evidence, calibration: Calibration) -> FloatArray:
    """Return the probability that the trained model chooses each class on each row."""
    if evidence.stage == "logistic":
        return compute_softmax(evidence.predictions.teacher)
    regime = np.fromiter(evidence.regime.values(), dtype=float)
    opinions = stack_opinions(evidence.predictions, evidence.baseline, evidence.network)
    weights = calibration.get_opinion_weights(evidence.stage, regime)
    return compute_softmax(np.tensordot(weights, opinions, axes=1))


def build_anchor(
    scorer: Scorer, evidence: Evidence, consensus: FloatArray, baseline_score: float
) -> Anchor:
    """Score every classifier and collect the covariates, in the order that `Calibration` expects.

    `law_projection` omits the joint pilots here. `estimate_gain` replaces it.
    """
    predictions = evidence.predictions
    row_values = scorer.score_rows(consensus)
    score = 100 * float(row_values @ scorer.row_weights)
    checkpoints = [np.exp(model) for model in predictions.checkpoints]
    checkpoint_scores = [*map(scorer.compute_score, checkpoints)]
    law = fit_scaling_law(checkpoint_scores, predictions.effective_size, evidence.distance, ())
    log_models = {"mixture": predictions.mixture, "linear": predictions.linear}
    if evidence.stage != "logistic":
        log_models |= {"quadratic": predictions.quadratic, "teacher": predictions.teacher}
    if evidence.network is not None:
        log_models["network"] = evidence.network
    models = {name: np.exp(model) for name, model in log_models.items()}
    scores = {name: scorer.compute_score(model) for name, model in models.items()}
    scores |= {"pilot": checkpoint_scores[-1], "baseline": baseline_score}
    scores["reference"] = evidence.reference_score
    models |= {"pilot": checkpoints[-1], "early": checkpoints[0], "baseline": evidence.baseline}
    deviations = (row_values - score / 100) * scorer.row_weights
    covariates = {
        "score": score,
        **{f"{name}_margin": compress_points(value - score) for name, value in scores.items()},
        "law_projection": compress_points(law.project_gain(evidence.row_count)),
        "distance": math.log(evidence.distance + 0.1),
        "sampling_error": math.log(100 * float(np.linalg.norm(deviations)) + 0.05),
        "has_pilots": float(bool(predictions.pilots)),
        "noise_margin": compute_noise_margin(scorer, predictions.teacher, evidence.logit_noise),
        "buyer_influence": float(compute_buyer_influence(predictions).mean()),
        **describe_agreement(scorer, consensus, models),
        **describe_class_balance(scorer, consensus, predictions.class_shares, evidence.row_count),
        **evidence.regime,
    }
    return Anchor(score, row_values, checkpoint_scores, covariates)
