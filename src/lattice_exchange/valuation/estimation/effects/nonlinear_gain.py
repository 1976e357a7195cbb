"""Corrects an MLP task for sellers' rows that no MLP pilot, or only a very noisy one, has seen.

Their teacher is about linear, so it hides what an MLP gains on classes of different shapes.
A classifier with a covariance for each class measures that gain on the validation rows.
The factors are fitted: see journal/bugs/sketch-hides-nonlinear-gain.md.
"""

import math
from functools import partial

import numpy as np

from lattice_exchange.valuation.estimation.effects.gaussian_classifiers import (
    Advantage,
    cross_validate_logits,
)
from lattice_exchange.valuation.market.mix import Mix
from lattice_exchange.valuation.market.profile import SellerProfile
from lattice_exchange.valuation.result_cache import ResultCache
from lattice_exchange.valuation.statistics.quadratic_classifier import RANKS
from lattice_exchange.valuation.tasks.task import PreparedTask

# Between these numbers of noise-free rows, an MLP pilot learns the classes' shapes.
_LOG_PILOT_ROW_COUNTS = math.log(300), math.log(1_500)
# The expected share of the sketches' gain at these predicted gains. The prediction for a harmful
# seller is low for other reasons than a linear teacher.
_PREDICTED_GAINS, _EXPECTED_SHARES = (-0.05, 0.0), (0.35, 1.0)


def estimate_nonlinear_gain(
    task: PreparedTask, mix: Mix, cache: ResultCache, predicted_score: float
) -> float:
    """Return the expected part of the gain that the sketches show beyond `predicted_score`."""
    gain = 0.0
    for profile, loss_share in zip(mix.profiles, mix.loss_shares.tolist(), strict=True):
        if share := loss_share * compute_unseen_share(profile):
            advantage = cache.get_or_compute(
                ("sketch_advantage", profile.evidence_id), partial(_measure_sketch, task, profile)
            )
            gain += share * advantage.compute_shortfall(predicted_score)
    predicted_gain = predicted_score - task.baseline_score / 100
    return float(np.interp(predicted_gain, _PREDICTED_GAINS, _EXPECTED_SHARES)) * gain


def compute_unseen_share(profile: SellerProfile) -> float:
    """Return the share of the nonlinear gain that the seller's MLP pilot does not show."""
    if (pilot := profile.pilots.mlp) is None:
        return 1.0
    seen_share = np.interp(math.log1p(pilot.effective_row_count), _LOG_PILOT_ROW_COUNTS, (0, 1))
    return float(1 - seen_share * (1 - profile.mlp_untrained_share))


def _measure_sketch(task: PreparedTask, profile: SellerProfile) -> Advantage:
    logits = profile.quadratic_classifier.compute_logits(task.validation_inputs[:, :-1], RANKS)
    return Advantage.from_logits(task, logits)


def measure_validation_advantage(task: PreparedTask) -> Advantage:
    """Return that of a quadratic classifier which is cross-validated on the validation rows."""
    logits = cross_validate_logits(task, task.validation_inputs[:, :-1], RANKS)
    return Advantage.from_logits(task, logits)
