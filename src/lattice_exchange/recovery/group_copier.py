"""Keeps an archive's groups in step with the records that it commits.

Invariants:
    1. Before a commit, the archive has the objects and the key of each sold group of its state,
       unless the object store has certainly lost them. Unsold groups follow in the background.
    2. Before a commit, the archive has lost the key of each erased group of its state.
    3. A group's key is written after its objects, so its presence shows a finished copy.
    4. Only an erased record or the object store's tombstone erases a copy. An absent record never
       does, because a mistake or a restore of an earlier state also removes records.
"""

import asyncio
from collections.abc import AsyncIterator, Iterator

import structlog

from lattice_exchange.exchange.background import map_concurrently
from lattice_exchange.objects.base import (
    ObjectDamagedError,
    ObjectDeletedError,
    ObjectNotFoundError,
    ObjectStore,
    ObjectUnavailableError,
)
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.recovery.archive.capture import StoreCapture
from lattice_exchange.recovery.archive.concurrency import (
    CONCURRENT_REQUEST_COUNT,
    iterate_in_thread,
    process_concurrently,
)
from lattice_exchange.recovery.archive.groups import (
    ArchivedGroups,
    decode_groups,
    has_content,
    list_required_names,
)
from lattice_exchange.recovery.archive.snapshot import Snapshot
from lattice_exchange.store.groups.records import (
    RECORD_PREFIX,
    Group,
    GroupStatus,
    build_key_name,
    parse_group_id,
)

_RETRY_DELAY_SECONDS = 2.0
# A burst of all objects of a new upload would delay the commits that payments wait for
# (journal/task-objects.md). A backlog still uses all slots, because it has many groups.
_BACKGROUND_COPY_COUNT = 3

_logger = structlog.get_logger()


class GroupCopier:
    """Copies from `objects` to `archived`.

    Attributes:
        lost_ids: The sold groups of which `objects` lacked a part that the archive needed.
    """

    def __init__(self, objects: ObjectStore, archived: ArchivedGroups) -> None:
        self.lost_ids: set[str] = set()
        self._objects = objects
        self._archived = archived
        # By ID, the record of a group to copy, or None for a group to erase.
        self._backlog: dict[str, Group | None] = {}
        self._has_backlog = asyncio.Event()
        # Separate limits, so that a sale does not queue behind uploads.
        self._sold_slots = asyncio.Semaphore(CONCURRENT_REQUEST_COUNT)
        self._backlog_slots = asyncio.Semaphore(CONCURRENT_REQUEST_COUNT)

    async def prepare_commit(self, capture: StoreCapture) -> None:
        """Establish the invariants for the records that `capture` changes."""

        async def prepare_group(group: Group) -> None:
            if group.is_erased:
                await self._erase_group(group.group_id)
            elif group.status is GroupStatus.SOLD:
                await self._copy_group(group, self._sold_slots)
            elif has_content(group):
                self._add_work(group.group_id, group)

        async def prepare_deletion(key: str) -> None:
            if not await self._archived.is_erased(group_id := key.removeprefix(RECORD_PREFIX)):
                await self._follow_tombstone(group_id)

        if capture.runs or any(key.startswith(RECORD_PREFIX) for key in capture.rows):
            groups = decode_groups(capture.iterate_documents(RECORD_PREFIX))
            await process_concurrently(prepare_group, iterate_in_thread(groups))
            deleted_keys = capture.iterate_deleted_keys(RECORD_PREFIX)
            await process_concurrently(prepare_deletion, iterate_in_thread(deleted_keys))

    async def compare_groups(self, snapshot: Snapshot) -> None:
        """Add the work that an earlier process left, or that a rare backup missed."""
        key_ids, object_ids = await self._archived.list_group_ids()
        unknown_ids = key_ids | object_ids
        async for group in iterate_in_thread(_iterate_groups(snapshot)):
            if group.is_erased and group.group_id in unknown_ids:
                self._add_work(group.group_id, None)
            elif has_content(group) and group.group_id not in key_ids:
                self._add_work(group.group_id, group)
            unknown_ids.discard(group.group_id)
        await map_concurrently(self._follow_tombstone, unknown_ids, CONCURRENT_REQUEST_COUNT)

    async def process_backlog(self, copies_per_group: int = CONCURRENT_REQUEST_COUNT) -> None:
        """Copy and erase groups until none remain, or raise the first error afterwards."""
        failures: dict[str, tuple[Group | None, LatticeError]] = {}

        async def iterate_backlog() -> AsyncIterator[tuple[str, Group | None]]:
            while self._backlog:
                group_id = next(iter(self._backlog))
                yield group_id, self._backlog.pop(group_id)

        async def process_group(item: tuple[str, Group | None]) -> None:
            group_id, group = item
            try:
                if group is None:
                    await self._archived.erase_key(group_id)
                    await self._archived.erase_objects(group_id)
                else:
                    await self._copy_group(group, self._backlog_slots, copies_per_group)
            except LatticeError as error:  # On a full disk, an erasure must still get its turn.
                failures[group_id] = group, error

        await process_concurrently(process_group, iterate_backlog())
        for group_id, (group, _) in failures.items():
            self._add_work(group_id, group)
        if failures:
            raise next(iter(failures.values()))[1]

    async def follow_backlog(self) -> None:
        """Call `process_backlog` whenever there is one, until cancelled."""
        while await self._has_backlog.wait():
            self._has_backlog.clear()
            try:
                await self.process_backlog(_BACKGROUND_COPY_COUNT)
            except LatticeError as error:
                _logger.warning("groups_not_archived", count=len(self._backlog), error=str(error))
                await asyncio.sleep(_RETRY_DELAY_SECONDS)

    async def repair_groups(self, snapshot: Snapshot) -> None:
        """Read every copy at the full rate, and replace those that are lost or damaged."""
        names = (x for group in iterate_stored_groups(snapshot) for x in list_required_names(group))
        await process_concurrently(self.repair_object, iterate_in_thread(names))

    async def repair_object(self, name: str) -> int:
        """Read one copy, replace it if necessary, and return the byte count of the read."""
        if (content := await self._archived.find_object(name)) is None:
            await self._copy_object(name)
        return len(content or b"")

    async def complete_group(self, group: Group) -> None:
        """Replace the copies that are lost, without reading the others."""
        await self._copy_group(group, self._backlog_slots)

    def _add_work(self, group_id: str, group: Group | None) -> None:
        if group is None or self._backlog.get(group_id, group) is not None:
            self._backlog[group_id] = group
        self._has_backlog.set()

    async def _erase_group(self, group_id: str) -> None:
        await self._archived.erase_key(group_id)
        self._add_work(group_id, None)

    async def _follow_tombstone(self, group_id: str) -> None:
        """Erase a group that has no record, if the object store has erased it."""
        try:
            await self._objects.get_object(build_key_name(group_id))
        except ObjectDeletedError:
            await self._erase_group(group_id)
        except (ObjectNotFoundError, ObjectUnavailableError):
            pass

    async def _copy_group(
        self, group: Group, slots: asyncio.Semaphore, copy_count: int = CONCURRENT_REQUEST_COUNT
    ) -> None:
        async def copy_object(name: str) -> None:
            async with slots:
                if not await self._copy_object(name) and group.status is GroupStatus.SOLD:
                    self.lost_ids.add(group.group_id)

        names = await self._archived.list_missing_names(group)
        object_names = [name for name in names if name != group.key_name]
        await map_concurrently(copy_object, object_names, copy_count)
        if group.key_name in names:
            await copy_object(group.key_name)

    async def _copy_object(self, name: str) -> bool:
        """Return False if the object store has lost `name`."""
        try:
            await self._archived.put_object(name, await self._objects.get_object(name))
        except ObjectDeletedError:
            await self._erase_group(parse_group_id(name))
        except (ObjectNotFoundError, ObjectDamagedError):
            return False
        return True


def iterate_stored_groups(snapshot: Snapshot) -> Iterator[Group]:
    """Yield the groups that the state of `snapshot` needs. It blocks."""
    return filter(has_content, _iterate_groups(snapshot))


def _iterate_groups(snapshot: Snapshot) -> Iterator[Group]:
    return decode_groups(snapshot.iterate_documents(RECORD_PREFIX))
