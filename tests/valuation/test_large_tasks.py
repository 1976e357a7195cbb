"""The shortcuts of large tasks keep their free models, and their results depend on no cache."""

from dataclasses import replace

import numpy as np
import pytest
from sklearn.linear_model import LogisticRegression

from lattice_exchange.datasets.transform import fit_transform
from lattice_exchange.models.network import apply_layers
from lattice_exchange.models.principal_axes import PrincipalAxes
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.valuation.statistics.context import build_context
from lattice_exchange.valuation.tasks import baseline
from lattice_exchange.valuation.tasks.free_alternative import group_task_fits
from lattice_exchange.valuation.tasks.row_sample import draw_informative_rows
from lattice_exchange.valuation.tasks.scaler import Scaler
from lattice_exchange.valuation.tasks.standardized_task import standardize_task
from lattice_exchange.valuation.tasks.task import prepare_task, train_networks
from lattice_exchange.valuation.types import TaskData

MLP = ModelSpec("mlp", hidden_units=32, l2_penalty=5.0)


def draw_rows(row_count, seed, shares=(1 / 12,) * 12, width=400, separation=0.12):
    means = np.random.default_rng(0).normal(0, separation, (len(shares), width))
    rng = np.random.default_rng(seed)
    labels = rng.choice(len(shares), row_count, p=shares)
    return (rng.normal(size=(row_count, width)) + means[labels]).astype(np.float32), labels


@pytest.fixture(autouse=True)
def store_float16_scores(monkeypatch):
    monkeypatch.setattr("lattice_exchange.valuation.tasks.scaler._MIN_HALF_VALUE_COUNT", 2**22)


@pytest.fixture(scope="module")
def context():
    reference = draw_rows(1_500, 1)
    return build_context(fit_transform(*reference), *reference, 12)


@pytest.fixture(scope="module")
def data():
    train, validation = (
        (x.astype(np.float16), y) for x, y in map(draw_rows, (11_000, 2_000), (2, 3))
    )
    return TaskData(*train, *validation, MLP)


def test_sample_of_a_rare_class_task_is_small_and_gives_the_same_model():
    features, labels = draw_rows(150_000, 1, (0.998, 0.002), 16, separation=0.6)

    sample = draw_informative_rows(features, labels, PrincipalAxes.from_rows(features))

    assert len(sample.indices) < 0.2 * len(labels)
    assert sample.targets.sum() == labels.sum()
    assert sample.weights.sum() == pytest.approx(len(labels), rel=0.03)
    expected = LogisticRegression(tol=1e-8).fit(features, labels)
    fitted = LogisticRegression(tol=1e-8).fit(sample.features, sample.targets, sample.weights)
    np.testing.assert_allclose(fitted.coef_, expected.coef_, atol=0.02)


def test_table_of_hard_rows_is_kept_whole():
    features, labels = draw_rows(60_000, 1, (0.5, 0.5), 16)

    sample = draw_informative_rows(features, labels, PrincipalAxes.from_rows(features))

    assert sample.features is features


def test_shortened_searches_score_as_well_as_the_full_ones_on_new_rows(context, data, monkeypatch):
    features, labels = draw_rows(30_000, 4)

    def score_models():
        models = prepare_task(context, data).free_models
        return {
            (x.spec.kind, x.spec.has_reference): np.mean(
                apply_layers(x.layers, features).argmax(axis=0) == labels
            )
            for x in models
        }

    scores = score_models()

    monkeypatch.setattr(baseline, "_MIN_LARGE_VALUE_COUNT", 2**60)
    assert all(scores[key] > score - 0.01 for key, score in score_models().items())


def test_other_model_on_the_same_rows_trains_only_its_baseline(context, data):
    prepare_task(context, data, networks=(networks := {}))

    for model in (ModelSpec("mlp", hidden_units=32, l2_penalty=10.0), ModelSpec()):
        task = standardize_task(context, replace(data, model=model))
        searches, *baselines = (
            train_networks(task, x, networks) for x in group_task_fits(model, 400)
        )
        assert (len(searches), set(map(len, baselines))) == (0, {1})
        networks |= {key: network for part in baselines for key, network in part.items()}
        reused, expected = (prepare_task(context, task, networks=x) for x in (networks, {}))
        assert reused.baseline_score == expected.baseline_score
        for first, second in zip(reused.free_models, expected.free_models, strict=True):
            np.testing.assert_array_equal(first.logits, second.logits)


def test_float16_upload_gives_the_task_of_its_float32_values(context, data):
    data = replace(data, model=ModelSpec())
    converted = replace(
        data,
        train_features=data.train_features.astype(np.float32),
        validation_features=data.validation_features.astype(np.float32),
    )

    first, second = (prepare_task(context, x) for x in (data, converted))

    np.testing.assert_array_equal(first.free_model.logits, second.free_model.logits)
    np.testing.assert_array_equal(
        first.validation_residuals.blocks, second.validation_residuals.blocks
    )
    assert first.dropped_leverage == second.dropped_leverage


def test_scores_beyond_the_range_of_float16_stay_in_float32(data):
    scaler, outlier = Scaler.from_features(data.train_features), np.full((1, 400), 2e5)

    scores = scaler.standardize_features(data.train_features, outlier)

    assert scaler.standardize_features(data.train_features).dtype == np.float16
    np.testing.assert_allclose(scores[-1], (2e5 - scaler.center) / scaler.deviations, rtol=1e-6)
