"""The operator's steps that replace the keys of a local cluster."""

from pathlib import Path

import msgspec

from lattice_exchange.exchange.config import load_config
from lattice_exchange.exchange.market_keys import MarketKeys
from lattice_exchange.exchange.provisioning import NodeEndpoint, provision_node
from lattice_exchange.exchange.signing.key_files import KeyFiles
from lattice_exchange.simulation.cluster import readiness
from testing.cli import run_lattice_json


def load_node_signer(cluster, node_id):
    config = load_config(Path(cluster.state.get_process(node_id).config_file))
    return KeyFiles.locate_files(config).load_signer()


def run_key_command(cluster, *arguments):
    state = cluster.state
    environment = {
        "LATTICE_API_URLS": " ".join(state.api_urls),
        "LATTICE_API_KEY": state.operator_api_key,
        "LATTICE_CA_FILE": state.ca_file,
    }
    root_key = ("--root-key", cluster.state_directory / "keys" / "signing.key")
    return run_lattice_json("operator", *arguments, *root_key, environment=environment)


def restart_with_new_keys(cluster, *node_ids, waits_for_all_nodes=True):
    """Do what `lattice exchange init` and a restart do."""
    keys = MarketKeys.load_or_create(cluster.state_directory / "keys")
    for node_id in node_ids:
        cluster.stop_process(node_id)
    for node_id in node_ids:
        config_file = Path(cluster.state.get_process(node_id).config_file)
        config = load_config(config_file)
        endpoint = NodeEndpoint("127.0.0.1", config.api_port, config.gateway_port, "127.0.0.1")
        settings = msgspec.toml.decode(config_file.read_bytes())
        provision_node(config_file.parent, node_id, endpoint, keys, config.store, settings)
        cluster.start_process(node_id)
    if waits_for_all_nodes:
        readiness.wait_for_nodes(cluster.state)
