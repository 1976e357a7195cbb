"""Real training of the buyer's model without any seller. Its fits are independent of each other."""

from collections.abc import Callable, Hashable
from dataclasses import dataclass
from typing import Self

import numpy as np

from lattice_exchange.models.export import Layer
from lattice_exchange.models.logistic import train_logistic
from lattice_exchange.models.metrics import Scorer
from lattice_exchange.models.mlp import train_mlp
from lattice_exchange.models.network import (
    Architecture,
    compute_logits,
    compute_softmax,
    split_layers,
)
from lattice_exchange.protocol.api_quotes import FreeModelSpec
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.valuation.statistics.context import MarketContext
from lattice_exchange.valuation.tasks.class_groups import get_class_groups
from lattice_exchange.valuation.tasks.task_limits import find_oversized_feature, validate_task
from lattice_exchange.valuation.types import TaskData

Network = tuple[Architecture, FloatArray]
TrainedNetworks = dict[Hashable, Network]
"""A cache for the tasks that have the same training rows, class groups and model."""

# Beside a standardized feature this large, float32 rounding hides all the others.
_MAX_STANDARDIZED_MAGNITUDE = 1e6
_ABSENT_CLASS_LOGIT = -30.0


@dataclass(frozen=True)
class Scaler:
    """The equivalent of scikit-learn's `StandardScaler`. A constant feature is only centered."""

    center: FloatArray
    deviations: FloatArray

    @classmethod
    def from_features(cls, features: FloatArray) -> Self:
        """Measure the mean and the deviation of each column."""
        center = features.mean(axis=0, dtype=np.float64)
        deviations = features.std(axis=0, dtype=np.float64)
        deviations[deviations <= 1e-7 * np.abs(center)] = 1
        return cls(center, deviations)

    def standardize_features(self, features: FloatArray) -> FloatArray:
        """Return float32 standard scores, or raise `numerical_failure` if one is extreme."""
        standardized: FloatArray = (features - self.center) / self.deviations
        index = find_oversized_feature(standardized, _MAX_STANDARDIZED_MAGNITUDE)
        if index is not None:
            raise LatticeError(
                ErrorCode.NUMERICAL_FAILURE,
                f"feature {index + 1} has a deviation of {self.deviations[index]:.1e} in train, "
                "too small to standardize the validation and reference sets; make it constant",
            )
        return standardized.astype(np.float32)


@dataclass(frozen=True)
class FreeModel:
    """A model that the buyer can train without any seller.

    Attributes:
        layers: They take the encoder's original features, and have an output for every class.
        logits: Shape (class_count, row_count), on the validation rows sorted by label.
        class_counts: Its training rows. A class without any has a constant, very low logit.
    """

    spec: FreeModelSpec
    layers: tuple[Layer, ...]
    logits: FloatArray
    score: float
    class_counts: IntArray

    def compute_probabilities(self) -> FloatArray:
        """Return exactly 0 for a class without rows, since AUROC would rank tiny probabilities."""
        return compute_softmax(self.logits) * (self.class_counts > 0)[:, None]


@dataclass(frozen=True)
class FreeRows:
    """The standardized rows of a `FreeModel`. `targets` index the classes that occur in them."""

    features: FloatArray
    targets: IntArray
    class_counts: IntArray
    has_reference: bool
    scaler: Scaler
    validation_features: FloatArray
    scorer: Scorer
    networks: TrainedNetworks

    @classmethod
    def from_task(
        cls,
        context: MarketContext,
        task: TaskData,
        networks: TrainedNetworks | None = None,
        *,
        has_reference: bool,
    ) -> Self:
        """Select the buyer's rows, followed by the public reference set if `has_reference`.

        Raises:
            LatticeError: See `validate_task`. The error does not depend on `has_reference`.
        """
        task = validate_task(context, task).task
        scaler = Scaler.from_features(task.train_features)
        features, validation, reference = map(
            scaler.standardize_features,
            (task.train_features, task.validation_features, context.reference_features),
        )
        labels, class_groups = task.train_labels, get_class_groups(context, task)
        if has_reference:
            features = np.vstack([features, reference])
            labels = np.concatenate([labels, class_groups[context.reference_labels]])
        targets = np.unique(labels, return_inverse=True)[1]
        class_counts = np.bincount(labels, minlength=class_groups.max() + 1)
        scorer = Scorer.from_sorted_labels(
            task.validation_labels, task.metric, task.operating_point
        )
        networks = {} if networks is None else networks
        return cls(
            features, targets, class_counts, has_reference, scaler, validation, scorer, networks
        )

    def get_or_train(self, key: Hashable, train: Callable[[], Network]) -> Network:
        """Return the network that `key` names. `train` must not read the validation rows."""
        if (self.has_reference, key) not in self.networks:
            self.networks[self.has_reference, key] = train()
        return self.networks[self.has_reference, key]

    def compute_row_weights(self, class_weight_exponent: float) -> FloatArray:
        """Return weights with a mean of 1. See `FreeModelSpec`."""
        weights = np.bincount(self.targets)[self.targets] ** -float(class_weight_exponent)
        return np.asarray(weights / weights.mean(), dtype=np.float32)

    def build_model(
        self, spec: FreeModelSpec, architecture: Architecture, parameters: FloatArray
    ) -> FreeModel:
        """Score a network that was trained on these rows, and undo their standardization."""
        is_present = self.class_counts > 0

        def add_absent_classes(values: FloatArray, fill_value: float) -> FloatArray:
            padded = np.full((*values.shape[:-1], len(is_present)), fill_value, values.dtype)
            padded[..., is_present] = values
            return padded

        layers = split_layers(parameters, architecture)
        weights = (layers[0][0] / self.scaler.deviations[:, None]).astype(np.float32)
        layers[0] = weights, layers[0][1] - self.scaler.center @ weights
        weights, biases = layers[-1]
        layers[-1] = add_absent_classes(weights, 0), add_absent_classes(biases, _ABSENT_CLASS_LOGIT)
        logits = compute_logits(parameters, architecture, self.validation_features)
        logits = np.ascontiguousarray(add_absent_classes(logits.T, _ABSENT_CLASS_LOGIT).T)
        score = self.scorer.compute_score(compute_softmax(logits))
        return FreeModel(spec, tuple(layers), logits, score, self.class_counts)


def train_baseline(rows: FreeRows, model: ModelSpec, seed: int) -> FreeModel:
    """Train `model` as the buyer specified it."""
    exponent = float(model.class_weight == "balanced")
    spec = FreeModelSpec(model.kind, model.l2_penalty, exponent, rows.has_reference)
    row_weights = rows.compute_row_weights(exponent) if exponent else None
    network = rows.get_or_train(
        ("baseline", seed),
        lambda: train_network(
            model, rows.features, rows.targets, seed=seed, row_weights=row_weights
        ),
    )
    return rows.build_model(spec, *network)


def train_network(
    model: ModelSpec,
    features: FloatArray,
    targets: IntArray,
    *,
    seed: int = 0,
    row_weights: FloatArray | None = None,
) -> Network:
    """Train by the procedure that quotes predict. Every class up to the largest target occurs."""
    hidden_units = model.hidden_units if model.kind == "mlp" else 0
    architecture = Architecture(features.shape[1], hidden_units, int(targets.max()) + 1)
    if not hidden_units:
        weights = train_logistic(
            features,
            targets,
            architecture.class_count,
            l2_penalty=model.l2_penalty,
            row_weights=row_weights,
        )
        return architecture, weights.T.ravel()
    return architecture, train_mlp(
        architecture,
        features,
        targets,
        l2_penalty=model.l2_penalty,
        rng=np.random.default_rng(seed),
        row_weights=row_weights,
    )
