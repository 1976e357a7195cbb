"""The interval of `delivered_score` holds on new rows, over many validation sets."""

from types import SimpleNamespace

import numpy as np
import pytest

from lattice_exchange.models.metrics import Scorer
from lattice_exchange.models.network import apply_layers, compute_softmax
from lattice_exchange.protocol.specs import ModelSpec, OperatingPoint
from lattice_exchange.valuation.estimation.breakdown import Breakdown
from lattice_exchange.valuation.estimation.fusion.delivery import build_delivered_model
from lattice_exchange.valuation.pricing.delivered_interval import compute_score_margins
from lattice_exchange.valuation.types import TaskData
from testing.in_process_market import GaussianClasses, InProcessMarket


def measure_purchases(population, metric, point, validation_row_count, classes=None):
    """Return the lower ends, the test scores and the upper ends of 40 quotes that sell a model."""
    draw_records, class_count = population.draw_records, len(population.means)
    market = InProcessMarket(draw_records(max(2 * class_count, 40), 1))
    market.add_sellers(seller=draw_records(20_000, 2))
    train, results = draw_records(max(2 * class_count, 20), 3), []
    for seed in range(100, 400):
        validation = draw_records(validation_row_count, seed, classes)
        data = TaskData(*train, *validation, ModelSpec(), metric, operating_point=point)
        valuator = market.create_valuator(data)
        if (interval := market.request_quote(valuator).delivered_score_interval) is None:
            continue
        fusion = valuator.session.fusion
        fused = fusion.fuse_sellers(market.snapshot.profiles.values())
        layers = build_delivered_model(market.context, data, fusion, fused).layers
        features, labels = draw_records(3_000, seed + 1_000, classes)
        order = np.argsort(labels)
        scorer = Scorer.from_sorted_labels(labels[order], metric, point)
        score = scorer.compute_score(compute_softmax(apply_layers(layers, features[order])))
        results.append((interval[0], score, interval[1]))
        if len(results) == 40:
            return np.transpose(results)
    raise AssertionError(f"expected 40 quotes with lines, got {len(results)}")


def test_interval_is_centered_for_the_auroc_of_many_classes():
    lower, scores, upper = measure_purchases(GaussianClasses(60), "auroc", None, 600)

    assert np.mean((lower <= scores) & (scores <= upper)) >= 0.8
    assert abs(np.mean(scores - (lower + upper) / 2)) < np.mean(upper - lower) / 8


@pytest.mark.parametrize(
    ("separation", "specificity", "classes"),
    [(0.25, 0.99, [0, 1, 1, 1]), (0.4, 0.9, [0] * 79 + [1])],
    ids=["few negatives above the threshold", "few positives, often all detected"],
)
def test_interval_holds_for_sensitivity(separation, specificity, classes):
    population, point = GaussianClasses(2, separation=separation), OperatingPoint(1, specificity)

    lower, scores, upper = measure_purchases(population, "sensitivity", point, 1_600, classes)

    assert np.mean((lower <= scores) & (scores <= upper)) >= 0.8
    assert np.min(upper - lower) > 1


def measure_group_gains(specificity, row_count, random):
    """Return the sensitivity gains of a better model on two subgroups, and their intervals."""
    labels = np.repeat([0, 1], row_count // 2)
    logits = np.zeros((2, 2, row_count), np.float32)
    logits[:, 1] = np.outer([3.0, 4.5], labels) + random.normal(size=(2, row_count))
    logits[:, 1] += random.normal(size=row_count)
    task = SimpleNamespace(
        scorer=Scorer.from_sorted_labels(labels, "sensitivity", OperatingPoint(1, specificity)),
        class_count=2,
        validation_groups=np.arange(row_count) % 2,
        baseline_probabilities=[np.exp(logits[0])],
        design_effect=1.0,
        current_model=None,
    )
    breakdown = Breakdown.from_task(task, np.ones(row_count, bool))
    gains = breakdown.measure_gains(logits[1])
    return np.array([gains, *breakdown.compute_intervals(gains)])[:, -2:]


@pytest.mark.parametrize("specificity", [0.8, 0.95, 0.99, 0.999])
def test_subgroup_intervals_hold_at_each_specificity(specificity):
    random, is_covered = np.random.default_rng(0), []
    for _ in range(300):
        _, lower, upper = measure_group_gains(specificity, 2_000, random)
        gains = measure_group_gains(specificity, 3_000, random)[0]
        is_covered.append((lower <= gains) & (gains <= upper))

    assert 0.85 <= np.mean(is_covered) < 1


def measure_detection_score(metric, positive_share, separation, wrong_share, random):
    """Return the score of a fixed model on 3,000 new rows, and the ends of its interval."""
    labels = np.sort(random.random(3_000) < positive_share).astype(int)
    is_detectable = labels * (random.random(3_000) >= wrong_share)
    odds = np.exp(random.normal(size=3_000) + separation * is_detectable)
    likelihoods = np.stack([np.ones(3_000), odds])
    scorer = Scorer.from_sorted_labels(labels, metric, OperatingPoint(1))
    values, score = scorer.score_rows(likelihoods), scorer.compute_score(likelihoods)
    influences = scorer.compute_negative_influences(likelihoods)
    down, up = compute_score_margins(scorer, 2, values, influences, score, variance_factor=2.0)
    return score, score - down, score + up


@pytest.mark.parametrize("metric", ["partial_auroc", "average_precision"])
@pytest.mark.parametrize(
    ("positive_share", "separation", "wrong_share"),
    [(0.9, 2.0, 0.0), (0.3, 2.0, 0.0), (0.01, 3.0, 0.03)],
    ids=["few negatives", "balanced", "few positives, some undetectable"],
)
def test_interval_holds_for_detection_metrics(metric, positive_share, separation, wrong_share):
    random = np.random.default_rng(1)

    scores, lower, upper = np.transpose(
        [
            measure_detection_score(metric, positive_share, separation, wrong_share, random)
            for _ in range(1_000)
        ]
    )

    new_scores = np.roll(scores, 1)
    assert 0.85 <= np.mean((lower <= new_scores) & (new_scores <= upper)) < 0.98
