import numpy as np
import pytest
from sklearn import metrics
from sklearn.linear_model import LogisticRegression
from sklearn.preprocessing import StandardScaler

from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.simulation import ground_truth, truth_cache
from lattice_exchange.simulation.generation import MarketSpec, generate_market
from lattice_exchange.simulation.market_directory import MarketDirectory

CENTERS = np.random.default_rng(0).normal(size=(3, 6))


def draw_rows(row_count, seed):
    random = np.random.default_rng(seed)
    labels = random.choice(3, row_count, p=[0.6, 0.3, 0.1])
    return (CENTERS[labels] + 1.5 * random.normal(size=(row_count, 6))).astype(np.float32), labels


TRAIN, VALIDATION, SELLER = draw_rows(60, 1), draw_rows(1_000, 2), draw_rows(2_000, 3)


def test_logistic_scores_equal_a_direct_fit():
    scaler = StandardScaler().fit(TRAIN[0])
    estimator = LogisticRegression(C=1 / 300).fit(
        scaler.transform(np.vstack([TRAIN[0], SELLER[0]])), np.append(TRAIN[1], SELLER[1])
    )
    probabilities = estimator.predict_proba(scaler.transform(VALIDATION[0]))
    labels, predictions = VALIDATION[1], probabilities.argmax(axis=1)

    scores = ground_truth.measure_scores(TRAIN, VALIDATION, [SELLER], ModelSpec(l2_penalty=300))

    assert [scores.accuracy, scores.balanced_accuracy, scores.auroc] == pytest.approx(
        [
            100 * metrics.accuracy_score(labels, predictions),
            100 * metrics.balanced_accuracy_score(labels, predictions),
            100 * metrics.roc_auc_score(labels, probabilities, multi_class="ovr"),
        ]
    )


def test_class_missing_from_training_has_zero_recall():
    train = (TRAIN[0][TRAIN[1] != 1], TRAIN[1][TRAIN[1] != 1])

    gain = ground_truth.measure_true_gain(train, VALIDATION, [SELLER], ModelSpec())

    assert gain.baseline.class_recalls[1] == 0
    assert gain.combined.class_recalls[1] > 30


@pytest.mark.parametrize("kind", ["logistic_regression", "mlp"])
def test_small_weight_limits_the_harm_of_a_mislabelled_seller(kind):
    sellers, model = [(SELLER[0], (SELLER[1] + 1) % 3)], ModelSpec(kind, 16, 10.0)

    pooled, weighted = (
        ground_truth.measure_scores(TRAIN, VALIDATION, sellers, model, seller_weights=weights)
        for weights in (None, [0.05])
    )

    assert weighted.accuracy > pooled.accuracy + 25


@pytest.mark.parametrize(("row_count", "expected_epoch_count"), [(2_560, 150), (40_000, 12)])
def test_mlp_schedule_has_both_minimums(row_count, expected_epoch_count):
    features, labels = draw_rows(row_count, 4)

    estimator = ground_truth.fit_mlp(features, labels, ModelSpec("mlp", 16, 5.0), None, seed=0)

    assert len(estimator.loss_curve_) == expected_epoch_count
    assert estimator.alpha == pytest.approx(5.0 * 256 / row_count)
    assert estimator._optimizer.learning_rate_init == 3e-4


def test_cache_is_keyed_by_content_model_and_weights(tmp_path, monkeypatch):
    spec = MarketSpec(family="teacher", seller_count=2, seller_row_counts=(500, 600))
    generate_market(tmp_path / "market", spec)
    market = MarketDirectory(tmp_path / "market")
    cache = truth_cache.TruthCache(market, tmp_path / "cache")
    calls = []

    def record_call(*arguments, **options):
        calls.append(arguments)
        return ground_truth.measure_scores(*arguments, **options)

    monkeypatch.setattr(truth_cache, "measure_scores", record_call)

    first = cache.get_scores("b0000", ["s0000", "s0001"], ModelSpec(), [0.1, 0.6])
    assert cache.get_scores("b0000", ["s0001", "s0000"], ModelSpec(), [0.6, 0.1]) == first
    assert len(calls) == 1
    cache.get_scores("b0000", ["s0000", "s0001"], ModelSpec(), [0.6, 0.1])
    cache.get_scores("b0000", ["s0000", "s0001"], ModelSpec(l2_penalty=2), [0.1, 0.6])
    market.get_seller_path("s0001").write_bytes(market.reference_path.read_bytes())
    cache.get_scores("b0000", ["s0000", "s0001"], ModelSpec(), [0.1, 0.6])
    assert len(calls) == 4
