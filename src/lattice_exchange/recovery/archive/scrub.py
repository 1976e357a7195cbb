"""Reads every object that an archived state needs, to find those that are lost or damaged."""

import random
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

from lattice_exchange.recovery.archive.objects import ArchiveBackend, DamagedArchiveError
from lattice_exchange.recovery.archive.runs import Row, decode_index, decode_page
from lattice_exchange.recovery.archive.snapshot import Snapshot, load_snapshot


@dataclass(frozen=True)
class Damage:
    """An unreadable object, which holds rows or values unless it `is_commit`."""

    error: DamagedArchiveError
    is_commit: bool = False


def scrub_snapshot(snapshot: Snapshot) -> Iterator[int | Damage]:
    """Yield the byte count of each object that was read, or its `Damage`. It blocks.

    The order is random, so that a process that often restarts still reaches every object.
    """
    objects = snapshot.objects
    try:
        load_snapshot(objects, snapshot.commit.number)
    except DamagedArchiveError as error:
        yield Damage(error, is_commit=True)
    reads = [_read_values(objects, snapshot.tail.values())]
    for run in snapshot.store_commit.runs if snapshot.store_commit else ():
        try:
            yield len(index := objects.get_content(run.index_digest))
            reads += [_read_page(objects, digest) for _, digest in decode_index(index)]
        except DamagedArchiveError as error:
            yield Damage(error)
    random.shuffle(reads)
    for byte_counts in reads:
        try:
            yield from byte_counts
        except DamagedArchiveError as error:
            yield Damage(error)


def _read_page(objects: ArchiveBackend, digest: str) -> Iterator[int]:
    yield len(content := objects.get_content(digest))
    yield from _read_values(objects, decode_page(content))


def _read_values(objects: ArchiveBackend, rows: Iterable[Row]) -> Iterator[int]:
    digests = list({row.value_digest for row in rows if row.value_digest})
    random.shuffle(digests)
    for digest in digests:
        yield len(objects.get_content(digest))
