"""The score model recovers known weights."""

import numpy as np
import pytest

from calibration.score_fit import ScoreSample, fit_score_model
from lattice_exchange.valuation.estimation.model_inputs import ScoreInputs


def build_inputs(free_gap, teachers_gap, size):
    return ScoreInputs(0.5, {"free_gap": free_gap, "teachers_gap": teachers_gap}, {"size": size})


def draw_samples(seed):
    """The weight of `free_gap` is nonlinear in `size`, and `teachers_gap` has none."""
    rows = np.random.default_rng(seed).normal(0, [0.04, 0.04, 1], (2_000, 3))
    return [ScoreSample(build_inputs(*x), 0.5 + x[0] * (0.5 + 0.2 * abs(x[2])), 1.0) for x in rows]


@pytest.fixture(scope="module")
def model():
    samples = draw_samples(0)
    samples[::25] = [x._replace(true_score=x.true_score - 0.3) for x in samples[::25]]
    return fit_score_model(samples)


def test_the_network_recovers_a_nonlinear_effect_despite_outliers(model):
    inputs, true_scores, _ = zip(*draw_samples(1), strict=True)

    errors = np.subtract([*map(model.predict_score, inputs)], true_scores)

    assert np.std(true_scores) > 0.02
    assert np.abs(errors).mean() < 0.005
    small, medium, large = (model.predict_score(build_inputs(0.1, 0, x)) for x in (-2, 0, 2))
    assert min(small, large) > medium


def test_beyond_the_fitted_range_the_weights_are_held(model):
    upper = model.covariates["size"].upper

    inside, outside = (model.predict_score(build_inputs(0.1, 0, x)) for x in (upper, 10 * upper))

    assert outside == inside


def test_extension_fits_a_new_term_and_keeps_every_other_weight(model):
    changes = np.random.default_rng(2).normal(0, 0.04, 2_000)
    samples = [
        ScoreSample(x._replace(terms=x.terms | {"new": change}), score + change / 2, weight)
        for (x, score, weight), change in zip(draw_samples(2), changes, strict=True)
    ]

    extended = fit_score_model(samples, model)

    assert extended.inputs == model.inputs
    assert extended.outputs == model.outputs | {"new": extended.outputs["new"]}
    assert np.mean([abs(extended.predict_score(x.inputs) - x.true_score) for x in samples]) < 0.005
