"""A pickle whose arrays are stored out of band, so that loading it copies none of them.

The content is the aligned buffers, an index with the pickle itself, and the index's offset.
"""

import pickle
import struct
from typing import Any

ALIGNMENT_BYTES = 64
_INDEX_OFFSET = struct.Struct("<Q")

Chunks = list[bytes | memoryview]


def encode_chunks(value: object) -> Chunks:
    """Return the parts of the content, some of which are views of the arrays in `value`."""
    buffers: list[pickle.PickleBuffer] = []
    pickled = pickle.dumps(value, protocol=5, buffer_callback=buffers.append)
    chunks: Chunks = []
    extents, offset = [], 0
    for view in map(pickle.PickleBuffer.raw, buffers):
        padding = bytes(-offset % ALIGNMENT_BYTES)
        chunks += padding, view
        extents.append((offset + len(padding), len(view)))
        offset += len(padding) + len(view)
    return [*chunks, pickle.dumps((pickled, extents)) + _INDEX_OFFSET.pack(offset)]


def decode_content(content: memoryview) -> Any:
    """Return the value in the trusted `content`. Its contiguous arrays are views of that."""
    (index_offset,) = _INDEX_OFFSET.unpack(content[-_INDEX_OFFSET.size :])
    pickled, extents = pickle.loads(content[index_offset:])
    return pickle.loads(pickled, buffers=[content[start : start + size] for start, size in extents])
