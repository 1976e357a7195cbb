"""Fits an `ErrorModel` to any estimator's errors, and scales it for coverage on each source."""

import math
from collections.abc import Hashable, Sequence
from typing import NamedTuple

import numpy as np
import pandas as pd
from msgspec.structs import replace
from scipy.special import expit

from calibration.parallel import map_in_parallel
from calibration.regression import compute_network_gradients, standardize_covariates
from lattice_exchange.models.adam import Adam
from lattice_exchange.protocol.arrays import BoolArray, FloatArray
from lattice_exchange.valuation.estimation.covariate_network import (
    INTERCEPT,
    evaluate_network,
)
from lattice_exchange.valuation.estimation.error_model import (
    MIN_DISTANCE,
    OUTPUT_NAMES,
    ErrorInputs,
    ErrorModel,
    ErrorQuantiles,
    weight_terms,
)

# Errors within a source are correlated, so this share of the groups must reach `MIN_COVERAGE`.
COVERED_GROUP_SHARE, MIN_COVERAGE = 0.98, 0.85
_MIN_GROUP_SIZE = 20
# The probability beyond each end, before the intervals are scaled.
_TAIL_PROBABILITY = 0.04
# The slope, in the logarithm of an error over an end's distance, of the smoothed exceedance.
_EXCEEDANCE_SHARPNESS = 6.0
_HIDDEN_UNIT_COUNT, _STEP_COUNT, _BATCH_SIZE, _LEARNING_RATE = 12, 4_000, 512, 0.015
_WEIGHT_DECAY, _BIAS_DECAY = 0.008, 1e-4
# Gaussian noise on the standard scores keeps the network from identifying a market by them.
_INPUT_NOISE = 1.0
# An indicator identifies no market, so it gets no noise, and this share of the weight decay.
_INDICATOR_DECAY_SHARE = 0.1
_INITIAL_LOG_WEIGHT = -1.7
# The units in which the weight decay acts on the median, and on the difference between the ends.
_MEDIAN_SCALE, _ASYMMETRY_SCALE = 0.08, 0.35
_INTERVAL_LOSS_WEIGHT = 12.0


class ErrorSample(NamedTuple):
    """One estimate's `error`, which is the true score minus the predicted one.

    Attributes:
        source: The unit that cross-validation leaves out.
        group: The samples of one source and one group must be covered by themselves.
    """

    inputs: ErrorInputs
    error: float
    weight: float
    source: str
    group: Hashable


def fit_error_model(
    samples: Sequence[ErrorSample], folds: Sequence[Sequence[str]]
) -> tuple[ErrorModel, list[ErrorQuantiles]]:
    """Return the model, and each sample's quantiles from a fit without its fold of sources."""
    *models, final_model = map_in_parallel(
        lambda fold: fit_quantiles([x for x in samples if x.source not in fold]), [*folds, ()]
    )

    def predict_left_out(factor: float) -> list[ErrorQuantiles]:
        pairs = zip(folds, models, strict=True)
        by_source = {x: _scale_intervals(model, factor) for fold, model in pairs for x in fold}
        return [by_source[sample.source].predict_quantiles(sample.inputs) for sample in samples]

    factor = compute_coverage_factor(samples, predict_left_out(1.0))
    return _scale_intervals(final_model, factor), predict_left_out(factor)


def compute_coverage_factor(
    samples: Sequence[ErrorSample], quantiles: Sequence[ErrorQuantiles]
) -> float:
    """Return the factor of the ends' weights that covers `COVERED_GROUP_SHARE` of the groups."""
    lower, median, upper = np.transpose(quantiles)
    residuals = np.array([sample.error for sample in samples]) - median
    distances = np.where(residuals < 0, median - lower, upper - median)
    ratios = (np.abs(residuals) - MIN_DISTANCE) / np.maximum(distances - MIN_DISTANCE, 1e-9)
    groups = pd.Series(ratios).groupby(pd.Series([(x.source, x.group) for x in samples]))
    factors = groups.quantile(MIN_COVERAGE)[groups.size() >= _MIN_GROUP_SIZE]
    return float(factors.quantile(COVERED_GROUP_SHARE))


def fit_quantiles(samples: Sequence[ErrorSample]) -> ErrorModel:
    """Fit the median, and ends that each leave `_TAIL_PROBABILITY` of `samples` beyond them."""
    term_names = list(samples[0].inputs.terms)
    terms = np.float32([[x.inputs.terms[name] for name in term_names] for x in samples])
    ranges, scores, is_indicator = standardize_covariates([x.inputs.covariates for x in samples])
    first, second = _train_network(
        terms,
        scores=scores,
        is_indicator=is_indicator,
        errors=np.float32([sample.error for sample in samples]),
        weights=np.array([sample.weight for sample in samples]),
    )
    rows = second.T.reshape(len(OUTPUT_NAMES), len(term_names), -1).astype(float).round(4).tolist()
    outputs = [dict(zip(term_names, weights, strict=True)) for weights in rows]
    return ErrorModel(
        ranges,
        dict(zip((INTERCEPT, *ranges), first.astype(float).round(4).tolist(), strict=True)),
        dict(zip(OUTPUT_NAMES, outputs, strict=True)),
    )


def _scale_intervals(model: ErrorModel, factor: float) -> ErrorModel:
    ends = {
        end: {
            name: [round(bias + math.log(factor), 4), *weights]
            for name, (bias, *weights) in model.outputs[end].items()
        }
        for end in OUTPUT_NAMES[1:]
    }
    return replace(model, outputs=model.outputs | ends)


def _train_network(
    terms: FloatArray,
    *,
    scores: FloatArray,
    is_indicator: BoolArray,
    errors: FloatArray,
    weights: FloatArray,
) -> tuple[FloatArray, FloatArray]:
    """Return the matrices of `evaluate_network`. The first column of `scores` is the intercept."""
    random, sharing = np.random.default_rng(0), _build_sharing_matrix(terms.shape[1])
    first_size = scores.shape[1] * _HIDDEN_UNIT_COUNT

    def split_layers(vector: FloatArray) -> tuple[FloatArray, FloatArray]:
        first, second = np.split(vector, [first_size])
        return first.reshape(-1, _HIDDEN_UNIT_COUNT), second.reshape(-1, len(sharing))

    def expand_outputs(second: FloatArray) -> FloatArray:
        outputs = second @ sharing
        outputs[0, terms.shape[1] :] += _INITIAL_LOG_WEIGHT
        return np.asarray(outputs)

    parameters = np.zeros(first_size + (_HIDDEN_UNIT_COUNT + 1) * len(sharing), np.float32)
    penalties = np.full_like(parameters, _WEIGHT_DECAY)
    first_penalties, second_penalties = split_layers(penalties)
    first_penalties[is_indicator] *= _INDICATOR_DECAY_SHARE
    first_penalties[0], second_penalties[0] = 0, _BIAS_DECAY
    first, second = split_layers(parameters)
    first[:], first[0] = random.normal(0, 0.1, first.shape), random.normal(0, 0.5, first.shape[1])
    optimizer = Adam(parameters, penalties, second_moment_decay=0.99)
    noise_scales = np.float32(_INPUT_NOISE) * ~is_indicator
    batches = random.choice(len(weights), (_STEP_COUNT, _BATCH_SIZE), p=weights / weights.sum())
    for step, indices in enumerate(batches):
        values, outputs = scores[indices], expand_outputs(second)
        values += noise_scales * random.standard_normal(values.shape, np.float32)
        term_weights = evaluate_network(values, first, outputs)
        slopes = _compute_loss_slopes(terms[indices], term_weights, errors[indices]) / _BATCH_SIZE
        first_gradient, output_gradient = compute_network_gradients(values, first, outputs, slopes)
        optimizer.apply_gradient(
            np.concatenate([first_gradient, output_gradient @ sharing.T], axis=None),
            _LEARNING_RATE * min(1, 1.5 * (1 - step / _STEP_COUNT)),
        )
    return first, expand_outputs(second)


def _build_sharing_matrix(term_count: int) -> FloatArray:
    """Map the fitted outputs to the model's, so that a factor common to all terms is cheap."""
    own, shared = np.eye(term_count), np.vstack([np.eye(term_count), np.ones(term_count)])
    ends = [[0, 1, 1], [0, -_ASYMMETRY_SCALE, _ASYMMETRY_SCALE]]
    return np.vstack([np.kron([_MEDIAN_SCALE, 0, 0], own), np.kron(ends, shared)], dtype=np.float32)


def _compute_loss_slopes(
    terms: FloatArray, term_weights: FloatArray, errors: FloatArray
) -> FloatArray:
    """Return the gradient in `term_weights` of three pinball losses that are free of scale.

    The median's is relative to the interval's width, and each end's is in the log of its distance.
    """
    medians, squares = weight_terms(terms, term_weights.reshape(len(terms), len(OUTPUT_NAMES), -1))
    residuals, norms = errors - medians, np.sqrt(squares.sum(axis=2) + 1e-12)
    distances = norms + MIN_DISTANCE
    ratios = np.maximum(np.transpose([-residuals, residuals]) / distances, 1e-6)
    exceedances = expit(_EXCEEDANCE_SHARPNESS * np.log(ratios))
    end_slopes = _INTERVAL_LOSS_WEIGHT * (_TAIL_PROBABILITY - exceedances) / (distances * norms)
    # For Laplace errors, this is one over the mean absolute error.
    precisions = -math.log(2 * _TAIL_PROBABILITY) / distances.mean(axis=1)
    median_slopes = -(np.sign(residuals) * precisions)[:, None] * terms
    return np.hstack([median_slopes, (end_slopes[..., None] * squares).reshape(len(terms), -1)])
