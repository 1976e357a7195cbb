"""Task creation on a real node without sellers."""

import asyncio

import numpy as np
import pytest

from lattice_exchange.exchange.config import load_config
from lattice_exchange.exchange.node_context import open_node
from lattice_exchange.exchange.provisioning import MarketKeys, NodeEndpoint, provision_node
from lattice_exchange.protocol.api import encode_dataset
from lattice_exchange.protocol.api_operator import AdmissionRequest, SchemaRequest
from lattice_exchange.protocol.api_quotes import TaskRequest
from lattice_exchange.store.config import SqliteConfig


def test_creation_outlives_its_caller_and_a_retry_does_not_prepare_again(tmp_path):
    config_file = provision_node(
        tmp_path / "node",
        "node",
        NodeEndpoint("127.0.0.1", 8443, 8444, "127.0.0.1"),
        MarketKeys.load_or_create(tmp_path / "keys"),
        SqliteConfig(str(tmp_path / "store.db")),
        {"worker_count": 1},
    )
    labels = np.arange(400) % 2
    rows = encode_dataset(np.random.default_rng(0).normal(labels[:, None], size=(400, 8)), labels)

    async def cancel_and_retry():
        async with open_node(load_config(config_file)) as node:
            await node.directory.admit_party(AdmissionRequest("buyer", "buyer"))
            await node.schemas.publish_schema(SchemaRequest(rows, ["0", "1"]))
            run_job, is_submitted, job_count = node.workers.run_for_buyer, asyncio.Event(), 0

            async def count_job(*arguments):
                nonlocal job_count
                job_count += 1
                is_submitted.set()
                return await run_job(*arguments)

            node.workers.run_for_buyer = count_job
            first = asyncio.create_task(node.tasks.create_task("buyer", TaskRequest(rows, rows)))
            await is_submitted.wait()
            first.cancel()
            with pytest.raises(asyncio.CancelledError):
                await first
            task = await node.tasks.create_task("buyer", TaskRequest(rows, rows))
            return task.validation_row_count, job_count

    assert asyncio.run(cancel_and_retry()) == (400, 1)
