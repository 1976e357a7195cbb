"""Real training of the buyer's model without any seller, and the rows that all free fits read."""

from collections.abc import Callable, Hashable
from dataclasses import dataclass
from functools import cached_property

import numpy as np

from lattice_exchange.models.evaluation import evaluate_network
from lattice_exchange.models.export import Layer
from lattice_exchange.models.logistic import LogisticTrainer
from lattice_exchange.models.metrics import Scorer
from lattice_exchange.models.mlp import train_mlp
from lattice_exchange.models.network import (
    Architecture,
    compute_precise_softmax,
    split_layers,
)
from lattice_exchange.models.principal_axes import PrincipalAxes
from lattice_exchange.protocol.api_quotes import FreeModelSpec
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.valuation.tasks.row_sample import RowSample, draw_informative_rows
from lattice_exchange.valuation.tasks.scaler import Scaler
from lattice_exchange.valuation.tasks.standardized_task import StandardizedTask

Network = tuple[Architecture, FloatArray]
TrainedNetworks = dict[Hashable, Network]
"""A cache for the tasks that have the same training rows and class groups, with any model."""

_ABSENT_CLASS_LOGIT = -30.0
MIN_SAMPLED_WIDTH = 512
_MIN_LARGE_VALUE_COUNT = 2**20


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
    """The standardized rows of a `FreeModel`. `targets` index the classes that occur in them.

    Attributes:
        pooled_rows: The same rows followed by the reference set, or None if they include it.
    """

    features: FloatArray
    targets: IntArray
    class_counts: IntArray
    pooled_rows: "FreeRows | None"
    scaler: Scaler
    validation_features: FloatArray
    scorer: Scorer
    networks: TrainedNetworks

    @property
    def has_reference(self) -> bool:
        """Whether the rows include the reference set."""
        return self.pooled_rows is None

    @property
    def is_large(self) -> bool:
        """Whether the rows have so many values that their searches are shortened."""
        return self.features.size >= _MIN_LARGE_VALUE_COUNT

    @property
    def similar_rows(self) -> "FreeRows | None":
        """`pooled_rows`, if these rows are large and most of those. They then share their work."""
        pooled = self.pooled_rows
        is_similar = pooled and self.is_large and 2 * len(self.targets) >= len(pooled.targets)
        return pooled if is_similar else None

    @cached_property
    def axes(self) -> PrincipalAxes:
        """The preconditioner of the searches' logistic fits."""
        similar = self.similar_rows
        return similar.axes if similar else PrincipalAxes.estimate_roughly(self.features)

    @cached_property
    def sample(self) -> RowSample:
        """The rows that the searches train on."""
        if similar := self.similar_rows:
            return similar.sample.select_prefix(self.targets)
        return draw_informative_rows(self.features, self.targets, self.axes)

    @cached_property
    def logistic_trainer(self) -> LogisticTrainer:
        """The trainer of the searches' logistic fits, on `sample`."""
        features, targets = self.sample.features, self.sample.targets
        return LogisticTrainer(features, targets, int(self.targets.max()) + 1, self.axes)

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

    def add_absent_classes(
        self, values: FloatArray, fill_value: float = _ABSENT_CLASS_LOGIT
    ) -> FloatArray:
        """Extend the first axis of `values` from the classes of `targets` to all."""
        padded = np.full((len(self.class_counts), *values.shape[1:]), fill_value, values.dtype)
        padded[self.class_counts > 0] = values
        return padded

    def build_model(
        self, spec: FreeModelSpec, architecture: Architecture, parameters: FloatArray
    ) -> FreeModel:
        """Score a network that was trained on these rows, and undo their standardization."""
        layers = split_layers(parameters, architecture)
        weights = (layers[0][0] / self.scaler.deviations[:, None]).astype(np.float32)
        layers[0] = weights, layers[0][1] - self.scaler.center @ weights
        weights, biases = layers[-1]
        layers[-1] = self.add_absent_classes(weights.T, 0).T.copy(), self.add_absent_classes(biases)
        logits = evaluate_network(architecture, parameters, self.validation_features)
        logits = self.add_absent_classes(logits)
        score = self.scorer.score_logits(logits)
        return FreeModel(spec, tuple(layers), logits, score, self.class_counts)


def build_free_rows(task: StandardizedTask, networks: TrainedNetworks) -> dict[bool, FreeRows]:
    """Return the buyer's rows by `has_reference`."""

    def select_rows(row_count: int, pooled_rows: FreeRows | None) -> FreeRows:
        labels = task.labels[:row_count]
        return FreeRows(
            features=task.features[:row_count],
            targets=np.unique(labels, return_inverse=True)[1],
            class_counts=np.bincount(labels, minlength=task.class_groups.max() + 1),
            pooled_rows=pooled_rows,
            scaler=task.scaler,
            validation_features=task.validation_features,
            scorer=task.scorer,
            networks=networks,
        )

    pooled_rows = select_rows(len(task.labels), None)
    return {False: select_rows(len(task.train_inputs), pooled_rows), True: pooled_rows}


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
            trainer = LogisticTrainer(rows.features, rows.targets, architecture.class_count)
            weights = trainer.fit_weights(model.l2_penalty, row_weights, must_converge=True)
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

    key = "baseline", architecture.hidden_units, float(model.l2_penalty), exponent, seed
    return rows.build_model(spec, *rows.get_or_train(key, train_network))
