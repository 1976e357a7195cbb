"""The proxy that cuts replicas' links must know which replica opened each connection."""

import asyncio
import os
import socket
from types import SimpleNamespace

import pytest

from lattice_exchange.simulation.cluster.ports import LOOPBACK_HOST, reserve_port
from testing.replica_network import BIND_HOST, ReplicaNetwork
from testing.waiting import wait_until

CONNECTION_COUNT = 40


def is_listening(port):
    with socket.socket() as probe:
        return probe.connect_ex((LOOPBACK_HOST, port)) == 0


def connect_from_port(source_port, host, port):
    connection = socket.socket()
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    connection.bind((LOOPBACK_HOST, source_port))
    connection.connect((host, port))
    return connection


async def echo_first_byte(reader, writer):
    writer.write(await reader.read(1))
    writer.close()


async def send_beside_same_port_pair(port):
    """Send through the proxy while another process has a connection with the same two ports."""
    source_port = reserve_port()
    with connect_from_port(source_port, BIND_HOST, port) as connection:
        owner = await asyncio.create_subprocess_exec("sleep", "600", stdin=connection)
    connection = connect_from_port(source_port, LOOPBACK_HOST, port)
    reader, writer = await asyncio.open_connection(sock=connection)
    writer.write(b"x")
    reply = await reader.read(1)
    writer.close()
    owner.kill()
    await owner.wait()
    return reply


@pytest.mark.anyio
async def test_link_is_rejected_if_another_connection_has_the_same_ports():
    port = reserve_port()
    endpoint = SimpleNamespace(list_ports=lambda: [port])
    network = ReplicaNetwork(
        SimpleNamespace(endpoints=[endpoint], index_process_ids=lambda: {os.getpid(): 1})
    )

    async with await asyncio.start_server(echo_first_byte, BIND_HOST, port):
        relay = asyncio.create_task(network.run())
        await asyncio.to_thread(wait_until, lambda: is_listening(port), "the proxy listens")
        assert await send_beside_same_port_pair(port) == b"x"
        network.reject_links(0, 1)
        replies = [await send_beside_same_port_pair(port) for _ in range(CONNECTION_COUNT)]
        network.stop()
        await relay

    assert replies.count(b"") == CONNECTION_COUNT
