"""Uploads that meet a full disk or a failing object store."""

import asyncio
import subprocess
import sys
from unittest.mock import AsyncMock

import pytest

from lattice_exchange.exchange.tasks import storage_quota
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from tests.exchange.node.test_tasks import open_node_with_buyer

# The file size limit fails each write as a full disk does.
FAILED_WRITE_SCRIPT = """
import asyncio, gc, pathlib, resource, signal, sys
from lattice_exchange.exchange.tasks.chunk_cache import ChunkCache
from lattice_exchange.exchange.workers.cache_files import CacheDirectory

async def fail_write():
    chunks = ChunkCache(None, None, CacheDirectory(pathlib.Path(sys.argv[1])))
    try:
        await chunks.cache_chunk("buyer", memoryview(bytes(2**20))[1:])
    except OSError as error:
        error.cycle = error
        print("refused")

signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
resource.setrlimit(resource.RLIMIT_FSIZE, (1_000, 1_000))
for _ in range(3):
    asyncio.run(fail_write())
    gc.collect()
"""


def test_failed_write_of_a_chunk_does_not_crash_the_process(tmp_path):
    command = [sys.executable, "-c", FAILED_WRITE_SCRIPT, tmp_path / "cache"]

    result = subprocess.run(command, capture_output=True, text=True, check=False)

    assert (result.returncode, result.stdout, result.stderr) == (0, "refused\n" * 3, "")


def test_refused_uploads_do_not_use_the_quota(tmp_path, monkeypatch):
    monkeypatch.setattr(storage_quota, "BYTES_PER_DAILY_TASK", 0)
    monkeypatch.setattr(storage_quota, "_PREPAID_BYTES", 0)
    monkeypatch.setattr(storage_quota, "MIN_LIMIT_BYTES", 2**20)

    async def upload_chunks():
        async with open_node_with_buyer(tmp_path) as node:

            async def upload_chunk(value):
                content = bytes([value]) * 2**20
                await node.tasks.chunks.receive_chunk("buyer", content, write_behind=False)

            with monkeypatch.context() as patch:
                refuse = AsyncMock(side_effect=LatticeError(ErrorCode.UNAVAILABLE, "outage"))
                patch.setattr(node.groups.objects, "put_object", refuse)
                for value in range(3):
                    with pytest.raises(LatticeError, match="outage"):
                        await upload_chunk(value)

            await upload_chunk(3)
            with pytest.raises(LatticeError, match="limit_exceeded"):
                await upload_chunk(4)

    asyncio.run(upload_chunks())


def test_upload_with_an_unknown_outcome_is_charged_once(tmp_path, monkeypatch):
    monkeypatch.setattr(storage_quota, "BYTES_PER_DAILY_TASK", 0)
    monkeypatch.setattr(storage_quota, "_PREPAID_BYTES", 0)
    monkeypatch.setattr(storage_quota, "MIN_LIMIT_BYTES", 2**20)

    async def upload_chunks():
        async with open_node_with_buyer(tmp_path) as node:

            async def upload_chunk(value):
                content = bytes([value]) * 2**20
                await node.tasks.chunks.receive_chunk("buyer", content, write_behind=False)

            for code in (ErrorCode.OUTCOME_UNKNOWN, ErrorCode.UNAVAILABLE):
                with monkeypatch.context() as patch:
                    fail = AsyncMock(side_effect=LatticeError(code, "outage"))
                    patch.setattr(node.groups.objects, "put_object", fail)
                    with pytest.raises(LatticeError, match="outage"):
                        await upload_chunk(0)

            with pytest.raises(LatticeError, match="limit_exceeded"):
                await upload_chunk(1)
            await upload_chunk(0)

    asyncio.run(upload_chunks())
