"""Fits an `ErrorModel` to any estimator's errors, and scales it for coverage on each market."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import pandas as pd
from msgspec.structs import replace

from calibration.parallel import map_in_parallel
from calibration.regression import (
    compute_network_gradients,
    restore_fixed_values,
    standardize_covariates,
)
from lattice_exchange.models.adam import Adam
from lattice_exchange.protocol.arrays import BoolArray, FloatArray
from lattice_exchange.valuation.estimation.covariate_network import INTERCEPT, evaluate_network
from lattice_exchange.valuation.estimation.error_model import (
    END_NAMES,
    ErrorInputs,
    ErrorMargins,
    ErrorModel,
    add_defects,
)

# Errors within a market are correlated, so this share of the markets must reach `MIN_COVERAGE`.
COVERED_MARKET_SHARE, MIN_COVERAGE = 0.875, 0.85
_MIN_MARKET_SAMPLE_COUNT = 20
# Errors follow Student's t, with a scale for each sign. An end is this many scales away.
_DEGREES_OF_FREEDOM, _END_QUANTILE = 30, 1.697
_HIDDEN_UNIT_COUNT, _STEP_COUNT, _BATCH_SIZE, _LEARNING_RATE = 16, 4_000, 512, 0.015
_WEIGHT_DECAY, _BIAS_DECAY = 0.008, 1e-4
# Gaussian noise on the standard scores keeps the network from identifying a market by them.
_INPUT_NOISE = 0.6
# An indicator identifies no market, so it gets no noise, and this share of the weight decay.
_INDICATOR_DECAY_SHARE = 0.1
_INITIAL_LOG_DEFECT_WEIGHT = -1.5
# The fitted values are both ends' mean and difference. A small factor shrinks the difference.
_NETWORK_ENDS = np.array([[1, 1], [-0.15, 0.15]], np.float32)
_DEFECT_ENDS = np.array([[1, 1], [-0.8, 0.8]], np.float32)


class ErrorSample(NamedTuple):
    """One estimate's `error`, which is the true score minus the predicted one.

    Attributes:
        source: The unit that cross-validation leaves out.
    """

    inputs: ErrorInputs
    error: float
    weight: float
    source: str
    market_name: str


def fit_error_model(
    samples: Sequence[ErrorSample],
    folds: Sequence[Sequence[str]],
    previous: ErrorModel | None = None,
) -> tuple[ErrorModel, list[ErrorMargins]]:
    """Return the model, and each sample's margins from a fit without its fold of sources.

    With `previous`, only the defects that it lacks are fitted. Its coverage factors stay, because
    `samples` may be from the sources that it was fitted on.
    """
    *models, final_model = map_in_parallel(
        lambda fold: fit_margins([x for x in samples if x.source not in fold], previous),
        [*folds, ()],
    )

    def predict_left_out(factors: dict[str, float]) -> list[ErrorMargins]:
        scaled = [replace(model, coverage_factors=factors) for model in models]
        by_source = {x: model for fold, model in zip(folds, scaled, strict=True) for x in fold}
        return [by_source[sample.source].predict_margins(sample.inputs) for sample in samples]

    if previous:
        factors = previous.coverage_factors
    else:
        factors = compute_coverage_factors(samples, predict_left_out(final_model.coverage_factors))
    return replace(final_model, coverage_factors=factors), predict_left_out(factors)


def compute_coverage_factors(
    samples: Sequence[ErrorSample], margins: Sequence[ErrorMargins]
) -> dict[str, float]:
    """Return for each stage the factor of `margins` that covers `COVERED_MARKET_SHARE`."""
    errors, (below, above) = np.array([sample.error for sample in samples]), np.transpose(margins)
    ratios = pd.Series(np.maximum(-errors / below, errors / above))
    stages, markets = map(
        pd.Series, zip(*((x.inputs.stage, x.market_name) for x in samples), strict=True)
    )
    groups = ratios.groupby([stages, markets])
    factors = groups.quantile(MIN_COVERAGE, "higher")[groups.size() >= _MIN_MARKET_SAMPLE_COUNT]
    quantiles = factors.groupby(level=0).quantile(COVERED_MARKET_SHARE)
    return {str(stage): round(factor, 4) for stage, factor in quantiles.items()}


def fit_margins(samples: Sequence[ErrorSample], previous: ErrorModel | None = None) -> ErrorModel:
    """Maximize the penalized likelihood of the errors of `samples`.

    With `previous`, fit only the defects that it lacks.
    """
    defect_names = list(samples[0].inputs.defects)
    ranges, scores, is_indicator = standardize_covariates(
        [x.inputs.covariates for x in samples], previous.covariates if previous else None
    )
    scales = np.float32([sample.inputs.scale for sample in samples])
    defects = np.float32([[x.inputs.defects[name] for name in defect_names] for x in samples])
    matrices = _train_network(
        np.float32([sample.error for sample in samples]) / scales,
        scores=scores,
        is_indicator=is_indicator,
        defects=defects / scales[:, None],
        weights=np.array([sample.weight for sample in samples]),
        fixed_values=_pack_parameters(previous, defect_names) if previous else None,
    )
    first, second, defect_weights = (matrix.astype(float).round(4) for matrix in matrices)
    return ErrorModel(
        ranges,
        dict(zip((INTERCEPT, *ranges), first.tolist(), strict=True)),
        dict(zip(END_NAMES, second.T.tolist(), strict=True)),
        dict(zip(defect_names, defect_weights.tolist(), strict=True)),
        {sample.inputs.stage: 1.0 for sample in samples},
    )


def _pack_parameters(model: ErrorModel, defect_names: Sequence[str]) -> FloatArray:
    """Return `model` as the parameters of `_train_network`, with NaN for a defect that it lacks."""
    first = [model.inputs[name] for name in (INTERCEPT, *model.covariates)]
    second = np.transpose([model.outputs[name] for name in END_NAMES])
    defect_weights = [model.defects.get(name, [np.nan] * len(END_NAMES)) for name in defect_names]
    logs = np.log(defect_weights) - _INITIAL_LOG_DEFECT_WEIGHT
    ends = second @ np.linalg.inv(_NETWORK_ENDS), logs @ np.linalg.inv(_DEFECT_ENDS)
    return np.concatenate([first, *ends], axis=None, dtype=np.float32)


def _train_network(
    errors: FloatArray,
    *,
    scores: FloatArray,
    is_indicator: BoolArray,
    defects: FloatArray,
    weights: FloatArray,
    fixed_values: FloatArray | None,
) -> tuple[FloatArray, FloatArray, FloatArray]:
    """Return the matrices of `evaluate_network`, and the weights of `add_defects`.

    `errors` and `defects` are relative to each sample's scale. `scores` start with the intercept.
    """
    random, first_size = np.random.default_rng(0), scores.shape[1] * _HIDDEN_UNIT_COUNT

    def split_layers(vector: FloatArray) -> tuple[FloatArray, FloatArray, FloatArray]:
        ends = vector[first_size:].reshape(-1, len(END_NAMES))
        first = vector[:first_size].reshape(-1, _HIDDEN_UNIT_COUNT)
        return first, ends[: _HIDDEN_UNIT_COUNT + 1], ends[_HIDDEN_UNIT_COUNT + 1 :]

    def expand_parameters() -> tuple[FloatArray, FloatArray, FloatArray]:
        first, second, logs = split_layers(parameters)
        defect_weights = np.exp(logs @ _DEFECT_ENDS + _INITIAL_LOG_DEFECT_WEIGHT)
        return first, second @ _NETWORK_ENDS, defect_weights

    end_size = (_HIDDEN_UNIT_COUNT + 1 + defects.shape[1]) * len(END_NAMES)
    parameters = np.zeros(first_size + end_size, np.float32)
    penalties = np.full_like(parameters, _WEIGHT_DECAY)
    first_penalties, second_penalties, defect_penalties = split_layers(penalties)
    first_penalties[is_indicator] *= _INDICATOR_DECAY_SHARE
    first_penalties[0], second_penalties[0], defect_penalties[:] = 0, _BIAS_DECAY, _BIAS_DECAY
    first = split_layers(parameters)[0]
    first[:], first[0] = random.normal(0, 0.1, first.shape), random.normal(0, 0.5, first.shape[1])
    if fixed_values is None:
        fixed_values = np.full_like(parameters, np.nan)
    restore_fixed_values(parameters, fixed_values)
    optimizer = Adam(parameters, penalties, second_moment_decay=0.99)
    noise_scales = np.float32(_INPUT_NOISE) * ~is_indicator
    batches = random.choice(len(weights), (_STEP_COUNT, _BATCH_SIZE), p=weights / weights.sum())
    for step, indices in enumerate(batches):
        values, (first, second, defect_weights) = scores[indices], expand_parameters()
        values += noise_scales * random.standard_normal(values.shape, np.float32)
        ordinary = np.exp(evaluate_network(values, first, second))
        distances = add_defects(ordinary, defects[indices], defect_weights)
        slopes = _compute_loss_slopes(errors[indices], distances) / distances**2 / _BATCH_SIZE
        first_gradient, second_gradient = compute_network_gradients(
            values, first, second, slopes * ordinary**2
        )
        defect_gradient = np.square(defects[indices]).T @ slopes * defect_weights**2
        gradients = second_gradient @ _NETWORK_ENDS.T, defect_gradient @ _DEFECT_ENDS.T
        optimizer.apply_gradient(
            np.concatenate([first_gradient, *gradients], axis=None),
            _LEARNING_RATE * min(1, 1.5 * (1 - step / _STEP_COUNT)),
        )
        restore_fixed_values(parameters, fixed_values)
    return expand_parameters()


def _compute_loss_slopes(errors: FloatArray, distances: FloatArray) -> FloatArray:
    """Return the gradient of the negative log likelihood in the logarithms of `distances`."""
    squares = np.square(_END_QUANTILE * np.maximum(np.transpose([-errors, errors]), 0) / distances)
    tails = (_DEGREES_OF_FREEDOM + 1) * squares / (_DEGREES_OF_FREEDOM + squares)
    return np.asarray(distances / distances.sum(axis=1, keepdims=True) - tails)
