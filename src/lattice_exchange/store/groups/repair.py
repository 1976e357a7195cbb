"""Compares the groups' records with the object store, and restores missing copies."""

from dataclasses import dataclass, field

from lattice_exchange.objects.base import ObjectStore
from lattice_exchange.store.base import Store
from lattice_exchange.store.groups.group_store import FINGERPRINT_KEY, withdraw_objects
from lattice_exchange.store.groups.records import (
    KEY_PREFIX,
    OBJECT_PREFIX,
    RECORD_PREFIX,
    Group,
    build_object_path,
    build_record_key,
    list_group_ids,
)

# A range of IDs with more records than this is divided, which bounds the memory.
MAX_RANGE_RECORD_COUNT = 512
# A restore to an earlier time leaves groups without records. They expire, and can be deleted.
UNKNOWN_GROUP_SECONDS = 30 * 86_400.0
_ID_DIGITS = "0123456789abcdef"


@dataclass
class GroupRepairReport:
    """The outcome of `repair_groups`.

    Attributes:
        lost_ids: Groups that are alive, but whose key or one of whose objects has no copy.
        unknown_ids: Groups that had objects and no record.
        is_complete: Whether every disk was examined, and every missing copy was written.
    """

    restored_count: int = 0
    lost_ids: set[str] = field(default_factory=set)
    unknown_ids: set[str] = field(default_factory=set)
    is_complete: bool = True


async def repair_groups(store: Store, objects: ObjectStore) -> GroupRepairReport:
    """Make one pass over all groups. It is safe beside every other operation."""
    report, id_prefixes = GroupRepairReport(), [""]
    while id_prefixes:
        id_prefix = id_prefixes.pop()
        documents = await store.scan_documents(
            RECORD_PREFIX + id_prefix, limit=MAX_RANGE_RECORD_COUNT + 1
        )
        if len(documents) > MAX_RANGE_RECORD_COUNT:
            id_prefixes += [id_prefix + digit for digit in _ID_DIGITS]
        else:
            groups = [document.decode(Group) for document in documents]
            await _repair_range(store, objects, id_prefix, groups, report)
    # A store that has never had a group may be awaiting its restore.
    if report.unknown_ids and await store.get_document(FINGERPRINT_KEY) is not None:
        for group_id in report.unknown_ids:
            group = Group(group_id, "", store.read_time() + UNKNOWN_GROUP_SECONDS)
            await store.write_documents(
                group.build_puts(), expected_revisions={build_record_key(group_id): None}
            )
    return report


async def _repair_range(
    store: Store,
    objects: ObjectStore,
    id_prefix: str,
    groups: list[Group],
    report: GroupRepairReport,
) -> None:
    # The key of a group without objects may not have been written.
    kept = [x for x in groups if x.object_names]
    live_names = {name for x in kept for name in (x.key_name, *x.object_names)}
    erased = [x for x in groups if x.is_erased]
    deleted_paths = [path for x in erased for path in (x.key_name, build_object_path(x.group_id))]
    for prefix in (KEY_PREFIX, OBJECT_PREFIX):
        result = await objects.repair_objects(live_names, deleted_paths, prefix=prefix + id_prefix)
        report.restored_count += result.restored_count
        report.is_complete &= result.is_complete
        report.lost_ids |= set(list_group_ids(result.lost_names)) - {
            group.group_id for group in groups if group.is_dead
        }
        await withdraw_objects(store, result.lost_names)
        # A group that was created after the scan has its record by now.
        if new_ids := set(list_group_ids(result.unknown_names)) - {x.group_id for x in groups}:
            stored_keys = await store.get_expiries(list(map(build_record_key, new_ids)))
            report.unknown_ids |= {x for x in new_ids if build_record_key(x) not in stored_keys}
