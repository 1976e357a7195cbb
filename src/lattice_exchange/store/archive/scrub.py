"""Reads every object that an archived state needs, to find those that are lost or damaged."""

import random
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

from lattice_exchange.store.archive.objects import DamagedArchiveError, ObjectStore
from lattice_exchange.store.archive.runs import Row, decode_index, decode_page
from lattice_exchange.store.archive.snapshot import Snapshot, load_snapshot


@dataclass(frozen=True)
class Damage:
    """An unreadable object of the store `store_name`, or an unreadable commit if that is None."""

    store_name: str | None
    error: DamagedArchiveError


def scrub_snapshot(snapshot: Snapshot) -> Iterator[int | Damage]:
    """Yield the byte count of each object that was read, or its `Damage`. It blocks.

    The order is random, so that a process that often restarts still reaches every object.
    """
    objects = snapshot.objects
    try:
        load_snapshot(objects, snapshot.commit.number)
    except DamagedArchiveError as error:
        yield Damage(None, error)
    reads = [(name, _read_values(objects, tail.values())) for name, tail in snapshot.tails.items()]
    for name, store in snapshot.commit.stores.items():
        for run in store.runs:
            try:
                yield len(index := objects.get_content(run.index_digest))
                reads += [(name, _read_page(objects, digest)) for _, digest in decode_index(index)]
            except DamagedArchiveError as error:
                yield Damage(name, error)
    random.shuffle(reads)
    for name, byte_counts in reads:
        try:
            yield from byte_counts
        except DamagedArchiveError as error:
            yield Damage(name, error)


def _read_page(objects: ObjectStore, digest: str) -> Iterator[int]:
    yield len(content := objects.get_content(digest))
    yield from _read_values(objects, decode_page(content))


def _read_values(objects: ObjectStore, rows: Iterable[Row]) -> Iterator[int]:
    digests = list({row.value_digest for row in rows if row.value_digest})
    random.shuffle(digests)
    for digest in digests:
        yield len(objects.get_content(digest))
