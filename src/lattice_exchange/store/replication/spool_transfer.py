"""Carries the spools of a round's participants to its starters, as files of BSON rows."""

import contextlib
import itertools
from collections.abc import AsyncIterator
from pathlib import Path

import bson
from bson.errors import InvalidBSON
from pymongo import ReadPreference, WriteConcern

from lattice_exchange.protocol.files import write_private_file
from lattice_exchange.store.mongodb_store.client import (
    SPOOL_COLLECTION_NAME,
    BsonDocument,
    MongoClient,
    insert_absent_rows,
    run_driver_call,
)
from lattice_exchange.store.mongodb_store.rows import build_prefix_filter
from lattice_exchange.store.replication.messages import SPOOL_CHUNK_BYTES

_PAGE_SIZE = 200
_PAGE_TIMEOUT_SECONDS = 10.0


async def iterate_spool_pages(client: MongoClient) -> AsyncIterator[list[BsonDocument]]:
    """Yield the spooled rows of the one server of `client`."""
    spool = client.local.get_collection(
        SPOOL_COLLECTION_NAME, read_preference=ReadPreference.NEAREST
    )
    after = None
    while True:
        cursor = spool.find(build_prefix_filter("", after), limit=_PAGE_SIZE).sort("_id")
        if rows := await run_driver_call(cursor.to_list(), _PAGE_TIMEOUT_SECONDS):
            yield rows
        if len(rows) < _PAGE_SIZE:
            return
        after = rows[-1]["_id"]


class SpoolTransfer:
    """One supervisor's outgoing and incoming rows. Each round starts with `reset_files`."""

    def __init__(self, directory: Path) -> None:
        self._outgoing_path = directory / "spool.outgoing"
        self._incoming_path = directory / "spool.incoming"
        self._retained_path = directory / "spool.retained"

    def reset_files(self) -> None:
        """Discard the previous round's rows, which their own spools or `retain_rows` still have."""
        self._outgoing_path.unlink(missing_ok=True)
        self._incoming_path.unlink(missing_ok=True)
        if self._retained_path.exists():
            with (
                self._retained_path.open("rb") as source,
                self._outgoing_path.open("wb") as target,
                contextlib.suppress(InvalidBSON),  # Then this is the one damaged disk.
            ):
                target.writelines(map(bson.encode, bson.decode_file_iter(source)))

    def retain_rows(self) -> None:
        """Keep the outgoing rows through a crash, before the files with their spool are removed."""
        if self._outgoing_path.exists():
            write_private_file(self._retained_path, self._outgoing_path.read_bytes())

    def delete_files(self) -> None:
        """Discard all rows, once they are durable in the server's spool or are replicated."""
        self._retained_path.unlink(missing_ok=True)
        self.reset_files()

    async def export_rows(self, client: MongoClient) -> None:
        """Add the server's spool to the rows for `read_chunk`."""
        with self._outgoing_path.open("ab") as file:
            async for rows in iterate_spool_pages(client):
                file.writelines(map(bson.encode, rows))

    def read_chunk(self, offset: int) -> bytes:
        """Return the outgoing bytes from `offset`, or none at their end."""
        if not self._outgoing_path.exists():
            return b""
        with self._outgoing_path.open("rb") as file:
            file.seek(offset)
            return file.read(SPOOL_CHUNK_BYTES)

    def append_chunk(self, chunk: bytes) -> None:
        """Keep the next bytes of a peer's `read_chunk`."""
        with self._incoming_path.open("ab") as file:
            file.write(chunk)

    async def import_rows(self, client: MongoClient) -> None:
        """Add the rows of both directions to the server's spool. The caller makes them durable."""
        spool = client.local.get_collection(SPOOL_COLLECTION_NAME, write_concern=WriteConcern(1))
        for path in filter(Path.exists, (self._incoming_path, self._outgoing_path)):
            with path.open("rb") as file:
                file_rows = bson.decode_file_iter(file)
                while rows := list(itertools.islice(file_rows, _PAGE_SIZE)):
                    await run_driver_call(insert_absent_rows(spool, rows), _PAGE_TIMEOUT_SECONDS)
