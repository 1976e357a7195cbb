"""Appends commits to an archive, and compacts its runs."""

from contextlib import suppress

import msgspec

from lattice_exchange.recovery.archive.capture import MAX_BUFFER_BYTES, StoreCapture
from lattice_exchange.recovery.archive.commits import (
    STORE_NAME,
    CommitConflictError,
    StoreCommit,
    build_commit_name,
    find_commit_number,
    iterate_commit_numbers,
    read_commit,
    write_commit,
)
from lattice_exchange.recovery.archive.objects import ArchiveBackend, DamagedArchiveError
from lattice_exchange.recovery.archive.runs import Run, RunCompactor, write_run
from lattice_exchange.recovery.archive.scrub import Damage
from lattice_exchange.recovery.archive.snapshot import Snapshot, load_snapshot

# A reader requests this many commits at most, however old the archive is.
_MAX_TAIL_COMMIT_COUNT = 64


class ArchiveWriter:
    """Continues the archive in `backend`, or starts one. Its methods block.

    After any error, discard the instance.

    Attributes:
        snapshot: The state at the last commit.
        needs_base: Whether rows or values are damaged, so that the next capture must be `is_base`.
        has_damaged_commit: Whether the next commit must repair the tail, which is still in memory.
        load_error: Why the last commit's state is unreadable, if it is. `snapshot` then has that
            commit's number and the rows of an earlier state, from which the next capture continues.
    """

    def __init__(self, backend: ArchiveBackend) -> None:
        self.needs_base = self.has_damaged_commit = False
        self.load_error: DamagedArchiveError | None = None
        last_number = find_commit_number(backend)
        try:
            self.snapshot = load_snapshot(backend, last_number)
        except DamagedArchiveError as error:
            self.snapshot, self.load_error = _load_readable_state(backend, last_number), error
            self.has_damaged_commit = True
        self._backend = backend
        store = self.snapshot.store_commit
        self._set_runs(list(store.runs) if store else [])
        self._tail_bytes = sum(row.byte_count for row in self.snapshot.tail.values())

    def commit_capture(self, capture: StoreCapture, archived_at: float) -> None:
        """Add `capture` in one atomic commit."""
        previous, tail = self.snapshot.commit, self.snapshot.tail
        number, tail_start = previous.number + 1, previous.tail_start
        if (
            capture.runs
            or capture.is_base
            or self.has_damaged_commit
            or number - tail_start >= _MAX_TAIL_COMMIT_COUNT
            or self._tail_bytes >= MAX_BUFFER_BYTES
        ):
            self._runs.extend(write_run(self._backend, tail.values()))
            tail, tail_start, self._tail_bytes = {}, number, 0
            self.has_damaged_commit = False
        if capture.is_base:
            self._set_runs([])
            self.needs_base = False
        self._runs.extend(capture.runs)
        store = StoreCommit(capture.position, list(self._runs), list(capture.rows.values()))
        self._tail_bytes += sum(row.byte_count for row in capture.rows.values())
        commit = msgspec.structs.replace(
            previous,
            number=number,
            previous_digest=self.snapshot.digest,
            tail_start=tail_start,
            archived_at=archived_at,
            stores={STORE_NAME: store},
        )
        digest = write_commit(self._backend, commit)
        # A write also succeeds under the mount point of an absent disk, and in an emptied bucket.
        if previous.number > 0:
            self._require_commit(previous.number)
        self.snapshot = Snapshot(self._backend, commit, digest, tail | capture.rows)

    def merge_runs(self, timeout_seconds: float) -> None:
        """Compact the runs for at most `timeout_seconds`. The next commit names the result."""
        try:
            if not self.needs_base:
                self._compactor.merge_runs(timeout_seconds)
        except DamagedArchiveError as error:
            self.record_damage(Damage(error))

    def record_damage(self, damage: Damage) -> None:
        """Have the next commit repair `damage`, or raise if the whole archive is absent."""
        if not (self.has_damaged_commit if damage.is_commit else self.needs_base):
            self.require_last_commit()
            self.has_damaged_commit |= damage.is_commit
            self.needs_base |= not damage.is_commit

    def require_last_commit(self) -> None:
        """Raise if the archive was emptied or unmounted, or another process has continued it."""
        if self._backend.has_object(build_commit_name(self.snapshot.commit.number + 1)):
            raise CommitConflictError(self._backend.location)
        self._require_commit(self.snapshot.commit.number)

    def _require_commit(self, number: int) -> None:
        if not self._backend.has_object(name := build_commit_name(number)):
            raise DamagedArchiveError(self._backend.location, f"{name} is missing")

    def _set_runs(self, runs: list[Run]) -> None:
        self._runs = runs
        self._compactor = RunCompactor(self._backend, runs, keeps_deletions=False)


def _load_readable_state(backend: ArchiveBackend, last_number: int) -> Snapshot:
    """Return the newest readable state, or an empty one, renumbered as commit `last_number`."""
    snapshot, archive_id, digest = load_snapshot(backend, 0), None, ""
    for number in iterate_commit_numbers(backend, last_number):
        with suppress(DamagedArchiveError):
            commit, commit_digest = read_commit(backend, number)
            archive_id = archive_id or commit.archive_id
            digest = commit_digest if number == last_number else digest
            if commit.archive_id == archive_id:
                snapshot = load_snapshot(backend, number)
                break
    commit = msgspec.structs.replace(
        snapshot.commit, number=last_number, archive_id=archive_id or snapshot.commit.archive_id
    )
    return Snapshot(backend, commit, digest, snapshot.tail)
