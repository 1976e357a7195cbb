"""Carries the spools of a round's participants to its starters, as files of BSON rows."""

import itertools
from collections.abc import AsyncIterator
from pathlib import Path

import bson
from pymongo import ReadPreference, WriteConcern

from lattice_exchange.store.mongodb_client import (
    SPOOL_COLLECTION_NAME,
    BsonDocument,
    MongoClient,
    insert_absent_rows,
    run_driver_call,
)
from lattice_exchange.store.mongodb_rows import build_prefix_filter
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
    """One supervisor's outgoing and incoming rows. Each round starts with `delete_files`."""

    def __init__(self, directory: Path) -> None:
        self._outgoing_path = directory / "spool.outgoing"
        self._incoming_path = directory / "spool.incoming"

    def delete_files(self) -> None:
        """Discard the rows of the previous round, which their own spools still have."""
        self._outgoing_path.unlink(missing_ok=True)
        self._incoming_path.unlink(missing_ok=True)

    async def export_rows(self, client: MongoClient) -> None:
        """Copy the server's spool for `read_chunk`."""
        with self._outgoing_path.open("wb") as file:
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
        """Add the incoming rows to the server's spool. The caller makes them durable."""
        if not self._incoming_path.exists():
            return
        spool = client.local.get_collection(SPOOL_COLLECTION_NAME, write_concern=WriteConcern(1))
        with self._incoming_path.open("rb") as file:
            incoming_rows = bson.decode_file_iter(file)
            while rows := list(itertools.islice(incoming_rows, _PAGE_SIZE)):
                await run_driver_call(insert_absent_rows(spool, rows), _PAGE_TIMEOUT_SECONDS)
