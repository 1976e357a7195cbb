"""A short run of `benchmarks.changing_tables`: a clinic appends, erases and corrects."""

from lattice_exchange.simulation.generation import MarketSpec
from testing.changing_tables import comparison
from testing.changing_tables.scenario import Scenario
from testing.changing_tables.timeline import ClinicSpec

CLINIC = ClinicSpec(
    "clinic", 20_000, week_count=6, weekly_row_count=5_000, erasure_count=3, correction_count=1
)
# A node's privacy noise cannot be seeded, and moves the ratio of the errors by about 15%.
# `tests/valuation/pricing/test_growing_listing.py` asserts that ratio without a margin.
ERROR_MARGIN = 0.5


def test_changed_listing_is_quoted_like_a_fresh_enrollment(tmp_path):
    scenario = Scenario(tmp_path, MarketSpec(seed=901, buyer_count=4), [CLINIC], purchase_count=2)

    runs, failure_count = comparison.replay_clinics(scenario, tmp_path / "cluster", print)

    run = runs["clinic"]
    first, last = run.snapshots[0], run.snapshots[-1]
    assert (failure_count, run.purchase_counts) == (0, {"delivered": 2})
    assert run.spent_epsilon <= run.ceiling_epsilon
    assert last.credited_row_count > 0.9 * run.record_count
    assert last.pilot_count == first.pilot_count * last.segment_count > first.pilot_count
    fresh_estimates = comparison.quote_fresh_enrollments(
        scenario, tmp_path, {"clinic": CLINIC.week_count}
    )
    true_gains = scenario.measure_true_gains("clinic", CLINIC.week_count, process_count=1)
    changed = comparison.summarize_estimates(last.estimates, true_gains)
    fresh = comparison.summarize_estimates(fresh_estimates["clinic"], true_gains)
    assert changed.absolute_error <= 1.5 * fresh.absolute_error + ERROR_MARGIN
    assert changed.price_cents >= 0.8 * fresh.price_cents > 0
