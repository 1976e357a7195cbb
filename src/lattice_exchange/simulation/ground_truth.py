"""The quantity that a quote predicts, measured by training on the full data with scikit-learn.

This module shares no model or metric code with the exchange, so that it checks both.
"""

import math
import warnings
from collections.abc import Sequence
from dataclasses import dataclass

import msgspec
import numpy as np
from sklearn.ensemble import HistGradientBoostingClassifier
from sklearn.exceptions import ConvergenceWarning
from sklearn.linear_model import LogisticRegression
from sklearn.metrics import average_precision_score, roc_auc_score, roc_curve
from sklearn.neural_network import MLPClassifier
from sklearn.preprocessing import StandardScaler
from sklearn.utils.class_weight import compute_class_weight

from lattice_exchange.protocol.arrays import BoolArray, FloatArray, IntArray
from lattice_exchange.protocol.specs import DETECTION_METRICS, Metric, ModelSpec, OperatingPoint

LabelledRows = tuple[FloatArray, IntArray]
"""Original features of shape (row_count, input_width), and class indices."""

MLP_SEEDS = (0, 1, 2)
_BATCH_SIZE = 256
_MIN_EPOCH_COUNT = 12
_MIN_STEP_COUNT = 1_500
_INITIAL_LEARNING_RATE = 3e-3
_FINAL_LEARNING_RATE = 3e-4
_MAX_LBFGS_ITERATIONS = 1_000


class Scores(msgspec.Struct, frozen=True):
    """Validation scores in percentage points, over the classes in the validation set.

    Attributes:
        accuracy: Share of correct predictions.
        balanced_accuracy: Mean of `class_recalls`.
        auroc: Mean one-against-rest area under the ROC curve.
        class_recalls: Recall by class index.
        sensitivity: Recall at the operating point, if one was given.
        partial_auroc: For its positive class, the share of the area above 80% sensitivity.
        average_precision: For its positive class.
    """

    accuracy: float
    balanced_accuracy: float
    auroc: float
    class_recalls: dict[int, float]
    sensitivity: float | None = None
    partial_auroc: float | None = None
    average_precision: float | None = None

    def get_score(self, metric: Metric) -> float:
        """Return the score named `metric`."""
        return float(getattr(self, metric))


@dataclass(frozen=True)
class TrueGain:
    """Scores without and with the sellers' rows."""

    baseline: Scores
    combined: Scores

    def get_gain(self, metric: Metric) -> float:
        """Return the gain in `metric`, in percentage points."""
        return self.combined.get_score(metric) - self.baseline.get_score(metric)


@dataclass(frozen=True)
class FittedModels:
    """The buyer's scaler, and one fitted estimator for each seed."""

    scaler: StandardScaler
    estimators: Sequence[LogisticRegression | MLPClassifier | HistGradientBoostingClassifier]

    @property
    def classes(self) -> IntArray:
        """The class indices of the training rows."""
        return np.asarray(self.estimators[0].classes_)

    def predict_probabilities(self, features: FloatArray) -> FloatArray:
        """Return shape (seed_count, row_count, len(classes)).

        The result is float64, because confident float32 probabilities tie at 1.
        """
        standardized = self.scaler.transform(features.astype(np.float64))
        return np.stack([fit.predict_proba(standardized) for fit in self.estimators])

    def score_rows(self, rows: LabelledRows, operating_point: OperatingPoint | None) -> Scores:
        """Return the mean of the estimators' scores on `rows`."""
        return _average_scores(
            [
                score_probabilities(probabilities, self.classes, rows[1], operating_point)
                for probabilities in self.predict_probabilities(rows[0])
            ]
        )


def measure_true_gain(
    train: LabelledRows,
    validation: LabelledRows,
    sellers: Sequence[LabelledRows],
    model: ModelSpec,
    *,
    seller_weights: Sequence[float] | None = None,
) -> TrueGain:
    """Train without and with `sellers`. See `measure_scores` for the arguments."""
    return TrueGain(
        baseline=measure_scores(train, validation, (), model),
        combined=measure_scores(train, validation, sellers, model, seller_weights=seller_weights),
    )


def measure_scores(
    train: LabelledRows,
    validation: LabelledRows,
    sellers: Sequence[LabelledRows],
    model: ModelSpec,
    *,
    seller_weights: Sequence[float] | None = None,
    seeds: Sequence[int] = MLP_SEEDS,
    operating_point: OperatingPoint | None = None,
) -> Scores:
    """Call `fit_models`, and return their mean scores on `validation`."""
    models = fit_models(train, sellers, model, seller_weights=seller_weights, seeds=seeds)
    return models.score_rows(validation, operating_point)


def fit_models(
    train: LabelledRows,
    sellers: Sequence[LabelledRows],
    model: ModelSpec,
    *,
    seller_weights: Sequence[float] | None = None,
    seeds: Sequence[int] = MLP_SEEDS,
) -> FittedModels:
    """Train `model` on the buyer's and the sellers' rows.

    Args:
        train: The buyer's rows, on which the scaler is fitted.
        sellers: Each seller's full table.
        model: The buyer's model.
        seller_weights: Each seller's share of the loss, as in a quote's lines; the buyer has the
            rest. Sample weights sum to the row count. By default all rows count equally.
        seeds: An MLP or boosted trees are fitted once for each seed.
    """
    scaler = StandardScaler().fit(train[0].astype(np.float32))
    sources = [train, *sellers]
    features = np.concatenate([source[0] for source in sources], dtype=np.float32)
    features = scaler.transform(features, copy=False)
    labels = np.concatenate([source[1] for source in sources])
    sample_weight = None
    if seller_weights is not None:
        row_counts = np.array([len(source[1]) for source in sources])
        shares = np.array([max(0.0, 1 - sum(seller_weights)), *seller_weights])
        row_weights = shares / shares.sum() * len(labels) / row_counts
        sample_weight = np.repeat(row_weights, row_counts).astype(np.float32)
    if model.class_weight is not None:
        classes, indices = np.unique(labels, return_inverse=True)
        class_weights = compute_class_weight(
            model.class_weight, classes=classes, y=labels, sample_weight=sample_weight
        ).astype(np.float32)
        sample_weight = class_weights[indices] * (1 if sample_weight is None else sample_weight)

    if model.kind == "logistic_regression":
        estimator = LogisticRegression(C=1 / model.l2_penalty, max_iter=_MAX_LBFGS_ITERATIONS)
        estimators = [estimator.fit(features, labels, sample_weight=sample_weight)]
    elif model.boosting:
        parameters = msgspec.structs.asdict(model.boosting)
        estimators = [
            HistGradientBoostingClassifier(
                **parameters, l2_regularization=model.l2_penalty, random_state=seed
            ).fit(features, labels, sample_weight=sample_weight)
            for seed in seeds
        ]
    else:
        estimators = [fit_mlp(features, labels, model, sample_weight, seed) for seed in seeds]
    return FittedModels(scaler, estimators)


def fit_mlp(
    features: FloatArray,
    labels: IntArray,
    model: ModelSpec,
    sample_weight: FloatArray | None,
    seed: int,
) -> MLPClassifier:
    """Fit with Adam for at least 12 epochs and 1,500 steps, the last quarter at a lower rate."""
    batch_size = min(_BATCH_SIZE, len(labels))
    steps_per_epoch = math.ceil(len(labels) / batch_size)
    epoch_count = max(_MIN_EPOCH_COUNT, math.ceil(_MIN_STEP_COUNT / steps_per_epoch))
    final_epoch_count = epoch_count // 4
    estimator = MLPClassifier(
        hidden_layer_sizes=model.hidden_layer_sizes or (model.hidden_units,),
        # scikit-learn divides `alpha` by the batch size, not by the number of rows.
        alpha=model.l2_penalty * batch_size / len(labels),
        batch_size=batch_size,
        learning_rate_init=_INITIAL_LEARNING_RATE,
        max_iter=epoch_count - final_epoch_count,
        n_iter_no_change=epoch_count + 1,
        warm_start=True,
        random_state=np.random.RandomState(seed),
    )
    with warnings.catch_warnings():
        warnings.simplefilter("ignore", ConvergenceWarning)  # The epoch count is fixed.
        estimator.fit(features, labels, sample_weight=sample_weight)
        estimator.set_params(learning_rate_init=_FINAL_LEARNING_RATE, max_iter=final_epoch_count)
        return estimator.fit(features, labels, sample_weight=sample_weight)


def score_probabilities(
    probabilities: FloatArray,
    classes: IntArray,
    labels: IntArray,
    operating_point: OperatingPoint | None = None,
) -> Scores:
    """Score `probabilities`, whose columns are `classes`. Other classes get probability 0."""
    predictions = classes[probabilities.argmax(axis=1)]
    recalls = {}
    areas = []
    detection_scores = {}
    for label in np.unique(labels):
        is_positive = labels == label
        recalls[int(label)] = 100 * float(np.mean(predictions[is_positive] == label))
        values = probabilities[:, classes == label].sum(axis=1)
        areas.append(roc_auc_score(is_positive, values))
        if operating_point is not None and label == operating_point.positive_class:
            detection_scores = _score_detection(is_positive, values, operating_point.specificity)
    return Scores(
        accuracy=100 * float(np.mean(predictions == labels)),
        balanced_accuracy=float(np.mean(list(recalls.values()))),
        auroc=100 * float(np.mean(areas)),
        class_recalls=recalls,
        **detection_scores,
    )


def _score_detection(
    is_positive: BoolArray, values: FloatArray, specificity: float
) -> dict[str, float]:
    false_rates, true_rates, _ = roc_curve(is_positive, values, drop_intermediate=False)
    # With the classes swapped, the area above 80% sensitivity is that under 20% false positives.
    # scikit-learn maps that area's range of 0.02 to 0.2 onto 0.5 to 1.
    standardized_area = roc_auc_score(~is_positive, -values, max_fpr=0.2)
    return {
        "sensitivity": 100 * float(true_rates[1 - false_rates >= specificity - 1e-12].max()),
        "partial_auroc": 100 * float(np.clip(0.1 + 1.8 * (standardized_area - 0.5), 0, 1)),
        "average_precision": 100 * float(average_precision_score(is_positive, values)),
    }


def _average_scores(scores: Sequence[Scores]) -> Scores:
    metrics = () if scores[0].sensitivity is None else DETECTION_METRICS
    return Scores(
        accuracy=float(np.mean([score.accuracy for score in scores])),
        balanced_accuracy=float(np.mean([score.balanced_accuracy for score in scores])),
        auroc=float(np.mean([score.auroc for score in scores])),
        class_recalls={
            label: float(np.mean([score.class_recalls[label] for score in scores]))
            for label in scores[0].class_recalls
        },
        **{x: float(np.mean([score.get_score(x) for score in scores])) for x in metrics},
    )
