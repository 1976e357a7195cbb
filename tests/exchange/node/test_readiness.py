"""A node is ready only while it can serve a new task."""

import asyncio
import os
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from lattice_exchange.exchange.http.common_routes import get_readiness
from lattice_exchange.exchange.http.endpoints import ApiCall
from lattice_exchange.protocol.errors import LatticeError
from tests.exchange.market.harness import run_with_market

HEALTHY_DISK = {"f_bavail": 10**6, "f_frsize": 4096, "f_files": 10**6, "f_favail": 10**6}


async def request_readiness(node, start_worker):
    await node.market_caches.get_cache().refresh_snapshot()
    async with node.workers.supervise_workers(start_worker):
        await asyncio.sleep(0)
        return await get_readiness.handler(ApiCall(node.build_api_services(), None))


@run_with_market()
async def test_node_is_unready_while_its_disk_takes_no_writes(market, monkeypatch):
    node, start_worker = market.nodes[0], AsyncMock(return_value=Mock())

    for function_name, result, expected_problem in [
        ("statvfs", SimpleNamespace(**HEALTHY_DISK | {"f_bavail": 10}), "free disk space"),
        ("statvfs", SimpleNamespace(**HEALTHY_DISK | {"f_favail": 0}), "free inodes"),
        ("access", False, "not writable"),
    ]:
        with monkeypatch.context() as patch:
            patch.setattr(os, function_name, Mock(return_value=result))
            with pytest.raises(LatticeError, match=f"^unavailable.*data_dir.*{expected_problem}"):
                await request_readiness(node, start_worker)

        assert (await request_readiness(node, start_worker)).node_id == node.config.node_id


@run_with_market()
async def test_node_is_unready_while_no_worker_starts(market):
    with pytest.raises(LatticeError, match="no running worker"):
        await request_readiness(market.nodes[0], AsyncMock(side_effect=OSError))
