"""Fits a `ScoreModel` to the scores of real trainings, with an absolute loss."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from calibration.regression import (
    compute_network_gradients,
    restore_fixed_values,
    standardize_covariates,
)
from lattice_exchange.models.adam import Adam
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.estimation.covariate_network import INTERCEPT, evaluate_network
from lattice_exchange.valuation.estimation.model_inputs import ScoreInputs
from lattice_exchange.valuation.estimation.score_model import ScoreModel

_HIDDEN_UNIT_COUNT, _STEP_COUNT, _BATCH_SIZE, _LEARNING_RATE = 16, 8_000, 768, 0.01
_INPUT_DECAY, _INDICATOR_DECAY, _OUTPUT_DECAY, _BIAS_DECAY = 0.01, 0.001, 0.03, 0.001
# A rare term has a small mean gradient, so the decay of its weight grows with its mean magnitude.
_TYPICAL_TERM_SIZE, _MIN_TERM_SIZE, _TERM_SIZE_EXPONENT = 0.01, 1e-5, 0.35
# Gaussian noise on the standard scores keeps the network from identifying a market by them.
# Relative noise on the terms keeps it from giving similar terms large weights of opposite signs.
_INPUT_NOISE, _TERM_NOISE = 0.7, 0.4
# Below this error, the loss is quadratic.
_QUADRATIC_ERROR = 0.003
# A sample's loss is divided by the root of its expected error over the typical one.
_TYPICAL_ERROR, _MIN_EXPECTED_ERROR, _ERROR_PER_GAP = 0.02, 0.01, 0.05


class ScoreSample(NamedTuple):
    """One estimate's inputs, and the score that it should predict."""

    inputs: ScoreInputs
    true_score: float
    weight: float


def fit_score_model(
    samples: Sequence[ScoreSample], previous: ScoreModel | None = None
) -> ScoreModel:
    """Fit the median of the true scores. With `previous`, fit only the terms that it lacks."""
    random, term_names = np.random.default_rng(0), list(samples[0].inputs.terms)
    terms = np.float32([[x.inputs.terms[name] for name in term_names] for x in samples])
    ranges, scores, is_indicator = standardize_covariates(
        [x.inputs.covariates for x in samples], previous.covariates if previous else None
    )
    changes = np.float32([x.true_score - x.inputs.initial_score for x in samples])
    gaps = np.abs(terms[:, [name.endswith("_gap") for name in term_names]]).sum(axis=1)
    precisions = (_TYPICAL_ERROR * (_MIN_EXPECTED_ERROR + _ERROR_PER_GAP * gaps)) ** -0.5
    first_size = scores.shape[1] * _HIDDEN_UNIT_COUNT

    def split_layers(vector: FloatArray) -> tuple[FloatArray, FloatArray]:
        first, second = np.split(vector, [first_size])
        return first.reshape(-1, _HIDDEN_UNIT_COUNT), second.reshape(-1, len(term_names))

    parameters = np.zeros(first_size + (_HIDDEN_UNIT_COUNT + 1) * len(term_names), np.float32)
    penalties = np.full_like(parameters, _OUTPUT_DECAY)
    first_penalties, second_penalties = split_layers(penalties)
    first_penalties[:] = np.where(is_indicator, _INDICATOR_DECAY, _INPUT_DECAY)[:, None]
    first_penalties[0], second_penalties[0] = 0, _BIAS_DECAY
    weights = np.array([sample.weight for sample in samples])
    term_sizes = np.average(np.abs(terms), axis=0, weights=weights) + _MIN_TERM_SIZE
    second_penalties *= (term_sizes / _TYPICAL_TERM_SIZE) ** _TERM_SIZE_EXPONENT
    first, second = split_layers(parameters)
    first[:], first[0] = random.normal(0, 0.1, first.shape), random.normal(0, 0.5, first.shape[1])
    fixed_values = np.full_like(parameters, np.nan)
    if previous:
        fixed_first, fixed_second = split_layers(fixed_values)
        fixed_first[:] = [previous.inputs[name] for name in (INTERCEPT, *ranges)]
        for name, values in previous.outputs.items():
            fixed_second[:, term_names.index(name)] = values
    restore_fixed_values(parameters, fixed_values)
    optimizer = Adam(parameters, penalties, second_moment_decay=0.99)
    noise_scales = np.float32(_INPUT_NOISE) * ~is_indicator
    batches = random.choice(len(weights), (_STEP_COUNT, _BATCH_SIZE), p=weights / weights.sum())
    for step, indices in enumerate(batches):
        values, noisy_terms = scores[indices], terms[indices]
        values += noise_scales * random.standard_normal(values.shape, np.float32)
        noisy_terms *= 1 + _TERM_NOISE * random.standard_normal(noisy_terms.shape, np.float32)
        errors = np.vecdot(evaluate_network(values, first, second), noisy_terms) - changes[indices]
        slopes = (errors / _QUADRATIC_ERROR).clip(-1, 1) * precisions[indices] / _BATCH_SIZE
        gradients = compute_network_gradients(values, first, second, slopes[:, None] * noisy_terms)
        optimizer.apply_gradient(
            np.concatenate(gradients, axis=None),
            _LEARNING_RATE * min(1, 1.5 * (1 - step / _STEP_COUNT)),
        )
        restore_fixed_values(parameters, fixed_values)
    return ScoreModel(
        ranges,
        dict(zip((INTERCEPT, *ranges), first.astype(float).round(4).tolist(), strict=True)),
        dict(zip(term_names, second.T.astype(float).round(4).tolist(), strict=True)),
    )
