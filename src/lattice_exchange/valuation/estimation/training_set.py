"""A small weighted training set whose loss approximates that of the pooled rows.

A seller's rows are drawn from its sketch and labelled by its teacher. For logistic regression,
labels from the seller's own optimum give exactly the loss of its real labels, so the Gaussians
only have to be right about how the sources trade off against each other.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.protocol.specs import ModelKind
from lattice_exchange.valuation.market.mix import Mix
from lattice_exchange.valuation.market.profile import SellerProfile
from lattice_exchange.valuation.statistics.gaussian import draw_fixed_rows, sample_systematically
from lattice_exchange.valuation.tasks.task import PreparedTask

_SELLER_ROW_COUNTS: dict[ModelKind, int] = {"logistic_regression": 4_096, "mlp": 6_144}
_MIN_ROWS_PER_CLASS = 96
_MAX_BUYER_ROW_COUNT = 16_384
# Small sellers and rare classes are oversampled, and weighted down.
_SELLER_SAMPLING_EXPONENT = 0.7
# An MLP also needs rows with the shape of real ones. This many in five are shifted validation rows.
_REAL_ROWS_IN_FIVE = 2


@dataclass(frozen=True)
class WeightedRows:
    """Model inputs, and the loss weight of each (class, row)."""

    inputs: FloatArray
    masses: FloatArray


@dataclass(frozen=True)
class SoftLabels:
    """The teachers' `probabilities` for the `row_counts` rows that were drawn for some sellers.

    Attributes:
        row_masses: The number of real rows that each row stands for.
    """

    probabilities: FloatArray
    row_masses: FloatArray
    row_counts: list[int]

    def compute_masses(self, mix: Mix, class_weights: FloatArray) -> FloatArray:
        """Return the loss weight of each (class, row), for a `mix` of those sellers."""
        row_masses = self.row_masses * np.repeat(mix.row_weights, self.row_counts)
        return np.asarray(
            self.probabilities * row_masses.astype(np.float32) * class_weights[:, None]
        )


@dataclass(frozen=True)
class ClassCounts:
    """The rows of each of the task's classes.

    Attributes:
        sellers: Shape (seller_count, class_count).
        loss_weights: The weight of one row under the task's `class_weight`.
    """

    sellers: FloatArray
    buyer: FloatArray
    pooled: FloatArray
    loss_weights: FloatArray


def count_classes(task: PreparedTask, mix: Mix) -> ClassCounts:
    """Count the rows of `mix` and of the buyer."""
    sellers = task.merge_classes(np.array([p.class_row_counts for p in mix.profiles]).T).T
    buyer = np.bincount(task.train.labels, minlength=task.class_count).astype(float)
    pooled, weights = sellers.sum(axis=0) + buyer, np.ones(task.class_count, np.float32)
    if task.model.class_weight == "balanced":
        weights[pooled > 0] = pooled[pooled > 0].mean() / pooled[pooled > 0]
    return ClassCounts(sellers, buyer, pooled, weights)


def select_buyer_rows(task: PreparedTask, mix: Mix, class_weights: FloatArray) -> WeightedRows:
    """Return the buyer's rows, or a stratified sample that has their total weight."""
    inputs, labels = task.train.inputs[:, :-1], task.train.labels
    if len(labels) > _MAX_BUYER_ROW_COUNT:
        ranks = np.linspace(0, len(labels) - 1, _MAX_BUYER_ROW_COUNT).astype(int)
        indices = np.argsort(labels, kind="stable")[ranks]
        inputs, labels = inputs[indices], labels[indices]
    weights = class_weights * np.float32(mix.buyer_mass / len(labels))
    return WeightedRows(inputs, np.diag(weights).take(labels, axis=1))


def draw_seller_rows(
    task: PreparedTask, mix: Mix, kind: ModelKind, class_weights: FloatArray
) -> WeightedRows:
    """Return rows that stand for the sellers of `mix` in a model of `kind`. They are fixed."""
    row_counts = allocate_seller_rows(task, mix, kind)
    inputs, labels = draw_pooled_rows(task, mix.profiles, row_counts, kind)
    return WeightedRows(inputs, labels.compute_masses(mix, class_weights))


def allocate_seller_rows(task: PreparedTask, mix: Mix, kind: ModelKind) -> list[int]:
    """Return the number of rows to draw for each seller of `mix`."""
    total_count = max(_SELLER_ROW_COUNTS[kind], _MIN_ROWS_PER_CLASS * len(task.class_groups))
    shares = mix.seller_masses**_SELLER_SAMPLING_EXPONENT
    return [math.ceil(count) for count in total_count * shares / shares.sum()]


def draw_pooled_rows(
    task: PreparedTask, profiles: Sequence[SellerProfile], row_counts: list[int], kind: ModelKind
) -> tuple[FloatArray, SoftLabels]:
    """Return the inputs and the labels of `row_counts` rows of `profiles`."""
    inputs, probabilities, masses, first_index = [], [], [], 0
    rng = np.random.default_rng(0)
    for profile, row_count in zip(profiles, row_counts, strict=True):
        roots = np.sqrt(profile.class_row_counts)
        labels = sample_systematically(roots, row_count)
        rows = draw_fixed_rows(profile.moments, labels, first_index)
        first_index += row_count
        if kind == "mlp":
            _insert_validation_rows(task, rows, labels, profile.moments.means, rng)
        inputs.append(rows)
        probabilities.append(task.merge_classes(profile.teachers[kind].predict(rows)))
        masses.append(roots[labels] * (profile.class_row_counts.sum() / roots[labels].sum()))
    return np.vstack(inputs), SoftLabels(np.hstack(probabilities), np.hstack(masses), row_counts)


def _insert_validation_rows(
    task: PreparedTask,
    rows: FloatArray,
    labels: IntArray,
    class_means: FloatArray,
    rng: np.random.Generator,
) -> None:
    """Replace some of `rows` by validation rows of the same class, moved to `class_means`."""
    moments, order = task.validation_moments, np.argsort(task.validation_classes, kind="stable")
    counts = moments.counts.astype(int)
    indices = np.flatnonzero((np.arange(len(rows)) % 5 < _REAL_ROWS_IN_FIVE) & (counts[labels] > 5))
    classes = labels[indices]
    ranks = np.cumsum(counts)[classes] - 1 - rng.integers(counts[classes])
    rows[indices] = (
        task.validation_inputs[order[ranks], :-1] + (class_means - moments.means)[classes]
    )
