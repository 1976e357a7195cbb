"""Trains the models that only a simulation supports: deeper MLPs and boosted trees.

scikit-learn is imported on first use, because most workers never need it.
"""

import warnings
from typing import Any

import msgspec
import numpy as np

from lattice_exchange.models import mlp
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.specs import BoostingSpec, ModelSpec

# Above this many rows, scikit-learn's early_stopping="auto" is on.
_AUTO_STOPPING_ROW_COUNT = 10_000
_STOPPING_ROW_SHARE = 0.1


def fit_estimator(
    model: ModelSpec,
    features: FloatArray,
    labels: IntArray,
    row_weights: FloatArray | None,
    rng: np.random.Generator,
    sample_share: float,
) -> Any:
    """Return a fitted classifier for a `model` that has no fast estimate.

    `sample_share` is `len(features)` over the number of rows that they represent. It scales the
    parameters that are relative to the summed loss or to the row count.
    """
    seed = int(rng.integers(2**32))
    l2_penalty = model.l2_penalty * sample_share
    if not model.boosting:
        sizes = model.hidden_layer_sizes or (model.hidden_units,)
        return _fit_mlp(sizes, l2_penalty, features, labels, row_weights, seed)
    boosting = _scale_boosting(model.boosting, len(labels), sample_share)
    return _fit_boosted_trees(boosting, l2_penalty, features, labels, row_weights, seed)


def _scale_boosting(boosting: BoostingSpec, row_count: int, sample_share: float) -> BoostingSpec:
    early_stopping = boosting.early_stopping
    if early_stopping == "auto":
        early_stopping = bool(row_count / sample_share > _AUTO_STOPPING_ROW_COUNT)
    leaf_row_count = max(1, round(boosting.min_samples_leaf * min(1.0, sample_share)))
    return msgspec.structs.replace(
        boosting, early_stopping=early_stopping, min_samples_leaf=leaf_row_count
    )


def _fit_boosted_trees(
    boosting: BoostingSpec,
    l2_penalty: float,
    features: FloatArray,
    labels: IntArray,
    row_weights: FloatArray | None,
    seed: int,
) -> Any:
    from sklearn.ensemble import HistGradientBoostingClassifier

    if boosting.early_stopping:  # It holds out a stratified sample, and needs 2 rows of each class.
        class_counts = np.bincount(labels)
        if _STOPPING_ROW_SHARE * len(labels) < len(class_counts):
            raise LatticeError(
                ErrorCode.INVALID_REQUEST,
                f"early_stopping needs {len(class_counts) / _STOPPING_ROW_SHARE:.0f} training rows "
                f"for {len(class_counts)} classes, got {len(labels)}",
            )
        if class_counts.min() == 1:
            indices = np.repeat(np.arange(len(labels)), 1 + (class_counts[labels] == 1))
            features, labels = features[indices], labels[indices]
            row_weights = None if row_weights is None else row_weights[indices]
    estimator = HistGradientBoostingClassifier(
        **msgspec.structs.asdict(boosting), l2_regularization=l2_penalty, random_state=seed
    )
    return estimator.fit(features, labels, sample_weight=row_weights)


def _fit_mlp(
    layer_sizes: tuple[int, ...],
    l2_penalty: float,
    features: FloatArray,
    labels: IntArray,
    row_weights: FloatArray | None,
    seed: int,
) -> Any:
    from sklearn.exceptions import ConvergenceWarning
    from sklearn.neural_network import MLPClassifier

    batch_size = min(mlp.BATCH_SIZE, len(labels))
    epoch_count = mlp.count_epochs(len(labels))
    estimator = MLPClassifier(
        layer_sizes,
        alpha=l2_penalty * batch_size / len(labels),  # scikit-learn applies it to each batch.
        batch_size=batch_size,
        n_iter_no_change=epoch_count + 1,
        warm_start=True,
        random_state=np.random.RandomState(seed),
    )
    epoch_counts = epoch_count - epoch_count // 4, epoch_count // 4
    with warnings.catch_warnings(action="ignore", category=ConvergenceWarning):
        for learning_rate, stage_epoch_count in zip(mlp.LEARNING_RATES, epoch_counts, strict=True):
            estimator.set_params(learning_rate_init=learning_rate, max_iter=stage_epoch_count)
            estimator.fit(features, labels, sample_weight=row_weights)
    return estimator
