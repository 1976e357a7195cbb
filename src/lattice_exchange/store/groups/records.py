"""The record of a group, which is the unit of encryption, retention and erasure.

Invariants:
    1. A group's ID is random, and is never used again. A delayed deletion thus harms no upload.
    2. The record is stored before the group's key or any object, so it covers all of them.
    3. Each change of a record is conditional on its revision. `DEAD` is final.
    4. The key and each of `object_names` are durable before a record lists or needs them.
    5. Only a dead record authorizes a deletion. A group whose record a restore has lost gets a
       new one, and expires like an upload.

A group may have objects that its record does not list: those of failed attempts, and caches. They
are neither repaired nor archived, and are deleted with the group.
"""

import enum
import secrets
from collections.abc import Iterable, Mapping
from typing import Self

import msgspec
from msgspec.structs import replace

from lattice_exchange.store.base import Put

RECORD_PREFIX = "group/"
# It is followed by the time at which the collector must read a record again, and the group's ID.
SCHEDULE_PREFIX = "group-schedule/"
# It is followed by an object's label, and names the group that had that object last.
LABEL_PREFIX = "group-label/"
# It is followed by a group's ID, and lists the group's objects that are caches.
CACHE_PREFIX = "group-cache/"
OBJECT_PREFIX = "groups/"
KEY_PREFIX = "keys/"


class GroupStatus(enum.StrEnum):
    """The stage of a group's life."""

    UPLOADING = "uploading"
    """Nothing refers to it yet. Its key may not exist."""
    LIVE = "live"
    """A document that expires refers to it."""
    SOLD = "sold"
    """A permanent document refers to it, so the archive must have it."""
    DEAD = "dead"
    """Nothing can refer to it again."""


class Group(msgspec.Struct, frozen=True):
    """A group's record. It holds no key and no plaintext.

    Attributes:
        owner_id: The party whose data it holds.
        expires_at: Until then it waits for its first reference.
        byte_count: What `object_names` count toward the owner's quota.
        references: By the key of each document that refers to it, that document's purge time.
            None means that the document is permanent.
        erase_at: For a dead group, the time from which its key and objects are deleted.
        is_erased: The object store has deleted them, so archives and backups must delete theirs.
    """

    group_id: str
    owner_id: str
    expires_at: float
    status: GroupStatus = GroupStatus.UPLOADING
    object_names: tuple[str, ...] = ()
    byte_count: int = 0
    references: Mapping[str, float | None] = {}
    erase_at: float | None = None
    is_erased: bool = False
    format_version: int = 1

    @property
    def key_name(self) -> str:
        """The object that holds its wrapped key."""
        return build_key_name(self.group_id)

    @property
    def is_dead(self) -> bool:
        """Whether its objects may be gone."""
        return self.status is GroupStatus.DEAD

    def compute_due_time(self) -> float | None:
        """Return when the collector must next act on the group, or None if it is permanent."""
        if self.status is GroupStatus.SOLD:
            return None
        if self.is_dead:
            return self.erase_at
        return max(filter(None, self.references.values()), default=self.expires_at)

    def replace_references(self, references: Mapping[str, float | None], now: float) -> Self:
        """Return the record with `references`. Without any, the group is erased from `now` on."""
        if self.is_dead:
            raise ValueError(f"group {self.group_id} is dead")
        if not references:
            return self.mark_dead(now)
        status = GroupStatus.SOLD if None in references.values() else GroupStatus.LIVE
        return replace(self, references=references, status=status)

    def mark_dead(self, erase_at: float) -> Self:
        """Return the final record. An earlier `erase_at` of a dead group stays."""
        erase_at = min(erase_at, self.erase_at or erase_at)
        return replace(self, status=GroupStatus.DEAD, references={}, erase_at=erase_at)

    def build_puts(self, previous: "Group | None" = None) -> list[Put]:
        """Return the writes of this record, which replaces `previous`, and of its schedule."""
        puts = [Put(build_record_key(self.group_id), msgspec.msgpack.encode(self))]
        scheduled_time = previous.compute_due_time() if previous else None
        # The collector moves an entry that is too early.
        if (due_time := self.compute_due_time()) is not None and (
            scheduled_time is None or due_time < scheduled_time
        ):
            puts.append(Put(build_schedule_key(due_time, self.group_id), b""))
        return puts


class Referrer(msgspec.Struct, frozen=True):
    """The field by which any document refers to groups."""

    group_ids: tuple[str, ...] = ()
    format_version: int = 1


def create_group_id(prefix: str = "") -> str:
    """Return an ID that no group has had. Groups with one hexadecimal `prefix` can be scanned."""
    return prefix + secrets.token_hex(12)


def build_record_key(group_id: str) -> str:
    """Return the store key of a group's record."""
    return RECORD_PREFIX + group_id


def build_schedule_key(due_time: float, group_id: str) -> str:
    """Return the store key that makes the collector read a group's record at `due_time`."""
    return f"{SCHEDULE_PREFIX}{due_time:017.6f}/{group_id}"


def build_object_path(group_id: str) -> str:
    """Return the path above all of a group's objects but its key, as `delete_objects` takes it."""
    return OBJECT_PREFIX + group_id


def build_key_name(group_id: str) -> str:
    """Return the name of the object that holds a group's wrapped key."""
    return KEY_PREFIX + group_id


def parse_group_id(object_name: str) -> str:
    """Return the group of an object or of a wrapped key."""
    return object_name.split("/")[1]


def list_group_ids(object_names: Iterable[str]) -> list[str]:
    """Return the distinct groups of `object_names`, in order."""
    return sorted(set(map(parse_group_id, object_names)))
