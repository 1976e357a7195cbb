"""Reads every object that an archived state needs, to find those that are lost or damaged."""

import random
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

from lattice_exchange.recovery.archive.concurrency import CONCURRENT_REQUEST_COUNT, map_ahead
from lattice_exchange.recovery.archive.objects import ArchiveBackend, DamagedArchiveError
from lattice_exchange.recovery.archive.runs import Row, decode_index, decode_page
from lattice_exchange.recovery.archive.snapshot import Snapshot, load_snapshot


@dataclass(frozen=True)
class Damage:
    """An unreadable object, which holds rows or values unless it `is_commit`."""

    error: DamagedArchiveError
    is_commit: bool = False


def scrub_snapshot(
    snapshot: Snapshot, max_request_count: int = CONCURRENT_REQUEST_COUNT
) -> Iterator[int | Damage]:
    """Yield the byte count of each object that was read, or its `Damage`. It blocks.

    The order is random, so that a process that often restarts still reaches every object.
    """
    backend = snapshot.backend
    try:
        load_snapshot(backend, snapshot.commit.number)
    except DamagedArchiveError as error:
        yield Damage(error, is_commit=True)
    reads = [_read_values(backend, snapshot.tail.values(), max_request_count)]
    for run in snapshot.store_commit.runs if snapshot.store_commit else ():
        try:
            yield len(index := backend.get_content(run.index_digest))
            reads += [
                _read_page(backend, digest, max_request_count) for _, digest in decode_index(index)
            ]
        except DamagedArchiveError as error:
            yield Damage(error)
    random.shuffle(reads)
    for byte_counts in reads:
        try:
            yield from byte_counts
        except DamagedArchiveError as error:
            yield Damage(error)


def _read_page(backend: ArchiveBackend, digest: str, max_request_count: int) -> Iterator[int]:
    yield len(content := backend.get_content(digest))
    yield from _read_values(backend, decode_page(content), max_request_count)


def _read_values(
    backend: ArchiveBackend, rows: Iterable[Row], max_request_count: int
) -> Iterator[int]:
    digests = list({row.value_digest for row in rows if row.value_digest})
    random.shuffle(digests)
    yield from map(
        len, map_ahead(backend.get_content, digests, max_request_count=max_request_count)
    )
