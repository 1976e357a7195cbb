"""Searches for the penalty and the class weights that score best on a task's validation rows.

No candidate's network depends on the search's path, so tasks with other validation rows can reuse
it. journal/task-cost.md compares the searches.
"""

import functools
import math
from collections.abc import Callable
from dataclasses import dataclass, replace

import msgspec
import numpy as np

from lattice_exchange.models.mlp import train_on_batches
from lattice_exchange.models.network import (
    Architecture,
    initialize_parameters,
    split_layers,
)
from lattice_exchange.protocol.api_quotes import FreeModelSpec
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.statistics.gaussian import sample_systematically
from lattice_exchange.valuation.tasks.baseline import FreeModel, FreeRows, Network

_L2_PENALTIES = (0.01, 0.1, 0.3, 1.0, 3.0, 10.0, 30.0, 100.0, 300.0, 1e3, 3e3, 1e4, 3e4, 1e5)
_INITIAL_LOGISTIC_INDEX, _INITIAL_MLP_INDEX = _L2_PENALTIES.index(100), _L2_PENALTIES.index(30)
_CLASS_WEIGHT_EXPONENTS = (0.0, 0.5, 1.0)
# In nats for each parameter, or each row if those are fewer. Overfitting costs about 0.5.
_LOGISTIC_LOSS_TOLERANCE = 2e-4
_SUBSPACE_DIMENSION = 128
_MLP_BATCH_SIZE, _MLP_MOMENT_DECAYS = 128, (0.8, 0.97)
_MLP_STEP_COUNT, _MLP_EPOCH_COUNT = 400, 4
# The last fit of a narrower table is longer in proportion, up to this factor.
_MIN_SHORT_FIT_WIDTH, _MAX_LENGTH_FACTOR = 256, 3.0
_MAX_MLP_LEARNING_RATE = 0.008
# Learning rates are these over the root of the table's width.
_FULL_WIDTH_RATE_FACTOR, _SUBSPACE_RATE_FACTOR = 0.072, 0.22


def tune_logistic_model(rows: FreeRows) -> FreeModel:
    """Maximize the score by coordinate ascent: penalty, class weights, penalty."""
    candidates: dict[tuple[int, float], FreeModel] = {}

    def score_candidate(index: int, exponent: float) -> float:
        if (index, exponent) not in candidates:
            l2_penalty, network = _L2_PENALTIES[index], _fit_logistic_model(rows, index, exponent)
            spec = FreeModelSpec("logistic_regression", l2_penalty, exponent, rows.has_reference)
            candidates[index, exponent] = rows.build_model(spec, *network)
        return candidates[index, exponent].score

    exponent = _get_initial_exponent(rows)
    index = _search_penalties(lambda x: score_candidate(x, exponent), _INITIAL_LOGISTIC_INDEX)
    exponent = max((exponent, *_CLASS_WEIGHT_EXPONENTS), key=lambda x: score_candidate(index, x))
    return candidates[_search_penalties(lambda x: score_candidate(x, exponent), index), exponent]


def tune_mlp(rows: FreeRows, hidden_units: int) -> FreeModel:
    """Search the penalty in a subspace of the features, and then try the best at full width."""
    search = _MlpSearch(rows, rows.build_architecture(hidden_units))
    build_candidate = functools.cache(search.build_subspace_model)
    index = _search_penalties(lambda x: build_candidate(x).score, _INITIAL_MLP_INDEX)
    return max(search.build_full_model(index), build_candidate(index), key=lambda x: x.score)


def _search_penalties(compute_score: Callable[[int], float], index: int) -> int:
    """Return the local maximum that hill climbing reaches from `index`."""
    indices = [x for x in (index, index + 1, index - 1) if 0 <= x < len(_L2_PENALTIES)]
    best_index = max(indices, key=compute_score)
    return index if best_index == index else _search_penalties(compute_score, best_index)


def _get_initial_exponent(rows: FreeRows) -> float:
    return float(rows.scorer.metric == "balanced_accuracy")


def _compute_prior_offsets(rows: FreeRows, exponent_change: float) -> FloatArray:
    """Return what a change of the class weights adds to the logits of an unpenalized model."""
    log_counts = np.log(np.bincount(rows.targets), dtype=np.float32)
    return np.asarray(exponent_change * (log_counts.mean() - log_counts))


def _fit_logistic_model(rows: FreeRows, index: int, exponent: float) -> Network:
    """Start from the adjacent candidate that is nearer to the search's first."""
    initial_exponent, architecture = _get_initial_exponent(rows), rows.build_architecture(0)

    def train_network() -> Network:
        initial_weights, offset = None, int(np.sign(_INITIAL_LOGISTIC_INDEX - index))
        if offset or exponent != initial_exponent:
            adjacent_index = index + offset if exponent == initial_exponent else index
            parameters = _fit_logistic_model(rows, adjacent_index, initial_exponent)[1]
            initial_weights = parameters.reshape(-1, architecture.class_count).T.copy()
            initial_weights[:, -1] += _compute_prior_offsets(rows, exponent - initial_exponent)
        parameters_per_row = min(architecture.parameter_count / len(rows.targets), 1)
        weights = rows.logistic_trainer.approach_minimum(
            _L2_PENALTIES[index],
            rows.compute_row_weights(exponent),
            initial_weights=initial_weights,
            loss_tolerance=_LOGISTIC_LOSS_TOLERANCE * parameters_per_row,
        )
        return architecture, weights.T.ravel()

    return rows.get_or_train(("logistic", initial_exponent, index, exponent), train_network)


@dataclass(frozen=True)
class _MlpSearch:
    """The networks train without class weights, and get their effect through the output biases."""

    rows: FreeRows
    architecture: Architecture

    def build_subspace_model(self, index: int) -> FreeModel:
        """Return the candidate whose input weights are in the span of `_subspace`."""

        def train_network() -> Network:
            if self.architecture.dimension <= _SUBSPACE_DIMENSION:
                return self._train_network(self.rows.features, index, _FULL_WIDTH_RATE_FACTOR)
            basis, inputs = self._subspace
            architecture, parameters = self._train_network(inputs, index, _SUBSPACE_RATE_FACTOR)
            weights = split_layers(parameters, architecture)[0][0]
            parts = basis @ weights, parameters[weights.size :]
            return self.architecture, np.concatenate(parts, axis=None)

        key = "subspace_mlp", _get_initial_exponent(self.rows), index
        return self._tune_class_weights(index, self.rows.get_or_train(key, train_network)[1])

    def build_full_model(self, index: int) -> FreeModel:
        """Return the candidate without that restriction."""
        factor = min(max(_MIN_SHORT_FIT_WIDTH / self.architecture.dimension, 1), _MAX_LENGTH_FACTOR)
        _, parameters = self.rows.get_or_train(
            ("mlp", index),
            lambda: self._train_network(self.rows.features, index, _FULL_WIDTH_RATE_FACTOR, factor),
        )
        return self._tune_class_weights(index, parameters)

    @functools.cached_property
    def _subspace(self) -> tuple[FloatArray, FloatArray]:
        """A basis of a logistic model's weights and the leading axes, and the rows in it.

        It is orthonormal, so a penalty means the same as at full width.
        """
        rows, exponent = self.rows, _get_initial_exponent(self.rows)
        architecture, parameters = _fit_logistic_model(rows, _INITIAL_LOGISTIC_INDEX, exponent)
        weights = split_layers(parameters, architecture)[0][0]
        count = min(architecture.class_count - 1, _SUBSPACE_DIMENSION // 2)
        directions = np.linalg.svd(weights, full_matrices=False)[0][:, :count]
        leading_axes = rows.logistic_trainer.axes.axes[::-1][: _SUBSPACE_DIMENSION - count]
        basis = np.linalg.qr(np.hstack([leading_axes.T, directions]))[0]
        return basis, rows.features @ basis

    def _train_network(
        self, inputs: FloatArray, index: int, rate_factor: float, length_factor: float = 1
    ) -> Network:
        (row_count, dimension), rng = inputs.shape, np.random.default_rng(0)
        architecture = msgspec.structs.replace(self.architecture, dimension=dimension)
        step_count = max(_MLP_STEP_COUNT, _MLP_EPOCH_COUNT * row_count // _MLP_BATCH_SIZE)
        step_count = round(length_factor * step_count)
        indices = sample_systematically(np.ones(row_count), step_count * _MLP_BATCH_SIZE)
        learning_rate = rate_factor / math.sqrt(self.architecture.dimension)
        return architecture, train_on_batches(
            initialize_parameters(architecture, rng),
            architecture,
            inputs,
            np.eye(architecture.class_count, dtype=np.float32)[self.rows.targets].T,
            batches=rng.permutation(indices).reshape(step_count, -1),
            learning_rate=min(learning_rate, _MAX_MLP_LEARNING_RATE),
            weight_decay=_L2_PENALTIES[index] / row_count,
            moment_decays=_MLP_MOMENT_DECAYS,
        )

    def _tune_class_weights(self, index: int, parameters: FloatArray) -> FreeModel:
        spec = FreeModelSpec("mlp", _L2_PENALTIES[index], 0.0, self.rows.has_reference)
        model = self.rows.build_model(spec, self.architecture, parameters)

        def weight_classes(exponent: float) -> FreeModel:
            offsets = np.zeros(len(model.logits), np.float32)
            offsets[model.class_counts > 0] = _compute_prior_offsets(self.rows, exponent)
            (hidden_layer, (weights, biases)), logits = (
                model.layers,
                model.logits + offsets[:, None],
            )
            return replace(
                model,
                spec=msgspec.structs.replace(spec, class_weight_exponent=exponent),
                layers=(hidden_layer, (weights, biases + offsets)),
                logits=logits,
                score=self.rows.scorer.score_logits(logits),
            )

        return max(map(weight_classes, _CLASS_WEIGHT_EXPONENTS), key=lambda x: x.score)
