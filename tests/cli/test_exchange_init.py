"""A second `lattice exchange init` renews a node's certificates, and changes nothing else."""

from pathlib import Path

import pytest

from lattice_exchange.exchange.config import load_config
from lattice_exchange.exchange.provisioning import MarketKeys
from testing.cli import call_lattice


@pytest.fixture
def initialize_node(tmp_path):
    call_lattice("replica", "provision", "--directory", tmp_path / "store", "db0", "db1", "db2")

    def run_command(node_id, *options, host="node0"):
        arguments = ("exchange", "init", node_id, "--directory", tmp_path, "--host", host)
        return call_lattice(*arguments, *options)

    store_option = ("--store", tmp_path / "store" / "client" / "store.toml")
    assert run_command("node-0", *store_option, "--api-port", "9443").returncode == 0
    return run_command


def test_operator_key_survives_the_newline_that_an_editor_adds(tmp_path):
    api_key = MarketKeys.load_or_create(tmp_path).operator_api_key
    (tmp_path / "operator-api-key").write_text(f"{api_key}\n")

    assert MarketKeys.load_or_create(tmp_path).operator_api_key == api_key


def test_repeated_init_renews_the_certificate_and_keeps_edits(initialize_node, tmp_path):
    config_file = tmp_path / "nodes" / "node-0" / "config.toml"
    config_file.write_text(f"{config_file.read_text()}\n[market]\nhold_seconds = 5.0\n")
    expected_config = load_config(config_file)
    old_certificate = Path(expected_config.certificate_file).read_bytes()

    result = initialize_node("node-0", "--store", tmp_path / "store" / "client" / "store.toml")

    assert result.returncode == 0
    assert load_config(config_file) == expected_config
    assert Path(expected_config.certificate_file).read_bytes() != old_certificate


@pytest.mark.parametrize("node_id", ["node-0", "node-1"])
def test_forgotten_store_option_is_refused(initialize_node, tmp_path, node_id):
    assert "uses another store" in initialize_node(node_id).stderr
    assert [path.name for path in (tmp_path / "nodes").iterdir()] == ["node-0"]


def test_certificate_for_another_host_is_refused(initialize_node, tmp_path):
    store_option = ("--store", tmp_path / "store" / "client" / "store.toml")

    assert "advertised_host" in initialize_node("node-0", *store_option, host="other").stderr


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


@pytest.mark.parametrize("node_id", ["node-0", "node-1"])
@pytest.mark.parametrize("pattern", ["*", "ca.pem", "signing.key", "operator-api-key"])
def test_absent_market_key_is_not_generated_again(initialize_node, tmp_path, node_id, pattern):
    for path in (tmp_path / "keys").glob(pattern):
        path.unlink()
    expected_files = read_files(tmp_path)

    result = initialize_node(node_id, "--store", tmp_path / "store" / "client" / "store.toml")

    assert read_files(tmp_path) == expected_files
    assert "does not exist" in result.stderr


def test_keys_of_another_market_are_refused(initialize_node, tmp_path):
    (tmp_path / "keys").rename(tmp_path / "offline-keys")
    MarketKeys.load_or_create(tmp_path / "keys")
    expected_files = read_files(tmp_path)

    result = initialize_node("node-0", "--store", tmp_path / "store" / "client" / "store.toml")

    assert read_files(tmp_path) == expected_files
    assert "differs from" in result.stderr


def test_added_node_gets_the_buyer_stores_and_market_settings(initialize_node, tmp_path):
    first_file, added_file = (tmp_path / f"nodes/node-{index}/config.toml" for index in (0, 1))
    tables = f"[market]\nhold_seconds=5.0\n[buyer_stores.east]\nkind='sqlite'\npath='{tmp_path}/e'"
    first_file.write_text(f"{first_file.read_text()}\n{tables}")

    initialize_node("node-1", "--store", tmp_path / "store" / "client" / "store.toml")

    assert load_config(added_file).buyer_stores == load_config(first_file).buyer_stores
    assert load_config(added_file).market.hold_seconds == 5
