"""Appends commits to an archive, and compacts its runs."""

from collections.abc import Mapping
from contextlib import suppress

import msgspec

from lattice_exchange.store.archive.capture import MAX_BUFFER_BYTES, StoreCapture
from lattice_exchange.store.archive.commits import (
    CommitConflictError,
    StoreCommit,
    build_commit_name,
    find_commit_number,
    iterate_commit_numbers,
    read_commit,
    write_commit,
)
from lattice_exchange.store.archive.objects import DamagedArchiveError, ObjectStore
from lattice_exchange.store.archive.runs import Run, RunCompactor, write_run
from lattice_exchange.store.archive.scrub import Damage
from lattice_exchange.store.archive.snapshot import Snapshot, load_snapshot

# A reader requests this many commits at most, however old the archive is.
_MAX_TAIL_COMMIT_COUNT = 64


class ArchiveWriter:
    """Continues the archive in `objects`, or starts one. Its methods block.

    After any error, discard the instance.

    Attributes:
        snapshot: The state at the last commit.
        damaged_names: The `Damage.store_name` of each damage that no commit has repaired yet.
            A store needs a capture that `is_base`. The commits' rows are still in memory.
        load_error: Why the last commit's state is unreadable, if it is. `snapshot` then has that
            commit's number and the rows of an earlier state, from which the captures continue.
    """

    def __init__(self, objects: ObjectStore) -> None:
        self.damaged_names: set[str | None] = set()
        self.load_error: DamagedArchiveError | None = None
        last_number = find_commit_number(objects)
        try:
            self.snapshot = load_snapshot(objects, last_number)
        except DamagedArchiveError as error:
            self.snapshot, self.load_error = _load_readable_state(objects, last_number), error
            self.damaged_names.add(None)
        self._objects = objects
        self._runs: dict[str, list[Run]] = {}
        self._compactors: dict[str, RunCompactor] = {}
        for name, store in self.snapshot.commit.stores.items():
            self._get_runs(name).extend(store.runs)
        tails = self.snapshot.tails.values()
        self._tail_bytes = sum(row.byte_count for tail in tails for row in tail.values())

    def commit_captures(self, captures: Mapping[str, StoreCapture], archived_at: float) -> None:
        """Add `captures` by store name in one atomic commit. Other stores keep their state."""
        previous, tails = self.snapshot.commit, dict(self.snapshot.tails)
        number, tail_start = previous.number + 1, previous.tail_start
        if (
            any(capture.runs or capture.is_base for capture in captures.values())
            or None in self.damaged_names
            or number - tail_start >= _MAX_TAIL_COMMIT_COUNT
            or self._tail_bytes >= MAX_BUFFER_BYTES
        ):
            for name, tail in tails.items():
                self._get_runs(name).extend(write_run(self._objects, tail.values()))
            tails, tail_start, self._tail_bytes = {name: {} for name in tails}, number, 0
            self.damaged_names.discard(None)
        stores = {
            name: StoreCommit(store.position, list(self._get_runs(name)), [])
            for name, store in previous.stores.items()
        }
        for name, capture in captures.items():
            if capture.is_base:
                self._runs.pop(name, None)
                self.damaged_names.discard(name)
            (runs := self._get_runs(name)).extend(capture.runs)
            stores[name] = StoreCommit(capture.position, list(runs), list(capture.rows.values()))
            tails[name] = tails.get(name, {}) | capture.rows
            self._tail_bytes += sum(row.byte_count for row in capture.rows.values())
        commit = msgspec.structs.replace(
            previous,
            number=number,
            previous_digest=self.snapshot.digest,
            tail_start=tail_start,
            archived_at=archived_at,
            stores=stores,
        )
        digest = write_commit(self._objects, commit)
        # A write also succeeds under the mount point of an absent disk, and in an emptied bucket.
        if previous.number > 0:
            self._require_commit(previous.number)
        self.snapshot = Snapshot(self._objects, commit, digest, tails)

    def merge_runs(self, timeout_seconds: float) -> None:
        """Compact each store's runs for at most `timeout_seconds`. The next commit names them."""
        for name, compactor in self._compactors.items():
            try:
                if name not in self.damaged_names:
                    compactor.merge_runs(timeout_seconds)
            except DamagedArchiveError as error:
                self.record_damage(Damage(name, error))

    def record_damage(self, damage: Damage) -> None:
        """Add to `damaged_names`, or raise if the whole archive is absent, as after an unmount."""
        if damage.store_name not in self.damaged_names:
            self.require_last_commit()
            self.damaged_names.add(damage.store_name)

    def require_last_commit(self) -> None:
        """Raise if the archive was emptied or unmounted, or another process has continued it."""
        if self._objects.has_object(build_commit_name(self.snapshot.commit.number + 1)):
            raise CommitConflictError(self._objects.location)
        self._require_commit(self.snapshot.commit.number)

    def _require_commit(self, number: int) -> None:
        if not self._objects.has_object(name := build_commit_name(number)):
            raise DamagedArchiveError(self._objects.location, f"{name} is missing")

    def _get_runs(self, name: str) -> list[Run]:
        if name not in self._runs:
            runs = self._runs[name] = []
            self._compactors[name] = RunCompactor(self._objects, runs, keeps_deletions=False)
        return self._runs[name]


def _load_readable_state(objects: ObjectStore, last_number: int) -> Snapshot:
    """Return the newest readable state, or an empty one, renumbered as commit `last_number`."""
    snapshot, archive_id, digest = load_snapshot(objects, 0), None, ""
    for number in iterate_commit_numbers(objects, last_number):
        with suppress(DamagedArchiveError):
            commit, commit_digest = read_commit(objects, number)
            archive_id = archive_id or commit.archive_id
            digest = commit_digest if number == last_number else digest
            if commit.archive_id == archive_id:
                snapshot = load_snapshot(objects, number)
                break
    commit = msgspec.structs.replace(
        snapshot.commit, number=last_number, archive_id=archive_id or snapshot.commit.archive_id
    )
    return Snapshot(objects, commit, digest, snapshot.tails)
