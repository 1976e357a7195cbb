"""The object servers that the replicas' supervisors run."""

import asyncio
import json

import msgspec
import pytest
from prometheus_client import CollectorRegistry

from lattice_exchange.exchange.http.object_metrics import add_object_server_gauges
from lattice_exchange.store.config import load_store_config, open_object_store
from lattice_exchange.store.replication.config import load_replica_config
from lattice_exchange.store.settings import MongoConfig
from testing.cli import call_lattice, run_lattice_json
from testing.object_servers import list_stored_names
from testing.replica_set import run_replica_set
from testing.waiting import wait_until


def call_objects(config, method_name, *arguments):
    async def call_method():
        objects = await open_object_store(config)
        try:
            return await getattr(objects, method_name)(*arguments)
        finally:
            await objects.close()

    return asyncio.run(call_method())


def test_supervisors_start_and_restart_the_servers_and_a_replaced_replica_is_repaired(tmp_path):
    names = [f"keys/{index}" for index in range(12)]

    def list_states():
        result = call_lattice("replica", "status", "--config", config_file, "--json")
        return [row["objects"] for row in json.loads(result.stdout)]

    def wait_for_states(*expected_states):
        wait_until(lambda: tuple(list_states()) == expected_states, f"{expected_states=}")

    with run_replica_set(tmp_path, object_directory="disk") as replica_set:
        directories = [path.with_name("disk") for path in replica_set.files.replica_config_files]
        config_file = replica_set.files.replica_config_files[0]
        wait_for_states("ready", "ready", "ready")
        for name in names:
            call_objects(replica_set.store_config, "put_object", name, name.encode())
        replica_set.kill_replicas(1)
        (server,) = replica_set.list_object_servers(0)
        server.kill()
        wait_for_states("catching_up", "unreachable", "ready")
        asyncio.run(
            add_object_server_gauges(registry := CollectorRegistry(), replica_set.store_config)
        )
        directories[1].rename(tmp_path / "lost-disk")
        replica_set.start_replicas(1)
        wait_for_states("ready", "ready", "ready")

        assert replica_set.count_log_events(0, "object_server_restarting") == 1
        labels = [{"address": endpoint.object_address} for endpoint in replica_set.endpoints]
        is_ready, spare_bytes = (
            [registry.get_sample_value(f"lattice_object_server_{name}", item) for item in labels]
            for name in ("is_ready", "spare_bytes")
        )
        assert (is_ready, spare_bytes[1]) == ([0, 0, 1], None)
        assert spare_bytes[2] > 0
        copies = [name for directory in directories for name in list_stored_names(directory)]
        assert min(map(copies.count, names)) >= 2
        assert call_objects(replica_set.store_config, "get_object", names[0]) == b"keys/0"


@pytest.mark.parametrize(
    ("addresses", "expected_addresses"),
    [
        (("a", "b:5000", "c:65000:7"), ("a:28017", "b:6000", "c:64000")),
        (("a:1:2:3", "a:27017", "a:27019"), ("a:3", "a:28017", "a:28019")),
        (("[::1]", "[FD00:0::2]:5", "b"), ("[::1]:28017", "[fd00::2]:1005", "b:28017")),
    ],
)
def test_replicas_and_nodes_agree_on_the_object_ports(tmp_path, addresses, expected_addresses):
    files = run_lattice_json("replica", "provision", "--directory", tmp_path, *addresses)

    store_config = load_store_config(tmp_path / "client" / "store.toml")
    endpoints = [load_replica_config(tmp_path / x).endpoint for x in files["replica_config_files"]]
    assert store_config.list_object_addresses() == expected_addresses
    assert tuple(endpoint.object_address for endpoint in endpoints) == expected_addresses


def test_files_without_object_settings_use_the_default_ports(tmp_path):
    call_lattice("replica", "provision", "--directory", tmp_path, "a", "b", "c")
    table = msgspec.toml.decode((tmp_path / "client" / "store.toml").read_bytes())
    table = {key: value for key, value in table.items() if not key.startswith("object")}

    assert "object" not in (tmp_path / "replica-0" / "replica.toml").read_text()
    assert msgspec.convert(table, MongoConfig).list_object_addresses()[0] == "a:28017"


def test_object_port_that_another_server_uses_is_refused(tmp_path):
    result = call_lattice("replica", "provision", "--directory", tmp_path, "a:5000", "a:6000", "b")

    assert result.returncode != 0
    assert "two servers would listen" in result.stderr
