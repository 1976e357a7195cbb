"""A seller that an earlier release left with IDs, an append and an erasure opens whole."""

import pytest

from lattice_exchange.privacy.allocation import DEFAULT_ALLOCATION
from lattice_exchange.privacy.budget import PrivacyBudget
from testing.cli import run_lattice, run_lattice_json
from tests.formats.fixture import RELEASES, assert_fields_preserved, select_releases

pytestmark = select_releases([release for release in RELEASES if release != "0.1.0"])
# What the reserve of a batch without pilots takes from its pilot share.
UNPILOTED_RESERVE_RHO = (0.63 - DEFAULT_ALLOCATION.pilot) * PrivacyBudget(10).total_rho


def run_seller_command(paths, *arguments):
    return run_lattice_json("seller", *arguments, "--config", paths.changed_seller_config)


def test_counts_and_budgets_are_preserved(paths, expectations):
    status = run_seller_command(paths, "status")
    budget = run_seller_command(paths, "budget")

    counts = [status[f"{name}_count"] for name in ("segment", "listed", "buffered")]
    assert counts == [2, 8_997, 200]
    for entry in budget:  # Format 5 takes the reserve from the other shares.
        former_pilot_rho = 0 if entry["reserve_rho"] < 0.4 else UNPILOTED_RESERVE_RHO
        entry["pilot_rho"] += former_pilot_rho
        entry["training_rho"] += entry["reserve_rho"] - former_pilot_rho
    assert_fields_preserved(expectations.changed_spent_budget, budget, "budget", tolerance=1e-9)


def test_stored_and_erased_records_are_not_added_again(paths):
    for path, erased_count in zip(paths.exports, (2, 1, 0), strict=True):
        result = run_lattice(
            "seller", "add", path, "--config", paths.changed_seller_config, "--json", check=False
        )

        assert "empty_dataset" in result.stderr
        assert f" {erased_count} were erased" in result.stderr
    assert run_seller_command(paths, "status")["record_count"] == 9_197


@pytest.mark.parametrize(
    ("option", "identifier", "expected_count"),
    [("--patient", "Mrn-002000", 2), ("--record-id", "Image-000100", 1)],
)
def test_stored_ids_still_name_their_records(paths, option, identifier, expected_count):
    report = run_seller_command(paths, "erase", option, identifier, "--offline")

    assert report["erased_count"] == expected_count
