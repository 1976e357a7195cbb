"""Changes of groups' records that commit together with the documents that refer to them."""

from collections.abc import Iterable, Mapping, Sequence

from msgspec.structs import replace

from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.base import Document, Put, Store
from lattice_exchange.store.groups.records import Group, build_record_key


class GroupUpdate:
    """One attempt at a write, which fails if a document that it has read has changed since.

    Attributes:
        groups: The records that were read and exist, with this update's changes.
    """

    def __init__(self, store: Store) -> None:
        self.groups: dict[str, Group] = {}
        self._store = store
        self._stored_groups: dict[str, Group] = {}
        self._revisions: dict[str, str | None] = {}

    async def read_documents(
        self, keys: Iterable[str] = (), *, group_ids: Iterable[str] = ()
    ) -> dict[str, Document]:
        """Read `keys` and the unread records of `group_ids` in one round trip."""
        unread_ids = {x for x in group_ids if build_record_key(x) not in self._revisions}
        all_keys = [*keys, *map(build_record_key, unread_ids)]
        documents = await self._store.get_many(all_keys) if all_keys else {}
        for key in all_keys:
            self._revisions[key] = documents[key].revision if key in documents else None
        for group_id in unread_ids:
            if (document := documents.get(build_record_key(group_id))) is not None:
                self.groups[group_id] = self._stored_groups[group_id] = document.decode(Group)
        return documents

    def is_alive(self, group_id: str) -> bool:
        """Return whether the group exists and can get references."""
        return group_id in self.groups and not self.groups[group_id].is_dead

    def add_objects(self, group_id: str, byte_counts: Mapping[str, int]) -> None:
        """List durable objects, given with their counted sizes by name, or raise `not_found`."""
        group = self._require_group(group_id)
        listed_names = set(group.object_names)  # A repeated write changes nothing.
        names = [name for name in byte_counts if name not in listed_names]
        self.groups[group_id] = replace(
            group,
            object_names=(*group.object_names, *names),
            byte_count=group.byte_count + sum(byte_counts[name] for name in names),
        )

    def set_reference(self, group_id: str, key: str, purge_at: float | None) -> None:
        """Keep the group as long as the document at `key`, or raise `not_found`."""
        group = self._require_group(group_id)
        references = {**group.references, key: purge_at}
        self.groups[group_id] = group.replace_references(references, self._store.read_time())

    def remove_reference(self, group_id: str, key: str, delay_seconds: float = 0.0) -> None:
        """Remove a reference, if any. After its last one, a group is erased in `delay_seconds`."""
        if (group := self.groups.get(group_id)) is not None and key in group.references:
            references = {x: purge_at for x, purge_at in group.references.items() if x != key}
            erase_at = self._store.read_time() + delay_seconds
            self.groups[group_id] = group.replace_references(references, erase_at)

    def read_time(self) -> float:
        """Return the store's time."""
        return self._store.read_time()

    def list_ended_groups(self) -> list[Group]:
        """Return the groups that this update makes dead."""
        return [x for key, x in self.groups.items() if x.is_dead > self._stored_groups[key].is_dead]

    async def commit_changes(
        self,
        puts: Sequence[Put] = (),
        deletes: Sequence[str] = (),
        expected_revisions: Mapping[str, str | None] | None = None,
    ) -> bool:
        """Write the changed records, `puts` and `deletes` atomically, or return False."""
        record_puts = [
            put
            for group_id, group in self.groups.items()
            if group != (stored := self._stored_groups[group_id])
            for put in group.build_puts(stored)
        ]
        if not (record_puts or puts or deletes):
            return True
        revisions = {**self._revisions, **(expected_revisions or {})}
        return bool(
            await self._store.write_documents(
                [*puts, *record_puts], deletes, expected_revisions=revisions
            )
        )

    def _require_group(self, group_id: str) -> Group:
        if not self.is_alive(group_id):
            message = f"the objects of group {group_id} were deleted; upload them again"
            raise LatticeError(ErrorCode.NOT_FOUND, message)
        return self.groups[group_id]
