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

from lattice_exchange.models.evaluation import evaluate_network
from lattice_exchange.models.mlp import train_on_batches
from lattice_exchange.models.mlp_steps import Targets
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
# In nats for each parameter, or each informative row if those are fewer. Overfitting costs 0.5.
_LOSS_TOLERANCE, _LARGE_LOSS_TOLERANCE = 2e-4, 1e-2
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
    score_candidate = functools.cache(search.score_subspace_network)
    index = _search_penalties(score_candidate, _INITIAL_MLP_INDEX)
    model = search.build_full_model(index)
    return model if model.score >= score_candidate(index) else search.build_subspace_model(index)


def refit_model(rows: FreeRows, model: FreeModel) -> FreeModel:
    """Train on `rows` with the penalty that a search on similar rows chose for `model`."""
    spec = msgspec.structs.replace(model.spec, has_reference=rows.has_reference)
    index, exponent = _L2_PENALTIES.index(spec.l2_penalty), spec.class_weight_exponent
    if spec.kind == "mlp":
        architecture = rows.build_architecture(len(model.layers[0][1]))
        return _MlpSearch(rows, architecture).build_full_model(index)
    key = "refitted_logistic", index, exponent
    network = rows.get_or_train(key, lambda: _train_logistic_model(rows, index, exponent, None))
    return rows.build_model(spec, *network)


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
    """Start from the adjacent candidate that is nearer to the only one without a start."""
    initial_exponent = _get_initial_exponent(rows)
    # A fit from a stronger penalty that stops early does so on the side of less overfitting.
    first_index = _INITIAL_LOGISTIC_INDEX + rows.is_large

    def train_network() -> Network:
        initial_weights, offset = None, int(np.sign(first_index - index))
        if offset or exponent != initial_exponent:
            adjacent_index = index + offset if exponent == initial_exponent else index
            architecture, parameters = _fit_logistic_model(rows, adjacent_index, initial_exponent)
            initial_weights = parameters.reshape(-1, architecture.class_count).T.copy()
            initial_weights[:, -1] += _compute_prior_offsets(rows, exponent - initial_exponent)
        return _train_logistic_model(rows, index, exponent, initial_weights)

    return rows.get_or_train(("logistic", initial_exponent, index, exponent), train_network)


def _train_logistic_model(
    rows: FreeRows, index: int, exponent: float, initial_weights: FloatArray | None
) -> Network:
    architecture, sample = rows.build_architecture(0), rows.sample
    tolerance = _LARGE_LOSS_TOLERANCE if rows.is_large else _LOSS_TOLERANCE
    minority_count = len(rows.targets) - rows.class_counts.max()
    freedom = min(architecture.parameter_count, len(rows.targets), 2 * minority_count)
    weights = rows.logistic_trainer.approach_minimum(
        _L2_PENALTIES[index],
        rows.compute_row_weights(exponent)[sample.indices] * sample.weights,
        initial_weights=initial_weights,
        loss_tolerance=tolerance * freedom / len(sample.targets),
    )
    return architecture, weights.T.ravel()


@dataclass(frozen=True)
class _MlpSearch:
    """The networks train without class weights, and get their effect through the output biases."""

    rows: FreeRows
    architecture: Architecture

    def score_subspace_network(self, index: int) -> float:
        """Return the score of `build_subspace_model`, without reading the wide rows."""
        logits = evaluate_network(*self._fit_subspace_network(index), self._validation_inputs)
        return self._select_class_weights(self.rows.add_absent_classes(logits))[0]

    def build_subspace_model(self, index: int) -> FreeModel:
        """Return the candidate whose input weights are in the span of `_projection`."""
        architecture, parameters = self._fit_subspace_network(index)
        if self._projection:
            basis = split_layers(self._projection[1], self._projection[0])[0][0]
            weights = split_layers(parameters, architecture)[0][0]
            parameters = np.concatenate([basis @ weights, parameters[weights.size :]], axis=None)
        return self._build_model(index, parameters)

    def build_full_model(self, index: int) -> FreeModel:
        """Return the candidate without that restriction."""
        factor = min(max(_MIN_SHORT_FIT_WIDTH / self.architecture.dimension, 1), _MAX_LENGTH_FACTOR)

        def train_network() -> Network:
            inputs = self.rows.sample.features
            return self._train_network(inputs, index, _FULL_WIDTH_RATE_FACTOR, factor)

        key = "mlp", self.architecture.hidden_units, index
        return self._build_model(index, self.rows.get_or_train(key, train_network)[1])

    def _fit_subspace_network(self, index: int) -> Network:
        factor = _SUBSPACE_RATE_FACTOR if self._projection else _FULL_WIDTH_RATE_FACTOR
        key = (
            "subspace_mlp",
            self.architecture.hidden_units,
            _get_initial_exponent(self.rows),
            index,
        )
        return self.rows.get_or_train(key, lambda: self._train_network(self._inputs, index, factor))

    @functools.cached_property
    def _projection(self) -> Network | None:
        """The map to a basis of a logistic model's weights and the leading axes, for wide rows.

        It is orthonormal, so a penalty means the same as at full width.
        """
        rows, exponent = self.rows, _get_initial_exponent(self.rows)

        def find_basis() -> Network:
            architecture, parameters = _fit_logistic_model(rows, _INITIAL_LOGISTIC_INDEX, exponent)
            weights = split_layers(parameters, architecture)[0][0]
            count = min(architecture.class_count - 1, _SUBSPACE_DIMENSION // 2)
            directions = np.linalg.svd(weights, full_matrices=False)[0][:, :count]
            leading_axes = rows.axes.axes[::-1][: _SUBSPACE_DIMENSION - count]
            basis = np.linalg.qr(np.hstack([leading_axes.T, directions]))[0]
            return Architecture(len(basis), 0, basis.shape[1]), np.pad(
                basis, [(0, 1), (0, 0)]
            ).ravel()

        is_wide = self.architecture.dimension > _SUBSPACE_DIMENSION
        return rows.get_or_train(("subspace", exponent), find_basis) if is_wide else None

    @functools.cached_property
    def _inputs(self) -> FloatArray:
        return self._project_rows(self.rows.sample.features)

    @functools.cached_property
    def _validation_inputs(self) -> FloatArray:
        return self._project_rows(self.rows.validation_features)

    def _project_rows(self, features: FloatArray) -> FloatArray:
        if not self._projection:
            return features
        return np.ascontiguousarray(evaluate_network(*self._projection, features).T)

    def _train_network(
        self, inputs: FloatArray, index: int, rate_factor: float, length_factor: float = 1
    ) -> Network:
        (row_count, dimension), rng, sample = (
            inputs.shape,
            np.random.default_rng(0),
            self.rows.sample,
        )
        architecture = msgspec.structs.replace(self.architecture, dimension=dimension)
        step_count = max(_MLP_STEP_COUNT, _MLP_EPOCH_COUNT * row_count // _MLP_BATCH_SIZE)
        step_count = round(length_factor * step_count)
        indices = sample_systematically(np.ones(row_count), step_count * _MLP_BATCH_SIZE)
        learning_rate = rate_factor / math.sqrt(self.architecture.dimension)
        return architecture, train_on_batches(
            initialize_parameters(architecture, rng),
            architecture,
            inputs,
            Targets.from_labels(sample.targets, sample.weights),
            batches=rng.permutation(indices).reshape(step_count, -1),
            learning_rate=min(learning_rate, _MAX_MLP_LEARNING_RATE),
            weight_decay=_L2_PENALTIES[index] / len(self.rows.targets),
            moment_decays=_MLP_MOMENT_DECAYS,
        )

    def _select_class_weights(self, logits: FloatArray) -> tuple[float, float, FloatArray]:
        """Return the best score of shifted `logits`, with its exponent and its offsets."""

        def weight_classes(exponent: float) -> tuple[float, float, FloatArray]:
            offsets = np.zeros(len(logits), np.float32)
            offsets[self.rows.class_counts > 0] = _compute_prior_offsets(self.rows, exponent)
            return self.rows.scorer.score_logits(logits + offsets[:, None]), exponent, offsets

        return max(map(weight_classes, _CLASS_WEIGHT_EXPONENTS), key=lambda result: result[0])

    def _build_model(self, index: int, parameters: FloatArray) -> FreeModel:
        spec = FreeModelSpec("mlp", _L2_PENALTIES[index], 0.0, self.rows.has_reference)
        model = self.rows.build_model(spec, self.architecture, parameters)
        score, exponent, offsets = self._select_class_weights(model.logits)
        hidden_layer, (weights, biases) = model.layers
        return replace(
            model,
            spec=msgspec.structs.replace(spec, class_weight_exponent=exponent),
            layers=(hidden_layer, (weights, biases + offsets)),
            logits=model.logits + offsets[:, None],
            score=score,
        )
