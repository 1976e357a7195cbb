"""A schema's encoder and probe files, stored as chunks whose keys are their hashes.

Only the worker that checks a new encoder holds a whole file in memory.
"""

import asyncio
import hashlib
from collections.abc import Sequence
from pathlib import Path
from tempfile import NamedTemporaryFile

from lattice_exchange.datasets.schema import SchemaFile
from lattice_exchange.exchange.workers.worker_pool import WorkerPool
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.base import DamagedStoreError, Store


def build_chunk_key(chunk_hash: str) -> str:
    """Return the key of the document that holds a chunk's bytes."""
    return f"schema/chunk/{chunk_hash}"


async def assemble_file(store: Store, chunk_hashes: Sequence[str]) -> SchemaFile | None:
    """Describe the concatenation of uploaded chunks, or return None if there are none."""
    digest, size_bytes = hashlib.sha256(), 0
    for chunk_hash in chunk_hashes:
        if (content := await _find_chunk(store, chunk_hash)) is None:
            raise LatticeError(ErrorCode.INVALID_REQUEST, f"chunk {chunk_hash} was not uploaded")
        digest.update(content)
        size_bytes += len(content)
    return SchemaFile(digest.hexdigest(), size_bytes, tuple(chunk_hashes)) if chunk_hashes else None


async def read_chunk(store: Store, file: SchemaFile, chunk_index: int) -> bytes:
    """Return one chunk of a published `file`, or raise `not_found`."""
    if chunk_index >= (chunk_count := len(file.chunk_hashes)):
        raise LatticeError(ErrorCode.NOT_FOUND, f"{chunk_index=} is not below {chunk_count=}")
    if (content := await _find_chunk(store, file.chunk_hashes[chunk_index])) is None:
        raise DamagedStoreError(f"chunk {chunk_index} of file {file.sha256} is missing")
    return content


async def require_valid_encoder(store: Store, workers: WorkerPool, file: SchemaFile) -> None:
    """Raise `invalid_file` unless the uploaded `file` is a self-contained ONNX graph."""
    with NamedTemporaryFile(suffix=".onnx") as copy:
        for chunk_index in range(len(file.chunk_hashes)):
            await asyncio.to_thread(copy.write, await read_chunk(store, file, chunk_index))
        copy.flush()
        await workers.run_job(check_encoder_file, Path(copy.name))


def check_encoder_file(path: Path) -> None:
    """Parse the graph, without running it. Runs in a worker, which only then loads `onnx`."""
    from lattice_exchange.embedding.graph_checks import require_self_contained_graph

    require_self_contained_graph(path.read_bytes())


async def _find_chunk(store: Store, chunk_hash: str) -> bytes | None:
    document = await store.get_unchanging(build_chunk_key(chunk_hash))
    return None if document is None else document.value
