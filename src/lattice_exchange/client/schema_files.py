"""Transfers a schema's encoder and probe files in chunks, each with its own retries."""

import hashlib
import os
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from lattice_exchange.client.chunk_upload import upload_chunks
from lattice_exchange.client.errors import build_error
from lattice_exchange.client.network.transport import Transport
from lattice_exchange.protocol import api_routes
from lattice_exchange.protocol.api import SchemaFileInfo
from lattice_exchange.protocol.chunks import split_content
from lattice_exchange.protocol.errors import ErrorCode
from lattice_exchange.protocol.files import write_private_file
from lattice_exchange.protocol.schema_versions import FIRST_SCHEMA_VERSION


def upload_file(
    transport: Transport, content: bytes, schema_version: int = FIRST_SCHEMA_VERSION
) -> tuple[str, ...]:
    """Store `content` at the exchange, and return the hashes of its chunks."""
    chunks = split_content(content)
    query = {} if schema_version == FIRST_SCHEMA_VERSION else {"schema_version": schema_version}
    upload_chunks(transport, api_routes.UPLOAD_SCHEMA_CHUNK, dict(chunks).values(), query)
    return tuple(chunk_hash for chunk_hash, _ in chunks)


def fetch_file(
    transport: Transport,
    file: SchemaFileInfo | None,
    description: str,
    report_progress: Callable[[int, int], None] | None = None,
) -> bytes:
    """Return `file` from the user's cache or else from the exchange, after checking its hash."""
    if file is None:
        raise build_error(ErrorCode.NOT_FOUND, f"the schema was published without {description}")
    cache_root = os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache")
    cache_file = Path(cache_root, "lattice-exchange", "schema-files", file.sha256)
    with suppress(OSError):
        if hashlib.sha256(content := cache_file.read_bytes()).hexdigest() == file.sha256:
            return content
    chunks = []
    for index in range(file.chunk_count):
        route, query = api_routes.GET_SCHEMA_FILE, {"chunk_index": index}
        chunks.append(transport.call_route(route, query=query, sha256=file.sha256))
        if report_progress is not None:
            report_progress(index + 1, file.chunk_count)
    if (sha256 := hashlib.sha256(content := b"".join(chunks)).hexdigest()) != file.sha256:
        raise build_error(
            ErrorCode.INVALID_FILE,
            f"the download of {description} has SHA-256 {sha256}, expected {file.sha256}",
        )
    with suppress(OSError):  # Without a writable cache, each call downloads the file.
        write_private_file(cache_file, content)
    return content
