"""A seeded market of the outcome audits' benchmark, and the shares in its report."""

import statistics

import pytest

from lattice_exchange.simulation.generation import MarketSpec
from testing.cheating.audit_pilots import ENGINES_BY_BEHAVIOR, HONEST
from testing.cheating.outcome_audits import Audit, audit_market, format_report


@pytest.mark.parametrize("row_count", [30_000, 70_000], ids=["logistic_only", "with_mlp"])
def test_honest_sellers_pass_and_a_seller_that_stops_training_loses_more(tmp_path, row_count):
    spec = MarketSpec(seed=1, seller_count=2, seller_row_counts=(row_count,) * 2, buyer_count=2)

    audits = audit_market(spec, tmp_path)

    mean_losses = {
        behavior: statistics.mean(audit.loss for audit in audits if audit.behavior == behavior)
        for behavior in ENGINES_BY_BEHAVIOR
    }
    assert mean_losses["returns the start"] > mean_losses[HONEST]
    assert not any(audit.is_failed for audit in audits if audit.behavior == HONEST)


def test_honest_seller_that_can_barely_afford_its_audit_passes(tmp_path):
    spec = MarketSpec(seed=326, seller_count=1, seller_row_counts=(20_000,))

    assert [audit for audit in audit_market(spec, tmp_path) if audit.is_failed] == []


def test_report_pools_the_audits_of_all_markets():
    passed = Audit(HONEST, "MLP", "accuracy", 3_000, 1.0, is_failed=False, is_delisted=False)
    failed = passed._replace(loss=9.0, is_failed=True)

    report = format_report([[passed, passed, passed], [failed]])

    assert "| honest, MLP, all tasks | 1.0 | 25.0% (0.0% to 100.0%) of 4 | 100.0%" in report
