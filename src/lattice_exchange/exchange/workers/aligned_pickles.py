"""A pickle whose arrays are stored out of band, so that loading it copies none of them.

The content is the aligned buffers, an index with the pickle itself, and the index's offset.
"""

import copyreg
import io
import pickle
import struct
from typing import Any, cast

import numpy as np
from numpy.typing import NDArray

_ALIGNMENT_BYTES = 64
_PROTOCOL = 5
_INDEX_OFFSET = struct.Struct("<Q")

Chunks = list[bytes | memoryview]


def _reduce_array(array: NDArray[Any]) -> Any:
    """NumPy's own reduction also pickles the dtype object, which costs more than a small array."""
    if array.flags.c_contiguous and array.size and array.dtype.kind in "biuf":
        # Not `array.data`: see `cache_files.save_bytes`.
        return np.ndarray, (array.shape, array.dtype.str, pickle.PickleBuffer(cast(Any, array)))
    return array.__reduce_ex__(_PROTOCOL)


class _Pickler(pickle.Pickler):
    dispatch_table = copyreg.dispatch_table | {np.ndarray: _reduce_array}


def encode_chunks(value: object) -> Chunks:
    """Return the parts of the content, some of which are views of the arrays in `value`."""
    buffers: list[pickle.PickleBuffer] = []
    _Pickler(stream := io.BytesIO(), _PROTOCOL, buffer_callback=buffers.append).dump(value)
    chunks: Chunks = []
    extents, offset = [], 0
    for view in map(pickle.PickleBuffer.raw, buffers):
        padding = bytes(-offset % _ALIGNMENT_BYTES)
        chunks += padding, view
        extents.append((offset + len(padding), len(view)))
        offset += len(padding) + len(view)
    return [*chunks, pickle.dumps((stream.getvalue(), extents)) + _INDEX_OFFSET.pack(offset)]


def decode_content(content: memoryview) -> Any:
    """Return the value in the trusted `content`. Its contiguous arrays are views of that."""
    (index_offset,) = _INDEX_OFFSET.unpack(content[-_INDEX_OFFSET.size :])
    pickled, extents = pickle.loads(content[index_offset:])
    return pickle.loads(pickled, buffers=[content[start : start + size] for start, size in extents])
