"""Which exits of the server count against its files."""

import asyncio
import os
from unittest.mock import AsyncMock, Mock

import pytest

from lattice_exchange.store.replication.config import load_replica_config
from lattice_exchange.store.replication.data_directory import DataDirectory
from lattice_exchange.store.replication.messages import ReplicationError
from lattice_exchange.store.replication.provisioning import provision_replica_set
from lattice_exchange.store.replication.server import MongodServer
from testing.replica_set import create_loopback_endpoints


@pytest.mark.anyio
@pytest.mark.parametrize(
    ("message", "expected_count", "is_damaged"),
    [
        ("out of memory.", 0, False),
        ("handle-open: open: No space left on device", 0, False),
        ("Invariant failure", 1, False),
        ("potential hardware corruption, read checksum error for 4096B block", 1, True),
        ("handle-read: pread: failed to read 4096 bytes at offset 16384", 1, True),
    ],
)
async def test_crash_counts_by_the_log_of_that_run(tmp_path, message, expected_count, is_damaged):
    files = provision_replica_set(tmp_path, create_loopback_endpoints(3))
    binary = tmp_path / "mongod"
    binary.write_text(f"#!/bin/sh\necho '{message}'\nexit 14\n")
    binary.chmod(0o700)
    directory = DataDirectory(files.data_directories[0], min_free_megabytes=0)
    server = MongodServer(load_replica_config(files.replica_config_files[0]), binary, directory)
    directory.log_path.write_text("An earlier run: read checksum error, Too many open files\n")

    with pytest.raises(ReplicationError, match="exit_code=14"):
        await server.start()
    await server.stop()
    os.close(server._lock_descriptor)

    assert (server.crashes.crash_count, server.crashes.is_damaged) == (expected_count, is_damaged)


@pytest.mark.anyio
async def test_killed_server_is_not_running_if_its_stop_was_cancelled(tmp_path):
    files = provision_replica_set(tmp_path, create_loopback_endpoints(3))
    directory = DataDirectory(files.data_directories[0], min_free_megabytes=0)
    server = MongodServer(load_replica_config(files.replica_config_files[0]), tmp_path, directory)
    server._process = Mock(returncode=None, wait=AsyncMock(side_effect=asyncio.CancelledError))

    with pytest.raises(asyncio.CancelledError):
        await server.stop()

    os.close(server._lock_descriptor)
    assert not server.is_running
