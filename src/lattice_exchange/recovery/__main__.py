"""The archiver that an exchange node starts. `exchange.archiver_process` describes its input."""

import asyncio
import os
import sys

import msgspec
import structlog

from lattice_exchange.exchange.archiver_process import ArchiverSettings
from lattice_exchange.exchange.background import start_subtask
from lattice_exchange.protocol.formats import decode_record
from lattice_exchange.recovery.daemon import ArchiveCandidate, run_until_signal
from lattice_exchange.store.process_logging import configure_logging


async def _archive_until_input_ends(settings: ArchiverSettings) -> None:
    candidate = ArchiveCandidate(settings.node_id, settings.location, settings.location)
    async with start_subtask(candidate.compete_for_archive(settings.store)) as task:
        loop, descriptor = asyncio.get_running_loop(), sys.stdin.fileno()

        def stop_archiving() -> None:
            loop.remove_reader(descriptor)
            task.cancel()

        loop.add_reader(descriptor, stop_archiving)
        try:
            await task
        except asyncio.CancelledError:
            await asyncio.wait([task])
            os._exit(0)  # A thread may be blocked on the archive's disk.


if __name__ == "__main__":
    configure_logging()
    line = sys.stdin.buffer.readline()
    node_settings = decode_record(line, ArchiverSettings, msgspec.json.decode)
    structlog.contextvars.bind_contextvars(node_id=node_settings.node_id)
    run_until_signal(_archive_until_input_ends(node_settings))
