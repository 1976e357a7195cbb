"""A schema's encoder and probe files, stored as chunks whose keys are their hashes.

No node holds a whole file in memory, and none parses one.
"""

import hashlib
from collections.abc import Sequence

from lattice_exchange.datasets.schema import SchemaFile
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


async def _find_chunk(store: Store, chunk_hash: str) -> bytes | None:
    document = await store.get_unchanging(build_chunk_key(chunk_hash))
    return None if document is None else document.value
