"""Keyed locality-sensitive hashes that detect a rounded copy of a record under another ID.

A token names the cell of a secretly shifted grid in which some secret projections of the record
lie. Rounding moves a record out of few of its cells, and another record shares none. Tokens do not
use the public transform, because the exchange chooses it. journal/record-identity.md has the rates.
"""

import hashlib

import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from numpy.typing import NDArray

from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.seller.records.keys import Keys
from lattice_exchange.seller.records.record_index import TOKEN_COUNT

_PROJECTIONS_PER_TOKEN = 24
_CELLS_PER_DEVIATION = 8
# With fewer features, distinct records of a large table would share cells of the usual size.
_MIN_USUAL_WIDTH = 8
_NARROW_CELLS_PER_DEVIATION = 1024
_MIN_SCALING_ROW_COUNT = 8
# Every file is hashed once for each scaling.
_MAX_SCALING_COUNT = 8
_MAX_SCALE_RATIO = 8
_MAX_OFFSET_DEVIATIONS = 2
_MAX_ROUNDED_OFFSET = 4
_OUTLIER_LIMIT = 8.0
_BLOCK_ROW_COUNT = 1024


def fit_token_scaling(features: FloatArray) -> NDArray[np.float64]:
    """Return each column's offset and scale, of shape (2, width).

    Without them, a large common mean or one dominant column would make all records look alike.
    They are rounded quantiles, so that they outlive an erasure without describing any record.
    """
    width = features.shape[1]
    if len(features) < _MIN_SCALING_ROW_COUNT:
        # The quantiles would describe a record, so only orders of magnitude are kept.
        magnitudes = np.abs(features).max(axis=0, initial=0).astype(np.float64)
        usual = np.median(magnitudes[magnitudes > 0]) if magnitudes.any() else 1.0
        return np.stack([np.zeros(width), 16 ** (np.log2(np.maximum(magnitudes / usual, 1)) // 4)])
    lower, medians, upper = np.quantile(features.astype(np.float64), [0.1, 0.5, 0.9], axis=0)
    spreads = (upper - lower) / 2
    # Enlarging a nearly constant column would magnify its rounding errors.
    min_spread = np.median(spreads[spreads > 0]) if spreads.any() else 1.0
    scales = np.exp2(np.rint(np.log2(np.maximum(spreads, min_spread))))
    return np.stack([np.rint(medians / scales) * scales, scales])


def update_token_scalings(
    scalings: NDArray[np.float64], features: FloatArray
) -> NDArray[np.float64]:
    """Return `scalings`, reordered or extended so that the first tells `features` apart.

    Each has a third row of outlier limits, which may be infinite.
    """
    fitted = add_outlier_limits(fit_token_scaling(features))
    if len(scalings) and len(features) < _MIN_SCALING_ROW_COUNT:
        return scalings
    distortions = [_measure_distortion(scaling, fitted) for scaling in scalings]
    if min(distortions, default=np.inf) > 1 and len(scalings) < _MAX_SCALING_COUNT:
        return np.stack([fitted, *scalings])
    return scalings[np.argsort(np.maximum(distortions, 1), kind="stable")]


def add_outlier_limits(
    scaling: NDArray[np.float64], limit: float = _OUTLIER_LIMIT
) -> NDArray[np.float64]:
    """Return `scaling` with a row of `limit`, the deviations beyond which a value is compressed."""
    return np.vstack([scaling, np.full(scaling.shape[1], limit)])


def _measure_distortion(scaling: NDArray[np.float64], fitted: NDArray[np.float64]) -> float:
    """Return over 1 if an offset or a few columns dominate `fitted` records under `scaling`."""
    if np.isinf(scaling[2]).any():
        return np.inf
    spreads = fitted[1] / scaling[1]
    offset = np.sqrt(np.mean(((fitted[0] - scaling[0]) / scaling[1]) ** 2))
    largest = max(spreads.max() / _MAX_SCALE_RATIO, offset / _MAX_OFFSET_DEVIATIONS)
    return float(largest / np.median(spreads))


class TokenHasher:
    """Computes the tokens of one node. They are stored, so this function must never change."""

    def __init__(self, key: bytes, scaling: NDArray[np.float64]) -> None:
        self._offsets, self._scales = scaling[:2]
        self._outlier_limit = scaling[2:].min(initial=np.inf)
        width, count = len(self._offsets), TOKEN_COUNT * _PROJECTIONS_PER_TOKEN
        is_narrow = width < _MIN_USUAL_WIDTH
        resolution = _NARROW_CELLS_PER_DEVIATION if is_narrow else _CELLS_PER_DEVIATION
        # In these columns, bfloat16 keeps distinct records in distinct cells.
        self._is_roundable = (np.abs(self._offsets) <= _MAX_ROUNDED_OFFSET * self._scales) & (
            not is_narrow
        )
        uniforms = _derive_words(key, b"projections", (width + 1, count)) / 2.0**64
        self._projections = (uniforms - 0.5) * (np.sqrt(12) * resolution)
        self._shifts = _derive_words(key, b"shifts", (count,)) / 2.0**64
        shape = (TOKEN_COUNT, 2, _PROJECTIONS_PER_TOKEN)
        self._coefficients = _derive_words(key, b"coefficients", shape)
        self._cipher = Cipher(
            algorithms.AES(_derive_words(key, b"cipher", (4,)).tobytes()), modes.ECB()
        )

    def compute_tokens(self, features: FloatArray) -> Keys:
        """Return odd values of shape (row_count, `TOKEN_COUNT`).

        The last token is that of the features rounded to bfloat16, so such a copy always shares it.
        """
        blocks = []
        for start in range(0, len(features), _BLOCK_ROW_COUNT):
            block = features[start : start + _BLOCK_ROW_COUNT]
            last = np.where(self._is_roundable, round_to_bfloat16(block), block)
            blocks.append(
                np.hstack(
                    [
                        self._hash_block(block, 0, TOKEN_COUNT - 1),
                        self._hash_block(last, TOKEN_COUNT - 1, TOKEN_COUNT),
                    ]
                )
            )
        return np.concatenate(blocks)

    def _hash_block(self, features: FloatArray, start_token: int, stop_token: int) -> Keys:
        coordinates = self._compute_coordinates(features, start_token, stop_token)
        return self._encrypt_digests(self._compute_digests(coordinates, start_token, stop_token))

    def _compute_coordinates(
        self, features: FloatArray, start_token: int, stop_token: int
    ) -> FloatArray:
        span = slice(start_token * _PROJECTIONS_PER_TOKEN, stop_token * _PROJECTIONS_PER_TOKEN)
        centered = (features - self._offsets) / self._scales
        if np.abs(centered).max() > self._outlier_limit:
            centered = _compress_outliers(centered, self._outlier_limit)
        norms = np.maximum(np.linalg.norm(centered, axis=1, keepdims=True), np.finfo(float).tiny)
        # The direction and the logarithm of the norm both change by the relative rounding error.
        coordinates = np.hstack([centered / norms, np.log(norms)]) @ self._projections[:, span]
        shifted: FloatArray = coordinates + self._shifts[span]
        return shifted.reshape(len(features), -1, _PROJECTIONS_PER_TOKEN)

    def _compute_digests(self, coordinates: FloatArray, start_token: int, stop_token: int) -> Keys:
        cells = np.floor(coordinates).astype(np.int64).view(np.uint64)
        coefficients = self._coefficients[start_token:stop_token]
        digests: Keys = np.einsum("itp,twp->itw", cells, coefficients).astype("<u8")
        return digests

    def _encrypt_digests(self, digests: Keys) -> Keys:
        # Lattice reduction could invert the linear digests. Half of each encrypted one is one-way.
        encrypted = np.frombuffer(self._cipher.encryptor().update(digests.tobytes()), "<u8")
        tokens: Keys = encrypted[::2].reshape(digests.shape[:-1]) | np.uint64(1)
        return tokens


def _compress_outliers(values: FloatArray, limit: float) -> FloatArray:
    """Keep a few huge values, such as a missing-value code, from hiding the rest of their row."""
    magnitudes, rank = np.abs(values), values.shape[1] // 4
    units = np.maximum(np.partition(magnitudes, rank, axis=1)[:, [rank]], 1)
    excess = units * np.log(np.maximum(magnitudes / (limit * units), 1))
    compressed: FloatArray = np.copysign(np.minimum(magnitudes, limit * units) + excess, values)
    return compressed


def round_to_bfloat16(features: FloatArray) -> NDArray[np.float32]:
    """Return the nearest finite bfloat16 values, with ties to even."""
    words = features.astype(np.float32).view(np.uint32)
    words = (words + np.uint32(0x7FFF) + (words >> 16 & 1)) & np.uint32(0xFFFF0000)
    rounded: NDArray[np.float32] = np.nan_to_num(words.view(np.float32))
    return rounded


def _derive_words(key: bytes, purpose: bytes, shape: tuple[int, ...]) -> Keys:
    stream = hashlib.shake_256(b"tokens/" + purpose + key)
    return np.frombuffer(stream.digest(8 * int(np.prod(shape))), "<u8").reshape(shape)
