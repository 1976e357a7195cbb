"""The Fiat-Shamir transcript from which every challenge is drawn."""

import math

import numpy as np
from blake3 import blake3

from lattice_exchange.audit.primitives.scalars import draw_challenge_scalars
from lattice_exchange.audit.types import ScalarArray
from lattice_exchange.protocol.arrays import IntArray

# No length prefix starts with these bytes, so a draw cannot be confused with a message.
_DRAW_MARKER = b"challenge"


class Transcript:
    """A running BLAKE3 hash of length-prefixed messages, separated by `domain`."""

    def __init__(self, domain: str, *messages: bytes) -> None:
        self._hasher = blake3()
        self.absorb_messages(domain.encode(), *messages)

    def absorb_messages(self, *messages: bytes) -> None:
        """Make all later challenges depend on `messages`."""
        for message in messages:
            self._hasher.update(len(message).to_bytes(8))
            self._hasher.update(message)

    def draw_bytes(self, size: int) -> bytes:
        """Return `size` challenge bytes. Consecutive draws are independent."""
        self._hasher.update(_DRAW_MARKER)
        return self._hasher.digest(size)

    def draw_scalars(self, count: int) -> ScalarArray:
        """Return `count` nonzero 128-bit scalars."""
        return draw_challenge_scalars(self.draw_bytes, count)

    def draw_scalar(self) -> int:
        """Return one nonzero 128-bit scalar."""
        return int(self.draw_scalars(1)[0])

    def draw_integers(self, upper_bound: int, shape: tuple[int, ...]) -> IntArray:
        """Return integers in [0, `upper_bound`), with a bias below `upper_bound` / 2**64."""
        words = np.frombuffer(self.draw_bytes(8 * math.prod(shape)), "<u8")
        return np.asarray(words % upper_bound, np.int64).reshape(shape)

    def draw_bits(self, shape: tuple[int, ...]) -> IntArray:
        """Return uniform bits, as uint8."""
        bit_count = math.prod(shape)
        packed = np.frombuffer(self.draw_bytes(-(-bit_count // 8)), np.uint8)
        return np.unpackbits(packed, count=bit_count).reshape(shape)
