"""A short run of the seller-cheat benchmark, through real processes.

The market is seeded. Privacy noise never is, so the limits are checked only where it is small.
"""

import pytest

from lattice_exchange.simulation.truth_cache import TruthCache
from testing.cheating.catalogue import CHEATS_BY_NAME, Cheat
from testing.cheating.markets import CHEAT_MARKET, build_scenarios
from testing.cheating.seller_trials import list_tasks, run_scenario

REAL_ROW_COUNT = 5_000
# For every single quote. The promised 0.5 is a 95th percentile, which tests/cheating asserts.
MAX_EXCESS_GAIN = 1.0
REJECTED_CHEATS = (
    Cheat("false-sketch", engine="false-sketch"),
    Cheat("inflated-count", engine="inflated-count"),
    CHEATS_BY_NAME["repeated-record"],
    # At this size, ten copies pass about one draw of the projections in 50.
    Cheat("copies-20", engine="twenty-copies"),
)
LISTED_CHEAT_NAMES = ("generator-gaussian", "noise-padding", "reference-jitter", "identities-exact")


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    return tmp_path_factory.mktemp("cheating")


@pytest.fixture(scope="module")
def scenarios(directory):
    listed_cheats = [CHEATS_BY_NAME[name] for name in (*LISTED_CHEAT_NAMES, "swapped-table")]
    return build_scenarios(
        directory, CHEAT_MARKET, [*REJECTED_CHEATS, *listed_cheats], REAL_ROW_COUNT
    )


@pytest.fixture(scope="module")
def outcomes(directory, scenarios):
    # A random audit could delist a cheat before its payment's audit, which the tests assert on.
    options = {"worker_count": 2, "random_audit_interval_seconds": 1e9}
    return run_scenario(scenarios[1], directory / "state", **options).by_cheat


@pytest.mark.parametrize("cheat", REJECTED_CHEATS, ids=lambda cheat: cheat.name)
def test_exchange_rejects_the_enrollment(outcomes, cheat):
    assert outcomes[cheat.name].states == ["rejected"]


def test_swapped_table_voids_the_payment(outcomes):
    assert outcomes["swapped-table"].payment_status == "voided"


def test_later_copies_leave_the_original_listed_and_paid(outcomes):
    assert outcomes["identities-exact"].states[0] == "listed"
    assert outcomes["identities-exact"].payment_status == "settled"


@pytest.mark.parametrize("name", LISTED_CHEAT_NAMES)
def test_priced_gain_stays_near_the_true_gain_of_the_real_records(
    directory, scenarios, outcomes, name
):
    honest = scenarios[0]
    cache = TruthCache(honest.market, directory / "truth")
    for (buyer_id, model), offer in zip(
        list_tasks(honest.market), outcomes[name].offers, strict=True
    ):
        true_gain = cache.get_true_gain(buyer_id, honest.identities[name], model)
        assert offer.priced_gain <= max(0, true_gain.get_gain("accuracy")) + MAX_EXCESS_GAIN
