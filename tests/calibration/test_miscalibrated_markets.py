"""Quotes in kinds of market on which the 90% intervals of 0.4.0 missed."""

import numpy as np
import pytest

from benchmarks.unseen_markets.markets import create_phases
from calibration.corpus.catalogue import load_market
from calibration.corpus.tasks import list_tasks
from calibration.corpus.truth import TrueScores
from calibration.coverage import describe_sample
from calibration.requests import RequestBuilder
from calibration.samples import list_samples
from calibration.simulate import MarketSimulation
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.valuation.estimation.constants import load_constants
from lattice_exchange.valuation.types import Tariff, TaskData
from testing.in_process_market import InProcessMarket, measure_interval_miss, measure_task_gain


def mark_failure(reason, strict=True):
    return pytest.mark.xfail(raises=AssertionError, strict=strict, reason=reason)


def measure_misses(reference, task, tables, true_gain, draw_count=2):
    """Return the result of `measure_interval_miss` for `draw_count` draws of the privacy noise."""
    market = InProcessMarket(reference)
    valuator = market.create_valuator(task)
    sellers = {f"clinic{index}": table for index, table in enumerate(tables)}
    quotes = (market.add_sellers(**sellers).request_quote(valuator) for _ in range(draw_count))
    return [measure_interval_miss(quote.gain_interval, true_gain) for quote in quotes]


def load_corpus_request(directory, name, task_index, seller_ids, metric):
    """Return the arguments of `measure_misses`. The task must have no fixed share of the loss."""
    market = load_market(directory, name)
    task = list_tasks(market)[task_index]
    baseline, buyer = task.baseline, market.buyers[task.baseline.buyer_id]
    train, validation = (
        (table.load_rows()[0], baseline.map_labels(table.labels))
        for table in (buyer.train, buyer.validation)
    )
    groups = None if baseline.class_groups is None else np.array(baseline.class_groups)
    return (
        market.reference.load_rows(),
        TaskData(*train, *validation, baseline.model, metric, class_groups=groups),
        [market.sellers[seller_id].load_rows() for seller_id in seller_ids],
        TrueScores().get_gain(market, task, seller_ids, metric),
    )


def measure_corpus_misses(*request, draw_count=2):
    """See `load_corpus_request` for `request`."""
    return measure_misses(*load_corpus_request(*request), draw_count)


@pytest.mark.parametrize(
    ("name", "task_index", "seller_id", "metric"),
    [
        ("isotropic-confounded_cameras1", 2, "s0002", "auroc"),
        ("factors-confounded_cameras2", 0, "s0001", "auroc"),
        ("hypercube-distinct_sites1", 2, "s0001", "balanced_accuracy"),
        ("parts-distinct_sites0", 2, "s0001", "balanced_accuracy"),
    ],
)
def test_interval_allows_for_measured_class_shifts_and_distant_sites(
    tmp_path, name, task_index, seller_id, metric
):
    assert max(measure_corpus_misses(tmp_path, name, task_index, (seller_id,), metric)) == 0


def test_interval_holds_for_small_clinics_with_several_unlisted_classes(tmp_path):
    name, metric = "isotropic-small_clinics1", "balanced_accuracy"

    assert measure_corpus_misses(tmp_path, name, 0, ("s0001",), metric, draw_count=1) == [0]


@mark_failure("the surrogate underfits the rare classes that a sketch lists")
def test_interval_holds_for_narrow_clinics_with_noisy_rare_classes(tmp_path):
    name, seller_ids = "parts-narrow_clinics106", ("s0000", "s0001", "s0002")

    assert max(measure_corpus_misses(tmp_path, name, 0, seller_ids, "balanced_accuracy")) == 0


@mark_failure("the surrogate shows only a part of the cameras' harm")
def test_interval_holds_if_cameras_are_confounded_with_classes(tmp_path):
    misses = measure_corpus_misses(tmp_path, "modes-confounded_cameras1", 0, ("s0001",), "accuracy")

    assert max(misses) == 0


def test_interval_holds_if_sites_differ_strongly(tmp_path):
    name, metric = "modes-distinct_sites0", "balanced_accuracy"

    assert max(measure_corpus_misses(tmp_path, name, 2, ("s0000",), metric)) == 0


@mark_failure("the gain is overstated for a buyer with three cameras and weighted label groups")
def test_interval_holds_for_a_strong_penalty_and_several_cameras(tmp_path):
    name, seller_ids = "isotropic-strong_penalty4", ("s0000", "s0001", "s0002")

    assert measure_corpus_misses(tmp_path, name, 0, seller_ids, "auroc", draw_count=1) == [0]


def test_logistic_interval_holds_with_few_rows_for_each_feature():
    random, ranks = np.random.default_rng(0), np.arange(1, 769)
    encoder = ranks[:, None] ** -0.7 * np.linalg.qr(random.normal(size=(768, 768)))[0]
    means = random.normal(size=(4, 768)) * (ranks <= 12)

    def draw_rows(row_count, shuffled_count=0):
        labels = random.integers(4, size=row_count)
        features = (random.normal(means[labels]) @ encoder).astype(np.float32)
        random.shuffle(labels[:shuffled_count])
        return features, labels

    task = TaskData(*draw_rows(300), *draw_rows(3_000), ModelSpec(l2_penalty=0.1))
    records = draw_rows(2_000, shuffled_count=500)

    true_gain = measure_task_gain(task, [records])
    reference = draw_rows(2_000)
    assert max(measure_misses(reference, task, [records], true_gain, draw_count=3)) == 0
    # The screening estimate reads no label counts, so it sees few of the wrong labels.
    market = InProcessMarket(reference).add_sellers(clinic=records)
    (entry,) = market.create_valuator(task).rank_sellers(market.snapshot, ["clinic"], Tariff())
    assert measure_interval_miss(entry.gain_interval, true_gain) == 0


@mark_failure("a sketch shows few of the wrong labels that the MLP memorizes")
def test_approximate_mlp_ranking_interval_holds_with_few_rows_for_each_feature(tmp_path):
    name = "factors-few_rows_per_feature1"
    reference, task, (records,), true_gain = load_corpus_request(
        tmp_path, name, 3, ("s0000",), "accuracy"
    )
    market = InProcessMarket(reference).add_sellers(clinic=records)
    session, profiles = market.create_valuator(task).session, market.snapshot.profiles.values()

    entry = session.estimate_ranking_entry(profiles, is_exact=False)

    assert measure_interval_miss(entry.gain_interval, true_gain) == 0


def test_mlp_interval_holds_for_wide_nonlinear_features():
    random = np.random.default_rng(0)
    sample_rows = create_phases(random)

    def draw_rows(site_seed, row_count):
        features, labels = sample_rows(np.random.default_rng(site_seed), random, row_count)
        return features.astype(np.float32), labels

    task = TaskData(*draw_rows(1, 500), *draw_rows(1, 3_000), ModelSpec("mlp", 128, 1.0))
    records = draw_rows(2, 20_000)

    true_gain = measure_task_gain(task, [records])
    assert max(measure_misses(draw_rows(3, 2_000), task, [records], true_gain)) == 0


# The ground truth is the model at its iteration limit.
@pytest.mark.filterwarnings("ignore::sklearn.exceptions.ConvergenceWarning")
def test_interval_holds_if_wrong_labels_are_appended_to_a_small_clinic(tmp_path):
    simulation = MarketSimulation(tmp_path, tmp_path, "modes-small_clinics2")
    requests = RequestBuilder(simulation, TrueScores(), "relabelled_append").iterate_requests()

    request = next(x for x in requests if x.classifiers.stage == "logistic")

    (sample,) = (x for x in list_samples(request) if x.measurements.metric == "accuracy")
    assert describe_sample(sample)["coverage"] == 100


def test_calibration_has_schemas_of_over_128_classes():
    assert "large_schema" in load_constants().manifest.markets.layouts
