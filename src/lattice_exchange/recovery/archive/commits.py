"""The numbered, hash-chained commits of an archive. Each names one state of the store."""

import hashlib
import zlib
from collections.abc import Iterator
from contextlib import suppress

import msgspec

from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.formats import decode_record, require_format_version
from lattice_exchange.recovery.archive.objects import ArchiveBackend, DamagedArchiveError
from lattice_exchange.recovery.archive.runs import Row, Run
from lattice_exchange.store.base import STORE_FORMAT_VERSION

STORE_NAME = ""

_DIRECTORY_NAME = "commits"
_DIRECTORY_DEPTH = 4
_DIGEST_BYTES = 32


class StoreCommit(msgspec.Struct, frozen=True):
    """One store at `position` of its change log: `runs`, and then the `rows` of the tail."""

    position: str
    runs: list[Run]
    rows: list[Row]


class Commit(msgspec.Struct, frozen=True, kw_only=True):
    """A state of the store.

    Attributes:
        archive_id: Random, and equal in all commits of an archive.
        tail_start: The first commit whose rows are not in `runs`. The tail ends with this commit.
        archived_at: The store's time after the last read.
        stores: Has the store under `STORE_NAME`. Only `migrations` reads any other entry.
    """

    format_version: int = 1
    store_format_version: int = STORE_FORMAT_VERSION
    archive_id: str
    number: int
    previous_digest: str
    tail_start: int
    archived_at: float
    stores: dict[str, StoreCommit]


class CommitConflictError(LatticeError):
    """Another process has written the next commit."""

    def __init__(self, location: str) -> None:
        super().__init__(ErrorCode.UNAVAILABLE, f"another process is writing to {location}")


def write_commit(backend: ArchiveBackend, commit: Commit) -> str:
    """Create `commit` and return its digest, or raise `CommitConflictError`."""
    content = zlib.compress(msgspec.msgpack.encode(commit), 1)
    digest = hashlib.sha256(content).digest()
    if not backend.create_object(build_commit_name(commit.number), digest + content):
        raise CommitConflictError(backend.location)
    return digest.hex()


def read_commit(backend: ArchiveBackend, number: int) -> tuple[Commit, str]:
    """Return commit `number` and its digest, or raise `DamagedArchiveError`."""
    if (stored := backend.find_object(name := build_commit_name(number))) is None:
        raise DamagedArchiveError(backend.location, f"{name} is missing")
    digest, content = stored[:_DIGEST_BYTES], stored[_DIGEST_BYTES:]
    if hashlib.sha256(content).digest() != digest:
        raise DamagedArchiveError(backend.location, f"{name} does not match its hash")
    commit = decode_record(zlib.decompress(content), Commit)
    store_name = f"the store in {backend.location}"
    require_format_version(store_name, commit.store_format_version, STORE_FORMAT_VERSION)
    if commit.number != number:
        raise DamagedArchiveError(backend.location, f"{name} holds commit {commit.number}")
    return commit, digest.hex()


def iterate_commit_numbers(backend: ArchiveBackend, max_number: int | None = None) -> Iterator[int]:
    """Yield the numbers of the stored commits up to `max_number`, newest first."""
    max_name = None if max_number is None else build_commit_name(max_number)

    def iterate_directory(name: str, depth: int) -> Iterator[int]:
        if depth == _DIRECTORY_DEPTH:
            yield int("".join(name.split("/")[1:]))
            return
        for child in sorted(filter(str.isdigit, backend.list_children(name)), reverse=True):
            if max_name is None or f"{name}/{child}" <= max_name:
                yield from iterate_directory(f"{name}/{child}", depth + 1)

    return iterate_directory(_DIRECTORY_NAME, 0)


def find_commit_number(backend: ArchiveBackend, until: float | None = None) -> int:
    """Return the last commit, or the last intact one at or before `until`. 0 means none."""
    high = next(iterate_commit_numbers(backend), 0)
    if until is None:
        return high
    low = found_number = 0
    while low < high:
        middle = (low + high + 1) // 2
        if (commit := _find_intact_commit(backend, middle)) is None:
            low = middle
        elif commit.archived_at <= until:
            low, found_number = middle, commit.number
        else:
            high = commit.number - 1
    return found_number


def is_archive_removed(backend: ArchiveBackend, last_number: int) -> bool:
    """Return whether the archive is absent, but for a commit that was written after its removal."""
    names = map(build_commit_name, (max(last_number - 1, 1), 1))
    return not any(map(backend.has_object, names))


def describe_gaps(backend: ArchiveBackend) -> Iterator[str]:
    """Describe each range of missing commits, newest first."""
    numbers = iterate_commit_numbers(backend)
    later_number = next(numbers, 0)
    while later_number > 0:
        if (number := next(numbers, 0)) != later_number - 1:
            yield f"the archive lacks commits {number + 1} to {later_number - 1}"
        later_number = number


def build_commit_name(number: int) -> str:
    """Return the object name of a commit. No directory has more than 1,000 entries."""
    return f"{_DIRECTORY_NAME}/" + f"{number:015,d}".replace(",", "/")


def _find_intact_commit(backend: ArchiveBackend, max_number: int) -> Commit | None:
    for number in iterate_commit_numbers(backend, max_number):
        with suppress(DamagedArchiveError):
            return read_commit(backend, number)[0]
    return None
