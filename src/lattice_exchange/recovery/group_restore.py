"""Copies groups from archives back to the object store, as the store's records require.

Invariants:
    1. A group that any source or the object store has erased stays erased, with its tasks.
    2. A group's key is written after its objects, and never for an incomplete unsold group. So
       nodes treat an unfinished group as lost, and do not sell it.
    3. Only missing objects are written, so a repeated call resumes, also while nodes serve.
"""

import asyncio
from collections.abc import Callable, Sequence
from contextlib import suppress

from lattice_exchange.exchange.background import map_concurrently
from lattice_exchange.objects.base import (
    ObjectDeletedError,
    ObjectNotFoundError,
    ObjectStore,
    ObjectUnavailableError,
)
from lattice_exchange.recovery.archive.concurrency import (
    CONCURRENT_REQUEST_COUNT,
    process_concurrently,
)
from lattice_exchange.recovery.archive.groups import ArchivedGroups, has_content
from lattice_exchange.recovery.erasures import repeat_erasure
from lattice_exchange.recovery.group_verification import describe_lost_group, iterate_groups
from lattice_exchange.store.base import Store
from lattice_exchange.store.groups.records import (
    Group,
    GroupStatus,
    build_object_path,
)
from lattice_exchange.store.retries import retry_store_call


class GroupRestorer:
    """Restores to `objects` from the first of `sources` that has an intact copy.

    Args:
        verifies_objects: Read each object that `objects` lists, to replace a damaged one too.
    """

    def __init__(
        self,
        store: Store,
        objects: ObjectStore,
        sources: Sequence[ArchivedGroups],
        *,
        verifies_objects: bool = False,
    ) -> None:
        self._store = store
        self._objects = objects
        self._sources = sources
        self._verifies_objects = verifies_objects
        self._visited_ids: set[str] = set()
        self._slots = asyncio.Semaphore(CONCURRENT_REQUEST_COUNT)

    async def restore_sold_groups(self) -> list[str]:
        """Apply the erasures, restore the sold groups, and describe each that remains lost."""
        await self._apply_erasures()
        lost_groups = await self._restore_groups(lambda x: x.status is GroupStatus.SOLD)
        return sorted(describe_lost_group("every source", group) for group in lost_groups)

    async def restore_unsold_groups(self) -> int:
        """Restore the other groups, and return how many their buyers must upload again."""
        # Nodes may have sold one of them since.
        return len(await self._restore_groups(lambda x: x.group_id not in self._visited_ids))

    async def _apply_erasures(self) -> None:
        """End each group that a source has erased since the restored state.

        Earlier erasures are repeated too, because new disks lack their tombstones.
        """

        async def check_group(group: Group) -> None:
            group_id, sources = group.group_id, self._sources
            if group.is_erased or any([await archive.is_erased(group_id) for archive in sources]):
                await retry_store_call(repeat_erasure, self._store, self._objects, group)

        groups = iterate_groups(self._store, lambda group: group.is_erased or has_content(group))
        await process_concurrently(check_group, groups)

    async def _restore_groups(self, is_selected: Callable[[Group], bool]) -> list[Group]:
        """Restore the groups that are selected, and return those that remain incomplete."""
        lost_groups = []

        async def restore_group(group: Group) -> None:
            if not is_selected(group):
                return
            self._visited_ids.add(group.group_id)
            try:
                if not await self._restore_group(group):
                    lost_groups.append(group)
            except ObjectDeletedError:
                await retry_store_call(repeat_erasure, self._store, self._objects, group)

        await process_concurrently(restore_group, iterate_groups(self._store))
        return lost_groups

    async def _restore_group(self, group: Group) -> bool:
        stored_names: set[str] = set()
        with suppress(ObjectUnavailableError):  # A listing needs every server, and a write two.
            prefix = f"{build_object_path(group.group_id)}/"
            stored_names.update(await self._objects.list_objects(prefix))
        lost_names = []

        async def restore_object(name: str) -> None:
            async with self._slots:
                if not await self._restore_object(name, is_listed=name in stored_names):
                    lost_names.append(name)

        await map_concurrently(restore_object, group.object_names, CONCURRENT_REQUEST_COUNT)
        if not lost_names or group.status is GroupStatus.SOLD:
            await restore_object(group.key_name)
        return not lost_names

    async def _restore_object(self, name: str, *, is_listed: bool) -> bool:
        if is_listed and (not self._verifies_objects or await self._is_readable(name)):
            return True
        for source in self._sources:
            if (content := await source.find_object(name)) is not None:
                await self._objects.put_object(name, content)
                return True
        return await self._is_readable(name)

    async def _is_readable(self, name: str) -> bool:
        try:
            await self._objects.get_object(name)
        except ObjectDeletedError:
            raise
        except (ObjectNotFoundError, ObjectUnavailableError):
            return False
        return True
