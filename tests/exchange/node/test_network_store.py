"""Trained networks survive their node, and a damaged copy is never accepted."""

import asyncio
from pathlib import Path

import pytest

from lattice_exchange.exchange.tasks.network_store import NetworkStore
from lattice_exchange.exchange.workers.cache_files import CacheDirectory, load_object, save_object
from testing.simulated_nodes import run_cluster

pytestmark = pytest.mark.anyio

CONTENT = bytes(range(256)) * 20_000


def write_networks(directory, damage):
    file = CacheDirectory(directory / "source").allocate_file("networks")
    save_object(CONTENT, file)
    Path(file).write_bytes(damage + Path(file).read_bytes()[len(damage) :])
    return file


async def publish_networks(cluster, directory, damage=b""):
    """Publish at `node-0`, and return each node's store once the copying has ended."""
    stores = {
        url: NetworkStore(node.peers, CacheDirectory(directory / url))
        for url, node in cluster.nodes.items()
    }
    stores["node-0"].publish_file("key", write_networks(directory, damage))
    await asyncio.wait(stores["node-0"]._publications._tasks.values())
    return stores


@pytest.mark.parametrize("site_index", range(3))
async def test_every_node_finds_the_networks_after_the_loss_of_a_site(tmp_path, site_index):
    async with run_cluster(node_count=9, worker_count=1) as cluster:
        stores = await publish_networks(cluster, tmp_path)
        assert len(list(tmp_path.glob("node-*/networks-*"))) <= 2
        for index in range(3 * site_index, 3 * site_index + 3):
            cluster.nodes[f"node-{index}"].state = "down"
            del stores[f"node-{index}"]

        for store in stores.values():
            assert load_object(await store.find_file("key")) == CONTENT
            assert await store.find_file("other key") is None


async def test_damaged_networks_are_not_copied(tmp_path):
    async with run_cluster(node_count=2, worker_count=1) as cluster:
        stores = await publish_networks(cluster, tmp_path, damage=b"damage")

        assert await stores["node-1"].find_file("key") is None
