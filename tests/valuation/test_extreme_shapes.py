"""Extreme shapes give finite valuations. With NUMBA_BOUNDSCHECK=1, every index is checked too."""

import numpy as np
import pytest

from lattice_exchange.datasets.transform import fit_transform
from lattice_exchange.protocol.specs import ModelSpec, OperatingPoint
from lattice_exchange.simulation.evidence import build_simulated_market, simulate_evidence
from lattice_exchange.simulation.tables import build_table
from lattice_exchange.valuation.statistics.context import build_context
from lattice_exchange.valuation.tasks.task import prepare_task
from lattice_exchange.valuation.types import Tariff, TaskData, ValuationRequest
from lattice_exchange.valuation.valuator import Valuator

SELLER_IDS = ("all_classes", "one_class")


def draw_rows(width, labels, seed):
    centers = np.random.default_rng(0).normal(size=(128, width)) * 3 / np.sqrt(width)
    noise = np.random.default_rng(seed).normal(size=(len(labels), width))
    return (centers[labels] + noise).astype(np.float32), labels


@pytest.fixture(scope="module", params=[(1, 2), (5, 128), (67, 5), (259, 3)], ids=str)
def shaped_market(request):
    width, class_count = request.param
    reference = draw_rows(width, np.arange(1_500) % class_count, 1)
    context = build_context(fit_transform(*reference), *reference, class_count)
    seller_labels = np.arange(130 * class_count) % class_count, np.full(300, class_count - 1)
    evidence = {}
    for seller_id, labels in zip(SELLER_IDS, seller_labels, strict=True):
        table = build_table(context.transform, *draw_rows(width, labels, len(labels)))
        evidence[seller_id] = simulate_evidence(context, seller_id, table, np.random.default_rng(0))
    return width, context, build_simulated_market(context, evidence)


@pytest.mark.parametrize(
    ("train_count", "validation_count", "model", "metric", "is_grouped"),
    [
        (2, 2, ModelSpec(), "auroc", False),
        (257, 513, ModelSpec(class_weight="balanced"), "sensitivity", True),
        (2, 257, ModelSpec("mlp", 17), "balanced_accuracy", False),
        (65, 101, ModelSpec("mlp", 1_024), "auroc", True),
    ],
)
def test_valuation_is_finite(
    shaped_market, train_count, validation_count, model, metric, is_grouped
):
    width, context, market = shaped_market
    groups = np.arange(context.class_count) % (2 if is_grouped else context.class_count)
    (train, train_labels), (validation, validation_labels) = (
        draw_rows(width, -np.arange(count) % context.class_count, seed)
        for seed, count in enumerate((train_count, validation_count), start=2)
    )
    data = TaskData(
        *(train, groups[train_labels], validation, groups[validation_labels], model, metric),
        class_groups=groups if is_grouped else None,
        operating_point=OperatingPoint(1, 0.9) if metric == "sensitivity" else None,
    )
    valuator = Valuator(prepare_task(context, data))

    for arguments in ([SELLER_IDS], [SELLER_IDS[1:]], [SELLER_IDS, 1]):
        valuation = valuator.value_request(market, ValuationRequest(*arguments), Tariff())

        lower, upper = valuation.gain_interval
        assert -100 <= lower <= valuation.predicted_gain <= upper <= 100
