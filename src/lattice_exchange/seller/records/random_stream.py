"""Random bytes that do not repeat for another request when a machine's memory is rolled back."""

import os

import msgspec
from blake3 import blake3

_KEY_SIZE = 32


class RandomStream:
    """A BLAKE3 output stream, keyed by the operating system and bound to one request.

    After a virtual machine is reverted to a snapshot, any generator may repeat its output. Two
    proofs with one mask, or two updates with the same noise, would reveal records.
    """

    def __init__(self) -> None:
        self.bind_request()

    def bind_request(self, *request: object, key: bytes = b"") -> None:
        """Start a stream that depends on the values in `request`, and on `key` or a fresh one."""
        self._hasher = blake3(msgspec.msgpack.encode(request), key=key or os.urandom(_KEY_SIZE))
        self._offset = 0

    def __call__(self, byte_count: int) -> bytes:
        """Return the next `byte_count` bytes."""
        start, self._offset = self._offset, self._offset + byte_count
        return self._hasher.digest(byte_count, seek=start)
