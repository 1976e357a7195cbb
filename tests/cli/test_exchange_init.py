"""A second `lattice exchange init` renews a node's certificates, and changes nothing else."""

import shutil
import time
from datetime import timedelta
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from lattice_exchange.exchange.config import load_config
from lattice_exchange.exchange.market_keys import MarketKeys
from lattice_exchange.exchange.metrics import NodeMetrics
from lattice_exchange.exchange.node_registry import NodeRegistry
from lattice_exchange.exchange.parties.api_keys import hash_secret
from lattice_exchange.exchange.signing.key_files import KeyFiles, load_storage_key
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.network.certificates import create_signing_request, get_expiry_time
from lattice_exchange.protocol.signatures import read_key_file
from lattice_exchange.store.config import load_store_config
from testing.cli import call_lattice


@pytest.fixture
def initialize_node(tmp_path):
    call_lattice("replica", "provision", "--directory", tmp_path / "store", "db0", "db1", "db2")

    def run_command(node_id, *options, host="exchange-a"):
        arguments = ("exchange", "init", node_id, "--directory", tmp_path, "--host", host)
        return call_lattice(*arguments, *options)

    store_option = ("--store", tmp_path / "store" / "client" / "store.toml")
    assert (
        run_command("node-0", *store_option, "--api-port", "9443", "--no-archive").returncode == 0
    )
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
@pytest.mark.parametrize(
    "pattern",
    [
        "**/*.*",
        "ca.key",
        "signing.key",
        "operator-api-key",
        "derivation.key",
        "storage.key",
        "*/ca.key",
    ],
)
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


def test_added_node_gets_the_market_settings(initialize_node, tmp_path):
    first_file, added_file = (tmp_path / f"nodes/node-{index}/config.toml" for index in (0, 1))
    tables = "[market]\nhold_seconds=5.0"
    first_file.write_text(f"{first_file.read_text()}\n{tables}")

    initialize_node("node-1", "--store", tmp_path / "store" / "client" / "store.toml")

    assert load_config(added_file).market.hold_seconds == 5


@pytest.mark.usefixtures("initialize_node")
def test_replica_renewal_keeps_the_stores_settings_and_needs_its_authority(tmp_path):
    arguments = ("replica", "provision", "--directory", tmp_path / "store", "db0", "db1", "db3")
    store_file = tmp_path / "store" / "client" / "store.toml"
    store_file.write_text(store_file.read_text().replace("only = false", "only = true"))

    assert call_lattice(*arguments).returncode == 0
    config = load_store_config(store_file)
    assert (config.primary_only, config.addresses[2]) == (True, "db3:27017")

    (tmp_path / "store" / "authority").rename(tmp_path / "offline-authority")
    expected_files = read_files(tmp_path)
    assert "is absent" in call_lattice(*arguments).stderr
    assert read_files(tmp_path) == expected_files


@pytest.mark.usefixtures("initialize_node")
def test_node_watches_the_expiry_of_the_stores_certificate(tmp_path):
    store = load_store_config(tmp_path / "store" / "client" / "store.toml")
    authority = MarketKeys.load_or_create(tmp_path / "keys").authority
    request = create_signing_request(tmp_path / "key.pem")
    certificate_file = Path(store.tls.certificate_file)
    certificate_file.write_text(
        authority.sign_seller_request(request, "s", timedelta(days=1), issued_at=time.time())
    )
    config = load_config(tmp_path / "nodes" / "node-0" / "config.toml")
    metrics = NodeMetrics()

    NodeRegistry(replace(config, store=store), None, None, metrics, time.time, None, None)

    expiry_time = metrics.registry.get_sample_value("lattice_certificate_expiry_timestamp_seconds")
    assert expiry_time == get_expiry_time(certificate_file)


@pytest.mark.usefixtures("initialize_node")
def test_relative_store_path_does_not_depend_on_the_working_directory(tmp_path, monkeypatch):
    config_file, store = tmp_path / "nodes/node-0/config.toml", {"kind": "sqlite", "path": "db"}
    settings = msgspec.toml.decode(config_file.read_text())
    settings |= {"store": store, "buyer_stores": {"east": store}}
    config_file.write_bytes(msgspec.toml.encode(settings))
    monkeypatch.chdir(tmp_path)

    config = load_config(config_file)

    stores = (config.store, config.buyer_stores["east"], load_store_config(config_file))
    assert {item.path for item in stores} == {str(config_file.with_name("db"))}
    (tmp_path / "db").touch()
    with pytest.raises(LatticeError, match="give the absolute path"):
        load_config(config_file)


@pytest.mark.parametrize("node_id", ["node-0", "node-1"])
def test_changed_operator_key_is_refused_until_the_nodes_have_it(
    initialize_node, tmp_path, node_id
):
    store_option = ("--store", tmp_path / "store" / "client" / "store.toml")
    config_file = tmp_path / "nodes" / "node-0" / "config.toml"
    old_hash, new_hash = load_config(config_file).operator_key_hash, hash_secret("lxk_" + 43 * "n")
    (tmp_path / "keys" / "operator-api-key").write_text("lxk_" + 43 * "n")

    assert new_hash in initialize_node(node_id, *store_option).stderr

    config_file.write_text(config_file.read_text().replace(old_hash, new_hash))
    assert initialize_node(node_id, *store_option).returncode == 0


def test_renewal_with_other_replica_addresses_is_refused(initialize_node, tmp_path):
    store_file = tmp_path / "store" / "client" / "store.toml"
    store_file.write_text(store_file.read_text().replace("db2", "db3"))

    assert "db3" in initialize_node("node-0", "--store", store_file).stderr


def test_empty_operator_key_is_refused(initialize_node, tmp_path):
    (tmp_path / "keys" / "operator-api-key").write_text("\n")

    result = initialize_node("node-0", "--store", tmp_path / "store" / "client" / "store.toml")

    assert "at least 32 characters" in result.stderr
    assert hash_secret("") not in result.stderr


@pytest.mark.parametrize("key_length", [0, 31])
def test_short_operator_key_is_refused_for_the_first_node(tmp_path, key_length):
    MarketKeys.load_or_create(tmp_path / "keys")
    (tmp_path / "keys" / "operator-api-key").write_text(key_length * "k")

    result = call_lattice(
        "exchange",
        "init",
        "node-0",
        "--directory",
        tmp_path,
        "--host",
        "exchange-a",
        "--no-archive",
    )

    assert "at least 32 characters" in result.stderr
    assert list(tmp_path.rglob("config.toml")) == []


def test_option_that_an_existing_node_would_ignore_is_refused(initialize_node, tmp_path):
    store_option = ("--store", tmp_path / "store" / "client" / "store.toml")

    assert initialize_node("node-0", *store_option, "--api-port", 9443).returncode == 0
    for option, value in (("--api-port", 8443), ("--workers", 2), ("--listen-host", "other")):
        result = initialize_node("node-0", *store_option, option, value)
        assert f"{option} does not change" in result.stderr


@pytest.mark.parametrize("command", [None, "replace-authority", "replace-root-key"])
def test_node_gets_the_current_roots_but_not_their_keys(initialize_node, tmp_path, command):
    node_directory = tmp_path / "nodes" / "node-0"
    old_files = read_files(node_directory / "keys")
    if command is not None:
        assert call_lattice("exchange", command, "--directory", tmp_path).returncode == 0

    result = initialize_node("node-0", "--store", tmp_path / "store" / "client" / "store.toml")

    assert result.returncode == 0
    keys, files = MarketKeys.load_or_create(tmp_path / "keys"), read_files(node_directory)
    config = load_config(node_directory / "config.toml")
    assert config.root_public_key == keys.root_signer.public_key.hex()
    assert not {(keys.directory / x).read_bytes() for x in ("ca.key", "signing.key")} & {
        *files.values()
    }
    changed_names = {path.name for path, content in old_files.items() if files[path] != content}
    assert "signing.key" in changed_names
    assert "storage.key" not in changed_names
    assert ("ca.pem" in changed_names) == (command == "replace-authority")
    assert ("derivation.key" in changed_names) == (command == "replace-root-key")


def test_node_that_has_the_root_keys_loses_them_and_keeps_the_public_key(initialize_node, tmp_path):
    """Up to release 0.3.0, a node had copies of both root keys, and no other."""
    keys, node_keys = tmp_path / "keys", tmp_path / "nodes" / "node-0" / "keys"
    config_file = node_keys.with_name("config.toml")
    for directory in (keys, node_keys):
        (directory / "derivation.key").unlink()
        (directory / "storage.key").unlink()
        shutil.rmtree(directory / "seller-authority")
    for name in ("ca.key", "signing.key"):
        shutil.copy(keys / name, node_keys)
    fields = msgspec.toml.decode(config_file.read_bytes()) | {"ca_key_file": "keys/ca.key"}
    del fields["root_public_key"], fields["derivation_key_file"], fields["storage_key_file"]
    config_file.write_bytes(msgspec.toml.encode(fields))
    old_config, root_key = load_config(config_file), read_key_file(keys / "signing.key")
    public_key = KeyFiles.locate_files(old_config).load_signer().public_key
    storage_fingerprint = load_storage_key(old_config).fingerprint

    result = initialize_node("node-0", "--store", tmp_path / "store" / "client" / "store.toml")

    assert result.returncode == 0
    files = KeyFiles.locate_files(config := load_config(config_file))
    assert files.root_public_key == public_key != files.load_signer().public_key
    assert read_key_file(Path(config.derivation_key_file)).public_key() != root_key.public_key()
    assert Path(config.derivation_key_file).read_bytes() == (keys / "derivation.key").read_bytes()
    assert not (node_keys / "ca.key").exists()
    assert load_storage_key(config).fingerprint == storage_fingerprint


def test_derived_storage_key_survives_a_new_root_key(initialize_node, tmp_path):
    """Up to release 0.5.0, a market had no storage key."""
    config_file = tmp_path / "nodes" / "node-0" / "config.toml"
    for directory in (tmp_path, config_file.parent):
        (directory / "keys" / "storage.key").unlink()
    old_config = msgspec.structs.replace(load_config(config_file), storage_key_file=None)
    expected_fingerprint = load_storage_key(old_config).fingerprint

    assert call_lattice("exchange", "replace-root-key", "--directory", tmp_path).returncode == 0
    result = initialize_node("node-0", "--store", tmp_path / "store" / "client" / "store.toml")

    assert result.returncode == 0
    assert load_storage_key(load_config(config_file)).fingerprint == expected_fingerprint


def test_derivation_key_that_is_the_root_key_is_replaced_once(initialize_node, tmp_path):
    """Release 0.4.0 left the root key on the nodes of an upgraded market."""
    keys, node_keys = tmp_path / "keys", tmp_path / "nodes" / "node-0" / "keys"
    for directory in (keys, node_keys):
        shutil.copy(keys / "signing.key", directory / "derivation.key")
    contents = set()

    for _ in range(2):
        result = initialize_node("node-0", "--store", tmp_path / "store" / "client" / "store.toml")
        assert result.returncode == 0
        contents.add((node_keys / "derivation.key").read_bytes())

    assert len(contents) == 1
    assert (keys / "signing.key").read_bytes() not in contents


def test_new_market_needs_an_archive_or_its_explicit_omission(tmp_path):
    def run_init(node_id, *options):
        arguments = (node_id, "--directory", tmp_path, "--host", "exchange-a", *options)
        return call_lattice("exchange", "init", *arguments)

    archive_option = ("--archive", tmp_path / "archive")

    assert "--no-archive" in run_init("node-0").stderr
    assert "contradicts" in run_init("node-0", "--no-archive", *archive_option).stderr
    assert list(tmp_path.iterdir()) == []
    assert run_init("node-0", *archive_option).returncode == run_init("node-1").returncode == 0
    assert "contradicts" in run_init("node-2", "--no-archive").stderr
