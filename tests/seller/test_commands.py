"""The clinic's commands on a node that is not running."""

import json

import pytest

from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.seller.config import load_config, write_config
from testing.cli import run_lattice, run_lattice_json
from tests.seller.harness import write_records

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


def test_commit_is_queued_for_a_stopped_node(config_file, tmp_path):
    records_file = write_records(tmp_path / "records.npz", 500, seed=1)
    run_lattice("seller", "add", records_file, "--config", config_file)

    status = run_lattice_json("seller", "commit", "--config", config_file)

    assert status["record_count"] == 500
    assert (status["is_running"], status["is_enrolling"]) == (False, True)
    assert run_lattice_json("seller", "sent", "--config", config_file) == []


@pytest.mark.parametrize(
    ("arguments", "expected_code"),
    [
        ("ceiling nan", "invalid_request"),
        ("approve --purpose marketing", "invalid_request"),
        ("approve --buyer b0 --all-buyers", "invalid_request"),
        ("add missing.npz", "invalid_file"),
        ("add missing.npz --max-records-per-patient 0", "invalid_request"),
        ("erase", "invalid_request"),
        ("erase --batch 3", "not_found"),
        ("erase --patient P-1", "not_found"),
        ("commit", "empty_dataset"),
        ("reissue", "not_found"),
    ],
)
def test_invalid_command_changes_nothing(state, config_file, arguments, expected_code):
    settings = state.get_settings()

    options = ("--config", config_file, "--json")
    process = run_lattice("seller", *arguments.split(), *options, check=False)

    assert (process.returncode, json.loads(process.stderr)["code"]) == (1, expected_code)
    assert state.get_settings() == settings
