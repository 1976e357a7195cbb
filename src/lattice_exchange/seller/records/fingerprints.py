"""Keyed 64-bit fingerprints that recognize a record or a patient. They never leave the node."""

import hashlib
from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from lattice_exchange.protocol.arrays import FloatArray

Fingerprints = NDArray[np.uint64]


def fingerprint_records(features: FloatArray, key: bytes) -> Fingerprints:
    """Hash each row's float32 values with a secret linear function modulo 2^64.

    The original features are hashed, because distinct records can have the same table row.
    """
    coefficient_bytes = hashlib.shake_256(b"records" + key).digest(8 * features.shape[1])
    coefficients = np.frombuffer(coefficient_bytes, "<u8") | np.uint64(1)
    # Adding zero turns -0.0 into 0.0.
    words = (features.astype(np.float32, copy=False) + np.float32(0)).view(np.uint32)
    words ^= words >> 16  # A difference in the high bits alone would collide too often.
    fingerprints: Fingerprints = np.einsum("ij,j->i", words, coefficients, dtype=np.uint64)
    return fingerprints


def fingerprint_texts(texts: Iterable[str], key: bytes) -> Fingerprints:
    """Hash `texts`, exactly as they are, to odd values."""
    digests = b"".join(
        hashlib.blake2b(text.encode(), key=key, digest_size=8).digest() for text in texts
    )
    fingerprints: Fingerprints = np.frombuffer(digests, "<u8") | np.uint64(1)
    return fingerprints
