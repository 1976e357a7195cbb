"""Fits the network that gives the row model's settings, by stochastic gradient descent."""

from collections.abc import Sequence

import numpy as np

from calibration.regression import compute_absolute_loss, compute_network_gradients
from calibration.row_sample import RowSample, get_typical_settings
from lattice_exchange.models.adam import Adam
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.estimation.constants import SettingsNetwork
from lattice_exchange.valuation.estimation.covariate_network import INTERCEPT, evaluate_network
from lattice_exchange.valuation.estimation.covariates import Covariates
from lattice_exchange.valuation.estimation.row_model import (
    RATE_SETTINGS,
    SETTING_NAMES,
    SHARPNESS_SETTINGS,
    RowTerms,
    blend_outcomes,
    compute_competitor_log_odds,
    compute_sharpness,
)
from lattice_exchange.valuation.estimation.votes import MARGIN_SETTINGS

# `dropped_signal` nearly identifies an image set, so its effect does not transfer to another.
INPUT_NAMES = (INTERCEPT, *(name for name in Covariates._fields if name != "dropped_signal"))
# Balanced accuracy has twice the error target.
_METRIC_WEIGHTS = np.float32([1.0, 0.5])
# The weight of the rows' mean log loss, in points. It identifies settings that scores alone do not.
_ROW_LOSS_WEIGHT, _MIN_ROW_PROBABILITY = 15.0, 0.01
# The network is the mean of several, whose errors on a new source are partly independent.
_MEMBER_COUNT, _HIDDEN_UNIT_COUNT = 3, 12
_STEP_COUNT, _BATCH_SIZE, _LEARNING_RATE = 1_600, 48, 0.012
_WEIGHT_DECAY = 0.015
_DIFFERENCE_STEP = 0.02
# How far each setting is expected to vary between mixes. The weight decay is in these units.
_SETTING_SCALES = {
    **dict.fromkeys(MARGIN_SETTINGS, 0.15),
    **dict.fromkeys(SHARPNESS_SETTINGS, 0.3),
    **dict.fromkeys(RATE_SETTINGS, 2.0),
    **dict.fromkeys(("confident_label_bonus", "log_prior_bias", "log_loss_weight_bias"), 0.05),
    "prior_log_sharpness": 0.1,
    "log_sharpness": 1.0,
}


def stack_samples(samples: Sequence[RowSample]) -> RowSample:
    """Return `samples` as one float32 batch."""
    terms, true_accuracies, offsets = zip(*samples, strict=True)
    stacked = RowTerms(*(np.array(arrays, np.float32) for arrays in zip(*terms, strict=True)))
    return RowSample(stacked, np.array(true_accuracies), np.array(offsets))


def compute_row_loss(
    batch: RowSample, true_scores: FloatArray, settings: FloatArray
) -> tuple[FloatArray, FloatArray]:
    """Return each sample's loss in points, and its gradient in that sample's `settings`.

    Args:
        true_scores: Shape (sample_count, 2). Accuracy and balanced accuracy.
    """
    terms, outcomes = batch.terms, np.nan_to_num(batch.true_accuracies)
    log_odds = compute_competitor_log_odds(terms, settings)
    odds = np.exp(log_odds)
    votes = 1 / (1 + odds.sum(axis=1))
    accuracies = blend_outcomes(terms, settings, votes)
    errors = np.matvec(terms.metric_weights, accuracies) + batch.offsets[..., 0] - true_scores
    score_losses, score_slopes = compute_absolute_loss(errors)
    hits, misses = _MIN_ROW_PROBABILITY + accuracies, _MIN_ROW_PROBABILITY + 1 - accuracies
    row_weights = _ROW_LOSS_WEIGHT * terms.metric_weights[:, 0] * np.isfinite(batch.true_accuracies)
    row_losses = -np.vecdot(row_weights, outcomes * np.log(hits) + (1 - outcomes) * np.log(misses))

    slopes = np.vecmat(score_slopes * _METRIC_WEIGHTS, terms.metric_weights)
    slopes += row_weights * ((1 - outcomes) / misses - outcomes / hits)
    vote_slopes = slopes * (blend_outcomes(terms, settings, votes + 1) - accuracies)
    odds_slopes = -(vote_slopes * votes)[:, None] * (votes[:, None] * odds)
    margin_slopes = -odds_slopes * compute_sharpness(terms, settings)[:, None]
    steps = _DIFFERENCE_STEP * np.eye(len(SETTING_NAMES), dtype=np.float32)[-len(RATE_SETTINGS) :]
    rate_changes = [blend_outcomes(terms, settings + step, votes) - accuracies for step in steps]
    gradients = (
        np.matvec(
            terms.margin_terms.reshape(len(settings), len(MARGIN_SETTINGS), -1),
            margin_slopes.reshape(len(settings), -1),
        ),
        np.matvec(terms.sharpness_terms, np.sum(odds_slopes * log_odds, axis=1)),
        np.vecdot(rate_changes, slopes).T / _DIFFERENCE_STEP,
    )
    return score_losses @ _METRIC_WEIGHTS + row_losses, np.hstack(gradients)


def fit_settings(
    samples: RowSample, true_scores: FloatArray, inputs: FloatArray, weights: FloatArray
) -> SettingsNetwork:
    """Fit the network on the stacked `samples`, each drawn in proportion to its weight.

    Args:
        true_scores: See `compute_row_loss`.
        inputs: Each sample's standard scores, in the order of `INPUT_NAMES`.
    """
    members = [
        _fit_member(samples, true_scores, inputs, weights, seed) for seed in range(_MEMBER_COUNT)
    ]
    first_layers, second_layers = zip(*members, strict=True)
    outputs = np.array(second_layers) / _MEMBER_COUNT
    outputs = np.vstack([outputs[:, 0].sum(axis=0), *outputs[:, 1:]])
    return SettingsNetwork(
        dict(zip(INPUT_NAMES, np.hstack(first_layers, dtype=float).round(4).tolist(), strict=True)),
        dict(zip(SETTING_NAMES, outputs.T.astype(float).round(5).tolist(), strict=True)),
    )


def _fit_member(
    samples: RowSample, true_scores: FloatArray, inputs: FloatArray, weights: FloatArray, seed: int
) -> tuple[FloatArray, FloatArray]:
    """Return the matrices of `evaluate_network`."""
    random, unit_count = np.random.default_rng(seed), _HIDDEN_UNIT_COUNT
    scales = np.float32([_SETTING_SCALES[name] for name in SETTING_NAMES])
    output_scales = np.vstack([np.minimum(3 * scales, 1), np.tile(scales, (unit_count, 1))])

    def split_layers(vector: FloatArray) -> tuple[FloatArray, FloatArray]:
        first, second = np.split(vector, [len(INPUT_NAMES) * unit_count])
        return first.reshape(-1, unit_count), second.reshape(output_scales.shape)

    parameters = np.zeros(len(INPUT_NAMES) * unit_count + output_scales.size, np.float32)
    penalties = np.full_like(parameters, _WEIGHT_DECAY)
    for layer in split_layers(penalties):
        layer[0] = 0
    first, second = split_layers(parameters)
    first[:], first[0] = random.normal(0, 0.1, first.shape), random.normal(0, 0.5, unit_count)
    second[0] = get_typical_settings() / output_scales[0]
    optimizer = Adam(parameters, penalties, second_moment_decay=0.99)
    batches = random.choice(len(weights), (_STEP_COUNT, _BATCH_SIZE), p=weights / weights.sum())
    for step, indices in enumerate(batches):
        terms = RowTerms(*(array[indices] for array in samples.terms))
        batch = RowSample(terms, samples.true_accuracies[indices], samples.offsets[indices])
        values = inputs[indices].astype(np.float32)
        outputs = second * output_scales
        settings = evaluate_network(values, first, outputs)
        slopes = compute_row_loss(batch, true_scores[indices], settings)[1] / _BATCH_SIZE
        first_gradient, second_gradient = compute_network_gradients(values, first, outputs, slopes)
        optimizer.apply_gradient(
            np.concatenate([first_gradient, second_gradient * output_scales], axis=None),
            _LEARNING_RATE * min(1, 1.5 * (1 - step / _STEP_COUNT)),
        )
    return first, second * output_scales
