"""The weighted sum of a task's free models, from which every fusion starts."""

from dataclasses import dataclass

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.pilots.fusion import FreeFit, fit_free_models
from lattice_exchange.valuation.result_cache import ResultCache
from lattice_exchange.valuation.tasks.task import PreparedTask

# The validation rows' class counts get this many pseudocounts for each class and each unit of
# design effect above 1, up to this share of the rows (journal/pilot-budget.md).
_CLASS_PSEUDOCOUNT, _MAX_PSEUDOCOUNT_SHARE = 5, 0.5


@dataclass(frozen=True)
class FreeEnsemble:
    """The stack of the free models on the validation rows.

    Attributes:
        logits: Shape (class_count, row_count), for classes of equal frequency.
        decision_offsets: Shape (class_count, 1). The log priors that are best for the metric.
        decisions: The sum of those two.
        row_deviation: The standard error of `gain`, times the root of the row count.
    """

    fit: FreeFit
    logits: FloatArray
    decision_offsets: FloatArray
    decisions: FloatArray
    gain: float
    row_deviation: float


def get_free_ensemble(
    task: PreparedTask, cache: ResultCache, *, is_case_control: bool = True
) -> FreeEnsemble:
    """Return the cached result of `fit_free_ensemble`."""
    return cache.get_or_compute(
        (task.model.kind, "ensemble"),
        lambda: fit_free_ensemble(task, is_case_control=is_case_control),
        is_retained=True,
    )


def fit_free_ensemble(task: PreparedTask, *, is_case_control: bool = True) -> FreeEnsemble:
    """Stack `task.free_models` on the validation rows."""
    models, scorer = task.free_models, task.scorer
    counts = np.stack([model.class_counts for model in models])
    exponents = np.array([[model.spec.class_weight_exponent] for model in models])
    masses = counts * (counts.mean(axis=1, keepdims=True) / np.maximum(counts, 1)) ** exponents
    model_logits = [model.logits for model in models]
    fit = fit_free_models(
        model_logits, masses, counts.max(axis=0), scorer.labels, is_case_control=is_case_control
    )
    logits, offsets = fit.combine_models(model_logits), fit.log_priors
    if scorer.metric == "balanced_accuracy":
        offsets = np.minimum(offsets, 0)  # Only a class that the buyer lacks has a negative entry.
    elif scorer.metric == "accuracy":
        offsets = _shrink_log_priors(offsets, counts.max(axis=0), task.design_effect)
    decisions, weights = logits + offsets, scorer.row_weights
    values = scorer.score_rows(scorer.compute_likelihoods(decisions))
    standard_error = 100 * np.linalg.norm((values - values @ weights) * weights)
    row_deviation = float(standard_error * np.sqrt(len(values)))
    return FreeEnsemble(
        fit, logits, offsets, decisions, compute_gain(task, decisions), row_deviation
    )


def _shrink_log_priors(
    log_counts: FloatArray, free_counts: FloatArray, design_effect: float
) -> FloatArray:
    """Move the validation rows' class shares towards those of the free models' training rows.

    If patients have many rows each, a few of them decide the share of a class.
    """
    counts = np.exp(log_counts)
    pseudocount = min(
        _CLASS_PSEUDOCOUNT * len(counts) * (design_effect - 1),
        _MAX_PSEUDOCOUNT_SHARE * float(counts.sum()),
    )
    pseudocounts = pseudocount * free_counts[:, None] / free_counts.sum()
    return np.asarray(log_counts + np.log1p(pseudocounts / counts), np.float32)


def compute_gain(task: PreparedTask, logits: FloatArray) -> float:
    """Return the gain of a model with these `logits` on the validation rows."""
    return task.scorer.score_logits(logits) - task.baseline_score
