"""The seller's secrets that open a manifest, together with the table itself."""

import sys
from collections.abc import Iterable

import numpy as np
from blake3 import blake3

from lattice_exchange.audit.encoding import VersionedMessage, decode_message, encode_message
from lattice_exchange.audit.errors import SelfCheckError
from lattice_exchange.audit.layout import Layout
from lattice_exchange.audit.parameters import MAX_VECTOR_LENGTH
from lattice_exchange.audit.primitives.scalars import UNIFORM_SOURCE_SIZE, reduce_uniform_bytes
from lattice_exchange.audit.types import RowSource, ScalarArray, TableOpening
from lattice_exchange.protocol.arrays import IntArray
from lattice_exchange.protocol.errors import ErrorCode


class Opening(VersionedMessage, frozen=True):
    """Secret. Whoever holds it can remove the noise from the sketch.

    Attributes:
        nonce: Preimage of the header's `nonce_hash`; revealed in the enrollment answer.
        blinding_key: Key of the manifest's blinding factors, and of the verdict's noise.
        table_hash: BLAKE3 hash of the table's rows.
        noise: The padded noise vectors, as little-endian int64.
    """

    nonce: bytes
    blinding_key: bytes
    table_hash: bytes
    vector_length: int
    noise: bytes

    def __repr__(self) -> str:
        return "Opening(<secret>)"

    def get_noise_vectors(self) -> IntArray:
        """Return the sum noise, then the second-moment noise: one vector in each row."""
        return np.frombuffer(self.noise, "<i8").reshape(-1, self.vector_length)


def encode_opening(opening: Opening) -> bytes:
    """Return `opening` in its storage format."""
    return encode_message(opening)


def decode_opening(encoded: bytes) -> Opening:
    """Decode the output of `encode_opening`."""
    return decode_message(encoded, Opening, max_size=sys.maxsize)


def derive_blindings(blinding_key: bytes, commitment_indices: Iterable[int]) -> ScalarArray:
    """Return the blinding factors of the manifest commitments at `commitment_indices`."""
    key_stream = blake3(b"lattice-exchange/blinding", key=blinding_key)
    size = UNIFORM_SOURCE_SIZE
    return reduce_uniform_bytes(
        b"".join(key_stream.digest(size, seek=size * index) for index in commitment_indices)
    )


def derive_verdict_noise(blinding_key: bytes) -> float:
    """Return a uniform value in (0, 1]. A repeated proof reuses it, and so has the same verdict."""
    digest = blake3(b"lattice-exchange/verdict", key=blinding_key).digest(8)
    return (int.from_bytes(digest) + 1) / 2**64


def compute_table_hash(rows: RowSource) -> bytes:
    """Return the BLAKE3 hash of `rows`, reading one block at a time."""
    hasher = blake3()
    row_count = rows.shape[0]
    for start in range(0, row_count, MAX_VECTOR_LENGTH):
        hasher.update(rows[start : min(start + MAX_VECTOR_LENGTH, row_count)].tobytes())
    return hasher.digest()


def check_table(rows: RowSource, layout: Layout, opening: TableOpening) -> None:
    """Raise `SelfCheckError` unless `rows` is, bit for bit, the table that was committed."""
    has_committed_shape = tuple(rows.shape) == (layout.row_count, layout.dimension)
    if not has_committed_shape or compute_table_hash(rows) != opening.table_hash:
        raise SelfCheckError(ErrorCode.AUDIT_FAILED, "the table differs from the committed table")
