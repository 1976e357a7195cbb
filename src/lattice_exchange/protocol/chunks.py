"""The division of uploads into chunks, and a task's ID, which does not depend on it."""

import hashlib
import secrets
from collections.abc import Callable, Iterator

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from lattice_exchange.protocol.api import UPLOAD_CHUNK_BYTES, Dataset
from lattice_exchange.protocol.api_quotes import TaskRequest, encode_task_request
from lattice_exchange.protocol.errors import ErrorCode, LatticeError

# Features of at most this size as float32 stay in the request, which saves two round trips.
MAX_INLINE_BYTES = 2**18

ChunkReader = Callable[[str], bytes | memoryview]
"""Returns the content of the chunk with a hash."""


def hash_chunk(content: bytes | memoryview) -> str:
    """Return the hash that names a chunk."""
    return hashlib.sha256(content).hexdigest()


def split_content(content: bytes) -> list[tuple[str, memoryview]]:
    """Return the hash and a view of each chunk of `content`."""
    offsets = range(0, len(content), UPLOAD_CHUNK_BYTES)
    views = (memoryview(content)[offset : offset + UPLOAD_CHUNK_BYTES] for offset in offsets)
    return [(hash_chunk(view), view) for view in views]


def split_dataset(dataset: Dataset) -> tuple[Dataset, dict[str, memoryview]]:
    """Return `dataset` with `chunk_hashes` instead of large `features`, and its chunks by hash."""
    if 4 * dataset.count_values() <= MAX_INLINE_BYTES or not _has_all_features(dataset):
        return dataset, {}
    chunks = split_content(dataset.features)
    return replace(dataset, features=b"", chunk_hashes=[x for x, _ in chunks]), dict(chunks)


def split_request(request: TaskRequest) -> tuple[TaskRequest, dict[str, memoryview]]:
    """Apply `split_dataset` to both datasets of `request`."""
    train, train_chunks = split_dataset(request.train)
    validation, validation_chunks = split_dataset(request.validation)
    return replace(request, train=train, validation=validation), train_chunks | validation_chunks


def iterate_chunk_values(
    dataset: Dataset, parameter: str, read_chunk: ChunkReader
) -> Iterator[NDArray[np.floating]]:
    """Yield the values in each of `dataset.chunk_hashes`. Errors name `parameter`."""
    hashes, dtype = dataset.chunk_hashes or (), dataset.get_dtype()
    byte_count = dtype.itemsize * dataset.count_values()
    offsets = range(0, byte_count, UPLOAD_CHUNK_BYTES)
    context = f"{parameter} has {len(dataset.labels)} labels and width {dataset.width}"
    if len(hashes) != len(offsets):
        message = f"{context}, so chunk_hashes must have {len(offsets)} items, got {len(hashes)}"
        raise LatticeError(ErrorCode.INVALID_REQUEST, message)
    for chunk_hash, offset in zip(hashes, offsets, strict=True):
        content, expected = read_chunk(chunk_hash), min(UPLOAD_CHUNK_BYTES, byte_count - offset)
        if len(content) != expected:
            raise LatticeError(
                ErrorCode.INVALID_REQUEST,
                f"{context}, so chunk {chunk_hash} must have {expected} bytes, got {len(content)}",
            )
        yield np.frombuffer(content, dtype)


def derive_task_id(
    request: TaskRequest,
    read_chunk: ChunkReader | None = None,
    enc_hook: Callable[[object], object] | None = None,
) -> str:
    """Return the hash of `request` with inline float32 features, without building that form."""
    placeholder = secrets.token_bytes(32)
    datasets = {"train": request.train, "validation": request.validation}
    changes = {"features": msgspec.Raw(placeholder), "dtype": msgspec.UNSET}
    templates = {
        name: replace(dataset, **changes, chunk_hashes=msgspec.UNSET)
        for name, dataset in datasets.items()
    }
    head, *tails = encode_task_request(replace(request, **templates), enc_hook).split(placeholder)
    digest = hashlib.sha256(head)
    for (parameter, dataset), tail in zip(datasets.items(), tails, strict=True):
        if dataset.chunk_hashes and read_chunk:
            digest.update(_encode_binary_header(4 * dataset.count_values()))
            for values in iterate_chunk_values(dataset, parameter, read_chunk):
                digest.update(values.astype("<f4", copy=False).data)
        else:
            content: bytes | memoryview = dataset.features
            if _has_all_features(dataset):
                content = np.frombuffer(content, dataset.get_dtype()).astype("<f4", copy=False).data
            digest.update(_encode_binary_header(memoryview(content).nbytes))
            digest.update(content)
        digest.update(tail)
    return f"task_{digest.hexdigest()[:32]}"


def _has_all_features(dataset: Dataset) -> bool:
    return len(dataset.features) == dataset.get_dtype().itemsize * dataset.count_values()


def _encode_binary_header(byte_count: int) -> bytes:
    """Return the start of MessagePack's `bin 8`, `bin 16` or `bin 32`."""
    size_exponent = (byte_count >= 2**8) + (byte_count >= 2**16)
    return bytes([0xC4 + size_exponent]) + byte_count.to_bytes(1 << size_exponent)
