"""Ground truth from scikit-learn alone. It shares no code with the product or the calibration."""

import math
import warnings
from pathlib import Path

import numpy as np
from sklearn import metrics
from sklearn.linear_model import LogisticRegression
from sklearn.neural_network import MLPClassifier
from sklearn.preprocessing import StandardScaler

POSITIVE_LABEL = 1
SPECIFICITY = 0.9
L2_PENALTIES = {"logistic_regression": 1.0, "mlp": 5.0}
BATCH_SIZE = 256


def load_rows(path: Path):
    with np.load(path) as arrays:
        return arrays["features"], arrays["labels"]


def score_detection(is_positive, scores) -> dict[str, float]:
    """Return the three detection metrics, in percent."""
    false_rates, true_rates, _ = metrics.roc_curve(is_positive, scores, drop_intermediate=False)
    # ISIC 2024's definition: swap the classes, and undo scikit-learn's McClish standardization.
    standardized_area = metrics.roc_auc_score(~is_positive, -scores, max_fpr=0.2)
    return {
        "sensitivity": 100 * true_rates[false_rates <= 1 - SPECIFICITY + 1e-12].max(),
        "partial_auroc": 100 * (0.02 + 0.36 * (standardized_area - 0.5)) / 0.2,
        "average_precision": 100 * metrics.average_precision_score(is_positive, scores),
    }


def score_probabilities(probabilities, labels) -> dict[str, float]:
    """Return all six metrics, in percent. Column `i` of `probabilities` is the label `i`."""
    predictions = probabilities.argmax(axis=1)
    areas = [metrics.roc_auc_score(labels == x, probabilities[:, x]) for x in np.unique(labels)]
    return {
        "accuracy": 100 * metrics.accuracy_score(labels, predictions),
        "balanced_accuracy": 100 * metrics.balanced_accuracy_score(labels, predictions),
        "auroc": 100 * float(np.mean(areas)),
        **score_detection(labels == POSITIVE_LABEL, probabilities[:, POSITIVE_LABEL]),
    }


def train_mlp(features, labels, seed: int) -> MLPClassifier:
    """Train for at least 12 epochs and 1,500 steps, the last quarter at a tenth of the rate."""
    epoch_count = max(12, math.ceil(1500 / math.ceil(len(labels) / BATCH_SIZE)))
    model = MLPClassifier(
        (128,),
        alpha=L2_PENALTIES["mlp"] * BATCH_SIZE / len(labels),
        batch_size=BATCH_SIZE,
        learning_rate_init=3e-3,
        random_state=np.random.RandomState(seed),
    )
    classes = np.unique(labels)
    for epoch in range(epoch_count):
        if epoch == round(0.75 * epoch_count):
            model._optimizer.learning_rate_init = 3e-4
        model.partial_fit(features, labels, classes=classes)
    return model


def measure_scores(market: Path, buyer_id: str, model_kind: str, seller_ids) -> dict[str, float]:
    """Train on the rows of the buyer and of `seller_ids`, and score the validation rows."""
    buyer_directory = market / "buyers" / buyer_id
    paths = [buyer_directory / "train.npz", *(market / "sellers" / f"{x}.npz" for x in seller_ids)]
    feature_arrays, label_arrays = zip(*map(load_rows, paths), strict=True)
    scaler = StandardScaler().fit(feature_arrays[0])
    features, labels = scaler.transform(np.vstack(feature_arrays)), np.concatenate(label_arrays)
    with warnings.catch_warnings(action="ignore"):
        if model_kind == "mlp":
            models = [train_mlp(features, labels, seed) for seed in range(3)]
        else:
            model = LogisticRegression(C=1 / L2_PENALTIES[model_kind], max_iter=2000)
            models = [model.fit(features.astype(float), labels)]
    features, labels = load_rows(buyer_directory / "validation.npz")
    inputs = scaler.transform(features).astype(float)
    scores = [score_probabilities(model.predict_proba(inputs), labels) for model in models]
    return {name: float(np.mean([score[name] for score in scores])) for name in scores[0]}
