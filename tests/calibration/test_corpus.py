"""The corpus's markets keep their parties apart, and its committed scores are reproducible."""

import itertools

import numpy as np
import pytest

from calibration.corpus.catalogue import (
    SEALED_SOURCES,
    get_layout,
    get_source,
    is_available,
    is_held_out,
    list_held_out_names,
    list_market_names,
    load_market,
)
from calibration.corpus.embeddings import EmbeddingStore, ViewIndex
from calibration.corpus.layouts import (
    MISCALIBRATED_LAYOUTS,
    RANDOM_LAYOUTS,
    SMALL_LAYOUTS,
    VARIANT_LAYOUTS,
)
from calibration.corpus.market import SPLITS
from calibration.corpus.random_family import LATENTS
from calibration.corpus.synthetic_markets import draw_random_market
from calibration.corpus.tasks import list_tasks
from calibration.corpus.truth import METRICS, TrueScores, run_training
from calibration.fit import weight_requests
from calibration.requests import RequestKey
from lattice_exchange.datasets.reader import read_table

IMAGE_COUNT = 60_000
IMAGES_PER_PATIENT = 3


@pytest.fixture
def store(tmp_path):
    """A stand-in for an image set, whose features are the class and the camera."""
    images = np.repeat(np.arange(IMAGE_COUNT), 2)
    patients = images // IMAGES_PER_PATIENT
    for camera_set, camera_count in (("strong", 6), ("mild", 4)):
        store = EmbeddingStore(tmp_path, "cifar10", camera_set)
        cameras = np.random.default_rng(0).integers(camera_count, size=len(images))
        store.write_index(
            ViewIndex(np.arange(10).astype(str), patients % 10, images, patients, cameras)
        )
        features = np.column_stack([patients % 10, cameras]).astype(np.float16)
        np.save(store.get_features_path("dinov2"), features)
    return store


def list_tables(market):
    buyers = market.buyers.values()
    buyer_tables = [table for buyer in buyers for table in vars(buyer).values()]
    return [market.reference, *market.sellers.values(), *buyer_tables]


def test_a_third_of_the_sources_is_sealed_and_not_listed_by_default():
    all_sources = set(map(get_source, list_market_names(include_sealed=True)))

    assert all_sources - set(map(get_source, list_market_names())) == set(SEALED_SOURCES)
    assert 3 * len(SEALED_SOURCES) >= len(all_sources)


def test_each_miscalibrated_layout_has_held_out_markets_that_no_fit_accepts():
    names, listed_names = list_held_out_names(), list_market_names(include_sealed=True)

    assert set(VARIANT_LAYOUTS) == {f"{layout}_variant" for layout in MISCALIBRATED_LAYOUTS}
    assert set(map(get_layout, names)) == {*MISCALIBRATED_LAYOUTS, *VARIANT_LAYOUTS}
    assert not any(map(is_held_out, listed_names))
    for name in (*names, "isotropic-small_clinics_variant0"):
        with pytest.raises(ValueError, match=name):
            weight_requests([RequestKey(name, 0, ("s0000",), "validation", "full", False, False)])


@pytest.mark.parametrize("layout", VARIANT_LAYOUTS)
def test_variant_layout_draws_finite_rows(tmp_path, layout):
    market = load_market(tmp_path, f"isotropic-{layout}0")

    features, labels = market.buyers["b0000"].train.load_rows()

    assert features.shape == (len(labels), market.width)
    assert np.isfinite(features).all()


def test_confounded_seller_has_few_cameras_for_each_class_and_a_buyer_has_all(store):
    market = load_market(store.corpus_directory, "cifar10-dinov2-confounded_cameras0")

    for seller in market.sellers.values():
        classes, cameras = seller.load_features().astype(int).T
        counts = [np.sort(np.bincount(cameras[classes == x])) for x in np.unique(classes)]
        assert sum(x[-3:].sum() for x in counts) > 0.95 * len(classes)
    assert len(set(market.buyers["b0000"].train.load_features()[:, 1])) == 6


def test_real_market_is_available_only_with_its_embeddings(store):
    assert is_available(store.corpus_directory, "cifar10-dinov2-cameras0")
    assert not is_available(store.corpus_directory, "cifar10-resnet18-tail")


def test_buyers_span_three_cameras_that_a_seller_rarely_uses(store):
    market = load_market(store.corpus_directory, "cifar10-dinov2-cameras0")

    def list_cameras(table):
        return set(table.load_features()[:, 1])

    cameras = max((list_cameras(buyer.train) for buyer in market.buyers.values()), key=len)
    sellers = market.sellers.values()
    shares = [np.isin(seller.load_features()[:, 1], list(cameras)).mean() for seller in sellers]
    assert len(cameras) == 3
    assert min(shares) < 0.2


@pytest.mark.parametrize("name", [name for name, each in SMALL_LAYOUTS.items() if each.add_anomaly])
def test_anomaly_changes_rows_reproducibly_and_changes_their_fingerprint(name):
    layout, random = SMALL_LAYOUTS[name], np.random.default_rng(0)
    market = draw_random_market(name, "dermatology", layout, random)
    original_rows = [table.load_rows() for table in list_tables(market)]

    changed_market = layout.add_anomaly(market, random)

    changed_count = 0
    tables = zip(list_tables(market), list_tables(changed_market), original_rows, strict=True)
    for original, changed, rows in tables:
        np.testing.assert_equal(changed.load_rows(), changed.load_rows())
        np.testing.assert_equal(original.load_rows(), rows)
        if not all(map(np.array_equal, changed.load_rows(), rows)):
            changed_count += 1
            assert changed.fingerprint != original.fingerprint
    assert changed_count > 0


def test_committed_scores_cover_a_market_of_each_family_and_randomized_layout(tmp_path):
    names = [name for name in list_market_names(include_sealed=True) if get_source(name) in LATENTS]
    names_by_layout = {get_layout(name): name for name in names}
    names_by_source = {get_source(name): name for name in names}
    layouts, scores = names_by_layout.keys() & RANDOM_LAYOUTS.keys(), TrueScores()

    for name in {*names_by_source.values(), *map(names_by_layout.get, layouts)}:
        market = load_market(tmp_path, name)
        trainings = [each for task in list_tasks(market) for each in task.list_trainings()]
        assert all(scores.has_scores(market, training) for training in trainings), name


@pytest.mark.parametrize("layout", ["native", "tail", "binary", "cameras0", "rare_positives1"])
def test_no_patient_is_in_two_roles(store, layout):
    market = load_market(store.corpus_directory, f"cifar10-dinov2-{layout}")

    seller_images = np.concatenate([table.image_indices for table in market.sellers.values()])
    for buyer in market.buyers.values():
        tables = (market.reference, buyer.train, buyer.validation, buyer.test)
        roles = [seller_images, *(table.image_indices for table in tables)]
        for first, second in itertools.combinations(roles, 2):
            assert not np.isin(first // IMAGES_PER_PATIENT, second // IMAGES_PER_PATIENT).any()


def test_written_sellers_have_the_stated_label_errors_and_patients(store, tmp_path):
    market = load_market(store.corpus_directory, "cifar10-dinov2-native")
    features, labels = market.reference.load_rows()
    true_labels = labels[np.unique(features[:, 0], return_index=True)[1]]

    market.write_directory(tmp_path / "market")

    for seller_id, seller in market.sellers.items():
        table = read_table(tmp_path / "market" / "sellers" / f"{seller_id}.npz")
        is_wrong = table.labels != true_labels[table.features[:, 0].astype(int)]
        assert is_wrong.mean() == seller.label_error_rate
        assert (table.patients is not None) == seller.declares_patients


def test_keys_are_distinct_and_ignore_the_rounding_of_features(store):
    def compute_keys():
        market = load_market(store.corpus_directory, "cifar10-dinov2-binary")
        trainings = [each for task in list_tasks(market) for each in task.list_trainings()]
        return {training: training.compute_key(market) for training in trainings}

    keys, path = compute_keys(), store.get_features_path("dinov2")
    np.save(path, np.load(path) + 0.01)

    assert compute_keys() == keys
    assert len(set(keys.values())) == len(keys)


@pytest.mark.parametrize("name", ["modes-lean0", "parts-scales0"])
def test_committed_scores_are_complete_and_match_a_new_training(tmp_path, name):
    market, scores = load_market(tmp_path, name), TrueScores()
    tasks = list_tasks(market)
    training = tasks[0].get_training(tasks[0].mixes[0])

    measured = run_training(market, training)

    assert all(scores.has_scores(market, each) for task in tasks for each in task.list_trainings())
    expected = [scores.get_score(market, training, x, split) for split in SPLITS for x in METRICS]
    # Another BLAS kernel stops L-BFGS at a slightly different point.
    assert np.abs(np.subtract(measured[: len(expected)], expected)).mean() < 0.3


@pytest.mark.parametrize("name", ["patients-many_diagnoses0", "patients-rare_screening0"])
def test_patient_market_has_its_scores_and_no_patient_in_two_tables(tmp_path, name):
    market, scores = load_market(tmp_path, name), TrueScores()

    patients = [np.unique(table.image_indices) for table in list_tables(market)]

    trainings = [each for task in list_tasks(market) for each in task.list_trainings()]
    assert all(scores.has_scores(market, training) for training in trainings)
    assert len(np.unique(np.concatenate(patients))) == sum(map(len, patients))
    assert len(patients[1]) < len(market.sellers["s0000"].labels)
