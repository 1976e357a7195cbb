"""The storage contract that SQLite and MongoDB both implement."""

import secrets
import zlib
from abc import ABC, abstractmethod
from collections.abc import AsyncIterator, Callable, Collection, Iterable, Mapping, Sequence
from typing import Protocol, TypeVar

import msgspec

from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.formats import decode_record
from lattice_exchange.protocol.later_releases import encode_update

# Covers the engines' layouts, the keys, and each document that has no `format_version` of its own.
STORE_FORMAT_VERSION = 1
MAX_VALUE_BYTES = 15 * 1024 * 1024
# `Store.export_documents` and `Store.read_changes` stop at the first of these limits.
EXPORT_BATCH_BYTES = 16 * 1024 * 1024
EXPORT_BATCH_SIZE = 20_000
# Keys under this prefix change only through `Store.run_transaction`.
TRANSACTION_PREFIX = "ledger/"
FEED_PREFIX = "feed/"

T = TypeVar("T")
EventHandler = Callable[[bytes | None], None]
# `Store.read_time` of the store that holds the ledger: the source of every stored or signed time.
MarketClock = Callable[[], float]


class StoreError(LatticeError):
    """The store did not answer: `UNAVAILABLE` after a read, `OUTCOME_UNKNOWN` after a write."""


class DamagedStoreError(StoreError):
    """Stored bytes differ from what was written. A transaction that read them changed nothing.

    Attributes:
        key: That of the document which does not match its checksum, if that is the cause.
    """

    def __init__(self, cause: str, key: str = "") -> None:
        message = f"the store is damaged: {cause}; its operator must run `lattice ledger verify`"
        super().__init__(ErrorCode.INTERNAL_ERROR, message)
        self.key = key


class ChangeLogGapError(StoreError):
    """The change log lacks a position, because it was trimmed or the store has another history."""

    def __init__(self) -> None:
        super().__init__(ErrorCode.UNAVAILABLE, "the store's change log has lost unread changes")


class StoreReplacedError(StoreError):
    """The open store is no longer the one at its address. The caller must open it again."""


class LeaseLostError(LatticeError):
    """Another holder took the lease over. The fenced write changed nothing."""

    def __init__(self, lease_key: str) -> None:
        super().__init__(ErrorCode.UNAVAILABLE, f"lease {lease_key!r} has another holder")


class Document(msgspec.Struct, frozen=True):
    """A stored value. `revision` is opaque and differs after every write.

    A document stays readable after `expires_at` (Unix seconds) until it is purged. `checksum` is
    empty if release 0.2.0 or an earlier one wrote the document.
    """

    key: str
    value: bytes
    revision: str
    expires_at: float | None = None
    checksum: str = ""

    @property
    def is_damaged(self) -> bool:
        """Whether `key`, `value` or `expires_at` differs from what was written."""
        return self.checksum not in ("", compute_checksum(self.key, self.value, self.expires_at))

    def decode(self, value_type: type[T]) -> T:
        """Decode `value` as MessagePack, and refuse an unknown `format_version`."""
        return decode_record(self.value, value_type)


class Put(msgspec.Struct, frozen=True):
    """A request to create or replace a document."""

    key: str
    value: bytes
    expires_at: float | None = None


class Fence(msgspec.Struct, frozen=True):
    """Proof of holding a lease: the key and revision of its ownership document."""

    key: str
    revision: str


class WriteBatch(msgspec.Struct, frozen=True):
    """Writes that apply atomically if every key has its expected revision (None: absent)."""

    revision: str
    puts: Sequence[Put]
    deletes: Sequence[str]
    expected_revisions: Mapping[str, str | None]


class RowChanges(msgspec.Struct, frozen=True):
    """The writes of an exclusive transaction. Each key appears at most once."""

    inserts: dict[str, bytes] = {}
    updates: dict[str, bytes] = {}
    deletes: list[str] = []


class ChangeBatch(msgspec.Struct, frozen=True):
    """Committed changes up to `position` of the change log, which omits `RUNTIME_PREFIXES`.

    Attributes:
        documents: The new document of each changed key, or None after a deletion.
        is_complete: Whether this and the earlier batches give the store's state at one instant,
            which follows every write that was acknowledged before the read.
    """

    documents: dict[str, Document | None]
    position: str
    is_complete: bool


class LogTail(msgspec.Struct, frozen=True):
    """The end of a log. Each write that was committed before the read is in one of the two lists.

    Attributes:
        committed: Documents in key order.
        undecided: Later documents that some replica has. They may yet be rolled back.
    """

    committed: Sequence[Document] = ()
    undecided: Sequence[Document] = ()


class FeedChanges(msgspec.Struct, frozen=True):
    """The entries of a feed that changed up to `version`, each with its latest value.

    Attributes:
        is_complete: Whether `values` has every entry, as it does after a removal.
    """

    version: int
    values: dict[str, int] = {}
    is_complete: bool = False


class _Feed(msgspec.Struct, frozen=True):
    """`entries` holds the version of each key's latest change, and its value."""

    version: int = 0
    removal_version: int = 0
    entries: dict[str, tuple[int, int]] = {}
    format_version: int = 1


class TransactionProgram(Protocol):
    """The I/O-free body of an exclusive transaction. A retry runs it again from the start."""

    def list_required_keys(self, rows: Mapping[str, bytes | None]) -> Collection[str]:
        """Return the keys to read, given `rows`. Called until `rows` contains all of them."""

    def compute_changes(self, rows: Mapping[str, bytes | None]) -> RowChanges:
        """Return the writes to commit. An absent key has the value None in `rows`."""


class ReplicaRole(msgspec.Struct, frozen=True):
    """One replica as a client sees it. `role` is primary, secondary or unavailable."""

    address: str
    role: str


class StoreStatus(msgspec.Struct, frozen=True):
    """Health of the store. `is_available` means that a quorum has just confirmed a read."""

    engine: str
    is_available: bool
    replica_count: int
    quorum_size: int
    replicas: tuple[ReplicaRole, ...]


def create_revision() -> str:
    """Return a revision that no earlier write has used."""
    return secrets.token_hex(12)


def compute_checksum(key: str, value: bytes, expires_at: float | None = None) -> str:
    """Return the CRC-32 that is stored with a document. It detects damage, and not forgery."""
    header = msgspec.msgpack.encode((key, None if expires_at is None else float(expires_at)))
    return f"{zlib.crc32(value, zlib.crc32(header)):08x}"


def encode_emptied_feed(version: int) -> bytes:
    """Return the document of a feed whose entries were all removed at `version`."""
    return msgspec.msgpack.encode(_Feed(version, version))


def compute_key_range(prefix: str, after: str | None, reverse: bool) -> tuple[str, str]:
    """Return the inclusive lower and exclusive upper bound of the keys that a scan visits."""
    start, end = prefix, prefix + "\U0010ffff"
    if after is None:
        return start, end
    return (start, min(end, after)) if reverse else (max(start, after + "\0"), end)


class Store(ABC):
    """Durable documents, ordered by key.

    A write returns once `quorum_size` of the `replica_count` replicas have it on disk. Reads are
    linearizable for each key. With `allow_stale` any one replica may answer, so they may miss
    writes that an earlier read saw, but never return one that can be rolled back. Every method
    raises `StoreError` at its deadline. An instance belongs to one event loop.

    Attributes:
        key_listener: Receives the arguments of `report_written_keys`.
    """

    replica_count: int
    quorum_size: int
    key_listener: Callable[[Collection[str]], None] | None = None

    @abstractmethod
    async def get_many(
        self, keys: Iterable[str], *, allow_stale: bool = False
    ) -> dict[str, Document]:
        """Return the documents that exist among `keys`."""

    @abstractmethod
    async def get_expiries(self, keys: Sequence[str]) -> dict[str, float | None]:
        """Return `expires_at` of the documents that exist among `keys`, without their values."""

    @abstractmethod
    async def scan_documents(
        self,
        prefix: str,
        *,
        after: str | None = None,
        limit: int = 1000,
        reverse: bool = False,
        allow_stale: bool = False,
    ) -> list[Document]:
        """Return up to `limit` documents under `prefix` that follow the key `after`."""

    @abstractmethod
    async def export_documents(self, after: str | None, prefix: str = "") -> list[Document]:
        """Return the first documents under `prefix` that follow the key `after`, at most 32 MiB.

        Like `read_changes`, it also returns a document whose bytes a disk has changed.
        """

    @abstractmethod
    async def import_documents(self, documents: Mapping[str, Document | None]) -> None:
        """Write `documents` with their own revisions and checksums, and delete the keys of None.

        It is not atomic, and bypasses the exclusive lock. Only a restore may call it.
        """

    @abstractmethod
    async def get_change_position(self) -> str:
        """Return the end of the change log, as an opaque `position` for `read_changes`."""

    @abstractmethod
    async def read_changes(self, position: str) -> ChangeBatch:
        """Return at most 32 MiB of the changes after `position`, or raise `ChangeLogGapError`."""

    async def check_integrity(self) -> None:  # noqa: B027
        """Raise `StoreError` if a damaged index could hide a document from `export_documents`."""

    @abstractmethod
    async def purge_expired(self, now: float) -> int:
        """Delete the documents with `expires_at <= now` and return their count."""

    @abstractmethod
    async def read_purge_time(self) -> float:
        """Return the `now` for `purge_expired`: `read_time` without a recent forward step."""

    @abstractmethod
    def read_time(self) -> float:
        """Return the replicas' median Unix time, without I/O. It follows their steps back too.

        It may raise `StoreError` until the first operation of this instance has succeeded.
        """

    @abstractmethod
    async def run_transaction(self, program: TransactionProgram) -> None:
        """Run `program` under the one exclusive lock, and commit its changes atomically."""

    @abstractmethod
    async def append_events(self, batch: bytes) -> None:
        """Offer `batch` to every client that is in `watch_events`. It may be lost."""

    @abstractmethod
    async def watch_events(self, handle_batch: EventHandler) -> None:
        """Pass None to `handle_batch`, then each later batch in order, until the stream ends."""

    @abstractmethod
    async def read_spare_bytes(self) -> int:
        """Return the `compute_spare_bytes` that the disks of `quorum_size` replicas each have."""

    @abstractmethod
    async def get_status(self) -> StoreStatus:
        """Report the health of the store. Does not raise `StoreError`."""

    @abstractmethod
    async def close(self) -> None:
        """Release connections and threads."""

    @abstractmethod
    async def _apply_batch(self, batch: WriteBatch) -> bool:
        """Apply `batch` atomically. Return False if an expected revision does not match."""

    @abstractmethod
    async def _put_unordered(self, puts: Sequence[Put], revision: str) -> None:
        """Write every element of `puts`, not necessarily atomically."""

    async def get_document(self, key: str, *, allow_stale: bool = False) -> Document | None:
        """Return the document at `key`, or None."""
        return (await self.get_many([key], allow_stale=allow_stale)).get(key)

    async def get_unchanging(self, key: str) -> Document | None:
        """Read a value that never changes from any replica. Only a quorum confirms its absence."""
        return await self.get_document(key, allow_stale=True) or await self.get_document(key)

    async def iterate_documents(
        self,
        prefix: str,
        *,
        after: str | None = None,
        page_size: int = 1000,
        allow_stale: bool = False,
    ) -> AsyncIterator[Document]:
        """Yield every document under `prefix` in key order. The pages are not one snapshot."""
        while True:
            page = await self.scan_documents(
                prefix, after=after, limit=page_size, allow_stale=allow_stale
            )
            for document in page:
                yield document
            if len(page) < page_size:
                return
            after = page[-1].key

    async def iterate_exported_documents(self, prefix: str) -> AsyncIterator[Document]:
        """Like `iterate_documents`, but also yield the damaged documents."""
        after = None
        while documents := await self.export_documents(after, prefix):
            for document in documents:
                yield document
            after = documents[-1].key

    def report_written_keys(self, keys: Collection[str]) -> None:
        """Note a committed write. The caller of `run_transaction` reports its own keys."""
        if self.key_listener is not None:
            self.key_listener(keys)

    async def find_last_key(self, prefix: str) -> str:
        """Return an upper bound on the last committed key of a log, or "" if it is empty.

        A log is a prefix under which each write adds a key above all earlier ones.
        """
        last_documents = await self.scan_documents(prefix, limit=1, reverse=True)
        return last_documents[0].key if last_documents else ""

    async def read_log_tail(self, prefix: str, after: str) -> LogTail:
        """Return what follows the key `after`, or "", in a log. See `LogFollower`."""
        return LogTail([document async for document in self.iterate_documents(prefix, after=after)])

    async def get_monotonic(self, key: str) -> Document | None:
        """Return a document that is never deleted and never regains an earlier value, or None.

        The read is linearizable, and needs the primary only while the document is changing.
        """
        return await self.get_document(key)

    async def insert_immutable(self, put: Put) -> None:
        """Create a document whose key never has another value. An existing one keeps its expiry.

        It is durable on return, and `get_immutable` finds it. Other reads find it only after
        `flush_insertions`. In exchange, the write needs no primary.
        """
        await self.put_if_absent(put.key, put.value, expires_at=put.expires_at)

    async def get_immutable(self, key: str) -> Document | None:
        """Return the document that `insert_immutable` created at `key`, or None."""
        return await self.get_document(key)

    async def flush_insertions(self, prefix: str = "") -> None:  # noqa: B027
        """Make every client's finished `insert_immutable` under `prefix` visible to all reads."""

    async def set_feed_entry(self, name: str, key: str, value: int | None) -> None:
        """Set one entry of the feed `name`, or remove it if `value` is None.

        A feed is a small map of recomputable state, which many nodes write and follow.
        """

        def apply_change(stored: _Feed | None) -> _Feed:
            feed = stored or _Feed()
            version, entries = feed.version + 1, dict(feed.entries)
            if value is None:
                entries.pop(key, None)
                return _Feed(version, version, entries)
            return _Feed(version, feed.removal_version, entries | {key: (version, value)})

        await self.update_object(FEED_PREFIX + name, _Feed, apply_change)

    async def read_feed(self, name: str, after_version: int) -> FeedChanges:
        """Return the changes that follow `after_version`, however old. It needs no primary.

        The read can miss only a change whose commit the secondaries have not learnt of yet.
        """
        feed = await self.get_object(FEED_PREFIX + name, _Feed) or _Feed()
        is_complete = feed.removal_version > after_version
        values = {
            key: value
            for key, (version, value) in feed.entries.items()
            if is_complete or version > after_version
        }
        return FeedChanges(feed.version, values, is_complete)

    async def get_replica_copies(self, keys: Collection[str]) -> list[Document]:
        """Return the copies of `keys` that a majority holds, which needs no primary.

        The latest acknowledged write of each key is among them, or a later one. That can be rolled
        back, so this suits recomputable values that carry their own version.
        """
        return list((await self.get_many(keys)).values())

    async def write_documents(
        self,
        puts: Sequence[Put] = (),
        deletes: Sequence[str] = (),
        *,
        expected_revisions: Mapping[str, str | None] | None = None,
        fence: Fence | None = None,
    ) -> str | None:
        """Apply `puts` and `deletes` atomically.

        Args:
            puts: Documents to create or replace.
            deletes: Keys to remove, which need not exist.
            expected_revisions: Required revision by key. None requires that the key is absent.
            fence: A lease that must still be held at the instant of the write.

        Returns:
            The new revision of all `puts`, or None if an expected revision did not match.

        Raises:
            LeaseLostError: `fence` is no longer the holder.
        """
        _validate_writes(puts, deletes)
        conditions = dict(expected_revisions or {})
        if fence is not None:
            conditions[fence.key] = fence.revision
        batch = WriteBatch(create_revision(), puts, deletes, conditions)
        if await self._apply_batch(batch):
            self.report_written_keys([put.key for put in puts])
            return batch.revision
        if fence is not None:
            owner = await self.get_document(fence.key)
            if owner is None or owner.revision != fence.revision:
                raise LeaseLostError(fence.key)
        return None

    async def require_revisions(self, expected_revisions: Mapping[str, str | None]) -> None:
        """Raise `version_conflict` if a document's revision differs from `expected_revisions`."""
        for key, expected_revision in expected_revisions.items():
            document = await self.get_document(key)
            if (document.revision if document else None) != expected_revision:
                raise LatticeError(ErrorCode.VERSION_CONFLICT, f"{key!r} has changed")

    async def put_document(
        self, key: str, value: bytes, *, expires_at: float | None = None, fence: Fence | None = None
    ) -> None:
        """Create or replace the document at `key`."""
        await self.write_documents([Put(key, value, expires_at)], fence=fence)

    async def put_many(self, puts: Sequence[Put]) -> None:
        """Write independent documents in one round trip. After an error, any subset may exist."""
        _validate_writes(puts, ())
        if puts:
            await self._put_unordered(puts, create_revision())

    async def delete_document(self, key: str, *, fence: Fence | None = None) -> None:
        """Remove the document at `key`, if any."""
        await self.write_documents(deletes=[key], fence=fence)

    async def compare_and_swap(
        self,
        key: str,
        expected_revision: str | None,
        value: bytes,
        *,
        expires_at: float | None = None,
        fence: Fence | None = None,
    ) -> str | None:
        """Write `value` if `key` has `expected_revision`. Return the new revision, or None."""
        return await self.write_documents(
            [Put(key, value, expires_at)], expected_revisions={key: expected_revision}, fence=fence
        )

    async def put_if_absent(
        self, key: str, value: bytes, *, expires_at: float | None = None, fence: Fence | None = None
    ) -> bool:
        """Create the document at `key`. Return False if it already exists."""
        revision = await self.compare_and_swap(key, None, value, expires_at=expires_at, fence=fence)
        return revision is not None

    async def get_object(
        self, key: str, value_type: type[T], *, allow_stale: bool = False
    ) -> T | None:
        """Return the MessagePack document at `key` as `value_type`, or None."""
        document = await self.get_document(key, allow_stale=allow_stale)
        return None if document is None else document.decode(value_type)

    async def put_object(
        self,
        key: str,
        value: object,
        *,
        expires_at: float | None = None,
        fence: Fence | None = None,
    ) -> None:
        """Store `value` at `key` as MessagePack."""
        await self.put_document(
            key, msgspec.msgpack.encode(value), expires_at=expires_at, fence=fence
        )

    async def update_object(
        self,
        key: str,
        value_type: type[T],
        update: Callable[[T | None], T],
        *,
        expires_at: float | None = None,
        fence: Fence | None = None,
    ) -> T:
        """Replace the object at `key` by `update(current)`, repeating after each conflict."""
        while True:
            document = await self.get_document(key)
            updated = update(None if document is None else document.decode(value_type))
            revision = None if document is None else document.revision
            encoded = encode_update(updated, None if document is None else document.value)
            if await self.compare_and_swap(
                key, revision, encoded, expires_at=expires_at, fence=fence
            ):
                return updated


def _validate_writes(puts: Sequence[Put], deletes: Sequence[str]) -> None:
    keys = [put.key for put in puts] + list(deletes)
    if len(set(keys)) != len(keys):
        raise ValueError("a key appears more than once in one write")
    for key in keys:
        if key.startswith(TRANSACTION_PREFIX):
            raise ValueError(f"{key=} can only be written by run_transaction")
    for put in puts:
        if len(put.value) > MAX_VALUE_BYTES:
            raise ValueError(
                f"value of {put.key!r} has {len(put.value)} bytes, over {MAX_VALUE_BYTES=}; "
                "store it with put_blob"
            )
