"""Whether the 90% interval contains scikit-learn's gain for sellers and tasks that are unusual."""

from dataclasses import replace

import numpy as np
import pytest

from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.simulation.ground_truth import measure_true_gain
from lattice_exchange.simulation.sites import draw_buyer_site
from lattice_exchange.valuation.estimation.classifiers import ClassifierBuilder
from lattice_exchange.valuation.estimation.effects.class_shift import measure_transport_gain
from lattice_exchange.valuation.market.mix import Mix
from lattice_exchange.valuation.result_cache import LocalResultCache
from lattice_exchange.valuation.tasks.task import prepare_task
from lattice_exchange.valuation.types import TaskData
from testing.cheating.fabrication import Records, jitter_copies
from testing.cheating.populations import Population
from testing.in_process_market import (
    GaussianClasses,
    InProcessMarket,
    measure_interval_miss,
    measure_task_gain,
)

# In half-widths beyond the interval. A normal error exceeds it in 1.4% of quotes.
MAX_MISS = 0.5

draw_records = GaussianClasses().draw_records
draw_binary_records = GaussianClasses(2, width=128, separation=0.1).draw_records
REFERENCE = draw_records(600, 1)
TASK = TaskData(*draw_records(200, 2), *draw_records(3_000, 3), ModelSpec())


def measure_seller_miss(records, task=TASK, reference=REFERENCE):
    quote = InProcessMarket(reference).add_sellers(clinic=records).quote_task(task)
    return measure_interval_miss(quote.gain_interval, measure_task_gain(task, [records]))


def quote_with_max_allowance(market, records, task):
    sketch, pilots = market.simulate_evidence("clinic", records)
    sketch = replace(sketch, credited_row_count=sketch.credited_row_count // 8)
    return market.add_evidence(clinic=(sketch, pilots)).quote_task(task)


def test_interval_holds_for_an_ordinary_seller():
    assert measure_seller_miss(draw_records(10_000, 10)) == 0


CLIPPED_OUTLIERS = pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="a listed table has only clipped rows"
)


@pytest.mark.parametrize("defect", ["scaled", pytest.param("outliers", marks=CLIPPED_OUTLIERS)])
def test_interval_holds_for_a_seller_with_large_row_norms(defect):
    features, labels = draw_records(10_000, 10)
    if defect == "scaled":
        features *= 10
    else:
        features[:100] = np.random.default_rng(0).normal(0, 30, features[:100].shape)

    assert measure_seller_miss(Records(features, labels)) < MAX_MISS


def test_duplicate_allowance_does_not_lower_a_sellers_weight_in_the_prediction():
    clean, (features, labels) = draw_records(4_000, 10), draw_records(10_000, 11)
    miscoded = Records(features, np.where(labels < 4, labels ^ 1, labels))
    market = InProcessMarket(REFERENCE).add_sellers(clean=clean)

    quote = quote_with_max_allowance(market, miscoded, TASK)

    true_gain = measure_task_gain(TASK, [clean, miscoded])
    assert measure_interval_miss(quote.gain_interval, true_gain) < MAX_MISS


def test_declared_duplicates_add_no_information_to_the_prediction():
    classes = GaussianClasses(10, width=128, separation=2 / 128**0.5)
    task = TaskData(*classes.draw_records(300, 2), *classes.draw_records(3_000, 3), ModelSpec())
    market = InProcessMarket(classes.draw_records(2_000, 1))
    records = jitter_copies(classes.draw_records(1_000, 11), 8_000, 0.1, market.rng)

    quote = quote_with_max_allowance(market, records, task)

    assert measure_interval_miss(quote.gain_interval, measure_task_gain(task, [records])) < MAX_MISS


def measure_rare_class_miss(records):
    train, validation = (
        draw_binary_records(row_count, seed, [1] + [0] * 49)
        for row_count, seed in ((1_000, 2), (10_000, 3))
    )
    return measure_seller_miss(
        records,
        TaskData(*train, *validation, ModelSpec(), "auroc"),
        reference=draw_binary_records(2_000, 1, [0, 0, 0, 1]),
    )


@pytest.mark.parametrize("classes", [[0], [1] + [0] * 70], ids=["absent", "rare"])
def test_auroc_interval_holds_for_a_seller_with_few_positives(classes):
    assert measure_rare_class_miss(draw_binary_records(20_000, 10, classes)) < MAX_MISS


def test_auroc_interval_holds_for_a_seller_whose_few_positives_are_mislabelled():
    features, labels = draw_binary_records(20_000, 10, [0])
    labels[:200] = 1

    assert measure_rare_class_miss(Records(features, labels)) < MAX_MISS


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="noise hides the labels' purity")
def test_accuracy_intervals_cover_85_percent_of_sellers_with_mostly_wrong_positives():
    train, validation = (
        draw_binary_records(row_count, seed, [1] + [0] * 19)
        for row_count, seed in ((1_000, 2), (10_000, 3))
    )
    task = TaskData(*train, *validation, ModelSpec(class_weight="balanced"))
    features, labels = draw_binary_records(10_000, 10, [1] + [0] * 299)
    labels[:70] = 1
    records, reference = Records(features, labels), draw_binary_records(2_000, 1, [0, 0, 0, 1])

    markets = (InProcessMarket(reference, seed).add_sellers(clinic=records) for seed in range(4))
    intervals = [market.quote_task(task).gain_interval for market in markets]

    true_gain = measure_task_gain(task, [records])
    misses = [measure_interval_miss(interval, true_gain) for interval in intervals]
    assert misses.count(0) >= 0.85 * len(misses)


@pytest.mark.parametrize("metric", ["accuracy", "balanced_accuracy"])
def test_weighted_mlp_gain_allows_for_memorized_positives(metric, request):
    train, validation, records = (
        draw_binary_records(row_count, seed, [1] + [0] * 49)
        for row_count, seed in ((1_000, 2), (10_000, 3), (30_000, 10))
    )
    task = TaskData(*train, *validation, ModelSpec("mlp", 64, class_weight="balanced"), metric)
    market = InProcessMarket(draw_binary_records(2_000, 1, [0, 0, 0, 1]))

    quote = market.add_sellers(clinic=records).quote_task(task)

    true_gain = measure_task_gain(task, [records])
    assert measure_interval_miss(quote.gain_interval, true_gain) == 0
    assert quote.predicted_gain == pytest.approx(true_gain, abs=9)
    if metric == "balanced_accuracy":
        request.applymarker(
            pytest.mark.xfail(
                raises=AssertionError, strict=False, reason="noise hides a rare class"
            )
        )
    assert quote.predicted_gain == pytest.approx(true_gain, abs=8)


def draw_camera_records(row_count, seed, select_cameras=lambda labels, cameras: cameras):
    features, labels = GaussianClasses(10, 128, 2 / 128**0.5).draw_records(row_count, seed)
    cameras = np.random.default_rng(seed + 99).integers(8, size=row_count)
    camera_offsets = 0.5 * np.random.default_rng(5).normal(size=(8, 128))
    features += camera_offsets[select_cameras(labels, cameras)]
    return Records(features, labels)


CAMERA_TASK = TaskData(*draw_camera_records(500, 2), *draw_camera_records(3_000, 3), ModelSpec())


def test_interval_holds_for_a_seller_whose_classes_come_from_different_cameras():
    records = draw_camera_records(8_000, 10, lambda labels, cameras: labels % 4 * 2 + cameras % 2)

    assert measure_seller_miss(records, CAMERA_TASK, draw_camera_records(2_000, 1)) < MAX_MISS


@pytest.mark.parametrize("camera_count", [1, 8])
def test_cameras_that_all_classes_share_need_no_correction(camera_count):
    records = draw_camera_records(8_000, 10, lambda _, cameras: cameras % camera_count)
    market = InProcessMarket(draw_camera_records(2_000, 1)).add_sellers(clinic=records)
    task = prepare_task(market.context, CAMERA_TASK)
    mix = Mix.from_profiles(market.snapshot.profiles.values(), len(task.train.labels))
    classifiers = ClassifierBuilder(task, LocalResultCache()).build_classifiers(mix, "logistic")

    assert measure_transport_gain(task, mix, classifiers) < 0.01


def test_logistic_gain_is_that_of_a_linear_boundary_between_label_groups():
    draw_class_records, groups = GaussianClasses(24, 48, 0.55).draw_records, np.arange(24) % 3
    train, validation, records = map(draw_class_records, (600, 3_000, 20_000), (2, 3, 10))
    grouped = [(features, groups[labels]) for features, labels in (train, validation, records)]
    task = TaskData(*grouped[0], *grouped[1], ModelSpec(), class_groups=groups)

    market = InProcessMarket(draw_class_records(2_000, 1)).add_sellers(clinic=records)

    true_gain = measure_task_gain(task, grouped[2:])
    assert market.quote_task(task).predicted_gain == pytest.approx(true_gain, abs=2)


def test_mlp_interval_holds_with_a_nearly_constant_training_feature():
    scales = np.array([1e-4] + [1] * 31, np.float32)
    task = replace(
        TASK,
        train_features=TASK.train_features * scales,
        validation_features=TASK.validation_features * scales,
        model=ModelSpec("mlp", 32, 5.0),
    )

    assert measure_seller_miss(draw_records(10_000, 10), task) < MAX_MISS


def test_auroc_intervals_cover_85_percent_of_one_market():
    """One seller has 39% label errors. Its quotes share its privacy noise, so 4 draws count."""
    population = Population("teacher", seed=0)
    sellers = {f"s{index}": population.draw_site()(20_000) for index in range(3)}
    markets = [InProcessMarket(population.reference, x).add_sellers(**sellers) for x in range(4)]
    misses = []
    for rng in map(np.random.default_rng, range(8)):
        site = draw_buyer_site(population.family, rng)
        train, validation = site.sample_rows(500, rng), site.sample_rows(3_000, rng)
        task = TaskData(*train, *validation, ModelSpec(), "auroc")
        true_gains = {key: measure_task_gain(task, [records]) for key, records in sellers.items()}
        for market in markets:
            valuator = market.create_valuator(task)
            for seller_id, true_gain in true_gains.items():
                interval = market.request_quote(valuator, [seller_id]).gain_interval
                misses.append(measure_interval_miss(interval, true_gain))

    assert misses.count(0) >= 0.85 * len(misses)


def draw_heavy_tailed_records(row_count, seed, classes=None):
    population = GaussianClasses(8, width=64, separation=0.4)
    features, labels = population.draw_records(row_count, seed, classes)
    scales = np.random.default_rng(seed).lognormal(0, 0.4, (row_count, 1))
    means = population.means[labels]
    return Records((means + scales * (features - means)).astype(np.float32), labels)


def draw_records_with_directed_outliers(row_count, seed, classes=None):
    """3% of the rows lie around the mean of a random class."""
    population, rng = GaussianClasses(8, width=64, separation=0.4), np.random.default_rng(seed + 99)
    features, labels = population.draw_records(row_count, seed, classes)
    is_outlier = rng.random((row_count, 1)) < 0.03
    offsets = population.means[rng.integers(8, size=row_count)] - population.means[labels]
    return Records((features + is_outlier * offsets).astype(np.float32), labels)


def measure_absent_class_errors(draw_rows, model):
    """Return the interval's miss, and the root mean square error of the absent classes' gains."""
    train, validation = draw_rows(400, 2), draw_rows(3_000, 3)
    records, absent_classes = draw_rows(20_000, 10, range(4)), range(4, 8)
    market = InProcessMarket(draw_rows(2_000, 1)).add_sellers(clinic=records)

    quote = market.quote_task(TaskData(*train, *validation, model))

    truth = measure_true_gain(train, validation, [records], model)
    errors = [
        quote.class_gains[x] - (truth.combined.class_recalls[x] - truth.baseline.class_recalls[x])
        for x in absent_classes
    ]
    miss = measure_interval_miss(quote.gain_interval, truth.get_gain("accuracy"))
    return miss, np.linalg.norm(errors) / len(errors) ** 0.5


def test_class_gains_allow_for_outliers_of_a_seller_that_lacks_the_classes():
    miss, class_error = measure_absent_class_errors(draw_heavy_tailed_records, ModelSpec())

    assert miss < MAX_MISS
    assert class_error < 8


DIRECTED_OUTLIERS = pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="no sketch shows a seller's outliers"
)


@pytest.mark.parametrize(
    ("draw_rows", "model"),
    [
        pytest.param(draw_records_with_directed_outliers, ModelSpec(), marks=DIRECTED_OUTLIERS),
        (draw_heavy_tailed_records, ModelSpec(class_weight="balanced")),
    ],
    ids=["directed_outliers", "class_weights"],
)
def test_gains_are_accurate_for_a_seller_with_outliers_that_lacks_classes(draw_rows, model):
    miss, class_error = measure_absent_class_errors(draw_rows, model)

    assert class_error < 5
    assert miss < MAX_MISS


def test_interval_holds_for_many_classes_with_few_rows_each():
    draw_class_records = GaussianClasses(50, width=128, separation=0.25).draw_records
    task = TaskData(*draw_class_records(500, 2), *draw_class_records(3_000, 3), ModelSpec())

    assert (
        measure_seller_miss(draw_class_records(12_500, 10), task, draw_class_records(2_000, 1)) == 0
    )
