"""Finds what is unreadable in any state of an archive, and not only in its last one."""

from collections.abc import Iterable, Iterator

from lattice_exchange.protocol.text.formatting import format_time
from lattice_exchange.recovery.archive.commits import (
    Commit,
    describe_gaps,
    find_commit_number,
    iterate_commit_numbers,
    read_commit,
)
from lattice_exchange.recovery.archive.objects import ArchiveBackend, DamagedArchiveError
from lattice_exchange.recovery.archive.runs import Row, decode_index, decode_page
from lattice_exchange.recovery.archive.snapshot import Snapshot


def describe_archive_damage(objects: ArchiveBackend) -> Iterator[str]:
    """Read every commit and each object that one needs, and describe each fault. It blocks."""
    yield from describe_gaps(objects)
    checker = _ObjectChecker(objects)
    expected_digests: dict[int, str] = {}
    for number in iterate_commit_numbers(objects):
        try:
            commit, digest = read_commit(objects, number)
        except DamagedArchiveError as error:
            yield error.message
            continue
        if expected_digests.get(number, digest) != digest:
            yield f"commit {number + 1} does not continue commit {number}"
        expected_digests = {number - 1: commit.previous_digest}
        for cause in checker.check_commit(commit):
            yield f"{cause}; the state of {format_time(commit.archived_at)} needs it"


def describe_skipped_commit(snapshot: Snapshot, until: float) -> Iterator[str]:
    """Describe the commit after `snapshot` if it is unreadable, and so may precede `until` too."""
    number = snapshot.commit.number + 1
    if snapshot.archived_at < until and number <= find_commit_number(snapshot.objects):
        try:
            read_commit(snapshot.objects, number)
        except DamagedArchiveError as error:
            yield (
                f"{error.message}. The last readable state is of "
                f"{format_time(snapshot.archived_at)}, and may lack changes from before --until"
            )


class _ObjectChecker:
    """Reads each object once, however many commits need it. It keeps 8 bytes of each digest."""

    def __init__(self, objects: ArchiveBackend) -> None:
        self._objects = objects
        self._visited_digests: set[int] = set()
        self._problems: list[str] = []

    def check_commit(self, commit: Commit) -> list[str]:
        """Describe the unreadable objects of `commit` that no earlier call has described."""
        self._problems = []
        for store in commit.stores.values():
            self._check_values(store.rows)
            for index in self._read_new_objects(run.index_digest for run in store.runs):
                for page in self._read_new_objects(digest for _, digest in decode_index(index)):
                    self._check_values(decode_page(page))
        return self._problems

    def _check_values(self, rows: Iterable[Row]) -> None:
        for _ in self._read_new_objects(row.value_digest for row in rows if row.value_digest):
            pass

    def _read_new_objects(self, digests: Iterable[str]) -> Iterator[bytes]:
        for digest in digests:
            if (short_digest := int(digest[:16], 16)) not in self._visited_digests:
                self._visited_digests.add(short_digest)
                try:
                    yield self._objects.get_content(digest)
                except DamagedArchiveError as error:
                    self._problems.append(error.message)
