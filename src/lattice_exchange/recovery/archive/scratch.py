"""A consistent, temporary copy of a store that is in use."""

import asyncio
import tempfile
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path

from lattice_exchange.recovery.archive.capture import StoreCapture
from lattice_exchange.recovery.archive.objects import DirectoryObjects
from lattice_exchange.recovery.archive.snapshot import Snapshot
from lattice_exchange.recovery.archive.writer import ArchiveWriter
from lattice_exchange.store.base import Store
from lattice_exchange.store.blobs import remove_blob_content


@asynccontextmanager
async def copy_store(store: Store) -> AsyncIterator[Snapshot]:
    """Yield a copy of `store` without the content of intact blobs. It only reads `store`."""
    with tempfile.TemporaryDirectory(prefix="lattice-verify-") as directory:
        backend = DirectoryObjects(Path(directory), is_durable=False)
        writer = ArchiveWriter(backend)
        await store.check_integrity()
        position = await store.get_change_position()
        capture = StoreCapture(store, backend, position, remove_blob_content)
        await capture.scan_store(iter(()))
        await asyncio.to_thread(writer.commit_capture, capture, 0.0)
        yield writer.snapshot
