"""`mongod` uses IPv6 exactly if a replica has no other address."""

import pytest

from lattice_exchange.store.replication.config import ReplicaEndpoint, load_replica_config
from lattice_exchange.store.replication.data_directory import DataDirectory
from lattice_exchange.store.replication.messages import ReplicationError
from lattice_exchange.store.replication.provisioning import provision_replica_set
from lattice_exchange.store.replication.server import MongodServer
from testing.cli import call_lattice
from testing.replica_set import create_loopback_endpoints


@pytest.mark.anyio
@pytest.mark.parametrize(("peer_host", "has_flag"), [("::1", True), ("localhost", False)])
async def test_server_enables_ipv6_for_a_peer_without_an_ipv4_address(
    tmp_path, peer_host, has_flag
):
    endpoints = [*create_loopback_endpoints(2), ReplicaEndpoint(peer_host, 1, 2)]
    files = provision_replica_set(tmp_path, endpoints)
    (binary := tmp_path / "mongod").write_text('#!/bin/sh\necho "$@"\n')
    binary.chmod(0o700)
    directory = DataDirectory(files.data_directories[0], 0)
    server = MongodServer(load_replica_config(files.replica_config_files[0]), binary, directory)

    with pytest.raises(ReplicationError, match="mongod ended"):
        await server.start()
    await server.stop()

    assert ("--ipv6" in directory.log_path.read_text().split()) == has_flag


@pytest.mark.parametrize("address", ["::1", "fd00::2:27017", "[::1", "[::1]27017", "[db0]:27017"])
def test_malformed_ipv6_address_is_refused(tmp_path, address):
    result = call_lattice("replica", "provision", "--directory", tmp_path, address, "a", "b")

    assert result.returncode != 0
    assert "brackets" in result.stderr
