"""A compressed JSON Lines file that can be read while it is written, or after its writer died."""

import gzip
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import msgspec


class RecordLog:
    """Creates or replaces the file at `path`."""

    def __init__(self, path: Path) -> None:
        self._file = gzip.GzipFile(path, "wb", compresslevel=6)

    def append_record(self, record: object) -> None:
        """Hand `record` to the operating system."""
        self._file.write(msgspec.json.encode(record) + b"\n")
        self._file.flush()

    def close(self) -> None:
        """Complete the file."""
        self._file.close()


def iterate_records(path: Path, record_type: Any) -> Iterator[Any]:
    """Yield the complete records of a `RecordLog`. The gzip module refuses an unfinished file."""
    content = zlib.decompressobj(16 + zlib.MAX_WBITS).decompress(path.read_bytes())
    return map(msgspec.json.Decoder(record_type).decode, content.split(b"\n")[:-1])
