"""Estimates on a market that is wider than its table, against real training."""

import dataclasses
import functools
import itertools

import msgspec
import numpy as np
import pytest

from calibration.corpus.truth import METRICS, SPARSE_METRICS
from lattice_exchange.datasets.transform import fit_transform
from lattice_exchange.models.metrics import Scorer
from lattice_exchange.protocol.specs import ModelSpec, OperatingPoint
from lattice_exchange.simulation.evidence import build_simulated_market, simulate_evidence
from lattice_exchange.simulation.ground_truth import fit_models
from lattice_exchange.simulation.tables import build_table
from lattice_exchange.valuation.estimation.session import TaskSession
from lattice_exchange.valuation.market.label_errors import ErrorRates
from lattice_exchange.valuation.statistics.context import build_context
from lattice_exchange.valuation.tasks.task import prepare_task
from lattice_exchange.valuation.types import Tariff, TaskData, ValuationRequest
from lattice_exchange.valuation.valuator import Valuator
from testing.in_process_market import measure_interval_miss

WIDTH, CLASS_SHARES = 160, np.array([0.4, 0.25, 0.15, 0.12, 0.08])
CLASS_COUNT = len(CLASS_SHARES)
LOGISTIC, MLP = ModelSpec(l2_penalty=3.0), ModelSpec("mlp", hidden_units=32, l2_penalty=10.0)
OPERATING_POINT = OperatingPoint(positive_class=1, specificity=0.9)
# The mean error of one draw of the privacy noise has a standard deviation of 0.12 points, and other
# BLAS kernels draw other noise. The bounds on error and width therefore apply to several draws.
NOISE_DRAW_COUNT = 8
TASKS = {
    "logistic": (LOGISTIC, None),
    "mlp": (MLP, None),
    "balanced": (msgspec.structs.replace(LOGISTIC, class_weight="balanced"), None),
    "grouped": (LOGISTIC, np.array([0, 1, 0, 1, 0])),
}


def draw_rows(row_count, seed, *, error_rate=0.0):
    family, rng = np.random.default_rng(0), np.random.default_rng(seed)
    centers = family.normal(0, 0.16, (CLASS_COUNT, WIDTH))
    encoder = (
        np.arange(3, WIDTH + 3)[:, None] ** -0.5
        * np.linalg.qr(family.normal(size=(WIDTH, WIDTH)))[0]
    )
    labels = rng.choice(CLASS_COUNT, row_count, p=CLASS_SHARES)
    latents = centers[labels] + rng.normal(0, 0.05, WIDTH) + rng.normal(size=(row_count, WIDTH))
    recorded_labels = np.where(rng.random(row_count) < error_rate, rng.permutation(labels), labels)
    return (latents @ encoder).astype(np.float32), recorded_labels


REFERENCE, TRAIN, VALIDATION = draw_rows(800, 1), draw_rows(300, 2), draw_rows(2_000, 3)
TABLES = {
    "clean": draw_rows(20_000, 4),
    "noisy": draw_rows(20_000, 5, error_rate=0.3),
    "small": draw_rows(2_000, 6),
}
CONTEXT = build_context(fit_transform(*REFERENCE, max_dimension=32), *REFERENCE, CLASS_COUNT)


def simulate_market(seed):
    rng = np.random.default_rng(seed)
    evidence = {
        seller_id: simulate_evidence(CONTEXT, seller_id, build_table(CONTEXT.transform, *rows), rng)
        for seller_id, rows in TABLES.items()
    }
    return build_simulated_market(CONTEXT, evidence | {"unpiloted": (evidence["clean"][0], [])})


@pytest.fixture(scope="module")
def market():
    return simulate_market(0)


def map_labels(rows, class_groups):
    return rows if class_groups is None else (rows[0], class_groups[rows[1]])


@functools.cache
def get_task(name):
    model, groups = TASKS[name]
    rows = (*map_labels(TRAIN, groups), *map_labels(VALIDATION, groups))
    return prepare_task(CONTEXT, TaskData(*rows, model, class_groups=groups))


@functools.cache
def measure_true_scores(name, *seller_ids):
    model, groups = TASKS[name]
    sellers = [map_labels(TABLES[seller_id], groups) for seller_id in seller_ids]
    models = fit_models(map_labels(TRAIN, groups), sellers, model)
    return models.score_rows(map_labels(VALIDATION, groups), OPERATING_POINT)


def measure_true_gain(name, seller_id, metric="accuracy"):
    combined, baseline = measure_true_scores(name, seller_id), measure_true_scores(name)
    return getattr(combined, metric) - getattr(baseline, metric)


def estimate_seller(task, profile, metric="accuracy"):
    scorer = Scorer.from_sorted_labels(task.scorer.labels, metric, OPERATING_POINT)
    baseline_score = np.mean([*map(scorer.compute_score, task.baseline_probabilities)])
    session = TaskSession(dataclasses.replace(task, scorer=scorer, baseline_score=baseline_score))
    return session.estimate_mix([profile], is_final=True).estimate


def get_half_width(estimate):
    return np.ptp(estimate.gain_interval) / 2


def measure_estimates(markets, metrics):
    errors, misses, half_widths, is_large = [], [], [], []
    for market, name in itertools.product(markets, TASKS):
        for seller_id in TABLES:
            for metric in metrics:
                estimate = estimate_seller(get_task(name), market.profiles[seller_id], metric)
                true_gain = measure_true_gain(name, seller_id, metric)
                errors.append(abs(estimate.predicted_gain - true_gain))
                misses.append(measure_interval_miss(estimate.gain_interval, true_gain))
                is_large.append(seller_id != "small")
                half_widths.append(get_half_width(estimate))
    return errors, misses, half_widths, is_large


@pytest.fixture(scope="module")
def results(market):
    markets = [market, *map(simulate_market, range(1, NOISE_DRAW_COUNT))]
    return {metrics: measure_estimates(markets, metrics) for metrics in (METRICS, SPARSE_METRICS)}


@pytest.mark.parametrize(("metrics", "max_width"), [(METRICS, 9), (SPARSE_METRICS, 12)])
def test_intervals_hold_the_true_gain_for_every_kind_of_task_and_metric(
    results, metrics, max_width
):
    errors, misses, half_widths, is_large = results[metrics]

    assert misses.count(0) >= 0.85 * len(misses)
    assert max(misses) < 0.5
    assert np.mean(errors) < 1.5
    assert np.mean(errors, where=is_large) < 1.5
    assert 2 * np.mean(half_widths) <= max_width
    assert metrics == SPARSE_METRICS or 2 * np.mean(half_widths) <= 6 * np.mean(errors)


# Other BLAS kernels draw other noise, with which these bounds can hold.
WIDE_INTERVALS = pytest.mark.xfail(
    raises=AssertionError, strict=False, reason="easy tables resemble hard ones"
)


@WIDE_INTERVALS
def test_mean_width_is_at_most_five_times_the_error(results):
    errors, _, half_widths, _ = results[METRICS]

    assert 2 * np.mean(half_widths) <= 5 * np.mean(errors)


@WIDE_INTERVALS
def test_median_half_width_is_under_three_points(results):
    _, _, half_widths, _ = results[METRICS]

    assert np.median(half_widths) < 3


def test_full_width_pilots_recover_the_gain_that_the_projection_hides(market):
    true_gain, task = measure_true_gain("logistic", "clean"), get_task("logistic")

    piloted, unpiloted = (estimate_seller(task, market.profiles[x]) for x in ("clean", "unpiloted"))

    assert piloted.predicted_gain == pytest.approx(true_gain, abs=1.5)
    assert unpiloted.predicted_gain < piloted.predicted_gain
    assert get_half_width(unpiloted) > 1.5 * get_half_width(piloted)
    assert (len(piloted.pilot_ids), unpiloted.pilot_ids) == (2, ())


def test_a_buyer_with_far_more_rows_than_the_seller_is_quoted_almost_no_gain(market):
    task = prepare_task(CONTEXT, TaskData(*draw_rows(40_000, 2), *VALIDATION, LOGISTIC))

    estimate = estimate_seller(task, market.profiles["small"])

    assert abs(estimate.predicted_gain) < min(get_half_width(estimate), 0.5)


def test_fewer_validation_rows_widen_the_interval(market):
    small_task = prepare_task(CONTEXT, TaskData(*TRAIN, *(x[:150] for x in VALIDATION), LOGISTIC))

    small, large = (
        estimate_seller(x, market.profiles["clean"]) for x in (small_task, get_task("logistic"))
    )

    assert get_half_width(small) > 1.5 * get_half_width(large)


def test_many_validation_rows_of_each_patient_widen_the_interval_but_not_the_price_cap(market):
    views = (np.repeat(column[:200], 10, axis=0) for column in VALIDATION)
    clustered = prepare_task(CONTEXT, TaskData(*draw_rows(2_000, 2), *views, LOGISTIC))
    tasks = clustered, dataclasses.replace(clustered, design_effect=1.0)

    final = [estimate_seller(task, market.profiles["clean"]) for task in tasks]
    screening = [TaskSession(task).screen_seller(market.profiles["clean"]) for task in tasks]

    assert get_half_width(final[0]) > 1.3 * get_half_width(final[1])
    assert get_half_width(screening[0]) > get_half_width(screening[1])
    assert screening[0].cap_gain == pytest.approx(screening[1].cap_gain, abs=0.01)


def test_rounding_does_not_exclude_a_perfect_score_from_an_interval(market):
    task = dataclasses.replace(get_task("logistic"), baseline_score=61.56, design_effect=1e6)

    valuation = Valuator(task).value_request(market, ValuationRequest(("clean",)), Tariff())

    assert valuation.gain_interval == (-61.6, 38.5)


def test_label_counts_show_the_rate_of_random_label_errors(market):
    clean, noisy = (market.profiles[key].error_rates for key in ("clean", "noisy"))

    expected_rate = 0.3 * (1 - CLASS_SHARES @ CLASS_SHARES)
    assert noisy.confident - clean.confident == pytest.approx(expected_rate, abs=0.04)


@pytest.mark.parametrize("name", ["logistic", "mlp"])
def test_forged_label_counts_change_the_prediction_but_not_the_price(market, name):
    forged = dataclasses.replace(market.profiles["noisy"], error_rates=ErrorRates(0.0, 0.0))
    forged_market = dataclasses.replace(market, profiles={**market.profiles, "noisy": forged})

    honest, dishonest = (
        Valuator(get_task(name)).value_request(x, ValuationRequest(("clean", "noisy")), Tariff())
        for x in (market, forged_market)
    )

    assert dishonest.gain_interval != honest.gain_interval
    assert dishonest.lines == honest.lines != ()
