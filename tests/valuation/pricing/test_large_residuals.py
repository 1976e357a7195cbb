"""The audit of an honest table whose features are extreme where the projection drops them."""

import numpy as np
import pytest

from lattice_exchange.simulation.tables import build_table
from lattice_exchange.valuation.pilots.models import PilotModel
from lattice_exchange.valuation.pilots.shortfall import has_sketch_shortfall, is_table_shifted
from testing.cheating.audit_histories import FAKES, simulate_trials
from testing.cheating.fabrication import Records
from testing.cheating.simulated_evidence import build_market_context
from tests.valuation.pricing.test_alignment import list_failures

WIDTH, CLASS_COUNT, ROW_COUNT = 384, 4, 60_000


def simulate_linear_audit(deviation, offset_count, common_deviation=0):
    """Add `offset_count` random offsets in the dropped directions: 1, or one for each row."""
    rng = np.random.default_rng(1)
    means = rng.normal(0, 2 / WIDTH**0.5, (CLASS_COUNT, WIDTH))

    def draw_records(count):
        labels = rng.integers(CLASS_COUNT, size=count)
        return Records(rng.normal(means[labels]).astype(np.float32), labels)

    context = build_market_context(draw_records(2_000), CLASS_COUNT)
    features, labels = draw_records(ROW_COUNT)
    compute_residuals = context.transform.compute_residuals
    offsets = compute_residuals(rng.normal(size=(offset_count, WIDTH)))
    offsets -= compute_residuals(np.zeros((1, WIDTH)))
    if common_deviation:
        features = features + rng.normal(0, common_deviation, WIDTH)
    table = build_table(context.transform, features + deviation * offsets, labels)
    (trial,) = simulate_trials(context, table, table, "unchanged", rng, has_challenge=True)
    return context, trial, Records(features, labels), deviation * offsets


@pytest.mark.parametrize("offset_count", [1, ROW_COUNT], ids=["offset", "scale"])
def test_only_faked_updates_fail_with_large_residuals(offset_count):
    context, trial, *_ = simulate_linear_audit(50, offset_count)

    assert list_failures(context, trial) == set(FAKES)


def test_pilot_with_large_residuals_scores_its_own_site_like_the_reference_set():
    context, trial, (features, labels), offsets = simulate_linear_audit(30, ROW_COUNT)

    def measure_accuracy(rows):
        logits = PilotModel.from_result(trial.solo).compute_logits(context.build_input_rows(rows))
        return np.mean(logits.argmax(axis=0) == labels)

    assert measure_accuracy(features + offsets) > measure_accuracy(features) - 0.05


def test_honest_seller_with_an_extreme_offset_has_no_shortfall():
    context, trial, *_ = simulate_linear_audit(100, 1)

    assert is_table_shifted(context, trial.sketch)
    assert not has_sketch_shortfall(context, trial.sketch, trial.audits["honest"], trial.solo, {})
    assert list_failures(context, trial) == set(FAKES)


# Other BLAS kernels draw other noise, and some draws pass.
@pytest.mark.xfail(raises=AssertionError, strict=False, reason="the clipped rows have no signal")
def test_honest_seller_with_an_extreme_offset_in_every_feature_has_useful_updates():
    context, trial, *_ = simulate_linear_audit(0, 1, common_deviation=100)

    assert "honest" not in list_failures(context, trial)
