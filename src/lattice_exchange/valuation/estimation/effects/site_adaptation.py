"""What training at full width learns about the buyer's site, and a projected surrogate cannot.

Sites differ most, relative to their spread, in the low-variance directions that a projection drops.
Training uses those to fit the buyer's rows separately, even among a million of the sellers'.
"""

from dataclasses import replace

import numpy as np

from lattice_exchange.models.compilation import (
    Indices,
    MutableMatrix,
    Scalar,
    Vector,
    compile_kernel,
)
from lattice_exchange.models.kernels import add_multiple, compute_inner_product, normalize_logits
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.protocol.specs import ModelKind
from lattice_exchange.valuation.estimation.classifiers import (
    FINAL_STAGES,
    Classifiers,
    blend_logits,
    bound_log_probabilities,
)
from lattice_exchange.valuation.estimation.scores import score_rows
from lattice_exchange.valuation.market.mix import Mix
from lattice_exchange.valuation.tasks.task import PreparedTask

# Hidden units separate sites better than the linear model that `Leverage` describes.
_SLOPE_FACTORS: dict[ModelKind, float] = {"logistic_regression": 1.0, "mlp": 3.0}
_SCALING_STEP_COUNT, _SCALING_EXPONENT = 8, 1.5
# Rounding must not decide between equal scores.
_MIN_SCORE_RISE = 1e-7


def adapt_classifiers(task: PreparedTask, mix: Mix, classifiers: Classifiers) -> Classifiers:
    """Move the models' slopes towards the baseline's, and their intercepts to the buyer's best.

    Each moves by the buyer's share of the loss's curvature, where a row counts as its leverage.
    """
    if not any(leverage := task.dropped_leverage):
        return classifiers
    models, scorer = classifiers.log_probabilities, task.scorer
    seller_leverage = float(mix.seller_masses.sum()) / mix.buyer_mass
    slope_share, intercept_share = (
        value / (value + seller_leverage)
        for value in (_SLOPE_FACTORS[task.model.kind] * leverage.slopes, leverage.intercepts)
    )

    def adapt_model(name: str) -> FloatArray:
        logits = blend_logits(models[name], models["baseline"], slope_share * (name != "free"))
        _add_intercepts(logits, scorer.labels, classifiers.counts.loss_weights, intercept_share)
        return bound_log_probabilities(logits)

    surrogate = adapt_model("surrogate")
    if classifiers.stage not in FINAL_STAGES.values():
        # A buyer can add leverage to its rows, which must not lower a price cap.
        before, after = (score_rows(scorer, x) for x in (models["surrogate"], surrogate))
        if (after - before) @ scorer.row_weights <= _MIN_SCORE_RISE:
            return classifiers
    adapted = {"surrogate": surrogate} | {name: adapt_model(name) for name in ("teachers", "free")}
    return replace(classifiers, log_probabilities=models | adapted)


@compile_kernel
def _add_intercepts(
    logits: MutableMatrix, labels: Indices, class_weights: Vector, share: Scalar
) -> None:
    """Add `share` of the offsets with the least weighted log loss, found by iterative scaling."""
    probabilities, (class_count, row_count) = np.empty_like(logits), logits.shape
    normalize_logits(logits, probabilities)
    row_weights, true_masses = np.empty(row_count, np.float32), np.ones(class_count, np.float32)
    for label, weight in enumerate(class_weights):
        start, stop = np.searchsorted(labels, label), np.searchsorted(labels, label + 1)
        row_weights[start:stop].fill(weight)
        true_masses[label] += weight * (stop - start)
    factors, scales = np.ones(class_count), np.empty(row_count, np.float32)
    for _ in range(_SCALING_STEP_COUNT):
        scales.fill(0)
        for label in range(class_count):
            add_multiple(factors[label], probabilities[label], scales)
        for row in range(row_count):
            scales[row] = row_weights[row] / scales[row]
        for label in range(class_count):
            mass = factors[label] * compute_inner_product(probabilities[label], scales)
            factors[label] *= (true_masses[label] / (mass + 1)) ** _SCALING_EXPONENT
    for label in range(class_count):
        offset = np.float32(share * np.log(factors[label]))
        for row in range(row_count):
            logits[label, row] += offset
