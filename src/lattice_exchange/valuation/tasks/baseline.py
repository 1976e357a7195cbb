"""Real training of the buyer's model without any seller. Its fits are independent of each other."""

from collections.abc import Callable, Hashable
from dataclasses import dataclass
from functools import cached_property

import numpy as np

from lattice_exchange.models.export import Layer
from lattice_exchange.models.kernels import apply_linear_model
from lattice_exchange.models.logistic import LogisticTrainer
from lattice_exchange.models.metrics import Scorer
from lattice_exchange.models.mlp import train_mlp
from lattice_exchange.models.mlp_kernels import PackedMlp
from lattice_exchange.models.network import (
    Architecture,
    compute_precise_softmax,
    split_layers,
)
from lattice_exchange.protocol.api_quotes import FreeModelSpec
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.valuation.tasks.scaler import Scaler
from lattice_exchange.valuation.tasks.standardized_task import StandardizedTask

Network = tuple[Architecture, FloatArray]
TrainedNetworks = dict[Hashable, Network]
"""A cache for the tasks that have the same training rows, class groups and model."""

_ABSENT_CLASS_LOGIT = -30.0
MIN_SAMPLED_WIDTH = 512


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
        return compute_precise_softmax(self.logits) * (self.class_counts > 0)[:, None]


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

    @cached_property
    def logistic_trainer(self) -> LogisticTrainer:
        """The trainer of all logistic fits on these rows."""
        return LogisticTrainer(self.features, self.targets, int(self.targets.max()) + 1)

    def build_architecture(self, hidden_units: int) -> Architecture:
        """Return the layer sizes of a network for these rows."""
        return Architecture(self.features.shape[1], hidden_units, int(self.targets.max()) + 1)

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
        logits = evaluate_network(architecture, parameters, self.validation_features)
        logits = np.ascontiguousarray(add_absent_classes(logits.T, _ABSENT_CLASS_LOGIT).T)
        score = self.scorer.score_logits(logits)
        return FreeModel(spec, tuple(layers), logits, score, self.class_counts)


def build_free_rows(task: StandardizedTask, networks: TrainedNetworks) -> dict[bool, FreeRows]:
    """Return the buyer's rows by `has_reference`."""
    labels, row_counts = task.labels, {False: len(task.train_inputs), True: len(task.labels)}
    return {
        has_reference: FreeRows(
            features=task.features[:row_count],
            targets=np.unique(labels[:row_count], return_inverse=True)[1],
            class_counts=np.bincount(labels[:row_count], minlength=task.class_groups.max() + 1),
            has_reference=has_reference,
            scaler=task.scaler,
            validation_features=task.validation_features,
            scorer=task.scorer,
            networks=networks,
        )
        for has_reference, row_count in row_counts.items()
    }


def train_baseline(rows: FreeRows, model: ModelSpec, seed: int) -> FreeModel:
    """Train `model` as the buyer specified it.

    Only this fit must converge. Any other model is a free alternative with a measured score.
    """
    exponent = float(model.class_weight == "balanced")
    spec = FreeModelSpec(model.kind, model.l2_penalty, exponent, rows.has_reference)
    row_weights = rows.compute_row_weights(exponent) if exponent else None
    architecture = rows.build_architecture(model.hidden_units if model.kind == "mlp" else 0)

    def train_network() -> Network:
        if not architecture.hidden_units:
            weights = rows.logistic_trainer.fit_weights(
                model.l2_penalty, row_weights, must_converge=True
            )
            return architecture, weights.T.ravel()
        return architecture, train_mlp(
            architecture,
            rows.features,
            rows.targets,
            l2_penalty=model.l2_penalty,
            rng=np.random.default_rng(seed),
            row_weights=row_weights,
            samples_rows=architecture.dimension >= MIN_SAMPLED_WIDTH,
        )

    return rows.build_model(spec, *rows.get_or_train(("baseline", seed), train_network))


def evaluate_network(
    architecture: Architecture, parameters: FloatArray, features: FloatArray
) -> FloatArray:
    """Return logits of shape (class_count, row_count), without transposing the wide `features`."""
    if architecture.hidden_units:
        return PackedMlp(parameters, architecture).compute_logits(features)
    ((weights, biases),) = split_layers(parameters, architecture)
    return np.asarray(apply_linear_model(weights, features) + biases[:, None])
