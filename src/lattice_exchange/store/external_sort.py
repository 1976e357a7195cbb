"""Groups more records than fit in memory, through SQLite's merge sort in temporary files."""

import itertools
import operator
import sqlite3
from collections.abc import Iterator

_BUFFER_SIZE = 10_000


class ExternalSorter:
    """Records of a `kind` and a `value`, grouped by name. Any one thread may use it at a time."""

    def __init__(self) -> None:
        self._connection = sqlite3.connect("", check_same_thread=False)
        self._connection.execute("PRAGMA journal_mode = OFF")
        self._connection.execute("PRAGMA cache_size = -32768")
        self._connection.execute("CREATE TABLE records (name TEXT, kind TEXT, value BLOB)")
        self._buffer: list[tuple[str, str, bytes]] = []

    def add_record(self, name: str, kind: str, value: bytes = b"") -> None:
        """Append a record to the group `name`."""
        self._buffer.append((name, kind, value))
        if len(self._buffer) >= _BUFFER_SIZE:
            self._flush_buffer()

    def iterate_groups(self) -> Iterator[tuple[str, Iterator[tuple[str, bytes]]]]:
        """Yield each name in order, with its kinds and values in the order of their addition."""
        self._flush_buffer()
        rows = self._connection.execute("SELECT * FROM records ORDER BY name, rowid")
        for name, group in itertools.groupby(rows, operator.itemgetter(0)):
            yield name, (row[1:] for row in group)

    def close(self) -> None:
        """Delete the temporary files."""
        self._connection.close()

    def _flush_buffer(self) -> None:
        self._connection.executemany("INSERT INTO records VALUES (?, ?, ?)", self._buffer)
        self._buffer.clear()
