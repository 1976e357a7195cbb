"""What training at full width learns about the buyer's site, and a projected surrogate cannot.

Sites differ most, relative to their spread, in the low-variance directions that a projection drops.
Training uses those to fit the buyer's rows separately, even among a million of the sellers'.
"""

from dataclasses import replace

import numpy as np

from lattice_exchange.models.compilation import pack_floats
from lattice_exchange.models.kernels import compute_probabilities
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.protocol.specs import ModelKind
from lattice_exchange.valuation.estimation.classifiers import (
    FINAL_STAGES,
    Classifiers,
    blend_logits,
    bound_log_probabilities,
)
from lattice_exchange.valuation.market.mix import Mix
from lattice_exchange.valuation.tasks.task import PreparedTask

# Hidden units separate sites better than the linear model that `Leverage` describes.
_SLOPE_FACTORS: dict[ModelKind, float] = {"logistic_regression": 1.0, "mlp": 3.0}
_SCALING_STEP_COUNT, _SCALING_EXPONENT = 8, 1.5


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
        intercepts = _fit_intercepts(logits, scorer.labels, classifiers.counts.loss_weights)
        return bound_log_probabilities(logits + intercept_share * intercepts[:, None])

    surrogate = adapt_model("surrogate")
    if classifiers.stage not in FINAL_STAGES.values():
        # A buyer can add leverage to its rows, which must not lower a price cap.
        before, after = (scorer.compute_score(np.exp(x)) for x in (models["surrogate"], surrogate))
        if after <= before:
            return classifiers
    adapted = {"surrogate": surrogate} | {name: adapt_model(name) for name in ("teachers", "free")}
    return replace(classifiers, log_probabilities=models | adapted)


def _fit_intercepts(logits: FloatArray, labels: IntArray, class_weights: FloatArray) -> FloatArray:
    """Minimize the weighted log loss over an offset for each class, by iterative scaling."""
    probabilities = compute_probabilities(logits)[0].astype(float)
    row_weights, factors = class_weights[labels], np.ones(len(logits))
    true_masses = np.bincount(labels, row_weights, len(logits))
    for _ in range(_SCALING_STEP_COUNT):
        masses = factors * (probabilities @ (row_weights / (factors @ probabilities)))
        factors *= ((true_masses + 1) / (masses + 1)) ** _SCALING_EXPONENT
    return pack_floats(np.log(factors))
