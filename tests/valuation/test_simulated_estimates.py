"""Simulated estimates on a market that is wider than its table, against real training."""

import functools
from dataclasses import replace
from unittest.mock import Mock

import msgspec
import numpy as np
import pytest

from lattice_exchange.datasets.transform import fit_transform
from lattice_exchange.exchange.workers.cache_files import load_object, save_object
from lattice_exchange.mixtures.geometry import MixtureSpace
from lattice_exchange.protocol.specs import ModelSpec, OperatingPoint
from lattice_exchange.simulation.evidence import (
    build_simulated_market,
    simulate_evidence,
    simulate_mixture,
)
from lattice_exchange.simulation.ground_truth import measure_scores
from lattice_exchange.simulation.tables import build_table
from lattice_exchange.valuation.estimation.session import TaskSession
from lattice_exchange.valuation.simulation import training
from lattice_exchange.valuation.simulation.evidence import SellerReleases
from lattice_exchange.valuation.simulation.generator import TableGenerator
from lattice_exchange.valuation.simulation.runs import DrawnRows, TaskRows
from lattice_exchange.valuation.simulation.simulator import simulate_mix
from lattice_exchange.valuation.statistics.context import build_context
from lattice_exchange.valuation.tasks.task import prepare_task
from lattice_exchange.valuation.types import TaskData
from testing.in_process_market import BimodalClasses

CLASS_COUNT, FAMILY = 4, BimodalClasses(class_count=4, width=40)
REFERENCE, TRAIN, VALIDATION = map(FAMILY.draw_records, (1_500, 100, 2_000), (1, 2, 3))
CONTEXT = build_context(fit_transform(*REFERENCE, max_dimension=24), *REFERENCE, CLASS_COUNT)
CLEAN, OTHER = FAMILY.draw_records(12_000, 4), FAMILY.draw_records(12_000, 5)
TABLES = {"clean": CLEAN, "swapped": (OTHER[0], np.array([1, 0, 2, 3])[OTHER[1]])}
LOGISTIC, GROUPS = TaskData(*TRAIN, *VALIDATION, ModelSpec()), np.array([0, 1, 1, 1])
GROUPED = replace(
    LOGISTIC,
    train_labels=GROUPS[TRAIN[1]],
    validation_labels=GROUPS[VALIDATION[1]],
    class_groups=GROUPS,
)
TASKS = {
    "logistic": LOGISTIC,
    "mlp": replace(LOGISTIC, model=ModelSpec("mlp", hidden_units=32, l2_penalty=10.0)),
    "auroc": replace(LOGISTIC, metric="auroc"),
    "sensitivity": replace(LOGISTIC, metric="sensitivity", operating_point=OperatingPoint(1, 0.8)),
    "grouped": GROUPED,
    "balanced": replace(
        GROUPED, model=ModelSpec(class_weight="balanced"), metric="balanced_accuracy"
    ),
    "optimized": replace(LOGISTIC, weighting="optimized"),
}


@functools.cache
def get_listings():
    rng, evidence, releases = np.random.default_rng(0), {}, {}
    for seller_id, rows in TABLES.items():
        table = build_table(CONTEXT.transform, *rows)
        evidence[seller_id] = simulate_evidence(CONTEXT, seller_id, table, rng)
        mixture = simulate_mixture(CONTEXT, table, 0.16, rng)
        releases[seller_id] = SellerReleases(evidence[seller_id][0], (mixture,))
    return build_simulated_market(CONTEXT, evidence).profiles, releases


@functools.cache
def get_session(name):
    return TaskSession(prepare_task(CONTEXT, TASKS[name]))


def simulate_task(name, seller_ids, *, mixture_count=1, **options):
    profiles, releases = get_listings()

    def load_releases(profile):
        stored = releases[profile.seller_id]
        return replace(stored, mixtures=stored.mixtures[:mixture_count])

    mix = [profiles[seller_id] for seller_id in seller_ids]
    task_rows, model = TaskRows.from_task(CONTEXT, TASKS[name]), TASKS[name].model
    generator = TableGenerator(task_rows.public, load_releases)
    return simulate_mix(task_rows, model, get_session(name), mix, generator, **options)


def measure_true_gain(name, seller_ids):
    data, session, profiles = TASKS[name], get_session(name), get_listings()[0]
    groups = session.task.class_groups
    scores = measure_scores(
        (data.train_features, data.train_labels),
        (data.validation_features, data.validation_labels),
        [(TABLES[key][0], groups[TABLES[key][1]]) for key in seller_ids],
        data.model,
        seller_weights=session.estimate_mix([profiles[x] for x in seller_ids]).mix.loss_shares,
        seeds=[0],
        operating_point=data.operating_point,
    )
    return scores.get_score(data.metric) - session.task.baseline_score


@pytest.mark.parametrize("mixture_count", [0, 1])
@pytest.mark.parametrize("name", TASKS)
def test_simulated_gain_is_near_that_of_real_training(name, mixture_count):
    seller_ids = list(TABLES) if name == "optimized" else ["clean"]
    true_gain = measure_true_gain(name, seller_ids)

    estimate = simulate_task(name, seller_ids, mixture_count=mixture_count)

    assert true_gain > 5
    assert estimate.predicted_gain == pytest.approx(true_gain, abs=2.5)
    assert estimate.gain_interval[0] <= true_gain <= estimate.gain_interval[1]
    task = get_session(name).task
    score = 100 * estimate.row_values @ task.scorer.row_weights
    assert score == pytest.approx(task.baseline_score + estimate.predicted_gain, abs=0.01)


@pytest.mark.parametrize("mixture_count", [0, 1])
def test_swapped_labels_give_a_loss(mixture_count):
    true_gain = measure_true_gain("logistic", ["swapped"])

    estimate = simulate_task("logistic", ["swapped"], mixture_count=mixture_count)

    assert true_gain < -10
    assert estimate.predicted_gain == pytest.approx(true_gain, abs=3)


def test_a_seed_determines_the_estimate_and_progress_rises_to_one():
    shares = []

    first = simulate_task("mlp", ["clean"], report_progress=shares.append)

    assert simulate_task("mlp", ["clean"]).learning_curve == first.learning_curve
    assert simulate_task("mlp", ["clean"], seed=1).learning_curve != first.learning_curve
    assert first.learning_curve[-1][1] == pytest.approx(first.predicted_gain)
    assert shares == sorted(shares)
    assert shares[-1] == 1


def test_an_invalid_or_contradicting_mixture_is_ignored():
    space, (clean, swapped) = (
        MixtureSpace.from_transform(CONTEXT.transform),
        get_listings()[1].values(),
    )
    truncated = msgspec.structs.replace(swapped.mixtures[0], centers=b"")

    assert swapped.select_mixture(space) is not None
    assert replace(swapped, mixtures=(*clean.mixtures, truncated)).select_mixture(space) is None


def test_stored_task_rows_and_an_earlier_mix_do_not_change_the_estimate(tmp_path):
    (profiles, releases), data = get_listings(), TASKS["logistic"]
    save_object(TaskRows.from_task(CONTEXT, data), tmp_path / "rows")
    task_rows = load_object(tmp_path / "rows")
    generator = TableGenerator(task_rows.public, lambda profile: releases[profile.seller_id])
    simulate = functools.partial(simulate_mix, task_rows, data.model, get_session("logistic"))
    simulate(list(profiles.values()), generator)

    estimate = simulate([profiles["clean"]], generator)

    assert estimate.learning_curve == simulate_task("logistic", ["clean"]).learning_curve


@pytest.mark.parametrize("max_value_count", [2_000_000, 40_000_000])
def test_larger_mix_draws_only_its_further_sellers(monkeypatch, max_value_count):
    monkeypatch.setattr(training, "_MAX_VALUE_COUNT", max_value_count)
    (profiles, releases), data = get_listings(), TASKS["logistic"]
    task_rows, drawn_rows = TaskRows.from_task(CONTEXT, data), DrawnRows()
    generator = TableGenerator(task_rows.public, lambda profile: releases[profile.seller_id])
    simulate = functools.partial(simulate_mix, task_rows, data.model, get_session("logistic"))
    expected = simulate(list(profiles.values()), generator)
    simulate([profiles["clean"]], generator, drawn_rows=drawn_rows)
    monkeypatch.setattr(generator, "draw_tables", Mock(wraps=generator.draw_tables))

    estimate = simulate(list(profiles.values()), generator, drawn_rows=drawn_rows)

    drawn_ids = {x.seller_id for x in generator.draw_tables.call_args.args[0].profiles}
    assert drawn_ids == profiles.keys() - {"clean"}
    assert estimate.predicted_gain == pytest.approx(expected.predicted_gain, abs=1.5)


@pytest.mark.parametrize("max_value_count", [1_000_000, 40_000_000])
def test_shortened_mlp_trainings_are_near_real_training(monkeypatch, max_value_count):
    monkeypatch.setattr(training, "_MAX_STEP_WEIGHT_PRODUCT", 0)
    monkeypatch.setattr(training, "_MAX_VALUE_COUNT", max_value_count)

    estimate = simulate_task("mlp", ["clean"])

    assert estimate.predicted_gain == pytest.approx(measure_true_gain("mlp", ["clean"]), abs=2.5)
