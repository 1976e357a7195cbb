"""Keyed 64-bit fingerprints that recognize a record or a patient. They never leave the node."""

import hashlib
from collections.abc import Iterable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from lattice_exchange.datasets.labels import normalize_label
from lattice_exchange.protocol.arrays import FloatArray

Fingerprints = NDArray[np.uint64]

# Tokens recognize a record that was rounded to more decimals.
COARSE_DECIMAL_COUNTS = (3, 2, 1)
# Beyond these limits, distinct records could round to one, such as that of a blank image.
_MAX_ROUNDING_ERROR = 0.25
_MIN_NONZERO_COUNT = 8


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


def fingerprint_rounded_records(features: FloatArray, key: bytes) -> Fingerprints:
    """Return each row's fingerprint at each of `COARSE_DECIMAL_COUNTS`, or 0 if it is ambiguous."""
    values = features.astype(np.float64)
    max_errors, columns = _MAX_ROUNDING_ERROR * np.linalg.norm(values, axis=1), []
    for decimal_count in COARSE_DECIMAL_COUNTS:
        rounded = values.round(decimal_count)
        is_distinctive = np.linalg.norm(values - rounded, axis=1) <= max_errors
        is_distinctive &= np.count_nonzero(rounded, axis=1) >= _MIN_NONZERO_COUNT
        columns.append(fingerprint_records(rounded, key) * is_distinctive)
    return np.stack(columns, axis=1)


def fingerprint_ids(identifiers: NDArray[Any], key: bytes) -> Fingerprints:
    """Hash IDs to odd values, ignoring letter case and the spelling of numbers."""
    distinct_ids, inverse = np.unique(identifiers, return_inverse=True)
    return fingerprint_texts(map(normalize_label, distinct_ids.tolist()), key)[inverse]


def fingerprint_texts(texts: Iterable[str], key: bytes) -> Fingerprints:
    """Hash `texts`, exactly as they are, to odd values."""
    digests = b"".join(
        hashlib.blake2b(text.encode(), key=key, digest_size=8).digest() for text in texts
    )
    fingerprints: Fingerprints = np.frombuffer(digests, "<u8") | np.uint64(1)
    return fingerprints
