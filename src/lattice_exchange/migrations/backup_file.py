"""Reads the backup files of releases 0.1.0 to 0.3.0.

A file is a header line, length-prefixed MessagePack documents in key order, a zero length, and the
SHA-256 hash of everything before it. The documents of each buyer store follow those of the ledger's
store, with the store's name in their keys.
"""

import hashlib
import re
import struct
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

import msgspec

from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.formats import require_format_version
from lattice_exchange.store.base import MAX_VALUE_BYTES, Document

_HEADER = b"lattice-exchange backup 1 store 1\n"
_HEADER_PATTERN = re.compile(rb"lattice-exchange backup (\d+)(?: store (\d+))?")
_MAX_HEADER_BYTES = 256
_LENGTH = struct.Struct(">I")
_MAX_FRAME_BYTES = 2 * MAX_VALUE_BYTES
# It is followed by a store's name, which has no space, a space, and the document's own key.
_BUYER_STORE_PREFIX = "~buyer-store "


class BackupFile:
    """The `SavedStore` in the file at `path`. The constructor checks the file's hash."""

    archived_at = 0.0

    def __init__(self, path: Path) -> None:
        self.location = str(path)
        self._path = path
        self._offsets = {"": len(_HEADER)}
        digest = hashlib.sha256(_HEADER)
        with path.open("rb") as file:
            _check_header(path, file.readline(_MAX_HEADER_BYTES))
            for frame, store_name, _ in self._iterate_frames(file):
                digest.update(frame)
                self._offsets.setdefault(store_name, file.tell() - len(frame))
            if file.read(digest.digest_size + 1) != digest.digest():
                raise LatticeError(ErrorCode.INVALID_FILE, f"{path} does not match its checksum")
        self.digest = digest.hexdigest()

    def list_buyer_store_names(self) -> list[str]:
        """Return the names of the buyer stores."""
        return sorted(self._offsets.keys() - {""})

    def iterate_documents(self, prefix: str = "", store_name: str = "") -> Iterator[Document]:
        """Yield the documents under `prefix` of the market's store or a buyer store, by key."""
        with self._path.open("rb") as file:
            file.seek(self._offsets[store_name])
            for _, name, document in self._iterate_frames(file):
                if name != store_name or document.key[: len(prefix)] > prefix:
                    return
                if document.key.startswith(prefix):
                    yield document

    def _iterate_frames(self, file: BinaryIO) -> Iterator[tuple[bytes, str, Document]]:
        """Yield each frame, the name of its store, and its document under its own key."""
        try:
            while 0 < (length := _LENGTH.unpack(file.read(_LENGTH.size))[0]) <= _MAX_FRAME_BYTES:
                encoded, name = file.read(length), ""
                document = msgspec.msgpack.decode(encoded, type=Document)
                if document.key.startswith(_BUYER_STORE_PREFIX):
                    name, _, key = document.key.removeprefix(_BUYER_STORE_PREFIX).partition(" ")
                    document = msgspec.structs.replace(document, key=key)
                yield _LENGTH.pack(length) + encoded, name, document
        except (struct.error, ValueError) as error:
            message = f"{self._path} is truncated or damaged"
            raise LatticeError(ErrorCode.INVALID_FILE, message) from error


def _check_header(path: Path, header: bytes) -> None:
    if match := _HEADER_PATTERN.match(header):
        require_format_version(str(path), int(match[1]), 1)
        require_format_version(f"the store in {path}", int(match[2] or 0), 1)
    if header != _HEADER:
        raise LatticeError(ErrorCode.INVALID_FILE, f"{path} is not a backup of a store")
