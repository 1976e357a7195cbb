"""The corpus's markets keep their parties apart, and its committed scores are reproducible."""

import itertools

import numpy as np
import pytest

from calibration.corpus.catalogue import load_market
from calibration.corpus.embeddings import EmbeddingStore, ViewIndex
from calibration.corpus.market import SPLITS
from calibration.corpus.tasks import list_tasks
from calibration.corpus.truth import METRICS, TrueScores, run_training
from lattice_exchange.datasets.reader import read_table

IMAGE_COUNT = 60_000
IMAGES_PER_PATIENT = 3


@pytest.fixture
def store(tmp_path):
    """A stand-in for an image set, whose single feature is the class."""
    store = EmbeddingStore(tmp_path, "cifar10")
    images = np.repeat(np.arange(IMAGE_COUNT), 2)
    patients = images // IMAGES_PER_PATIENT
    cameras = np.random.default_rng(0).integers(4, size=len(images))
    store.write_index(
        ViewIndex(np.arange(10).astype(str), patients % 10, images, patients, cameras)
    )
    np.save(store.get_features_path("dinov2"), (patients[:, None] % 10).astype(np.float16))
    return store


@pytest.mark.parametrize("layout", ["native", "tail", "binary"])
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
    true_labels = labels[np.unique(features, return_index=True)[1]]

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


def test_committed_scores_are_complete_and_match_a_new_training(tmp_path):
    market, scores = load_market(tmp_path, "modes-lean0"), TrueScores()
    tasks = list_tasks(market)
    training = tasks[0].get_training(tasks[0].mixes[0])

    measured, _ = run_training(market, training)

    assert all(scores.has_scores(market, each) for task in tasks for each in task.list_trainings())
    expected = [scores.get_score(market, training, x, split) for split in SPLITS for x in METRICS]
    # Another BLAS kernel stops L-BFGS at a slightly different point.
    assert np.abs(np.subtract(measured, expected)).mean() < 0.3
