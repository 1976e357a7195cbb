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
from lattice_exchange.recovery.archive.concurrency import map_ahead
from lattice_exchange.recovery.archive.objects import ArchiveBackend, DamagedArchiveError
from lattice_exchange.recovery.archive.runs import Row, decode_index, decode_page
from lattice_exchange.recovery.archive.snapshot import Snapshot


def describe_archive_damage(backend: ArchiveBackend) -> Iterator[str]:
    """Read every commit and each object that one needs, and describe each fault. It blocks."""
    yield from describe_gaps(backend)
    checker = _ObjectChecker(backend)
    expected_digests: dict[int, str] = {}

    def try_read_commit(number: int) -> tuple[Commit, str] | DamagedArchiveError:
        try:
            return read_commit(backend, number)
        except DamagedArchiveError as error:
            return error

    for result in map_ahead(try_read_commit, iterate_commit_numbers(backend)):
        if isinstance(result, DamagedArchiveError):
            yield result.message
            continue
        (commit, digest), number = result, result[0].number
        if expected_digests.get(number, digest) != digest:
            yield f"commit {number + 1} does not continue commit {number}"
        expected_digests = {number - 1: commit.previous_digest}
        for cause in checker.check_commit(commit):
            yield f"{cause}; the state of {format_time(commit.archived_at)} needs it"


def describe_skipped_commit(snapshot: Snapshot, until: float) -> Iterator[str]:
    """Describe the commit after `snapshot` if it is unreadable, and so may precede `until` too."""
    number = snapshot.commit.number + 1
    if snapshot.archived_at < until and number <= find_commit_number(snapshot.backend):
        try:
            read_commit(snapshot.backend, number)
        except DamagedArchiveError as error:
            yield (
                f"{error.message}. The last readable state is of "
                f"{format_time(snapshot.archived_at)}, and may lack changes from before --until"
            )


class _ObjectChecker:
    """Reads each object once, however many commits need it. It keeps 8 bytes of each digest."""

    def __init__(self, backend: ArchiveBackend) -> None:
        self._backend = backend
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
        return filter(None, map_ahead(self._read_object, filter(self._visit_digest, digests)))

    def _visit_digest(self, digest: str) -> bool:
        is_new = (short_digest := int(digest[:16], 16)) not in self._visited_digests
        self._visited_digests.add(short_digest)
        return is_new

    def _read_object(self, digest: str) -> bytes | None:
        try:
            return self._backend.get_content(digest)
        except DamagedArchiveError as error:
            self._problems.append(error.message)
            return None
