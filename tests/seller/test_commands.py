"""The clinic's commands on a node that is not running."""

import json

import numpy as np
import pytest

from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.seller.config import load_config, write_config
from lattice_exchange.seller.state.accountant import Accountant
from testing.cli import run_lattice, run_lattice_json
from tests.seller.harness import (
    FEATURES,
    LABELS,
    add_new_records,
    add_selection,
    list_stored_indices,
    read_stored_bytes,
    write_records,
    write_selection,
    write_sheet,
)

CONFIG_TEXT = """
seller_id = "s0"
gateway_urls = ["wss://127.0.0.1:1"]
data_directory = "data"
tls = { ca_file = "ca.pem", certificate_file = "certificate.pem", key_file = "key.pem" }
"""


@pytest.fixture
def config_file(state, tmp_path):
    (tmp_path / "seller.toml").write_text(CONFIG_TEXT)
    return tmp_path / "seller.toml"


def test_relative_paths_start_at_the_configuration_file(config_file, tmp_path):
    config = load_config(config_file)

    assert config.data_directory == str(tmp_path / "data")
    assert config.tls.key_file == str(tmp_path / "key.pem")
    assert config.checkpoint_file is None


def test_written_configuration_has_a_version_and_another_one_is_refused(config_file):
    config = load_config(config_file)

    write_config(config_file, config)

    assert load_config(config_file) == config
    config_file.write_text(config_file.read_text().replace("version = 1", "version = 2"))
    with pytest.raises(LatticeError, match="unsupported_version"):
        load_config(config_file)


def test_unpublished_duplicate_allowance_is_refused(config_file):
    config_file.write_text(CONFIG_TEXT + "duplicate_allowance = 3")

    with pytest.raises(LatticeError, match="duplicate_allowance must be one of"):
        load_config(config_file)


def run_failing_command(config_file, *arguments):
    process = run_lattice("seller", *arguments, "--config", config_file, "--json", check=False)
    assert process.returncode == 1
    return json.loads(process.stderr)


def test_status_states_that_all_buyers_are_approved_by_default(config_file):
    arguments = ("seller", "status", "--config", config_file)

    assert "approved_buyer_ids all buyers" in " ".join(run_lattice(*arguments).stdout.split())
    assert run_lattice_json(*arguments)["approved_buyer_ids"] is None


def test_commit_for_a_stopped_node_succeeds_only_if_asked_to_queue(config_file, tmp_path):
    records_file = write_records(tmp_path / "records.npz", 500, seed=1)
    checked = run_lattice_json(
        "seller", "check", records_file, "--without-patients", "--config", config_file
    )
    added = run_lattice_json(
        "seller", "add", records_file, "--without-patients", "--config", config_file
    )

    error = run_failing_command(config_file, "commit")
    status = run_lattice_json("seller", "commit", "--no-wait", "--config", config_file)

    assert added | {"batch_id": None} == checked != added
    assert error["code"] == "unavailable"
    assert (status["record_count"], status["buffered_count"]) == (500, 500)
    assert (status["is_running"], status["is_enrolling"]) == (False, True)
    assert run_lattice_json("seller", "sent", "--config", config_file) == []


def test_class_that_the_patient_limit_would_omit_stops_the_commit(state, config_file):
    labels, patients = (np.arange(13_600) < 380).astype(int), np.arange(13_600) // 7
    options = {"max_records_per_patient": 8}
    add_new_records(state, 13_600, 1, options, labels=labels, patients=patients)

    dry_run = run_lattice("seller", "commit", "--dry-run", "--config", config_file)
    error = run_failing_command(config_file, "commit")

    assert "class '1' has 380 new records, and stays buffered" in dry_run.stderr
    assert "class '1'" in error["message"]
    assert Accountant(state).get_checkpoint().spending == ()
    assert not state.get_settings().is_enrollment_requested
    arguments = ("commit", "--allow-partial", "--no-wait", "--config", config_file)
    assert "cost_rho" in run_lattice("seller", *arguments).stderr
    assert state.get_settings().is_enrollment_requested


def test_every_file_of_an_erasure_is_erased(state, config_file, tmp_path):
    paths = [write_records(tmp_path / f"{seed}.npz", 10, seed) for seed in (1, 2)]
    for seed in (1, 2):
        add_new_records(state, 10, seed)
    arguments = ("erase", "--records", paths[0], "--records", paths[1], "--config", config_file)

    dry_run = run_lattice_json("seller", *arguments, "--dry-run")

    report = run_lattice_json("seller", *arguments, "--offline")
    assert dry_run | {"is_erasure_pending": True} == report
    assert (dry_run["erased_count"], state.get_settings().erasure_count) == (20, 1)


@pytest.mark.parametrize(
    "arguments",
    [
        *("--patient A --patient C", "--patient A --record-id 2", "--patient A --batch 3"),
        *("--patient C", "--record-id 2"),
    ],
)
def test_erasure_with_an_unmatched_name_changes_nothing(state, config_file, arguments):
    add_selection(state, [0, 1], patients=["A", "B"])
    version = state.get_store_version()

    error = run_failing_command(config_file, "erase", "--offline", *arguments.split())

    assert (error["code"], "nothing was erased" in error["message"]) == ("invalid_request", True)
    assert (state.get_store_version(), list_stored_indices(state)) == (version, [0, 1])
    assert not state.get_settings().is_erasure_pending
    assert add_selection(state, [2], patients=["C"]).record_count == 1


def test_allowed_unmatched_name_is_counted_and_blocked(state, config_file):
    add_selection(state, [0, 1], patients=["A", "B"])
    arguments = "erase --patient A --patient C --allow-unmatched --offline"

    report = run_lattice_json("seller", *arguments.split(), "--config", config_file)

    assert (report["erased_count"], report["unmatched_count"]) == (1, 1)
    add_selection(state, [2, 3], patients=["C", "D"])
    assert list_stored_indices(state) == [1, 3]


@pytest.mark.parametrize(
    ("arguments", "expected_code"),
    [
        ("ceiling nan", "invalid_request"),
        ("approve --purpose marketing", "invalid_request"),
        ("approve --buyer b0 --all-buyers", "invalid_request"),
        ("add missing.npz", "invalid_file"),
        ("add missing.npz --max-records-per-patient 0", "invalid_request"),
        ("approve --purpose none --purpose pilot", "invalid_request"),
        ("erase --patient P-1 --label-column dx", "invalid_request"),
        ("erase", "invalid_request"),
        ("erase --patient P-1 --withdraw", "invalid_request"),
        ("erase --batch 3", "not_found"),
        ("commit", "empty_dataset"),
        ("commit --dry-run --no-wait", "invalid_request"),
        ("reissue --no-wait --timeout-seconds 5", "invalid_request"),
        ("reissue", "not_found"),
    ],
)
def test_invalid_command_changes_nothing(state, config_file, arguments, expected_code):
    settings = state.get_settings()

    assert run_failing_command(config_file, *arguments.split())["code"] == expected_code
    assert state.get_settings() == settings


@pytest.mark.parametrize(
    ("command", "counted_field"),
    [
        ("link-ids", "moved_count"),
        ("correct-records", "relabelled_count"),
        ("replace-features", "replaced_count"),
        ("discard-batch", "discarded_count"),
        ("assign-ids", "record_id_count"),
    ],
)
def test_dry_run_reports_the_change_without_making_it(state, config_file, command, counted_field):
    add_selection(state, [0, 1], patients=["A", "B"])
    batch_id = add_selection(state, [2], {"uses_feature_hashes": True}, record_id=None).batch_id
    argument = {
        "link-ids": lambda: write_sheet(state, patient_id=["A"], same_as=["B"]),
        "correct-records": lambda: write_sheet(state, record_id=[0], label=[1 - LABELS[0]]),
        "replace-features": lambda: write_selection(state, [0], features=FEATURES[[9]]).path,
        "discard-batch": lambda: batch_id,
        "assign-ids": lambda: write_selection(state, [2]).path,
    }[command]()
    arguments = ("seller", command, argument, "--config", config_file)
    stored = state.get_settings(), read_stored_bytes(state.directory / "records")

    dry_run = run_lattice_json(*arguments, "--dry-run")

    assert (state.get_settings(), read_stored_bytes(state.directory / "records")) == stored
    assert (run_lattice_json(*arguments), dry_run[counted_field]) == (dry_run, 1)
    assert state.get_settings().decision_count == 1
