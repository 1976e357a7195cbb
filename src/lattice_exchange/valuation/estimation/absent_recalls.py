"""The recalls of a logistic model if only the buyer has some classes. Only `class_gains` read them.

The sellers' outermost rows decide such a recall. A surrogate's few Gaussian rows have none, so this
fit draws about as many rows as the sellers have, with the norms of the validation rows.
See journal/bugs/absent-class-recall-is-overestimated.md.
"""

from collections.abc import Iterator
from dataclasses import replace

import numpy as np

from lattice_exchange.models.logistic import LogisticTrainer
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.valuation.estimation.class_counts import count_classes
from lattice_exchange.valuation.estimation.effects.rare_classes import measure_rarity
from lattice_exchange.valuation.estimation.effects.untested_rows import estimate_untested_rows
from lattice_exchange.valuation.estimation.estimator import Estimate
from lattice_exchange.valuation.market.mix import Mix
from lattice_exchange.valuation.result_cache import ResultCache
from lattice_exchange.valuation.statistics.sketch import clip_inputs
from lattice_exchange.valuation.tasks.task import PreparedTask

_MIN_ABSENCE = 0.5
# The second bounds a fit's rows times its weights. No fit is run with fewer rows than the third.
_MAX_ROW_COUNT, _MAX_PRODUCT_COUNT, _MIN_ROW_COUNT = 24_000, 2**25, 12_000
_MIN_VALIDATION_ROW_COUNT = 20


def include_absent_recalls(
    task: PreparedTask, mix: Mix, estimate: Estimate, cache: ResultCache
) -> Estimate:
    """Return `estimate` with the fit's `row_accuracies` for the classes that `mix` lacks."""
    weight_count = task.class_count * task.validation_inputs.shape[1]
    row_count = min(_MAX_ROW_COUNT, _MAX_PRODUCT_COUNT // weight_count) - len(task.train.labels)
    is_linear = task.model.kind == "logistic_regression"
    if not is_linear or task.validation_residuals.width or row_count < _MIN_ROW_COUNT:
        return estimate
    absence = measure_rarity(count_classes(task, mix), estimate_untested_rows(task, mix)).absence
    if absence.max() < _MIN_ABSENCE:
        return estimate
    accuracies = cache.get_or_compute(
        ("absent_recalls", mix.key), lambda: _fit_row_accuracies(task, mix, row_count)
    )
    is_absent = absence[task.scorer.labels] >= _MIN_ABSENCE
    accuracies = np.where(is_absent, accuracies, estimate.row_accuracies)
    return replace(estimate, row_accuracies=accuracies)


def _fit_row_accuracies(task: PreparedTask, mix: Mix, max_row_count: int) -> FloatArray:
    """Return 1 for each validation row that the fit classifies correctly, and otherwise 0."""
    train = task.train
    buyer = train.inputs[:, :-1], train.labels, np.full(len(train.labels), mix.buyer_row_weight)
    parts = zip(buyer, *_draw_seller_rows(task, mix, max_row_count), strict=True)
    inputs, labels, row_weights = map(np.concatenate, parts)
    row_weights *= count_classes(task, mix).loss_weights[labels]
    # In these coordinates the task's penalty is isotropic.
    eigenvalues, axes = np.linalg.eigh(train.penalty[:-1, :-1].astype(float))
    penalty = float(eigenvalues.mean())
    axes = (axes / np.sqrt(np.maximum(eigenvalues / penalty, 1e-6))).astype(np.float32)
    classes, targets = np.unique(labels, return_inverse=True)
    scale = len(labels) / float(row_weights.sum())
    trainer = LogisticTrainer(inputs @ axes, targets, len(classes))
    weights = trainer.fit_weights(scale * penalty, (scale * row_weights).astype(np.float32))
    logits = task.validation_inputs[:, :-1] @ (axes @ weights[:, :-1].T) + weights[:, -1]
    return np.asarray(classes[logits.argmax(axis=1)] == task.scorer.labels, np.float32)


def _draw_seller_rows(
    task: PreparedTask, mix: Mix, max_row_count: int
) -> Iterator[tuple[FloatArray, IntArray, FloatArray]]:
    """Yield the inputs, labels and loss weights of each listed class of each seller."""
    rng, share = np.random.default_rng(0), min(max_row_count / mix.class_row_counts.sum(), 1)
    shapes = [_measure_class_shape(task, label) for label in range(len(task.class_groups))]
    for profile, row_weight in zip(mix.profiles, mix.row_weights, strict=True):
        source = profile.synthetic_table.source
        for label, factor in zip(
            source.factor_labels, source.factors.restore_matrices(), strict=True
        ):
            count, (offset, scales) = profile.class_row_counts[label], shapes[label]
            row_count = int(np.ceil(share * count))
            deviations = rng.standard_normal((row_count, len(offset))) @ factor.T
            deviations *= rng.choice(scales, (row_count, 1))
            yield (
                (profile.moments.means[label] + offset + deviations).astype(np.float32),
                np.full(row_count, task.class_groups[label]),
                np.full(row_count, row_weight * count / row_count),
            )


def _measure_class_shape(task: PreparedTask, label: int) -> tuple[FloatArray, FloatArray]:
    """Compare the validation rows of a schema's class with the clipped ones that a sketch reads.

    Returns:
        The difference of their means, and each row's distance from the mean over the clipped rows'
        root mean square distance.
    """
    rows = task.validation_inputs[task.validation_classes == label, :-1]
    if len(rows) >= _MIN_VALIDATION_ROW_COUNT:
        clipped = clip_inputs(rows)
        if deviation := np.sqrt(clipped.var(axis=0).sum()):
            distances = np.linalg.norm(rows - rows.mean(axis=0), axis=1)
            return rows.mean(axis=0) - clipped.mean(axis=0), distances / deviation
    return np.zeros(rows.shape[1]), np.ones(1)
