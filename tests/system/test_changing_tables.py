"""A short run of `benchmarks.changing_tables`: a clinic appends, erases and corrects."""

from concurrent.futures import ThreadPoolExecutor

from lattice_exchange.simulation.generation import MarketSpec
from testing.changing_tables import comparison
from testing.changing_tables.scenario import Scenario
from testing.changing_tables.timeline import ClinicSpec

CLINIC = ClinicSpec(
    "clinic", 20_000, week_count=6, weekly_row_count=5_000, erasure_count=3, correction_count=1
)
MAX_ERROR_RATIO = 1.5
MIN_PRICE_RATIO = 0.8
# Privacy noise is not seeded, and moves the error of one enrollment by about 10%.
FRESH_ENROLLMENT_COUNT = 3


def test_changed_listing_is_quoted_like_a_fresh_enrollment(tmp_path):
    scenario = Scenario(tmp_path, MarketSpec(seed=901, buyer_count=8), [CLINIC], purchase_count=2)

    with ThreadPoolExecutor(1) as executor:
        weeks = {"clinic": CLINIC.week_count}
        enrollments = [
            executor.submit(comparison.quote_fresh_enrollments, scenario, tmp_path, weeks)
            for _ in range(FRESH_ENROLLMENT_COUNT)
        ]
        runs, failure_count = comparison.replay_clinics(scenario, tmp_path / "cluster", print)

    run = runs["clinic"]
    first, last = run.snapshots[0], run.snapshots[-1]
    assert (failure_count, run.purchase_counts) == (0, {"delivered": 2})
    assert run.spent_epsilon <= run.ceiling_epsilon
    assert last.credited_row_count > 0.75 * run.record_count
    assert last.pilot_count == first.pilot_count * last.segment_count > first.pilot_count
    fresh_estimates = [item for future in enrollments for item in future.result()["clinic"]]
    true_gains = scenario.measure_true_gains("clinic", CLINIC.week_count, process_count=2)
    changed = comparison.summarize_estimates(last.estimates, true_gains)
    fresh = comparison.summarize_estimates(fresh_estimates, true_gains * FRESH_ENROLLMENT_COUNT)
    assert changed.absolute_error <= MAX_ERROR_RATIO * fresh.absolute_error
    assert changed.price_cents >= MIN_PRICE_RATIO * fresh.price_cents > 0
