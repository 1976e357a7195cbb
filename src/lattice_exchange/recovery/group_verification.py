"""Finds the sold groups that an object store or an archive has lost, and unfinished erasures.

An unsold group may be missing: it reaches the archive late, and its buyer can upload it again.
"""

from collections.abc import AsyncIterator, Callable

from lattice_exchange.objects.base import ObjectStore
from lattice_exchange.recovery.archive.concurrency import iterate_in_thread, process_concurrently
from lattice_exchange.recovery.archive.groups import (
    ArchivedGroups,
    decode_groups,
    has_content,
    list_required_names,
)
from lattice_exchange.recovery.archive.snapshot import Snapshot
from lattice_exchange.store.base import Store
from lattice_exchange.store.groups.group_store import LOSS_ERRORS
from lattice_exchange.store.groups.records import (
    RECORD_PREFIX,
    Group,
    GroupStatus,
    build_record_key,
)
from lattice_exchange.store.retries import retry_store_call


async def verify_stored_groups(store: Store, objects: ObjectStore) -> list[str]:
    """Read every sold object of a market that may be in use, and describe each loss."""
    lost_groups: dict[str, Group] = {}

    async def iterate_names() -> AsyncIterator[tuple[Group, str]]:
        async for group in iterate_groups(store):
            for name in list_required_names(group) if group.status is GroupStatus.SOLD else ():
                yield group, name

    async def check_object(item: tuple[Group, str]) -> None:
        group, name = item
        try:
            await objects.get_object(name)
        except LOSS_ERRORS:  # Its buyer may have deleted it since the scan.
            current = await store.get_object(build_record_key(group.group_id), Group)
            if current is not None and current.status is GroupStatus.SOLD:
                lost_groups[group.group_id] = current

    await process_concurrently(check_object, iterate_names())
    return [describe_lost_group("the object store", lost_groups[x]) for x in sorted(lost_groups)]


async def verify_archived_groups(snapshot: Snapshot, *, reads_objects: bool) -> list[str]:
    """Describe each fault of the groups of `snapshot`. Without `reads_objects`, only list them."""
    archived, problems = ArchivedGroups(snapshot.backend), set[str]()
    key_ids, _ = await archived.list_group_ids()

    async def iterate_checks() -> AsyncIterator[tuple[Group, str | None]]:
        records = decode_groups(snapshot.iterate_documents(RECORD_PREFIX))
        async for group in iterate_in_thread(records):
            if group.is_erased and group.group_id in key_ids:
                problems.add(f"{archived.location} has the key of erased group {group.group_id}")
            elif group.status is GroupStatus.SOLD:
                for name in list_required_names(group) if reads_objects else [None]:
                    yield group, name

    async def run_check(item: tuple[Group, str | None]) -> None:
        group, name = item
        if name is None:
            is_lost = bool(await archived.list_missing_names(group))
        else:
            is_lost = await archived.find_object(name) is None
        if is_lost and not await archived.is_erased(group.group_id):
            problems.add(describe_lost_group(archived.location, group))

    await process_concurrently(run_check, iterate_checks())
    return sorted(problems)


async def iterate_groups(
    store: Store, is_selected: Callable[[Group], bool] = has_content
) -> AsyncIterator[Group]:
    """Yield the selected groups of `store`, without those of damaged records."""
    after = None
    while page := await retry_store_call(store.export_documents, after, RECORD_PREFIX):
        for group in filter(is_selected, decode_groups(page)):
            yield group
        after = page[-1].key


def describe_lost_group(holder: str, group: Group) -> str:
    """Return the problem of a sold `group` whose key or objects `holder` lacks."""
    referrer = min(key for key, purge_at in group.references.items() if purge_at is None)
    return f"{holder} lacks an intact copy of group {group.group_id}, which {referrer} needs"
