"""Values of any size, stored as chunks behind a manifest."""

import hashlib
from collections.abc import Mapping

import msgspec

from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.base import DamagedStoreError, Document, Fence, Put, Store

CHUNK_BYTES = 2 * 1024 * 1024
MANIFEST_PREFIX = "blob/"
CHUNK_PREFIX = "blob-chunk/"


class _Manifest(msgspec.Struct, frozen=True):
    sha256: str
    chunk_count: int
    first_chunk: bytes
    format_version: int = 1


async def put_blob(
    store: Store,
    key: str,
    data: bytes,
    *,
    expires_at: float | None = None,
    fence: Fence | None = None,
    condition: Mapping[str, str | None] | None = None,
) -> None:
    """Store `data` at `key`. Readers see all of it or none, because the manifest is written last.

    Chunk keys contain the content hash, so a retry leaves no orphans and a replacement does not
    disturb a reader. The chunks of a replaced value remain until they expire.

    Raises:
        LatticeError: `version_conflict`, if a document of `condition` has another revision.
    """
    digest = hashlib.sha256(data).hexdigest()
    offsets = range(0, max(len(data), 1), CHUNK_BYTES)
    for index, offset in enumerate(offsets[1:], start=1):
        chunk = data[offset : offset + CHUNK_BYTES]
        await store.put_document(_build_chunk_key(key, digest, index), chunk, expires_at=expires_at)
    manifest = _Manifest(digest, len(offsets), data[:CHUNK_BYTES])
    put = Put(_build_manifest_key(key), msgspec.msgpack.encode(manifest), expires_at)
    if await store.write_documents([put], expected_revisions=condition, fence=fence) is None:
        raise LatticeError(ErrorCode.VERSION_CONFLICT, f"blob {key!r} failed its {condition=}")


async def get_blob(store: Store, key: str, *, allow_stale: bool = False) -> bytes | None:
    """Return the blob at `key`, or None if it is absent or being purged.

    With `allow_stale`, a stored value may be one that was since replaced or deleted, which suits
    immutable blobs. Absence is always confirmed by a quorum.
    """
    # A chunk's key determines its content, so it cannot be stale.
    return await _read_blob(store, key, allow_stale_manifest=allow_stale, allow_stale_chunks=True)


async def _read_blob(
    store: Store, key: str, *, allow_stale_manifest: bool, allow_stale_chunks: bool
) -> bytes | None:
    manifest_document = await _get_document(store, _build_manifest_key(key), allow_stale_manifest)
    if manifest_document is None:
        return None
    manifest = manifest_document.decode(_Manifest)
    chunks = [manifest.first_chunk]
    for index in range(1, manifest.chunk_count):
        chunk_key = _build_chunk_key(key, manifest.sha256, index)
        document = await _get_document(store, chunk_key, allow_stale_chunks)
        if document is None:
            return None
        chunks.append(document.value)
    data = b"".join(chunks)
    if hashlib.sha256(data).hexdigest() != manifest.sha256:
        raise DamagedStoreError(f"blob {key!r} does not match its SHA-256 hash")
    return data


async def find_intact_blob(store: Store, key: str) -> bytes | None:
    """Like `get_blob`, but return None for a damaged blob too."""
    try:
        # Stale reads need upgraded replicas, and the backup of an upgrade precedes that step.
        return await _read_blob(store, key, allow_stale_manifest=False, allow_stale_chunks=False)
    except (DamagedStoreError, ValueError):  # A row of release 0.2.0 has no checksum.
        return None


def list_chunk_keys(manifest_document: Document) -> list[str]:
    """Return the keys of the other documents of a blob."""
    key = manifest_document.key.removeprefix(MANIFEST_PREFIX)
    manifest = manifest_document.decode(_Manifest)
    return [_build_chunk_key(key, manifest.sha256, x) for x in range(1, manifest.chunk_count)]


def remove_blob_content(document: Document) -> Document:
    """Return `document` without the bytes of a blob, unless it is damaged."""
    if not document.key.startswith((MANIFEST_PREFIX, CHUNK_PREFIX)) or document.is_damaged:
        return document
    if document.key.startswith(CHUNK_PREFIX):
        return msgspec.structs.replace(document, value=b"", checksum="")
    try:
        manifest = msgspec.structs.replace(document.decode(_Manifest), first_chunk=b"")
    except ValueError:
        return document
    return msgspec.structs.replace(document, value=msgspec.msgpack.encode(manifest), checksum="")


async def _get_document(store: Store, key: str, allow_stale: bool) -> Document | None:
    return await (store.get_unchanging(key) if allow_stale else store.get_document(key))


def _build_manifest_key(key: str) -> str:
    return MANIFEST_PREFIX + key


def _build_chunk_key(key: str, digest: str, index: int) -> str:
    return f"{_build_chunk_prefix(key)}{digest}/{index:06d}"


def _build_chunk_prefix(key: str) -> str:
    return f"{CHUNK_PREFIX}{hashlib.sha256(key.encode()).hexdigest()}/"
