"""The fusion of free models and full-width pilots, in a market whose projection hides signal."""

import dataclasses
import functools

import numpy as np
import pytest
from sklearn.metrics.pairwise import cosine_similarity

from lattice_exchange.datasets.transform import fit_transform
from lattice_exchange.models.input_map import get_input_scale
from lattice_exchange.models.network import apply_layers, split_layers
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.simulation.evidence import build_simulated_market, simulate_evidence
from lattice_exchange.simulation.ground_truth import measure_scores
from lattice_exchange.simulation.tables import build_table
from lattice_exchange.valuation.estimation.fusion import delivery
from lattice_exchange.valuation.estimation.fusion.delivery import build_delivered_model
from lattice_exchange.valuation.estimation.fusion.fused_layers import build_fused_layers
from lattice_exchange.valuation.estimation.fusion.task_fusion import TaskFusion
from lattice_exchange.valuation.pilots.models import SellerPilots
from lattice_exchange.valuation.result_cache import LocalResultCache
from lattice_exchange.valuation.statistics.context import build_context
from lattice_exchange.valuation.tasks.task import prepare_task
from lattice_exchange.valuation.types import TaskData

WIDTH = 120
# A copied unit has a cosine of 1.
MAX_UNIT_SIMILARITY = 0.95
CLASS_MEANS = np.random.default_rng(0).normal(0, 0.16, (4, WIDTH))
LOGISTIC, MLP = ModelSpec("logistic_regression"), ModelSpec("mlp", hidden_units=16)


def draw_rows(row_count, seed, shares=(0.5, 0.3, 0.15, 0.05)):
    rng = np.random.default_rng(seed)
    labels = np.sort(rng.choice(4, row_count, p=shares))
    features = 5 + 3 * (CLASS_MEANS[labels] + rng.normal(size=(row_count, WIDTH)))
    return features.astype(np.float32), labels


REFERENCE, TRAIN = draw_rows(200, 1), draw_rows(200, 2)
VALIDATION, TEST = draw_rows(2_000, 3), draw_rows(20_000, 4)
SELLERS = {
    "useful": draw_rows(8_000, 5),
    "two-classes": draw_rows(4_000, 6, (0.5, 0.5, 0, 0)),
    "useless": (
        np.random.default_rng(0).permutation(draw_rows(8_000, 7)[0]),
        draw_rows(8_000, 7)[1],
    ),
}
CONTEXT = build_context(fit_transform(*REFERENCE, max_dimension=16), *REFERENCE, 4)


def simulate_profiles(seed):
    rng = np.random.default_rng(seed)
    tables = {key: build_table(CONTEXT.transform, *rows) for key, rows in SELLERS.items()}
    tables["without-residuals"] = tables["useful"][:2]
    evidence = {key: simulate_evidence(CONTEXT, key, table, rng) for key, table in tables.items()}
    return build_simulated_market(CONTEXT, evidence).profiles


@pytest.fixture(scope="module")
def profiles():
    return simulate_profiles(seed=0)


@functools.cache
def get_task_fusion(model=LOGISTIC, metric="accuracy"):
    task = prepare_task(CONTEXT, TaskData(*TRAIN, *VALIDATION, model, metric))
    return TaskFusion(task, LocalResultCache())


def compute_logits(layers, features):
    return apply_layers(layers, features).T


def fuse_layers(task_fusion, sellers):
    return build_fused_layers(CONTEXT.transform, task_fusion, task_fusion.fuse_sellers(sellers))


def measure_recalls(layers):
    is_correct = compute_logits(layers, TEST[0]).argmax(axis=1) == TEST[1]
    return 100 * np.bincount(TEST[1], is_correct) / np.bincount(TEST[1])


def measure_accuracy(layers):
    return np.average(measure_recalls(layers), weights=np.bincount(TEST[1]))


@pytest.mark.parametrize("model", [LOGISTIC, MLP], ids=["logistic", "mlp"])
@pytest.mark.parametrize("seller_count", [0, 1, 3])
def test_fused_layers_reproduce_the_scored_logits(profiles, model, seller_count):
    task_fusion, sellers = get_task_fusion(model), list(profiles.values())[:seller_count]

    layers = fuse_layers(task_fusion, sellers)

    expected = task_fusion.fuse_sellers(sellers[::-1]).logits.T
    np.testing.assert_allclose(compute_logits(layers, VALIDATION[0]), expected, atol=2e-3)
    assert len(layers) == 1 + (model is MLP)


def test_only_full_width_pilots_deliver_most_of_the_margin_of_pooled_training(profiles):
    task_fusion = get_task_fusion()
    free_score = measure_accuracy(task_fusion.task.free_model.layers)
    pooled = measure_scores(
        TRAIN, TEST, [SELLERS["useful"]], ModelSpec(LOGISTIC.kind, l2_penalty=30)
    )

    full_width_margin, projected_margin = (
        measure_accuracy(fuse_layers(task_fusion, [profiles[key]])) - free_score
        for key in ("useful", "without-residuals")
    )

    assert full_width_margin > 0.85 * (pooled.accuracy - free_score) > 2 * projected_margin


def test_a_seller_without_a_class_does_not_remove_it(profiles):
    task_fusion = get_task_fusion()

    recalls = measure_recalls(fuse_layers(task_fusion, [profiles["two-classes"]]))

    changes = recalls - measure_recalls(fuse_layers(task_fusion, []))
    assert changes[:2].min() > 0
    assert changes[2:].min() > -3


def test_the_model_is_tuned_for_the_metric(profiles):
    plain, balanced = (
        fuse_layers(get_task_fusion(metric=metric), [profiles["useful"]])
        for metric in ("accuracy", "balanced_accuracy")
    )

    assert measure_accuracy(plain) > measure_accuracy(balanced) + 2
    assert measure_recalls(balanced).mean() > measure_recalls(plain).mean() + 2


@pytest.mark.parametrize("has_pilots", [True, False])
def test_a_useless_seller_neither_adds_gain_nor_dilutes_another(profiles, has_pilots):
    task_fusion, useless = get_task_fusion(), profiles["useless"]
    if not has_pilots:
        useless = dataclasses.replace(useless, evidence_id="sketch", pilots=SellerPilots())

    for others in ([], [profiles["useful"]]):
        expected_gain = task_fusion.fuse_sellers(others).gain
        terms = sum(map(task_fusion.get_terms, [*others, useless]), task_fusion.free_terms)
        gains = task_fusion.fuse_sellers([*others, useless]).gain, task_fusion.score_terms(terms)
        assert gains == pytest.approx([expected_gain] * 2, abs=0.6)


def test_only_a_useful_seller_gains_on_the_operators_task(profiles):
    assert profiles["useless"].operator_gain < 1 < 3 < profiles["useful"].operator_gain


def test_the_proxy_is_exact_for_one_seller(profiles):
    task_fusion, profile = get_task_fusion(metric="auroc"), profiles["useful"]

    gain = task_fusion.score_terms(task_fusion.free_terms + task_fusion.get_terms(profile))

    assert gain == pytest.approx(task_fusion.fuse_sellers([profile]).gain, abs=1e-3)


def test_the_hidden_layer_stops_growing_with_the_mix(profiles):
    sellers = [dataclasses.replace(profiles["useful"], evidence_id=str(i)) for i in range(12)]

    smaller, larger = (fuse_layers(get_task_fusion(MLP), x) for x in (sellers[:8], sellers))

    assert larger[0][0].shape == smaller[0][0].shape
    assert measure_accuracy(larger) == pytest.approx(measure_accuracy(smaller), abs=0.5)


def deliver_model(model, profile, quoted_gain=None):
    task_fusion, data = get_task_fusion(model), TaskData(*TRAIN, *VALIDATION, model)
    fused = task_fusion.fuse_sellers([profile])
    return build_delivered_model(CONTEXT, data, task_fusion, fused, quoted_gain)


def get_input_weights(pilot):
    return CONTEXT.transform.projection @ split_layers(pilot.parameters, pilot.architecture)[0][0]


def measure_similarities(profiles, layers):
    """Return each unit's largest absolute cosine with the fused pilot's units, and the control's.

    All good units point along the class differences, so the control is a pilot that is not fused.
    """
    weights = (get_input_weights(profiles[x].pilots.mlp) for x in ("useful", "without-residuals"))
    return [abs(cosine_similarity(x.T, layers[0][0].T)).max(axis=0) for x in weights]


def compute_max_similarity(control_similarities):
    return min(control_similarities.max() + 0.05, MAX_UNIT_SIMILARITY)


@pytest.mark.parametrize(
    ("hidden_units", "quoted_gain", "max_width"),
    [(16, None, 128), (128, None, 1_024), (16, -100, 16), (128, -100, 128)],
    ids=["narrow", "wide", "first-narrow-student", "first-wide-student"],
)
def test_a_delivered_mlp_has_the_tasks_width_and_gain_and_no_unit_of_a_pilot(
    profiles, hidden_units, quoted_gain, max_width
):
    model, profile = ModelSpec("mlp", hidden_units), profiles["useful"]

    gain, layers = deliver_model(model, profile, quoted_gain)

    task_fusion = get_task_fusion(model)
    teacher = fuse_layers(task_fusion, [profile])
    pilot_units = get_input_weights(profile.pilots.mlp).T
    assert cosine_similarity(pilot_units, teacher[0][0].T).max(axis=1) == pytest.approx(1, abs=1e-5)
    similarities, control_similarities = measure_similarities(profiles, layers)
    assert similarities.max() < compute_max_similarity(control_similarities)
    # For 30 students of 16 to 160 units, the mean exceeded the control's by 0.03 ± 0.02.
    assert similarities.mean() < control_similarities.mean() + 0.12
    assert len(layers[0][0]) == WIDTH
    assert hidden_units <= len(similarities) <= max_width
    assert gain == pytest.approx(task_fusion.fuse_sellers([profile]).gain, abs=0.6)
    assert measure_accuracy(layers) > measure_accuracy(teacher) - 0.5


def test_no_delivered_unit_is_much_more_similar_to_the_fused_pilot_than_to_another():
    for seed in range(24):
        profiles = simulate_profiles(seed)
        for hidden_units in (16, 128):
            _, layers = deliver_model(ModelSpec("mlp", hidden_units), profiles["useful"])

            similarities, control_similarities = measure_similarities(profiles, layers)

            assert similarities.max() < compute_max_similarity(control_similarities)


def test_only_a_retry_with_eight_units_per_class_oversamples_the_validation_rows(
    profiles, monkeypatch
):
    attempts = []

    class RecordingDistiller:
        def __init__(self, teacher, *_, **__):
            self.teacher = teacher

        def train_student(self, hidden_units, *, oversamples_scored_rows):
            attempts.append((hidden_units, oversamples_scored_rows))
            return self.teacher

    monkeypatch.setattr(delivery, "Distiller", RecordingDistiller)

    deliver_model(MLP, profiles["useful"], quoted_gain=100)

    assert attempts == [(16, False), (20, False), (24, False), (32, True), (64, True), (128, True)]


def measure_relative_distance_to_pilot(profiles):
    _, ((weights, _),) = deliver_model(LOGISTIC, profiles["useful"])

    pilot, transform = profiles["useful"].pilots.linear, CONTEXT.transform
    pilot_weights = get_input_scale(transform.dimension) * get_input_weights(pilot)
    pilot_weights = np.diff(pilot_weights + transform.fold_residual_weights(pilot.residual_weights))
    # The best combination of all that the buyer has, which only knowing the pilot could find.
    known = np.hstack([weights, *(x.layers[0][0] for x in get_task_fusion().task.free_models)])
    errors = pilot_weights - known @ np.linalg.lstsq(known, pilot_weights)[0]
    return np.linalg.norm(errors) / np.linalg.norm(pilot_weights)


@pytest.fixture(scope="module")
def pilot_distances(profiles):
    draws = [profiles, simulate_profiles(seed=1), simulate_profiles(seed=2)]
    return list(map(measure_relative_distance_to_pilot, draws))


def test_a_delivered_linear_model_less_the_free_models_is_not_exactly_the_pilot(pilot_distances):
    assert min(pilot_distances) > 0.001
    assert np.median(pilot_distances) > 0.02


# Other BLAS kernels draw other noise, and 1 draw in 20 is below the bound.
@pytest.mark.xfail(raises=AssertionError, strict=False, reason="only the sketch's term hides it")
def test_a_delivered_linear_model_differs_from_the_pilot_by_one_percent(pilot_distances):
    assert min(pilot_distances) > 0.01


def test_label_counts_show_how_often_a_sellers_labels_match_its_pilot(profiles):
    useful, useless = (
        profiles[key].pilots.linear.label_counts.decode_counts() for key in ("useful", "useless")
    )

    features, labels = SELLERS["useful"]
    logits = profiles["useful"].pilots.linear.compute_logits(CONTEXT.build_input_rows(features))
    accuracy = np.mean(logits.argmax(axis=0) == labels)
    assert useful[:, 0].sum() / useful.sum() == pytest.approx(accuracy, abs=0.02)
    assert useless[:, 0].sum() / useless.sum() < 0.55


@pytest.mark.parametrize("metric", ["accuracy", "balanced_accuracy"])
def test_class_shares_of_few_validation_patients_are_shrunk_only_for_accuracy(metric):
    patients = draw_rows(40, 8, shares=(0.1, 0.3, 0.3, 0.3))
    views = (np.repeat(column, 10, axis=0) for column in patients)
    task = prepare_task(CONTEXT, TaskData(*draw_rows(600, 2), *views, LOGISTIC, metric))

    def measure_accuracy(design_effect):
        changed_task = dataclasses.replace(task, design_effect=design_effect)
        task_fusion = TaskFusion(changed_task, LocalResultCache())
        layers = build_fused_layers(CONTEXT.transform, task_fusion, task_fusion.fuse_sellers([]))
        return 100 * np.mean(compute_logits(layers, TEST[0]).argmax(axis=1) == TEST[1])

    gain = measure_accuracy(task.design_effect) - measure_accuracy(1.0)

    assert gain > 1 if metric == "accuracy" else gain == 0
