"""The scrub finds damage that leaves a file's modification time."""

import asyncio
from unittest.mock import AsyncMock, Mock

from lattice_exchange.exchange.tasks import chunk_repair
from lattice_exchange.exchange.tasks.chunk_directory import ChunkId
from lattice_exchange.protocol.api import MAX_TASK_BYTES, UPLOAD_CHUNK_BYTES


def test_scrub_reads_each_chunk_of_the_largest_task_every_five_minutes(monkeypatch):
    chunks = [ChunkId("buyer", f"{x:064x}") for x in range(MAX_TASK_BYTES // UPLOAD_CHUNK_BYTES)]
    directory = Mock()
    directory.iterate_batches.return_value = iter([chunks])
    directory.read_chunk.return_value = bytes(UPLOAD_CHUNK_BYTES)
    monkeypatch.setattr(asyncio, "sleep", sleep := AsyncMock())

    asyncio.run(chunk_repair.ChunkRepairer(directory, *[Mock()] * 4).scrub_chunks())

    pause_seconds = sum(call.args[0] for call in sleep.await_args_list)
    assert directory.read_chunk.call_count == len(chunks)
    assert pause_seconds + chunk_repair.SCRUB_INTERVAL_SECONDS <= 300
