"""The rows that real training uses although no audit counts them.

A sketch omits a small class, and its tested counts are lower than the true ones by a margin. Such
rows get no weight in any surrogate. Their expected number follows from the tested counts and the
published rho alone, so nothing that a seller reports or chooses can raise it.
"""

import math
from dataclasses import replace
from typing import Annotated, NamedTuple, TypeAlias

import numpy as np

from lattice_exchange.models.compilation import (
    Doubles,
    Indices,
    Matrix,
    Vector,
    build_array_type,
    compile_helper,
    compile_kernel,
)
from lattice_exchange.models.kernels import (
    add_multiple,
    compute_exp,
    compute_log,
    normalize_logits,
)
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.estimation.class_counts import ClassCounts
from lattice_exchange.valuation.estimation.classifiers import Classifiers, add_class_offsets
from lattice_exchange.valuation.market.mix import Mix
from lattice_exchange.valuation.tasks.task import PreparedTask

# At the rho that is published for the smallest tables.
COUNT_MARGIN, MIN_LISTED_COUNT = 43, 75
# A seller lacks a class with this probability. Otherwise its share of the class is log-normal
# around the validation set's.
_ABSENCE_PROBABILITY, _LOG_SHARE_DEVIATION = 0.1, 0.7
_PRIOR_ROW_COUNT, _INITIAL_UNLISTED_COUNT = 3, 20.0
_ITERATION_COUNT = 4
_NEGLIGIBLE_SHARE = 0.01

_Fields: TypeAlias = Annotated[FloatArray, build_array_type(np.float64, 2, is_mutable=True)]


class UntestedRows(NamedTuple):
    """Arrays with an entry for each of the task's classes.

    Attributes:
        margin_counts: The expected rows of listed classes beyond the tested ones.
        unlisted_counts: The expected rows at the sellers that do not list the class.
        unlisted_probabilities: The probability that there is such a row.
    """

    margin_counts: FloatArray
    unlisted_counts: FloatArray
    unlisted_probabilities: FloatArray

    def compute_unlisted_shares(self, known_counts: FloatArray) -> FloatArray:
        """Return the unlisted rows' share of each class, or their probability if none is known."""
        return _compute_unlisted_shares(
            known_counts, self.unlisted_counts, self.unlisted_probabilities
        )


def estimate_untested_rows(task: PreparedTask, mix: Mix) -> UntestedRows:
    """Treat unlisted classes as censored counts, and estimate each seller's size by EM."""
    fields = np.zeros((len(UntestedRows._fields), task.class_count))
    for profile in mix.profiles:
        _add_untested_rows(
            profile.class_row_counts, task.validation_moments.counts, task.class_groups, fields
        )
    return UntestedRows(*fields)


def compute_expected_masses(counts: ClassCounts, untested: UntestedRows) -> FloatArray:
    """Return each class's relative weight in real training's loss, with the unlisted rows."""
    if len(set(counts.loss_weights.tolist())) > 1:
        return np.ones(len(counts.pooled))
    return np.asarray((counts.pooled + 1) * counts.loss_weights + untested.unlisted_counts)


def has_unlisted_classes(counts: ClassCounts, untested: UntestedRows) -> bool:
    """Return whether the unlisted rows are more than a negligible share of some class."""
    return bool(untested.compute_unlisted_shares(counts.pooled).max() >= _NEGLIGIBLE_SHARE)


def add_unlisted_classes(classifiers: Classifiers, untested: UntestedRows) -> Classifiers:
    """Let the free model stand for unlisted rows, since it too has a few rows of every class.

    A gain that the free model has is never priced.
    """
    counts, models = classifiers.counts, dict(classifiers.log_probabilities)
    if not has_unlisted_classes(counts, untested):
        return classifiers
    shares = untested.compute_unlisted_shares(counts.pooled)
    masses = (counts.pooled + 1) * counts.loss_weights
    offsets = np.log(compute_expected_masses(counts, untested) / masses, dtype=np.float32)
    models["free"] = add_class_offsets(models["free"], offsets)
    normalize_logits(models["free"], free := np.empty_like(models["free"]))
    for name in models.keys() - {"free", "baseline"}:
        models[name] = _blend_unlisted(models[name], free, shares)
    return replace(classifiers, log_probabilities=models)


@compile_helper
def _compute_normal_cdf(value: float) -> float:
    return math.erfc(-value / math.sqrt(2)) / 2


@compile_kernel
def _add_untested_rows(
    tested_counts: Doubles, validation_counts: Doubles, class_groups: Indices, fields: _Fields
) -> None:
    """Add one seller to the `fields` of `UntestedRows`."""
    share_scale = 1 / (validation_counts.sum() + _PRIOR_ROW_COUNT * len(class_groups))
    listed_count, unlisted_count, deviation = 0.0, 0.0, _LOG_SHARE_DEVIATION
    for label, group in enumerate(class_groups):
        if tested_counts[label]:
            fields[0, group] += COUNT_MARGIN
            listed_count += tested_counts[label] + COUNT_MARGIN
        else:
            unlisted_count += _INITIAL_UNLISTED_COUNT
    for iteration in range(_ITERATION_COUNT):
        row_count, unlisted_count = listed_count + unlisted_count, 0.0
        for label, group in enumerate(class_groups):
            if tested_counts[label]:
                continue
            mean = row_count * (validation_counts[label] + _PRIOR_ROW_COUNT) * share_scale
            limit = math.log(MIN_LISTED_COUNT / mean) / deviation + deviation / 2
            censored_share = _compute_normal_cdf(limit)
            factor = 1 / (censored_share + _ABSENCE_PROBABILITY / (1 - _ABSENCE_PROBABILITY))
            count = factor * mean * _compute_normal_cdf(limit - deviation)
            unlisted_count += count
            if iteration == _ITERATION_COUNT - 1:
                probability = -factor * censored_share * math.expm1(-mean)
                fields[1, group] += count
                fields[2, group] += probability * (1 - fields[2, group])


@compile_kernel
def _compute_unlisted_shares(
    known_counts: Doubles, unlisted_counts: Doubles, probabilities: Doubles
) -> FloatArray:
    shares = np.empty(len(known_counts), np.float32)
    for label, known_count in enumerate(known_counts):
        share = unlisted_counts[label] / (unlisted_counts[label] + max(known_count, 1.0))
        shares[label] = share if known_count else probabilities[label]
    return shares


@compile_kernel
def _blend_unlisted(log_probabilities: Matrix, free: Matrix, shares: Vector) -> FloatArray:
    blended, listed_totals = np.empty(free.shape, np.float32), np.zeros(free.shape[1], np.float32)
    for label, share in enumerate(shares):
        add_multiple(1 - share, free[label], listed_totals)
    for label, share in enumerate(shares):
        for row in range(len(listed_totals)):
            listed = listed_totals[row] * compute_exp(log_probabilities[label, row])
            blended[label, row] = compute_log(listed + share * free[label, row])
    return blended
